# A schema requested of an export crashed Python or changed values

- **Found by** an independent audit of our assumptions about libraries.
- **Symptom.** Requesting `string_view` ended the process with SIGSEGV. Requesting `float32` turned 1e300 into `inf`.
- **Cause.** The request went to pyarrow, whose C export crashes after a cast of short strings to views, and whose safe cast rounds floats.
- **Fix.** The client converts the columns itself, with the check that uploads use, and fails at a value that would change. It ignores requests for views.
  Ignoring every request, which the protocol allows, would not do: `pa.table` then casts the result itself, to `inf` again.
- **Cost.** A converted column is cast back for the comparison. 0.1 no longer fits a requested `float32`; cast the result to round it.
- **Tests.** `test_export_survives_a_request_for_views` and `test_export_converts_to_requested_types_only_exactly`.
