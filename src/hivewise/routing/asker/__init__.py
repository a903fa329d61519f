"""A node's own questions."""
