//! Bounds the exports that are under way to one peer, once they come faster than the gateways can pass them on.
//!
//! They queue at other machines, where this one's line does not show it. A far peer's exports are all slow too, and a
//! hung pair's are slower, but refusing others would mend neither. So a queue is told by this: even the quickest export
//! keeps getting slower. The bound then holds exports near their usual time, and is dropped if it cannot.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

/// A period ends once it has lasted this long and has this many exports.
const PERIOD: Duration = Duration::from_millis(100);
const LEAST_EXPORTS: u32 = 4;
/// The quickest must be this much slower than the last period's, so many times in a row, and this far beyond the usual.
const LEAST_RISE: Duration = Duration::from_millis(10);
const RISES: u32 = 3;
const LONG_QUEUE: Duration = Duration::from_millis(80);
/// The bound holds the quickest at this much beyond the usual time.
const STEADY_QUEUE: Duration = Duration::from_millis(30);
const LEAST_BOUND: f32 = 4.0;
/// It is dropped once it has refused nothing for this long, or next to nothing has been relayed.
const LASTS: Duration = Duration::from_secs(2);
/// The usual time follows a slower one over about this many periods.
const USUAL_PERIODS: u32 = 64;

#[derive(Default)]
pub(super) struct Exports(Mutex<HashMap<String, Arc<Mutex<ToPeer>>>>);

struct ToPeer {
    under_way: u32,
    period: Period,
    /// The last period's quickest.
    quickest: Duration,
    rises: u32,
    usual: Duration,
    bound: Option<Bound>,
}

/// Of the exports that were relayed in it.
struct Period {
    began: Instant,
    count: u32,
    quickest: Duration,
}

struct Bound {
    most: f32,
    since: Instant,
    refused_at: Instant,
}

/// An export's place, which is given up when dropped.
pub(super) struct Place {
    peer: Arc<Mutex<ToPeer>>,
    began: Instant,
}

impl Exports {
    /// `None` if the call must be refused. A critical one never is.
    pub fn enter(&self, peer: &str, is_critical: bool) -> Option<Place> {
        let now = Instant::now();
        let peer =
            lock(&self.0).entry(peer.into()).or_insert_with(|| Arc::new(ToPeer::new(now).into())).clone();
        let admits = lock(&peer).admits(now, is_critical);
        admits.then(|| Place { peer, began: now })
    }
}

impl Place {
    /// An export that fails says nothing of the queue.
    pub fn relayed(self) {
        lock(&self.peer).on_relayed(Instant::now(), self.began);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        lock(&self.peer).under_way -= 1;
    }
}

impl Period {
    fn new(began: Instant) -> Self {
        Self { began, count: 0, quickest: Duration::MAX }
    }
}

impl ToPeer {
    fn new(now: Instant) -> Self {
        let unknown = Duration::MAX;
        Self {
            under_way: 0,
            period: Period::new(now),
            quickest: unknown,
            rises: 0,
            usual: unknown,
            bound: None,
        }
    }

    fn admits(&mut self, now: Instant, is_critical: bool) -> bool {
        self.bound.take_if(|bound| now >= bound.refused_at.min(self.period.began) + LASTS);
        match &mut self.bound {
            Some(bound) if !is_critical && self.under_way as f32 >= bound.most => {
                bound.refused_at = now;
                false
            }
            _ => {
                self.under_way += 1;
                true
            }
        }
    }

    fn on_relayed(&mut self, now: Instant, began: Instant) {
        // The queue from before a bound says nothing of that bound.
        if self.bound.as_ref().is_some_and(|bound| began < bound.since) {
            self.period = Period::new(now);
            return;
        }
        let Period { count, quickest, .. } = &mut self.period;
        (*count, *quickest) = (*count + 1, (*quickest).min(now - began));
        if self.period.count >= LEAST_EXPORTS && now >= self.period.began + PERIOD {
            let period = std::mem::replace(&mut self.period, Period::new(now));
            self.review(now, period);
        }
    }

