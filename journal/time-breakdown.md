# Where the time of the main job goes

## Question

Six nodes with 2 TB each cannot run on one machine: three nodes on its one disk reach a goodput of 26,000 to 33,000 of 40,000, and one node alone holds the rate.
Do six 8-core machines with a disk each hold the burst for ten minutes? If not, which machine and which resource limit it? The smallest cluster that answers this
has those six machines, and one for the clients of each site.

## Method

Each node is a virtual machine with 8 CPUs, 32 GiB and one virtio disk with a single queue. Links are software tunnels, which take 0.3 to 0.6 CPUs of a node, have an MTU of 60,000,
and add about 3 ms to a round trip inside a site. The hosts have other tenants. The data is [computed](computed-data.md), and `memory_limit` is 16 GiB.

```sh
tools/bench/sample_node.py PROCESS_ID http://HOST:8441/metrics >a1.jsonl    # on each node
quorate bench large --config cluster.toml --site a --slot-space 19GiB       # in each site
tools/bench/time_table.py a1=a1.jsonl a2=a2.jsonl … --begin TIME --end TIME
```

Phase times are the upper bounds of histogram buckets. With six machines, the 90th percentile is the last one. A commit needs four, so the median follower decides its latency,
and the last one only that of its own clients.

## The limit

| resource | counted from | limit |
| --- | --- | --- |
| latency | 10 ms between sites, 3 ms to the client's node, 3 ms more to the master for most clients, and 0.6 ms for eight dependent reads and a flush | about 17 ms. The measured median at 2,000 commands a second on warm data is 19 to 21. |
| CPU | 7 CPUs beside the tunnel, at the goal of 32 µs a command plus about 15 for its disk I/O | 150,000 a second |
| links | 150 bytes a command to each other site, at 1 Gbit/s | 800,000 a second |
| disk | 0.62 random reads and 0.37 random writes a command, and the table below | **about 40,000 a second** on the slower disks, and 70,000 on the fastest |

fio wrote random blocks of a 20 GB file, beside 25,000 random reads a second. Each cell has writes a second, then the reads' p99 in ms. An idle read takes 60 µs.

| writes in flight | a1 | b2 | c2 |
| --- | --- | --- | --- |
| 1 of 4 KiB | 6,800; 1.0 | 6,400; 0.8 | 5,400; 0.8 |
| 4 | 12,600; 4.2 | 20,700; 0.8 | 12,400; 1.9 |
| 16 | 14,600; 7.8 | 46,600; 0.6 | 18,100; 6.5 |
| 128 | 21,100; 28, and only 6,200 reads | 59,100; 3.4, and 17,500 reads | 23,100; 36, and 7,400 reads |
| 16 of 64 KiB | 7,200; 12, and 14,200 reads | 9,600; 6.7, and 18,100 reads | 5,900; 19, and 13,000 reads |

On a file of 2 GB the same disks did 59,000 to 104,000 writes a second. I first took that for their limit.

## First run: 447d3632

**The burst is not held.** The cluster acknowledged 22,600 of 40,000 commands a second, so the 24 million commands would take 1,060 s against a limit of 600.
The run did not end: the 24 GB disks were full after 260 s, since new pages take 400 bytes a command beside the slots. So its answers were not checked.
Two shorter runs, with right answers, separate the causes.

