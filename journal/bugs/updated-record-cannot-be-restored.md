# An export with an updated record cannot be restored

- **Symptom.** After an `update` of a record of nearly 1 MiB, `submit` refused the table's export. `add-column` had the same effect, with any fixed-width type.
- **Cause.** The records that an insert accepted were not closed under `update` and `add-column`, which do not know a record's size.
- **Rejected.** A higher limit moves the problem. An exemption for restores needs a flag in the protocol, lets repeated restores and updates grow a record without bound,
  and does not help a program that reads a record and inserts it again.
- **Fix.** A value that an `update` could have assigned does not count. The n-th column of bytes never had a larger share than 64 KiB / n, whatever was added later,
  so the rule needs no history, and holds for a table that is created from a manifest. The shares of 1,023 columns add up to 481 KiB, which the stored
  formats already allowed. Only rows above 1 MiB are examined.
- **Left.** A null in an added `fixed_binary` column above its share takes its full width in a restored table, which can exceed what the formats allow. It still counts.
- **Tests.** `tests/cluster/test_record_size.py`.
