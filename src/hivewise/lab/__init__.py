"""Worlds, clusters, the simulator and the checker. Only the CLI imports this."""
