"""Stores of earlier formats."""
