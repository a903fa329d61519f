"""The textbook scheme: climb per-neighbour estimates of confidence on a scale-free overlay."""
