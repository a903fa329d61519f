"""The event loop, the sockets, and a node's start and end."""
