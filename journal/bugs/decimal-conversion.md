# Two conversions changed a decimal

Found by independent tests of the clients and of the gateway's guards.

| Input | Stored | Cause | Fix |
|---|---|---|---|
| The decimal 123456790 in a `float32` column | 123456792 | The check compared the float's shortest spelling, 1.2345679e8 | The float is printed with the decimal's scale, unless its integer part has at most 6 digits (15 for `float64`) |
| The `decimal128` -2^127 | 0 | Arrow's precision check takes the absolute value, which overflows | The lowest integer of each decimal width is refused |

Requiring the float to equal the decimal exactly was rejected: it refuses 19.99. Always printing with the
scale refuses 0.1 in Spark's default `decimal(38,18)`.

**Cost.** One more pass over each decimal column in the gateway; not measured.

**Test.** `ConversionTest.ADecimalBecomesOnlyAFloatWithItsDigits` and `RejectsTheLowestIntegerAsADecimal`.
