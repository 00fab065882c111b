# An outdated block of 0.2.0 was served once 0.3 had merged it

- **Found by** going through the cases that [the comparison of replicas](outdated-released-block.md#comparing-the-replicas) had left.
- **Symptom.** A node served a deleted record although the other replica was right. Shown in the simulator, by adding the record to one tree; no build of 0.3 was run.
- **Cause.** Only the keys of extents without a write number were compared. A merge or a backfill by 0.3 gives the same records a write number.
- **Fix.** If any node of the cluster ran a version before 0.3.0, and a later one wrote the checkpoint, the node marks all its keys as uncompared, once.
  The control state does not say whether 0.3 was among those versions, so a cluster that skipped it is compared too.
- **Cost.** For such clusters, one more comparison at the upgrade: each replica is read twice, and queries wait for their keys, also for a node that is down.
- **Tests.** `RewrittenBlockTest`.

## The first attempt found differences that were none

The digest covered every stamp from the tree's horizon on. To check it on trees of today, a patched build compared all keys at every start of a node in `simulate`. It logged
29 differences within the first seeds, between replicas that were both right. With frozen snapshots, a backfilled copy is wrong at the stamps between two pins, which nobody reads.

The digest of such a tree now starts at the common horizon, from which every stamp can be read. The same experiment then found no difference in 30 seeds. In 3 of them queries
waited for a comparison with a node that was down, which the simulated operator does not drain.

## Records that only a pin reads

That left out a wrong record that was overwritten before the upgrade, and that a pin below the common horizon still reads. The reply now also has a digest for each snapshot and export
of the answering node's control state, over the stored keys of that pin's layout. The caller compares those that it still knows, so the two need not agree on a list. It costs one more scan per pin.
The test is `RecordThatOnlyAnOldPinReadsIsCompared`.

**Not covered:** the same for an unconfirmed result. A node's view lacks those batches, and the gaps cannot stand in for them: only the 8 largest are published, so a stamp outside them may be wrong in a correct copy.

## What cannot be detected

A manifest of version 1 has each granule's size, first key and stamps, and a block's checksum covers only the block. Take two histories: in one the keys are written with values V and then
with W of the same sizes, and in the other with W and then V. Both leave the same manifest, as `UnnumberedExtentTest` asserts. The first history with its earlier `tree-data` thus has the bytes of the
second with its current one. The segments are deleted by then, and the control state keeps no digest of a closed session's batches.

| Case | The harmless cluster with the same bytes |
|---|---|
| No other replica is left | The second history, after the loss of one host |
| Both replicas are outdated alike | The second history, without any fault |
| 0.3 has copied the outdated replica over the other one | The second history, after the same backfill |

Each of those must be served, with V. So no design can refuse the first history, or answer it with W. The first two cases also damage two hosts, which exceeds the promises.
`OutdatedFileWithTheSameIndexIsRefusedBeforeTheMigration` shows them.
