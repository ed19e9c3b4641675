# Compressing batches

A 100 Mbit/s link must carry 40,000 commands a second, and compression and decompression are on every commit's critical path.

40,000 consecutive entries from the log of a `burst` run, 396 bytes each, regrouped into batches. zstd 1.5.4. Dictionaries were trained on 10,000 earlier entries
of that log, which took 0.5 s. Times are CPU time for one batch on a shared machine, one run each.

| method | 20 entries: bytes each | compress, µs | decompress, µs | 40 entries: bytes each | compress, µs | decompress, µs |
| --- | --- | --- | --- | --- | --- | --- |
| level -1 | 252 | 52 | 9 | 238 | 94 | 16 |
| **level 1** | 198 | 52 | 19 | 189 | 111 | 30 |
| level 3 | 196 | 79 | 21 | 185 | 143 | 33 |
| level 6 | 192 | 188 | 22 | 180 | 365 | 36 |
| level 1, 4 KiB dictionary | 181 | 77 | 18 | 176 | 150 | 33 |
| level 1, 64 KiB dictionary | 179 | 61 | 19 | 178 | 106 | 36 |
| level 3, 64 KiB dictionary | 165 | 94 | 19 | 163 | 257 | 39 |
| level 1, one stream across batches | 177 | 57 | 19 | 174 | 101 | 31 |
| level 3, one stream across batches | 159 | 116 | 22 | 157 | 215 | 48 |

Level 1 without a dictionary stays. I expected small batches to need a dictionary, but going from 80 entries (183 bytes) to 20 costs only 8%: one entry teaches the
statement's text, and the rest is notes, request IDs and digests. The best case saves 20%, which is 0.06 ms of a 20-entry batch's transmission at 100 Mbit/s, and takes as long
again to compress. It would also make each batch depend on state outside it, which snapshots, backups, truncation and log trimming would all have to carry.

By calculation the stream takes 70 to 75% of a 100 Mbit/s link. At 72%, `link_delay` measured an added delay of 0.70 ms at p50, of which 0.53 is transmission, and 2.0 ms at p99.
At that load a pause of the sender is amplified, since its backlog drains only with the spare 28%: on an overloaded machine the same test had a p99 of 49 to 63 ms.
The cluster held 40,000 a second on that link with a p99 of 37.6 ms, with batches 2 ms apart, on the shared machine. A second run had a stall of 272 ms, and a p99 of 426 ms.

Escalations are not compressed. They take the opposite direction, which a third of the commands fill to less than half.
