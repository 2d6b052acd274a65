//! How often each application's name has been revoked. A name can be enrolled again, so its keys belong to
//! the holder that it had at one count, and are dead at any higher one.

use std::collections::BTreeMap;

use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// Only the names that ever were. A name that is missing says nothing more than that. Copies share all that
/// they have in common.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Revocations {
    pub counts: Counts,
    /// Those that have not been enrolled again. Each has its next holder's count already.
    #[serde(skip)]
    pub vacant: RedBlackTreeSetSync<SmolStr>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, derive_more::Deref)]
#[serde(transparent)]
pub struct Counts(RedBlackTreeMapSync<SmolStr, u32>);

impl Counts {
    pub fn insert(&mut self, name: SmolStr, count: u32) {
        self.0.insert_mut(name, count);
    }

    pub fn extend(&mut self, counts: impl IntoIterator<Item = (SmolStr, u32)>) {
        counts.into_iter().for_each(|(name, count)| self.insert(name, count));
    }
}

impl FromIterator<(SmolStr, u32)> for Counts {
    fn from_iter<All: IntoIterator<Item = (SmolStr, u32)>>(counts: All) -> Self {
        Self(counts.into_iter().collect())
    }
}

impl<const N: usize> From<[(SmolStr, u32); N]> for Counts {
    fn from(counts: [(SmolStr, u32); N]) -> Self {
        counts.into_iter().collect()
    }
}

impl From<BTreeMap<SmolStr, u32>> for Revocations {
    fn from(counts: BTreeMap<SmolStr, u32>) -> Self {
        Self { counts: counts.into_iter().collect(), ..Self::default() }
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
