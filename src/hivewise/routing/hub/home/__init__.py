"""A hub as the home of its phones: it advises them, and delivers their offers."""
