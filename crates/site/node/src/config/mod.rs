//! A node's three configuration files. Only the first is its own: every node has the same map and
//! directory, and nodes on one machine may share those files.

mod directory;
mod index;
mod loaded;
mod map;
mod replace;
mod settings;

pub use directory::{Application, directory_text, parse_directory};
pub use index::{DirectoryIndex, Enrolment};
pub(crate) use loaded::Current;
pub use loaded::Loaded;
pub use map::{MapLink, MapNode, NetworkMap};
pub(crate) use replace::finish_replacing;
pub use replace::replace_files;
pub use settings::{DeviceSettings, NodeSettings, ServerLimits};
use sha2::{Digest, Sha256};

/// The SHA-256 of a certificate's DER, in lower-case hex.
pub type Fingerprint = String;

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// How a [`Revision`](crate::admin_api::Revision) names the contents of a file.
pub fn sha256_hex(text: &str) -> String {
    hex::encode(Sha256::digest(text))
}

fn without_bom(text: &str) -> &str {
    text.strip_prefix('\u{feff}').unwrap_or(text)
}
