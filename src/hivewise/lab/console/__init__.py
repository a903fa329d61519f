"""A web page that shows a lab cluster at work, and lets its reader ask it and break it."""

from hivewise.lab.console.server import serve

__all__ = ["serve"]
