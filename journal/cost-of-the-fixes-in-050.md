# What did the fixes since 0.4.0 cost the burst?

Nothing that three runs can show. `quorate bench burst --seconds 30 --preferred-master-site a` ran three times on 8896e671, alternating with c5f6d67b, on one idle 32-core AMD EPYC machine.
All six runs committed the 40,000 commands a second that were offered, with right answers and no busy error.

| | c5f6d67b | 8896e671 |
| --- | --- | --- |
| the master's CPU time for a command, in µs | 64.6, 62.5, 63.4 | 62.5, 62.3, 62.9 |
| p50 in the master's site, in ms | 12.9, 12.7, 12.8 | 12.8, 12.7, 12.7 |
| p99 in the master's site, in ms | 39.2, 14.6, 15.8 | 15.9, 14.2, 14.3 |

The burst takes no lock, and has no block, cascade, large sort or load. The costs that the files in [bugs/](bugs) give for those are reasoned, and not measured.
