# Long commands

Followers install in log order, and first saw a command after the master had finished it. So a command that ran for T delayed every later commit by T.

## Two designs

**Announcement** is the default. The master reserves what the attempt read and logs the work with its inputs. Followers execute it beside their replay,
and the master sequences it once they have had the time. If the attempt was already stale, the master executes it again at the same time, with the same
clock value and seed, so that the inputs stay equal. A follower validates its attempt on its own pages, and executes the entry again if that fails.
Recovery, failover and checkpoints therefore need no knowledge of announcements. The price is that the work is in the log twice.

**Row shipping** is commit 1519cd9. The entry of a long job carries its changed rows and records, and followers apply them. It is an
experiment, without triggers, foreign key actions or generated columns.

## Measured

Six nodes with the standard delays, and clients at the master. 1,000 unrelated inserts a second on 32 connections, open loop. A busy account takes 240 inserts
a second on 16 connections, each of which queues a unique rebuild. A read of its 2 million index entries took 170 to 320 ms in these runs. Runs last 6 to 16 s.
The 32-core machine was shared with builds and tests, so only large differences count. Latencies are in ms, one figure a run.

| chain of rebuilds, 2 million rows | load average | unrelated p99 | busy account's p99 |
| --- | --- | --- | --- |
| before | about 30; 78 | 253, 495 | 503, 499 |
| announcement, before follower reports | about 30 | 31 | 267 |
| announcement | about 64 | 26, 130, 33 | 291, 272, 485 |
| row shipping | 63 to 87 | 43, 30, 86 | 128, 104, 71 |

| at a load average of about 30, before follower reports | unrelated p99 before | with announcement | the long work's median latency before, after |
| --- | --- | --- | --- |
| chain of rebuilds, 100,000 rows | 32 | 15 | |
| the 2 million row rebuild as a command, once a second | 256 | 40 | 480, 610 |
| `CREATE INDEX` on 2 million rows | 1,533 | 16 | 3,723, 3,064 |

With reports, at load averages of 59 to 88, those three gave an unrelated p99 of 133, 33 and 48, and the command and the index took 2,177 and 5,022.
About twenty more runs at load averages of 100 to 190 gave anything from 31 to 5,500 with every design, and say nothing. The admission of that time also
took one slow command for overload, and refused up to a third of the unrelated writes, with or without announcement; those count as fast answers in the
second table. With the present admission, the runs with announcement had no refusal.

## The choice

For unrelated commits the two cannot be told apart. Row shipping is better for the busy account, whose writers wait for one execution and not for the
slowest follower's, and it saves the followers' CPU. But it serves only jobs with few changes, not commands or `CREATE INDEX`. And a vote would no longer
mean that the follower computed the same rows, so a master with altered data would spread it. Keeping both would add a second write path for a gain
that only the busy account sees.

Rejected without building: ordering the job at its snapshot, so that it stops no writer. A read could then see a later receipt without the job's
rows, which is not serializable. So writers to what a long command reads must wait once, and with them the commands behind them in a pipeline.

## What else it needed

These were found by reading and calculation. Their gains were not measured separately.

- **Exact validation.** Record keys share 65,536 slots of the conflict table. At 40,000 request IDs a second, one in six is overwritten within 300 ms, and
  no reservation prevents it. Pages collide likewise above 4 GiB. While a long attempt is open, the table keeps a history of writes that resolves
  collisions, bounded by an eighth of the page cache's size. Past that bound it is conservative again.
- **Page splits.** A busy account's rows move to pages that the first attempt never read. The reservation follows them through that history.
- **Parking by blocker.** Each release resumed the oldest parked task. If that one waited for a long command, all other parked tasks waited with it.
- **Long is counted in steps and pages**, besides 3 ms. On an overloaded machine, time alone would announce short commands and reserve their hot pages.
- **No announcement on an idle master**, since a bulk load would take 2.25 times as long and protect nobody.
- **Follower reports.** The first version waited a fixed 1.25 T, and every commit waited for what a slower follower needed beyond that. A voter now
  reports every 10 ms once it has executed for 50 ms. A dead one stops reporting, and a slow one gets at most 6 T.
- **Deferral.** A job of over 50 ms whose attempt is stale waits 20 T, at most 10 s, before it reserves. Writers join it meanwhile. By calculation a chain of
  300 ms rebuilds stops its account for 6% of the time instead of 22%.

## A signal instead of an estimate

The master used to guess when followers were ready: after 125% of its own time, extended to 600% by reports of "still executing" that expired. Silence meant "finished", which is also what a restarted
follower says. That left a known stall, seven constants, and tests that raced a query over millions of rows.

Now a follower reports the announcements that it has executed, at once and then every 10 ms, and the master waits for a quorum of reports without a limit of its own. It costs a round trip.

A wait without a limit needs every follower's attempt to end. One on the wrong snapshot may not, and the estimate had hidden that.

- An announcement can precede the master's valid attempt. If anything that this attempt read was written in between, the master announces it anew.
- An older task may write what a waiting one has read. So each such entry makes the waiting tasks validate again.
- A follower that gives up, for lack of memory or for a checkpoint, reports that too. It then executes the entry in log order, as it did before.

**A quorum alone is not enough.** The clients of a slower node would wait for the rest of its execution. So reachable nodes get one execution time more, which ends as soon as they have all reported.

**Repeats.** A report names the log index of the announcement's first copy, and so does each later copy. So repeating is harmless, and needs no limit. Rejected: asking each follower whether it still has the attempt, which needs
a second message type, and an announcement anyway.

**One budget.** `WorkDone` decides what is long, and its 3 ms are also the time from which a task reserves early and is announced. Three rules remain beside it, each about whether an announcement pays:
an idle master, a step of a long change, and work that takes longer to send than to execute.

The simulator's follower takes 0.5 to 10 times the master's time and restarts, and every installed task must have a finished, current preparation. The cluster tests stop the followers' threads at a sort's temporary file.
