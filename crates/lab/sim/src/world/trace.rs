//! Prints what chosen nodes take in and give out, on standard error. It shows no key or ciphertext.

use std::ops::Range;

use keybraid_core::wire::{Body, Message, Packet, RelayMessage};
use keybraid_core::{Action, Event, Input, MachineId, Micros, NodeId, Output, Side};

use super::Fault;
use crate::seconds;

#[derive(Clone, Debug)]
pub struct Trace {
    /// All nodes, if empty.
    pub nodes: Vec<NodeId>,
    pub during: Range<Micros>,
    /// The time that is printed as 0.
    pub origin: Micros,
}

impl Trace {
    pub(super) fn event(&self, now: Micros, machine: MachineId, event: &Event) {
        self.line(now, machine, || match event {
            Event::Message { from, bytes } if from.machine.node == machine.node => {
                format!("<- partner, {} bytes", bytes.len())
            }
            Event::Message { from, bytes } => format!("<- {} {}", name(from.machine), describe(bytes)),
            Event::Node(Input::Drawn { peer, device, keys }) => {
                format!("Drawn {{ peer: {}, keys: {}, {device:?} }}", peer.0, keys.len())
            }
            Event::Node(Input::Reconfigure(_)) => "Reconfigure".into(),
            Event::Node(input) => format!("{input:?}"),
            Event::Loaded(records) => format!("Loaded({})", records.len()),
            Event::TrailRead { entries, .. } => format!("TrailRead({})", entries.len()),
            other => format!("{other:?}"),
        });
    }

    pub(super) fn action(&self, now: Micros, machine: MachineId, action: &Action) {
        self.line(now, machine, || match action {
            Action::Send { to, bytes, .. } => format!("-> {} {}", name(*to), describe(bytes)),
            Action::ToPartner { bytes, .. } => format!("-> partner, {} bytes", bytes.len()),
            Action::Busy(..) => "Busy".into(),
            Action::TakePulse => "TakePulse".into(),
            Action::Load => "Load".into(),
            Action::ReadTrail { .. } => format!("{action:?}"),
            Action::Node(Output::Fetch { peer, ids, .. }) => {
                format!("Fetch {{ peer: {}, ids: {} }}", peer.0, ids.len())
            }
            Action::Node(Output::Commit(batch)) => {
                batch.writes.iter().fold("Commit".into(), |text, (key, value)| {
                    let key: String = key.iter().map(|byte| format!("{byte:02x}")).collect();
                    text + &value
                        .as_ref()
                        .map_or(format!(" -{key}"), |value| format!(" +{key}({})", value.len()))
                })
            }
            Action::Node(other) => format!("{other:?}"),
        });
    }

    /// Faults are shown at all times, since they explain what follows.
    pub(super) fn fault(&self, now: Micros, change: &str, fault: &Fault) {
        eprintln!("{:.6} fault {change}: {fault:?}", seconds(now) - seconds(self.origin));
    }

    fn line(&self, now: Micros, machine: MachineId, text: impl FnOnce() -> String) {
        if self.during.contains(&now) && (self.nodes.is_empty() || self.nodes.contains(&machine.node)) {
            eprintln!("{:.6} node {} {}", seconds(now) - seconds(self.origin), name(machine), text());
        }
    }
}

/// A second machine is its node's number and `b`.
fn name(machine: MachineId) -> String {
    format!("{}{}", machine.node.0, if machine.side == Side::Second { "b" } else { "" })
}

fn describe(bytes: &[u8]) -> String {
    let Some((mut packet, _)) = Packet::decode(bytes) else {
        return format!("{} bytes of junk", bytes.len());
    };
    if let Packet::Sealed(envelope) = &mut packet
        && let Body::Stream(segment) = &mut envelope.body
    {
        for message in &mut segment.messages {
            if let Message::Relay(RelayMessage::Frame(frame)) = message {
                frame.ciphertext.clear();
            }
        }
    }
    format!("{packet:?}")
}
