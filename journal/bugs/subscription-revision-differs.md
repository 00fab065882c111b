# Coordinators could disagree on `subscription_revision`

- **Found by** reading the code. It was shown on the transition, not on real processes.
- **Symptom:** after the same entries, a state from a snapshot had a lower revision than a replayed one. A gateway looks for completed
  results only when the revision changes, so it could overlook one after a takeover.
- **Cause:** `awaited_rounds` keeps the earlier round of a subscription that was routed again. A snapshot does not, but that element
  still made the batch count as changed.
- **Fix:** from entry version 3 on, an element counts only if its subscription is due.
- **Cost:** none.
- **Test:** `RepeatedSubscriptionChangesALoadedStateAsAReplayedOne`.
