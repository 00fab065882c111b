# An unreadable token list kept revoked tokens valid

- **Found by** reading the code against `docs/security.md`.
- **Symptom.** If the new `tokens.json` was truncated, or copied with an owner that the gateway cannot read, the gateway logged one warning and
  accepted the previous tokens until its restart.
- **Cause.** The previous list was kept to bridge a copy in progress, without a time limit.
- **Fix.** After 5 s, the gateway ends its calls and refuses new ones, and `monitor` admits no request, until the file is readable. The error is
  `refused:`, so clients try another gateway. The gateway still reports the previous tokens to the cluster, so no session or result is released.
- **A regression of that fix**, found by an independent test of the servers: clients kept selecting such a gateway, so half of the submits that cannot be retried
  failed beside a healthy one. The message now starts with `the gateway cannot use`, which clients of every release avoid.
- **Cost.** A gateway without a readable `tokens.json` serves nothing.
- **Test.** `test_unreadable_token_list_refuses_calls_and_releases_nothing`.

## An idle `monitor` still admitted a revoked token

- **Found by** an independent test of the operator's tools.
- **Cause.** The 5 s began at the first failed read, and `monitor` reads the file only for a request.
- **Fix.** They begin at the last successful read.
- **A regression of that fix**, found by its independent test: a request that reached an idle `monitor` while the file was being copied got 401. It now reads the file every second.
- **Tests.** `test_idle_monitor_refuses_the_tokens_of_an_unreadable_list` and `test_idle_monitor_keeps_reading_its_token_list`.

## `status` was healthy while a gateway refused every call

- **Cause.** The gateway still reported to the coordinator, and only its log named the file.
- **Fix.** It reports the counter `has_unreadable_tokens`, which makes the cluster `degraded`.
- **Not chosen.** Declaring the gateway down would make the cluster release tokens that it accepts again once the file is readable.
- **Test.** `test_status_names_a_gateway_with_an_unreadable_token_list`.
