# A token that was revoked just after a gateway stopped kept its pins

- **Found by** an independent test of the operator's tools.
- **Symptom.** A token was revoked 8 s after one gateway had stopped. Its export and its unconfirmed result were still pinned a minute later.
- **Cause.** An owner is released when the last live gateway removes it from its list. The stopped gateway counted as live for 30 s, and its expiry releases nothing.
- **Fix.** A gateway remembers the owners that it has removed. Once only expired gateways list one, it lists that owner and removes it again.
- **Not chosen.** Releasing at the expiry would change a transition, and would also release a new token that so far only the stopped gateway knows.
- **Cost.** Two more control entries for each live gateway, in this case only.
- **Open.** If every other gateway restarts before the one with the old list has expired, the pins last until their timeouts. The control state would have to record
  revocations, which needs a new version of its format. `tests/cluster/test_known_issues_tokens.py` has the expected failure.
- **Test.** `test_revocation_releases_results_and_exports[True]`.
