# A session test failed under ThreadSanitizer now and then

- **Found by** CI, in `SessionTest.ANamedSessionReportsAnUnreachableClusterAsUnknownWithNoBatchInFlight`.
- **Symptom.** ThreadSanitizer reported a race between a handler of the test's fake gateway and that gateway's destructor.
- **Cause.** A fault of the test, not of the product. `Shutdown` waits for the handlers inside gRPC, which is not instrumented, so the
  sanitizer sees no order between them. The other tests of the fixture end with a call that takes the gateway's mutex.
- **Fix.** The destructor takes the mutex after `Shutdown`. No assertion has changed.
- **Cost.** None.
- **Test.** The same test, in 200 processes on a busy machine: 178 reports before the fix, and none after it.
