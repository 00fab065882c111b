# `submit --session` exited with 3 for an unreachable cluster

- **Found by** CI: `test_unknown_outcome_is_resolved_by_repeating_the_session` failed now and then.
- **Symptom:** exit code 3, where `docs/cli.md` promises 4, if the gateways died while no batch was
  between its commit marker and its acknowledgement.
- **Cause:** only opening the session applied the rule for named sessions. Later, the code followed
  from whether this run's uploads could have saved the batch. That was true of this run, but made the
  code depend on the instant of the failure, and says nothing of another run under the same name.
- **Fix:** a named session that cannot start its next attempt reports an unknown outcome. The test that
  failed is unchanged.
- **Cost:** none.
- **Test:** `SessionTest.ANamedSessionReportsAnUnreachableClusterAsUnknownWithNoBatchInFlight`.
