# A large `COPY` could wait without end

- Found by: a developer (a model), after an index build had starved in the same way.
- Cause: Each step waited until less than half of the page cache was dirty, which other writes, or memory that the cache had lent, could prevent for ever.
- Fix: A step of 4 ms waits for at most 80 ms. If the cache fills up anyway, all writes wait for the next checkpoint, as they do without a load.
- Test: `test_load_ends_while_over_half_of_the_page_cache_stays_dirty` holds the checkpoint's flush. It timed out before.
