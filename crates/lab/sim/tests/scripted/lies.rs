//! Lets a script listen to the nodes, and speak for one of them.

use keybraid_core::planted::{self, Bug};
use keybraid_core::wire::*;
use keybraid_core::{NodeId, SECOND};

use crate::net::*;

/// Runs until a packet that `pick` wants has just been sent.
pub fn overhear<T>(net: &mut Net, pick: impl Fn(&Sent) -> Option<T>) -> T {
    let deadline = net.now() + 5 * SECOND;
    loop {
        let seen = net.sent.len();
        assert!(net.step(deadline), "no such packet was sent");
        if let Some(found) = net.sent.get(seen).and_then(&pick) {
            return found;
        }
    }
}

pub fn envelope(sent: &Sent) -> Option<&Envelope> {
    if let Packet::Sealed(envelope) = &sent.packet { Some(envelope) } else { None }
}

/// Puts `messages` next in the stream after `last`. Its sender holds the session's secret and can
/// compute any check value, which switching those checks off stands for.
pub fn lie(net: &mut Net, (from, to): (NodeId, NodeId), last: Envelope, messages: Vec<Message>) {
    planted::plant(Some(Bug::SkipAuthentication));
    let (count, position) = match &last.body {
        Body::Stream(segment) => (segment.count, segment.position + segment.messages.len() as u64),
        Body::Proof { .. } => (0, 0),
    };
    let body = Body::Stream(Segment {
        count,
        received: 0,
        probe: false,
        beat: None,
        position,
        messages,
        echo: Default::default(),
    });
    let mut bytes = Packet::Sealed(Envelope { body, ..last }).encode();
    bytes.extend([0; TAG_BYTES]);
    net.world().inject(from, to, bytes);
}
