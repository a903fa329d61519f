"""How a question finds its expert. No I/O: start reading at `peer.py`."""
