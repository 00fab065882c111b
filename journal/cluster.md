# Why a cluster, and not an embedded library

## Problem

The user has 30 TB on 64 machines and 2 billion operations an hour: 556,000 per second, or 8,700 per
machine, with 469 GB on each before replication. The keys are merchant plus time, with Zipf merchants.

## Options

The single-node figures are from the measurements that preceded this project: 32M records of 128
bytes, 256 MiB, one copy, the `growth` mix.

| Option | `hdd` ops/s per node | Trouble |
|---|---|---|
| RocksDB per machine, a sorted MultiGet per batch | 2,900 | One seek per lookup. A third of the need. |
| RocksDB per machine, queries deferred a minute | 28,000 | Results are not exact per sequence number. |
| DuckDB per machine, deferred join | 17,100 | Native deletes ran out of memory. |
| A buffer tree library, sharded by the user | not built | Order across shards, replication and rebalancing become the user's problem. |
| One tree across the cluster | roofline 125,000 to 178,000 with two copies | A distributed system to get right. |

## Decision

One tree across the cluster. The gain over the peers comes from answering queries in sweeps, and
answering them late but exactly needs one global order of operations and a horizon that all shards
share. Range sharding alone also fails on this key: a queueing model of 1,000 nodes gave 3% of
perfect balance with Zipf merchants and splitting by size, so the system itself has to move load.
