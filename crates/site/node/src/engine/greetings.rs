//! Revocations cross a healed cut before any key does. A connection opens with a greeting, which says what its sender has
//! revoked. If that may be more than this machine has, no key leaves for a pair with that node until it has caught up.
//!
//! That is checked as a reply leaves, at the machine that has the caller, so it holds wherever the call was when the
//! greeting came. Partners pass greetings on ahead of their replies, since each takes calls for the other.
//!
//! Other pairs go on, and so do these while an edition that revokes nothing arrives. A false greeting stops only the
//! pairs with its sender, and with nodes that cannot be reached.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use keybraid_config::{Loaded, MAX_EDITIONS};
use keybraid_core::wire::{EditionsMessage, Packet};
use keybraid_core::{Line, MILLISECOND, MachineId, Micros, NodeId, Refusal};

use super::admission::FirstGreetings;
use super::calls::Reply;
use super::handle::{Caller, EngineHandle, Event, KeyRequest};
use crate::peers::Peers;

/// Counted from when the call came. It leaves time to serve it.
const LONGEST_WAIT: Duration = Duration::from_millis(150);
const LOOK_EVERY: Micros = 5 * MILLISECOND;
/// A machine that is ahead may drop its edition, or be cut off again.
const ASK_EVERY: Micros = 500 * MILLISECOND;
const MAX_UNANSWERED: u32 = 10;

/// A machine whose greeting showed other revocations, and an edition that this one lacks.
#[derive(Default)]
struct Ahead {
    ids: Vec<String>,
    checksum: u64,
    ask_at: Micros,
    unanswered: u32,
    /// The partner may not hear that machine itself.
    remind_partner_at: Micros,
}

impl Ahead {
    /// It then counts as cut off again, until its next message of any kind.
    fn is_silent(&self) -> bool {
        self.unanswered > MAX_UNANSWERED
    }

    fn greeting(&self, of: MachineId) -> Vec<u8> {
        Packet::Editions(EditionsMessage::Greeting(of, self.ids.clone(), self.checksum)).encode()
    }
}

struct HeldCall {
    call: KeyRequest,
    came: Instant,
    caller: Caller,
    engine: EngineHandle,
}

#[derive(Default)]
pub(super) struct Greetings {
    pub first: FirstGreetings,
    /// Otherwise every key comes by way of the partner, so a greeting of that one's holds for all pairs.
    pub is_active: bool,
    partner: Option<MachineId>,
    ahead: BTreeMap<MachineId, Ahead>,
    calls: Vec<HeldCall>,
    replies: Vec<Reply>,
}

impl Greetings {
    /// The handshake has brought a greeting, but may have stalled after it.
    pub fn on_connected(&mut self, config: &Loaded, peers: &mut Peers, line: Line) {
        let is_partner = line.machine == config.me().partner();
        let others =
            self.ahead.iter().filter(|(of, it)| is_partner && **of != line.machine && !it.is_silent());
        for greeting in [peers.greeter.greeting()].into_iter().chain(others.map(|(of, it)| it.greeting(*of)))
        {
            peers.send(line.machine, Some(line.serial), &greeting);
        }
    }

    pub fn on_greeting(
        &mut self,
        config: &Loaded,
        peers: &mut Peers,
        [from, of]: [MachineId; 2],
        (mut ids, checksum): (Vec<String>, u64),
    ) {
        let (me, partner) = (config.me(), config.me().partner());
        if of == me || from != of && from != partner {
            return;
        }
        self.partner = Some(partner);
        ids.truncate(MAX_EDITIONS);
        let is_ahead = lacks_any(config, &ids) && checksum != peers.greeter.checksum(config);
        if from == of || is_ahead {
            self.first.on_greeting(of, is_ahead.then_some(&ids));
        }
        // The partner may lack what this machine has.
        if from != partner {
            let greeting = Packet::Editions(EditionsMessage::Greeting(of, ids.clone(), checksum));
            peers.send_on_each(partner, &greeting.encode());
        }
        if is_ahead {
            let ahead = self.ahead.entry(of).or_default();
            (ahead.ids, ahead.checksum, ahead.unanswered) = (ids, checksum, 0);
        }
    }

    /// Call before the core has the message.
    pub fn on_heard(&mut self, now: Micros, peers: &mut Peers, from: MachineId) {
        let Some(ahead) = self.ahead.get_mut(&from) else { return };
        ahead.unanswered = 0;
        if let Some(partner) = self.partner.filter(|it| *it != from && now >= ahead.remind_partner_at) {
            ahead.remind_partner_at = now + ASK_EVERY;
            peers.send_on_each(partner, &ahead.greeting(from));
        }
    }

