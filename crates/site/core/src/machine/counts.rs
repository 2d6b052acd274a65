//! The history's counts of the commits that were under way when this machine lost its node, with no word from its partner.
//!
//! A successor counts no key that its disk has as issued or collected. So this machine counts those, once it knows which.
//! It may never know, so until then its history has them as in doubt.

use crate::machine::api::Action;
use crate::machine::port::Port;
use crate::{Count, Counted, Output};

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
    pub fn doubt(&mut self, port: &mut Port, counts: impl Iterator<Item = (Option<Sent>, Count)>) {
        let (settled, in_doubt): (Vec<_>, _) = counts.partition(|(_, count)| count.of == Counted::Settled);
        port.out.extend(settled.into_iter().map(|(_, count)| Action::Node(Output::Count(count))));
        self.in_doubt = in_doubt;
        self.count_each(port, Counted::Doubted);
    }

    /// The partner leads, and had obeyed this. With none, this machine's disk goes on, and that has them all.
    pub fn settle(&mut self, port: &mut Port, followed: Option<Sent>) {
        let is_kept = |sent: Option<Sent>| match (followed, sent) {
            (Some((nonce, last)), Some((own, number))) => nonce == own && number <= last,
            (followed, _) => followed.is_none(),
        };
        self.count_each(port, Counted::Settled);
        let kept = self.in_doubt.drain(..).filter(|(sent, _)| is_kept(*sent));
        port.out.extend(kept.map(|(_, count)| Action::Node(Output::Count(count))));
    }

    fn count_each(&self, port: &mut Port, of: Counted) {
        port.out.extend(self.in_doubt.iter().map(|(_, count)| Action::Node(Output::Count(count.as_a(of)))));
    }
}

impl Count {
    pub(crate) fn as_a(&self, of: Counted) -> Self {
        Self { names: self.names.clone(), of, ..*self }
    }
}
