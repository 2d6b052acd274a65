//! Wakes less often on a machine whose cores are all busy.
//!
//! Most of what a lightly loaded node costs is waking up, with cold caches, for one message at a time. So
//! where it has to queue for a core, it sleeps a little after each turn and then deals with all that has come.
//! With a core to spare it never does.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// A thread waits less than this for a core, on average, until the machine is nearly full.
const USUAL_WAIT: Duration = Duration::from_micros(400);
/// A nap is this many times the wait beyond that.
const NAP_PER_WAIT: u32 = 12;
/// A first key takes a dozen turns, one after another.
const LONGEST_NAP: Duration = Duration::from_millis(12);

struct Naps {
    /// The kernel's account of the thread.
    schedstat: File,
    reviewed: (Instant, Queueing),
    nap: Duration,
    parked_at: Instant,
    last_rest: Duration,
}

/// How long in all the thread has waited for a core, and how often it has had one.
#[derive(Clone, Copy, Default)]
struct Queueing {
    waited: Duration,
    turns: u64,
}

/// For a runtime that will run on this thread alone. Does nothing where the kernel keeps no such account.
pub fn take_naps(runtime: &mut Builder) -> &mut Builder {
    let Ok(schedstat) = File::open("/proc/thread-self/schedstat") else { return runtime };
    let (now, zero) = (Instant::now(), Duration::ZERO);
    let reviewed = (now, Queueing::read(&schedstat).unwrap_or_default());
    let naps = Arc::new(Mutex::new(Naps { schedstat, reviewed, nap: zero, parked_at: now, last_rest: zero }));
    let woken = naps.clone();
    runtime.on_thread_park(move || naps.lock().expect("never poisoned").before_rest()).on_thread_unpark(
        move || {
            let mut naps = woken.lock().expect("never poisoned");
            naps.last_rest = naps.parked_at.elapsed();
        },
    )
}

impl Naps {
    fn before_rest(&mut self) {
        self.parked_at = Instant::now();
        if self.parked_at >= self.reviewed.0 + REVIEW_EVERY
            && let Some(queueing) = Queueing::read(&self.schedstat)
        {
            let (_, before) = std::mem::replace(&mut self.reviewed, (self.parked_at, queueing));
            self.nap = next_nap(self.nap, before, queueing);
        }
        // If events are further apart than a nap, it would only be one more waking.
        if self.last_rest < self.nap {
            std::thread::sleep(self.nap);
            self.parked_at = Instant::now();
        }
    }
}

fn next_nap(nap: Duration, before: Queueing, after: Queueing) -> Duration {
    let wait = after
        .waited
        .saturating_sub(before.waited)
        .div_f64(after.turns.saturating_sub(before.turns).max(1) as f64);
    let wanted = (wait.saturating_sub(USUAL_WAIT) * NAP_PER_WAIT).min(LONGEST_NAP);
    let nap = (2 * nap + wanted) / 3;
    if nap < Duration::from_millis(1) { Duration::ZERO } else { nap }
}

impl Queueing {
    fn read(schedstat: &File) -> Option<Self> {
        let mut text = [0; 96];
        let length = schedstat.read_at(&mut text, 0).ok()?;
        let mut numbers = str::from_utf8(&text[..length]).ok()?.split_whitespace().skip(1).map(str::parse);
        Some(Self { waited: Duration::from_nanos(numbers.next()?.ok()?), turns: numbers.next()?.ok()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nap_after(reviews: &[u64]) -> Duration {
        let review = |nap, wait_us: &u64| {
            next_nap(
                nap,
                Queueing::default(),
                Queueing { waited: Duration::from_micros(50 * wait_us), turns: 50 },
            )
        };
        reviews.iter().fold(Duration::ZERO, review)
    }

    #[test]
    fn naps_begin_with_a_queue_for_the_cores_and_end_with_it() {
        assert_eq!(nap_after(&[300; 20]), Duration::ZERO);
        assert!((LONGEST_NAP / 2..=LONGEST_NAP).contains(&nap_after(&[50_000; 3])));
        assert_eq!(nap_after(&[[50_000; 7], [100; 7]].concat()), Duration::ZERO);
    }
}
