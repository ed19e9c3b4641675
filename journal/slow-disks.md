# A master with a slow disk

The problem: with both disks of the master's site limited to 30 operations a second, writes fell to 0 to 600 a second, and the master stayed (audit.md). Its disk was never hung for 1.5 s.

The four other voters can commit without the master's flush, but the master also reads pages and writes checkpoints on that disk, and every write waits for its execution. So a transfer is right.

| option | verdict |
| --- | --- |
| A shorter `kFlushTimeout` | Rejected: a hung master resigns even without a successor, so a disk that all nodes share would stop writes. |
| Report the node as unhealthy | Rejected for the same reason: no node would seek the mastership. |
| A penalty in the placement cost | Chosen. It moves the master only to a caught-up voter without the penalty, reuses the cooldown, and changes no message. |

A disk is slow once the time in flushes of over 100 ms exceeds all other time by 3 s. One flush counts for 1 s at most. The thresholds are by reasoning: a far quorum costs 40 ms, and a rotating disk flushes in less.

Against flapping, the penalty lasts until 60 s after the last slow period, and followers take it at 1.5 s already, so nodes on one slow disk do not hand over to each other.
In the simulator, disks that are slow for 10 s of every 30 cause one transfer, and one more 60 s after the last time. A real cluster was tested with suspended log threads, not with a throttled device.

## A saturated disk

In audit.md, a master stayed because 32 of its 75 flushes took under 100 ms. The threshold is now 50 ms, still more than a far quorum costs. The simulator tests it with flushes of 70 ms; no throttled device was tried.
Page reads are still not counted, and the other three causes in audit.md are open.

## Within 3 s

The move took `kSlowDiskPeriod` of 3 s, then the placement's hold of 0.75 s, and up to 10 s of cooldown under a new master. The hold and the cooldown guard against flapping, which the penalty of 60 s already
prevents, so the first move from a slow disk to a fast one skips both. The period is now 2 s. In the simulator, a master that has just been elected leaves disks with flushes of 100 ms within 3 s,
and stalls of 1 s in every 3 s still move nothing. No throttled device was tried.

## Batches that do not arrive

Heartbeats have their own channel, so a master whose batches got stuck kept its term for as long as that lasted. No follower has its log, so a handover is impossible, and an election would choose it again.
It now resigns and abstains for 10 s if a quorum has been idle for 5 s without receiving any part of a batch. Followers that execute a long command, and large batches in transit, do not count.
A plain timeout on commits was rejected: it would depose the master during every long command.

## The scenarios

`slow-disks` throttles inside the node's file system, and `half-cpu` stops and continues the processes. Control groups were rejected: they need root, and a throttled writer can stall others through the file system's journal.
All runs below had right answers. Each is one run on a saturated machine, so latencies are upper bounds.

| run | result | target |
| --- | --- | --- |
| `slow-disks --rate 10000`, six nodes | The master moved in 1.7 s, and then had a p99 of 75 ms. Before the fault it was 75 too. | 3 s: met. 60 ms: missed |
| `half-cpu --layout 1,1,1`, two runs | The worst second had 42% and 112% of the measured peak. The calibration itself varied by 20% with the machine's other load. | 90%: not shown |
| `site-loss --preload computed --rate 10000`, two trials | Writes resumed within 543 ms. | 1 s: met |
| `node-loss`, likewise | gaps of 41 to 94 ms; p99 57 to 186 ms | 100 ms: met. 50 ms: missed |
| `outage --rate 8000`, six nodes on one disk | Writes resumed in 8.1 s. | 5 s: missed |
