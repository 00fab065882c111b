# A filtered export in Python could exhaust its retries while it advanced

- **Found by** an independent test of the clients, by reading. It was shown with a simulated gateway only.
- **Symptom.** With a filter that leaves no rows for longer than `retry_timeout`, unrelated faults counted as one outage and failed the export.
- **Cause.** Only a record batch with rows counted as progress.
- **Fix.** A message that changes the ticket counts too.
- **Cost.** None.
- **Test.** `test_export_counts_an_advanced_ticket_without_rows_as_progress`.
