# An export with an enumeration in `key_range` was empty

**Found.** By an independent test of histories. A member of a `(str, Enum)` class selected the key
`Country.GERMANY` instead of `DE`.

**Cause.** The bound was formatted with `str`, which calls the subclass.

**Fix.** Strings and integers are formatted by their base classes.

**Cost.** None.

**Test.** `test_key_range_takes_the_values_of_enumerations`.
