//! The ordinary network between nodes, with connections that open and close as TCP's do.

use std::collections::VecDeque;
use std::mem::take;

use foldhash::HashMap;
use keybraid_core::{Input, LinkEnds, MILLISECOND, Micros, NodeId};
use rand::Rng;

use super::{Event, LOCAL_DELAY, Noise, Notice, Partition, Process, World, tamper};

const DELAY_PER_KM: f64 = 5.0;
/// TCP's handshake and TLS's.
const TRIPS_TO_CONNECT: Micros = 4;
/// After a failed dial, what is sent for this long is dropped without another.
const REDIAL_GAP: Micros = 50 * MILLISECOND;
/// The longest that a reordered or repeated packet is held back.
const MAX_HOLD: Micros = 30 * MILLISECOND;
/// TCP gives up on a connection that has stalled for this long.
const LONGEST_STALL: Micros = 30_000 * MILLISECOND;
/// How many packets an attacker keeps to replay or alter.
const RECORDED_PACKETS: usize = 256;

#[derive(Clone)]
struct Sent {
    from: NodeId,
    to: NodeId,
    bytes: Vec<u8>,
}

struct Connection {
    /// The lower-numbered node's first.
    ends: [Process; 2],
    open_at: Micros,
}

pub(super) struct Network {
    places_km: Vec<[f64; 2]>,
    connections: HashMap<LinkEnds, Connection>,
    redial_at: HashMap<(NodeId, NodeId), Micros>,
    /// What a stalled connection will deliver once its partition ends.
    stalled: VecDeque<(Micros, Process, Sent)>,
    recorded: Vec<Sent>,
    pub partitions: Vec<Partition>,
    pub corrupted: Vec<LinkEnds>,
    pub noise: Option<Noise>,
    /// Record packets from the start, so that a replay can come from an earlier incarnation.
    pub recording: bool,
}

impl Network {
    pub fn new(network: &keybraid_model::Network) -> Self {
        Self {
            places_km: network.nodes.iter().map(|node| node.at_km).collect(),
            connections: HashMap::default(),
            redial_at: HashMap::default(),
            stalled: VecDeque::new(),
            recorded: Vec::new(),
            partitions: Vec::new(),
            corrupted: Vec::new(),
            noise: None,
            recording: false,
        }
    }

    fn delay(&self, from: NodeId, to: NodeId) -> Micros {
        let ([x1, y1], [x2, y2]) = (self.places_km[from.index()], self.places_km[to.index()]);
        LOCAL_DELAY + (((x1 - x2).powi(2) + (y1 - y2).powi(2)).sqrt() * DELAY_PER_KM) as Micros
    }

    fn partition(&self, from: NodeId, to: NodeId) -> Option<&Partition> {
        self.partitions.iter().find(|partition| partition.blocks(from, to))
    }
}

impl World {
    /// Delivers bytes as if `from` had sent them, as someone who has broken TLS could.
    pub fn inject(&mut self, from: NodeId, to: NodeId, bytes: Vec<u8>) {
        if let Some(receiver) = self.process(to) {
            self.give(self.network.delay(from, to), receiver, Input::Message { from, bytes });
        }
    }

    pub(super) fn send(&mut self, sender: Process, to: NodeId, bytes: Vec<u8>) {
        let from = sender.node;
        if to == from || to.index() >= self.hosts.len() || bytes.len() > keybraid_core::MAX_MESSAGE_BYTES {
            return self.misbehaved(from, format!("it sent {} bytes to {to:?}", bytes.len()));
        }
        self.notices.push_back(Notice::Sent { from, to, bytes: bytes.clone() });
        let packet = Sent { from, to, bytes };
        if self.network.recording {
            self.record(&packet);
        }
        self.transmit(sender, packet);
    }

    pub(super) fn release_stalled(&mut self) {
        for (sent_at, sender, packet) in take(&mut self.network.stalled) {
            if self.is_alive(sender) && self.now < sent_at + LONGEST_STALL {
                self.transmit(sender, packet);
            }
        }
    }

