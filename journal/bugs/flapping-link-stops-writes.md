# A large write on a flapping link stopped all writes

With links of 50 Mbit/s and the master's site cut off for 0.25 s in every 2 s, one write of 28 MiB stopped all writes for the whole
observation of 60 s. The master queued 2,129 MiB and kept its term. Without any fault, the same write stopped others for 10 s, although
one copy crosses the link in 4.7 s.

There were three causes.

1. Each outage made the connection count as stalled. Its replacement won the race against TCP's retransmission, and the batch began again from its first byte.
2. The master assumed 80 Mbit/s for a batch in transit. On a slower link the relay looked dead, and its neighbor got a copy of its own on the same link.
3. The write took over 3 ms to execute, so it was announced, which puts its 28 MiB in the log twice.

| option | result |
| --- | --- |
| Streams that resume across connections | Not built. The sender must keep bytes until the application acknowledges them, since a closed socket drops what the kernel had acknowledged. It would also deliver stale heartbeats after a partition. |
| Batches in parts, which the follower keeps | Not built. It changes the consensus messages, and leaves large escalations and fetches as they were. |
| Keep a connection for 2 s without progress while it carries a message of 256 KiB or more, in either direction | Chosen. TCP resumes within about twice the outage, and an outage that is long enough to exceed that causes an election. Small messages keep the replacement after 200 ms. |
| Tell the replicator whenever the kernel reports more acknowledged bytes of a large message | Chosen. It is a signal in place of the assumed rate. |
| Do not announce work that takes longer to send, at 64 MB/s, than to execute | Chosen. |

Longest gap between small writes, four trials each unless stated, on a busy machine:

| | flapping | no fault | MiB queued without a fault |
| --- | --- | --- | --- |
| e1da65a | 59.8 s (one trial) | 9.9 to 10.4 s | 280 |
| the first two changes | 10.6 to 11.4 s | 9.7 to 9.8 s | 224 |
| all three | 5.9 to 6.1 s | 5.1 to 5.2 s | 84 |

I expected the progress signal to remove all needless copies, and it removed only two of ten. The write alone then sent exactly three
copies, which pointed to the announcement.

What remains: later writes wait while the large one crosses the link, since the log has one order. After a batch above the window of 8 MiB,
the two followers of a site can vote at different times, and each then gets its own copy of the next batch.
