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
