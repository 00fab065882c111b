# A dependable CI run

## Problem

A run took 1,208 s on 32 cores and failed in one test, which waited 300 s for a node to report the
damage that the test had written into its tree. The failed run left 14 GB of files.

## The test that failed

| Guess | Finding |
|---|---|
| The node had no shard | No: it had a third of the copies in all 85 runs of the scenario |
| The scrub misses damage | No: it found the damage within a second whenever there was any |
| **A merge replaced the damaged blocks** | Reproduced in 1 of 40 runs that wrote at a random time in the 100 ms after the flush |

An idle tree merges its only run into leaves soon after the flush. In that run the merge read before
the test wrote, and appended intact leaves afterwards: the file grew from 232 to 444 KiB, nothing was
buffered, and the scrub went on reading. The test now waits for that merge. An independent review found
it as strict as before.

## Races found by reading

None of these was seen to fail.

| Race | Fix |
|---|---|
| After a takeover, `status` has pid 0 and no directory for a coordinator until it reports. A fault could have signalled the test's own process group | `get_processes` waits for the pids |
| Counters were asserted right after a batch, but may be older than it | The test waits for the value |
| `is_ready` was asserted once, on a cluster that other tests share | The tests wait for it |
| A port was probed, released, and then given to a server | A bound socket reserves it |
| `bench flood --pause etcd` failed if no member was the leader at that moment | It retries |

[A crash at exit](exit-crash.md) failed an earlier run.

## Runs on an overloaded machine

The load average was 70 to 500 on 32 cores.

| Tests | Result |
|---|---|
| The replaced test | 15 of 15 passed |
| `test_faults_during_layout_changes`, which once saw no unstriping | 6 of 6 |
| The tests of etcd; of the transport, Flight, I/O and processes | 6 of 6 repetitions; 20 of 20 |
| `test_second_host_loss_after_automatic_repair` at `78d3ead` | Failed once |
| The same at `fe66430` | 8 of 8 |

That failure's message was lost. The logs suggest that the first repair took more than 300 s while
the table grew. Between those commits a repair got its own share of the disks (`db68581`), and two
sampled runs then repaired the first host within 35 s.

## Time and files

The release stage made and tested the packages, and then ran its three suites one after another. The
packages are now a stage of their own, the release stage has 6 pytest workers instead of 4, and the
linters run at the lowest priority. The cluster and history suites still do not overlap: the history
tests' load takes every core that it gets, and would slow the others.

pytest's retention policy `none` removes nothing below `--basetemp`, so every cluster's etcd files
stayed until the suite had passed. Data directories are now removed after each test, and a failed suite
keeps only logs, histories and small files.

## A precompiled header

Parsing took 5.8 to 9.9 s of the 7.8 to 16.1 s that four typical files needed, and `-O0` saved almost nothing.
A precompiled header of the standard library, Arrow, protobuf, spdlog and JSON brought those four to 6.0 to 8.9 s
(one run each, on a machine with other jobs). That is less than expected, because GCC still instantiates the
headers' templates in every file: 2.5 s in the one that was profiled.

It has a cost that was not foreseen. GCC's precompiled header differs between checkouts, and ccache hashes it, so
checkouts no longer share release objects. Neither a list of only system headers nor ccache's
`pch_external_checksum` changed that in its depend mode. The sanitizer builds do not use the header, since
another one must come first there.

## Sharing objects after all

The first guess was the checkout's path in the header that CMake generates. Removing it was necessary, but six checkouts still built six
different headers, with 1% cache hits. ccache's debug log gave the cause: it does not recognize conda-forge's compiler as GCC, and for an unknown
compiler it compares the modification times of a precompiled header's sources. With `CCACHE_COMPILERTYPE=gcc`, two directories get the same file.
The sloppiness `include_file_mtime` is gone: it let a header that was edited during a build store a stale object under the new hash.

## Concurrent suites

| Change | Effect |
|---|---|
| clang-tidy skips files whose flags, packages and included files are unchanged | Three files took 0.6 s instead of 9.8 s. Hashing the preprocessed text would have missed `NOLINT` comments |
| CTest, the cluster tests and the history tests run at once, the last on half of the cores | Not measured by itself |
| The cluster tests get 12 workers with work stealing, instead of 6 | 1,109 tests took 776 s at a load average of 100 to 290, with one failure, [a bug](bugs/late-results-test-race.md) that took 324 s |
| Compilers run at a lower priority | Not measured by itself. With cold caches, the sanitizer builds and clang-tidy end last |

A whole run with warm caches has not been timed.
