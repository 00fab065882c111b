# A ticket that repeated a sequence number stopped all commits

- **Found by** an independent test of the results.
- **Symptom.** Beside 480 streams on one batch, a ticket with its sequence number 240,000 times stopped all commits for 7 to 21 s.
- **Cause.** The quota counted distinct numbers, but `Subscribe` replaced the subscription once per repetition, each time with several scans of the others.
- **Fix.** The transition takes each number once, which gives the same state, so it needs no new version. The gateway also removes repetitions
  from subscriptions, confirmations and its requests for owners.
- **Cost.** One sort of each list.
- **Test.** `QuotaTest.ARepeatedSequenceNumberIsSubscribedOnce`.
