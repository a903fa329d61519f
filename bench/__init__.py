"""Benchmarks and rival designs. Run them from the root of the repository."""
