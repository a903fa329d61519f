"""A question at its keeper."""
