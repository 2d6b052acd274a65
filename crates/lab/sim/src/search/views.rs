//! Judges the views that nodes take to be chosen, from their requests to their voters. The seeds from [`VIEW_SEEDS`]
//! on aim at those.

use std::collections::BTreeMap;

use keybraid_core::view::register::{Request, Verb, View};
use keybraid_core::wire::{Incarnation, MachineMessage, Packet, ViewMessage};
use keybraid_core::{MILLISECOND, MachineId, Micros, NodeId, SECOND, Side};
use rand::Rng;
use rand::seq::SliceRandom;

use super::draw::{Trial, pick};
use super::feeds;
use super::roles::Story;
use crate::world::{Crash, Cut, DiskFate, Fault, Partition, Which};

pub const VIEW_SEEDS: u64 = 12 << 40;

/// A view that a wide quorum chooses again differs only in its lineage.
type Name = (Incarnation, u64);

#[derive(Default)]
pub(super) struct Successions {
    /// What each proposal would succeed.
    proposed: BTreeMap<(NodeId, Name), Name>,
    chosen: BTreeMap<(NodeId, Name), Vec<Name>>,
    /// Whether each machine was a view's heir when it last proposed to take over.
    was_heir: BTreeMap<MachineId, bool>,
}

impl Successions {
    /// Returns how this packet breaks invariant 3, if it does.
    pub fn on_packet(&mut self, node: NodeId, packet: &Packet, is_within_budget: bool) -> Option<String> {
        let Packet::Machine(MachineMessage::View(message)) = packet else { return None };
        let ViewMessage::Request { request: Request { after, verb }, .. } = &**message else { return None };
        // Every empty disk begins from the same view, which has no active run.
        if let Verb::Accept(_, next) = verb
            && after.active.is_some()
        {
            self.proposed.insert((node, name(next)), name(after));
            if let Some(successor) = next.active.filter(|it| Some(*it) != after.active) {
                self.was_heir.insert(successor.machine, after.heir == Some(successor));
            }
        }
        let last = *self.proposed.get(&(node, name(after)))?;
        let (successors, (view, lineage)) = (self.chosen.entry((node, last)).or_default(), name(after));
        let is_rival =
            |(other, of): &Name| *other != view && (is_within_budget || [*of, lineage] == [last.1; 2]);
        let is_news = !successors.contains(&(view, lineage));
        successors.extend(is_news.then_some((view, lineage)));
        (is_news && successors.iter().any(is_rival))
            .then(|| format!("view {} of node {} has two successors", last.0.number, node.0))
    }

    /// Call once at each start of its node.
    pub fn starts_as_heir(&mut self, machine: MachineId) -> bool {
        self.was_heir.remove(&machine) == Some(true)
    }
}

fn name(view: &View) -> Name {
    (view.name, view.lineage)
}

pub(super) fn draw(seed: u64) -> Trial {
    let mut trial = Trial::draw(seed - VIEW_SEEDS);
    trial.scenario.seed = seed;
    let mut story = Story::new(trial);
    story.begin_afresh();
    let mut local = feeds::light_pair(story.trial.pairs.len(), &[story.site; 2], &mut story.rng);
    local.dawdle = 7 * SECOND;
    story.trial.pairs.push(local);
    story.trial.must_keep_keys = true;
    let (at, witnesses) = (6 * SECOND, story.trial.scenario.network.candidates().witnesses(story.site));
    match story.rng.random() && witnesses.len() >= 3 {
        true => story.forgetful_witness(at, witnesses),
        false => story.catching_up(at),
    }
    story.finish()
}

impl Story {
    /// The active run dies before its copy has reached a standby that has been away, and that it can already hear.
    fn catching_up(&mut self, at: Micros) {
        let (site, [first, second]) = (self.site, [Side::First, Side::Second].map(Which::Side));
        let deaf_for = self.rng.random_range(MILLISECOND..300 * MILLISECOND);
        self.plan(at - SECOND, SECOND, Fault::Pause(site).at(second));
        self.plan(at - SECOND, SECOND + deaf_for, Fault::Cut(site, Cut::Inbound).at(second));
        let crash = Crash { silent: self.rng.random(), ..Crash::default() };
        self.plan(at + deaf_for - 1, 2 * SECOND, Fault::Kill(site, crash).at(first));
    }

    /// A bare quorum chooses the standby. One of them forgets that, and joins the rest, whom the old active run then reaches.
    fn forgetful_witness(&mut self, at: Micros, mut witnesses: Vec<NodeId>) {
        let (site, [first, second]) = (self.site, [Side::First, Side::Second].map(Which::Side));
        witnesses.shuffle(&mut self.rng);
        let (voted, rest) = witnesses.split_at(witnesses.len() / 2);
        let (turn, lasts) = (at + 2 * SECOND, pick(&mut self.rng, &[2, 8]) * SECOND);
        self.plan(at, turn - at, Fault::Cut(site, Cut::Everyone).at(first));
        self.plan(at, turn - at, Fault::Partition(Partition::of(rest[1..].into())));
        let forgets = Crash { disk: DiskFate::CopyFrom(at - MILLISECOND), ..Crash::default() };
        self.plan(turn - SECOND / 2, SECOND / 10, Fault::Kill(rest[0], forgets));
        self.plan(turn - SECOND / 2, lasts, Fault::Cut(site, Cut::Everyone).at(second));
        self.plan(turn - SECOND / 2, lasts, Fault::Partition(Partition::of(voted.into())));
    }
}
