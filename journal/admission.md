# Admission: a window at the client's node

## Problem

Overload must give quick 53000s, with no rate to configure, whether the bottleneck is the master's workers, a link or a follower.

## Options

1. **The master grants a rate** from its own queue delay. It sees neither a narrow link nor slow followers, unless commit delay is added in, and
   it needs a message to each origin every few milliseconds.
2. **The origin limits its outstanding writes**, and each outcome is a credit. It measures the whole path and needs no message. Chosen; option 1 was not built.

The limit starts when even the fastest write of each 20 ms has queued for 40 ms, for 250 ms. It is then the completion rate times a target latency.

## The collapse that I built first

The target was the network's floor plus 10 ms. On a machine that builds had saturated, a write took 45 to 50 ms with no queue at all, which
was over the target. So each step lowered the limit, the rate followed, and goodput fell from 9,000 to about 2,500 a second at 40,000 offered.
A window aimed below the unqueued latency has no fixed point above zero.

Now a probe lowers the limit to 70% once a second, and measures the latency that remains. The target is at least 130% of that. The product of
the two is below 1, so a target that includes a queue falls again. In the unit test's model with a floor that is three times too low, goodput is over 90%.

The probe brought a second fault, which a unit test caught: after the load fell, the limit followed the lower rate, the probe refused some writes,
and those refusals kept the limit on. So the limit never falls while there is no queue, and a probe runs only while writes are refused.

## It still collapses in a retry storm

`retry-storm --rate 45000 --seconds 8`, one run: goodput went 25,000, 18,000, 11,000, 4,000, 2,000 and below 500 a second, under up to 1.7 million
refusals a second. Five seconds after the load dropped, the p99 was still 1 s. At 20 Mbit/s, goodput was also only 1,156 a second.

My reading, not yet tested: refusals are decided on the network thread, so the flood itself adds latency that no smaller limit can remove. The limit reaches its
minimum within a second, before the first probe, and then grows by only 30% a round trip. Next: refuse on the client's own thread from a shared counter, stop
reading from a connection that ignores `retry_after_ms`, and bound how fast the limit may fall.

## The second design

All runs below shared the machine with builds and other clusters, at load averages of 50 to 150 on 32 cores. They show shapes, not figures to publish.

| change | reason |
| --- | --- |
| refuse on the client's thread, from atomic counters | a refusal no longer passes through the network thread |
| start the window only while the latency *rises* | a stall, a slow disk or a node that catches up has a high latency that is steady or falling; that gave 53000 at 1,500 a second after restarts |
| judge a size only by writes admitted at that size | the old limit reacted to the backlog from before it, again and again |
| reduce by at most 30% a round; after two reductions without effect, raise the target | no fixed point at zero, and no probe |
| scale `retry_after_ms` with refusals a completion | clients that obey it leave for as long as the excess needs |

`write_window_test.cc` models six origins on one queue. Goodput, and in brackets the mean latency in ms, with a target of 50 ms:

| variant | a real queue | 15 ms + up to 60 ms of jitter | 120 ms without a queue | 300 ms | after capacity falls to an eighth |
| --- | --- | --- | --- | --- | --- |
| raise after one reduction | 100% (332) | 99% (387) | 100% (446) | 99% | 100% (469) |
| after two | 100% (49) | 84% (62) | 94% (155) | 95% | 100% (183) |
| **after two, and one round above the target is ignored** | 100% (50) | 91% (69) | 98% (174) | 94% | 100% (205) |
| after two, raised to 125% instead of 140% | 100% (49) | 78% (58) | 84% (140) | 67% | 100% (104) |
| after two, and all origins reset the target every 2 s | 100% (49) | 78% (59) | 77% (146) | 1% | 100% (54) |

The six origins' rates over 10 s differ by a factor of up to 2.1. One origin cannot tell "no queue" from "the others' queue": its reduction fails in both cases. If it raises its target too readily, the others follow, and
the latency climbs to the cap. After three reductions instead, goodput without a queue fell to between 6% and 96%, by the other constants. Heavy jitter remains the weak case.

`retry-storm --rate 8000 --bandwidth-mbit 25 --connections 2000`, one run: 9,867 and 9,930 a second at 24,000 offered, no election, RSS growth of 1.6% of the limit,
and a normal p99 within 2 s. At `--rate 45000` an early version still gave under 1,000 a second, but there the generator itself lagged by 0.8 s and the machine could not
hold 45,000. That run showed that 270 ms of unlimited storm, with resends, leaves seconds of backlog, hence the earlier start when the drain time is long.

