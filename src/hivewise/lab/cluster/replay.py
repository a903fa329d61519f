"""Plays a world on a cluster, with a script beside it."""

from hivewise.lab.run.cluster.replay import replay

__all__ = ["replay"]
