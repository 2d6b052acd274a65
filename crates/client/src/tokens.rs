//! The `Idempotency-Key` of each collection that has yet to return its keys.
//!
//! A node that takes a reply for read gives those keys again only to the same token. So a collection that failed
//! or was cancelled must be repeated under its first. A token is never derived from the IDs, and is lent again
//! only for IDs that it has yet to return, or a replayed ID would get its key too.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use uuid::Uuid;

/// Past this, the oldest is forgotten.
const MAX_KEPT: usize = 4096;

/// A master, and IDs.
type Collection = (String, Vec<Uuid>);

#[derive(Default)]
pub(crate) struct Tokens(Mutex<VecDeque<(Collection, Uuid)>>);

impl Tokens {
    pub fn lend(self: &Arc<Self>, master: &str, ids: &[Uuid]) -> Loan {
        let mut kept = self.kept();
        let has_all = |(of, owed): &Collection| of == master && ids.iter().all(|id| owed.contains(id));
        let closest = (0..kept.len()).filter(|at| has_all(&kept[*at].0)).min_by_key(|at| kept[*at].0.1.len());
        let ((master, mut rest), token) = closest
            .and_then(|at| kept.remove(at))
            .unwrap_or_else(|| ((master.into(), Vec::new()), Uuid::new_v4()));
        rest.retain(|id| !ids.contains(id));
        kept.extend((!rest.is_empty()).then(|| ((master.clone(), rest), token)));
        Loan { tokens: self.clone(), collection: Some((master, ids.to_vec())), token }
    }

    fn kept(&self) -> MutexGuard<'_, VecDeque<(Collection, Uuid)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Dropping it keeps the token for the next try.
pub(crate) struct Loan {
    tokens: Arc<Tokens>,
    collection: Option<Collection>,
    pub token: Uuid,
}

impl Loan {
    /// The caller has its keys.
    pub fn spend(mut self) {
        let Some((master, returned)) = self.collection.take() else { return };
        self.tokens.kept().retain_mut(|((of, owed), _)| {
            owed.retain(|id| *of != master || !returned.contains(id));
            !owed.is_empty()
        });
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let mut kept = self.tokens.kept();
        kept.extend(self.collection.take().map(|collection| (collection, self.token)));
        if kept.len() > MAX_KEPT {
            kept.pop_front();
        }
    }
}
