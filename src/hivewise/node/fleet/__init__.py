"""The state of every box, gathered when an operator asks for it."""