| | 2 TB, 40,000 a second | 2 TB, 20,000, for 70 s | empty tables, 40,000, for 40 s |
| --- | --- | --- | --- |
| a request in the master's site, ms: p50; p99 | 10,400; 11,800 in the median second | 53; 762 | 34; 148 |
| the master's queue: p50; p99 | 45; 1,000 | 5; 20 | 0.5; 8 |
| its execution | 0.05; 5 | 0.05; 1 | 0.025; 0.5 |
| a batch's replay, fastest follower | 20; 290 | 8; 30 | 2; 8 |
| the same, median follower | 45; 1,500 | 11; 80 | 3; 250 |
| the same, last follower | 80; 5,000 | 30; 750 | 130; 750 |
| a flush, median node | 1; 20 | 1; 8 | 1; 8 |
| the master's 8 CPUs: busy; stolen; idle | 4.8; 0.8; 2.2 | 4.4; 0.6; 2.8 | 4.0; 0.9; 2.9 |
| a follower's, median | 3.9; 0.6; 3.3 | 3.4; 1.4; 3.5 | 3.3; 2.1; 3.2 |
| of the master's busy CPUs: execution; page loader; front end; network | 2.1; 0.5; 0.4; 0.3 | 1.6; 0.5; 0.4; 0.4 | 1.8; 0; 0.4; 0.4 |
| CPU µs an entry in execution: master; median follower | 78; 59 | 71; 54 | 42; 34 |
| the master's traffic to peers | 16 MB/s | 13 MB/s | 26 MB/s |
| share of the time in which a disk has a request | 60 to 84% | 57 to 73% | 29 to 37% |
| mean time of a disk read, ms | 0.9 to 3.0 | 0.5 to 1.4 | |

**The machines mostly wait.** No node uses more than 60% of its CPUs, and the links are idle.

- **They wait for disk reads that queue behind checkpoints.** While a checkpoint writes its pages in place, a node's mean read time rises from 0.5 to between 2 and 12 ms, and the node falls up to 72,000 entries behind.
  A descent of three cold levels then outlasts the 10 ms for which the master holds a command. A tenth of the reads block a worker, and only about 30 are in flight. The scan for damage reads up to 200 MB/s more.
- **They wait for the host to run a CPU that has been idle.** With 0.3 CPUs busy, up to 0.6 more count as stolen. Every hand-over between threads pays that, so even warm data has a median of 34 ms.
- **The last ones were last because of their machines.** In the two shorter runs the last follower had the most stolen time, about 3 CPUs. In the first run it had the slowest disk. All do the same work.
- **Execution misses the processor's caches.** It takes three times as long as on one idle machine. `find_page`, `search_index_page` and `find_version` lead the profile, in the worker and again in the loader.
- **Overload is unfair.** The master's site got 10,400 commands a second, and the others 7,100 and 5,200, with waits of 30 s.

## Second run: 69fed856

The question was whether deferred write-back, pages listed for followers and execution in groups remove those waits, and what limits the cluster next.
A first attempt, at a3f60c7d, ended when every node crashed in CRoaring within 45 s. The build had no link-time optimization, and slots beyond 3 GiB were in memory, with one real disk access each.
**These were other machines,** with newer processors and faster disks, so the two runs do not show the gain of the changes alone.

**The rate was held for 450 s, and the latency missed.** Then the journal of pages reached its bound, and the cluster fell behind. At 555 s the disks were full, with 10.8 GB in that journal,
and all nodes failed. So the answers of this run were not checked either. The table covers seconds 40 to 390.

| | master a1 | a2 | b1 | b2 | c1 | c2 |
| --- | --- | --- | --- | --- | --- | --- |
| a client's write at this node, ms: p50; p99 | 50; 180 | 60; 1,000 | 60; 330 | 60; 180 | 80; 290 | 80; 600 |
| the master's queue | 1.4; 100 | | | | | |
| its execution; then the wait for a batch | 0.025; 0.35, and 1; 3 | | | | | |
| from a batch's arrival to the vote | 1; 8 | 24; 1,000 | 12; 290 | 11; 60 | 13; 180 | 5; 500 |
| of which a flush, which runs beside the replay | 0.35; 3 | 1; 6.5 | 0.5; 4 | 0.5; 3 | 0.5; 4 | 0.35; 3 |
| from a batch to its commit | 42; 80 | | | | | |
| 8 CPUs: busy; stolen; idle | 4.8; 0.1; 3.0 | 4.4; 1.3; 2.2 | 4.4; 0.5; 2.9 | 4.5; 0.1; 3.3 | 4.4; 0.6; 2.9 | 3.4; 0.2; 4.2 |
| CPUs of execution or replay: running; waiting for one | 1.9; 0.6 | 1.9; 0.5 | 1.8; 0.4 | 1.9; 0.3 | 1.8; 0.4 | 1.4; 0.1 |
| of the page loader | 0.5; 0.2 | 0.5; 0.2 | 0.5; 0.2 | 0.5; 0.1 | 0.5; 0.2 | 0.4; 0.1 |
| of the front end | 0.3; 0.4 | 0.4; 0.7 | 0.4; 0.6 | 0.4; 0.4 | 0.4; 0.6 | 0.3; 0.2 |
| of the network thread | 0.3; 0.3 | 0.2; 0.3 | 0.2; 0.2 | 0.2; 0.2 | 0.2; 0.2 | 0.2; 0.1 |
| MB/s to peers | 25 | 3 | 11 | 3 | 11 | 3 |
| disk: share of the time with a request; mean read, ms | 61%; 0.39 | 69%; 0.71 | 58%; 0.51 | 55%; 0.49 | 60%; 0.58 | 50%; 0.46 |

