//! What reaches a machine from applications, devices, its disk and other nodes.

use super::api::{Action, Line, MachineId};
use super::health::reach::UNHEARD;
use super::messages::{Call, ToPartner};
use super::parts::Parts;
use super::{Machine, State};
use crate::view::register::{Request, Verb};
use crate::wire::{Busy, MachineMessage, Packet, RecorderMessage, ViewMessage};
use crate::{Input, NodeId};

impl Machine {
    pub(super) fn give(&mut self, input: Input) {
        if let State::Active(active) = &mut self.state {
            active.give(&self.parts, input);
        }
    }

    pub(super) fn on_input(&mut self, input: Input) {
        let Parts { port, disk, election, notes, calls, recoveries, .. } = &mut self.parts;
        match Call::of(input) {
            Ok(call) => {
                calls.note(port.time(), &call);
                match &mut self.state {
                    State::Following(following) => following.pass_on(call),
                    State::Active(active) => active.on_call(&self.parts, call),
                    State::Waiting(_) => {}
                }
            }
            Err(Input::Amend(mut config)) => {
                recoveries.news.amend(&mut config);
                port.config = config.clone();
                self.give(Input::Amend(config));
            }
            Err(Input::Synced) => {
                disk.on_synced(port.time());
                notes.on_synced(port, disk);
            }
            Err(Input::Reconfigure(mut config)) => {
                recoveries.news.amend(&mut config);
                if std::mem::replace(&mut port.config, config.clone()).witnesses != config.witnesses {
                    election.on_new_settings(port);
                }
                self.give(Input::Reconfigure(config));
            }
            Err(input) => self.give(input),
        }
    }

    /// A standby passes its calls on, so the active machine's queue is its own too.
    pub(super) fn tell_of_queue(&mut self, node: NodeId, busy: Busy) {
        let (port, first) = (&mut self.parts.port, MachineId::first(node));
        if port.time() < self.has_stale_calls_until {
            return;
        }
        if node != port.config.id {
            let second = port.is_paired(node).then(|| first.partner());
            [first].into_iter().chain(second).for_each(|to| port.send(to, None, MachineMessage::Busy(busy)));
        } else if port.has_partner() && matches!(self.state, State::Active(_)) {
            port.tell_partner(None, &ToPartner::Busy(busy));
        }
    }

    fn announce(&mut self, line: Line, answers: u64) {
        if let State::Active(active) = &self.state
            && let Some(here) = active.announcement(answers)
        {
            self.parts.port.answer(line, here);
        }
    }

    pub(super) fn on_connected(&mut self, line: Line) {
        self.announce(line, 0);
        self.parts.recoveries.news.on_connected(&mut self.parts.port, line);
        self.parts.election.on_connected(line.machine);
        if self.parts.peer_table.on_connected(line) {
            self.give(Input::Connected(line.machine.node));
        }
    }

    /// Takes a message from any machine, even its partner or itself.
    pub(super) fn on_view_message(&mut self, from: Line, message: ViewMessage) {
        let Parts { port, disk, election, notes, replaced, recordings, recoveries, .. } = &mut self.parts;
        match message {
            // The nodes that it is a witness for would name it, and then its original again.
            ViewMessage::Request { .. } if replaced.is_copy => {}
            ViewMessage::Request { question, request, .. } => {
                if from.machine == port.me().partner() {
                    election.learn(port, &request.after);
                }
                recordings.on_view(port, from.machine.node, &request.after);
                if matches!(&request.verb, Verb::Accept(_, next) if next.heir.is_some()) {
                    recordings.on_heard(port, from.machine);
                }
                notes.on_request(port, disk, from, question, &request);
                let node = from.machine.node;
                notes.get(node).into_iter().for_each(|note| recoveries.watches.on_noted(port, node, note))
            }
            ViewMessage::Answer { question, answer, is_stored } => {
                election.on_answer(port, from, question, answer, is_stored)
            }
        }
    }

    fn on_recorder_message(&mut self, from: Line, message: RecorderMessage, bytes: Vec<u8>) {
        let Parts { port, peer_table, recordings, recall, replaced, .. } = &mut self.parts;
        match (message, &mut self.state) {
            (RecorderMessage::Record { session, number, entry }, _) => {
                // A session's beginning and the end of its copy bear on recoveries.
                if number > 1 && entry.as_ref().is_some_and(|it| !it.ends_copy) {
                    self.news.on_record();
                }
                recordings.on_record(port, from, session, number, entry)
            }
            (answer @ RecorderMessage::Recorded { .. }, State::Active(active)) => {
                active.recorder.on_recorded(port, from.machine, Some(from.serial), answer)
            }
            (RecorderMessage::Recorded { .. }, State::Following(following)) => {
                following.on_recorded(from.machine, bytes)
            }
            (RecorderMessage::Recorded { .. }, _) => {}
            (RecorderMessage::Seal { .. }, _) if replaced.is_copy => {}
            (RecorderMessage::Seal { question, needs: Some(run), .. }, _)
                if run != port.run || recordings.puts_off_heir(port, from.machine.node, question.view) => {}
            // A copy of a node's sole machine must not hold up its original.
            (RecorderMessage::Seal { question, since, disk_at, most_bytes, may_leave_out, .. }, _) => {
                match port.is_paired(from.machine.node) || peer_table.admits(port, from) {
                    true => recordings.on_seal(
                        port,
                        from,
                        question,
                        [since, disk_at],
                        (most_bytes, may_leave_out),
                    ),
                    false => peer_table.defer(port.time(), from, bytes),
                }
            }
            (answer @ RecorderMessage::Sealed { .. }, _) => recall.on_sealed(port, from.machine, answer),
        }
    }

