"""A generated continent on many hosts, with a kill every second and a stream of changes. See ../continent.md."""
