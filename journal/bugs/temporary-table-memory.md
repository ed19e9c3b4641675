# Temporary tables were not charged

- Found by: an independent tester of the storage layer (a model).
- Symptom: 60 reads with three `count(DISTINCT)` each took a node with a limit of 256 MiB to 560 MiB. A job with 100 such aggregates never finished.
- Cause: the page cache of each temporary b-tree took up to 2 MB through `operator new`, which no budget saw.
- Fix: those pages count as working memory. Once the statement or the node has used half of it, a temporary table stops growing its cache past 16 pages, and spills to its file.
- Cost: such statements write temporary files sooner.
- Test: `test_temporary_tables_spill_to_files` in `tests/cluster/test_memory_caches.py`.
