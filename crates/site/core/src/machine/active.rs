//! The active machine's role: runs the node, and lets its commits and replies count only once the
//! partner has them too, or the witnesses have let this machine be alone.

use super::api::Action;
use super::canvass::Runs;
use super::changeover::Changeover;
use super::disk::{DISK_HANG, DISK_LAG};
use super::fence::Fence;
use super::follower::{FIRST_MARK, Follower, Mark};
use super::lag::Lag;
use super::messages::{Call, Candidate, Follow, Order, ToPartner};
use super::numbering::Numbering;
use super::parts::Parts;
use super::port::Port;
use super::reach::ANSWER_WITHIN;
use super::vote::Stance;
use super::waiting::PATIENCE;
use crate::env::Env;
use crate::journal::decode;
use crate::planted::{self, Bug};
use crate::wire::{Incarnation, MachineMessage, Packet, Position};
use crate::{
    Batch, DamagedRecord, Denied, Grade, Input, MILLISECOND, Micros, Node, NodeId, Output, Refusal,
    RequestId, SECOND,
};

/// Shorter than the standby's patience, so that a cut between two that are serving costs no takeover.
const SILENCE: Micros = 48 * MILLISECOND;
/// A standby that is hearing beats takes over no sooner than this after it speaks.
const SURE_FOR: Micros = 50 * MILLISECOND;
const ASK_LAGGARD_AFTER: Micros = 10 * MILLISECOND;
/// A partner whose disk has lagged must keep up for this long before commits wait for it again.
const PROBATION: Micros = SECOND;
/// An operator's command that was cut short leaves the node without cover for no longer.
const STAND_ALONE_FOR: Micros = 60 * SECOND;
/// A hand-over is refused if the witnesses have not shown by then that they would give the successor a lease.
const HAND_OVER_WITHIN: Micros = SECOND;
const KEYS_PER_ORDER: usize = 4096;
const DECLARE_EVERY: Micros = 500 * MILLISECOND;

/// A commit that the node waits for.
#[derive(Clone, Copy)]
struct Commit {
    began: Micros,
    write: u64,
    mark: Mark,
    position: Position,
    /// See [`Numbering::rival`]. It was known before the commit began.
    rival: Option<u64>,
}

pub(super) struct Active {
    pub incarnation: Incarnation,
    numbering: Numbering,
    /// It starts once both disks hold its records, or this machine is alone.
    pub node: Option<Node>,
    /// See [`Waiting::is_heir`](super::waiting::Waiting::is_heir).
    is_heir: bool,
    follower: Option<Follower>,
    /// The partner's life in the last session.
    partner_life: Option<u64>,
    /// A session that the partner never confirmed, and until when its offers must not hold up a claim.
    unheard: Option<(u64, Micros)>,
    /// The voters' processes that the follower has been told to count on, and when it will have heard.
    runs: Option<(Runs, Mark)>,
    stands_alone_until: Micros,
    hands_over_until: Micros,
    fence: Fence,
    changeover: Changeover,
    commit: Option<Commit>,
    /// What this disk holds and the partner's does not, when its commit began, and when it ended here.
    partner_behind: Option<(Mark, Micros, Micros)>,
    /// What the partner's disk holds, and since when.
    partner_synced: (Mark, Micros),
    own_behind_since: Option<Micros>,
    lag: Lag,
    probation_until: Micros,
    /// Once the partner has synced this, it has all that was done without it, and has no claim under way.
    release_at: Option<Mark>,
    unconfirmed_since: Option<Micros>,
    /// The first of the calls that the node has not been given.
    withheld_from: Option<RequestId>,
    next_declaration: Micros,
    /// The stocks whose size the follower wants to know.
    asked: Vec<(NodeId, Grade)>,
    outputs: Vec<Output>,
}

impl Active {
    pub fn new(parts: &mut Parts, is_heir: bool) -> Self {
        let numbering = Numbering::new(parts);
        let incarnation = numbering.current;
        parts.life = parts.port.random();
        parts.replaced.begin(incarnation);
        Self {
            incarnation,
            numbering,
            unheard: None,
            runs: None,
            stands_alone_until: 0,
            hands_over_until: 0,
            node: None,
            is_heir,
            follower: None,
            asked: Vec::new(),
            partner_life: None,
            fence: Fence::default(),
            changeover: Changeover::default(),
            commit: None,
            partner_behind: None,
            partner_synced: (0, 0),
            own_behind_since: None,
            lag: Lag::default(),
            probation_until: 0,
            release_at: None,
            unconfirmed_since: None,
            withheld_from: None,
            next_declaration: 0,
            outputs: Vec::new(),
        }
    }

