//! An ordered, exactly-once stream of messages over a network that loses and repeats them.
//!
//! A message is sent again only once the peer has had a later segment, and still lacks it. No timer does that, since
//! a slow line may still be carrying the first copy.

use std::collections::VecDeque;

use crate::encoding;
use crate::round_trip::RoundTrip;
use crate::wire::{Beat, Echo, Message, Segment};
use crate::{MILLISECOND, Micros, SECOND};

/// Acknowledgements mostly ride on packets that are going anyway. Whoever is waiting for a message
/// probes long before these.
const ACK_DELAY: Micros = 4 * SECOND;
const PROBE_AFTER: Micros = 5 * SECOND;
/// Every segment behind a lost one shows the same gap. One report is enough for them all.
const PROBE_SPACING: Micros = 20 * MILLISECOND;
/// Far more than any peer that is listening leaves unacknowledged.
pub(super) const MAX_UNACKNOWLEDGED: usize = 1 << 18;
/// A peer hears nothing until a segment is whole. This much takes 13 ms at 10 Mbit/s.
const SEGMENT_BYTES: usize = 16 << 10;
/// So many of the segments that are in flight are timed.
const TIMED: usize = 16;

#[derive(Default)]
pub(super) struct Stream {
    /// Each with the last segment that it was sent in.
    unacknowledged: VecDeque<(Message, u64)>,
    /// The position of the first unacknowledged message.
    base: u64,
    /// How many unacknowledged messages have been sent.
    sent: usize,
    received: u64,
    segments_sent: u64,
    segments_seen: u64,
    last_seen_at: Micros,
    /// Segments in flight, and when each was sent.
    timed: VecDeque<(u64, Micros)>,
    pub has_gap: bool,
    next_gap_report: Micros,
    /// Since when this end has owed an acknowledgement, and has waited for one.
    owing_since: Option<Micros>,
    waiting_since: Option<Micros>,
    pub next_probe: Micros,
    probe: bool,
    wants_receipt: bool,
    send_now: bool,
}

