# Small open issues of the clients and the protocol

Each has an expected-failure test. These are arguments from the code; none of the options was built.

| Issue | Options | Why it stays |
|---|---|---|
| grpc-go before 2023 reports an error with a reason as `INTERNAL` | Wrap the reason in `google.rpc.Status`, or omit the trailer | Either changes pyarrow's documented `extra_info`, which released programs compare with the plain code. Arrow's own server sends arbitrary bytes there. Choosing by `user-agent` would be code only for old programs |
| A revoked token's pins last until they expire if all its gateways are replaced under new ids | Release a token that no running gateway lists | A new gateway with an older `tokens.json` sends the same list, and the release would discard a valid token's unconfirmed results. Telling them apart needs a version in that file. The revoked token can use none of its pins |
| Behind a firewall, the first refusal takes 7 s | End the call at `--retry-timeout` | The gateway needs that time to tell its own link from a paused node. A client that leaves earlier has an unknown outcome, exit code 4, in place of a certain refusal |
| `sort` needs about 70 MiB | Load Arrow's libraries on demand | `buftree --version` alone has a peak of 61 MiB. A second, smaller program would repeat the input and output code |

[An iterable that waits for its own batch, and aborts at exit](python-calling-thread.md) have their attempts in that entry.
