# `Client.close` beside a call crashed the interpreter

**Found.** By an independent test of the clients. 9 of 469 closes with other threads in a call ended with
SIGSEGV.

**Cause.** Closing a Flight client frees its transport, also under a call that is starting.

**Fix.** Each gateway counts the calls that use its Flight client, and the last one closes it. Later calls
raise `BuftreeError` at once.

**Cost.** A lock per call.

**Test.** `test_closing_the_client_ends_the_calls_of_other_threads`.
