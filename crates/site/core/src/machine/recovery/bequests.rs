//! A recovery node fetches a lost site's facts from each of its recorders in turn, a page at a time.
//!
//! It has them all only once each says that it has left none out. If one cannot, it asks the site, which answers
//! once it is back. The recorders may have the last wraps, so it goes on asking them after the applications have moved on.

use std::collections::BTreeMap;

use super::{News, send};
use crate::machine::peer_table::PeerTable;
use crate::machine::port::Port;
use crate::machine::recorder::repeat_at;
use crate::wire::{Bequest, MachineMessage, RecoveryMessage, RunId};
use crate::{MachineId, Micros, Node, NodeId};

struct Fetch {
    /// That of the node which has had the pages so far.
    run: RunId,
    question: Bequest,
    /// Those that have yet to answer, the next last.
    recorders: Vec<MachineId>,
    /// The pages so far may have left facts out.
    is_in_doubt: bool,
    /// When the question was first put, and last.
    asked: Option<(Micros, Micros)>,
}

#[derive(Default)]
pub(in crate::machine) struct Bequests(BTreeMap<NodeId, Fetch>);

impl Bequests {
    pub fn poll(&mut self, port: &mut Port, peer_table: &PeerTable, news: &News, node: &mut Node) {
        if news.all().next().is_none() {
            return;
        }
        let (config, gone, now) = (port.config.clone(), port.machines.gone.clone(), port.time());
        let refuges = &config.moves.refuges;
        for recovery in news.all() {
            let is_heir = refuges.recoveries().any(|it| it.node == recovery.node)
                && refuges.nodes_for(recovery.node).any(|it| it == config.id);
            if node.has_inherited(recovery) || !is_heir && !node.has_masks_of(recovery.node) {
                self.0.remove(&recovery.node);
                continue;
            }
            let (run, view) = (node.run(), recovery.view);
            let begun = self.0.remove(&recovery.node).filter(|it| (it.run, it.question.view) == (run, view));
            let mut fetch = begun.unwrap_or_else(|| Fetch {
                run,
                question: Bequest { node: recovery.node, view, from: Default::default() },
                recorders: recovery.recorders.iter().rev().copied().collect(),
                is_in_doubt: false,
                asked: None,
            });
            let is_gone =
                |it: &mut MachineId| gone.contains(&it.node) || config.topology.retired.contains(&it.node);
            while fetch.recorders.pop_if(is_gone).is_some() {
                (fetch.question.from, fetch.is_in_doubt) = (Default::default(), true);
            }
            if fetch.recorders.is_empty() && !fetch.is_in_doubt {
                node.on_inherited(recovery);
                port.wake = now;
                continue;
            }
            let has_question = is_heir || !fetch.recorders.is_empty();
            if has_question && fetch.asked.is_none_or(|(since, last)| port.reached(repeat_at(since, last))) {
                let question = RecoveryMessage::AskFacts(fetch.question.clone());
                match fetch.recorders.last() {
                    Some(recorder) => send(port, *recorder, None, question),
                    None => peer_table.tell(port, recovery.node, MachineMessage::Recovery(question.into())),
                }
                let (since, _) = *fetch.asked.insert((fetch.asked.map_or(now, |(since, _)| since), now));
                port.reached(repeat_at(since, now));
            }
            self.0.insert(recovery.node, fetch);
        }
    }

    /// Each lost node, and the recorder that has yet to give its facts.
    pub fn awaited(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.0.iter().filter_map(|(lost, fetch)| Some((*lost, fetch.recorders.last()?.node)))
    }

    pub fn on_answer(&mut self, port: &Port, node: &mut Node, from: MachineId, answer: RecoveryMessage) {
        let RecoveryMessage::Bequeathed { question, facts, rest, is_whole } = answer else { return };
        let Some(fetch) = self.0.get_mut(&question.node) else { return };
        let was_asked = fetch.recorders.last().map_or(from.node == question.node, |it| *it == from);
        if fetch.question == question && was_asked && fetch.run == node.run() {
            facts.iter().for_each(|(name, value)| node.inherit_fact(port.now, question.node, name, value));
            let rest = rest.filter(|rest| *rest != question.from);
            fetch.is_in_doubt = match fetch.recorders.is_empty() {
                true => rest.is_some(),
                false => !is_whole || fetch.is_in_doubt,
            };
            fetch.recorders.pop_if(|_| rest.is_none());
            (fetch.question.from, fetch.asked) = (rest.unwrap_or_default(), None);
        }
    }
}
