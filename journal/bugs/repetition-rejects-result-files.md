# A repetition rejected its own result files after `add-column`

Found by an independent check of the recorded history, in which a loop around `submit --session --results` never ended. Nothing was lost.

## Cause

A column was added while the first run submitted its files. Its open stream kept the earlier columns, as documented, so the result files of later batches lack the column.
Each repetition required the columns that the table had at each batch, called the files damaged, and exited with 1.

## Fix

Without `--columns`, an existing file may lack added columns at its end.

Test: `test_repetition_accepts_the_result_files_of_a_stream_from_before_the_column`.
