# A worker in a hung page read blocked the network thread

- Found by: an independent tester of the known issues (a model).
- Symptom: A master whose database file hung kept the role `master` in its status, and its clients got no answer despite `statement_timeout`.
- Cause: To pause or stop the sequencer, or to truncate the log, the network thread waited for every worker to become idle.
- Fix: Another thread pauses or destroys the master, and the network thread polls it and the replayer's workers. During a pause, consensus runs on. Before a discard, the remaining actions and the peers' messages are held, as for a write of the consensus state. Requests time out meanwhile, and after 1 s the node stops serving.
- Cost: A thread start and a poll interval of 0.2 ms for each pause and each end of a mastership.
- Test: `test_master_whose_page_reads_hang_resigns_and_answers_its_clients` in `tests/cluster/test_stalled_requests.py`.
