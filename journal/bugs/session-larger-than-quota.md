# A token could not continue a session that was larger than its quota

- **Found by** an independent test of the operator's tools, in an upgrade from 0.2.0.
- **Symptom.** Every further batch of a long named session was refused: "the session quota ... is used up by 0 sessions".
- **Cause.** A session forgot its oldest batches at the quota only if it already belonged to the token. One from 0.2.0, or from another or a
  revoked token, had to fit whole.
- **Fix.** Such a session forgets the older half of its batches until it fits, down to the last 1,024.
- **Cost.** A repetition of a forgotten batch has an unknown outcome, as for any session at its quota.
- **Test.** `QuotaTest.ATokenContinuesASessionThatIsLargerThanItsQuota`.
