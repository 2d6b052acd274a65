//! Sets up, starts and changes a Keybraid network.
//!
//! A network's whole configuration is one directory ([`Layout`]), with a self-contained bundle for
//! each node and link simulator. A [`Deployment`] creates and edits that directory. A [`Cluster`]
//! runs its bundles on this machine, or they are copied to other machines. Either way, an
//! [`Operator`] talks to the running processes and brings them into line with the directory.

pub mod backup;
mod cluster;
mod cluster_file;
mod delivery;
mod departures;
mod deployment;
mod differences;
mod drift;
mod entry;
mod files;
mod host;
mod inventory;
pub mod kubernetes;
mod layout;
mod load_kit;
mod lookup;
mod measure;
mod moving;
mod operator;
mod orders;
mod ports;
mod process;
mod proposal;
mod pull;
mod race;
mod recoveries;
mod roles;
mod sample;
mod signed;
mod silence;
mod snapshot;
mod survey;
mod sync;
mod tokens;
mod transaction;
mod unknown_editions;
mod urgent;

pub use cluster::Cluster;
pub use cluster_file::{AppEntry, ClusterFile, NodeEntry, SimulatorEntry};
pub use departures::Departures;
pub use deployment::guarantees::guarantee_report;
pub use deployment::{Deployment, Issuer, OpenStay, Options, Renewal, Staged, Standing};
pub use differences::Difference;
pub use drift::{check_folder, drift};
pub use host::Host;
pub use inventory::Placement;
pub use layout::{Bundle, IdentityFiles, Layout};
pub use load_kit::LoadKit;
pub use measure::{Measured, measure};
pub use moving::Finding;
pub use operator::{Begun, NODES_AT_ONCE, Operator};
pub use orders::check_may_thaw;
pub use process::{die_with_parent, take_turns};
pub use proposal::Proposal;
pub use pull::{Pulled, Verdict, adopt_edition, changes_beyond, pull, stage_approved};
pub use survey::Survey;
pub use transaction::Unfinished;
pub use urgent::{SavedAhead, revoke_ahead};
