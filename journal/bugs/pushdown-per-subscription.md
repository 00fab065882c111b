# Subscriptions with a long filter took every role above its memory

- **Found by** independent tests of the results and the limits.
- **Symptom.** One stream of 3,000 batches with 1,400 integers in a filter took nodes to 326 MiB and a coordinator to 313 MiB, of 256.
- **Cause.** Every subscription had a copy of the 16 KiB pushdown: in the state, in each view, and again in view entries and snapshots.
- **Fix.** From control log version 7 on, the state has one `StreamPushdown` per stream, until the stream is fenced. These have a quota of their own, an eighth
  of the view's limit, because every node also holds a parsed copy, and the quota of subscriptions follows only the coordinators' memory.
- **Cost.** At 256 MiB, about 400 streams with the longest filters can be subscribed at once, instead of about 3,000 subscriptions.
- **Still open.** A view may take a fifth of `--memory`, 51 MiB, while a node's memory plan leaves 36 MiB for it and the code, and 15 MiB of slack. Plain batches
  need about 100,000 undurable ones to get there. A lower limit would stall commits in large clusters and shrink every quota, so the fix is a tree that yields memory to a growing view.
- **Test.** `QuotaTest.APushdownIsStoredOncePerStream`.
