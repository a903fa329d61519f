"""Links to neighbours, requests and replies, and load."""
