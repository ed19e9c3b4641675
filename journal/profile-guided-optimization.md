# Profile-guided optimization

## Problem

A command's profile is flat: about 45,000 instructions in some 400 functions, of which none has over 6% of the time. Callgrind's cache simulation counts 1,850 misses of the first-level instruction cache for each command,
so a command runs through 118 KB of code, and reuses almost none of it. No edit to a few functions changes that. A compiler that knows the counts can: it inlines the hot calls, and moves the cold blocks away.

## Method

Separate runs on a shared virtual machine differ by 30%, which is why two earlier attempts saw no clear gain ([retained-cache.md](retained-cache.md), [direct-path.md](direct-path.md)).
Here all variants of `engine_benchmark` ran **at the same time on one CPU**, and that on six CPUs at once. Each then sees the same host, and the ratio of their CPU times repeats within 2 to 4%.
They evict each other's caches, so the times are higher than those of a run alone.

## Options

A follower replays the ledger. The variants recompiled only the 69 sources that it runs.

| variant | µs a command, on each CPU | mean |
| --- | --- | --- |
| `-O2` | 13.5, 14.9, 19.5, 14.4, 13.6, 15.0 | 15.2 |
| link-time optimization | 13.9, 15.2, 19.9, 14.7, 13.8, 15.5 | 15.5 |
| **and a profile** | 11.8, 12.9, 16.3, 12.2, 11.7, 12.0 | **12.8** |
| and no frame pointer | 11.8, 12.8, 16.0, 12.3, 11.7, 12.1 | 12.8 |

So link-time optimization alone gains nothing here, although it was the default for the whole program. The build now drops that, and spends the time on 84 sources instead.

| source of the profile | verdict |
| --- | --- |
| a file in the repository | It is binary, and goes stale with each edit. GCC names the counters of static functions by the paths of the source and the object. |
| a cluster that the build starts | It would also cover the front end and the network thread, but a build must not need ports and several processes. |
| **`engine_benchmark`, run by the build** | Chosen. It needs only a temporary directory. The timing of its threads changes the counts, so two builds are not identical bit for bit. |

The training runs the ledger, `--append` and `--shape mixed`, so that the benchmark's procedure is not all that the compiler sees.

## Result

Mean µs a command on the master and on a follower, without and with the default build's profile, on other seeds than the training's.

| workload | without | with | gain |
| --- | --- | --- | --- |
| the ledger | 22.1; 15.8 | 19.1; 14.0 | 13%; 11% |
| `--append` | 20.1; 15.8 | 16.8; 13.8 | 16%; 13% |
| `--shape mixed` | 16.3; 13.9 | 14.0; 12.7 | 14%; 9% |
| `--shape trigger`, which is not trained alone | 11.6; 10.7 | 10.0; 9.3 | 14%; 14% |
| `--sqlite-only`, which is not trained | 32.6; 23.0 | 28.4; 21.9 | 13%; 5% |

## Cost

I expected the build to get shorter, and it did not. On 32 slow vCPUs, the server of 3d80b6a9 took 258 s and 5,990 CPU-seconds, and that of 855c275b 308 s and 7,190. About 500 of the difference are 42 new sources.
The two further compilations and the training take 1,130 s, which is more than the link-time optimization that they replace. A shorter list of sources would reduce that. The training also runs on two CPUs, in 360 MB.

## Traps

- The modules' archives keep the plain objects, which the unit tests and the trainer's other parts need. The server lists the optimized objects first, so the linker never takes their twins from the archives.
  The end-to-end tests therefore run the optimized code.
- Without `-dumpbase`, the second compilation looks for another file of counters, and for other names in it.
- Parsing is 90% of a compilation, so both use a precompiled header: 1.9 s instead of 7.0 for one of the interpreter's sources.
- A source that is added to the hot path works without being listed in `cmake/profile_guided`, but is not inlined into its callers.
