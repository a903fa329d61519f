"""A node while it is no hub."""
