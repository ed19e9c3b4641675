# Slow voters and slow masters

## Problem

With three sites of two voters, the loss of a site makes all four others necessary. On six machines one of those had 4.5 of its 8 CPUs stolen, executed 24,000 of 37,000 entries a second, and was 490,000 behind when the master's site was cut off.
Writes resumed after 18 s. Nothing slowed the master for a voter that it did not need yet.

## The trade-off

Under a load that does not wait for replies, slowing the master moves the voter's backlog to the clients. They then always pay the delay that the loss of a site would only sometimes cause.
Under a load that does wait, such as a bulk load or a drained backlog, it costs only the difference in speed. So pacing should act near the master's capacity, and not for a machine that is simply too slow.

| option | verdict |
| --- | --- |
| A window of entries ahead of each voter | A voter that stops then stops all commits until it is given up. |
| A rate limit, from the voter's measured rate | Entries differ in cost, and a limit from a quiet minute would throttle the next burst. |
| A voter that is behind votes for what it has flushed, without executing it | It would remove the gap at no cost in speed. But a commit would no longer mean that a majority has reproduced the write. |
| **Pauses for a share of every 6 ms** | Chosen. No gap exceeds 4 ms, and no rate is estimated. |

Every 100 ms, each voter that is 0.4 to 5 s behind allows a speed at which it would gain 10%. For each possible loss of a site, the fastest remaining quorum counts. The wait for a flush is no lag, since one flush ends it.
An election takes about 0.6 s, in which a voter executes those 0.4 s.

## Wrong guess: half of the master's rate

The first version paced for any voter with half of the log's present rate. Pacing lowers that rate, so ever slower voters qualified. On six machines of which three had half of their time stolen, the master paused for 44 to 67% of the time, and committed 13,000 to 18,000 entries a second.
One of the three was needed for every commit, and did about 21,000.

Now a voter must reach 80% of the rate without pacing. Every 2 s the pacing stops for 0.3 s to measure that, and a voter that fails just after any pacing is given up until it has caught up. That version has run only in the simulator.
**So the voter of the problem, at 64%, is not paced, and that site loss would again take 18 s.** `quorate status` reports that no site may be lost once a voter is 3 s behind. Pacing for it would have refused a third of the burst.

On six machines at 5ffa19fb, a voter with half of its time stolen was about 200,000 entries behind when the master's site was cut off, and writes resumed after 2.8 s. With all voters current, that took 0.6 s.

## Results

In the simulator, `VoterPacingTest` has a voter at 90% of the load for 12 s, and then loses the master's site. The gap is under 1 s. Stopped, hung, very slow and returning voters cause no pause.

The first version, on an idle 32-core machine without link-time optimization, one run of each at 572885c2:

| scenario | result | target |
| --- | --- | --- |
| `node-loss --seconds 5`: killed; paused; slow disk | gaps of 49, 31 and 40 ms; p99 45, 48 and 48 ms | 100 ms; 50 ms |
| `slow-disks --layout 1,1,1 --rate 20000 --seconds 8` | the master moved in 1.7 s; p99 49.8 ms | 3 s; 60 ms |

## A slow master

In another run on six machines the cluster fell to 10,000 to 20,000 entries a second, with four nodes 70% idle. It looked like pacing, but nothing paused: the master itself had 3 to 4.9 CPUs stolen, and kept the mastership for 55 s.

A node's placement cost now grows by 0.4 ms for each percent of stolen time beyond 20. The master counts its own only while work queues up, so a handover needs an overloaded master with over 27%, and a voter with 7.5 points less.
The cost stays below that of a far site. It does not cover a master that is slow for another reason, such as a CPU quota or an older processor. Comparing the nodes' execution times of the same entries would, and was not built.
This has run only in the simulator.

## `half-cpu`

The scenario limits CPU time with SIGSTOP and SIGCONT. Each signal wakes every thread, and at 170 stops a second the master's idle threads took about 20 of its 80 µs a command. That share grew during the overload, as the pools started threads for workers that seemed stuck.
A real quota wakes nobody, so the period is now about 50 ms.

With that, in one run on the idle machine, the seconds of the overload had 22,000 to 25,600 commits, on a peak of 25,100. The worst second of the backlog had 18,800, so **the target of 90% in every second is missed.** Before, the worst second had 14,300 of 24,700.
That gain is the benchmark's, and not the server's.
