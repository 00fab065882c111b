# One ticket with 64 string aggregates took a gateway to 1,500 MiB

- **Found by** an independent test of the results.
- **Symptom.** 60 ranges over one record of 200 KB, read with 64 times `max(note)`, gave record batches of 12.8 MB and a peak of 1,503 MiB of 256.
- **Cause.** The combiner counted its input, but built the rows of a whole batch in one string before any memory was reserved. By reading, a node
  also built 64 copies of each extreme cell, distinct set and index.
- **Fix.** The gateway reserves memory, takes about 1 MiB of rows from the combiner, and sends them before it takes more. A row's size is computed before
  the row is built. One that cannot fit a message of 4 MiB ends the stream with `invalid:`. Equal aggregates share their memory and entries.
- **Cost.** Such a row used to reach a client without gRPC's default limit, against the documented size of a message. It is now an error.
- **Tests.** `test_rows_of_repeated_string_aggregates_arrive_in_pieces`, `test_aggregate_row_beyond_a_message_is_invalid` and
  `PartialCombinerTest.ResultsAreTakenInPieces`.
