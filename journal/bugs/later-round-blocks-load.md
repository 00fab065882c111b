# A cached item of a later round stopped the rounds for 5 s

- **Found by** `RoutedRestartTest`, once key samples by bytes had changed its table's placement.
- **Symptom.** All nodes were up, and no round closed for 5 s. No row was wrong.
- **Cause.** A node without a slice of round 173 asked a holder for round 174 first. That item filled the holder's cache and waited for the
  other nodes, which waited for the load of round 173, which waited for the cache. Only the timeout for stopped readers ended the cycle.
- **Fix.** A scheduled load waits only for cached items of its own round or an earlier one.
- **Cost.** The cache can exceed its capacity by one item per such earlier round. Speed was not measured.
- **Tests.** `SliceStoreTest.LoadDoesNotWaitForItemsOfLaterRounds`, and `RoutedRestartTest`.
