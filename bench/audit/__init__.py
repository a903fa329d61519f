"""A check of the promises from outside, which shares no code with the lab's checker."""
