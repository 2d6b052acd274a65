//! What must stay the same for a master, although the core has forgotten it or a setting has changed. Every holder's book
//! has it, so it outlives a move or a lost disk.

use std::collections::HashMap;
use std::sync::Mutex;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use uuid::{Builder, Uuid, Version};

use crate::book::{Change, Row};
use crate::peer::Peer;
use crate::planted::{self, Bug};
use crate::{Failure, Gateway, Route, lock};

/// A master's `Idempotency-Key`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Token {
    pub digest: [u8; 16],
    /// The lifetime of its keys.
    pub keep_s: u32,
}

/// How a pair's IDs are shown to the peer and to its master.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Label {
    is_version_4: bool,
}

/// Those that are known to be stored, by their rows' names.
#[derive(Default)]
pub struct Labels(Mutex<HashMap<Uuid, Label>>);

impl Label {
    pub fn of(self, id: Uuid) -> Uuid {
        match self.is_version_4 {
            true => Builder::from_u128(id.as_u128()).with_version(Version::Random).into_uuid(),
            false => id,
        }
    }
}

impl Gateway {
    /// The core finishes an exported key after a minute, and then takes its token for new. Fails with
    /// [`Failure::NotFound`] if the token has had other keys.
    pub(crate) async fn bind_token(&self, route: &Route, token: Token, first: Uuid) -> Result<(), Failure> {
        let standing = self.bind(route, name(route, &token.digest), first, token.keep_s).await?;
        standing
            .iter()
            .all(|row| row.pad == Some(first) || planted::has(Bug::ForgetToken))
            .then_some(())
            .ok_or(Failure::NotFound)
    }

    pub(crate) fn label(&self, route: &Route, peer: &Peer) -> Label {
        let stored = lock(&self.state.labels.0).get(&name(route, b"label")).copied();
        stored.unwrap_or(Label { is_version_4: peer.settings.version_4_ids })
    }

    /// Before a master gets a key with this label. Another than its earlier keys had could make its IDs fall.
    pub(crate) async fn bind_label(&self, route: &Route, label: Label) -> Result<(), Failure> {
        let (id, labels) = (name(route, b"label"), &self.state.labels.0);
        if !lock(labels).contains_key(&id) {
            let rows = self.bind(route, id, label.of(Uuid::nil()), u32::MAX).await?;
            // If the books differ, the higher IDs may have been given out.
            let stored = Label { is_version_4: rows.iter().all(|row| row.pad != Some(Uuid::nil())) };
            if stored != label {
                let is_on = stored.is_version_4;
                tracing::warn!(
                    "{:?} has had keys with version_4_ids = {is_on}, so it keeps that",
                    route.pair
                );
            }
            lock(labels).insert(id, stored);
        }
        (lock(labels)[&id] == label).then_some(()).ok_or(Failure::UNSURE)
    }

    /// Returns the rows that stand. A book that has caught up needs no second opinion.
    async fn bind(&self, route: &Route, id: Uuid, pad: Uuid, keep_s: u32) -> Result<Vec<Row>, Failure> {
        let (change, has_caught_up) = (Change::Bind { id, pad, keep_s }, self.has_caught_up(route));
        let own = self.state.book.apply(route, change.clone(), has_caught_up);
        match tokio::join!(own, self.ask_enough(route, change)) {
            (own, Ok((others, _))) => Ok([own?, others].concat()),
            (own, Err(_)) if has_caught_up => own,
            (_, Err(failure)) => Err(failure),
        }
    }
}

/// A name's next holder begins afresh.
fn name(route: &Route, what: &[u8]) -> Uuid {
    let counts = route.revoked.map(u32::to_le_bytes).concat();
    let digest = Sha256::new().chain_update(counts).chain_update(what).finalize();
    Uuid::from_bytes(*digest.first_chunk().expect("a digest is longer"))
}
