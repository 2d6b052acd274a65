//! Connections to other machines: dialled ahead of need or when there is something to send, used in
//! both directions, and closed when idle.

mod ahead;
mod connection;
mod establish;
mod greeting;
mod json;
mod names;
mod outbox;
mod ping;
mod stamps;
mod substream;

use std::collections::HashMap;
use std::time::Duration;

use keybraid_config::Loaded;
use keybraid_core::wire::SubstreamPart;
use keybraid_core::{Event, Line, MachineId};
use tokio::sync::mpsc;
use tokio::time::Instant;

pub use ahead::connect_ahead;
pub use connection::Connection;
pub use establish::{Found, Stream, accept_peers, can_sign, dial_for, probe, within};
pub use greeting::Greeter;
pub use json::{STALL_LIMIT, receive, receive_rest, send, send_rest};
use names::Names;
use outbox::Drain;
pub use outbox::Outbox;
pub use ping::{Pinged, ping};
pub use substream::Substream;

use crate::current::Current;
use crate::expiry::{self, HAND_OVER_AHEAD_S, Sweeps};
use crate::logging::Throttle;
use crate::timings::Meter;

/// Connections that open this close together were dialled by both ends at once.
const CROSSED_WITHIN: Duration = Duration::from_secs(1);
/// Older ones were left by a peer that vanished without closing them.
const MAX_CONNECTIONS_PER_PEER: usize = 3;
/// A machine counts as heard for this long after a message.
const HEARD_FOR: Duration = Duration::from_secs(2);

pub enum PeerEvent {
    /// A connection to this machine should be open, though there is nothing to send.
    Wanted(MachineId),
    /// Certificates may have expired between these two Unix times.
    Sweep(i64, i64),
    Opened(Box<Connection>),
    Message {
        from: Line,
        bytes: Vec<u8>,
        _room: tokio::sync::SemaphorePermit<'static>,
    },
    /// `cause` is `None` if the connection was idle, when its end says nothing about the peer.
    Closed {
        line: Line,
        cause: Option<String>,
    },
    DialFailed {
        peer: MachineId,
        cause: String,
        retry_after: Duration,
    },
}

pub type PeerEvents = mpsc::Sender<PeerEvent>;

#[derive(Default)]
struct Peer {
    /// Messages go to the last. The others are still read.
    connections: Vec<Connection>,
    /// Holds messages for the connection being dialled.
    dialling: Option<Outbox>,
    dial_not_before: Option<Instant>,
    heard_at: Option<Instant>,
}

pub struct Peers {
    pub greeter: Greeter,
    peers: HashMap<MachineId, Peer>,
    config: Current,
    events: PeerEvents,
    names: Names,
    log: Throttle,
    meter: Meter,
}

impl Peers {
    pub fn new(config: Current, events: PeerEvents, meter: Meter) -> Self {
        let sweeper = events.clone();
        tokio::spawn(async move {
            let mut sweeps = Sweeps::start();
            while let (since, now) = sweeps.next().await
                && sweeper.send(PeerEvent::Sweep(since, now)).await.is_ok()
            {}
        });
        Self {
            greeter: Greeter::new(config.clone()),
            peers: HashMap::new(),
            config,
            events,
            names: Names::default(),
            log: Throttle::default(),
            meter,
        }
    }

    pub fn connection_count(&self) -> usize {
        self.peers.values().map(|peer| peer.connections.len()).sum()
    }

    pub fn hears(&self, machine: MachineId) -> bool {
        let connected = self.peers.get(&machine).filter(|peer| !peer.connections.is_empty());
        connected.and_then(|peer| peer.heard_at).is_some_and(|at| at.elapsed() < HEARD_FOR)
    }

    /// The machines that this one connects to ahead of need, and has no connection to.
    pub fn unconnected(&self) -> Vec<MachineId> {
        ahead::wanted(&self.config.borrow()).into_iter().filter(|id| !self.is_connected(*id)).collect()
    }

    pub fn is_connected(&self, machine: MachineId) -> bool {
        self.peers.get(&machine).is_some_and(|peer| !peer.connections.is_empty())
    }

    /// Whether anything has come since one of its connections opened. A greeting comes first.
    pub fn has_greeted(&self, machine: MachineId) -> bool {
        self.peers
            .get(&machine)
            .is_some_and(|peer| peer.connections.iter().any(|it| peer.heard_at >= Some(it.opened)))
    }

    /// Dials, unless a connection is open.
    pub fn connect(&mut self, machine: MachineId) {
        self.outbox(machine).keep_open();
    }

    pub fn connected(&self) -> impl Iterator<Item = MachineId> {
        self.peers.iter().filter(|(_, peer)| !peer.connections.is_empty()).map(|(id, _)| *id)
    }

    /// `None` if no connection is open.
    pub fn open_substream(&mut self, peer: MachineId) -> Option<Substream> {
        let connection = self.peers.get_mut(&peer)?.connections.last_mut()?;
        Some(Substream { peer, bytes: connection.substreams.open()?, identity: connection.identity.clone() })
    }

    /// Returns the substream, if the other end has just opened it.
    pub fn on_substream(&mut self, from: Line, id: u64, part: SubstreamPart) -> Option<Substream> {
        let connection =
            self.peers.get_mut(&from.machine)?.connections.iter_mut().find(|it| it.line == from)?;
        let bytes = connection.substreams.receive(id, part)?;
        Some(Substream { peer: from.machine, identity: connection.identity.clone(), bytes })
    }

