"""A keeper's records, in memory and on disk."""
