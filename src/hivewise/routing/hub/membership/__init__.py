"""Who the hubs are, where they are, and which of them this one can reach."""
