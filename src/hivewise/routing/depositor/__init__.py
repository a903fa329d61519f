"""A device's own records, until they have a receipt."""
