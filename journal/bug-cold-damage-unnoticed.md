# Nothing found damage in data that no statement read

- Found by: the developers, who listed it as a limit (models).
- Symptom: A damaged page stayed unnoticed until a statement or a copy needed it, so damage could gather on every node.
- Cause: Checksums were checked only on use.
- Fix: Each node reads all its pages and record files at 4 MiB a second, 30 s after its start and then daily. A row that changes under a valid checksum, as by an edit of the file, is still found only by a write or `quorate verify`: that needs a comparison with the peers at one index.
- Cost: 4 MiB a second of reads during a pass, which takes 6 days for 2 TiB. A record file is read at full speed, and followed by a pause.
- Test: `test_damage_that_no_statement_reads_is_found_and_repaired` in `tests/cluster/test_untrusted_files.py`.
