//! What each node sends to other nodes after time 0, without TLS or TCP overhead, and the CPU time that it takes.

use std::path::Path;
use std::time::Duration;

use keybraid_core::NodeId;
use keybraid_core::wire::{LinkMessage, Message, Packet, RelayMessage};
use keybraid_model::Network;
use serde::Serialize;

const KINDS: [&str; 8] =
    ["envelope", "gossip", "intake", "pool", "reservation", "frame", "binding", "witness"];

#[derive(Clone, Copy)]
enum Kind {
    /// Headers, tags, acknowledgements, heartbeats and handshakes.
    Envelope,
    Gossip,
    Intake,
    Pool,
    Reservation,
    Frame,
    Binding,
    Witness,
}

pub struct Traffic {
    nodes: Vec<NodeTraffic>,
    itemise: bool,
    duration_s: f64,
}

#[derive(Default)]
struct NodeTraffic {
    name: String,
    packets: usize,
    bytes: usize,
    bytes_by_kind: [usize; KINDS.len()],
    cpu: Duration,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct TrafficSummary {
    pub packets_per_s: Spread,
    pub bytes_per_s: Spread,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Spread {
    pub median: f64,
    pub max: f64,
}

impl Traffic {
    pub(super) fn new(network: &Network, itemise: bool) -> Self {
        let nodes =
            network.nodes.iter().map(|node| NodeTraffic { name: node.name.clone(), ..Default::default() });
        Self { nodes: nodes.collect(), itemise, duration_s: 1.0 }
    }

    pub(super) fn over(mut self, duration_s: f64, cpu: impl Fn(NodeId) -> Duration) -> Self {
        self.nodes.iter_mut().zip(0..).for_each(|(node, id)| node.cpu = cpu(NodeId(id)));
        Self { duration_s, ..self }
    }

    pub(super) fn count(&mut self, from: NodeId, bytes: &[u8]) {
        let node = &mut self.nodes[from.index()];
        node.packets += 1;
        node.bytes += bytes.len();
        let Some((packet, _)) = self.itemise.then(|| Packet::decode(bytes)).flatten() else { return };
        let mut rest = bytes.len();
        for message in packet.messages() {
            let size = postcard::experimental::serialized_size(message).unwrap_or(0);
            node.bytes_by_kind[message_kind(message) as usize] += size;
            rest -= size;
        }
        node.bytes_by_kind[packet_kind(&packet) as usize] += rest;
    }

    pub(super) fn summary(&self) -> TrafficSummary {
        let spread = |total: fn(&NodeTraffic) -> usize| {
            let mut totals: Vec<_> = self.nodes.iter().map(total).collect();
            totals.sort_unstable();
            Spread { median: self.rate(totals[totals.len() / 2]), max: self.rate(totals[totals.len() - 1]) }
        };
        TrafficSummary { packets_per_s: spread(|node| node.packets), bytes_per_s: spread(|node| node.bytes) }
    }

    /// One row for each node: packets and bytes a second, then the bytes a second of each kind, then its CPU time.
    pub fn write_csv(&self, path: &Path) -> csv::Result<()> {
        let mut csv = csv::Writer::from_path(path)?;
        csv.write_record(
            ["node", "packets_per_s", "bytes_per_s"].iter().chain(&KINDS).chain(&["cpu_us_per_s"]),
        )?;
        for node in &self.nodes {
            let by_kind = node.bytes_by_kind.map(|bytes| self.rate(bytes));
            csv.serialize((
                keybraid_model::to_cell(&node.name),
                self.rate(node.packets),
                self.rate(node.bytes),
                by_kind,
                self.rate(node.cpu.as_micros() as usize),
            ))?;
        }
        Ok(csv.flush()?)
    }

    fn rate(&self, total: usize) -> f64 {
        (total as f64 / self.duration_s * 10.0).round() / 10.0
    }
}

fn packet_kind(packet: &Packet) -> Kind {
    match packet {
        Packet::Editions(_) => Kind::Witness,
        Packet::Booked { .. } => Kind::Reservation,
        _ => Kind::Envelope,
    }
}

fn message_kind(message: &Message) -> Kind {
    match message {
        Message::Link(LinkMessage::Gossip(..)) => Kind::Gossip,
        Message::Link(LinkMessage::Give(_)) | Message::Pool(_) => Kind::Pool,
        Message::Link(_) => Kind::Intake,
        Message::Relay(RelayMessage::Frame(_)) => Kind::Frame,
        Message::Relay(_) => Kind::Reservation,
        Message::Unknown => Kind::Envelope,
        _ => Kind::Binding,
    }
}
