"""A node while it serves others. Start at `role.Hub`."""