    fn review(&mut self, now: Instant, Period { began, count, quickest }: Period) {
        let has_risen =
            quickest.saturating_sub(std::mem::replace(&mut self.quickest, quickest)) >= LEAST_RISE;
        self.rises = if has_risen { self.rises + 1 } else { 0 };
        self.usual = self.usual.min(quickest);
        let (aim, is_long) = (self.usual + STEADY_QUEUE, quickest >= self.usual + LONG_QUEUE);
        match &mut self.bound {
            // So few are no queue: the peer itself has become slow.
            Some(bound) if quickest > aim && bound.most <= LEAST_BOUND => {
                (self.bound, self.rises, self.usual) = (None, 0, quickest);
            }
            Some(bound) => {
                let factor = aim.div_duration_f32(quickest).sqrt().clamp(0.5, 1.5);
                // One that nobody meets would grow without end.
                let factor = if bound.refused_at < began { factor.min(1.0) } else { factor };
                bound.most = (bound.most * factor).max(LEAST_BOUND);
            }
            None if is_long && self.rises >= RISES => {
                let most = (count as f32 * aim.div_duration_f32(now - began)).max(LEAST_BOUND);
                self.bound = Some(Bound { most, since: now, refused_at: now });
            }
            None => self.usual += (quickest - self.usual) / USUAL_PERIODS,
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const DEADLINE: Duration = Duration::from_millis(180);

    /// A gateway that takes 5 ms for each export in turn, and so passes on 200 a second.
    #[derive(Default)]
    struct Gateway {
        exports: Exports,
        core: tokio::sync::Mutex<()>,
    }

    impl Gateway {
        /// Makes this many calls at once, so often, for 5 s. `away` is the further time that each takes, by its number.
        /// Returns how many were relayed in time, and how many were refused.
        async fn offer(&self, at_once: u32, every_ms: u32, away: impl Fn(u32) -> Duration) -> [u32; 2] {
            let call = async |number: u32| {
                sleep(number / at_once * every_ms * MS).await;
                let (began, place) = (Instant::now(), self.exports.enter("peer", false)?);
                let core = self.core.lock().await;
                sleep(5 * MS).await;
                drop(core);
                sleep(away(number)).await;
                place.relayed();
                Some(began.elapsed() <= DEADLINE)
            };
            let calls = futures_util::future::join_all((0..5000 / every_ms * at_once).map(call)).await;
            [Some(true), None].map(|outcome| calls.iter().filter(|it| **it == outcome).count() as u32)
        }
    }

    /// P2201.
    #[tokio::test(start_paused = true)]
    async fn past_its_capacity_most_of_that_is_relayed_in_time_and_then_all_again() {
        for (at_once, least) in [(1, 900), (2, 700), (5, 500)] {
            let gateway = Gateway::default();
            assert_eq!(gateway.offer(1, 10, |_| MS).await, [500, 0]);
            let [in_time, _] = gateway.offer(at_once, 4, |_| MS).await;
            assert!(in_time >= least, "{in_time} of a possible 1,000");
            assert!(gateway.exports.enter("peer", true).is_some());
            let [_, refused] = gateway.offer(20, 250, |_| MS).await;
            assert!(refused <= 40, "{refused} calls in bursts below capacity were refused");
            assert_eq!(gateway.offer(20, 250, |_| MS).await, [400, 0]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_refused_for_a_peer_that_turns_slow_or_hangs_some_pairs() {
        let hangs_half = |number| if number % 2 == 0 { MS } else { 2000 * MS };
        let uneven = |number: u32| (200 + number * 7919 % 200) * MS;
        for away in [|_| 300 * MS, |_| 1500 * MS, hangs_half, uneven] as [fn(u32) -> Duration; 4] {
            let gateway = Gateway::default();
            gateway.offer(1, 10, |_| MS).await;
            assert_eq!(gateway.offer(1, 10, away).await[1], 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_bound_that_shortens_no_wait_is_dropped() {
        let gateway = Gateway::default();
        gateway.offer(1, 10, |_| MS).await;
        let [_, refused] = gateway.offer(1, 10, |number| (5 * number).min(300) * MS).await;
        assert!((1..150).contains(&refused), "{refused} of 500 were refused");
    }

    /// P3100.
    #[tokio::test(start_paused = true)]
    async fn so_is_one_whose_peer_has_settled_at_a_little_over_its_aim() {
        let gateway = Gateway::default();
        gateway.offer(1, 10, |_| MS).await;
        let [_, refused] =
            gateway.offer(1, 10, |number| if number < 60 { 3 * number * MS } else { 60 * MS }).await;
        assert!(refused > 0, "no bound began");
        assert_eq!(gateway.offer(1, 10, |_| 60 * MS).await, [500, 0]);
    }
}
