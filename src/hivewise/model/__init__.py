"""What one device knows: contexts, the posterior, confidence and publishing. No I/O."""
