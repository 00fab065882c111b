# Tests that assumed a fast machine

Found by running the Python suites at a load average of 200 to 300, and by reading them. A starved
coordinator is replaced after 300 ms, so one run of 506 cluster tests also paused each active coordinator
for 0.8 s about every 5 s.

| Test | Assumption | Evidence | Fix |
|---|---|---|---|
| `test_waiting_shows_its_reason_on_a_terminal` | The first `status` takes less than 3 s | Failed once: the timeout passed before any reason was shown | It waits for the reason, and a second command checks the timeout |
| `test_damaged_member_is_named_and_rebuilt` | etcd has committed the newest head after 300 ms | Read: an idle coordinator appends every 500 ms | It pauses the coordinators and forces the commit |
| The tests of a page with 1,000 nodes | Any `status` of the shared cluster is complete | Failed with forced takeovers: other processes were listed as down | The fixture waits for one that has every process |
| `test_metrics_follow_the_cluster` | A node whose `up` metric is 0 is down, and no takeover resets the round times | Failed with forced takeovers: the node was `joining` | It waits for `down`, with a takeover timeout of 10 s |
| `test_status_names_a_slow_node_and_it_sheds_its_data` | No takeover resets the disk speeds | Failed with forced takeovers | A takeover timeout of 10 s |
| `test_late_results_stay_late_after_a_takeover` | Nodes that have just started have reported their log segments as complete | Failed in a full run: they were paused 0.5 s after their registration, and the state stayed "degraded" | It waits for the settled state before the pause |
| The users of `BoundedCluster.read_command_lines` | Any `status` has every pid | Read: a coordinator's pid is 0 after a takeover, until it reports | It calls `get_processes`, which waits for the pids |
| `test_range_with_records_of_the_largest_size_is_striped` | No node is declared down, so the range may be striped | Failed twice in 2 runs under TSan at a load average of 400: a starved node was down repeatedly | A node timeout of 1 h and a takeover timeout of 10 s |
| `test_flood_has_no_mismatch` | A batch completes within the 3 s that are measured | Failed 3 times in 4 such runs: the rate was 0, with acknowledgements after 36 s | It requires measured batches and checked rows instead of a rate above 0. `FloodReportTest` checks the rate's value |
| `test_rolling_restart_under_load` | It reads `answered_round` before the next step causes a takeover, which resets that to 0 for about 1 s | Such a reset began as early as 0.9 s after a step. With the read delayed by 1.8 s, it failed in 4 of 6 runs | It waits until the value has reached the previous one |

Three tests start 10 s later.
