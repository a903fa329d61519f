"""The model, as a cache of the observations."""
