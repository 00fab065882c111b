# Striping a range with records near 1 MiB aborted every gateway

**Found by** an independent test of the control plane.

**How it showed.** With `--memory 512MiB` or more, the copy of seven records just under 1 MiB and one of 1 MiB failed a check in
`BuildSegment`. The job stays in the control state, so each gateway that took it aborted, also after restarts.

**Cause.** The copier filled three quarters of a segment and left a quarter for the last chunk. A chunk can exceed its quarter by one entry.

**Fix.** It also leaves room for the largest entry. A cluster that is stuck in this job finishes it after the upgrade, because the job names only keys.

**Cost.** The largest copy segments are about 1 MiB smaller. Not measured.

**Test.** `tests/cluster/test_striped_large_records.py`.
