//! Each promise and recovery case as a short script, in virtual time.

mod copies;
mod crashes;
mod delivery;
mod detours;
mod erasure;
mod far_news;
mod found;
mod frozen;
mod hostile;
mod leases;
mod lies;
mod moves;
mod net;
mod one_voice;
mod operations;
mod restoring;
mod rosters;
mod single_faults;
mod sleepers;
mod standbys;
mod starving;
mod supply;
mod tampering;
mod trail;
mod voters;
mod witnesses;
