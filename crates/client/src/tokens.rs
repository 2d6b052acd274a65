//! The `Idempotency-Key` of each collection that has yet to return its keys.
//!
//! A node that takes a reply for read gives those keys again only to the same token. So a collection that failed
//! or was cancelled must be repeated under its first. A token is never derived from the IDs, and serves one call
//! at a time, or a replayed ID would get its key too.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use uuid::Uuid;

/// Past this, the oldest is forgotten.
const MAX_KEPT: usize = 4096;

/// A master, and the IDs in order.
type Collection = (String, Vec<Uuid>);

#[derive(Default)]
pub(crate) struct Tokens(Mutex<VecDeque<(Collection, Uuid)>>);

impl Tokens {
    pub fn lend(&self, master: &str, ids: &[Uuid]) -> Loan<'_> {
        let (collection, mut kept) = ((master.to_owned(), ids.to_vec()), self.kept());
        let earlier = kept.iter().position(|(other, _)| *other == collection).and_then(|at| kept.remove(at));
        let token = earlier.map_or_else(Uuid::new_v4, |(_, token)| token);
        Loan { tokens: self, collection: Some(collection), token }
    }

    fn kept(&self) -> MutexGuard<'_, VecDeque<(Collection, Uuid)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Dropping it keeps the token for the next try.
pub(crate) struct Loan<'a> {
    tokens: &'a Tokens,
    collection: Option<Collection>,
    pub token: Uuid,
}

impl Loan<'_> {
    /// The caller has its keys.
    pub fn spend(mut self) {
        self.collection = None;
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        let mut kept = self.tokens.kept();
        kept.extend(self.collection.take().map(|collection| (collection, self.token)));
        if kept.len() > MAX_KEPT {
            kept.pop_front();
        }
    }
}
