//! One direction of a TCP connection, with Linux's timing. Messages arrive whole, once and in order.
//!
//! A lost packet holds up all behind it. It is sent again once a later one is acknowledged, or else after a timeout.
//! Loss shrinks the window, which is also how connections come to share a slow line.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use keybraid_core::{MILLISECOND, Micros};

use super::{Lines, Route};

const SEGMENT_BYTES: usize = 1448;
/// Ethernet, IP and TCP.
const HEADER_BYTES: usize = 66;
/// A message's length, and its TLS record.
const FRAMING_BYTES: usize = 26;
/// A timeout is a round trip and this.
const LEAST_TIMEOUT: Micros = 200 * MILLISECOND;
const MOST_DOUBLINGS: u32 = 9;
/// Windows count packets.
const FIRST_WINDOW: f64 = 10.0;
const LARGEST_WINDOW: f64 = 2048.0;
const SHRINK_ON_LOSS: f64 = 0.7;

pub struct Flow<T> {
    route: Route,
    /// Each with the offset of its end.
    messages: VecDeque<(usize, T)>,
    /// Offsets in the stream.
    written: usize,
    sent: usize,
    received: usize,
    /// The start and end of what has arrived beyond a gap, and of what must be sent again.
    ahead: BTreeMap<usize, usize>,
    lost: BTreeMap<usize, usize>,
    /// The packets whose fate the sender does not know, oldest first.
    unsettled: VecDeque<Packet>,
    packets: u64,
    /// Each with when it arrives. An acknowledgement settles every packet up to its number.
    under_way: VecDeque<(Micros, Packet)>,
    acknowledgements: VecDeque<(Micros, u64)>,
    /// How many of the packets under way have been [foreseen](Self::foresee).
    foreseen: usize,
    window: f64,
    /// Below this, the window doubles in each round trip.
    threshold: f64,
    /// The window has already shrunk for any loss up to this packet.
    shrunk_for: u64,
    round_trip: Micros,
    /// Since when the sender has waited for an acknowledgement, and how many timeouts have passed.
    waits_since: Micros,
    timeouts: u32,
    times_out_at: Micros,
}

#[derive(Clone)]
struct Packet {
    number: u64,
    bytes: Range<usize>,
    sent_at: Micros,
    is_lost: bool,
}

impl<T> Flow<T> {
    pub fn new(route: Route, lines: &Lines) -> Self {
        Self {
            route,
            messages: VecDeque::new(),
            written: 0,
            sent: 0,
            received: 0,
            ahead: BTreeMap::new(),
            lost: BTreeMap::new(),
            unsettled: VecDeque::new(),
            packets: 0,
            under_way: VecDeque::new(),
            acknowledgements: VecDeque::new(),
            foreseen: 0,
            window: FIRST_WINDOW,
            threshold: LARGEST_WINDOW,
            shrunk_for: 0,
            round_trip: 2 * lines.least_delay(route),
            waits_since: 0,
            timeouts: 0,
            times_out_at: 0,
        }
    }

    /// It leaves at the next [`poll`](Self::poll), if the window has room.
    pub fn write(&mut self, bytes: usize, message: T) {
        self.written += FRAMING_BYTES + bytes;
        self.messages.push_back((self.written, message));
    }

    pub fn unsent_bytes(&self) -> usize {
        self.written - self.sent
    }

    /// Every message has arrived.
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Since when the sender has been owed an acknowledgement, and has had none.
    pub fn waits_since(&self) -> Option<Micros> {
        self.unsettled.front().map(|_| self.waits_since)
    }

    /// When to poll again.
    pub fn wake_at(&self) -> Option<Micros> {
        let (arrival, answer) = (self.under_way.front(), self.acknowledgements.front());
        let timeout = self.unsettled.front().map(|_| self.times_out_at);
        [arrival.map(|next| next.0), answer.map(|next| next.0), timeout].into_iter().flatten().min()
    }

