# A client's round trips

## Problem

`timing drivers` had psycopg2's batch of 1,000 statements at 196 ms, against 173 on e1da65a, and `timing shapes` hinted at slower logins. Goodput also fell past saturation, where reads grow with the offered load.

## A query compiled for every read

Each snapshot checks that the session's user still exists. Since users can have their own schema, that lookup also searched the catalog for one, with a statement that was compiled each time.
It took 14% of the front end's time in `burst`, which is more than the reads themselves (9%), and every transaction block paid it too. The answer is now cached with the user's account.

## A batch of single statements

A statement of that batch takes 13 µs in SQL and about as much in the session. Two thirds of the front end's samples are in the kernel, sleeping and waking. One binary's batch took from 50 to 210 ms, by where the kernel put the two threads.

Commit de420fd0 polled for up to 200 µs after eight such requests of one connection. Switched at random in each second, on a busy machine, the batch's statements took 38, 53 and 68 ms at the quartiles with it, and 38, 43 and 87 without.
That shows no gain, so it was removed. An idle machine, whose CPUs halt, might show one; that run failed for a missing driver.
**The regressions of psycopg2's and SQLAlchemy's batches are neither explained nor fixed.** The cached lookup above saves them only one query a block.

## Collecting requests near the peak

Commit cd4a8953 let the front end sleep for up to 1.5 ms between rounds, without watching its sockets, above 50,000 entries a second. On two nodes of a busy machine that saved 7% of its CPU time.
On six nodes of an idle one, at 90,000 a second and switched in each second, it saved 0.01 ± 0.06 of 2.4 CPUs, and the saturated rate was the same. A busy thread already finds several requests in each round. It was reverted.

## Logins and prepared statements

They are no slower. A login takes one read index, and so does the Parse of a named statement with inferred types, on e1da65a as now. Over 40 connections on a busy machine, the medians were 19.7 ms for a login and 11.5 for a Parse.
An unoptimized e1da65a took 25.2 and 14.3. My guess that the Parse's round trip was new was wrong.

`pgbench` does both synchronously, so a thread with 200 clients needs 4 s to log in, and stops for 2 s for each statement that it prepares. A run of 5 s measured only that, and a few percent decided which part it saw.
The tool now gives `pgbench` a thread for each eight clients, and takes the latencies from the second half of the runs. Three prepared shapes then held their rates for 15 s.
