"""One real device: event loop, store, local API, config and metrics."""
