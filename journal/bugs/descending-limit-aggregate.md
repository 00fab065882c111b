# An aggregate of the last records of a long range was refused

- **Found by** an independent test of the results.
- **Symptom.** The sum of the last 20,000 of 4 million records exceeded the gateway's memory for partial aggregates.
- **Cause.** Each part of a descending range has its own last `limit` records, and the gateway kept those of all parts.
- **Fix.** The combiner drops the records beyond the limit whenever a query's entries have doubled, and before it would evict the query.
- **Cost.** Each record is sorted about twice.
- **Test.** `test_aggregates_of_long_ranges_fit_the_gateway`.