    /// Returns the messages that have now arrived.
    pub fn poll(&mut self, now: Micros, lines: &mut Lines) -> Vec<T> {
        let mut arrived = Vec::new();
        while let Some((_, packet)) = self.under_way.pop_front_if(|(at, _)| *at <= now) {
            arrived.extend(self.receive(packet.bytes));
            self.foreseen = self.foreseen.saturating_sub(1);
            let answered_at = lines.carry(now, self.route.back(), HEADER_BYTES);
            self.acknowledgements.extend(answered_at.map(|at| (at, packet.number)));
        }
        while let Some((_, number)) = self.acknowledgements.pop_front_if(|(at, _)| *at <= now) {
            self.settle(now, number);
            self.fill_window(now, lines);
        }
        if let Some(oldest) = self.unsettled.front().filter(|_| self.times_out_at <= now).cloned() {
            self.shrink(oldest.number);
            self.window = 1.0;
            self.set_timer(now, self.timeouts + 1);
            self.send(now, oldest.bytes, lines);
        }
        self.fill_window(now, lines);
        arrived
    }

    /// Returns the messages that are sure to arrive by `until`, and when. No poll returns them again.
    pub fn foresee(&mut self, until: Micros) -> Vec<(Micros, T)> {
        let mut arriving = Vec::new();
        let mut latest = self.under_way.range(..self.foreseen).map(|(at, _)| *at).max().unwrap_or(0);
        while let Some((at, packet)) = self.under_way.get(self.foreseen).filter(|it| it.0 <= until).cloned() {
            (latest, self.foreseen) = (at.max(latest), self.foreseen + 1);
            arriving.extend(self.receive(packet.bytes).map(|message| (latest, message)));
        }
        arriving
    }

    /// When the first packet arrives that has not been foreseen.
    pub fn next_arrival(&self) -> Option<Micros> {
        Some(self.under_way.get(self.foreseen)?.0)
    }

    fn receive(&mut self, bytes: Range<usize>) -> impl Iterator<Item = T> {
        self.ahead.insert(bytes.start, bytes.end);
        while let Some(next) = self.ahead.first_entry().filter(|next| *next.key() <= self.received) {
            self.received = self.received.max(next.remove());
        }
        std::iter::from_fn(|| Some(self.messages.pop_front_if(|(end, _)| *end <= self.received)?.1))
    }

    fn settle(&mut self, now: Micros, number: u64) {
        // A window that is mostly unused does not grow.
        if 2.0 * self.unsettled.len() as f64 >= self.window {
            let gain = if self.window < self.threshold { 1.0 } else { 1.0 / self.window };
            self.window = LARGEST_WINDOW.min(self.window + gain);
        }
        while let Some(packet) = self.unsettled.pop_front_if(|packet| packet.number <= number) {
            if packet.is_lost {
                self.lost.insert(packet.bytes.start, packet.bytes.end);
                self.shrink(packet.number);
            } else {
                self.lost.remove(&packet.bytes.start);
            }
            if packet.number == number {
                self.round_trip = (7 * self.round_trip + now - packet.sent_at) / 8;
            }
        }
        self.set_timer(now, 0);
    }

    fn shrink(&mut self, lost: u64) {
        if lost > self.shrunk_for {
            self.threshold = (SHRINK_ON_LOSS * self.window).max(2.0);
            (self.window, self.shrunk_for) = (self.threshold, self.packets);
        }
    }

    fn set_timer(&mut self, now: Micros, timeouts: u32) {
        if timeouts == 0 {
            self.waits_since = now;
        }
        self.timeouts = timeouts.min(MOST_DOUBLINGS);
        self.times_out_at = now + ((self.round_trip + LEAST_TIMEOUT) << self.timeouts);
    }

    fn fill_window(&mut self, now: Micros, lines: &mut Lines) {
        while self.unsettled.len() < self.window as usize {
            let fresh = (self.sent, self.written.min(self.sent + SEGMENT_BYTES));
            let (start, end) = self.lost.pop_first().unwrap_or(fresh);
            if start == end {
                return;
            }
            if self.unsettled.is_empty() {
                self.set_timer(now, 0);
            }
            self.sent = self.sent.max(end);
            self.send(now, start..end, lines);
        }
    }

    fn send(&mut self, now: Micros, bytes: Range<usize>, lines: &mut Lines) {
        self.packets += 1;
        let arrives_at = lines.carry(now, self.route, HEADER_BYTES + bytes.len());
        let packet = Packet { number: self.packets, bytes, sent_at: now, is_lost: arrives_at.is_none() };
        self.under_way.extend(arrives_at.map(|at| (at, packet.clone())));
        self.unsettled.push_back(packet);
    }
}
