"""One file for each bug, named after its ID."""
