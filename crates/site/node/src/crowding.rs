//! What a node on one thread does when it has to queue for a core.
//!
//! It tells the key service how long that takes, since no queue of its own shows it. And if it has been told
//! that many nodes share the machine, it naps. Most of what a lightly loaded node costs is waking up, with cold
//! caches, for one message at a time. So it sleeps a little after each turn, and then deals with all that has
//! come. With a core to spare it never does.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// A thread waits less than this for a core, on average, until the machine is nearly full.
const USUAL_WAIT: Duration = Duration::from_micros(600);
/// One stall must not look like a shortage, so the estimate rises by at most this in a review.
const MOST_RISE: Duration = Duration::from_millis(6);
/// A nap is this many times the wait beyond the usual.
const NAP_PER_WAIT: u32 = 4;
/// A first key takes a dozen turns, one after another.
const FULL_NAP: Duration = Duration::from_millis(12);
/// Once the wait for a core is long too, a longer nap costs little more, and shortens that wait.
const LONGEST_NAP: Duration = Duration::from_millis(30);
/// Applications and link devices have far fewer processes to claim their share with, so a node with up to this
/// many applications takes the least that it can.
const FEW_APPLICATIONS: f64 = 250.0;
const MOST_NICENESS: f64 = 19.0;
/// One step less gives a thread this much more of a full core.
const SHARE_PER_STEP: f64 = 1.25;

static WAIT_US: AtomicU64 = AtomicU64::new(0);

/// How long this process has lately waited for a core, each time that it needed one.
pub fn wait_for_core() -> Duration {
    Duration::from_micros(WAIT_US.load(Ordering::Relaxed))
}

/// Leaves the node a share that fits its load. With equal shares the busiest would starve first. Call before any
/// thread is started, since each has a priority of its own.
pub fn yield_to_others(applications: usize) {
    let steps = (applications as f64 / FEW_APPLICATIONS).log(SHARE_PER_STEP).clamp(0.0, MOST_NICENESS);
    if let Err(cause) = rustix::process::nice((MOST_NICENESS - steps).round() as i32) {
        tracing::debug!("cannot lower this process's priority: {cause}");
    }
}

/// For a runtime that will run on this thread alone. Does nothing where the kernel keeps no account.
pub fn watch(runtime: &mut Builder, may_nap: bool) -> &mut Builder {
    let Ok(schedstat) = File::open("/proc/thread-self/schedstat") else { return runtime };
    let (now, queueing) = (Instant::now(), Queueing::read(&schedstat).unwrap_or_default());
    let watch =
        Watch { schedstat, may_nap, reviewed: (now, queueing), parked_at: now, last_rest: Duration::MAX };
    let watch = Arc::new(Mutex::new(watch));
    let woken = watch.clone();
    runtime.on_thread_park(move || watch.lock().expect("never poisoned").before_rest());
    runtime.on_thread_unpark(move || woken.lock().expect("never poisoned").after_rest())
}

struct Watch {
    /// The kernel's account of the thread.
    schedstat: File,
    may_nap: bool,
    reviewed: (Instant, Queueing),
    parked_at: Instant,
    last_rest: Duration,
}

/// How long in all the thread has waited for a core, and how often it has had one.
#[derive(Clone, Copy, Default)]
struct Queueing {
    waited: Duration,
    turns: u64,
}

impl Watch {
    fn before_rest(&mut self) {
        let wait = wait_for_core();
        let nap = nap_for(wait);
        // If events are further apart than a nap, it would only be one more waking.
        if self.may_nap && !nap.is_zero() && self.last_rest < nap + wait {
            std::thread::sleep(nap);
        }
        self.parked_at = Instant::now();
        if self.parked_at >= self.reviewed.0 + REVIEW_EVERY
            && let Some(queueing) = Queueing::read(&self.schedstat)
        {
            let (_, before) = std::mem::replace(&mut self.reviewed, (self.parked_at, queueing));
            WAIT_US.store(next_wait(wait, before, queueing).as_micros() as u64, Ordering::Relaxed);
        }
    }

    fn after_rest(&mut self) {
        self.last_rest = self.parked_at.elapsed();
    }
}

fn next_wait(estimate: Duration, before: Queueing, after: Queueing) -> Duration {
    let turns = after.turns.saturating_sub(before.turns).max(1);
    let seen = after.waited.saturating_sub(before.waited).div_f64(turns as f64);
    ((2 * estimate + seen) / 3).min(estimate + MOST_RISE)
}

fn nap_for(wait: Duration) -> Duration {
    (wait.saturating_sub(USUAL_WAIT) * NAP_PER_WAIT).min(FULL_NAP + wait).min(LONGEST_NAP)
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

    fn wait_after(reviews_us: &[u64]) -> Duration {
        let review = |estimate, us: &u64| {
            next_wait(
                estimate,
                Queueing::default(),
                Queueing { waited: Duration::from_micros(50 * us), turns: 50 },
            )
        };
        reviews_us.iter().fold(Duration::ZERO, review)
    }

    #[test]
    fn naps_begin_with_a_queue_for_the_cores_and_end_with_it() {
        assert_eq!(nap_for(wait_after(&[300; 20])), Duration::ZERO);
        assert!((FULL_NAP..LONGEST_NAP).contains(&nap_for(wait_after(&[5_000; 5]))));
        assert_eq!(nap_for(wait_after(&[[5_000; 7], [100; 7]].concat())), Duration::ZERO);
    }

    #[test]
    fn one_stall_is_no_shortage() {
        assert!(wait_after(&[100, 900_000]) < Duration::from_millis(7));
    }
}
