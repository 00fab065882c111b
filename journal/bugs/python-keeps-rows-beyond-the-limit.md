# Python failed on the last records of a long range

- **Found by** an independent test of requests at their limits.
- **Symptom.** The last 10 records of a range of 3 GB gave "offset overflow", and the client reached 5.2 GiB.
- **Cause.** Each part of a descending range sends its own last rows. The client kept them all, and concatenated them before it applied the limit.
- **Fix.** It removes the excess whenever a result has doubled, from 256 MiB on, with a filter that concatenates only the keys.
- **Cost.** Such results are sorted up to twice as often; not measured. The nodes still send the excess.
- **Test.** `test_rows_beyond_the_limit_are_not_kept`.
