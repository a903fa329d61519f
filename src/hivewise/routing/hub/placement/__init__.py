"""Which hubs keep a zone, and the way to each."""
