# Reads by a generic Flight client used up the quota of exports

- **Found by** a comparison with the documents of Arrow Flight.
- **Symptom.** At 7 reads per second, `buftree export` was refused after 10 minutes.
- **Cause.** `GetFlightInfo` of a path pins the table, and such a client never calls `end_export`.
- **Fix.** The pin of a path is evictable: at its token's quota, a new export ends the least recently used one.
- **Rejected.** Answering a path with the `table` ticket would pin nothing, but its documented snapshot, parallel endpoints and resumption would be gone.
- **Cost.** The pins still keep old versions for 10 minutes. A running read renews its pin once a minute, so it can be ended if its token begins a whole quota of such reads in that time.
- **Test.** `QuotaTest.TheLeastRecentlyUsedEvictableExportGivesWay`.
