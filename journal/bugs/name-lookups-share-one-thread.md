# One name without an answer kept every process from joining

- **Found by** an independent test of the control plane.
- **Symptom.** The name server was silent for the name of a lost coordinator's machine. A restarted node had not joined after 120 s.
- **Cause.** Asio resolves all names on one thread. Each attempt queued lookups of 10 s for that name, and the other names waited behind them, beyond the 3 s for a connection.
- **Fix.** `NameResolver` runs one thread per name that is being resolved, and concurrent connections share it. A connection's timeout ends its wait, but not the lookup, so
  a name server that needs more than 3 s now works too. The threads are detached, so a lookup does not delay an exit.
- **Other options.** A fixed pool fills up with the names of a lost rack. c-ares needs no threads, but ignores `nsswitch.conf`.
- **Cost.** A thread for the duration of each lookup. Numeric addresses need none.
- **Tests.** `NameResolverTest`.