In the median second, clients in the master's site saw a p50 of 50 ms and a p99 of 80, which is **three and five times the limit**. In the far site they saw 77 and 108, on a limit of about 46.

- **The time is in the followers' replay:** 12 ms for half of them and 24 ms for the last, which has the most stolen time. A near quorum needs all three near followers. So the last of them decides, or the far site does, after 40 ms.
- **Threads wait for a CPU while two to four are idle.** Three followers had reserved four CPUs for their workers, which left the tunnel, the interrupts and all other threads on the rest.
- **CPU time is no longer the limit.** An entry takes 32 to 44 µs of execution.

### Faults

A further run of 150 s on those machines had right answers. Its master was b2, which reached only 35,000 to 38,000 entries a second with two CPUs idle, and c2 now had 4.5 CPUs stolen.

| fault | result | where the time went |
| --- | --- | --- |
| the master's site is cut off | no commit for 18 s; the target is 1 s | The election took 0.65 s. The four remaining voters are all needed, and c2 was 490,000 entries behind. Nothing slows a master for a voter that it does not need yet. |
| SIGKILL of all nodes, of which four return | writes resume 17 s after their start; the target is 15 s | The replay took 8 s on c1, 13 s on a2 and 14 s on a1. The last had more work: 814,000 entries against 361,000 and 456,000, since its checkpoint was older. |

## All scenarios on one machine

Every scenario ran at a7636253 on an idle 32-core machine, with six nodes unless the row says otherwise. All exited with 0 and had right answers. Most were shortened to a few seconds a phase.
The first two rows alternated three times with 447d3632, which is in parentheses.

| scenario | goodput, thousands a second | p99, ms, or the longest gap |
| --- | --- | --- |
| `burst`, 60 s | 38.5, 40, 40 (40 each) | **1,808, 49, 247** (50, 35, 18) |
| `burst --rate 120000`, 8 s | 49, 22, 42 (38, 26, 31) | seconds, in both |
| `append --rate 60000`; `blocks --rate 40000`, three runs | 35, 22, 12; 16, 12, 14 | seconds |
| `peak` | 55.6; 79.9 | 46; 182 |
| `load-sweep`, from 60,000 to 240,000 offered | 61, falling to 53 | |
| `retry-storm`; `storm-failover`, at 240,000 offered | 59 to 60; 50 to 56 | |
| `block-overload`, at 25,000 and 75,000 offered | 25; 28 | 183; 530 |
| `starvation` | 15.5 | a gap of 2.2 s |
| `connections`; while all reconnect | 40; 35.5 | 28; 827 |
| `lossy`; `narrow` at 100 Mbit/s | 40; 40 | 23 and 27; 18 |
| `site-loss`; `node-loss`; `rolling-restart`; `crash-all` | 40 | gaps of 794, 43, 368 and 2,623 ms |
| `catch-up` | 40 | 59 to 134 |
| `large`, three nodes at 20,000 | 20 | 154 |
| `outage`; `slow-disks`, likewise | 20 afterwards | gaps of 12.8 s, with 5 s down; 1.5 s |
| `half-cpu` | 14.3, with a peak of 24.7 | |

So the gains of execution in groups, which `engine_benchmark` shows, do not appear in the cluster. The median of the burst fell by 0.6 ms, a follower's CPU time rose by a tenth, and its tail is worse.

