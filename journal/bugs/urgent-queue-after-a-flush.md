# A queue of small batches held the answered round back for two minutes

- **Found by** a flood of 160 batches of 200 operations per second, on 4 nodes with `hdd`.
- **Symptom.** Two nodes answered 2 of 60 rounds per second, at their request cap, and results were 134 s late. The other two kept up.
- **Cause.** Read from the counters: they had taken about 900 urgent requests without a read, and then needed 20 to 60 reads for each. A request's cost is estimated at its admission, when its keys may
  be in memory. It was left to the sweep only after overrunning that by a second, which none did by itself, and nothing limited the wait of the queue.
- **Fix.** While the bucket is in debt, a request's time in the queue counts as its cost. So the queue goes to the sweep once it has spent the bucket.
- **Cost.** Those requests take a cycle of the sweep. In one rerun of that flood, on a busy machine, results took 17 s at p99.
- **Test.** `TreeUrgentTest.QueueThatAFlushMakesCostlyIsLeftToTheSweep`.
