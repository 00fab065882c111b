# Merges at the write cap

## Problem

At 170,000 operations/s per node, the standard run used 90% of both disk caps. In the model, 0.8.0 held 190,000 with one of two seeds.
Offered 200,000 without a limit on updates, it wrote at 96% of the cap but read at only 79%, and results took 250 s.

A trace of every pass showed three causes.

| Observation | Cause | Change |
|---|---|---|
| One leaf-parent had 100, 121 and 140 slices in successive cycles, and its pass took 1,491 requests. Such passes read 3 to 4 MB/s and never merged | Deletes of the oldest records advance through it. Each pass found 8 further leaves that no query needed, split them off, and then did not merge because its range was no longer one leaf-parent | A pass that reads half of a leaf-parent merges all of it if that is due |
| Reads were idle while both passes waited for their merges' writes | Every swept leaf-parent above a ratio of 1.1 merged, also beside another merge | Beside another merge it takes a ratio of 2.4. Alone, it merges from 0.8 |
| Writes were idle while a merge of unswept keys waited for its reads | It reads four bytes for each that it writes, in smaller requests than the other pass, and both were served in turn | A merge's reads have a class of their own, with three times the weight |

The ratio of unswept keys also grows by up to 2 instead of 1.4, which takes space from 2.7 to 2.8 times the compacted size.

## Each change by itself

`tree_model --nodes 1 --rate 200000 --warmup 5`, in virtual time, with the sweep's limit on updates switched off so that the delay shows the capacity. Each cell has seeds 1 and 2.

| Variant | Result delay p99, s | Read, MB/s | Written, MB/s |
|---|---|---|---|
| 0.8.0 | 259, 249 | 26.0, 26.9 | 32.0, 32.4 |
| Only the merge of a partly read leaf-parent | 233, 230 | 26.1, 25.4 | 32.5, 32.3 |
| **All changes** | 173, 184 | 32.1, 31.1 | 32.0, 31.8 |
| Without that merge | 199, 233 | 30.7, 28.9 | 31.3, 30.9 |
| With a second merge from 1.1 | 237, 234 | 26.5, 26.1 | 32.6, 32.6 |
| With the unswept factor at 1.4 | 204, 185 | 31.3, 32.0 | 32.1, 32.4 |
| A prototype with similar ratios, whose merges read in the log's class | 171, 170 | 32.5, 32.1 | 31.7, 32.0 |
| The same without that priority | 191, 217 | 31.9, 31.3 | 30.7, 30.8 |

The first change by itself made 190,000 worse, with 206 and 187 s instead of 189 and 185 s: the skipped merges had saved writes.
