# A client's round trips

## Problem

`timing drivers` had psycopg2's batch of 1,000 statements at 196 ms, against 173 on e1da65a, and `timing shapes` hinted at slower logins. Goodput also fell past saturation, where reads grow with the offered load.

## A query compiled for every read

Each snapshot checks that the session's user still exists. Since users can have their own schema, that lookup also searched the catalog for one, with a statement that was compiled each time.
It took 14% of the front end's time in `burst`, which is more than the reads themselves (9%), and every transaction block paid it too. The answer is now cached with the user's account.

## A batch of single statements

A statement of that batch takes 13 µs in SQL and about as much in the session. Two thirds of the front end's samples are in the kernel, sleeping and waking. One binary's batch took from 50 to 210 ms, by where the kernel put the two threads.

So after eight requests of one connection, each within 200 µs of the last reply, the thread polls for the next one for that long (`RequestLoopDetector`). Any other event ends that, so a loaded node never polls, nor does one whose client is far away.

## Logins and prepared statements

They are no slower. A login takes one read index, and so does the Parse of a named statement with inferred types, on e1da65a as now. Over 40 connections on a busy machine, the medians were 19.7 ms for a login and 11.5 for a Parse.
An unoptimized e1da65a took 25.2 and 14.3. My guess that the Parse's round trip was new was wrong.

`pgbench` does both synchronously, so a thread with 200 clients needs 4 s to log in, and stops for 2 s for each statement that it prepares. A run of 5 s measured only that, and a few percent decided which part it saw.
