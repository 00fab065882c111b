# Retries counted as traffic, and a finished flood stayed the busiest range

- **Found by** a review of changed tests, and a test of the status page in a browser.
- **Symptom.** The retries of a batch that was refused for disk space got its range scattered, which copies data on disks that are nearly full. An idle cluster listed its last flood in `busiest_ranges`.
- **Cause.** Samples are counted before the admission, and repetitions were recognized by the request id, which is new in each attempt. Samples had no time.
- **Fix.** A batch is recognized by its session, counter and digest. `busiest_ranges` ignores samples older than 30 s.
- **Tests.** `DiskSpaceTest.BatchThatExceedsOneDiskIsRefused`, again with the default policy, and `TrafficCountTest.IdleClusterHasNoBusiestRange`.
- **Cost.** Retries no longer get a batch saved that exceeds one disk; its error says to split it. The first attempt still counts, since a burst must be spread before its commit. A sample has 8 more bytes.
