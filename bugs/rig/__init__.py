"""Real networks on loopback, for the scripts to drive."""