| one run each, load average 80 to 150 | result |
| --- | --- |
| `storm-failover --rate 8000 --bandwidth-mbit 25`, before jitter was ignored | 1,959 a second after the failover, and no recovery within 2 s |
| `storm-failover --rate 4000 --bandwidth-mbit 12` | 4,193 a second before, 3,977 after, and every command on time 2 s after the storm |
| `load-sweep --rate 4000 --bandwidth-mbit 10` | 3,864 a second at 1 times; 3,475, 3,251, 3,195 and 3,583 at 1.25 to 3 times |
| `narrow --rate 14000` | 7,400 to 9,800 acknowledged a second at 20 Mbit/s, 3,947 of them within 1 s: the rest were older commands that clients retried |
| `connections --rate 10000` | 33 s to reconnect, with the login threads at nice 5 on a saturated machine; says nothing about an idle one |

Not built: pausing reads from a connection that ignores `retry_after_ms`. Its writes would age in the socket and be admitted too late to count, and pooled connections
mix obedient clients with the others.

## Joining retries

The index holds only writes older than 70 ms, so a write of normal latency pays nothing. A joined retry has no position in its connection's queue on the master, so it is sent after all
if the connection sends another write. It shares only a success: an error may be the attempt's own cancellation.

## At full scale

`retry-storm --rate 45000` still gave a goodput of 0 and an election, on a machine that builds also used. Replies come in order on a connection, so refusals waited behind the
writes that were admitted before the window started, and clients timed out and sent more. The first 300 ms decide a storm.

| change | effect |
| --- | --- |
| start the window when the outstanding count passes 2,048 and 300 ms of work, and arrivals exceed completions by half in three rounds; two generator threads a site | at 90,000 offered, goodput in the two halves went from 2,563 and 15,426 a second to 41,204 and 34,461. The generator's lag went from 290 ms to 8, so part of this was the generator |
| the same without "by half" | two model tests failed: chance growth before a stall, and the stall, made three rounds |
| count a connection as busy when it is admitted, not when the network thread next counts | with a window of 16 a node often had under three busy connections, so the exemption for lone pipelines had let in 1,700 to 3,400 writes at a time |
| a slow rise must last 700 ms, not 200 | at the step from 2,000 to 40,000 the window had started in about half of the runs, and the refused writes then kept the far site's p99 at 1 to 5 s |
| no window at all below 300 ms of queue, instead of that | with 5.7 CPUs stolen, 40,000 a second was held at 100 to 170 ms until the window started; it then let through 33,000 to 37,000, and the retries piled up for the rest of the minute |

The window's trace also showed the master's node at 17,000 writes a second and a far node at 1,200. Both tolerated the same queue, and the near node's rounds are a third as long.
The log index tells an origin its share and the total rate, which answers the question that one origin could not: if the total holds while it reduces, there is a queue and others took over.
An origin with a small share now tolerates up to 40 ms more, and one with a large share may not raise its target while the total holds.

| model | before | after |
| --- | --- | --- |
| most against fewest, equal origins | up to 2.1 | 1.03 to 1.6 |
| a far origin against a near one | not modelled | 0.6 |
| latency after capacity falls to an eighth | 205 ms | 62 ms |
| goodput with jitter and no queue | 91% | 90% or more; the rule that ignored one round is gone |

The three thresholds that had been loosened in the model's tests are back at 90%, 2 and 150 ms. The jitter case passes only narrowly: a target decay of 97% or a growth limit of 2 fails it.

On an otherwise empty machine with 5 to 6 CPUs stolen, where 40,000 a second was not held, 90,000 offered gave 28,000 to 30,000 a second and 135,000 gave 21,000, with no election.
Refusals and the reads that come with the load take the difference: the front end used 1.3 cores a node.

## After the loss of a site

With the master's site lost at 40,000 a second, the window started on the backlog and then held 32,000 to 38,000 a second, although 60,000 got through in the second before it.
The target was the round trip to the farthest voter plus 10 ms, and that voter was now in the quorum: the work on the way took the whole 10 ms. Over 20 trials the backlog grew to 550,000.
The target is now 50 ms higher while a voter is unreachable or 20,000 entries behind, and the backlog of a failover drains in 2 to 5 s. It is not always that high, because clients
in the far site would then exceed a timeout of 100 ms in every overload.

