//! The history's counts of the commits that were under way when this machine lost its node, with no word from its partner.
//!
//! A successor counts no key that its disk has as issued or collected. So this machine counts those, once it knows which.

use crate::machine::api::Action;
use crate::machine::port::Port;
use crate::{Count, Output};

/// A session's nonce, and the number of a [`Lead`](crate::machine::messages::Lead) in it.
pub(super) type Sent = (u64, u64);

#[derive(Default)]
pub(super) struct Counts {
    /// Each with the message that took its commit to the partner, if any did.
    in_doubt: Vec<(Option<Sent>, Count)>,
    /// The last that this machine has obeyed, as a standby.
    pub followed: Sent,
}

impl Counts {
    pub fn doubt(&mut self, counts: impl Iterator<Item = (Option<Sent>, Count)>) {
        self.in_doubt = counts.collect();
    }

    /// The partner leads, and had obeyed this. With none, this machine's disk goes on, and that has them all.
    pub fn settle(&mut self, port: &mut Port, followed: Option<Sent>) {
        let is_kept = |sent: Option<Sent>| match (followed, sent) {
            (Some((nonce, last)), Some((own, number))) => nonce == own && number <= last,
            (followed, _) => followed.is_none(),
        };
        let kept = self.in_doubt.drain(..).filter(|(sent, _)| is_kept(*sent));
        port.out.extend(kept.map(|(_, count)| Action::Node(Output::Count(count))));
    }
}