    /// On the connection with this serial number, if that is still open.
    pub fn send(&mut self, to: MachineId, serial: Option<u64>, message: &[u8]) {
        match serial.and_then(|serial| self.outbox_of(Line { machine: to, serial })) {
            Some(outbox) => outbox.push(message),
            None => self.outbox(to).push(message),
        }
    }

    /// `None` once it has closed.
    pub fn outbox_of(&self, line: Line) -> Option<&Outbox> {
        let connections = &self.peers.get(&line.machine)?.connections;
        connections.iter().find(|open| open.line == line).map(|open| &open.outbox)
    }

    /// On every open connection, so that it comes before whatever is sent later. It does not dial.
    pub fn send_on_each(&self, to: MachineId, message: &[u8]) {
        let connections = self.peers.get(&to).into_iter().flat_map(|peer| &peer.connections);
        connections.for_each(|open| open.outbox.push(message));
    }

    /// Dials if there is no connection.
    fn outbox(&mut self, to: MachineId) -> &Outbox {
        let peer = self.peers.entry(to).or_default();
        if let Some(connection) = peer.connections.last() {
            return &connection.outbox;
        }
        peer.dialling.get_or_insert_with(|| {
            let drain = Drain::new(to.node == self.config.borrow().core.id);
            let outbox = drain.outbox();
            let (greeter, events) = (self.greeter.clone(), self.events.clone());
            tokio::spawn(establish::dial(
                to,
                peer.dial_not_before,
                drain,
                self.names.clone(),
                greeter,
                events,
                self.meter.clone(),
            ));
            outbox
        })
    }

    /// Returns what the core should hear of the event.
    pub fn handle(&mut self, event: PeerEvent) -> Option<Event> {
        match event {
            PeerEvent::Wanted(peer) => {
                self.connect(peer);
                None
            }
            PeerEvent::Sweep(since, now) => {
                let config = self.config.borrow();
                for peer in self.peers.values_mut() {
                    peer.connections.retain(|open| !config.trust.has_lapsed(&open.identity, since, now));
                }
                Some(Event::Expiring(now + HAND_OVER_AHEAD_S > expiry::own(&config)))
            }
            PeerEvent::Message { from, bytes, .. } => {
                self.peers.entry(from.machine).and_modify(|peer| peer.heard_at = Some(Instant::now()));
                Some(Event::Message { from, bytes })
            }
            PeerEvent::Opened(connection) => self.opened(*connection),
            PeerEvent::Closed { line, cause } => {
                let connections = &mut self.peers.get_mut(&line.machine)?.connections;
                connections.remove(connections.iter().position(|open| open.line == line)?);
                self.lost(line.machine, cause)
            }
            PeerEvent::DialFailed { peer, cause, retry_after } => {
                let state = self.peers.get_mut(&peer)?;
                // With no message lost, the failure concerns nobody.
                state.dialling.take().filter(|waiting| !waiting.is_empty())?;
                state.dial_not_before = Some(Instant::now() + retry_after);
                self.lost(peer, Some(cause))
            }
        }
    }

    fn opened(&mut self, connection: Connection) -> Option<Event> {
        let (line, config) = (connection.line, self.config.borrow());
        let id = line.machine;
        let peer = self.peers.entry(id).or_default();
        if connection.dialled {
            peer.dialling = None;
        }
        // The configuration may have changed during the handshake.
        config
            .admit_node(&connection.identity)
            .and(config.trust.check(&connection.identity).map_err(Into::into))
            .ok()?;
        // The peer's dial has finished before ours, so nothing need wait for ours.
        if let Some(waiting) = &peer.dialling {
            waiting.divert_to(&connection.outbox);
        }
        // When dials cross, both ends settle on the lower machine's, and the other falls idle.
        let by_lower = |connection: &Connection| connection.dialled == (config.me() < id);
        let crossed = peer.connections.last().is_some_and(|last| {
            by_lower(last) && !by_lower(&connection) && last.opened.elapsed() < CROSSED_WITHIN
        });
        peer.connections.insert(peer.connections.len() - usize::from(crossed), connection);
        if peer.connections.len() > MAX_CONNECTIONS_PER_PEER {
            peer.connections.remove(0);
        }
        Some(Event::Connected(line))
    }

    fn lost(&mut self, id: MachineId, cause: Option<String>) -> Option<Event> {
        self.log.warn(format!("connection to node {:?}: {}", self.config.borrow().machine_name(id), cause?));
        // If there is another connection, what was sent on the lost one has to go again on that.
        let remaining = self.peers[&id].connections.last();
        Some(remaining.map_or(Event::Disconnected(id), |open| Event::Connected(open.line)))
    }

    /// Call before `new` is in force. Closes each connection whose certificate it does not accept.
    /// Returns whether it has hung up on the partner.
    pub fn reconfigure(&mut self, new: &Loaded) -> bool {
        let same_trust = new.trust_digest == self.config.borrow().trust_digest;
        let accepted =
            |identity: &_| new.admit_node(identity).is_ok() && (same_trust || new.trust.accepts(identity));
        let mut has_hung_up = false;
        for (machine, peer) in &mut self.peers {
            let was_connected = !peer.connections.is_empty();
            peer.connections.retain(|open| accepted(&open.identity));
            peer.dial_not_before = None;
            has_hung_up |= *machine == new.me().partner() && was_connected && peer.connections.is_empty();
        }
        has_hung_up
    }
}
