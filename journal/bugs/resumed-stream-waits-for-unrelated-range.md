# A resumed stream waited for unreachable ranges that it did not read

Found by an independent check of the recorded history, and by an independent test of the results. After a gateway's restart and the later loss of both replicas of one range,
36 of 40 batches that read none of its keys got no result.

## Cause

A gateway examines the queries of the streams whose ids it has issued. A resumed stream keeps the id of the gateway that stopped, so nobody examined it.

## Fix

`QueryChecker` uses the lease of a moved stream. The only other use of `HasIssued` decides about rows for a stream that the gateway does not have, and is right.

Test: `ResultCompletenessTest.ResumedStreamDoesNotWaitForRangesThatItDoesNotRead`.
