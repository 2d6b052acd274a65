//! A node's configuration. `node.toml` and its identity are its own. The map, the directory of
//! applications and the trusted CAs are the same everywhere, and change by signed [`Edition`]s.

pub mod admin_api;
mod change;
mod directory;
mod edition;
mod editions;
mod files;
mod folder;
mod index;
mod introduction;
mod loaded;
mod map;
mod revocations;
mod sealed;
mod settings;
mod text;
mod update;
mod withdrawn;

pub use change::{Refused, change, revoked_by, save_editions};
pub use directory::{Application, FormerHome, directory_text, parse_directory};
pub use edition::{Change, Edition, FORMAT, SharedFile};
pub use editions::{ASIDE_FILE, EDITION_FILE, Editions};
pub use folder::Folder;
pub use index::{DirectoryIndex, Enrolment};
pub use introduction::Introduction;
pub use loaded::Loaded;
pub use map::{MAP_FORMAT, MapLink, MapNode, MapStandby, NetworkMap, STANDBY_SUFFIX};
pub use revocations::Revocations;
pub use settings::{DeviceSettings, NodeSettings, ServerLimits};
pub use text::{Fingerprint, sha256_hex};
pub use update::{Revision, Update};
pub use withdrawn::{Marks, Withdrawn, grant_name};

/// In a node's environment, `true` stands for `--crowded`.
pub const CROWDED_VARIABLE: &str = "KEYBRAID_CROWDED";