    /// Whether replies can leave.
    pub fn is_serving(&self, parts: &Parts) -> bool {
        self.node.is_some() && (parts.canvass.is_alone() || self.follower.is_some())
    }

    /// Whether the node has long waited for a commit, at either disk.
    pub fn has_hung(&self, now: Micros) -> bool {
        self.commit.is_some_and(|commit| now >= commit.began + DISK_HANG)
            || self.node.as_ref().is_some_and(Node::are_commits_too_slow)
    }

    /// Whether the partner has every commit that the node has acted on.
    pub fn is_in_step(&self, parts: &Parts) -> bool {
        self.follower.is_some() && parts.canvass.is_releasing()
    }

    pub fn followers_line(&self) -> Option<u64> {
        self.follower.as_ref().map(|follower| follower.line)
    }

    pub fn is_covered(&self, parts: &Parts) -> bool {
        let could_either_win = self.partner_could_win() && parts.canvass.could_win(&parts.port);
        self.node.is_some() && self.is_in_step(parts) && could_either_win
    }

    pub fn stand_alone(&mut self, now: Micros, is_wanted: bool) {
        self.stands_alone_until = if is_wanted { now + STAND_ALONE_FOR } else { 0 };
    }

    pub fn hand_over(&mut self, now: Micros) {
        self.hands_over_until = now + HAND_OVER_WITHIN;
    }

    pub fn give(&mut self, parts: &Parts, input: Input) {
        if let Some(node) = &mut self.node {
            node.handle(parts.port.now, input);
        }
    }

    /// Whether it is too soon for the partner to have taken over.
    fn is_sure(&self, parts: &Parts) -> bool {
        self.is_backed(parts, SURE_FOR)
    }

    /// Whether it is alone, or has heard its follower `within` this time.
    fn is_backed(&self, parts: &Parts, within: Micros) -> bool {
        let is_heard = |follower: &Follower| parts.port.time() < follower.heard + within;
        parts.canvass.is_alone() || self.follower.as_ref().is_some_and(is_heard)
    }

    /// A node that may have been replaced is asked for no keys. It would store them for a retry, under IDs
    /// below its successor's. Nor does one that cannot reply hand any over, which it would enter in the trail.
    pub fn on_call(&mut self, parts: &Parts, call: Call) {
        let within = if let Call::Issue(..) = call { SURE_FOR } else { parts.port.patience(PATIENCE) };
        match call {
            Call::Issue(id, _) | Call::Collect(id, _)
                if self.node.is_some()
                    && (!self.is_backed(parts, within) || self.withheld_from.is_some()) =>
            {
                self.withheld_from.get_or_insert(id);
            }
            _ => self.give(parts, call.into_input()),
        }
    }

    /// Returns false if this incarnation must end.
    pub fn on_candidate(&mut self, parts: &mut Parts, line: u64, candidate: Candidate) -> bool {
        let now = parts.port.time();
        let is_deaf = |(session, until)| session == candidate.session && now < until;
        if self.follower.as_ref().is_some_and(|follower| follower.session == candidate.session)
            || self.unheard.is_some_and(is_deaf) && !parts.canvass.is_alone()
        {
            return true;
        }
        if self.partner_life == Some(candidate.life) {
            self.end_session();
        }
        // Another life of the partner may have served since, which only the witnesses can rule out.
        let is_current = parts.canvass.is_alone()
            || self.partner_life.is_none_or(|life| life == candidate.life) && self.follower.is_none()
            || planted::has(Bug::ResumeAfterTakeover);
        if self.follower.is_some() || !is_current || !parts.port.has_partner() {
            self.declare(parts, Some(line));
            return self.unconfirmed_since.is_none_or(|since| now < since + parts.port.patience(PATIENCE));
        }
        if !parts.canvass.is_alone() {
            // The partner is about to give back grants that a claim under way may have counted.
            parts.take_stance(Stance::Watching);
        }
        let is_same = candidate.position == parts.disk.position
            && (candidate.position.incarnation != Incarnation::default()
                || candidate.position == Position::default());
        let voters = Order::Voters { list: parts.canvass.roll().voters.clone(), is_quiet: false };
        self.follower.insert(Follower::new(now, line, candidate, !is_same)).push(&mut parts.port, voters);
        self.tell_follower(parts);
        (self.partner_life, self.partner_behind) = (Some(candidate.life), Some((FIRST_MARK, now, now)));
        true
    }

