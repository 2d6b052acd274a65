//! Revocations cross a healed cut before any key does. A connection opens with a greeting, which says what its sender has
//! revoked. If that may be more than this machine has, calls for pairs with that node wait until it has caught up.
//!
//! Other pairs go on, and so do these while an edition that revokes nothing arrives. A false greeting stops only the
//! pairs with its sender.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use keybraid_config::{Loaded, MAX_EDITIONS};
use keybraid_core::wire::{EditionsMessage, Packet};
use keybraid_core::{Line, MILLISECOND, MachineId, Micros, NodeId, Refusal, Revocations};

use super::admission::FirstGreetings;
use super::handle::{Caller, EngineHandle, Event, KeyRequest};
use crate::peers::Peers;

/// Counted from when the call came. It leaves time to serve it.
const LONGEST_WAIT: Duration = Duration::from_millis(150);
const LOOK_EVERY: Micros = 5 * MILLISECOND;
/// A machine that is ahead may drop its edition, or be cut off again.
const ASK_EVERY: Micros = 500 * MILLISECOND;
const MAX_UNANSWERED: u32 = 10;

/// A machine whose greeting showed other revocations, and an edition that this one lacks.
struct Ahead {
    ids: Vec<String>,
    checksum: u64,
    ask_at: Micros,
    unanswered: u32,
}

struct Held {
    call: KeyRequest,
    came: Instant,
    caller: Caller,
    engine: EngineHandle,
}

#[derive(Default)]
pub(super) struct Greetings {
    pub first: FirstGreetings,
    ahead: BTreeMap<MachineId, Ahead>,
    held: Vec<Held>,
    checksum: Checksum,
}

impl Greetings {
    pub fn on_connected(&mut self, config: &Loaded, peers: &mut Peers, line: Line) {
        let own = (config.me(), config.revision.editions.clone(), self.checksum.of(config));
        let is_partner = line.machine == config.me().partner();
        let others =
            self.ahead.iter().filter(|_| is_partner).map(|(id, it)| (*id, it.ids.clone(), it.checksum));
        for (machine, ids, checksum) in [own].into_iter().chain(others) {
            let greeting = Packet::Editions(EditionsMessage::Greeting(machine, ids, checksum));
            peers.send(line.machine, Some(line.serial), &greeting.encode());
        }
    }

    /// Partners pass greetings on, since each takes calls for the other.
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
        ids.truncate(MAX_EDITIONS);
        let is_ahead = lacks_any(config, &ids) && checksum != self.checksum.of(config);
        self.first.on_greeting(of, is_ahead.then_some(&ids));
        if of == partner {
            return;
        }
        if from == of && config.has_standby(me.node) && lacks_any(config, &ids) {
            let greeting = Packet::Editions(EditionsMessage::Greeting(of, ids.clone(), checksum));
            peers.send(partner, None, &greeting.encode());
        }
        if is_ahead {
            self.ahead.insert(of, Ahead { ids, checksum, ask_at: 0, unanswered: 0 });
        }
    }

    /// The machine says which editions it holds now.
    pub fn on_answer(&mut self, config: &Loaded, from: MachineId, ids: &[String]) {
        match self.ahead.get_mut(&from) {
            Some(ahead) if lacks_any(config, ids) => ahead.unanswered = 0,
            _ => drop(self.ahead.remove(&from)),
        }
    }

    pub fn holds_up(&self, call: &KeyRequest) -> bool {
        let is_ahead = |node: NodeId| self.ahead.keys().any(|machine| machine.node == node);
        !self.ahead.is_empty()
            && match call {
                KeyRequest::Issue(request) => is_ahead(request.slave_node),
                KeyRequest::Collect(request) => {
                    request.ids.iter().filter_map(|id| id.origin()).any(|(source, _)| is_ahead(source))
                }
            }
    }

    /// The core refuses it afterwards if either name has been revoked meanwhile.
    pub fn hold(&mut self, call: KeyRequest, came: Instant, caller: Caller, engine: &EngineHandle) {
        self.held.push(Held { call, came, caller, engine: engine.clone() });
    }

    /// Returns when to do so again.
    pub fn poll(&mut self, now: Micros, config: &Loaded, peers: &mut Peers) -> Micros {
        self.ahead.retain(|machine, ahead| {
            if now >= ahead.ask_at {
                (ahead.ask_at, ahead.unanswered) = (now + ASK_EVERY, ahead.unanswered + 1);
                peers.send(*machine, None, &Packet::Editions(EditionsMessage::Which(now)).encode());
            }
            ahead.unanswered <= MAX_UNANSWERED
                && lacks_any(config, &ahead.ids)
                && ahead.checksum != self.checksum.of(config)
        });
        for held in std::mem::take(&mut self.held) {
            if !self.holds_up(&held.call) {
                held.engine.send(Event::Call(held.call, held.came, held.caller));
            } else if held.came.elapsed() >= LONGEST_WAIT {
                held.caller.refuse(Refusal::CatchingUp);
            } else {
                self.held.push(held);
            }
        }
        let look_at = if self.held.is_empty() { Micros::MAX } else { now + LOOK_EVERY };
        self.ahead.values().map(|ahead| ahead.ask_at).fold(look_at, Micros::min)
    }
}

fn lacks_any(config: &Loaded, ids: &[String]) -> bool {
    ids.iter().any(|id| !config.editions.has_heard_of(id))
}

/// Of all that shuts out an application: revoked names and certificates, and the CAs with their CRLs. If two builds work it
/// out differently, calls only wait for the edition itself.
#[derive(Default)]
struct Checksum {
    /// The names can be many, and seldom change.
    names: Option<(Arc<Revocations>, u64)>,
}

impl Checksum {
    fn of(&mut self, config: &Loaded) -> u64 {
        let revocations = &config.core.revocations;
        self.names.take_if(|(known, _)| !Arc::ptr_eq(known, revocations));
        let (_, names) =
            self.names.get_or_insert_with(|| (revocations.clone(), hash(revocations.counts.iter())));
        hash([(*names, hash(config.revoked_certs()), &config.revision.ca)])
    }
}

fn hash(items: impl IntoIterator<Item: Hash>) -> u64 {
    let mut hasher = DefaultHasher::new();
    items.into_iter().for_each(|item| item.hash(&mut hasher));
    hasher.finish()
}
