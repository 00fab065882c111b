# An index at the end of each full log file

## The problem

In a rolling restart near the peak rate, a node's time from its start to its registration rose from 3.5 to 13 s, mostly for reads of its log.
Recovery followed every record header. It skips only contents of 160 KiB or more, and verifies each file's last group of up to 4 MiB.

## Options

| Option | Verdict |
|---|---|
| List the segments in the tree's checkpoint | The log must be readable without a tree, and a checkpoint would grow with the log |
| Register first, and scan in the background | Until the scan ends, the node cannot say which segments it holds, and they would be copied again |
| An index inside the last group | It needs no write of its own, but that group can be torn, so recovery would still verify it |
| An unsynced index after the last group. Chosen | One more write per 16 MiB, after the acknowledgements. A torn index fails its checksum, and the file is scanned |

An index that listed a record in a hole would make the node claim a copy that it lacks. So the index is punched and synced before any other hole,
and a purge waits for an index that is being written.

## Result

`log_benchmark`, one simultaneous run of each build on a shared machine. Both wrote the index, which spares the scan the verification of the last
group, so the first column is lower than it was in 0.5.0. The logs differed in size by at most 6%.

| Log, at 32 MiB/s and 200 IOPS | Scanned | With the index |
|---|---|---|
| 120 MiB of 100-byte segments | 4.44 s | 1.67 s |
| 280 MiB of 3 MiB segments | 0.55 s | 0.09 s |

A full file of 64 KiB segments costs at most 32 KiB of reads, which `FullLogFileTest` checks. The restart of a node under a flood was not timed.

## Costs

- The two files that are active at a stop, and those with holes, are still scanned.
- A damaged header in an indexed file is found by a read or by the scrub, as damaged contents are, and no longer at the start.
- Listing a file's segments visits all segments of the log on the event loop.
