"""A world played on real processes. Start at `cluster.Cluster`.

Node processes import this package, so it imports nothing itself.
"""
