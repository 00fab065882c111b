# A restarted node stalled the rounds of a routed cluster

**Found by** an independent test of the engine. With `--group-size 2 --memory 64MiB` and some records near 1 MiB, the
restart of one node left the cluster with 0 to 3 commits in 20 s, and the node `joining` for up to 2 minutes. No row was wrong.

**Cause.** The node's replay and the open rounds competed for a holder's or relay's cache, in which one such segment
leaves no room for another. Memory then returned only through timeouts of 1 to 15 s.

| Wait | Fix |
|---|---|
| Loads waited for a group whose nodes were all joining; only single nodes were exempt | A group without a node that is up is exempt too |
| A joining reader counted toward the half that makes a round current, so its replay was loaded as scheduled work, with no allowance beyond the capacity | Only readers that are up count |
| Loads were admitted strictly by round, so the replay always went first | Unscheduled loads block no scheduled one, and a class with nothing in the cache always makes progress |
| A relay's load with half a slice waited for another load, which waited for the holder that kept the other half | One load per class may finish its slice beyond the capacity |

**An attempt that was not enough.** The first two changes made the original script pass, with half the commits of its
control. The simulator then still showed rounds of 5 to 35 s.

**Cost.** A cache can exceed its capacity by about two slices per class instead of one in all. Speed was not measured.

**Tests.** `RoutedRestartTest`, which had rounds of up to 6 s without the fix, `JoiningGroupTest` and
`SliceStoreTest.LoadsForALaggingReaderDelayNoScheduledLoad`.
