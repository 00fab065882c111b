# An export of a striped table's changes stalled with several threads

- **Found by** an independent test of the operator's tools.
- **Symptom.** At 64 MiB, `export --since` took 138 to 155 s, and 6 s with `--threads 1`.
- **Cause.** Each stream needs a stripe merge per pin, and took them one after the other. Two streams held the gateway's two merges, and each waited for its second
  until the other's was evicted after 2 s.
- **Fix.** A stream's first merge reserves the memory for both. The same export took 10 s in one run, beside 12 s for a full one.
- **Cost.** Where the memory limits a merge, each of the two is half as large.
- **Test.** `HotRangeTest.ReaderOfChangesGetsBothStripeMergesOrNeither`.
