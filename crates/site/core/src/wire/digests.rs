//! Says which tokens some deeds have, in a fortieth of their size or less.
//!
//! A node that has the digests of all the deeds that it lacks knows most tokens to be new, long before it has those deeds.
//! Two tokens may share a digest, and the new one then waits as a retry does.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::RetryToken;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TokenDigests(BTreeSet<[u8; 4]>);

impl TokenDigests {
    pub(crate) fn insert(&mut self, token: &RetryToken) {
        self.0.insert(digest(token));
    }

    pub(crate) fn add(&mut self, more: Self) {
        self.0.extend(more.0);
    }

    pub(crate) fn may_have(&self, token: &RetryToken) -> bool {
        self.0.contains(&digest(token))
    }
}

/// A token is a hash already.
fn digest(token: &RetryToken) -> [u8; 4] {
    std::array::from_fn(|place| token.iter().skip(place).step_by(4).fold(0, |sum, byte| sum ^ byte))
}