    pub fn on_follow(&mut self, port: &mut Port, follow: Follow) {
        if self.follower.is_none() {
            // A partner that was held up still says which replies came too late for their callers.
            let calls = follow.calls.iter().filter_map(|call| decode(call.expose()));
            self.fence.for_node.extend(calls.filter(|call| matches!(call, Call::Replied { .. })));
        }
        let Some(follower) = self.follower.as_mut().filter(|follower| follower.session == follow.session)
        else {
            return;
        };
        if !follower.on_follow(port, &follow) {
            return self.end_session();
        }
        for call in follow.calls.iter().filter_map(|call| decode(call.expose())) {
            if let Call::Expect { node, grade } = call {
                self.asked.push((node, grade));
            }
            self.fence.on_passed(call);
        }
    }

    /// Asks the follower for a sign of life. Returns whether there is one.
    pub fn ask_follower(&mut self) -> bool {
        self.follower.as_mut().map(Follower::mark).is_some()
    }

    pub fn end_session(&mut self) {
        (self.follower, self.release_at, self.partner_behind, self.runs) = (None, None, None, None);
        self.commit.iter_mut().for_each(|commit| commit.mark = FIRST_MARK);
        self.fence.on_session_ended();
        self.changeover = Changeover::default();
    }

    pub fn declare(&self, parts: &mut Parts, line: Option<u64>) {
        let is_alone = parts.canvass.is_alone();
        parts.port.tell_partner(line, &ToPartner::Active { incarnation: self.incarnation, is_alone });
    }

    pub fn announcement(&self, answers: u64) -> Option<MachineMessage> {
        self.node.as_ref().map(|_| MachineMessage::Here {
            incarnation: self.incarnation,
            is_waiting: false,
            answers,
        })
    }

    pub fn start_node(&mut self, parts: &mut Parts) -> Result<(), DamagedRecord> {
        let is_shared = self.follower.as_ref().is_some_and(|follower| follower.synced >= FIRST_MARK);
        if self.node.is_none()
            && (is_shared || parts.canvass.is_alone())
            && let Some(stored) = parts.disk.for_node(parts.port.has_partner())
        {
            let env = Env::new(parts.port.config.clone(), (parts.entropy)(), parts.port.now);
            let mut node = Node::start(env, stored)?;
            node.inherit(std::mem::take(&mut parts.unissued), self.is_heir);
            parts
                .calls
                .unanswered(parts.port.time())
                .for_each(|call| node.handle(parts.port.now, call.into_input()));
            self.node = Some(node);
            parts.directory.renew_trust(parts.port.time());
            self.announcement(0)
                .into_iter()
                .for_each(|here| parts.directory.tell_connected(&mut parts.port, here));
        }
        Ok(())
    }

