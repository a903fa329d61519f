"""Hivewise: questions routed to the device that can answer them most confidently."""
