//! A machine's changes of role.

use super::active::Active;
use super::api::{Action, Line, Machines};
use super::following::Following;
use super::messages::{Candidate, ToPartner};
use super::parts::Parts;
use super::vote::Stance;
use super::votes::Votes;
use super::waiting::{PATIENCE, Waiting};
use super::{Machine, State};
use crate::wire::Position;
use crate::{AlarmKind, Micros, SECOND};

/// Starts, catch-ups and a witness's restart are all over sooner.
const ALARM_AFTER: Micros = 5 * SECOND;
/// A machine that was paused has worked through the calls that piled up within this long.
const STALE_CALLS_LAST: Micros = 3 * SECOND / 2;

impl Machine {
    pub(super) fn is_serving(&self) -> bool {
        match &self.state {
            State::Waiting(_) => false,
            State::Following(_) => true,
            State::Active(active) => active.is_serving(&self.parts),
        }
    }

    /// Whether it may serve without its partner's confirmation.
    pub fn is_alone(&self) -> bool {
        self.parts.canvass.is_alone()
    }

    pub(super) fn is_covered(&self) -> bool {
        match &self.state {
            State::Waiting(_) => false,
            State::Following(following) => following.is_covered,
            State::Active(active) => active.is_covered(&self.parts),
        }
    }

    /// Returns false if the role has changed.
    pub(super) fn poll_role(&mut self) -> bool {
        let keeps_role = match &mut self.state {
            State::Waiting(waiting) => !waiting.poll(&mut self.parts),
            State::Following(following) => following.poll(&mut self.parts),
            State::Active(active) => {
                active.node.iter_mut().for_each(|node| node.set_stopping(self.parts.port.is_stopping));
                active.poll(&mut self.parts)
            }
        };
        match &self.state {
            _ if keeps_role => {}
            State::Waiting(waiting) => self.go_alone(waiting.is_heir && self.is_alone()),
            _ => self.step_down(),
        }
        keeps_role
    }

    pub(super) fn review_service(&mut self) {
        let (is_serving, is_covered, now) = (self.is_serving(), self.is_covered(), self.parts.port.time());
        let is_out = self.parts.is_out();
        let Parts { port, calls, replaced, .. } = &mut self.parts;
        self.served_at = if is_serving { now } else { self.served_at };
        self.covered_at = if is_covered || !port.has_partner() { now } else { self.covered_at };
        calls.forget_stored(now, is_serving && !port.has_just_woken());
        calls.refuse_overdue(port, now >= self.served_at + PATIENCE || is_out);
        port.set_alarm(AlarmKind::NoActive, !replaced.is_copy && now >= self.served_at + ALARM_AFTER);
        port.set_alarm(AlarmKind::NoCover, is_serving && now >= self.covered_at + ALARM_AFTER);
    }

    /// A second copy of a machine gets no role, or loses it. Waiting alone does not stop a vote, or nodes that
    /// lost a machine together would wait for one another.
    pub(super) fn review_votes(&mut self) {
        let Parts { port, disk, canvass, replaced, votes, .. } = &mut self.parts;
        canvass.disk = disk.position;
        canvass.on_stored(disk.names(canvass.roll()).is_some_and(|write| disk.is_durable(write)));
        match &self.state {
            State::Waiting(_) if replaced.is_copy => *votes = None,
            State::Waiting(_) => {}
            _ => _ = votes.get_or_insert_with(|| Votes::new(port.random())),
        }
    }

    /// The connection to the process that it leads or follows.
    pub(super) fn session_line(&self) -> Option<u64> {
        match &self.state {
            State::Waiting(_) => None,
            State::Following(following) => Some(following.line),
            State::Active(active) => active.followers_line(),
        }
    }

