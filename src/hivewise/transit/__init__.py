"""From an agency's GTFS and its vehicles' positions to observations, and on to arrivals."""
