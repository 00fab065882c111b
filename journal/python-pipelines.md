# Python pipelines with a source that blocks, and jobs that crash

## A source that blocks

`submit_many` filled its window of 8 batches from the iterable before it looked at any reply. With a
generator over an idle queue, a saved batch was not reported, and a failed one not retried, until seven more
arrived. The tests passed lists and generators that never wait, so none noticed.

While the iterable blocks, either it or `on_acknowledgement` must run on another thread.

| Option | Breaks |
|---|---|
| Read the iterable on another thread | Sources that are bound to their thread, such as a `sqlite3` cursor, even without a callback. After an error the thread may still be inside the generator, which then cannot be resumed |
| **Commit on another thread** | Callbacks that are bound to their thread, and only with a lazy iterable |
| Call the callback on whichever thread is free | The same callbacks, but only sometimes |

`execute_many` always read its source on another thread. It now has one for reading and one for committing,
so an error is raised at once, not when the source next yields. A generator is still not resumed while a
reader that it yielded is in flight, because it may close that reader's file.

## A job that crashes

The documented pattern subscribed to every acknowledged batch. A second run replays the acknowledgements,
and the subscription of a confirmed batch fails. The pattern dropped the futures that held that error, and
no test ran it.

The cluster could remember which results were confirmed and which expired, but that is state per batch
without an end. The job's own store already knows: it confirms only what it has stored. So
`execute_resumable` asks `is_stored`, and a result that is neither stored nor available has expired.

## The package

`buftree-python` lacked `libarrow-flight`. The test installed it together with the server's package, which
brings that library. It now imports the client alone first.