    /// A copy of the partner that is active, and leads nobody, asks for no [seat](super::seat) until it steps down.
    fn on_partners_disk(&mut self, line: u64, position: Position) {
        let (is_copys, parts) = (self.session_line().is_some_and(|it| it != line), &mut self.parts);
        parts.latest_disk.on_heard(&parts.port, line, position);
        if parts.latest_disk.ahead_of(&parts.port, position.max(parts.disk.position)).is_some() {
            parts.port.tell_partner(Some(line), &ToPartner::Outdone);
        } else if is_copys && position < parts.disk.position {
            parts.port.tell_partner(Some(line), &ToPartner::Disk(parts.disk.position));
        }
        self.yield_to_later_disk(line, position);
    }

    /// The partner has followed another process since, and this one would overwrite what they acted on. Only the vote
    /// or another follower can show otherwise.
    fn yield_to_later_disk(&mut self, line: u64, position: Position) {
        if let State::Active(active) = &mut self.state
            && position > self.parts.disk.position
            && !self.parts.canvass.is_alone()
            && active.followers_line().is_none_or(|followers| followers == line)
        {
            active.end_session();
            self.step_down();
        }
    }

    pub(super) fn tell_of_disk(&mut self) {
        let (has_session, parts) = (self.session_line().is_some(), &mut self.parts);
        if !has_session && parts.port.has_partner() && !parts.is_out() {
            parts.latest_disk.tell(&mut parts.port, parts.disk.position);
        }
    }

    fn go_alone(&mut self, is_heir: bool) {
        if !self.is_alone() {
            self.parts.disk.doubt();
        }
        self.parts.take_stance(Stance::Alone);
        self.takeovers += 1;
        self.state = State::Active(Active::new(&mut self.parts, is_heir).into());
    }

    pub(super) fn hand_over(&mut self) {
        if matches!(&self.state, State::Active(active) if active.is_in_step(&self.parts)) {
            self.step_down();
        }
    }

    pub(super) fn rearrange(&mut self, machines: Machines) {
        let Parts { port, directory, canvass, replaced, .. } = &mut self.parts;
        assert_eq!(machines.side, port.machines.side, "a machine keeps its side");
        let had_partner = port.has_partner();
        port.machines = machines;
        // The partner may be no new one, and have gone on without this machine.
        if port.has_partner() && std::mem::take(&mut replaced.may_have_partner) {
            return self.step_down();
        }
        // The second machine may not have heard, and must not win against one that now needs no vote.
        if had_partner && !port.has_partner() && !port.is_shut_out() && !canvass.is_alone() {
            canvass.close(port, directory, canvass.roll().clone());
            self.step_down();
        }
    }

    pub(super) fn take_over_on_word(&mut self) {
        let parts = &mut self.parts;
        match &self.state {
            _ if parts.is_out() => {}
            State::Waiting(waiting) if !waiting.hears_partner(parts.port.time()) => self.go_alone(false),
            // Its node's memory may be older than what the partner has done since.
            State::Active(active) if !active.is_serving(parts) => {
                self.step_down();
                self.go_alone(false);
            }
            _ => {}
        }
    }

    pub(super) fn step_down(&mut self) {
        let parts = &mut self.parts;
        self.state = State::Waiting(match &mut self.state {
            State::Waiting(_) => return,
            State::Following(following) => {
                let mut waiting = Waiting::new(parts, following.has_caught_up());
                waiting.is_heir = following.has_caught_up() && following.is_ready;
                waiting
            }
            State::Active(active) => {
                let hands_over = active.is_in_step(parts);
                active.stop(parts);
                self.has_stale_calls_until = parts.port.time() + STALE_CALLS_LAST;
                let mut waiting = Waiting::new(parts, false);
                waiting.give_way(&parts.port, hands_over);
                waiting
            }
        });
    }

    pub(super) fn end_session(&mut self) {
        match &mut self.state {
            State::Active(active) => active.end_session(),
            _ => self.step_down(),
        }
    }

