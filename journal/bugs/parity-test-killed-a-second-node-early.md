# The parity test killed a second node before the first loss was noticed

- **Found** by the CI: in `test_unflushed_batches_survive_the_loss_of_a_host`, the second export was refused with "no peer is available". The first, after the lost host, had every record.
- **Cause.** The test waited until nothing was underreplicated, and then killed another node. Those counts are also 0 before the coordinator has noticed the loss, so some ranges lost both replicas.
- **Reproduced** with `--node-timeout=8s` and a replacement that starts 4 s late: one of the two cases with a replacement failed alike, while `status` still listed the erased node as up, with its old pid.
- **Fix.** The test also waits until that node is down, or its replacement is up. All four cases pass, with and without that delay.
