//! Each promise and recovery case as a short script, in virtual time.

mod crashes;
mod delivery;
mod erasure;
mod found;
mod hostile;
mod net;
mod operations;
mod supply;
mod tampering;
mod witnesses;
