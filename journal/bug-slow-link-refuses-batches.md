# A slow link makes a gateway refuse large batches

- **Found** from a report that batches were refused on a slow link while `status` said healthy.
- **Symptom.** With 100 KB/s towards the nodes, one row is saved, but a batch of 300,000 is refused.
- **Cause.** A `StoreSegment` call has a fixed timeout of 5 s, also while its node answers probes.
- **Open.** No fix was tried. Waiting for a node that is not silent would also delay the refusal for a hung disk, and keep abandoned copies
  in the gateway's memory for longer.
- **Test.** `tests/cluster/test_known_issues_network.py`, expected to fail.
