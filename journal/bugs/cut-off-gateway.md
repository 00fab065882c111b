# One gateway without coordinators failed submissions and hung results

**Found.** By independent tests of the clients and of histories. Beside a healthy gateway, submissions were
refused after more than a minute, and result streams waited for as long as the partition lasted.

**Cause.** The gateway sent heartbeats from its frozen state, and clients avoided a gateway only after a
connection error. In Python, the two calls of each retry shared one rotation, so with two gateways every
upload went to the same one.

**Fix.** A gateway with streams that has had no control entry for 3 s tries an append, and ends its streams if
that fails. Both clients avoid a gateway for 30 s that reports being cut off. Python rotates uploads
separately, and the command line tries up to four gateways before a timeout ends a request.

**Cost.** When all coordinators are down for about 15 s, result streams end too, so `submit --results` then
exits with 1 unless `--retry-timeout` covers the outage. A refusal by every gateway takes up to 40 s instead
of 20 s.

**Test.** `StaleGatewayTest.ResultStreamEndsOnlyIfItsGatewayIsCutOff`,
`SessionTest.AGatewayThatIsCutOffIsAvoided`, `test_batch_is_retried_through_another_gateway`.
