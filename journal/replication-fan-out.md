# One copy a site, or one a voter

At 100 Mbit/s between sites only one copy of the stream fits, and non-voters must add no traffic between sites.

Both ways are built; `Options::sends_to_each_voter` selects. These figures are from the simulator: six voters, 2,000 batches of 4 KiB a second, 8 s.
A stalled message holds up its connection for a round trip, and one in ten for 200 ms more. That is harsher than TCP on a busy
connection, and applies within sites too, so the rows with stalls serve only to compare the two ways.

| messages that stall | way | copies between sites | commit p50 | commit p99 |
| --- | --- | --- | --- | --- |
| none | relay | 2.06 | 11.0 ms | 12.0 ms |
| none | each voter | 4.08 | 11.0 ms | 11.5 ms |
| 0.1% | relay | 2.90 | 11.5 ms | 68 ms |
| 0.1% | each voter | 4.08 | 11.5 ms | 41 ms |
| 1% | relay | 3.41 | 127 ms | 277 ms |
| 1% | each voter | 4.08 | 114 ms | 274 ms |

Both send about 10 messages a batch in all. The relay is the default, because only it fits a narrow link. Sending to each voter cannot hide a loss with this
layout, since the near quorum needs both nodes of site b. Letting the two fill each other's gaps would; that is not built.

Non-voters fetch committed batches from a node of their site, so the master keeps no state for them. With 24 of them, traffic between sites rose by 0.5%. Their linearizable reads still go to the master.

## What failed

- The fallback first resent everything to a follower whose relayed batches were 25 ms late. On a full link they are always late, so it resent the window again and again:
  30 MB/s offered to a link of 3 MB/s. Now the relay's own progress counts, and the timeout grows with the link's observed queue.
- Two followers of one site that lag at different indexes each got half of the link, and never caught up at 1.5 times the stream's rate. On a saturated link goodput was 56% of capacity.
  Now the one ahead waits for the other, and goodput is above 85%.
- Any late report first switched a follower to direct sends for a second. Doing so only when nothing has arrived through the relay cut the copies at 0.1% from 3.25 to 2.90,
  but raised p99 from 42 to 68 ms. It was kept, because a narrow link drops packets exactly when it cannot afford copies.
- A fetch returned one append's worth of batches each round trip, at most 13 MB/s over 40 ms. It now returns half a window, 4 MiB.

## On emulated links

With `sends_to_each_voter`, a site's voters now forward to each other. [packet-loss.md](packet-loss.md) compares the two ways under loss: the second copy helps only the far site,
and much less than datagram copies do. Under a cap of 20 Mbit/s at 4,500 commands a second, on a shared machine, the relay held the rate with a p99 of 30 ms.
One copy a voter reached a goodput of 3,268 a second with a p99 of 2.9 s. So the relay stays the default everywhere, and nothing needs to adapt but the datagrams.

A commit is now announced at once within the master's site. Its clients there had waited for the next batch, or up to 1 ms. This was not timed alone.

## Non-voters

Half of the non-voters in the master's site fetched from the master, and every non-voter asked it for read indexes up to 500 times a second. Now they fetch from the site's other voter,
whose vote has a round trip to spare, and ask their source for read indexes, which merges those requests with its own. In the simulator the master then gets only pings from them.
A read at a non-voter of the near site also fell from 21 ms to at most 14, since a voter that asks counts toward the confirmation, and a non-voter does not.

With 24 non-voters at 3,000 commands a second, on a shared machine, the master used 189 µs a command and the links carried 1,050 bytes, against 245 and 1,217 without them.
Commit p99 was 78 ms against 63, and 30 nodes answered 455,000 reads a second against 140,000 for six.
The busier machine makes fewer and larger batches, so this shows only that there is no large growth.
Writes that enter at non-voters still go straight to the master.
