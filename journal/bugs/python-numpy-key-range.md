# `key_range` refused NumPy's integers

- **Found by** an independent test of the clients.
- **Symptom.** `InvalidInputError` for a bound that was taken from an array or a data frame.
- **Cause.** They are not instances of `int`.
- **Fix.** Any `numbers.Integral` is accepted, at no cost.
- **Test.** `test_key_range_accepts_numpy_integers`.
