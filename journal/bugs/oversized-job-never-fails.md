# A job past its memory limit was never reported failed

- Found by: an independent tester of execution and storage (a model).
- Symptom: Beside three reports of about 1 MiB each, an oversized job was still pending after 60 s and 60 executions, and had given 26 other writes 53000. Alone it failed with 54000 after 0.8 s. An oversized command got 53000, which tells its client to retry.
- Cause: Each pool is exactly as large as one execution's own limit. If anybody else held a byte of it, the execution met the pool's limit first, which is a transient error.
- Fix: Others that together hold at most a quarter of a pool refuse no execution. That covers working memory, changed pages and temporary files, which share `MemoryLease`.
- Second fix: An independent tester of limits (a model) starved a job that fits with 12 reports, which held half of the pool. The one job that [runs alone](large-jobs-livelock.md) now ignores what others hold, as a follower's execution of it does.
  That job needed 24 MiB only because every large regular expression reserved the compiler's peak. One that compiles in a third of the size now reserves 8 MiB, at the cost of a second compilation.
- Not chosen: Failing a job after some number of attempts would also fail one that fits. Preempting reads for it would not free what blocks hold.
- Cost: A pool can exceed its share by a quarter, 1/32 of `memory_limit` for working memory. The check of the resident size still applies. While such a job runs, a pool can hold twice its share.
- Test: `test_oversized_work_fails_while_others_hold_memory` and `test_work_that_fits_commits_while_a_read_holds_a_third_of_the_pool`.
