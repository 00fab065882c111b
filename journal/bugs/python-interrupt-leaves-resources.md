# Ctrl-C left the result of `execute` pinned, and the table of `sort`

- **Found by** an independent test of the clients.
- **Symptom.** The result kept old versions for an hour, under a sequence number that the caller never learned. A `_sort_*` table stayed.
- **Cause.** `execute` did not cancel after an exception, and `sort` created its table outside the block that drops it.
- **Fix.** Both release them after an interrupt.
- **Cost.** One or two more calls after an interrupt.
- **Tests.** `test_interrupted_execute_discards_its_result` and `test_sort_that_is_interrupted_in_create_table_drops_it`.

**Open, from an independent test of the fix.** 22 of 160 interrupts of `execute` still left a pin, all within `close_session`, which sets `_is_closed` before its call.
