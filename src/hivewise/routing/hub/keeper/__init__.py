"""A hub as the keeper of its zones: it ranks their experts, and asks them."""
