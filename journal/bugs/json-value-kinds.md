# Nested and mixed JSON values crashed or stalled the client

Found by an independent test of file input, and the last row while fixing the others.

| Input | Result |
|---|---|
| 20,000 nested arrays, even in an ignored field | SIGSEGV |
| An ignored object whose member names vary | 2.4 MB took over 100 s and 1.8 GB |
| A field that alternates between number and string | 25 to 47 times slower, in blocks of one or two rows |
| A nested value in `sort` | Its numbers became strings, without a message |

**Cause.** Arrow's parser infers one type for each path: it recurses into nested values, builds a column
for each name in them, and fails when a field's kind changes.

**Fix.** `TagJsonMembers` rewrites each chunk first. It replaces nested values with `[]`, and appends the
kind of each value to its member's name, so that Arrow builds one flat column for each kind. They are
converted separately and merged. A nested value that is not ignored is refused, as documented.

**Cost.** One more pass over JSON text. `create-table --from` on 64 MB took 2.4, 2.1 and 2.3 s of user CPU
time, against 2.0, 1.7 and 1.8 s, in alternating runs at a load average of 250. Within an ignored nested value on one line, only brackets and
quotes are checked.

**Test.** `tests/input/json_reader_test.cc`, and `test_nested_json_is_ignored_at_any_depth_or_refused` in
`tests/cluster/test_exact_input.py`.
