"""Finds the roads that a trace of GPS fixes, or a planned line, follows. It does no I/O."""