impl Stream {
    pub fn push(&mut self, message: Message) {
        self.unacknowledged.push_back((message, 0));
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

    /// How many messages the peer has acknowledged.
    pub fn acknowledged(&self) -> u64 {
        self.base
    }

    /// That count once it has all that have been pushed, and the size of those that have yet to be sent.
    pub fn unsent(&self) -> (u64, usize) {
        let unsent = self.unacknowledged.range(self.sent..).filter(|(_, sent_in)| *sent_in == 0);
        (self.base + self.unacknowledged.len() as u64, unsent.map(|(it, _)| encoding::size(it)).sum())
    }

    /// Makes the peer acknowledge the next segments at once.
    pub fn ask_for_receipt(&mut self) {
        self.wants_receipt = true;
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
    pub fn receive(&mut self, now: Micros, mut segment: Segment, round_trip: &mut RoundTrip) -> Vec<Message> {
        let acknowledged =
            (segment.received.saturating_sub(self.base) as usize).min(self.unacknowledged.len());
        if acknowledged > 0 {
            self.unacknowledged.drain(..acknowledged);
            self.base += acknowledged as u64;
            self.sent = self.sent.saturating_sub(acknowledged);
            self.waiting_since = (self.sent > 0).then_some(now);
        }
        if self.is_new(&segment) {
            (self.segments_seen, self.last_seen_at) = (segment.count, now);
            self.has_gap = segment.position > self.received;
            self.send_now |= segment.probe;
            self.on_echo(now, segment.echo, round_trip);
        }
        let Some(seen) = self.received.checked_sub(segment.position) else {
            if now >= self.next_gap_report {
                (self.next_gap_report, self.send_now) = (now + PROBE_SPACING, true);
            }
            return Vec::new();
        };
        segment.messages.drain(..(seen as usize).min(segment.messages.len()));
        if !segment.messages.is_empty() {
            self.received += segment.messages.len() as u64;
            self.owing_since.get_or_insert(now);
            self.next_gap_report = 0;
        }
        segment.messages
    }

    fn on_echo(&mut self, now: Micros, echo: Echo, round_trip: &mut RoundTrip) {
        if self.unacknowledged.front().is_some_and(|(_, sent_in)| *sent_in <= echo.count) {
            self.sent = 0;
        }
        while let Some((count, sent_at)) = self.timed.pop_front_if(|(count, _)| *count <= echo.count) {
            if count == echo.count {
                round_trip.note(now, sent_at.saturating_add(echo.age));
            }
        }
    }

    pub fn next_segment(&mut self, now: Micros, beat: Option<Beat>) -> Option<Segment> {
        if !self.has_output() {
            return None;
        }
        self.segments_sent += 1;
        let (count, mut messages, mut size) = (self.segments_sent, Vec::new(), 0);
        for (message, sent_in) in self.unacknowledged.range_mut(self.sent..) {
            size += encoding::size(message);
            if size > SEGMENT_BYTES && !messages.is_empty() {
                break;
            }
            *sent_in = count;
            messages.push(message.clone());
        }
        let position = self.base + self.sent as u64;
        self.sent += messages.len();
        if self.sent > 0 {
            self.waiting_since.get_or_insert(now);
        }
        if self.timed.len() < TIMED {
            self.timed.push_back((count, now));
        }
        self.owing_since = None;
        self.send_now = false;
        let is_last = self.sent == self.unacknowledged.len();
        let probe = std::mem::take(&mut self.probe) | (is_last && std::mem::take(&mut self.wants_receipt));
        let echo = Echo { count: self.segments_seen, age: now - self.last_seen_at };
        Some(Segment { count, received: self.received, probe, beat, position, messages, echo })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{RelayMessage, Ticket};
    use proptest::prelude::*;

    fn message(block: u64) -> Message {
        Message::Relay(RelayMessage::Release(Ticket { block, lane: 0 }))
    }

    #[test]
    fn probes_have_nothing_sent_again_that_a_slow_line_is_still_carrying() {
        let (mut ends, one_way) = ([Stream::default(), Stream::default()], 75 * MILLISECOND);
        let (mut lines, mut round_trips) = (<[VecDeque<_>; 2]>::default(), [RoundTrip::default(); 2]);
        let (mut carried, mut delivered) = (0, 0);
        for (now, side) in (0..1000).flat_map(|ms| [0, 1].map(|side| (ms * MILLISECOND, side))) {
            while let Some((_, segment)) = lines[1 - side].pop_front_if(|(at, _)| *at <= now) {
                delivered += ends[side].receive(now, segment, &mut round_trips[side]).len();
            }
            if now < SECOND / 2 {
                ends[side].push(message(now));
            }
            ends[side].probe(now);
            while let Some(segment) = ends[side].next_segment(now, None) {
                carried += segment.messages.len();
                lines[side].push_back((now + one_way, segment));
            }
        }
        assert_eq!((carried, delivered), (1000, 1000));
        assert_eq!(round_trips.map(RoundTrip::get), [2 * one_way; 2]);
    }

    #[test]
    fn one_probe_from_either_end_recovers_a_last_message_that_was_lost() {
        for prober in [0, 1] {
            let (mut ends, mut delivered) = ([Stream::default(), Stream::default()], 0);
            ends[0].push(message(0));
            ends[0].next_segment(0, None);
            ends[prober].probe(0);
            for side in [0, 1].repeat(3) {
                if let Some(segment) = ends[side].next_segment(0, None) {
                    delivered += ends[1 - side].receive(0, segment, &mut RoundTrip::default()).len();
                }
            }
            assert_eq!(delivered, 1);
        }
    }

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
                    ends[from].push(message(pushed[from]));
                    pushed[from] += 1;
                }
                ends[from].tick(now);
                wires[from].extend(ends[from].next_segment(now, None));
                if action % 2 == 1 && !wires[from].is_empty() {
                    let last = wires[from].len() - 1;
                    let segment = wires[from][if pick == usize::MAX { last } else { pick % (last + 1) }].clone();
                    for message in ends[to].receive(now, segment, &mut RoundTrip::default()) {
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
