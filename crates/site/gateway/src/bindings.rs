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
use crate::{Failure, Gateway, Pair, Route, lock};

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
pub struct Labels(Mutex<HashMap<(Pair, Uuid), Label>>);

impl Label {
    /// If the books differ, the higher IDs may have been given out.
    fn stored_in(rows: &[Row]) -> Self {
        Self { is_version_4: rows.iter().all(|row| row.pad != Some(Uuid::nil())) }
    }

    pub fn other(self) -> Self {
        Self { is_version_4: !self.is_version_4 }
    }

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

    /// The one that the books have for the pair, or else the peer's.
    pub(crate) async fn label(&self, route: &Route, peer: &Peer) -> Result<Label, Failure> {
        let (id, set) = (name(route, b"label"), Label { is_version_4: peer.settings.version_4_ids });
        if let Some(label) = lock(&self.state.labels.0).get(&(route.pair.clone(), id)) {
            return Ok(*label);
        }
        let rows = self.recall(route, vec![id]).await?;
        let label = if rows.is_empty() { set } else { Label::stored_in(&rows) };
        if label != set {
            let is_on = label.is_version_4;
            tracing::warn!("{:?} has had keys with version_4_ids = {is_on}, so it keeps that", route.pair);
        }
        Ok(label)
    }

    /// Before a master gets a key with this label. Another than its earlier keys had could make its IDs fall.
    pub(crate) async fn bind_label(&self, route: &Route, label: Label) -> Result<(), Failure> {
        let (id, labels) = (name(route, b"label"), &self.state.labels.0);
        let key = (route.pair.clone(), id);
        if !lock(labels).contains_key(&key) {
            let rows = self.bind(route, id, label.of(Uuid::nil()), u32::MAX).await?;
            lock(labels).insert(key.clone(), Label::stored_in(&rows));
        }
        (lock(labels)[&key] == label).then_some(()).ok_or(Failure::UNSURE)
    }

    /// Returns the rows that stand.
    async fn bind(&self, route: &Route, id: Uuid, pad: Uuid, keep_s: u32) -> Result<Vec<Row>, Failure> {
        self.consult(route, Change::Bind { id, pad, keep_s }).await
    }

    /// The rows with these IDs, also those that an earlier disk or the gateway's other machine has stored.
    pub(crate) async fn recall(&self, route: &Route, ids: Vec<Uuid>) -> Result<Vec<Row>, Failure> {
        match route.gateway.len() == 1 && self.has_caught_up(route) {
            true => self.state.book.apply(route, Change::Look(ids), true).await,
            false => self.consult(route, Change::Look(ids)).await,
        }
    }

    /// A book that has caught up needs no second opinion.
    async fn consult(&self, route: &Route, change: Change) -> Result<Vec<Row>, Failure> {
        let has_caught_up = self.has_caught_up(route);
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