## The model's tests passed by their seed

On ten seeds, the jitter test failed in 13 of 40 cases. Two other tests, with a small capacity and with a falling one, were as fragile. Each row has 10 to 30 seeds. Goodput is the
worst and the mean, with 30 ms of jitter and no queue; latency is the highest.

| variant | goodput at 45 ms | at 300 ms | latency at 4,000 a second | after capacity falls to an eighth |
| --- | --- | --- | --- | --- |
| before | 83%, 89% | 54%, 87% | 384 ms | 471 ms |
| restore the size after reductions without effect | 88%, 95% | 78%, 95% | 537 ms | 586 ms |
| reduce to the target, not below it | 98%, 100% | 71%, 93% | 523 ms | 497 ms |
| target decays by 1% a round, not 2% | 89%, 94% | 78%, 94% | 416 ms | 469 ms |
| grow by the whole ratio of target to latency, not half | 95%, 98% | 82%, 95% | 429 ms | 522 ms |
| no raise while the log's rate holds, from half a fair share, not a whole one | 84%, 87% | 62%, 85% | 68 ms | 369 ms |
| the last two | 94%, 96% | 87%, 94% | 73 ms | 475 ms |
| those, and a raise at most doubles the target | 92%, 96% | 43%, 68% | 73 ms | 92 ms |
| the last two, a decay of 1%, and no raise while the latency rises by 15% a round | 92%, 96% | 91%, 95% | 73 ms | 74 ms |

The last row is in the code, with one addition from the next section. The tests now run on ten seeds, with the same thresholds.

The fair share was a sixth of the log for every window, so a low-priority window, which has a small share, tolerated more delay than a normal one. It is now the priority's weight over
`normal`'s, divided by the number of voters. In the model, normal gets 3.6 times as much as low. Nodes that do not vote are not counted: 24 read replicas would make every writing node's share look large.

## A target that follows the log's rate: built, and taken out

At a load average of 160, that version refused a load of 5,000 a second down to 3,000. With long stalls, the model shows the same, and the original rule was little better: one
round's latency is too noisy to show whether a reduction worked. This may also explain the storm's 21,000 a second with stolen CPUs. Goodput is the worst and the mean of 6 to 8 seeds.

| variant | jitter of 100 ms | of 250 ms | 300 ms without a queue | latency after capacity falls |
| --- | --- | --- | --- | --- |
| original | 62%, 68% | 20%, 30% | 67%, 88% | 384 ms |
| the last row above | 52%, 59% | 6%, 10% | 94%, 96% | 74 ms |
| that, on the lowest latency of the last second | 93%, 95% | 19%, 26% | 2%, 27% | 65 ms |
| judge a whole series of reductions, and undo it | 89%, 97% | 34%, 57% | 92%, 94% | 526 ms |
| climb on the log's rate over periods of 400 ms | 99%, 100% | 83%, 89% | 68%, 74% | 70 ms |
| that, from the latency before the queue grew; periods of 600 ms; steps of 10% | 98%, 100% | 98%, 99% | 93%, 95% | 73 ms |

The commit "Search for the latency target by the log's rate" has the last row, with three additions. Reductions grow after the fourth, or a target of 500 ms lasts too long. A raise that gains nothing is mostly undone: without that,
3 of 24 seeds stayed slow after a fall in capacity. A raise is judged over five rounds: with three, 10 of 24 seeds then missed a goodput threshold. On forty seeds, 439 of 440 cases pass.

It lost on a real cluster. `storm-failover --rate 4000 --bandwidth-mbit 12 --connections 1000 --seconds 10`, at nice -9 and a load average of 220, one run each:

| variant | goodput in the storm | without the master | client timeouts without the master |
| --- | --- | --- | --- |
| original | 3,670 | 3,459 | 57,633 |
| the previous section | 4,458 | 3,722 | 35,295 |
| the log's rate, and the smaller allowance below | 2,560 | 2,044 | 127,625 |

Four more runs at normal priority were mostly noise: 302 to 2,880 for the log's rate, and 826 to 2,868 for the original. The model has no retries. With them, latency is not free: past the clients' timeout, duplicates
fill the log. They are cheap, so I expect that they also raise its rate, which rewards the next raise. A second attempt should count only entries that are not duplicates, and model them.

