# A token that was revoked just after a gateway stopped kept its pins

- **Found by** an independent test of the operator's tools.
- **Symptom.** A token was revoked 8 s after one gateway had stopped. Its export and its unconfirmed result were still pinned a minute later.
- **Cause.** An owner is released when the last live gateway removes it from its list. The stopped gateway counted as live for 30 s, and its expiry releases nothing.
- **First fix, removed.** A gateway remembered the owners that it had removed, and listed and removed one again once only expired gateways had it.
  A restart of the gateway lost that memory, and the pins then lasted until their timeouts.
- **Fix.** From control version 4, the control state keeps each gateway's removed owners while a live gateway accepts them, and a gateway's expiry releases
  those that none accepts any more. If a gateway lists such an owner again, all records of its removal are deleted.
- **Not chosen.** Releasing every unlisted owner at an expiry would also release a new token that so far only the stopped gateway knows.
  Token hashes in the control log would delete `OwnerPublisher`, but `buftree credentials` would then need a running cluster, and `monitor` a second way to check tokens.
- **Test.** `test_revocation_releases_results_and_exports[True]`, `test_revocation_outlasts_a_restart_of_the_gateway` and `QuotaTest`.
