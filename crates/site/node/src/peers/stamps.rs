//! Times a connection's round trips as TCP's timestamps do, but through TLS, any proxy and both programs.
//!
//! A stamp only rides on a write that was to be made anyway, so it costs no packet and wakes nobody.

use std::sync::Mutex;
use std::time::Duration;

use keybraid_core::MachineId;
use keybraid_core::wire::AFTER_0_4;
use tokio::time::Instant;

use crate::current::Current;
use crate::framing::Stamp;
use crate::timings::Meter;

const STAMP_EVERY: Duration = Duration::from_millis(200);
/// Over a longer time, the two clocks' rates would count for more than a near line.
const LONGEST_HOLD: Duration = Duration::from_secs(10);

/// One end's part.
struct Exchange {
    opened: Instant,
    next_at: Instant,
    /// The time in the other end's last stamp, and when that came, until it has been echoed.
    heard: Option<(u64, Instant)>,
}

impl Exchange {
    fn new(now: Instant) -> Self {
        Self { opened: now, next_at: now, heard: None }
    }

    fn micros(&self, at: Instant) -> u64 {
        1 + (at - self.opened).as_micros() as u64
    }

    fn next(&mut self, now: Instant) -> Option<Stamp> {
        if now < self.next_at {
            return None;
        }
        self.next_at = now + STAMP_EVERY;
        let heard = self.heard.take().filter(|(_, came)| now < *came + LONGEST_HOLD);
        let echo = heard.map_or(0, |(sent, came)| sent.saturating_add((now - came).as_micros() as u64));
        Some(Stamp { sent: self.micros(now), echo })
    }

    /// Returns the round trip, if it completes one.
    fn take(&mut self, now: Instant, Stamp { sent, echo }: Stamp) -> Option<Duration> {
        self.heard = Some((sent, now));
        (echo > 0).then(|| Duration::from_micros(self.micros(now).saturating_sub(echo)))
    }
}

pub struct Stamps {
    exchange: Mutex<Exchange>,
    /// `None` sends no stamp.
    config: Option<Current>,
    meter: Meter,
}

impl Stamps {
    pub fn new(config: Option<Current>, meter: Meter) -> Self {
        Self { exchange: Exchange::new(Instant::now()).into(), config, meter }
    }

    /// One to add to a write, if it is time.
    pub fn next(&self) -> Option<Stamp> {
        let stamp = self.exchange.lock().expect("never poisoned").next(Instant::now())?;
        self.config.as_ref()?.borrow().formats.allows(AFTER_0_4).then_some(stamp)
    }

    pub fn take(&self, from: MachineId, stamp: Stamp) {
        let took = self.exchange.lock().expect("never poisoned").take(Instant::now(), stamp);
        took.into_iter().for_each(|took| self.meter.round_trip(from, took));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_trip_leaves_out_how_long_the_other_end_had_nothing_to_send() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let (mut near, mut far) = (Exchange::new(at(0)), Exchange::new(at(7)));
        assert_eq!(far.take(at(130), near.next(at(100)).unwrap()), None);
        assert!(near.next(at(101)).is_none());
        assert_eq!(near.take(at(3_030), far.next(at(3_000)).unwrap()), Some(Duration::from_millis(60)));
        assert_eq!(near.take(at(4_030), far.next(at(4_000)).unwrap()), None);
        assert_eq!(far.take(at(20_030), near.next(at(20_000)).unwrap()), None);
    }
}