To see whether the shared disk causes that tail, three bursts of 73473bda with the data in memory alternated with three on the disk. The host stole 6 to 9 CPUs in all six, so they do not answer it.
A flush had a p99 of 2 ms in memory and of 55 to 67 ms on the disk, to which each node wrote 1.5 KB a command. But the commit p99 was 133 to 4,591 ms in memory, and 494 to 2,167 on the disk.

## Third run

The second run left two questions that need a disk and eight CPUs for each node, since one machine holds at most three such nodes on its one disk.
Which of nine candidate changes shortens a follower's replay of a batch? One run switches each of them every 5 s, so that all are compared on the same machines.
And do writes resume within 1 s of the loss of the master's site, now that the master keeps its voters near, and within 15 s of a power loss? The cluster is again six nodes and one client machine for each site.

Two attempts at 5cded3a4 answered neither question, because the hosts stole 50 to 66% of the CPU time of two or three nodes. They acknowledged 12,000 and 15,000 commands a second.
I blamed the pacing of voters for the first. That was wrong: the starved node was the master, and nothing made it hand over. In the second the master did pause for its voters, 44 to 67% of the time.
An overloaded master now hands over if much of its CPU time is stolen, and pacing costs at most a fifth. The next attempt asks the same, and whether the burst now lasts ten minutes with right answers.

### Ten minutes, with right answers

The build was main at 216d82e0 with that day's changes to pacing and snapshots, without profile-guided optimization. The hosts had older processors (Zen 3), and stole under 0.4 CPUs a node.

**The burst is not held on these machines.** The cluster acknowledged about 34,000 of 40,000 commands a second, so the backlog reached the clients' timeout of 30 s after 275 s. The run took 637 s against a limit of 600,
and abandoned 2.7 of 24 million commands. It is the first that has lasted: 5 GB of each disk stayed free, and all answers were right on all six nodes.
The table covers 40 s near the start. The later samples were lost, because they exceeded the size that can be fetched.

| | master b1 | median follower | last follower |
| --- | --- | --- | --- |
| the master's queue, ms: p50; p99 | 100; 1,000 | | |
| from a batch's arrival to the vote | 2; 13 | 6.5; 100 | 10; 130 |
| 8 CPUs: busy; stolen; idle | 6.0; 0.05; 1.8 | 4.4; 0.2; 3.1 | 4.4; 0.4; 3.1 |
| CPUs of execution or replay: running; waiting for one | 2.3; 1.9 | 1.7; 0.2 | 1.7; 0.2 |
| of the page loader | 0.6; 0.5 | 0.5; 0.2 | 0.5; 0.2 |
| of the front end and the network thread | 0.8; 1.4 | 0.6; 0.8 | 0.6; 0.7 |
| of `heap_reserve`, which touches new memory | 0.4 | 0.4 | 0.4 |
| share of the time in which a worker waits for the disk | 31% | 0% | 0% |
| disk: share of the time with a request; mean read, ms | 60%; 0.7 | 55%; 0.9 | 61%; 1.5 |

- **The master is the limit now,** at 57 µs of execution an entry. Its threads wait for a CPU as long as they run, while 1.8 CPUs idle. The tunnel takes 0.7 of its CPUs.
- **Commands still reach a worker before their pages.** About 200 reads a second block one, and it then holds its group.
- **A follower's replay fell from 12 to 6.5 ms at p50,** on slower machines. The last one had the slowest disk and the most stolen time.

At 28,000 a second, which these machines hold, a second in the master's site typically had a p50 of 30 to 45 ms and a p99 of 55 to 115. That run had two faults, and right answers.

| fault at 28,000 a second | result | target |
| --- | --- | --- |
| the master's site is cut off | writes resume after about 1.3 s, to judge by that second's latencies, and the backlog is gone after 6 s. The new master, in site c, then refuses 4 to 10% of site a's attempts | 1 s and 10 s |
| that site returns, 600,000 entries behind | it catches up in 12 s. Meanwhile the cluster commits 18,000 to 26,000 entries a second, without any pause for voters. The cause is not known | |
| SIGKILL of all nodes | writes resume 9.2 s after their start. The replays took 3 to 11 s, for 190,000 to 760,000 entries | 15 s |

