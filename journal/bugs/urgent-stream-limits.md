# An urgent batch escaped the limits of its stream

- **Found by** an independent test of the storage engine, with 24 whole-table ranges and a slow or paused reader.
- **Symptom.** Lookups of another table took 50 s, and the spool grew to twice its quota.
- **Cause.** The quota was checked only when an urgent request was admitted. Its rows were not counted, and the query filter
  reached only the sweep.
- **Fix.** Urgent queries and rows count like all others. A request whose stream is suspended or cancelled is left to the sweep.
- **Cost.** Such a request loses its priority. Not measured.
- **Test.** `TreeUrgentTest.SuspendedStreamIsLeftToTheSweep`.
