# A revoked token kept its pins if all its gateways were replaced

- **Found by** reading [an earlier fix](revocation-beside-stopped-gateway.md).
- **Symptom.** The only gateway stopped, a token was revoked, and a gateway with a new id started. The token's export stayed pinned.
- **Cause.** An owner was released when a gateway removed it from its list. The new gateway had never listed it, and its list equals one that
  is merely older than the token.
- **Fix.** `tokens.json` names the revoked tokens until they are added again. A gateway asks for the release of such an owner once only stopped
  gateways list it. The control state checks that again, and does not store the request, so a list that is older than a reissue has no lasting effect.
- **Cost.** The file grows by a name per revocation. Earlier versions ignore the field, and their revocations have none.
- **Tests.** `test_revocation_outlasts_a_replacement_of_all_gateways`, and `QuotaTest.ARevokedTokenIsReleasedWhenItsGatewaysAreReplacedUnderNewIds`.
