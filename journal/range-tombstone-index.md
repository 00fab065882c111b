# Indexing range tombstones

A node may hold 20,000 range tombstones that all overlap, and they took [quadratic time](bugs/overlapping-range-deletions.md). Only the chosen design was built
and measured; the others were rejected by their bounds.

| Option | Outcome |
|---|---|
| Fragments that do not overlap, each with its stamps, shared by the readers | Rejected. n nested tombstones give n fragments with up to n stamps each: 200 million at the limit. The bounds of `expire` would need an index in each fragment too |
| Keeping only the widest or the latest | Rejected. Every stamp between two of them may have a reader |
| A persistent tree that readers share | Rejected. It saves a linear copy per pass, but each change allocates a path, and each reader still has to order the tombstones by stamp |
| An interval tree of whole tombstones, and a sweep per reader | Chosen |

| Step | Before | Now |
|---|---|---|
| Adding one, also at a start | n | log n: a treap by lower key with the highest upper key of each subtree, and a map by stamp that finds the parts to join |
| Starting a reader, on the event loop | n² | a copy of those in its keys. Its worker sorts them |
| Reading a version | up to n | log n: a segment tree over the stamps holds the highest active bound |
| Installing a merge's output | n², and all of them in the manifest | only those that it purges. The edit names a stamp from which the others stay, which needed manifest version 5 |
| Keeping a generation | a copy of all | those that the merge may purge. Once these copies take half of the limit, merges respect the horizon |
| Estimating what they delete in a leaf-parent | n log n | stops once the merge is due, after about 500 |
