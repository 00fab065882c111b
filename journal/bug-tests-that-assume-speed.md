# Tests that assumed a fast machine

Found by running the Python suites at a load average of 200 to 300, and by reading them.

| Test | Assumption | Evidence | Fix |
|---|---|---|---|
| `test_waiting_shows_its_reason_on_a_terminal` | The first `status` takes less than 3 s | Failed once: the timeout passed before any reason was shown | It waits for the reason, and a second command checks the timeout |
| `test_damaged_member_is_named_and_rebuilt` | etcd has committed the newest head after 300 ms | Read: an idle coordinator appends every 500 ms | It pauses the coordinators and forces the commit |
| The tests of a page with 1,000 nodes | Any `status` of the shared cluster is complete | Read: counters are missing after a takeover | The fixture waits for a complete one |

No assertion is weaker. The fixes cost nothing.
