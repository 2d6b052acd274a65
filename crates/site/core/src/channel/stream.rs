//! An ordered, exactly-once stream of messages over a network that loses and repeats them.

use std::collections::VecDeque;

use crate::encoding;
use crate::wire::{Beat, Message, Segment};
use crate::{MAX_MESSAGE_BYTES, MILLISECOND, Micros, SECOND};

/// Acknowledgements mostly ride on packets that are going anyway. Whoever is waiting for a message
/// probes long before these.
const ACK_DELAY: Micros = 4 * SECOND;
const PROBE_AFTER: Micros = 5 * SECOND;
/// Every segment behind a lost one shows the same gap. One probe is enough for them all.
const PROBE_SPACING: Micros = 20 * MILLISECOND;
/// Far more than any peer that is listening leaves unacknowledged.
pub(super) const MAX_UNACKNOWLEDGED: usize = 1 << 18;

#[derive(Default)]
pub(super) struct Stream {
    unacknowledged: VecDeque<Message>,
    /// The position of the first unacknowledged message.
    base: u64,
    /// How many unacknowledged messages have been sent.
    sent: usize,
    received: u64,
    segments_sent: u64,
    segments_seen: u64,
    /// Since when this end has owed an acknowledgement, and has waited for one.
    owing_since: Option<Micros>,
    waiting_since: Option<Micros>,
    pub next_probe: Micros,
    probe: bool,
    send_now: bool,
}

impl Stream {
    pub fn push(&mut self, message: Message) {
        self.unacknowledged.push_back(message);
    }

    /// Makes the next flush send a segment, even an empty one.
    pub fn send_now(&mut self) {
        self.send_now = true;
    }

    /// Makes both ends send again whatever the other lacks.
    pub fn probe(&mut self, now: Micros) {
        if now >= self.next_probe {
            self.next_probe = now + PROBE_SPACING;
            self.probe = true;
        }
    }

    pub fn tick(&mut self, now: Micros) {
        self.send_now |= self.owing_since.is_some_and(|since| now >= since + ACK_DELAY);
        if self.waiting_since.is_some_and(|since| now >= since + PROBE_AFTER) {
            self.waiting_since = Some(now);
            self.probe(now);
        }
    }

    pub fn is_overfull(&self) -> bool {
        self.unacknowledged.len() > MAX_UNACKNOWLEDGED
    }

    pub fn has_output(&self) -> bool {
        self.send_now || self.probe || self.sent < self.unacknowledged.len()
    }

    pub fn is_new(&self, segment: &Segment) -> bool {
        segment.count > self.segments_seen
    }

    /// Returns the messages not seen before, in order.
    pub fn receive(&mut self, now: Micros, mut segment: Segment) -> Vec<Message> {
        let acknowledged =
            (segment.received.saturating_sub(self.base) as usize).min(self.unacknowledged.len());
        if acknowledged > 0 {
            self.unacknowledged.drain(..acknowledged);
            self.base += acknowledged as u64;
            self.sent = self.sent.saturating_sub(acknowledged);
            self.waiting_since = (self.sent > 0).then_some(now);
        }
        if self.is_new(&segment) {
            self.segments_seen = segment.count;
            if segment.probe {
                self.sent = 0;
                self.send_now = true;
            }
        }
        let Some(seen) = self.received.checked_sub(segment.position) else {
            self.probe(now);
            return Vec::new();
        };
        segment.messages.drain(..(seen as usize).min(segment.messages.len()));
        if !segment.messages.is_empty() {
            self.received += segment.messages.len() as u64;
            self.owing_since.get_or_insert(now);
        }
        segment.messages
    }

    pub fn next_segment(&mut self, now: Micros, beat: Option<Beat>) -> Option<Segment> {
        if !self.has_output() {
            return None;
        }
        let mut size = 0;
        let fits = |message: &&Message| {
            let room = size < MAX_MESSAGE_BYTES / 4;
            size += size_bound(message);
            room
        };
        let messages: Vec<_> = self.unacknowledged.range(self.sent..).take_while(fits).cloned().collect();
        let position = self.base + self.sent as u64;
        self.sent += messages.len();
        if self.sent > 0 {
            self.waiting_since.get_or_insert(now);
        }
        self.segments_sent += 1;
        self.owing_since = None;
        self.send_now = false;
        let probe = std::mem::take(&mut self.probe);
        Some(Segment { count: self.segments_sent, received: self.received, probe, beat, position, messages })
    }
}

/// What a message counts for in a segment. The fixed part bounds their number.
fn size_bound(message: &Message) -> usize {
    1024 + encoding::size(message)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{RelayMessage, Ticket};
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn delivers_once_and_in_order_despite_loss_repeats_and_reordering(steps: Vec<(bool, u8, usize)>) {
            let mut ends = [Stream::default(), Stream::default()];
            let mut wires: [Vec<Segment>; 2] = Default::default();
            let (mut pushed, mut delivered, mut now) = ([0; 2], [vec![], vec![]], 0);
            // The random steps, then a calm network for long enough to recover.
            let calm = (0..40).map(|step| (step % 2 == 0, 3, usize::MAX));
            for (side, action, pick) in steps.into_iter().chain(calm) {
                let (from, to) = (usize::from(side), usize::from(!side));
                now += SECOND / 4;
                if action % 4 < 2 {
                    ends[from].push(Message::Relay(RelayMessage::Release(Ticket { block: pushed[from], lane: 0 })));
                    pushed[from] += 1;
                }
                ends[from].tick(now);
                wires[from].extend(ends[from].next_segment(now, None));
                if action % 2 == 1 && !wires[from].is_empty() {
                    let last = wires[from].len() - 1;
                    let segment = wires[from][if pick == usize::MAX { last } else { pick % (last + 1) }].clone();
                    for message in ends[to].receive(now, segment) {
                        let Message::Relay(RelayMessage::Release(ticket)) = message else { unreachable!() };
                        delivered[from].push(ticket.block);
                    }
                }
            }
            for side in 0..2 {
                prop_assert_eq!(&delivered[side], &(0..pushed[side]).collect::<Vec<_>>());
            }
        }
    }
}
