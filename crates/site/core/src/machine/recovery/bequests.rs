//! A recovery node fetches a lost site's facts a page at a time, from its recorders and the site side by side.
//!
//! It has them all once every recorder says that it has left none out, or once the site does, which answers when it is
//! back. The recorders may have the last wraps, so it goes on asking them after the applications have moved on.

use std::collections::BTreeMap;

use serde_bytes::ByteBuf;

use super::survey::Survey;
use super::{News, send};
use crate::machine::identity::peer_table::PeerTable;
use crate::machine::port::Port;
use crate::machine::replication::recorder::PageSize;
use crate::repeating::repeat_page_at;
use crate::wire::{AFTER_0_5, Bequest, Incarnation, MachineMessage, RecoveryMessage, RunId};
use crate::{MILLISECOND, MachineId, Micros, Node, NodeId, Recovery};

/// A fetch that goes on for longer after its first page has a [`Survey`] made first.
const SURVEY_AFTER: Micros = 300 * MILLISECOND;

/// A recorder, or the site.
#[derive(Default)]
struct Giver {
    recorder: Option<MachineId>,
    /// Its next page, until it has given the last.
    from: Option<ByteBuf>,
    /// Its pages may leave facts out.
    is_in_doubt: bool,
    /// When the question was first put, and last.
    asked: Option<(Micros, Micros)>,
    /// Its last page took this long.
    took: Micros,
    page: PageSize,
}

impl Giver {
    fn has_given_all(&self) -> bool {
        self.from.is_none() && !self.is_in_doubt
    }
}

struct Fetch {
    /// That of the node which has had the pages so far.
    run: RunId,
    view: Incarnation,
    /// Those with later facts come later, so the site is last.
    givers: Vec<Giver>,
    /// For each fact, the last of those to have it.
    given_by: BTreeMap<ByteBuf, usize>,
    /// When the first page came that had another after it, and the last.
    paged: Option<(Micros, Micros)>,
    survey: Option<Survey>,
}

impl Fetch {
    fn new(run: RunId, recovery: &Recovery) -> Self {
        let givers = recovery.recorders.iter().copied().map(Some).chain([None]);
        let givers =
            givers.map(|recorder| Giver { recorder, from: Some(ByteBuf::new()), ..Giver::default() });
        Self {
            run,
            view: recovery.view,
            givers: givers.collect(),
            given_by: BTreeMap::new(),
            paged: None,
            survey: None,
        }
    }

    fn is_whole(&self) -> bool {
        let (site, recorders) = self.givers.split_last().expect("the site is a giver");
        site.has_given_all() || recorders.iter().all(Giver::has_given_all)
    }
}

#[derive(Default)]
pub(in crate::machine) struct Bequests(BTreeMap<NodeId, Fetch>);

impl Bequests {
    pub fn poll(&mut self, port: &mut Port, peer_table: &PeerTable, news: &News, node: &mut Node) {
        if news.all().next().is_none() {
            return;
        }
        let (config, now) = (port.config.clone(), port.time());
        let refuges = &config.moves.refuges;
        for recovery in news.all() {
            let is_heir = refuges.recoveries().any(|it| it.node == recovery.node)
                && refuges.nodes_for(recovery.node).any(|it| it == config.id);
            let (begun, run, view) = (self.0.remove(&recovery.node), node.run(), recovery.view);
            if node.has_inherited(recovery) || !is_heir && !node.has_masks_of(recovery.node) {
                continue;
            }
            let begun = begun.filter(|it| (it.run, it.view) == (run, view));
            let mut fetch = begun.unwrap_or_else(|| Fetch::new(run, recovery));
            if fetch.is_whole() {
                node.on_inherited(recovery);
                port.wake = now;
                continue;
            }
            let is_slow = fetch.paged.is_some_and(|(first, last)| last >= first + SURVEY_AFTER);
            if is_slow && is_heir && config.topology.allows(AFTER_0_5) {
                let took = fetch.givers.iter().map(|it| it.took).max().unwrap_or(0);
                fetch.survey.get_or_insert_with(|| Survey::new(recovery, took));
            }
            if let Some(digests) = fetch.survey.as_mut().and_then(|survey| survey.poll(port)) {
                node.on_surveyed(recovery, digests);
                port.wake = now;
            }
            for giver in fetch.givers.iter_mut().filter(|it| is_heir || it.recorder.is_some()) {
                let Some(from) = &giver.from else { continue };
                if giver.recorder.is_some_and(|it| port.is_gone(it)) {
                    (giver.from, giver.is_in_doubt) = (None, true);
                } else if !fetch.survey.as_ref().is_some_and(|it| it.is_asking(giver.recorder))
                    && giver
                        .asked
                        .is_none_or(|(since, last)| port.reached(repeat_page_at(since, last, giver.took)))
                {
                    let question = RecoveryMessage::AskFacts(
                        Bequest { node: recovery.node, view, from: from.clone() },
                        giver.page.bytes,
                    );
                    match giver.recorder {
                        Some(recorder) => send(port, recorder, None, question),
                        None => {
                            peer_table.tell(port, recovery.node, MachineMessage::Recovery(question.into()))
                        }
                    }
                    let (since, _) = *giver.asked.insert((giver.asked.map_or(now, |(since, _)| since), now));
                    port.reached(repeat_page_at(since, now, giver.took));
                }
            }
            self.0.insert(recovery.node, fetch);
        }
    }

    /// Each lost node, with each recorder that has yet to give its facts.
    pub fn awaited(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.0.iter().flat_map(|(lost, fetch)| {
            fetch
                .givers
                .iter()
                .filter(|it| it.from.is_some())
                .filter_map(|it| Some((*lost, it.recorder?.node)))
        })
    }

    pub fn on_digests(&mut self, port: &Port, from: MachineId, answer: RecoveryMessage) {
        if let RecoveryMessage::Digests { question, .. } = &answer
            && let Some(survey) = self.0.get_mut(&question.node).and_then(|fetch| fetch.survey.as_mut())
        {
            survey.on_answer(port, from, answer);
        }
    }

    pub fn on_answer(&mut self, port: &Port, node: &mut Node, from: MachineId, answer: RecoveryMessage) {
        let RecoveryMessage::Bequeathed { question, facts, rest, is_whole } = answer else { return };
        let fetch =
            self.0.get_mut(&question.node).filter(|it| (it.run, it.view) == (node.run(), question.view));
        let Some(Fetch { givers, given_by, paged, .. }) = fetch else { return };
        let was_asked = |(_, giver): &(usize, &mut Giver)| {
            giver.recorder.map_or(from.node == question.node, |it| it == from)
                && giver.from.as_ref() == Some(&question.from)
        };
        let Some((rank, giver)) = givers.iter_mut().enumerate().find(was_asked) else { return };
        for (name, value) in facts {
            if given_by.get(&name) <= Some(&rank) {
                node.inherit_fact(port.now, question.node, &name, &value);
                given_by.insert(name, rank);
            }
        }
        if rest.is_some() {
            *paged = Some((paged.map_or(port.time(), |(first, _)| first), port.time()));
        }
        giver.is_in_doubt |= !is_whole;
        giver.took = giver.asked.map_or(0, |(since, _)| port.time() - since);
        giver.asked.inspect(|_| giver.page.on_page(giver.took));
        (giver.from, giver.asked) = (rest.filter(|rest| *rest != question.from), None);
    }
}
