# A page buffer outlived the mapping that held it

`test_rebuilt_index_is_not_held_in_memory` failed once: the first read after an upgrade got EFAULT, and the node restarted.

An upgrade or import takes its page buffers from a mapped temporary file, through a pool that belongs to one thread. That thread had to free them all.
Scans then got read-ahead, whose thread evicts pages. It put their buffers into the process-wide pool, and they stayed there after the file was unmapped.
A later mapping at that address, such as a thread's stack, would have been overwritten with no error. A sanitizer does not see this, since the pool is ours.

| option | verdict |
| --- | --- |
| no read-ahead in an offline page store | It slows the rebuild of a large index, and the next background thread repeats the bug. |
| every thread uses the scoped pool | Each thread's own cache of buffers would have to be emptied when the scope ends. |
| a slab names its pool, and a buffer goes back there | Chosen. Outside a scope it costs one load of a counter for each freed buffer. |

`PageSpillFileTest` crashed before the change. The end-to-end test had passed in every earlier run.
