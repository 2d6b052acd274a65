//! Each promise and recovery case as a short script, in virtual time.

mod crashes;
mod delivery;
mod erasure;
mod found;
mod net;
mod operations;
mod supply;
mod tampering;
