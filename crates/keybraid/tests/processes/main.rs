//! Tests on real processes, sockets and files. They are one binary, so they link once.
//!
//! They wait generously for what must happen, and leave exact deadlines to the simulator.

mod applications;
mod apply;
mod approvals;
mod atomic;
mod audit;
mod balancer;
mod bundles;
mod busy_pair;
mod certificates;
mod checked_first;
mod clients;
mod collectors;
mod command_line;
mod conflicts;
mod daemon;
mod departures;
mod devices;
mod drills;
mod editions;
mod exit_codes;
mod gateway;
mod guarantees;
mod harness;
mod held_back;
mod history;
mod hosts;
mod hsm;
mod hybrid;
mod last_copies;
mod monitoring;
mod moves;
mod planning;
mod races;
mod recovery;
mod relay;
mod skip;
mod standbys;
mod topology;
mod trail_ends;
mod tunnel;
mod two_operators;
mod up;
mod upgrade;
mod voters;
