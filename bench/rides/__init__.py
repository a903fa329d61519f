"""GPS traces: how well they are matched, and how well they predict other rides."""