What stayed is that reductions without effect are undone. Mean goodput in the model is then 73% and 19% with jitter of 100 and 250 ms, against the original's 68% and 30%. Long stalls remain the weak case.

## A failover in a storm

With a voter down, the target was 100 ms in the master's site, 110 in the near one and 140 in the far one. So admission held every site at or above the storm's client timeout of 100 ms, and admitted writes were sent again.
The allowance is now 20 ms instead of 50, which gives 70, 80 and 110 ms.

The same command, alternating, at load averages of 220 to 370. Goodput without the master was 2,866 and 3,446 with the final code, and 2,374 and 3,350 with the original. The noise is larger than the difference,
so the gain is not shown.

## The stall tests are back

Two tests left with the search by the log's rate. `LatencyReturnsToItsTargetAfterTheStalls` passes for all ten seeds. `HoldsGoodputThroughLongStalls` fails all 20 assertions:
the first seed completes 71% of the capacity with stalls of up to 100 ms, and the test requires 90%. It reports that as a skip, and fails if it starts to pass.

## Two leaks in a storm

Under the thread sanitizer, `retry-storm --rate 1200` on a link of 3 Mbit/s acknowledged nothing for 9 s in one run, and failed its test in three of three further runs.

| leak | evidence | change |
| --- | --- | --- |
| Both detectors ran on completions, and the flood detector needed 2,048 writes. A link that carries 450 a second is seconds behind by then, and writes that have timed out are no completions. | In three of four runs, at most 10 refusals in the first second. | A timer starts the window at 256 writes, if they have grown for 200 ms and need 1.5 s at the best recent rate. It then started within 0.3 s. |
| The generator closes connections that are silent for 300 ms. For a moment a node then had under three busy connections, whose pipelines the window does not limit. | 376 outstanding writes with a window of 16. | The exemption needs a whole second with under three. |

The first change alone did not make the test pass in three copies at once. With both, one copy alone acknowledged 576 to 657 writes a second late in the storm. The second was not measured alone.

## A target that follows the stalls: tried in the model, and not kept

A stall shows as a gap between completions, and a queue does not. So the target latency was at least twice the longest gap that three of the last eight seconds had had. Thirty seeds:

| variant | goodput through stalls | other tests |
| --- | --- | --- |
| any gap | not read | Plain overload fails on nearly every seed. A full window's writes complete in clumps, which raises the target, which lengthens the gaps. |
| less the time of the other origins' entries in the gap | 30 pass | The latency stays at 245 to 535 ms after the stalls, on 30 seeds. |
| the target falls with the gaps | 30 pass | The same on 21 seeds; goodput without a queue fails on 1. |
| it is reset then, and not raised for 4 s | 30 pass | The same on 2 seeds; goodput without a queue fails on 28. |

An origin cannot tell the gaps that its own window causes from stalls. The test stays an expected failure.

Credit from the master is still not built. The master's own queue delay would pass the model, whose only queue it is. A real cluster also queues on links and at followers,
so the master would need their standing queues too: the bytes that a link has not sent, and the entries that a voter has not executed.

## The storm test on saturated CPUs

`test_goodput_returns_unaided_after_a_retry_storm[1200]` abandoned 2 writes after the storm in a CI run at 97a82c0, while clang-tidy kept all 32 cores busy. Goodput late in that storm was 34 a second.
The next whole run, on an otherwise idle machine, passed. So admission still recovers too slowly when CPU time is short.

## The third design: queue delay, and backpressure before refusal

Two measurements ended the window on the whole latency. In `retry-storm --rate 55000` it kept 33 to 67% of the peak. On cold data, a node with 45,000 offered fell to 15,000 to 16,900 a second with refusals, and held 22,700 to 26,800
when clients queued in order: each acknowledged command cost 11 to 18 refusals, and the retries scattered each upload, which raised the written pages from 0.45 to 0.85 a command.

**The signal.** An origin executes its own writes, so the time from submission to that execution, less the round trip, is the wait for the link and in the master's queue. It needs no message, and has no flush and no vote in it.
It misses a queue at the quorum's followers, which an origin in the master's site never sees, and it includes the origin's own lag, which no limit would shorten. So the master sends each voter a probe with its installed index every 10 ms, on a channel that is idle in that direction.
The time until the voter has installed that index is its lag. The origin subtracts its own and adds the quorum's. With that signal, no probing reductions are needed to tell a queue from a stall.

