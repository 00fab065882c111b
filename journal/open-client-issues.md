# Small open issues of the clients and the protocol

Each has an expected-failure test. The option in this table was not built.

| Issue | Options | Why it stays |
|---|---|---|
| `sort` needs about 70 MiB | Load Arrow's libraries on demand | `buftree --version` alone has a peak of 61 MiB. A second, smaller program would repeat the input and output code |

[A late refusal](bugs/refusal-outlasts-retry-timeout.md), [an iterable that waits for its own batch](bugs/python-iterable-waits-for-own-batch.md) and
[aborts at exit](python-calling-thread.md#exit) have their attempts in those entries.
