# A daemon thread that keeps subscribing can prevent Python's exit

- **Found by** an independent test of the clients. Version 0.3.1 does the same.
- **Symptom.** The main thread opened a result stream and returned, while a daemon thread kept subscribing to it. The process had not ended after 15 s in 3 of 4 runs.
- **Suspected cause.** That stream's sorting threads are not daemons, so the interpreter joins them before the exit handlers close the stream, and new results keep them busy.
- **Open.** Making those threads daemons ended the threads that callbacks start (`python-callback-thread-is-daemon.md`). Nothing else was tried.
- **Test.** `test_daemon_subscriber_does_not_prevent_the_exit`, expected to fail. On a loaded machine it passed in 3 of 3 runs, because the threads end after 0.1 s without a result.
  It now raises that idle timeout to 3 s: the process then hung in 6 of 6 runs, and in 0 of 6 if the daemon thread stopped subscribing.

Superseded by [a redesign](../python-calling-thread.md), whose tests replace the expected failure.
