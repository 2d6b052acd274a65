"""Tidewater with a machine for each process, timed beside those machines' bare limits. See ../where-the-time-goes.md."""
