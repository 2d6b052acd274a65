//! A node on two machines.
