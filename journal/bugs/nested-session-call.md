# A nested call of a Python session was acknowledged but never sent

**Found.** By an independent test of the clients. `session.submit` inside `on_acknowledgement` returned 20
acknowledgements, and its table held 1 row.

**Cause.** The pending uploads belong to the session, so the nested call took the acknowledgement of the outer
call's next batch.

**Fix.** A session runs one call at a time. A nested or concurrent call raises `BuftreeError` before it sends
anything.

**Cost.** None.

**Test.** `test_nested_session_call_is_an_error`.
