"""A question or a route at a hub: answer it, or pass it on."""
