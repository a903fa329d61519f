"""The stored observations, and their roads."""
