"""What each interface costs, in this release and in others."""