    /// Returns false if this incarnation must end.
    pub fn poll(&mut self, parts: &mut Parts) -> bool {
        let is_replaced = parts.replaced.is_replaced && !planted::has(Bug::ServeWhenReplaced);
        if is_replaced || parts.port.is_shut_out() || parts.canvass.has_lost() || self.should_give_way(parts)
        {
            return false;
        }
        self.review_partner(parts);
        self.tell_follower(parts);
        self.follower.iter_mut().for_each(|follower| self.changeover.poll(parts, follower));
        // There is no cover until the disks name the voters, and are ahead of any other history.
        let is_outbid =
            self.rival(parts).is_some() || parts.disk.position.incarnation < self.numbering.current;
        if parts.port.has_partner() && (is_outbid || parts.disk.names(parts.canvass.roll()).is_none()) {
            self.node.iter_mut().for_each(Node::commit_soon);
        }
        // A partner of a later release may have stored what this one cannot read.
        if self.start_node(parts).is_err() {
            parts.disk.is_unreadable = true;
            return false;
        }
        let silent_since = self.follower.as_ref().and_then(|follower| follower.silent_since);
        if !self.is_sure(parts) {
            let wants_word = self.withheld_from.is_some() && silent_since.is_none();
            self.follower.iter_mut().filter(|_| wants_word).for_each(|follower| _ = follower.mark());
        } else if let Some(first) = self.withheld_from.take() {
            let is_withheld =
                |call: &Call| matches!(call, Call::Issue(id, _) | Call::Collect(id, _) if *id >= first);
            parts
                .calls
                .unanswered(parts.port.time())
                .filter(is_withheld)
                .for_each(|call| self.give(parts, call.into_input()));
        }
        self.run_node(parts);
        if let Some(node) = &mut self.node {
            parts.reach.doubt(&mut parts.port, &parts.directory, node.take_probed());
        }
        let is_ready = self.node.as_ref().is_some_and(Node::is_ready);
        parts.replaced.may_have_partner &= !is_ready;
        let (is_covered, has_hung) = (self.is_covered(parts), self.has_hung(parts.port.time()));
        if let Some(follower) = &mut self.follower {
            (follower.is_ready, follower.is_covered, follower.has_hung) = (is_ready, is_covered, has_hung);
            follower.is_rejoining = self.node.as_ref().is_some_and(Node::is_rejoining);
            for (destination, grade) in self.asked.drain(..) {
                let bytes = self.node.as_ref().map_or(0, |node| node.stock_bytes(destination, grade));
                follower.push(&mut parts.port, Order::Stock(destination, grade, bytes));
            }
            follower.flush(&mut parts.port, parts.disk.records());
        } else if parts.port.has_partner() && parts.port.is_due(&mut self.next_declaration, DECLARE_EVERY) {
            self.declare(parts, None);
        }
        true
    }

    /// Ends the incarnation. Its last writes and unissued keys go to the partner, which starts from them.
    pub fn stop(&mut self, parts: &mut Parts) {
        let Some(node) = self.node.take() else { return };
        let cleared = node.status().alarms.into_iter().map(|alarm| Action::Node(Output::Alarm(alarm, false)));
        parts.port.out.extend(cleared);
        let (batch, unissued) = node.stop(self.is_in_step(parts));
        self.write(parts, batch);
        if let Some(follower) = &mut self.follower {
            for keys in unissued.chunks(KEYS_PER_ORDER) {
                follower.push(&mut parts.port, Order::Unissued(keys.to_vec()));
            }
            follower.flush(&mut parts.port, None);
        }
        parts.directory.tell_connected(&mut parts.port, MachineMessage::Vacated(self.incarnation));
    }

    /// Keeps the follower told of this incarnation's number, and both machines counting on the same voters.
    fn tell_follower(&mut self, parts: &mut Parts) {
        let Parts { port, canvass, .. } = parts;
        let Some(follower) = &mut self.follower else {
            if canvass.is_alone() && port.has_partner() {
                canvass.runs = canvass.heard_runs().collect();
            }
            return;
        };
        follower.incarnation = self.numbering.current.number;
        let is_told = |runs: &Runs| canvass.heard_runs().all(|(voter, run)| runs.get(&voter) == Some(&run));
        match &self.runs {
            Some((runs, mark)) if is_told(runs) => {
                if follower.confirmed >= *mark && canvass.runs != *runs {
                    canvass.runs = runs.clone();
                }
            }
            _ => {
                let runs = canvass.heard_runs().collect();
                canvass.narrow_runs(&runs);
                follower.push(port, Order::Runs(runs.clone()));
                self.runs = Some((runs, follower.mark()));
            }
        }
    }

    fn rival(&self, parts: &Parts) -> Option<u64> {
        let noted = self.node.as_ref().map_or(0, Node::noted_incarnation);
        self.numbering.rival(parts, noted).filter(|_| parts.disk.is_shared(&parts.port))
    }

    fn partner_could_win(&self) -> bool {
        self.follower.as_ref().is_some_and(|follower| follower.could_win)
    }

