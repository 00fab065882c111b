# After a wide column was added, plain reads exceeded a gateway's memory

- **Found by** an independent test of the limits.
- **Symptom.** Four readers of 50,000 small records took a gateway of 256 MiB to 850 MiB, once the table had a new `fixed_binary(6144)` column.
- **Cause.** A result stream reserved twice the packed bytes, and encoded all of them before it sent a message. A null in an added column has no packed
  byte, but its full width in Arrow.
- **Fix.** It encodes until the messages are as large as the packed rows, and waits for the client before it goes on.
- **Cost.** The remaining rows are then copied once, because other streams may wait for the delivered buffers. For 10 million plain rows, the gateway's CPU time was 0.62–0.68 s
  before and 0.66–0.69 s after: three alternating runs on three cores, at a load average of 100.
- **Test.** `test_nulls_of_a_wide_added_column_arrive_in_pieces`.
