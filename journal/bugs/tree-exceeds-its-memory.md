# A large index, or a scan beside running passes, exceeds the tree's memory (open)

- **Found by** the accounting of the tree's memory. `IndexOfALargeTreeFitsItsMemory` is the expected failure.

## The index

That test stores 12.5 MB of leaves with keys of 912 bytes in a tree of 256 KiB. These builds changed only the layout of new extents. One simulated run each.

| Layout | Extents | Index |
|---|---|---|
| Unchanged | 907 | 2,910,818 B |
| One granule per extent, the limit of any coarser index or shared prefix within an extent | 914 | 2,150,276 B |
| The same, with 4 times larger leaves | 207 | 485,549 B |
| The same, with 16 times larger leaves | 51 | 117,918 B |

Only the last one fits, but each of its granules is as large as the whole memory, and a pass must hold one. Sharing the prefix of the extents' bounds would leave about 500 B per extent, which is
still 1.7 times the memory. So no layout fits: the index needs a level on disk, which every user of `Run::extents()` would then have to wait for. That was not built.

## Scans

While no scan is open, passes use the scans' 8% of the tree's memory for their reads. A scan that opens then takes it a second time until those passes end. That is at most 4.4% of `--memory`,
and no run has shown a node above `--memory` for this reason.

| Option | Result |
|---|---|
| The scan waits for those passes | Not built. A pass can wait for a reader or a full disk, and would then hold up exports and moves |
| Passes never use that memory | Built, measured and not kept |

`tree_model --nodes 1 --profile hdd --mix steady --rate RATE`, in virtual time, one run each:

| Offered | Completed | Without that memory | Read requests per second | Without that memory |
|---|---|---|---|---|
| 175,000 | 172,416 | 173,696 | 76 | 87 |
| 185,000 | 188,651 | 182,315 | 87 | 94 |
| 200,000 | 198,805 | 196,459 | 106 | 139 |

It costs 8% to 31% more requests, which are scarce on such a disk near its peak.
