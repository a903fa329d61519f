"""A device's trips, model and controls, on disk."""
