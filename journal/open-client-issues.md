# Small open issues of the clients and the protocol

Each has an expected-failure test. These are arguments from the code; none of the options was built.

| Issue | Options | Why it stays |
|---|---|---|
| Behind a firewall, the first refusal takes 7 s | End the call at `--retry-timeout` | The gateway needs that time to tell its own link from a paused node. A client that leaves earlier has an unknown outcome, exit code 4, in place of a certain refusal |
| `sort` needs about 70 MiB | Load Arrow's libraries on demand | `buftree --version` alone has a peak of 61 MiB. A second, smaller program would repeat the input and output code |

[An iterable that waits for its own batch, and aborts at exit](python-calling-thread.md) have their attempts in that entry.
