# Holding the peak under overload

## Problem

Eight nodes that complete 160,000 operations/s each fell to about 139,000 when they were offered 175,000 or 220,000. Holders then read 34 to 41 B per operation back
from the log, which is all of it.

## The upload window

The gateway already had a window for this, but it never closed on 8 nodes. It waited for a commit that was next in its session and took 150 ms. It had been
tuned on 4 nodes, where the pacer admits a batch every 170 ms; on 8 nodes that is 90 ms. So all 32 batches of the client were stored, twice what the caches hold.

| Option | Verdict |
|---|---|
| A shorter timeout | Fails again on 16 nodes. On 1,000, every commit takes longer than any such timeout |
| A fixed window, always | Limits loads whose commits do not wait |
| A limit on the bytes of uploads in progress | Later batches of a session could hold it against an earlier one |
| **A window by session counter, set by the stored bytes that wait at the gateway** | Kept. It needs no timeout for its trigger, and covers every reason to wait |
