//! A node's three configuration files. Only the first is its own: every node has the same map and
//! directory, and nodes on one machine may share those files.

mod directory;
mod map;
mod settings;

pub use directory::{Application, directory_text, parse_directory};
pub use map::{MapLink, MapNode, NetworkMap};
pub use settings::{DeviceSettings, NodeSettings, ServerLimits};

/// The SHA-256 of a certificate's DER, in lower-case hex.
pub type Fingerprint = String;

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn without_bom(text: &str) -> &str {
    text.strip_prefix('\u{feff}').unwrap_or(text)
}
