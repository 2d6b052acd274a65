//! How often each application's name has been revoked. A name can be enrolled again, so its keys belong to
//! the holder that it had at one count, and are dead at any higher one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// Only the names that ever were. A name that is missing says nothing more than that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations(pub BTreeMap<SmolStr, u32>);

impl Revocations {
    pub fn of(&self, master: &str, slave: &str) -> [u32; 2] {
        [master, slave].map(|name| self.0.get(name).copied().unwrap_or(0))
    }

    /// Whether either of the pair has been revoked since it had these counts.
    pub fn since(&self, master: &str, slave: &str, then: [u32; 2]) -> bool {
        self.of(master, slave).into_iter().zip(then).any(|(now, then)| now > then)
    }
}
