"""How to run a cluster."""

from hivewise.lab.run.options import ClusterError, Options

__all__ = ["ClusterError", "Options"]
