# Consecutive large loads starved the jobs of their table

- Found by: An independent tester of the changes to large loads (a model), before their release.
- Symptom: While three clients loaded one table in turn, 210 of 2,000 jobs ran during 51 loads.
- Cause: The end of a load resumed the next load's first step at once. Evicted jobs return only after a scan on another thread, and then found the table locked again.
- Fix: Waiting steps resume after a random delay of up to 100 ms, in their order. A constant delay would let one client with short uploads overtake them for ever.
- Cost: A load or a schema change that has waited starts 50 ms later on average. A write that takes longer than the delay still waits for the later loads too, as in 0.4.0: see `tests/known_bugs/test_known_consecutive_loads.py`.
- Test: `test_jobs_run_between_consecutive_loads` in `tests/cluster/test_load_waiters.py`.
