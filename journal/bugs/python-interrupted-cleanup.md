# Ctrl-C during Python's cleanup left a pin or a table

- **Found by** an independent test of the clients (`close_session`), and by reading (`confirm`, `drop_table`).
- **Symptom.** An `execute` that was interrupted in `close_session` or `confirm` left its result pinned for an hour. A `sort` that was
  interrupted in `drop_table` left its temporary table.
- **Cause.** `close_session` counted as done once it had started, so the handler of the interrupt cancelled nothing. The other two calls had no handler.
- **Fix.** All of `execute` is within its temporary session, whose end repeats the actions that have not completed. `sort` drops its table again.
- **Cost.** The interrupt takes effect after these calls. A second Ctrl-C ends them.
- **Tests.** `test_execute_that_is_interrupted_in_an_action_discards_its_result` and `test_sort_that_is_interrupted_in_drop_table_drops_it`.
