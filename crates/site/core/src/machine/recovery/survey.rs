//! A recovery node that is slow to fetch a backlog first asks the recorders for the [digests](TokenDigests) of its tokens.
//!
//! They count only if every recorder says of every page that it has left no fact out, as the facts themselves do.

use serde_bytes::ByteBuf;

use super::send;
use crate::journal::{self, Record};
use crate::machine::port::Port;
use crate::machine::replication::recorder::{PAGES_PER_DIGESTS, Page, Period, Recordings};
use crate::repeating::repeat_page_at;
use crate::wire::{Bequest, Deed, RecoveryMessage, TokenDigests};
use crate::{MachineId, Micros, Recovery};

/// The recorders are asked one after another.
pub(super) struct Survey {
    /// Those that have yet to give all.
    recorders: Vec<MachineId>,
    question: Bequest,
    /// When it was first put, and last.
    asked: Option<(Micros, Micros)>,
    /// The last answer took this long.
    took: Micros,
    /// `None` once they are in doubt, or have been taken.
    digests: Option<TokenDigests>,
}

impl Survey {
    pub fn new(recovery: &Recovery, round_trip: Micros) -> Self {
        Self {
            recorders: recovery.recorders.clone(),
            question: Bequest { node: recovery.node, view: recovery.view, from: ByteBuf::new() },
            asked: None,
            took: round_trip,
            digests: Some(TokenDigests::default()),
        }
    }

    /// Whether this recorder is being asked. Its facts would only hold up the answers.
    pub fn is_asking(&self, recorder: Option<MachineId>) -> bool {
        self.digests.is_some() && recorder.is_some() && self.recorders.last() == recorder.as_ref()
    }

    /// Returns the digests once, when all have come.
    pub fn poll(&mut self, port: &mut Port) -> Option<TokenDigests> {
        let Some(&recorder) = self.recorders.last() else { return self.digests.take() };
        self.digests.take_if(|_| port.is_gone(recorder));
        let (now, took) = (port.time(), self.took);
        if self.digests.is_some()
            && self.asked.is_none_or(|(since, last)| port.reached(repeat_page_at(since, last, took)))
        {
            send(port, recorder, None, RecoveryMessage::AskDigests(self.question.clone()));
            let (since, _) = *self.asked.insert((self.asked.map_or(now, |(since, _)| since), now));
            port.reached(repeat_page_at(since, now, took));
        }
        None
    }

    pub fn on_answer(&mut self, port: &Port, from: MachineId, answer: RecoveryMessage) {
        let RecoveryMessage::Digests { question, digests, rest, is_whole } = answer else { return };
        let was_asked = question == self.question && self.recorders.last() == Some(&from);
        let Some((since, _)) = self.asked.take_if(|_| was_asked) else { return };
        self.took = port.time() - since;
        self.digests.take_if(|_| !is_whole || rest.as_ref().is_some_and(|rest| *rest <= question.from));
        if let Some(all) = &mut self.digests {
            all.add(digests);
        }
        self.recorders.pop_if(|_| rest.is_none());
        self.question.from = rest.unwrap_or_default();
    }
}

/// The recorder's side.
pub(in crate::machine) fn digests_for(recordings: &Recordings, question: Bequest) -> RecoveryMessage {
    let (mut digests, mut rest, mut is_whole) = (TokenDigests::default(), Some(question.from.clone()), true);
    for _ in 0..PAGES_PER_DIGESTS {
        let Some(from) = &rest else { break };
        let page @ Page { facts, .. } =
            &recordings.page(question.node, Period::Recovered(question.view), from);
        let is_deed = |name| matches!(journal::decode(name), Some(Record::Deed(..) | Record::Heirloom(..)));
        let deeds =
            facts.iter().filter(|(name, _)| is_deed(name)).filter_map(|(_, value)| Deed::decode(value));
        deeds.filter_map(|deed| deed.call()).for_each(|(token, _)| digests.insert(&token));
        (rest, is_whole) = (page.rest.clone(), is_whole && page.is_whole);
    }
    RecoveryMessage::Digests { question, digests, rest, is_whole }
}
