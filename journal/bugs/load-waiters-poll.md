# Writes that waited for a large COPY stopped all writes

- Found by: Independent testers of overload and of long operations (models).
- Symptom: 5,000 jobs or 3,000 connections that wrote the loaded table stopped the load and all other writes for good. 26,000 waiting jobs stopped the jobs of other tables, and waiting commands made their node refuse unrelated ones.
  One waiting job let the master's memory grow without bound.
- Cause: A waiter ran again every 50 ms, first in its class and free of charge. It stayed in the window of jobs, or in its node's limit on outstanding writes. A list that served a gauge was popped only at its front.
- Fix: A waiter runs again when a step changes the schema, which the end of a load does. It takes the last turn, and its failed attempt is charged. The same holds for jobs that wait for room in the backlog, or for the end of a local failure.
  A waiting job is dropped from the master, which keeps only a range of IDs to scan again. The master tells each node which of its connections wait, and admission leaves those out.
- Cost: Waiting commands past 1/64 of `memory_limit` get 53000. The peer protocol has one more field. A job that a local failure has stopped is still tried every second, since nothing signals its end.
- Test: `src/execution/scheduler/waiter_test.cc`, `JobSchedulerTest.EvictedJobsLeaveTheWindowAndStartAgain` and `tests/cluster/test_load_waiters.py`.
