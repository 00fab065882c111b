# `execute_many` hung once the main thread had returned

**Found.** By an independent test of histories. In a thread that outlived the main one, the batches were
saved, and no result or error followed.

**Cause.** `ThreadPoolExecutor` takes no calls after its exit hook, which runs before other threads are
joined. Its error left one future unresolved.

**Fix.** The client has a bounded pool of its own, whose threads end when they are idle.

**Cost.** A process may exit 0.1 s later. Speed not measured.

**Test.** `test_thread_may_outlive_the_main_thread`.

**Follow-up.** The first version of the pool deadlocked if a future's callback closed its stream, as an
independent test found. `shutdown` no longer waits on the pool's own threads:
`test_pool_may_be_shut_down_by_its_own_call`.
