"""Building, comparing and reading maps."""