    /// Whether the partner would serve better: this disk has stalled, this process or its certificate is about to end,
    /// or it reaches more of the network.
    fn should_give_way(&mut self, parts: &mut Parts) -> bool {
        let (now, could) = (parts.port.time(), self.is_in_step(parts) && self.partner_could_win());
        let is_stored_there =
            |commit: Commit| self.follower.as_ref().is_some_and(|it| it.synced >= commit.mark);
        let is_behind = match self.node {
            Some(_) => self.commit.is_some_and(|it| is_stored_there(it) && !parts.disk.is_durable(it.write)),
            None => parts.disk.busy_since().is_some(),
        };
        if let Some((since, Commit { began, .. })) =
            self.own_behind_since.zip(self.commit).filter(|_| !is_behind)
        {
            self.lag.note(
                now,
                parts.port.machines.side,
                now - began..=now - began,
                since.saturating_sub(began),
            );
        }
        self.own_behind_since = is_behind.then(|| self.own_behind_since.unwrap_or(now));
        // The partner may only have asked longer ago, so both ask again.
        if could && !parts.canvass.could_win(&parts.port) {
            parts.canvass.silent(now).for_each(|voter| parts.reach.suspect(&mut parts.port, voter));
        }
        let is_asked = now < self.hands_over_until && self.is_in_step(parts);
        if is_asked && self.node.as_mut().is_none_or(|node| !node.is_ready() || node.could_successor_lease())
        {
            return true;
        }
        could
            && (self.has_stalled(&mut parts.port)
                || parts.port.is_expiring
                || parts.port.is_stopping
                || parts.reach.is_outdone(&mut parts.port, &parts.directory))
    }

    /// Whether this disk is too far behind the partner's. One that is only slowish still serves some calls, which is
    /// better than none from a successor that gets no lease. The witnesses are asked in time to have answered.
    fn has_stalled(&mut self, port: &mut Port) -> bool {
        let Some(since) = self.own_behind_since else { return false };
        let began = self.commit.map_or(since, |commit| commit.began.min(since));
        let (other, allowed) = (since - began, self.lag.time_allowed(port.machines.side, since - began));
        let mut has_taken = |time| port.has_waited_until(began + port.patience(time));
        let holds_on = (self.node.as_mut()).is_some_and(|node| {
            node.needs_lease() && has_taken(allowed / 2) && !node.could_successor_lease()
        });
        has_taken(if holds_on { other + DISK_LAG } else { allowed })
    }

    /// Moves between being alone and being in step.
    fn review_partner(&mut self, parts: &mut Parts) {
        let now = parts.port.time();
        let silent_since = self.follower.as_ref().and_then(|follower| follower.silent_since);
        // Nothing waits for a lone machine's follower, which may be busy with its copy.
        let silence = if parts.canvass.is_alone() { PATIENCE } else { SILENCE };
        if silent_since.is_some_and(|at| parts.port.has_waited_until(at + parts.port.patience(silence)))
            || (self.follower.is_some() && !parts.port.has_partner())
        {
            let unheard = self.follower.as_ref().filter(|follower| follower.confirmed == 0);
            self.unheard = unheard.map(|follower| (follower.session, now + PATIENCE));
            self.end_session();
        } else if silent_since
            .is_some_and(|at| parts.port.has_waited_until(at + parts.port.patience(silence - ANSWER_WITHIN)))
        {
            parts.miss_partner();
        }
        let synced = self.follower.as_ref().map_or(0, |follower| follower.synced);
        let there = parts.port.machines.side.other();
        if let Some((_, began, ended)) = self.partner_behind.take_if(|(mark, ..)| synced >= *mark) {
            self.lag.note(now, there, now - self.partner_synced.1.max(began)..=now - began, ended - began);
        }
        if let Some(commit) =
            self.commit.filter(|commit| parts.disk.is_durable(commit.write) && synced < commit.mark)
        {
            self.partner_behind.get_or_insert((commit.mark, commit.began, now));
        }
        // A follower that has gone is found out sooner than one whose disk is slow.
        if let Some(((.., since), follower)) = self.partner_behind.zip(self.follower.as_mut())
            && follower.heard <= since
            && follower.silent_since.is_none()
            && parts.port.reached(since + parts.port.patience(ASK_LAGGARD_AFTER))
        {
            follower.mark();
        }
        if self.partner_synced.0 != synced {
            self.partner_synced = (synced, now);
        }
        // Commits that did not wait for the partner may have queued behind one sync of its own, as no other does.
        let lags = self.partner_behind.is_some_and(|(_, began, ended)| {
            let began_there = self.partner_synced.1.clamp(began, ended + DISK_LAG);
            parts.port.has_waited_until(
                began_there + parts.port.patience(self.lag.time_allowed(there, ended - began)),
            )
        });
        if lags && synced > 0 {
            self.probation_until = now + PROBATION;
        }
        let stands_alone = !parts.port.reached(self.stands_alone_until) && !parts.port.is_stopping;
        let is_on_probation = now < self.probation_until && !parts.port.is_stopping;
        // A claim takes a sync, during which a disk that is only just too slow catches up.
        let is_claiming =
            is_on_probation && !parts.canvass.is_alone() && parts.canvass.could_win(&parts.port);
        match self.follower.as_mut().filter(|_| !lags && !stands_alone && !is_claiming) {
            None if parts.canvass.is_alone() => {}
            None => {
                self.release_at = None;
                parts.claim();
            }
            Some(_) if parts.canvass.is_alone() && (synced == 0 || is_on_probation) => {}
            Some(follower) => match self.release_at {
                None => {
                    parts.take_stance(Stance::Watching);
                    self.release_at = Some(follower.mark());
                }
                Some(mark) if synced >= mark => parts.take_stance(Stance::Releasing),
                Some(_) => {}
            },
        }
        let is_unconfirmed = self.follower.is_none() && !parts.canvass.is_alone();
        self.unconfirmed_since = is_unconfirmed.then(|| self.unconfirmed_since.unwrap_or(now));
    }