| option | why not |
| --- | --- |
| the master's queue delay alone | It sees neither a narrow link nor slow followers. |
| commit delay less the round trip | A slow flush looks like a queue, and the limit would shrink to nothing, as in the first design. |
| only backpressure | With 5,000 connections and clients that time out, every command would wait in a socket until it is worthless. |
| refuse until the refused writes are seen to return, then pause | Retries go to another node, and return only after the client's own backlog. Not built. |

**The limit while refusing** is the rate times the delay outside the queue, plus a number of writes to keep in the queue. The model, on 30 seeds, counting failed cases:

| variant | long stalls | far origins' share | others |
| --- | --- | --- | --- |
| a fixed target of 20 ms, plus the square root of the queued writes (10 seeds) | 10 | 10: an error of 10 ms in the signal left a far origin 3% of its share | 10: slow growth at 300 ms |
| queued writes from the log's rate and the number of voters; growth by 30% while the queue is empty | 10 | 4 | 1 |
| and the longest delay outside the queue of the last rounds | 0 | 4 | 0 |
| **and four rounds instead of three** | 0 | 0 | 0 |

`HoldsGoodputThroughLongStalls` is an ordinary test now, with its thresholds unchanged. Its stalls are behind the queue, so a second test stalls the master itself.
The test with paused followers still fails: they stop for 43% of the time, and with resends after 100 ms the normal load exceeds what the link then carries.

**The start of a storm** failed on a real cluster, although the model passed. `retry-storm --layout 1,1 --rate 12000 --bandwidth-mbit 20 --connections 1600` on a busy machine, one run a row. The link carries about 9,800 a second.

| variant | acknowledged in the storm's seconds, thousands | cause |
| --- | --- | --- |
| as above | 6.4, 2.6, 0, 0, 0.1, 2.8, 6.5, then 9.8 | Completions came 200 ms apart, so four rounds took 450 ms, and 26,000 writes were outstanding by then. The probes were delayed as much as the batches, so the queue delay was 1 ms at a latency of 242. |
| retries and a doubling backlog start the limit without that signal; probes carry their send time; the first limit comes from the lowest latency | 7.3, 6.8, 9.4, 7.9, 7.4, 9.0 | The limit grows until the link drops packets, and the retransmissions look like stalls. |
| no growth while the queue delay is over 40 ms, and by 50% a round at most | 7.0, 7.7, 7.3, 8.3, 7.0, 9.0, 7.1, 9.2 | About 85% of the link. Not solved. |

A node that only paused held a queue of 45 ms in the model, and left the refusing ones a sixth of its rate. So the probes also tell whether any voter refuses, and the others then allow only a short queue.

**The cost of a refusal** in the session, by `session_benchmark`: 6,100 instructions at the Bind, against 11,900 for a write that is decoded and answered. The encoding and the hand-off to the connection's mailbox no longer come on top of that.

**Against the window on a narrow link.** `retry-storm --layout 1,1,1 --rate 5000 --seconds 8 --bandwidth-mbit 12 --connections 1200` on a busy machine, where the link is the bottleneck for both. Goodput in the two halves of each run:

| variant | runs |
| --- | --- |
| e1da65a, alternating with the next row | 4,627 and 4,287; 4,744 and 4,704; 4,810 and 4,942 |
| queue delay | 4,342 and 3,737; 4,287 and 4,001; 4,574 and 4,425 |
| e1da65a, beside the next row | 4,898 and 4,927; 4,976 and 4,891 |
| **and a probe's own wait counts as lag, and a queue lengthens the rounds** (not measured apart) | 5,140 and 4,927; 5,103 and 4,556 |

So the two are equal there. The new design stays for its backpressure and its behavior in stalls.

**With CPU time as the bottleneck** the target of 90% is missed. Six nodes with four CPUs each on a quiet machine saturated at 64,000 a second. At three times that, one run each:

| scenario | goodput | share | after the storm |
| --- | --- | --- | --- |
| `retry-storm --seconds 8` | 44,300, then 35,400 | 69%, then 55% | p99 18.7 ms within 2 s |
| `storm-failover --seconds 6` | 53,200; 35,500 without the master | 83%; 55% | p99 46.5 ms on a floor of 40 |

