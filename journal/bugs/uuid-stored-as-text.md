# A UUID or INTERVAL was stored as text without a conversion

- **Found by** an independent test of requests at their limits.
- **Symptom.** In a `string` column, such a Parquet value became its raw bytes if they were valid UTF-8. A delete by that UUID removed nothing.
- **Cause.** `submit` disregarded the logical type, and bytes convert to strings.
- **Fix.** A fixed-size binary column with a logical or extension type is refused for a `string` column. The protocol still takes an extension type as its storage, as documented.
- **Test.** `test_encoded_bytes_are_not_stored_as_text`.
