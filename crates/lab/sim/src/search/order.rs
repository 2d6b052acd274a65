//! One `enc_keys` and all that follows from it, as its pair saw it.

use keybraid_check::Exchange;
use keybraid_core::{IssueRequest, KeyId, Micros, NodeId, RetryToken, Revoked};

use super::disks::Watch;
use super::draw::Habits;
use crate::seconds;
use crate::world::World;

#[derive(Clone, Default)]
pub(super) struct Order {
    pub pair: usize,
    pub is_unusual: bool,
    /// The `Idempotency-Key` of `enc_keys`. That of `dec_keys` is made from it.
    pub token: Option<RetryToken>,
    /// The master's node and the slave's, as of its first call. Once it has keys, those that hold them.
    pub ends: Option<(NodeId, NodeId)>,
    /// The master has retried after one of the two had moved.
    pub has_followed: bool,
    /// The slave has asked for the keys at a node that had to fetch them, or has been elsewhere.
    pub has_travelled: bool,
    /// The pair's counts as the master's node knew them at that call, and whether the operator's are higher.
    pub revoked: Revoked,
    pub is_revoked: bool,
    pub attempts: u32,
    pub asked_at: Micros,
    pub acknowledged_at: Micros,
    pub ids: Vec<KeyId>,
    /// One for each ID.
    pub watches: Vec<Watch>,
    /// Which node last wrote a reply with the keys that the slave failed to read, and when.
    pub unread: Option<(NodeId, Micros)>,
    /// When the slave made the call that got it the keys.
    pub collected_at: Option<Micros>,
    /// The node that answered it.
    pub reader: Option<NodeId>,
    /// When it had them.
    pub received_at: Option<Micros>,
    /// It gave its node no evidence that it had read that reply.
    pub is_unconfirmed: bool,
    /// It closed that connection promptly, so the keys are finished once it has moved on.
    pub has_closed: bool,
    /// The start of the first key, if it is too long to turn up by chance.
    pub sample: Option<[u8; 8]>,
    /// The slave has the keys, or has rightly been told that they are gone.
    pub closed: bool,
}

impl Order {
    pub fn request<'a>(&self, habits: &'a Habits) -> &'a IssueRequest {
        if self.is_unusual { &habits.other_request } else { &habits.request }
    }

    pub fn look_at_disks(&mut self, world: &World, struck: Option<NodeId>) {
        self.watches.iter_mut().for_each(|watch| watch.look(world, struck));
    }

    pub fn is_out_of_reach(&self, world: &World) -> bool {
        self.watches.iter().any(|watch| watch.is_out_of_reach(world))
    }

    /// What the checker needs to know of an order that has keys.
    pub fn exchange(&self) -> Exchange {
        Exchange {
            pair: self.pair as u32,
            id: self.ids[0],
            ends: self.ends.expect("it has been asked for"),
            asked_s: seconds(self.asked_at),
            acknowledged_s: seconds(self.acknowledged_at),
            is_revoked: self.is_revoked,
            collected_s: self.collected_at.map(seconds),
            is_unconfirmed: self.is_unconfirmed || self.has_travelled,
            went_with_disks: self.watches.iter().any(Watch::went_with_disks),
        }
    }
}
