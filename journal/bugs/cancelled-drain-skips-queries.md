# Cancelling a drain left lookups without their rows

Found by an independent check of the recorded history. While two other nodes were down, 7 to 11 of 200 lookups of existing keys completed empty.

## Cause

The cancellation declares a drained node down, so that it registers again. It was the last running holder of some batches' queries, which the other nodes
therefore skipped. Every other transition to down has such batches repeated, but this one collected the loss in a local variable and discarded it.

## Fix

The losses of an entry are now a member of the state, which `ApplyEntry` consumes, so no transition can discard them. Entries before version 7 still do, explicitly.
A node that skips an item also [reports that](../result-completeness.md#evidence-for-a-round).

Tests: `CancelledDrainOfTheLastHolderRepeatsTheQueries`, in `LostResultsTest` and `ResultCompletenessTest`.
