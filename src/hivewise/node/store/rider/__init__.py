"""The rider's controls."""
