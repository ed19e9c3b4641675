# The benchmark of a backlog could not reach its default size

- Found by: An independent tester of overload (a model).
- Symptom: `quorate bench backlog` reported wrong answers, and measured about one million jobs as ten million.
- Cause: Jobs filled the backlog, and no job may take it past one million.
- Fix: Commands fill the larger sizes. `starvation`, whose backlog drains, refuses more than one million.
- Cost: The server slows those commands, so ten million jobs took 480 s to queue on a busy machine. The default is therefore one million.
- Test: `tests/cluster/test_job_scenario_sizes.py` covers the refusal. Ten million jobs are too slow for a test.
