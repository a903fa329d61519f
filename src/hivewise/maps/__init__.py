"""Built maps: the indexed file, how it is built, and how it travels."""
