//! How often each application's name has been revoked. A name can be enrolled again, so its keys belong to
//! the holder that it had at one count, and are dead at any higher one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// Only the names that ever were. A name that is missing says nothing more than that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Revocations {
    pub counts: BTreeMap<SmolStr, u32>,
    /// Those that have not been enrolled again. Each has its next holder's count already.
    #[serde(skip)]
    pub vacant: BTreeSet<SmolStr>,
}

impl From<BTreeMap<SmolStr, u32>> for Revocations {
    fn from(counts: BTreeMap<SmolStr, u32>) -> Self {
        Self { counts, vacant: BTreeSet::new() }
    }
}

impl Revocations {
    /// The counts at which each name last had a holder.
    pub fn of_last_holders(&self) -> Self {
        let last = |name, count: u32| count.saturating_sub(self.vacant.contains(name).into());
        BTreeMap::from_iter(self.counts.iter().map(|(name, count)| (name.clone(), last(name, *count)))).into()
    }

    pub fn of(&self, master: &str, slave: &str) -> [u32; 2] {
        [master, slave].map(|name| self.counts.get(name).copied().unwrap_or(0))
    }

    /// Whether either of the pair has been revoked since it had these counts.
    pub fn since(&self, master: &str, slave: &str, then: [u32; 2]) -> bool {
        self.of(master, slave).into_iter().zip(then).any(|(now, then)| now > then)
    }
}