    fn run_node(&mut self, parts: &mut Parts) {
        let synced = self.follower.as_ref().map_or(0, |follower| follower.synced);
        let needs_partner = !parts.canvass.is_alone() && !planted::has(Bug::CommitToOneDisk);
        let is_done = |commit: &mut Commit| {
            parts.disk.is_durable(commit.write) && (!needs_partner || synced >= commit.mark)
        };
        if let Some(commit) = self.commit.take_if(is_done) {
            parts.canvass.reached = commit.position;
            self.numbering.outbid(parts, commit.rival);
            self.give(parts, Input::Synced);
        }
        let mut outputs = std::mem::take(&mut self.outputs);
        while let Some(node) = &mut self.node {
            self.fence
                .for_node
                .drain(..)
                .map(Call::into_input)
                .for_each(|input| node.handle(parts.port.now, input));
            if parts.disk.is_shared(&parts.port) {
                node.set_incarnation(self.numbering.current.number);
            }
            node.set_alone(parts.canvass.is_alone(), parts.port.time() < self.stands_alone_until);
            node.set_gone(&parts.port.machines.gone);
            parts.replaced.set_witnesses(node.witnesses());
            node.set_slack(parts.port.lateness.round_trip());
            node.poll(parts.port.now, &mut outputs);
            parts.port.wake = parts.port.wake.min(node.wake_at());
            outputs.drain(..).for_each(|output| self.perform(parts, output));
            self.fence.release(parts, self.follower.as_mut());
            if self.fence.for_node.is_empty() {
                break;
            }
        }
        self.outputs = outputs;
    }

    fn perform(&mut self, parts: &mut Parts, output: Output) {
        match output {
            Output::Send { to, bytes } => {
                if Packet::vouches(&bytes) {
                    parts.replaced.ask_about_partner(&mut parts.port, &parts.directory, to);
                }
                self.fence.send(parts, self.follower.as_mut(), to, bytes)
            }
            Output::Commit(batch) => self.commit = Some(self.write(parts, batch)),
            Output::Reply(id, Err(Denied::NotFound)) if parts.replaced.is_in_doubt(parts.port.time()) => {
                self.perform(parts, Output::Reply(id, Err(Denied::Refused(Refusal::CatchingUp))))
            }
            Output::Reply(id, reply) => {
                self.follower.iter_mut().for_each(|follower| follower.needed_at = Some(parts.port.time()));
                self.fence.hold_reply(self.follower.as_mut(), id, reply)
            }
            other => parts.port.out.push(Action::Node(other)),
        }
    }

    fn write(&mut self, parts: &mut Parts, mut batch: Batch) -> Commit {
        let rival = self.rival(parts);
        self.numbering.outbid(parts, rival.filter(|_| parts.canvass.is_alone()));
        self.tell_follower(parts);
        let mut incarnation = self.numbering.current;
        // Until it has a lease it acts on nothing, and must not come to outrank a partner that it knows nothing of.
        if parts.replaced.may_have_partner {
            incarnation.number = parts.disk.position.incarnation.number;
        }
        parts.disk.mark(&parts.port, &mut batch, incarnation, parts.canvass.roll());
        let mark =
            self.follower.as_mut().map_or(FIRST_MARK, |follower| follower.commit(&mut parts.port, &batch));
        let (began, write) = (parts.port.time(), parts.disk.write(batch));
        Commit { began, write, mark, position: parts.disk.position, rival }
    }
}
