"""Comparisons of buftree with RocksDB and with its own versions. See docs/internals/benchmarks.md."""
