# A backlog of long commands on one row executed each about 20 times

- Found by: an independent tester of client histories (a model).
- Symptom: 600 commands of 10 ms took 36 s from 600 connections, and 9 s from 12. A retry storm cut goodput from 95 to 4 a second. Release 2843095 has the bug too.
- Cause: Long tasks that wait for a reservation resume one at a time, but give up their permits meanwhile. Each resumed task went to the back of the queue for permits, and so resumed the next. Then 24 ran together, of which one could commit.
- Fix: A long task that runs again passes that queue, and may use a further eighth of its class's threads. The 600 connections now take 8.9 s, with 1.8 executions for each command instead of 18.6.
- Rejected: Keeping the reservation during the wait for a permit. Writes of a higher priority would then wait for unrelated long commands of a lower one.
- Cost: While long commands conflict, short ones can be left with an eighth of their class's threads instead of a quarter.
- Test: `ResumedLongTasksPassTheWaitersForPermitsButLeaveFourThreads` in `src/execution/scheduler/long_task_test.cc`.
