# Disk I/O: the scheduler and the segment log

All runs shared a 32-core virtual machine
with compiler jobs, so only the capped figures are stable.

## Problem

On the `hdd` profile (32 MiB/s, 200 IOPS) one disk takes both acknowledgements, which need a 4 KiB
write soon, and merges, which need all the bandwidth. The roofline is both caps at once: 31 merge
writes of 1 MiB and 169 log writes each second.

## What a request is charged

Each cap is a token bucket, and priorities are served by start-time fair queuing. Strict priority
was not built, because a flood of log writes would stop merges. The open question was what to charge
a class for a request. Both options ran in virtual time, with one 4 KiB log writer beside four
1 MiB merge writers (`IoQueueTest.SmallAndLargeRequestsReachBothCapsTogether`):

| Charge | Total bandwidth |
|---|---|
| The larger of the request's two costs | 8.5 MiB/s |
| Its cost under the cap that is scarcer at that moment | 32 MiB/s, within 1% |

With the first, a merge write costs as much as six log writes even while bandwidth is idle, so the
log takes nearly all the IOPS. The second was chosen. On the real disk it gave 30.5 to 31.9 MiB/s and
200 IOPS together, with a log p50 of 4 to 5 ms, as without merges. Alone, each cap is met within 0.2%
over 8 s.

## Preallocation

Median of 2,000 direct 4 KiB writes, each followed by `fdatasync`, in three alternating runs:

| File | Microseconds |
|---|---|
| Extended by each write | 239, 194, 236 |
| `fallocate` first | 168, 187, 165 |
| Written in full first | 117, 112, 113 |

Writing first is fastest, but doubles the bytes written unless files are recycled, and recycling
keeps space. The gain of 60 µs is small beside the 5 ms of one `hdd` request. `fallocate` was chosen;
it also reports a full disk before anything is written. It reserves only 1 MiB ahead, because
recovery cannot tell unused space from damage and reads it all.

## Recovery

Reading 277 MiB in full would take 8.7 s at the cap. Each header instead names the start of its
group, which proves that all earlier groups were synced, so recovery verifies only the last group of
each file and otherwise reads headers: 1.5 s. The cost is that a flipped bit in older contents is
found at the first read, not at start-up.

The salt is in the file name, not in a file header, where one flipped bit would lose every record.

The first version searched unused space for a header at every 8 bytes. Skipping zeroed pages whole
changed nothing on the capped disk (0.15 s to 0.14 s), but matters to simulated restarts: together
with a faster test data generator, the log's tests went from 4.7 s to 0.8 s.

## Do the tests find bugs?

Four bugs were planted one at a time, and `SegmentLogFaultTest` failed on each: no sync after a
group, no sync in recovery, no directory sync after creating a file, and no verification of the last
group. A simulator runs blocking work in one step, so a power loss would never fall between a write
and its sync; the simulated disk's `InterruptAfter` exists for that.

## Remaining gap

Without a cap, 3 MiB segments reached 360 to 990 MiB/s. A bare loop of direct writes and syncs
reached 1,870 to 2,300 MiB/s, at a different time and load. The log hashes, copies and writes one
request at a time on one thread; overlapping those steps is untried. It does not matter at either
profile's cap.

## Appends before 0.1.0

These figures are of a build shortly before `1f8dc4d`, which precedes 0.1.0. They are ranges of three runs on a shared 32-core AMD EPYC virtual machine with ext4, at a load average of 6
to 33. `hdd` is 32 MiB/s and 200 IOPS; `ssd` is 64 MiB/s and 4,000 IOPS. A merge is a thread that
writes 1 MiB at a time.

`build/release/log_benchmark [DIRECTORY]`

| Cap | Segment | Clients | Merges | Segments/s | p50, ms | Disk MiB/s | Disk IOPS |
|---|---|---|---|---|---|---|---|
| `hdd` | 100 B | 1 | 0 | 200 | 5.0 | 0.8 | 200 |
| `hdd` | 100 B | 1,000 | 0 | 115,000–135,000 | 7.4–8.9 | 16–19 | 115–135 |
| `hdd` | 3 MiB | 4 | 0 | 10.6 | 376 | 32.0 | 43 |
| `hdd` | 100 B | 1 | 8 | 169–170 | 4.1–5.0 | 30.5–31.9 | 200 |
| `hdd` | 3 MiB | 1 | 8 | 8.5 | 124–125 | 32.0 | 41 |
| `ssd` | 3 MiB | 4 | 0 | 21.4 | 188 | 64.0–64.1 | 85 |
| none | 100 B | 1 | 0 | 270–2,750 | 0.3–4.0 | 1–11 | 270–2,750 |
| none | 3 MiB | 4 | 0 | 120–330 | 11–32 | 360–990 | 480–1,320 |
