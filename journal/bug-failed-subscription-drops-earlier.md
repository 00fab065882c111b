# A failed `subscribe` ends the earlier subscription to the same batch

- **Found by** an independent test of the gateway, with a plain Flight client.
- **Symptom.** A `subscribe` that fails, and that names a batch which the stream already has, leaves that batch without `complete`. No row is wrong.
- **Cause.** `ResultRouter::Subscribe` removes its batches from `open_sequences` before the command, and puts them back only if that succeeds.
- **Fix.** Open; none was attempted.
- **Test.** None yet.
