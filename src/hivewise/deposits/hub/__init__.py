"""A node while it is a hub. `role.py` lists its parts."""
