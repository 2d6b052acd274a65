//! How many keys a device serves within one call's time limit. A call that times out still destroys its keys.

use std::time::Duration;

pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Pace {
    /// Only a call that the device does not answer sets or lowers this.
    most_keys: Option<u32>,
    /// The time of the call that last doubled it.
    half_took: Option<Duration>,
}

impl Pace {
    pub fn at_most(&self, keys: u32) -> u32 {
        self.most_keys.map_or(keys, |most| most.min(keys))
    }

    pub fn on_timeout(&mut self, count: u32) {
        *self = Self { most_keys: Some((count / 8).max(1)), half_took: None };
    }

    /// A device may be slow for each call or for each key, and only a larger batch shows which. So the batch doubles
    /// while twice what the last doubling added would fit, with a margin.
    pub fn on_served(&mut self, count: u32, took: Duration) {
        let added = self.half_took.map_or(Duration::ZERO, |half| took.saturating_sub(half));
        let fits = took + (2 * added).min(took) * 3 / 2 < REQUEST_TIMEOUT;
        if fits && self.most_keys.is_some_and(|most| count >= most) {
            *self = Self { most_keys: Some(count.saturating_mul(2)), half_took: Some(took) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last of many batches of up to 128 keys after one has timed out, and how many more did.
    fn settle(call_ms: u32, key_ms: u32) -> (u32, u32) {
        let (mut pace, mut timeouts) = (Pace::default(), 0);
        pace.on_timeout(128);
        for _ in 0..100 {
            let count = pace.at_most(128);
            match Duration::from_millis((call_ms + count * key_ms).into()) {
                took if took < REQUEST_TIMEOUT => pace.on_served(count, took),
                _ => {
                    pace.on_timeout(count);
                    timeouts += 1;
                }
            }
        }
        (pace.at_most(128), timeouts)
    }

    /// S3743.
    #[test]
    fn a_device_that_is_slow_for_each_call_gets_its_full_batches_back() {
        for call_ms in [10, 2700, 6000, 9500] {
            assert_eq!(settle(call_ms, 1), (128, 0), "{call_ms} ms");
        }
    }

    #[test]
    fn a_device_that_is_slow_for_each_key_does_not_keep_timing_out() {
        for (call_ms, key_ms) in (80..3000).flat_map(|key_ms| [(0, key_ms), (2700, key_ms)]) {
            let (count, timeouts) = settle(call_ms, key_ms);
            assert!(
                timeouts <= 2 && 4 * count * key_ms + call_ms >= 10_000,
                "{key_ms} ms: {count}, {timeouts}"
            );
        }
    }
}
