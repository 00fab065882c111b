# Merges after a restart

`SpaceReturnsOnceTheHorizonHasPassed` once had its limit on the bytes that a restart writes raised from 2% of the table to 10%. That could have hidden a merge after every restart.

The tree's shape is not stored. Recovery divides the leaves anew, so the slices that were below an idle tree's ratio of 1/16 can exceed it in one of the new leaf-parents.
These are the bytes written by four restarts in a row, with 60 s after each, in a simulated tree of 2 MiB. Two range tombstones above the horizon, added after the first, changed no figure.

| Records of 500 B | First restart | Each later one |
|---|---|---|
| 20,000, 22,000, 23,000 and 27,000 | 8,192 | 8,192 |
| 21,000 | 659,456 | 8,192 |
| 24,000 | 999,424 | 8,192 |

The 8,192 bytes are the test's checkpoint. So a restart at most brings forward an optional merge that meets the usual ratio, and does not repeat it. The test passes with 2%, and has that limit again.
Storing the leaf-parents' bounds would save that one merge at the price of a new record in the manifest, and was not built.
