# Reading an ended result did not raise `ResultExpiredError`

**Found.** By an independent test of histories. After `cancel_queries`, `read_result` raised only
`InvalidInputError`.

**Cause.** The gateway answers `invalid:` if the result has ended before the request.

**Fix.** That answer raises an error of both classes, so programs that catch either keep working.

**Cost.** None.

**Test.** `test_cancelled_result_has_expired`.