e1da65a kept 33 to 67% of a lower peak. Each front end used a whole CPU, for 140,000 refusals and 8,000 reads a second, and the clients still had 160,000 to 260,000 timeouts a second.

**The limit was three times too high,** which caused those timeouts. A trace showed 3,100 outstanding writes at 26,000 a second, which is 120 ms, beside a measured latency of 41. While refusing, a round sampled only the first completions of the writes
that it had admitted, and the master's lanes take turns, so those were the fastest. The model has one queue, and cannot show that. `retry-storm --rate 56000 --seconds 6`, where 56,000 was the saturated rate, with 0.1 to 1.1 CPUs stolen:

| variant | goodput in the two halves of two runs, thousands a second | timeouts in the second half, thousands |
| --- | --- | --- |
| as above | 47.7 and 40.7; 51.3 and 36.5 | 387; 567 |
| the means cover all completions | 41.1 and 45.3; 48.3 and 44.5 | 78; 96 |
| **and the rate is measured, not the limit divided by the latency** | 49.0 and 47.5; 50.5 and 51.3 | 52; 40 |

That is 85 to 92% of the peak. The second row without reserved CPUs gave 50.8 and 49.2 in one run, so the reservation may cost something in a storm. `storm-failover` was not run again.
`starvation --rate 55000` acknowledged 28,000 to 34,000 commands a second, each with its own job.

## Storms with CPU time as the limit

In a storm the front end's demand made the CPU plan give up reserved CPUs, and the workers then waited behind refusals for a fifth of their time. Now busy workers keep their CPUs while the node refuses.
A saturated front end reads more commands for each system call, so it needs no more CPUs. A refusal also takes no pipeline entry any more. These two were not timed apart.

Six nodes with four CPUs each saturated at 53,900 a second. At three times that, one run each, with the delay of the next paragraph:

| scenario | goodput | share | two seconds after the storm |
| --- | --- | --- | --- |
| `retry-storm --seconds 8` | 51,900, then 51,300 | 96%, 95% | p99 15.2 ms |
| `storm-failover --seconds 6` | 49,800; 45,200 without the master | 92%; 84% | p99 43.8 ms on a floor of 40 |

Without its neighbour, the new master serves twice as many clients, and its two shared CPUs are full.

**Reading a connection only every 16 ms after a refusal** was to save system calls (ec510fd7). It saved nothing. Two nodes at 165,000 offered, alternating, had a goodput of 83,000 and 87,000 with it, and 102,000 and 103,000 without.
So it was removed, and the six-node runs were not repeated.

## Paused followers on a full link

The known issue's test abandons 2 to 44 of 1,200 writes after its storm, in twelve runs of the code before and after these changes. Goodput is 93% of the load or more. Copies raise the link's load to about 80%, so each pause fills the limit.
Six runs a row:

| variant | abandoned after the storm |
| --- | --- |
| end the refusals once they fill under 30% of the time, and leave stalls out of `retry_after_ms` | 0 to 32: the next pause starts them again |
| and start them only if new writes exceed completions by half | 0 to 1,111, with goodput near 0 in some storms: a late start is far worse than a needless one |
| rounds of up to 12 ms while the quorum lags | 3 to 21, and about 7% more goodput in the storm; too little for a longer pause at each handover |

None was kept. The remaining cure is to keep copies off the link. A joined retry is sent after all when its connection sends another write, so pipelines defeat joining, and a copy's entry repeats the whole command.

## Shares of the sites when one node is slow

On six machines, one site had got a fifth to a half of the others' rate, and the slow master was blamed. Two runs of six nodes on 12 busy CPUs separate the cases. A script stopped some nodes for 14 of every 19 ms.

| stopped | offered | thousands acknowledged a second in sites a, b, c, over ten seconds |
| --- | --- | --- |
| the master | 24,000 | 5.6, 5.6, 5.4 |
| one node of b and both of c | 30,000 | 1.6, 3.0, 2.1; single seconds differ by more than a factor of ten |

**A slow master is fair,** since the writes then wait in its queue, where the origins take turns. With slow voters they wait behind the master, in the log's order, and a node's share follows only from its own limit.
A pausing limit is the node's own rate times a delay, so any split of the rate sustains itself. The slow nodes also fell far enough behind to refuse their clients, whose retries made the others refuse.
Not fixed. The pausing limit could take a term for the node's share of the log, as the refusing one has, and the master would have to slow down before its quorum counts as lagging.
