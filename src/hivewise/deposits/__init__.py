"""The router that answers for phones that are asleep. `peer.py` is the place to start."""
