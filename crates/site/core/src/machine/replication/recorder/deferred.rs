//! Fetches the deeds that a [recall](super::recall) has left for later, while the node serves.
//!
//! A site that starts on an empty disk needs the deeds of its keys for other nodes only to know their tokens. So if there are
//! many, it takes its role with only the [digests](TokenDigests) of those. Until the last deed has come, a call whose token
//! has such a digest waits. The node tells its recorder nothing of those keys, and sends it no copy. So the view keeps the
//! recorder that has them, and the disk says that it lacks them.

use std::sync::Arc;

use serde_bytes::ByteBuf;

use super::{PageSize, send};
use crate::journal::Unfetched;
use crate::machine::identity::peer_table::PeerTable;
use crate::machine::port::Port;
use crate::repeating::repeat_page_at;
use crate::wire::{Incarnation, Position, RecorderMessage, Sealing, TokenDigests};
use crate::{MachineId, Micros, Node};

pub(super) struct Deferred {
    pub recorder: MachineId,
    /// The one that was sealed.
    view: Incarnation,
    unfetched: Unfetched,
    /// Where to go on.
    from: Option<ByteBuf>,
    /// When the next page was first asked for, and last.
    asked_at: Option<[Micros; 2]>,
    took: Micros,
    page: PageSize,
    facts: Vec<(ByteBuf, ByteBuf)>,
}

impl Deferred {
    /// From the page that this question asked for.
    pub fn new(recorder: MachineId, question: &Sealing, took: Micros) -> Self {
        Self {
            recorder,
            view: question.view,
            unfetched: Unfetched {
                first: question.from.to_vec(),
                first_serial: u64::MAX,
                digests: Arc::default(),
            },
            from: None,
            asked_at: None,
            took,
            page: PageSize::least(),
            facts: Vec::new(),
        }
    }

    pub fn add(&mut self, digests: TokenDigests) {
        Arc::make_mut(&mut self.unfetched.digests).add(digests);
    }

    /// For a node that may have had none of them.
    pub fn begin(&mut self, first_serial: u64) -> Unfetched {
        (self.from, self.asked_at) = (Some(self.unfetched.first.clone().into()), None);
        self.unfetched.first_serial = self.unfetched.first_serial.min(first_serial);
        self.unfetched.clone()
    }

    pub fn is_silent(&self, now: Micros, time: Micros) -> bool {
        self.asked_at.is_some_and(|[since, _]| now >= since + time)
    }

    /// Gives the node what has come, and asks for more. Returns false once there is no more.
    pub fn poll(&mut self, port: &mut Port, peer_table: &PeerTable, node: &mut Node) -> bool {
        self.facts.drain(..).for_each(|(name, value)| node.recall(port.now, &name, &value));
        let Some(from) = self.from.as_ref().filter(|_| !port.is_gone(self.recorder)) else { return false };
        let (now, took) = (port.time(), self.took);
        if self.asked_at.is_none_or(|[since, last]| port.reached(repeat_page_at(since, last, took))) {
            let since = self.asked_at.insert([self.asked_at.map_or(now, |[since, _]| since), now])[0];
            let question = RecorderMessage::Seal {
                question: Sealing { view: self.view, run: port.run, from: from.clone() },
                since: Position::default(),
                disk_at: Position::default(),
                needs: None,
                most_bytes: self.page.bytes,
                may_leave_out: false,
            };
            send(port, self.recorder, peer_table.line_to(self.recorder), question);
            port.reached(repeat_page_at(since, now, took));
        }
        true
    }

    pub fn on_sealed(&mut self, port: &Port, answer: RecorderMessage) {
        let RecorderMessage::Sealed { question, facts, rest, .. } = answer else { return };
        let is_current = (question.view, Some(&question.from)) == (self.view, self.from.as_ref());
        let Some([since, _]) = self.asked_at.take_if(|_| is_current && question.run == port.run) else {
            return;
        };
        self.facts.extend(facts.into_iter().filter(|(name, _)| self.unfetched.has(name)));
        self.from = rest.filter(|rest| *rest > question.from);
        self.took = port.time() - since;
        self.page.on_page(self.took);
    }
}
