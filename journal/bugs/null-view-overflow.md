# A null `string_view` slot overflowed the gateway's heap

- **Found by** an independent test of the guards and limits.
- **Symptom:** one batch of lookups from a read-only token wrote the client's bytes beyond a heap buffer.
- **Cause:** Arrow's cast from views sizes its output by the lengths of all views. Those of null slots
  are arbitrary, may be negative, and pass validation.
- **Fix:** `CastByteStrings` copies the valid views itself. The command line's reader of Arrow IPC files
  had the same cast, and uses it too. No other layout's conversion reads a null slot's length or index.
- **Cost:** not measured; the copy is the one that the cast made.
- **Tests:** `PlainLayoutTest.IgnoresTheViewsOfNullSlots`. The `upload_layouts` fuzz target has a seed
  for each type, plain and as a dictionary with a delta.
