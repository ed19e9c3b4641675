# Nothing found damage in data that no statement read

- Found by: the developers, who listed it as a limit (models).
- Symptom: A damaged page stayed unnoticed until a statement or a copy needed it, so damage could gather on every node.
- Cause: Checksums were checked only on use.
- Fix: Each node reads all its pages and record files at 4 MiB a second, 30 s after its start and then daily. A row that changes under a valid checksum, as by an edit of the file, is still found only by a write or `quorate verify`: that needs a comparison with the peers at one index.
- Cost: 4 MiB a second of reads during a pass, which takes 6 days for 2 TiB. A record file is read at full speed, and followed by a pause.
- Test: `test_damage_that_no_statement_reads_is_found_and_repaired` in `tests/cluster/test_untrusted_files.py`.

## A row that changes under a valid checksum

This stays open. Such a file is byte for byte one that another committed write could have produced, so no check of the node's own files can reject it. A keyed checksum would stop an edit, but not faulty memory, which changes the page before it is summed.
Only a peer can tell. A periodic comparison shortens the exposure, and `quorate verify` is one. Ending it takes executing every read on a second node, whereas the interface has a read run on the node that receives it, and a `session` read wait for no network.

- Test, expected to fail: `test_row_that_was_altered_under_a_valid_checksum_is_not_served` in `tests/known_bugs/test_known_storage_bugs.py`.
