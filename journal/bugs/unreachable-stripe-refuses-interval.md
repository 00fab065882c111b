# One unreachable stripe refused its whole interval

- **Found by** a review of the documented limits.
- **Symptom.** With both replicas of one stripe down, every batch with a key in the striped interval was refused, and earlier ones got no result.
- **Cause.** The keys that a batch must avoid were table keys, which cannot express a stripe.
- **Fix.** That set also holds stored keys of stripes, from version 9 of the control log. The gateway maps each operation to the stripes that the rounds would send it to.
  A striping's interval only shrinks, so the finding still holds if the layout changes before the commit.
- **Test.** `UnreachableRangeTest.KeysOfAReachableStripeAreServedWhileAnotherStripeIsDown`.
- **Cost.** One hash per striped operation, only while some keys are unreachable. A range that is sent to all stripes is still refused.
