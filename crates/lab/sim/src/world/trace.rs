//! Prints what chosen nodes take in and give out, on standard error. It shows no key or ciphertext.

use std::ops::Range;

use keybraid_core::wire::{Body, Message, Packet, RelayMessage};
use keybraid_core::{Input, Micros, NodeId, Output};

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
    pub(super) fn input(&self, now: Micros, node: NodeId, input: &Input) {
        self.line(now, node, || match input {
            Input::Message { from, bytes } => format!("<- {} {}", from.0, describe(bytes)),
            Input::Drawn { peer, device, keys } => {
                format!("Drawn {{ peer: {}, keys: {}, {device:?} }}", peer.0, keys.len())
            }
            Input::Reconfigure(_) => "Reconfigure".into(),
            other => format!("{other:?}"),
        });
    }

    pub(super) fn output(&self, now: Micros, node: NodeId, output: &Output) {
        self.line(now, node, || match output {
            Output::Send { to, bytes } => format!("-> {} {}", to.0, describe(bytes)),
            Output::Fetch { peer, ids, .. } => format!("Fetch {{ peer: {}, ids: {} }}", peer.0, ids.len()),
            Output::Commit(batch) => batch.writes.iter().fold("Commit".into(), |text, (key, value)| {
                let key: String = key.iter().map(|byte| format!("{byte:02x}")).collect();
                text + &value.as_ref().map_or(format!(" -{key}"), |value| format!(" +{key}({})", value.len()))
            }),
            other => format!("{other:?}"),
        });
    }

    /// Faults are shown at all times, since they explain what follows.
    pub(super) fn fault(&self, now: Micros, change: &str, fault: &Fault) {
        eprintln!("{:.6} fault {change}: {fault:?}", seconds(now) - seconds(self.origin));
    }

    fn line(&self, now: Micros, node: NodeId, text: impl FnOnce() -> String) {
        if self.during.contains(&now) && (self.nodes.is_empty() || self.nodes.contains(&node)) {
            eprintln!("{:.6} node {} {}", seconds(now) - seconds(self.origin), node.0, text());
        }
    }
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
