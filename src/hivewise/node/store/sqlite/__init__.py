"""The file beneath the store, and its faults."""
