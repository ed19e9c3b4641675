# How the direct path splits and merges pages

SQLite balances a full page with both siblings, which fills pages well, and writes four or five. The prototype of the direct path split one page into two,
which made the ledger 11% larger, and a table of growing rows 39%. A patch that did the same in SQLite wrote 15 to 20% fewer pages at 2 TB. The aim was the fewer writes
at no more than 5% in size.

`DirectTreeSizeTest` runs each workload on both paths. Each cell is the size and the written pages, as ratios to SQLite's. Both are deterministic.

| rule for a full page | ledger | random rowids | random keys, 200 bytes | random UUIDs | growing rows |
| --- | --- | --- | --- | --- | --- |
| split in two, never read a sibling | 1.104, 0.70 | 1.276, 0.59 | 1.282, 0.59 | 1.299, 0.79 | 1.019, 0.96 |
| share with the emptier sibling if 1,000 bytes stay free, else make three of the two | 1.043, 0.71 | 1.125, 0.68 | 1.104, 0.67 | 1.117, 0.82 | 1.135, 0.97 |
| the same with 510 bytes | 1.039, 0.72 | 1.058, 0.73 | 1.060, 0.72 | 1.056, 0.84 | 1.048, 0.97 |
| that, but a run's tail never joins the next page | 1.051, 0.72 | 1.063, 0.73 | 1.070, 0.72 | 1.073, 0.84 | 1.048, 0.97 |
| 510 bytes, but split in two instead of three | 1.029, 0.72 | 1.078, 0.72 | 1.091, 0.72 | 1.085, 0.83 | 1.115, 0.97 |
| 250 bytes, split in two | 1.031, 0.72 | 1.042, 0.78 | 1.060, 0.77 | 1.062, 0.85 | 1.048, 0.97 |
| **255 bytes, three of two (chosen)** | **1.030, 0.73** | **1.030, 0.80** | **1.032, 0.76** | **1.044, 0.86** | **1.038, 0.97** |

In every rule, a new cell that follows the page's newest one continues a *run* of ascending keys, as an upload's receipts do. The page then splits just after it, and stays full.
The cells behind it join the next page if they fit.

- The chosen rule is the only one within 5% everywhere. On the ledger it writes only 3% more than the rule without siblings.
- Appending to a table first wrote 5% more pages than SQLite, because the full leaf was rebuilt. It now stays as it is: 1.000 and 0.999.
- A page that is less than a third full after a deletion shares with its emptier sibling, or merges with it. Random deletes give 0.962 and 0.79.
- **Many short runs fill pages worse.** With thousands of uploads that had each sent only a few receipts (`engine_benchmark --rate 1000000 --commands 100000`), the ledger was 23% larger,
  under the rule of 510 bytes. At the workload's rate it was 3.5% larger after 200,000 commands. Sharing with a sibling while a run is short was not tried.
- A split with random keys still reads both siblings, as SQLite does. A run reads at most the next one.
