# Persist first, order afterwards

## Problem

A batch touches every range, may be larger than any process's memory, and must be all or nothing. The
acknowledgement is due within 1 s while disks are saturated and processes stall.

## Options

| Option | Why not |
|---|---|
| Two-phase commit over the ranges' owners | The acknowledgement waits for the slowest of P nodes. With independent stalls of 0.1% on 1,000 nodes, 63% of commits hit one. |
| Number the batch, then write it | A writer that dies leaves a hole, which blocks every later query until it is filled. A 100M-operation upload is such a hole for minutes. |
| Put the payload through consensus | One group would carry the whole cluster's bytes. etcd held 990 MiB with 64 KiB values at 20 per second, and 45 MiB with 1 KiB values. |
| Write to any two hosts, then number a small descriptor | Chosen. Costs one extra write of each byte. |

Any holder will do, so a slow one is replaced and never awaited. After the number is assigned there is
nothing to undo.

## Details that changed during the design

**Stamps are one integer.** The plan was (sequence, index in batch). That takes 12 bytes, or 64 bits
split 36/28, which would end after 4.3 years at 500 batches per second and cap a batch at 268M
operations. A running count of operations has the same order and neither limit.

**Opening a session is the fence.** A refusal has to mean "never", also for an earlier attempt that is
still in flight through a paused gateway. Every `open_session` starts a new attempt in the control
log and returns the next counter, so one call both ends the old attempt and tells the client exactly
what was saved.

**Gateway request ids are fenced by a list, not a floor.** With a floor ("all ids below N are done"),
one hour-long upload would pin every outcome and every orphaned segment behind it. The gateway lists
its active ids instead.

**Key samples stay out of the log.** They travel beside the proposal, and only the resulting
splitters are logged.