    pub(super) fn on_message(&mut self, from: Line, bytes: Vec<u8>) {
        let Parts { port, peer_table, election, reach, replaced, .. } = &mut self.parts;
        let node = from.machine.node;
        match Packet::machine_message(&bytes) {
            None => {
                reach.on_heard(from.machine);
                if peer_table.admits(port, from) {
                    self.give(Input::Message { from: node, bytes });
                } else {
                    peer_table.defer(port.time(), from, bytes);
                }
            }
            Some(Err(_)) => {}
            Some(Ok(MachineMessage::Here { incarnation, is_waiting: true, .. })) => {
                peer_table.on_copy_waiting(port, from, incarnation)
            }
            Some(Ok(MachineMessage::Here { incarnation, answers, .. })) => {
                let is_new =
                    peer_table.on_here(port, from, incarnation, answers, election.round_trip(from.machine));
                for bytes in peer_table.take_deferred(port.time(), from) {
                    self.on_message(from, bytes);
                }
                if is_new {
                    self.parts.election.on_connected(from.machine);
                    self.give(Input::Connected(node));
                }
            }
            Some(Ok(MachineMessage::Who { has_copy, challenge })) => {
                if has_copy {
                    replaced.on_copy_seen(port.time());
                }
                // It may know of a later view.
                election.on_connected(from.machine);
                self.announce(from, challenge);
            }
            Some(Ok(MachineMessage::Replaced { incarnation, by })) => {
                replaced.on_word(port, node, incarnation, by)
            }
            Some(Ok(MachineMessage::Recorder(message))) => self.on_recorder_message(from, *message, bytes),
            Some(Ok(MachineMessage::Recovery(message))) => self.on_recovery_message(from, *message),
            Some(Ok(MachineMessage::Seat(seat))) => self.on_seat(from, seat),
            Some(Ok(MachineMessage::Busy(busy))) => port.out.push(Action::Busy(node, busy)),
            Some(Ok(MachineMessage::Vacated(incarnation))) => peer_table.on_vacated(from, incarnation),
            Some(Ok(MachineMessage::ReachedAll { repeats })) => {
                reach.callers.on_reached_all(port.time(), from.machine, repeats)
            }
            Some(Ok(MachineMessage::PartnerRevoked)) => {
                reach.callers.on_partner_revoked(port.time(), from.machine)
            }
            Some(Ok(MachineMessage::View(message))) => match &*message {
                // Such a run needs no other machine's consent. So it must not have an old map, or depose its original.
                ViewMessage::Request { request, has_partner: false, .. }
                    if matches!(request.verb, Verb::Prepare(_)) =>
                {
                    if port.is_paired(node) {
                        return;
                    }
                    match request.after.machines.len() > 1 || peer_table.admits(port, from) {
                        true => self.on_view_message(from, *message),
                        false => peer_table.defer(port.time(), from, bytes),
                    }
                }
                ViewMessage::Request { request, .. }
                    if may_drop_member(request)
                        && reach.callers.puts_off_claim(port, peer_table, from.machine) => {}
                _ => self.on_view_message(from, *message),
            },
            Some(Ok(MachineMessage::Ping { nonce, misses_partner })) => {
                reach.callers.on_ping(port, from, nonce, misses_partner);
                match (&mut self.state, misses_partner) {
                    // Machines often fail together, and an idle one would not miss its standby until it was needed.
                    (State::Active(active), true) => _ = active.ask_standby(),
                    (State::Following(_), false) if nonce == UNHEARD => {
                        port.tell_partner(None, &ToPartner::Ping { nonce, machines: [from.machine].into() })
                    }
                    _ => {}
                }
            }
            Some(Ok(MachineMessage::Pong { nonce, partner_lives })) => {
                reach.on_pong(port.time(), from.machine, nonce, partner_lives)
            }
            Some(Ok(MachineMessage::Missed)) => {
                let has_role = match &mut self.state {
                    State::Active(active) => active.ask_standby() || active.is_alone(),
                    State::Following(following) => following.is_covered,
                    State::Waiting(_) => false,
                };
                if has_role {
                    self.parts.miss_partner();
                }
            }
        }
    }
}

fn may_drop_member(Request { after, verb }: &Request) -> bool {
    !after.standbys.is_empty()
        && match verb {
            Verb::Ask => false,
            Verb::Prepare(_) => true,
            Verb::Accept(ballot, next) => ballot.round == 0 && next.standbys.is_empty(),
        }
}
