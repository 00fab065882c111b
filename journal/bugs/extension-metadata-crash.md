# Extension type metadata crashed the gateway

- **Found by** an independent test of the guards and limits.
- **Symptom:** one upload's schema from a read-only token ended the process.
- **Cause:** Arrow's schema reader deserializes its registered extension types, with a recursive JSON
  parser and without type checks, before the gateway sees the schema.
- **Fix:** the walk of the IPC header renames the key `ARROW:extension:name`, so Arrow sees only storage
  types, which are all that the gateway used. Unregistering the types would need a list of their names
  for each Arrow version.
- **The same kind, found by reading:** validation whose time or memory the message's size did not bound.
  - Views that share bytes had their UTF-8 checked once each, in dictionaries and in an ignored pandas
    index. `string_view` is now read as `binary_view`, and checked in the conversion's bounded steps.
  - Columns could share buffers. A message whose buffers exceed its body is invalid.
  - Dictionaries inside or of nested types escaped the memory budget. They are invalid.
  - Large dictionaries are validated for each record batch. That now runs on a worker thread.
- **Cost:** an unnamed pandas index that is a categorical of intervals is refused instead of ignored.
  Speed not measured.
- **Tests:** `IpcHeaderTest` in `tests/flight/ipc_header_test.cc`, and the `upload_layouts` fuzz target.
