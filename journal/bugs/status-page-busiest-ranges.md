# The status page misdrew the busiest ranges, rates after a gap, and a blocked repair

- **Found by** an independent test of the page in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| "Busiest ranges" sorted 5.5% below 5% | Its percentages were strings | They are numeric columns |
| At a width of 390 px, a table name of 40 characters hid that table's other columns | Only the list of tables wrapped names | The rule covers both |
| For 10 s after a gap in polling, an idle cluster showed a rate | The oldest sample was from before the gap | A gap of over 10 s discards the samples |
| With unreachable shards, Repair waited for "another host" | Both causes shared one text | It names the lost nodes |

- **Cost.** A hidden page that the browser polls once a minute adds no points to its charts of rates.
- **Tests.** `tests/cluster/test_status_page.py`. All four fail with 0.7.0.
- **Still open.** A finished flood stays in `busiest_ranges`, because the coordinator's samples age by bytes, not by time. No fix was attempted.
  `LoadIssueTest.IdleClusterHasNoBusiestRange` is expected to fail.
