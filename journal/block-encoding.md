# Block encoding

This is version 1 of the format. [columnar-blocks.md](columnar-blocks.md) continues it.

## Problem

On a capped disk, stored bytes set the throughput of flushes, merges and sweeps alike. Each record
is also encoded about three times and decoded about six times per copy, so the codec must cost tens
of nanoseconds per record. The tree does not know schemas.

## Options

Benchmark records (16-byte entry header, 28-byte key, 106-byte value) in blocks of 64 KiB, on one
core of a shared AMD EPYC machine. Each cell is bytes per record and compression time per record.
The times of the two transposed variants leave out the transposition.

| Codec | 40,000 records with stamps | 1M records with stamps | leaves of a 16M-record table |
|---|---|---|---|
| LZ4 by row | 94.8 B, 271 ns | 86.0 B, 271 ns | 77.1 B, 226 ns |
| transposed, LZ4 | 77.2 B, 122 ns | 68.9 B, 116 ns | 58.9 B, 87 ns |
| transposed, Zstandard 1 | 72.5 B, 300 ns | 65.8 B, 296 ns | 57.0 B, 238 ns |
| **byte planes with shared masks** | 66.3 B, 51 ns | 59.5 B, 57 ns | 52.1 B, 39 ns |

Byte planes decode in 27 to 48 ns per record, of which the keys take 13 to 23 ns. The leaves of a
64M-record table take 50.5 B per record. The entropy is about 47 B.

| Block size | 16 KiB | 32 KiB | 64 KiB | 128 KiB |
|---|---|---|---|---|
| leaf bytes per record | 54.4 | 52.9 | 52.1 | 51.8 |

## Decision

Byte planes. Each plane is bit-packed above its minimum. About 45 planes change only when the
merchant does, and a change mask for each would cost 45 bits per record, so planes that change
together share one mask. That needs no schema. General compressors have to describe every run of
every plane separately, which is why they lose on size as well as on time.

Text does not line up in planes. If a section's strings differ in length, or planes save less than
28%, the encoder also tries Zstandard by row and keeps the smaller result. Such blocks cost up to two
Zstandard passes, so only a few blocks of each run make the comparison; see [cpu.md](cpu.md).

Leaves use 64 KiB blocks where seeks are expensive, and 32 KiB elsewhere. Other runs use 16 KiB,
because a merge holds one decoded block for each of 150 runs, out of the memory for its reads.

## Not tried

- Entropy coding of planes, and differences between sorted keys: at most 3.5 B per record remain.
- Decoding single rows. In the flood a sweep returns rows from nearly every block that it reads.
