"""A node while it is a phone: its homes, its questions and its offers."""
