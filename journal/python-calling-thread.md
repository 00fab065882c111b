# Python runs the caller's code only on the calling thread

## Problem

The client ran iterables, readers, functions and callbacks on its own threads. DuckDB silently ends a reader at its connection's next
query, so a callback or loop body could make a batch commit without its rows. A thread that was blocked in an iterable could not be
stopped, and dropped the next batch. Each find got another ordering rule or a wait of 5 s, and three losses and a deadlock stayed open.
[The earlier design](python-pipelines.md) assumed that results must arrive while the iterable blocks. That assumption was the cause.

## Options

| Option | Assessment |
|---|---|
| More ordering rules | The client cannot tell which objects share a cursor, or stop a thread |
| Stream a reader from the calling thread, without a copy | A reader stays unretryable, and is lost when an earlier batch in flight fails. Not built |
| Stream it and spool it at once | Hides the time of spooling, but a batch then has a half-read state on two threads. Not built |
| **Read the whole batch, then hand it over** | Background threads see only owned bytes. Blocking sources need futures, or yield `None` |

- A reader is spooled above 32 MiB. A table already fits in memory, and is copied there. A list of tables without a callback is not copied, because none of the caller's code runs before it is saved.
- Every ending waits for the batches that were taken, except `KeyboardInterrupt`, which would otherwise wait for `retry_timeout`. A failed commit returns the unsaved copies in its exception.
- A session's counter follows the delivered acknowledgements, not the commits. Otherwise a caller whose callback had failed would repeat saved batches under new counters.
- The loops use the pipeline's executor, not its public futures. Those complete on a separate thread, so that a callback can call `submit` without blocking the commits.
- Raising a new exception in place of the stored one avoids the reference cycle for which frames used to be cleared.

**Sharing one thread.** Delivering all ready results first leaves the cluster idle under a slow loop body. Reading first lets a slow
source hold back 1,024 results. So while both can run, they get equal time. The first version read at most one batch per result, and its
loop with a slow body took 5.99, 6.18 and 6.06 s against 4.82, 5.27 and 5.85 s for 0.3.2. With equal time it took 5.77, 5.92 and 6.11 s against 6.11, 5.34 and 5.32 s.
That gain is within the noise.

## Measurements

`python -m benchmarks.python_pipeline OLD/python python`, alternately. The client and a 0.3.2 cluster of two nodes shared three cores of an AMD EPYC
whose load average was about 90, so only large differences mean anything.

| `execute_many`, batches × operations | 0.3.2, seconds | New, seconds |
|---|---|---|
| 2,000 × 10 | 12.71, 10.79, 12.42 | 12.08, 13.43, 12.57 |
| 400 × 10,000 | 3.73, 4.56, 4.97 | 4.10, 4.27, 4.45 |
| 16 × 500,000 | 4.10, 4.94, 3.13 | 4.49, 3.79, 2.84 |
| 4 readers × 2,000,000 | 5.01, 2.85, 3.23 | 3.42, 2.85, 4.00 |
| 400 × 10,000, with a loop body of 10 ms | 5.47, 5.20, 5.13 | 5.55, 5.28, 5.93 |

**Costs.** The source's time and the loop body's now add up. One `submit` of a reader of 1 GB took 2.07, 2.19 and 2.50 s instead of 1.54, 1.79 and 1.61 s,
and 133 MiB of memory instead of 94.

## Exit

Python joined the client's non-daemon threads, which a daemon thread could keep busy forever. They were not daemons because a thread that a callback starts inherits
that flag. Now all are daemons, and report otherwise only to themselves.

pyarrow aborts if the interpreter stops a thread inside it. So at exit the client suspends the program's daemon threads at their next call, closes the pipelines, and then
suspends its own threads.

| Version | Four daemon threads read exports | The main thread abandons a dataset scan of an export |
|---|---|---|
| 0.3.2 | 19 of 30 exits abort | 0 of 90 abort |
| Suspend before Flight calls | 10 of 30 abort | not run |
| Also in the export reader's iterator | 0 of 60 abort | 9 of 9 hang: Arrow joins its suspended thread |
| Raise an error in threads that Python has not started | not run | 3 of 90 abort: Arrow releases the reader during finalization |
| Then wait 0.1 s, if such a thread has ever called | not run | 0 of 120 abort |

The client cannot prevent every abort: a program without buftree that abandons a scan of a Python generator aborted in 9 of 9 runs.

## Faults of the first version

An independent test found these.

| Fault | Fix |
|---|---|
| Ctrl-C inside `Condition.__enter__`, which is Python code, left the lock held | Conditions and futures enter their lock in C |
| Ctrl-C or `SystemExit` in a blocked source dropped the acknowledgements that had arrived | They are delivered first |
| After one long outage, every later result of a pipeline had that error | A failed result stream is replaced |
| `close` cancelled the results of batches before a failed one, or from a callback, but called them readable | It waits for those. A discarded result is `ResultExpiredError` |
| A future's `InvalidInputError` left `with` as an unknown outcome, and `Client.close` hid a failed commit | The error passes unchanged, and `close` raises it |