    /// A node that dies silently leaves its peers' ends open, until they next send.
    pub(super) fn close_connections(&mut self, node: NodeId, silently: bool) {
        if silently {
            return;
        }
        let closed =
            self.network.connections.extract_if(|ends, _| ends.leader == node || ends.follower == node);
        let mut peers: Vec<_> =
            closed.flat_map(|(_, closed)| closed.ends).filter(|end| end.node != node).collect();
        peers.sort_by_key(|peer| peer.node);
        for peer in peers {
            if self.network.partition(node, peer.node).is_none() {
                self.give(self.network.delay(node, peer.node), peer, Input::Disconnected(node));
            }
        }
    }

    fn transmit(&mut self, sender: Process, mut packet: Sent) {
        let Sent { from, to, .. } = packet;
        if let Some(partition) = self.network.partition(from, to) {
            if partition.stalls {
                self.network.stalled.push_back((self.now, sender, packet));
            }
            return;
        }
        let delay = self.network.delay(from, to);
        let Some((receiver, open_at)) = self.connect(sender, to, delay) else { return };
        if self.network.corrupted.contains(&LinkEnds::new(from, to)) {
            tamper::alter_frames(&mut packet.bytes, &mut self.rng);
        }
        let mut arrives_at = self.now.max(open_at) + delay;
        if let Some(noise) = self.network.noise {
            self.attack(noise);
            if self.rng.random_bool(noise.duplicate) {
                let copy = Input::Message { from, bytes: packet.bytes.clone() };
                self.agenda
                    .add(arrives_at + self.rng.random_range(0..MAX_HOLD), Event::Input(receiver, copy));
            }
            if self.rng.random_bool(noise.loss) {
                return;
            }
            if self.rng.random_bool(noise.reorder) {
                arrives_at += self.rng.random_range(0..MAX_HOLD);
            }
        }
        self.agenda.add(arrives_at, Event::Input(receiver, Input::Message { from, bytes: packet.bytes }));
    }

    /// The process at the far end, and when the connection opens. `None` loses the packet.
    fn connect(&mut self, sender: Process, to: NodeId, delay: Micros) -> Option<(Process, Micros)> {
        let (from, receiver) = (sender.node, self.process(to));
        let (key, near) = (LinkEnds::new(from, to), usize::from(from > to));
        let own = self.network.connections.get(&key).filter(|connection| connection.ends[near] == sender);
        if let Some(&Connection { ends, open_at }) = own {
            let far = ends[1 - near];
            // A machine without power says nothing. Once it is back, it resets the connection.
            if receiver? == far {
                return Some((far, open_at));
            }
            self.network.connections.remove(&key);
            self.give(2 * delay, sender, Input::Disconnected(to));
            return None;
        }
        let redial_at = self.network.redial_at.entry((from, to)).or_default();
        if self.now < *redial_at {
            return None;
        }
        let Some(receiver) = receiver else {
            *redial_at = self.now + REDIAL_GAP;
            self.give(2 * delay, sender, Input::Disconnected(to));
            return None;
        };
        let ends = if from < to { [sender, receiver] } else { [receiver, sender] };
        let handshake = TRIPS_TO_CONNECT * delay;
        self.network.connections.insert(key, Connection { ends, open_at: self.now + handshake });
        self.give(handshake, sender, Input::Connected(to));
        self.give(handshake, receiver, Input::Connected(from));
        Some((receiver, self.now + handshake))
    }

    fn record(&mut self, packet: &Sent) {
        let recorded = &mut self.network.recorded;
        if recorded.len() < RECORDED_PACKETS {
            recorded.push(packet.clone());
        } else if let Some(replaced) = recorded.get_mut(self.rng.random_range(0..16 * RECORDED_PACKETS)) {
            *replaced = packet.clone();
        }
    }

    /// Perhaps replays a recorded packet, or forges one from it.
    fn attack(&mut self, noise: Noise) {
        for (chance, forges) in [(noise.replay, false), (noise.forge, true)] {
            if self.network.recorded.is_empty() || !self.rng.random_bool(chance) {
                continue;
            }
            let chosen = self.rng.random_range(0..self.network.recorded.len());
            let Sent { from, to, bytes } = self.network.recorded[chosen].clone();
            if !forges {
                self.inject(from, to, bytes);
            } else if self.rng.random_ratio(1, 8) {
                self.inject(to, from, bytes);
            } else if let Some(forged) = tamper::forge(bytes, &mut self.rng) {
                self.inject(from, to, forged);
            }
        }
    }
}