    pub(super) fn on_partner_message(&mut self, line: u64, message: ToPartner) {
        let parts = &mut self.parts;
        if let ToPartner::Seat(seat) = message {
            let machine = parts.port.me().partner();
            return self.on_seat(Line { machine, serial: line }, seat);
        }
        match (&message, &mut self.state) {
            (ToPartner::Disk(position), _) => return self.on_partners_disk(line, *position),
            (ToPartner::Outdone, State::Waiting(waiting)) => return waiting.on_outdone(parts),
            _ => {}
        }
        if let (ToPartner::Waiting(Candidate { position, .. }), State::Waiting(_)) = (&message, &self.state) {
            parts.latest_disk.on_heard(&parts.port, line, *position);
            if parts.latest_disk.ahead_of(&parts.port, parts.disk.position.max(*position)).is_some() {
                return;
            }
        }
        parts.port.partners_line = Some(line);
        if let ToPartner::Active { incarnation, .. } = message {
            parts.learn_of(incarnation.number);
        }
        let mut keeps_role = true;
        match (&mut self.state, message) {
            _ if parts.is_out() => {}
            (State::Active(active), ToPartner::Follow(follow)) => active.on_follow(&mut parts.port, follow),
            (State::Active(active), ToPartner::Waiting(candidate)) => {
                keeps_role = active.on_candidate(parts, line, candidate);
                self.yield_to_later_disk(line, candidate.position);
            }
            (State::Active(active), ToPartner::Active { incarnation, is_alone, .. }) => {
                // The later one need not be the winner, and voters on a closed list would never tell it so.
                keeps_role = match (parts.canvass.is_alone(), is_alone) {
                    (true, false) => true,
                    (false, true) if !active.is_serving(parts) => false,
                    _ => incarnation < active.incarnation,
                };
            }
            (State::Following(following), ToPartner::Lead(lead)) if lead.session == following.session => {
                keeps_role = following.on_lead(parts, lead);
            }
            // The process that it follows has stopped leading.
            (State::Following(following), message @ (ToPartner::Waiting(_) | ToPartner::Unfit))
                if line == following.line =>
            {
                self.end_session();
                self.on_partner_message(line, message);
            }
            (State::Waiting(waiting), ToPartner::Lead(lead)) if lead.session == waiting.session => {
                self.state = State::Following(Following::new(parts, line, lead.session).into());
                self.on_partner_message(line, ToPartner::Lead(lead));
            }
            (State::Waiting(waiting), ToPartner::Waiting(candidate))
                if !parts.canvass.is_alone()
                    && (candidate.gives_way || !waiting.tries_vote_first(&mut parts.port)) =>
            {
                waiting.on_partner_heard(parts);
                parts.learn_of(candidate.position.incarnation.number);
                if waiting.outranks(parts, &candidate) {
                    self.takeovers += u64::from(candidate.gives_way);
                    // An empty disk, or one of another history, may have replaced one that was ahead.
                    if candidate.position.incarnation != parts.disk.position.incarnation {
                        parts.disk.doubt();
                    }
                    let hands_over = candidate.gives_way && candidate.position == parts.disk.position;
                    self.state = State::Active(Active::new(parts, waiting.is_heir && hands_over).into());
                    self.on_partner_message(line, ToPartner::Waiting(candidate));
                }
            }
            (State::Waiting(waiting), ToPartner::Active { .. }) if !parts.canvass.is_alone() => {
                waiting.on_partner_heard(parts)
            }
            (State::Following(_), ToPartner::Ping { nonce, machines }) => {
                parts.reach.call_for_partner(&parts.port, nonce, machines)
            }
            (State::Active(_), ToPartner::Ping { machines, .. }) => {
                machines.iter().for_each(|machine| parts.reach.on_awaited(&mut parts.port, machine.node))
            }
            (_, ToPartner::Silent { nonce, machines }) => parts.reach.on_report(&parts.port, nonce, machines),
            (_, ToPartner::Busy(busy)) => parts.port.out.push(Action::Busy(parts.port.config.id, busy)),
            (State::Waiting(waiting), ToPartner::Unfit) => waiting.on_partner_unfit(),
            _ => {}
        }
        if !keeps_role {
            self.step_down();
        }
    }
}
