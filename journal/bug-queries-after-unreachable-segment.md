# Queries were acknowledged while an unreachable segment blocked their results

- **Found** as an open case of `bug-results-wait-for-unread-keys.md`.
- **Symptom.** While every holder of a segment with updates was down, later batches of any table were acknowledged and got no results.
- **Cause.** Nodes apply rounds in order, and only its holders know a segment's keys. The commit checked only for unreachable shards.
- **Fix.** While no closed round includes such a segment, the coordinator adds one of its holders to each commit with queries. The existing
  rule for holders that are down then refuses it, so no transition changes. The coordinator replaces the error's text.
- **Cost.** Those batches are refused even if their own keys are reachable. Batches from before the holders were declared down still wait.
  An entry with proposals scans the open rounds and the unplanned batches; that was not measured.
- **Tests.** `UnreachableRangeTest`, `tests/cluster/test_unreachable_segments.py`.
- **Open.** An independent test of the fix found that queries are acknowledged again, and wait for the other holder, if one holder returns
  with an empty directory: the check takes a listed holder that is up to have its copy. No fix was tried.
  `tests/cluster/test_known_issues_outages.py` shows it, and is expected to fail.
