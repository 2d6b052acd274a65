//! The keys that this node's commits have without their tokens, until the [recorder has their deeds](crate::commit_order).

use std::collections::{BTreeMap, VecDeque};

use crate::KeyId;
use crate::facts::Ticket;
use crate::wire::{Place, Position};

#[derive(Default)]
pub(crate) struct WithheldTokens {
    /// By untagged ID, with whether a commit has the token by now.
    keys: BTreeMap<KeyId, bool>,
    /// The open batch has a token that the standby must have before this machine's disk does.
    pub awaits_standby: bool,
    /// The run's commits have come at least this far.
    pub position: Position,
    /// Each with the ticket of its deed, and the earliest position at which any recorder was sent that.
    unrecorded: VecDeque<(Ticket, Place, Position)>,
    /// Each with the commit that has its token.
    unstored: VecDeque<(u64, KeyId)>,
}

impl WithheldTokens {
    pub fn withhold(&mut self, place: Place, ticket: Ticket, since: Position) {
        self.keys.insert(place.1, false);
        self.unrecorded.push_back((ticket, place, since));
    }

    pub fn is_withheld(&self, untagged: KeyId) -> bool {
        self.keys.get(&untagged) == Some(&false)
    }

    /// Whether every disk of the site has the tokens of these keys.
    pub fn are_stored(&self, ids: impl IntoIterator<Item = KeyId>) -> bool {
        ids.into_iter().all(|id| !self.keys.contains_key(&id.untagged()))
    }

    pub fn oldest_ticket(&self) -> Option<Ticket> {
        self.unrecorded.front().map(|(ticket, ..)| *ticket)
    }

    /// No recorder was sent a token that is still withheld before this position.
    pub fn withheld_since(&self) -> Option<Position> {
        self.unrecorded.iter().map(|(.., since)| *since).min()
    }

    /// The caller is to withhold or release it.
    pub fn take_oldest(&mut self) -> Option<(Place, Position)> {
        self.unrecorded.pop_front().map(|(_, place, since)| (place, since))
    }

    pub fn release(&mut self, untagged: KeyId, commit: u64) {
        self.keys.insert(untagged, true);
        self.unstored.push_back((commit, untagged));
    }

    pub fn on_durable(&mut self, durable: u64) {
        while let Some((_, untagged)) = self.unstored.pop_front_if(|(commit, _)| *commit <= durable) {
            self.keys.remove(&untagged);
        }
    }
}
