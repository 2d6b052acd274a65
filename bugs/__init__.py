"""Runs the scripts that show known bugs. See README.md."""
