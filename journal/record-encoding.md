# Record encoding

## Problem

The cluster has 2 µs of CPU per operation. Every operation is converted from Arrow, sorted and
compressed at a gateway, and the flood returns 1.3 rows per operation. The targets were 300 ns per
row in and 80 ns per row out. [docs/internals/formats.md](../docs/internals/formats.md) has the formats.

## Decisions

- **Bytewise keys.** Nodes then need no schema. Fixed-width columns have no overhead. Strings escape
  `00` and `01` and end with one byte; the common `00 00` terminator would cost two.
- **Fixed-width values first, with nulls as zeros.** Byte j of every value then belongs to one
  column, which the block codec's byte planes rely on. Equal records also get equal bytes, so the
  retry digest does not depend on what a client left under its nulls.
- **One column at a time, 2,048 rows per step.** The type dispatch is per column, and a step's output
  stays in the L2 cache. A step is shortened by an upper bound on its output, because a dictionary or
  views can make a 4 MiB message expand without limit.
- **Arrow's checked casts, then a cast back.** A checked cast alone accepts float64 to float32 and
  timestamp to date32 with loss. Arrow's text parsers read `0xFF` as the int8 -1 and do not detect
  timestamp overflow, so text goes through `std::from_chars` and exact digit arithmetic. Errors find
  their row by bisection, so the valid case pays nothing for them.

## Measurements

CPU time of one thread in ns per row, as the median (minimum) of 31 passes over 100,000 rows with
3 key and 14 value columns and Zipf merchants. The machine, a 32-core AMD EPYC VM, was running
builds, with a load average of 20 to 40, so repeated runs differ by up to 50%.

| Stage | `steady` mix | Inserts only |
|---|---|---|
| Validate the Arrow layout | 6 (5) | 5 (5) |
| Convert, check, encode, digest | 147 (124) | 103 (92) |
| Sort and compress, with the first radix sort | 187 (155) | 221 (205) |
| Decode a segment | 38 (32) | 48 (39) |
| Results to Arrow IPC, 1,000 open batches | 93 (68) | 105 (78) |
| Segment bytes per row | 34.6 | 57.7 |

The mix encodes more slowly than plain inserts although it writes fewer bytes. Its value columns
have unpredictable nulls, and its 1% of ranges are encoded row by row; the two were not separated.

### The sort

| Sort | `steady` mix | Inserts only |
|---|---|---|
| `std::sort` on entries (one run) | 385 | 335 |
| Radix on 8-byte words; ties compare whole keys | 57, 50, 37 | 132, 148, 103 |
| Radix; ties load the next word; one prefetched pass | 43, 32, 31 | 67, 39, 49 |

The last two rows are medians of three alternating runs. The first radix sort made four passes over
a segment that does not fit the L2 cache, and Zipf merchants gave many small groups with equal first
words, each costing a quadratic number of `memcmp` calls. Both were changed together, as were the
radix (12 to 14 bits) and the insertion sort threshold (24 to 16).

## Remaining gap

Adding the stages with the final sort gives about 310 ns per row in for the mix and 250 for inserts,
and 95 out. A row of 150 bytes could be copied in about 10 ns, so none of this is at the memory
roofline. Untried: a branch-free path for nullable columns, hashing with an inlined AVX2 XXH3, and
passing sorted pointers to the block codec instead of a gathered copy.
