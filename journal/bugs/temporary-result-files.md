# A killed `submit` left files among its results

**Found.** By an independent test of the clients. After the documented repetition, DuckDB's
`read_parquet('DIR/*')` returned rows twice or failed.

**Cause.** Temporary files had random hidden names in `DIR`, which that pattern matches, and nothing removed
them.

**Fix.** Each process writes in a hidden subdirectory that it locks and removes. The next command removes
those of killed processes.

**Cost.** One directory sync per command. Temporary files that 0.2.0 has left stay.

**Test.** `test_killed_submit_leaves_no_file_among_the_results`.
