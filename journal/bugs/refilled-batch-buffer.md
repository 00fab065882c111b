# A generator that refilled one buffer lost rows

**Found.** By an independent test of the clients. `submit_many` saved 8,000 of 20,000 keys from a generator
that wrote each batch into the same NumPy array.

**Cause.** Arrow wraps the array without a copy, and the client resumed the generator while the batch was in
flight.

**Fix.** A table or record batch from an iterable other than a list or tuple is copied before the next one is
read. With `max_in_flight=1` the generator is resumed only after the acknowledgement, so nothing is copied.
`sort` and `open_sort` copy the record batches of a reader, which they collect.

**Cost.** One copy of each such batch, and its memory until the acknowledgement. Not measured.

**Test.** `test_generator_may_refill_its_buffer`.