    /// The machine says which editions it holds now.
    pub fn on_answer(&mut self, config: &Loaded, from: MachineId, ids: &[String]) {
        if self.ahead.contains_key(&from) && !lacks_any(config, ids) {
            self.ahead.remove(&from);
        }
    }

    /// Whether keys that are shared with these nodes must wait.
    fn is_behind(&self, nodes: impl Iterator<Item = NodeId> + Clone) -> bool {
        self.ahead.iter().filter(|(_, it)| !it.is_silent()).any(|(of, _)| match self.partner {
            Some(partner) if partner == *of => !self.is_active,
            _ => nodes.clone().any(|node| node == of.node),
        })
    }

    /// Such a call spends no key on a reply that could not leave.
    pub fn holds_up(&self, call: &KeyRequest) -> bool {
        match call {
            KeyRequest::Issue(request) => self.is_behind([request.slave_node].into_iter()),
            KeyRequest::Collect(request) => {
                self.is_behind(request.ids.iter().filter_map(|id| Some(id.origin()?.0)))
            }
        }
    }

    pub fn hold(&mut self, call: KeyRequest, came: Instant, caller: Caller, engine: &EngineHandle) {
        self.calls.push(HeldCall { call, came, caller, engine: engine.clone() });
    }

    /// Every reply of the core's leaves by this way. Whoever awaits it then checks that neither of its pair has been revoked.
    pub fn send(&mut self, config: &Loaded, peers: &mut Peers, reply: Reply) {
        if self.may_leave(config, peers, &reply) {
            return reply.caller.answer(reply.answer);
        }
        let unheard = Vec::from_iter(reply.nodes().filter(|node| is_unheard(config, peers, *node)));
        unheard.into_iter().flat_map(|node| config.other_machines(node)).for_each(|it| peers.connect(it));
        self.replies.push(reply);
    }

    /// The core can serve a pair without hearing from its other node, and a cut heals one connection at a time. So while
    /// any node is ahead, one that has yet to greet this machine is taken to be so too.
    fn may_leave(&self, config: &Loaded, peers: &Peers, reply: &Reply) -> bool {
        let is_any_ahead = self.ahead.iter().any(|(of, it)| !it.is_silent() && Some(*of) != self.partner);
        let is_in_doubt = is_any_ahead && reply.nodes().any(|node| is_unheard(config, peers, node));
        reply.answer.is_err() || !(is_in_doubt || self.is_behind(reply.nodes()))
    }

    /// Returns when to do so again.
    pub fn poll(&mut self, now: Micros, config: &Loaded, peers: &mut Peers) -> Micros {
        self.ahead.retain(|machine, ahead| {
            if ahead.is_silent() {
                return true;
            }
            if now >= ahead.ask_at {
                (ahead.ask_at, ahead.unanswered) = (now + ASK_EVERY, ahead.unanswered + 1);
                peers.send(*machine, None, &Packet::Editions(EditionsMessage::Which(now)).encode());
            }
            lacks_any(config, &ahead.ids) && ahead.checksum != peers.greeter.checksum(config)
        });
        for reply in std::mem::take(&mut self.replies) {
            if self.may_leave(config, peers, &reply) {
                reply.caller.answer(reply.answer);
            } else if now >= reply.came + LONGEST_WAIT.as_micros() as Micros {
                // Dropping its receipt tells the core that the keys were not sent.
                reply.caller.refuse(Refusal::CatchingUp);
            } else {
                self.replies.push(reply);
            }
        }
        for held in std::mem::take(&mut self.calls) {
            if !self.holds_up(&held.call) {
                held.engine.send(Event::Call(held.call, held.came, held.caller));
            } else if held.came.elapsed() >= LONGEST_WAIT {
                held.caller.refuse(Refusal::CatchingUp);
            } else {
                self.calls.push(held);
            }
        }
        let look_at =
            if self.calls.is_empty() && self.replies.is_empty() { Micros::MAX } else { now + LOOK_EVERY };
        self.ahead.values().filter(|it| !it.is_silent()).map(|it| it.ask_at).fold(look_at, Micros::min)
    }
}

/// A retired node has nothing to say.
fn is_unheard(config: &Loaded, peers: &Peers, node: NodeId) -> bool {
    let machines = || config.other_machines(node);
    node != config.core.id && machines().next().is_some() && !machines().any(|it| peers.has_greeted(it))
}

fn lacks_any(config: &Loaded, ids: &[String]) -> bool {
    ids.iter().any(|id| !config.editions.has_heard_of(id))
}
