# One JSON request blocked a gateway for seconds

- **Found by** an independent test of the guards and limits.
- **Symptom:** an action with an array of 170,000 objects stopped the gateway's event loop for 7 s.
- **Cause:** the depth was limited by a parser callback. With one, the parser scans the parent array
  after each object.
- **Fix:** a scan of the text checks the depth before a plain parse.
- **Cost:** none.
- **Test:** `tests/flight/json_request_test.cc`.
