# Five failures that were each seen once

**Found by** the developers (models), in a benchmark and under [sanitizers](thread-sanitizer.md). None has been reproduced, so none has a known cause, a fix or a test of its own.

| failure | attempt, with a release build on a shared machine |
| --- | --- |
| 12 s without a master in `bench site-loss` | 20 trials at 2,000 commands a second had a longest gap of 545 ms in the other sites. The full rate was not tried. |
| 57P03 in `test_random_transaction_control` | 3 runs of all its seeds passed. |
| A master exited without a log line, seconds after its election under kills and pauses. An independent tester of the fixes (a model) saw it, and did not record the exit status, so a signal from outside is possible. | 27 more runs passed. A node now [names the signal](bug-silent-exit.md) that ends it. |
| 15 terms in `write_large_parameter` | 3 runs passed. |
| `KeyFilterReportsADamagedFirstBlockOfALaterTable` | 210 runs passed. |

Defects with similar symptoms have since been fixed: [split votes](bug-repeated-split-votes.md) for the first, and [elections without a backoff](bug-election-without-backoff.md) and
[links that large writes closed](bug-large-writes-close-link.md) for the third. Nothing proves that they were the causes.