## Fourth run

The third run left the master waiting for CPUs while others idled. One machine does not show which reservation cures that: its one node has no tunnel and no followers, and six nodes would share one disk.
So the question is again for six machines, and one client machine for each site: which number of reserved CPUs, and which of nine other switches, let the profile-guided build hold 40,000 a second, and what does each do to the latency?
Each switch changes at random every 3 s, alike on all nodes. The same run then loses the master's site, and measures the gap and the return at the nodes.

The first attempt ended after 190 s, when one disk took over 100 ms a read, and did not reach the loss of the site. It showed three defects, so the second asks what their fixes gain, each by itself, and has that fault.

Effects are changes in percent, with their standard errors, from a least-squares fit of the logarithm over the periods. The second fit also has the stolen time as a variable.

| first attempt: Zen 4, 43 periods | entries a second | a follower's wait for a batch's pages, p50 |
| --- | --- | --- |
| no; two; three reserved CPUs, against the plan's count | −13 (8); −4 (8); +9 (8) | −10 (9); −5 (9); +10 (9) |
| a CPU each for the network thread and the first loader | +4 (6) | −25 (7) |
| rounds of at most 0.7 ms | −1 (6) | −33 (7) |
| jobs wait 12 ms after their loads | +3 (7) | −18 (8) |
| polling; a polling loader | +1 (7); −4 (6) | −11 (8); −6 (7) |
| a shorter wait for announced jobs; 12 reads at once for jobs | +6 (6); +3 (6) | +7 (7); +14 (6) |

That attempt was often overloaded, so its latencies say nothing. Its samples showed more than its fit:

