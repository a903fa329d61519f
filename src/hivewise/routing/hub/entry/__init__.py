"""A hub's phones, their deposits and their receipts."""
