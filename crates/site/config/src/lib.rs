//! A node's configuration. `node.toml` and its identity are its own. The map, the directory of
//! applications and the trusted CAs are the same everywhere, and change by signed [`Edition`]s.

pub mod admin_api;
mod amend;
mod approvals;
mod chains;
mod change;
mod delta;
mod directory;
mod edition;
mod editions;
mod files;
mod folder;
mod formats;
mod head;
mod index;
mod introduction;
mod loaded;
mod map;
mod mask;
mod order;
mod parts;
mod past;
mod piece;
mod remembered;
mod revocations;
mod sealed;
mod settings;
pub mod spread;
mod storage_key;
mod text;
mod tokens;
mod update;
mod vouched;
mod withdrawn;

pub use amend::amended;
pub use approvals::{Approvals, MAX_APPROVALS};
pub use change::{Refused, change, expecting, revoked_by, save_editions, setting_aside};
pub use delta::{Delta, DeltaBody, deltas_text};
pub use directory::{Application, FormerHome, directory_text, parse_directory};
pub use edition::{Change, Edition, FORMAT, SharedFile};
pub use editions::{ASIDE_FILE, DELTAS_FILE, EDITION_FILE, Editions, MAX_EDITIONS};
pub use folder::Folder;
pub use formats::Formats;
pub use head::Head;
pub use index::{AppIndex, Enrolment};
pub use introduction::Introduction;
pub use loaded::{Loaded, Witnessed};
pub use map::{MAP_FORMAT, MapLink, MapNode, MapStandby, NetworkMap, STANDBY_SUFFIX};
pub use mask::{MASK_FILE, SECOND_MASK_FILE, erase_masks_before, parse_mask, wrap_masks};
pub use order::{Act, Order, Terms};
pub use parts::{Part, Spool, Text};
pub use piece::{PIECE_BYTES, Piece, PieceText};
pub use remembered::remember_revocations;
pub use revocations::Revocations;
pub use settings::{DeviceSettings, NodeSettings, ServerLimits};
pub use storage_key::{StorageKey, StorageKeyFile};
pub use text::{Fingerprint, sha256_hex};
pub use update::{Revision, Update};
pub use vouched::Vouched;
pub use withdrawn::{Marks, Withdrawn, ca_role_name};

/// In a node's environment, `true` stands for `--crowded`.
pub const CROWDED_VARIABLE: &str = "KEYBRAID_CROWDED";