- **The master's reservation came and went.** The tunnel and the kernel used 1.3 CPUs beside the master's own 4.3, exactly the share at which a node counted its CPUs as shared. The kernel of these machines packs threads that it wakes onto busy CPUs, so without a reservation the workers waited as long as they ran.
- **Reserved CPUs idled under a backlog.** With 6,000 tasks queued, their workers ran for 45 to 50% of the time. A worker that had stood in for a blocked one kept the work, on a shared CPU. See [cpu-assignment.md](cpu-assignment.md#who-gets-the-reserved-cpus).
- **Checkpoints stood still for up to 30 s,** which was [a bug](bugs/checkpoint-waits-after-its-last-page.md).

The second attempt had fixes for those, on Zen 5 with 0.6 to 2 CPUs stolen from each node. It held 40,000 a second for all of its 265 s.

| second attempt, 65 periods | the master's queue, p50; p99 | a follower's replay, p50; p99 |
| --- | --- | --- |
| with every switch off and no stolen time, ms | 3.7; 45 | 2.1; 12 |
| **one stolen CPU more** | −17 (34); +48 (26) | **+111 (8); +112 (9)** |
| work returns to the reserved CPUs | −47 (37); −38 (28) | 0 (7); +2 (7) |
| at most three workers | −31 (36); −28 (27) | −6 (7); −16 (7) |
| a CPU for the first loader | −23 (35); −5 (27) | −16 (7); −13 (7) |
| jobs wait 20 ms after their loads | +101 (36); +75 (27) | +3 (7); +12 (7) |
| rounds of at most 0.7 ms | +56 (35); +58 (27) | +1 (7); +11 (7) |
| polling | +14 (38); +8 (29) | −6 (7); −14 (7) |
| workers spin 30 times as long for a lock | +52 (36); +15 (27) | +2 (7); +2 (7) |
| commands wait 400 ms for their pages, instead of 40 | −27 (36); −10 (28) | −1 (7); +1 (7) |
| [separate CPUs for kinds of threads](thread-separation.md) | +13 (35); +16 (27) | +7 (7); +3 (7) |

**Stolen time outweighs every switch.** The cut of the master's site then stopped commits for 0.48 and 0.60 s, as two nodes saw it, and the backlog was gone after 3 s.
The site returned 860,000 entries behind, replayed 108,000 to 119,000 a second, and the cluster kept its rate meanwhile. So the dip of the third run did not recur. Its master had been at its limit, which may be the whole cause.

The master's queue is too noisy to rank its switches. So a third attempt overloads the cluster for two minutes, and asks what each switch does to the highest rate, and what that rate is.

At 80,000 offered, on Zen 5, the cluster committed 70,000 to 84,000 entries a second for the first minute, which is 65,000 to 78,000 commands. The master then still had two CPUs idle.
After 90 s the small disks made the write-back hurry, reads took 1 to 3 ms, and the rate fell to between 50,000 and 70,000.

| third attempt, 63 periods of 2 s | entries a second | a follower's replay, p50; p99 |
| --- | --- | --- |
| one stolen CPU more | **−18 (4)** | +117 (21); +73 (16) |
| work returns to the reserved CPUs | +2 (4) | −10 (15); +2 (11) |
| a worker that waits for followers gives its CPU away | −1 (4) | −28 (14); −18 (11), although followers never do that |
| at most three workers | −4 (4) | −33 (14); −25 (11) |
| workers past the fourth stay off the reserved CPUs | −1 (4) | +3 (15); +5 (12) |
| commands wait 400 ms for their pages | +4 (4) | +14 (14); +7 (11) |
| [threads are spread](peak.md) | 0 (4) | +26 (16); +27 (12) |
| a CPU for the first loader | +9 (4) | +34 (14); +28 (11) |

Of these switches, only the first is in the product beside the spreading, and its gain is within its error in each run. The third row shows how large an effect can be by chance.
Two leads remain. Fewer workers shortened the followers' replay in both runs, but a node that catches up needs all of them, so the count would have to follow the backlog. A CPU for the loader helped followers at 40,000 and hurt them at 80,000.

## Fifth run

Does the default build, without switches, hold the burst for ten minutes with no busy error and right answers, and how long do the loss of the master's site and a power loss stop it? That needs the same six machines.

The build was the default one of 5ffa19fb. The hosts had Zen 4 processors, and stole 0 to 4.3 of a node's 8 CPUs, changing from minute to minute. One node was replaced for that before the run.

**The log kept the rate, and the goals were missed.** The run took its 600 s, which is the limit for a load of fixed rate, and all answers were right on all six nodes. Of 24 million commands, 83% were acknowledged within 1 s, and 217,000 were abandoned, all in site c.
So I did not repeat it. The run has two parts.

| | seconds 85 to 215 | seconds 305 to 600 | the limit |
| --- | --- | --- | --- |
| CPUs stolen from a node | 0.8 to 2.9 | 0.3 to 1.7 | |
| entries a second, of the 43,400 that the load needs | 41,800 | 43,500 | |
| site a, the median second: p50; p99, ms | 327; 2,770 (seconds 100 to 200) | **42; 88** | 17 |
| site b | | 46; 108 | 17 |
| site c | | 81; 155 | 46 |
| busy errors: a; b; c | nearly all of a's 253,000 | 0; 0; 1,547,000 | |

Over the whole run, site a had a p50 of 56 ms and a p99 of 5.4 s, and site c 106 ms and 35 s. The job age had a p99 of 1.5 s. The mastership moved three times in the first four minutes, each time from a node with much stolen time.

The next table covers the second part. A commit in the near sites waits for the last of a1, b1 and b2.

| | master a2 | a1 | b1 | b2 | c1 | c2 |
| --- | --- | --- | --- | --- | --- | --- |
| a client's write at this node, ms: p50; p99 | 40; 130 | 42; 130 | 42; 250 | 42; 180 | 80; 1,000 | 80; 250 |
| the master's queue, with the load of pages | 3; 130 | | | | | |
| its execution; then the wait for a batch | 0.025; 0.5, and 0.7; 4 | | | | | |
| from a batch's arrival to the vote | 2; 10 | 3; 30 | 6.5; 80 | 6.5; 80 | 8; 1,500 | 4; 45 |
| of which the load of its pages | | 2; 17 | 3; 30 | 4; 40 | 4; 80 | 2; 24 |
| a flush, which runs beside that | 0.7; 4 | 0.5; 4 | 1; 8 | 0.7; 5 | 0.7; 11 | 0.5; 4 |
| from a batch to its commit | 30; 80 | | | | | |
| 8 CPUs: busy; stolen; idle | 5.1; 0.6; 2.1 | 3.9; 0.3; 3.7 | 3.8; 1.7; 2.4 | 4.7; 0.3; 2.9 | 4.2; 1.4; 2.3 | 3.8; 0.4; 3.7 |
| CPUs of execution or replay: running; waiting for one | 2.0; 1.1 | 1.4; 0.1 | 1.4; 0.3 | 1.8; 0.3 | 1.7; 0.4 | 1.3; 0.1 |
| of the page loader | 0.6; 0.5 | 0.5; 0.1 | 0.5; 0.2 | 0.6; 0.2 | 0.6; 0.3 | 0.4; 0.1 |
| of the front end and the network thread | 0.8; 1.2 | 0.6; 0.4 | 0.5; 0.7 | 0.7; 1.0 | 0.6; 0.9 | 0.6; 0.5 |
| of checkpoints and the write-back | 0.4; 0.5 | 0.4; 0.3 | 0.4; 0.4 | 0.4; 0.4 | 0.4; 0.4 | 0.4; 0.3 |
| share of the time in which execution waits for the disk | 19% | 31% | 26% | 21% | 20% | 26% |
| MB/s to peers | 26 | 3 | 12 | 3 | 11 | 5 |
| disk: share of the time with a request; mean read, ms | 73%; 0.5 | 65%; 0.6 | 74%; 0.9 | 70%; 0.7 | 76%; 1.3 | 66%; 0.6 |

Each disk did 20,000 reads and 10,000 writes a second, or 165 and 135 MB/s. The write-back ran at full pace from about the fourth minute, since the free space kept the journal under 9 GiB.

- **The typical write takes 2.5 times the limit, and the slowest 1% five times.** Half of the followers vote after 6.5 ms, and the last after 8. For the slowest 1% of the batches, that is 80 and 1,500 ms.
- **The machines mostly wait:** for the host to run them, and for the disk. No node is over 65% busy, and no link over 25%.
- **The last ones were last because of their hosts.** All do the same work. b1 and c1 had the most stolen time, and c1's disk took 44 ms a read for some seconds. It then fell behind and began a snapshot, and its checkpoint was up to 1.9 million entries old.
- **One slow node starves its site.** It refuses its clients, who move to its neighbor. In the next run that neighbor, c1, was current. Yet it kept a window of 400 to 1,400 writes, refused 80,000 attempts a second, and committed 6,000 to 10,000 of its site's 13,300.
  The other sites had their full rate meanwhile. My guess is that nodes which only pause keep a longer queue on the master than a refusing node accepts. It is not confirmed.

### Faults of the fifth run

A second run of 190 s on the same machines had right answers. c2 lost 3 to 5 CPUs throughout, and a1 about 3 from the first fault on. Clients abandoned 950,000 of 7.6 million commands, three quarters of them in site c. A monitor read three nodes' applied index every 20 ms.

| fault at 40,000 a second | result | target |
| --- | --- | --- |
| the master's site is cut off | No commit for **2.8 s.** The election took 0.55 s, and the rest was c2, which was about 200,000 entries behind. The four remaining nodes then committed 25,000 entries a second, so the backlog grew. | 1 s; no backlog after 10 s |
| the site returns | It replays 95,000 to 103,000 entries a second. | |
| all nodes lose power, and start again at once | Writes resume **8.6 s** after the start. Five nodes replayed 230,000 to 460,000 entries in 4.8 to 7.9 s. c2 took 11.5 s, and was not needed. | 15 s; the goal is 5 |

That power loss killed the processes without closing their connections, but dropped no unflushed write.

### What stands in the way

Stolen time sets the latency and the busy errors on these machines: one stolen CPU doubles a follower's replay, and costs the master 18% of its rate. The best seconds, in the fourth run, had a p50 of 23 ms and a p99 of 36 in the master's site.
No run has had six machines without other tenants. Beyond that:

- A voter that is too slow still delays writes after the loss of a site. Only votes without execution would end that, and they would change what a commit promises.
- The shares of the sites under overload, above.
- The master's workers wait for a CPU half as long as they run. Three or four reserved CPUs leave the rest crowded.
