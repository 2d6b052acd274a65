//! Counts refused callers, so that a flood of them adds only a few entries to the trail.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use super::Event;

/// The least time between two writes. The first refusal after a quiet spell does not wait for it.
const PERIOD: Duration = Duration::from_secs(10);
/// The most callers and reasons that one write names. The rest are only counted.
const MAX_NAMED: usize = 32;
const KIND: &str = "refused";

pub enum Caller {
    /// It has shown a certificate that the node trusts.
    Known(String),
    Stranger(IpAddr),
}

#[derive(Default)]
pub struct Refusals {
    known: Tally,
    /// Apart, so that strangers cannot crowd out the callers that have a name.
    strangers: Tally,
    written: Option<Instant>,
}

#[derive(Default)]
struct Tally {
    /// By caller and reason: the first time, and how many.
    named: BTreeMap<(String, String), (u64, u64)>,
    others: u64,
}

impl Refusals {
    pub fn add(&mut self, caller: Caller, reason: String) {
        let (tally, by) = match caller {
            Caller::Known(name) => (&mut self.known, name),
            Caller::Stranger(address) => (&mut self.strangers, format!("a stranger at {address}")),
        };
        // So that one caller cannot use up the names with reasons of its own choosing.
        let reasons = tally.named.keys().filter(|(named, _)| *named == by).count();
        let mut key = (by, reason);
        if reasons >= MAX_NAMED / 8 && !tally.named.contains_key(&key) {
            key.1 = "other reasons".into();
        }
        if tally.named.len() < MAX_NAMED || tally.named.contains_key(&key) {
            tally.named.entry(key).or_insert((crate::unix_ms(), 0)).1 += 1;
        } else {
            tally.others += 1;
        }
    }

    pub fn take_due(&mut self, now: Instant) -> Vec<Event> {
        if self.written.is_some_and(|written| now < written + PERIOD) {
            return Vec::new();
        }
        let events = self.take();
        self.written = (!events.is_empty()).then_some(now);
        events
    }

    pub fn take(&mut self) -> Vec<Event> {
        let mut events = Vec::new();
        for (tally, others_are) in
            [(&mut self.known, "other callers"), (&mut self.strangers, "other strangers")]
        {
            let Tally { named, others } = std::mem::take(tally);
            events.extend(named.into_iter().map(|((by, reason), (unix_ms, times))| Event {
                unix_ms,
                ..Event::new(KIND, by).with("reason", reason).with("times", times)
            }));
            events.extend((others > 0).then(|| Event::new(KIND, others_are).with("times", others)));
        }
        events
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_counted_in_full_and_hides_no_other_known_caller() {
        let (mut refusals, start) = (Refusals::default(), Instant::now());
        refusals.add(Caller::Known("eve".into()), "revoked".into());
        assert_eq!(refusals.take_due(start).len(), 1);
        for n in 0..5000u32 {
            refusals.add(Caller::Stranger(IpAddr::from(n.to_be_bytes())), "no certificate".into());
            refusals.add(Caller::Known("eve".into()), format!("may not pair with {n}"));
        }
        refusals.add(Caller::Known("mallory".into()), "revoked".into());
        assert_eq!(refusals.take_due(start + PERIOD / 2), []);

        let events = refusals.take_due(start + PERIOD);
        assert!(events.len() <= 2 * MAX_NAMED + 2 && events.iter().any(|event| event.by == "mallory"));
        let times = events.iter().map(|event| event.details["times"].parse::<u64>().unwrap());
        assert_eq!(times.sum::<u64>(), 10_001);
    }
}
