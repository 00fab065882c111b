# The filters of unread export streams exceeded a gateway's memory

- **Found by** an independent test of the results.
- **Symptom.** 300 unread streams, each with 10,000 filters `not in []`, took a gateway of 256 MiB to 545 MiB.
- **Cause.** Each stream kept its parsed filters, for the tickets in its messages, after it had released the request's reservation.
- **Fix.** A stream keeps the text of its distinct filters and columns. Beyond 16 KiB, that and the compiled filters are reserved from the pool of `columns` lists.
  By reading, `GetFlightInfo` repeated the same fields in up to 8,192 endpoints, so it now joins endpoints to keep them within 2 MiB. The compilation stops
  once the conditions on late columns of a wide table exceed the limit.
- **Cost.** A stream with long filters can be `refused:`, from about 400 streams with 1,400 integers each at 256 MiB, by calculation.
- **Test.** `test_unread_exports_with_long_filters_fit_the_gateway`.
