# The documents claimed speeds of other builds, and contradicted each other

**Found by** a list of the promises that was made from the documents alone, and by a measurement in which 0.2.0 completed 96,750
operations/s per node instead of its published 120,000.

**Cause.** Figures stayed in the present tense while the code changed, and some facts were stated on two pages.

**Fix.** The README has no speed figure. In the manual, each names its build, or the commit that recorded it where the build is
unknown. Nothing was measured again.

| Contradiction | What holds |
|---|---|
| No silent loss, but text is rounded in a float column | Text is parsed to the nearest float. Stored floats keep their bits |
| Exit codes 2 and 3 apply nothing, but earlier files are saved | The code describes the first batch that failed |
| Results within the deadline, but later in benchmarks | [An open bug](late-results-under-overload.md) |
| A lost host does not affect service, but slows it | Batches are saved and answered, more slowly if the cluster is busy |
| A paused node is substituted, but results wait | Commits use another node; results wait |
| The timeouts for a silent gateway | 550 ms; 5 s for result streams; up to about 1.5 s for a blocked upload |
| The burst target is met, but was missed | Partly met; no burst has completed on 1,000 nodes |
| Two rates of the standard run | The runs with pauses had a lower one |
| Encrypted in transit | With credentials, or not at all on loopback or with `--insecure` |
| An unreachable cluster gives exit code 3, but an unknown outcome in Python | Both; only the command line tracks that it has sent nothing |
| Segments of 4 and 8 MiB; two versions of the transport | A gateway cuts at about 4 MiB, and the format allows 8. The transport is version 3 |

**Test.** None can check a claim. `test_links_lead_to_files_and_headings` checks the references.
