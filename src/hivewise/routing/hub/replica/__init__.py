"""How a keeper's tables become whole, and stay so."""
