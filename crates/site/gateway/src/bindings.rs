//! What must stay the same for a master, although the core has forgotten it or a setting has changed. Every holder's book
//! has it, so it outlives a move or a lost disk.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Mutex, OnceLock};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::time::sleep;
use uuid::{Builder, Uuid, Version};

use crate::book::{Change, Row};
use crate::chores::LOOK_EVERY;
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

/// How a pair's IDs are shown to the peer and to its master. The foreign application's enrolment says. Until `finalise`
/// puts it there, a pair has that of its first key, as in release 0.4.0.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Label {
    is_version_4: bool,
}

/// Until `finalise`. The maps go by the pair and its row's name.
#[derive(Default)]
pub struct Labels {
    /// Those that are known to be stored.
    bound: Mutex<HashMap<(Pair, Uuid), Label>>,
    /// What the books said of each pair, for `finalise`.
    read: Mutex<HashMap<(Pair, Uuid), Option<Label>>>,
    /// Those that this book had rows of at the start.
    pairs: OnceLock<Vec<Pair>>,
}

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

    /// For `finalise`. Whether the pairs of a foreign application at this gateway have version 4 IDs: both values if they
    /// differ, neither if nothing here says, and `None` until the books have been heard.
    pub fn forms_in_use(&self, name: &str, peer: &str) -> Option<BTreeSet<bool>> {
        let set = self.state.peers.get(peer).map(|peer| peer.settings.version_4_ids);
        let mut forms = BTreeSet::new();
        for route in self.outward_routes()?.into_iter().filter(|route| route.pair.slave == name) {
            let stored = *lock(&self.state.labels.read).get(&key(&route))?;
            forms.extend(stored.map(|it| it.is_version_4).or(set));
        }
        Some(if forms.is_empty() { set.into_iter().collect() } else { forms })
    }

    pub(crate) async fn keep_reading_labels(self) {
        let labels = &self.state.labels;
        while !self.host.is_finalised() {
            if labels.pairs.get().is_none()
                && let Ok(pairs) = self.state.book.run(|table| table.pairs()).await
            {
                _ = labels.pairs.set(pairs);
            }
            for route in self.outward_routes().unwrap_or_default() {
                let is_known = lock(&labels.read).contains_key(&key(&route));
                if !is_known && let Ok(stored) = self.stored_label(&route).await {
                    lock(&labels.read).insert(key(&route), stored);
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Those through this gateway, and those that a restriction has parted. `None` until the book has been read.
    fn outward_routes(&self) -> Option<Vec<Route>> {
        let pairs = self.state.labels.pairs.get()?.iter().cloned().chain(self.state.copies.outward());
        let routes = pairs.filter_map(|pair| self.host.whereabouts(pair));
        Some(routes.filter(|route| !route.is_inward && route.is_served_here()).collect())
    }

    pub(crate) fn is_form_enrolled(&self) -> bool {
        self.host.is_finalised() && !planted::has(Bug::FormFromBooks)
    }

    /// Until `finalise`, the one that the books have for the pair, or else the peer's.
    pub(crate) async fn label(&self, route: &Route, peer: &Peer) -> Result<Label, Failure> {
        if self.is_form_enrolled() {
            // `route` may be from just before `finalise`.
            let route = self.host.route(route.pair.clone()).ok().filter(|now| now.terms == route.terms);
            return Ok(Label { is_version_4: route.ok_or(Failure::UNSURE)?.version_4_ids });
        }
        if let Some(label) = lock(&self.state.labels.bound).get(&key(route)) {
            return Ok(*label);
        }
        let set = Label { is_version_4: peer.settings.version_4_ids };
        let label = self.stored_label(route).await?.unwrap_or(set);
        if label != set {
            let is_on = label.is_version_4;
            tracing::warn!("{:?} has had keys with version_4_ids = {is_on}, so it keeps that", route.pair);
        }
        Ok(label)
    }

    async fn stored_label(&self, route: &Route) -> Result<Option<Label>, Failure> {
        let rows = self.recall(route, vec![key(route).1]).await?;
        Ok((!rows.is_empty()).then(|| Label::stored_in(&rows)))
    }

    /// Before a master gets a key with this label. Another than its earlier keys had could make its IDs fall.
    pub(crate) async fn bind_label(&self, route: &Route, label: Label) -> Result<(), Failure> {
        if self.is_form_enrolled() {
            return Ok(());
        }
        let (key, labels) = (key(route), &self.state.labels.bound);
        if !lock(labels).contains_key(&key) {
            let rows = self.bind(route, key.1, label.of(Uuid::nil()), u32::MAX).await?;
            lock(labels).insert(key.clone(), Label::stored_in(&rows));
        }
        (lock(labels)[&key] == label).then_some(()).ok_or(Failure::UNSURE)
    }

    /// Returns the rows that stand.
    async fn bind(&self, route: &Route, id: Uuid, pad: Uuid, keep_s: u32) -> Result<Vec<Row>, Failure> {
        self.consult(route, Change::Bind { id, pad, keep_s }).await
    }

    /// The rows with these IDs, and those that an earlier disk or the gateway's other machine has stored.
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

fn key(route: &Route) -> (Pair, Uuid) {
    (route.pair.clone(), name(route, b"label"))
}

/// A name's next holder begins afresh.
fn name(route: &Route, what: &[u8]) -> Uuid {
    let counts = route.revoked.map(u32::to_le_bytes).concat();
    let digest = Sha256::new().chain_update(counts).chain_update(what).finalize();
    Uuid::from_bytes(*digest.first_chunk().expect("a digest is longer"))
}
