"""The benchmark harnesses. See docs/internals/benchmarks.md."""
