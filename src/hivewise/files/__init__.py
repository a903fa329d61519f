"""Reading the files that people hand to Hivewise."""
