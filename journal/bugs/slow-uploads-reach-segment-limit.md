# Valid batches reached the limits of segments and of a command

- **Found by** reading.

## Slow uploads

- **Symptom.** Beside dozens of slow uploads, a batch of over 300 MB could be refused for its 20,000 segments.
- **Cause.** An upload that yields its encoder keeps its rows only if the memory for paused rows has room, and otherwise cuts a segment from 32 KiB on.
  Every upload had the same claim to that memory, although only a large batch needs large segments.
- **Fix.** From its 1,024th segment on, an upload whose segments are small waits between two messages for a reservation, in order. Its size starts at 64 KiB and doubles with each
  1,024 segments, up to a quarter of that memory. Further rows stay at the client meanwhile. A reservation that others wait for ends after 5 s, as paused rows do.
- **What remains.** With a gateway of 256 MiB a reservation has at most 2 MiB, and at worst a small segment follows each large one, and updates and queries are cut apart.
  By calculation that allows at least 9 GiB, not 80. `SegmentsOfASlowUploadGrowBeyondItsShareOfTheMemory` shows that bound, and is expected to fail.
- **Not chosen.** Enough memory for every upload is 4 MiB times the 2,048 calls. Merging stored segments would read and write them again.
- **Cost.** Beyond about 1 GB each, four slow uploads of a gateway receive at a time.
- **A gap in that fix,** from a review of its test, which called the pipeline directly. The reservation followed each message, when a slow upload still has its encoder, and so was skipped. It now precedes the next one.
- **Tests.** `SegmentsOfALargeSlowUploadGrowWithTheirNumber`, and `SmallGatewayTest` through Flight. They replace the expected failure of `DozensOfSlowUploads*`, which expected 6 MB of rows to stay in 2 MiB.

## Parity

- **Symptom.** With `--log-data-fragments`, a batch of about 15,000 segments or more was uploaded, and then refused with "the request takes N bytes".
- **Cause.** The record of a segment takes up to 28 bytes with copies, and 35 to 64 with fragments. A command had at most 512 KiB, which even 20,000 copied segments of an atomic batch could exceed.
- **Fix.** A command may take the 704 KiB that all proposed commands of an entry could take before, and then waits for an entry with room. Segments from the 3,073rd on are written as copies.
- **Cost.** The part of a batch beyond about 12 GiB does not save the bytes of parity.
- **Test.** `BatchWithTheMostSegmentsIsCommitted`.
