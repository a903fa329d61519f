"""Authenticated, encrypted links between two nodes."""
