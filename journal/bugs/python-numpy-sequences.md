# NumPy integers failed or hung as sequence numbers

**Found.** By independent tests of the clients and of histories. `read_result` raised `TypeError`, and
`subscribe` hung that result and all later ones.

**Cause.** `json.dumps` refuses them, which ended the subscribing thread.

**Fix.** Requests accept anything with `__index__`, and `subscribe` converts its argument in the caller's
thread.

**Cost.** None.

**Test.** `test_sequences_may_be_many_numpy_integers`.
