//! What someone who has broken TLS does to packets.

use keybraid_core::wire::{Body, Envelope, Message, Packet, RelayMessage};
use rand::Rng;

pub(super) fn flip_a_bit(bytes: &mut [u8], rng: &mut impl Rng) {
    if !bytes.is_empty() {
        bytes[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
    }
}

/// Changes the ciphertext of each relay frame in a packet, and keeps its tag.
pub(super) fn alter_frames(bytes: &mut Vec<u8>, rng: &mut impl Rng) {
    let Some((mut packet, tag)) = Packet::decode(bytes) else { return };
    let Packet::Sealed(Envelope { body: Body::Stream(segment), .. }) = &mut packet else { return };
    for message in &mut segment.messages {
        if let Message::Relay(RelayMessage::Frame(frame)) = message {
            flip_a_bit(&mut frame.ciphertext, rng);
        }
    }
    *bytes = [&packet.encode(), tag].concat();
}

/// Turns a real packet into a false one. It never makes a witness's or a machine's, which only TLS protects.
pub(super) fn forge(mut bytes: Vec<u8>, rng: &mut impl Rng) -> Option<Vec<u8>> {
    match rng.random_range(0..8) {
        0 => bytes.truncate(rng.random_range(0..bytes.len())),
        1 => rng.fill_bytes(&mut bytes),
        2 | 3 => alter_frames(&mut bytes, rng),
        _ => flip_a_bit(&mut bytes, rng),
    }
    (!matches!(Packet::decode(&bytes), Some((Packet::Machine(_), _)))).then_some(bytes)
}
