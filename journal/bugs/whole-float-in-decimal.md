# A whole float was saved as another decimal

- **Found by** an independent test of the clients.
- **Symptom.** The `float32` 4294967296 was saved in a decimal column as 4294967300.00, and in an integer column exactly.
- **Cause.** A float became a decimal by its shortest spelling, which above 2^24 or 2^53 pads with zeros.
- **Fix.** Such floats are printed with all their digits.
- **Cost.** The `float64` nearest to 1e23 is now 99999999999999991611392. A key that was saved from such a float by 0.2.0 is not found by
  the same float, and a session that is repeated across the upgrade sees other operations.
- **Test.** `ConversionTest.AWholeFloatBecomesTheSameDecimal`.
- **Superseded** by a stricter rule and its test; see [exact-input.md](../exact-input.md).
