//! The active run's side of a standby that no reply waits for, but that the view still names as its **heir**.
//!
//! | Rule | So that |
//! |---|---|
//! | The recorder confirms each reply and session, with no fallback | The heir stops this run by sealing that |
//! | All else that rests on a commit waits until the heir has it, and so does a base | The heir lacks only what the recorder has |
//! | Only the successor of a view with that standby, or with that heir and recorder, names it | Nothing was done without both |
//!
//! It takes a view to give an heir up, so no promise rests on the timers here.
//! The model in `crates/lab/sim/tests/models/heirs.rs` needs each rule.

use std::collections::VecDeque;

use super::term::Term;
use crate::machine::parts::{LATELY, Parts};
use crate::machine::replication::standby::{FIRST_MARK, Mark, Standby};
use crate::planted::{self, Bug};
use crate::view::register::{Member, View};
use crate::wire::{AFTER_0_5, Position, RunId};
use crate::{MILLISECOND, Micros, Node, SECOND};

/// It is kept for the first of these, and up to the second if it is catching up by then.
const KEPT_FOR: [Micros; 2] = [SECOND, 2 * SECOND];
/// A call that waits this long beside an heir is taken to need it, although the node has not said so.
const LONGEST_WAIT: Micros = 70 * MILLISECOND;
/// Each reply waits for one more answer from the recorder, so that must be this near.
const FARTHEST_RECORDER: Micros = 25 * MILLISECOND;

#[derive(Default)]
pub(super) struct Heir {
    /// The run that the views are to name, and since when.
    wanted: Option<(Member, Micros)>,
    /// The commits that have ended, and that the view's heir may lack.
    lacks: VecDeque<(Mark, Position)>,
}

impl Heir {
    pub fn is_wanted(&self) -> bool {
        self.wanted.is_some()
    }

    /// This run has begun to drop its standby, whose session goes on.
    pub fn want(&mut self, Parts { port, election, .. }: &Parts) {
        let heir = election.view().standby_or_heir();
        self.wanted = heir.filter(|_| port.config.topology.allows(AFTER_0_5)).map(|it| (it, port.time()));
    }

    pub fn give_up(&mut self) {
        self.wanted = None;
    }

    /// Another run than the heir shows that that has ended.
    pub fn on_partner_heard(&mut self, run: RunId) {
        self.wanted.take_if(|(heir, _)| heir.run != run);
    }

    /// Gives it up if it has had its time, or something needs what it holds back.
    pub fn review(&mut self, parts: &mut Parts, node: Option<&Node>, is_heard: bool) {
        let Some((_, since)) = self.wanted else { return };
        let Parts { port, election, calls, hurries_until, .. } = parts;
        let waiting_since = calls.waiting_since().filter(|_| election.view().heir.is_some());
        // A gateway's register has no recorder, so it waits for any partner that may take over.
        if node.is_none_or(Node::urges_heir)
            || !port.has_partner()
            || port.machines.keeps_a_register
            || port.time() < *hurries_until
            || waiting_since.is_some_and(|at| port.reached(at.max(since) + LONGEST_WAIT))
            || port.reached(since + KEPT_FOR[usize::from(is_heard)])
        {
            self.give_up();
        }
    }

    /// For a next view that has no standby, and this recorder. A machine that is deaf, stopping or without a working disk
    /// would stop its site if it were the only one left.
    pub fn plan(&self, parts: &mut Parts, recorder: Option<Member>, hears_witnesses: bool) -> Option<Member> {
        let Parts { port, election, disk, .. } = parts;
        let (view, recorder) = (election.view(), recorder?);
        let mut is_fit = || {
            hears_witnesses && !port.is_stopping && disk.has_worked_since(port.time().saturating_sub(LATELY))
        };
        let heir = self.wanted.map(|(it, _)| it).or_else(|| view.heir.filter(|_| !is_fit()))?;
        let is_near = election.round_trip(recorder.machine) <= FARTHEST_RECORDER;
        let is_kept = view.heir == Some(heir) && view.recorders.member == Some(recorder);
        (is_kept || view.standbys.contains(&heir) && is_near).then_some(heir)
    }

    /// Call just before the node is told.
    pub fn on_commit_ended(&mut self, mark: Mark, position: Position) {
        self.lacks.push_back((mark, position));
    }

    pub fn on_session_ended(&mut self) {
        self.lacks.iter_mut().for_each(|(mark, _)| *mark = FIRST_MARK);
    }

    /// Tells the term and the node how far the commits have got. Call it before and after any end.
    pub fn tell(&mut self, view: &View, standby: Option<&Standby>, term: Option<&mut Term>, node: &mut Node) {
        let synced = match view.heir {
            Some(heir) if !planted::has(Bug::ActWithoutHeir) => {
                standby.filter(|it| it.run == heir.run).map_or(0, |it| it.synced)
            }
            _ => Mark::MAX,
        };
        let stored = std::iter::from_fn(|| self.lacks.pop_front_if(|(mark, _)| *mark <= synced)).last();
        stored.zip(term).into_iter().for_each(|((_, position), term)| term.on_stored(position));
        node.set_heir(view.heir.map(|_| self.lacks.len() as u64));
    }
}
