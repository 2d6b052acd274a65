//! Turns at answering a caller's hello, which is where a handshake begins to cost.
//!
//! Addresses take turns, and in a rush each one's newest caller goes first, who is the least likely to leave before being
//! served. One of a crowd or of a [flood](crate::flood) is turned away if its turn has not come soon. Any other then goes
//! first.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::net::IpAddr;
use std::ops::Bound;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::flood::{EBB, Flood, PERIOD};
use crate::lock;

/// It is a rush once someone has waited this long.
pub const RUSH_AFTER: Duration = Duration::from_millis(50);
/// A caller is overdue after this long. If it were turned away much sooner, callers that dial again at once would take the
/// door's time from the handshakes. Much later, and with its wait to be accepted it would meet a second of silence.
const LONGEST_SILENCE: Duration = Duration::from_millis(400);
/// An address is in a crowd if serving all its callers takes more than this many turns. Fewer are slow only on a starved
/// host or with a slow token, and all get their turn.
pub const MANY: usize = 400;

#[derive(Clone)]
pub struct Turns(Arc<Mutex<Waiting>>);

struct Waiting {
    free: usize,
    callers: BTreeMap<IpAddr, Address>,
    /// Where the last turn went.
    last: Bound<IpAddr>,
    flood: Flood,
    /// Until when each address's callers count as part of a crowd.
    crowded: HashMap<IpAddr, Instant>,
    tidied_at: Instant,
}

struct Address {
    /// Oldest first.
    callers: VecDeque<(Instant, oneshot::Sender<Turn>)>,
    last_arrival: Instant,
    has_had_turn_since: bool,
}

impl Waiting {
    /// Whether an overdue caller must go.
    fn turns_away(&mut self, from: IpAddr, waited: Duration) -> bool {
        let is_draining = |it: &Address| it.has_had_turn_since && it.last_arrival.elapsed() >= PERIOD;
        self.flood.on_overdue(waited) && !self.callers.get(&from).is_some_and(is_draining)
            || self.is_crowded(from)
    }

    /// Those who remain of a crowd count too, or they would hold up newcomers.
    fn is_crowded(&mut self, from: IpAddr) -> bool {
        let now = Instant::now();
        if now >= self.tidied_at + EBB {
            self.tidied_at = now;
            self.crowded.retain(|_, until| now < *until);
        }
        let is_crowded = self.crowded.get(&from).is_some_and(|until| now < *until) || {
            let own = self.callers.get(&from).map_or(0, |it| it.callers.len());
            self.callers.values().take(MANY + 1).map(|it| it.callers.len().min(own)).sum::<usize>() > MANY
        };
        self.crowded.extend(is_crowded.then_some((from, now + EBB)));
        is_crowded
    }

    fn join(&mut self, from: IpAddr, caller: oneshot::Sender<Turn>) {
        let now = Instant::now();
        let callers = self.callers.remove(&from).map(|it| it.callers).unwrap_or_default();
        let mut address = Address { callers, last_arrival: now, has_had_turn_since: false };
        while address.callers.pop_front_if(|(_, caller)| caller.is_closed()).is_some() {}
        address.callers.push_back((now, caller));
        self.callers.insert(from, address);
    }

    fn next(&mut self) -> Option<oneshot::Sender<Turn>> {
        let (&from, _) = self.callers.range((self.last, Bound::Unbounded)).chain(&self.callers).next()?;
        self.last = Bound::Excluded(from);
        let Address { callers, has_had_turn_since, .. } = self.callers.get_mut(&from)?;
        // By then one that is to be turned away has gone.
        let is_rush = |waited| (RUSH_AFTER..LONGEST_SILENCE + RUSH_AFTER).contains(&waited);
        let oldest = callers.pop_front_if(|(since, caller)| caller.is_closed() || !is_rush(since.elapsed()));
        let (_, next) = oldest.or_else(|| callers.pop_back())?;
        if !next.is_closed() {
            *has_had_turn_since = true;
            self.flood.on_turn();
        }
        if callers.is_empty() {
            self.callers.remove(&from);
        }
        Some(next)
    }
}

/// Dropping it gives the next caller a turn.
pub struct Turn(Option<Turns>);

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self(Arc::new(Mutex::new(Waiting {
            free: at_once,
            callers: BTreeMap::new(),
            last: Bound::Unbounded,
            flood: Flood::default(),
            crowded: HashMap::new(),
            tidied_at: Instant::now(),
        })))
    }

    pub fn are_awaited(&self) -> bool {
        !lock(&self.0).callers.is_empty()
    }

    /// Fails if the caller must be turned away.
    pub async fn take(&self, from: IpAddr) -> io::Result<Turn> {
        let (sender, turn) = oneshot::channel();
        {
            let mut waiting = lock(&self.0);
            let must_wait = waiting.free == 0;
            waiting.flood.on_arrival(must_wait);
            if let Some(free) = waiting.free.checked_sub(1) {
                waiting.free = free;
                return Ok(Turn(Some(self.clone())));
            }
            waiting.join(from, sender);
        }
        let turned_away = async {
            let came = Instant::now();
            sleep(LONGEST_SILENCE).await;
            while !lock(&self.0).turns_away(from, came.elapsed()) {
                sleep(RUSH_AFTER).await;
            }
        };
        let turn = tokio::select! {
            biased;
            turn = turn => turn.ok(),
            () = turned_away => None,
        };
        turn.ok_or_else(|| {
            io::Error::other("connections keep coming faster than this machine can shake hands")
        })
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        while let Some(turns) = self.0.take() {
            let mut waiting = lock(&turns.0);
            let Some(next) = waiting.next() else {
                return waiting.free += 1;
            };
            drop(waiting);
            self.0 = next.send(Turn(Some(turns))).err().and_then(|mut unwanted| unwanted.0.take());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flood::LONGEST_WAIT;

    const HANDSHAKE: Duration = Duration::from_millis(10);

    /// Callers come from this address, each after its gap. Returns how long each waited, and whether for a turn.
    async fn waits(
        turns: &Turns,
        host: u8,
        gaps: impl IntoIterator<Item = Duration>,
    ) -> Vec<(Duration, bool)> {
        let mut callers = Vec::new();
        for gap in gaps {
            tokio::time::sleep(gap).await;
            let (turns, came) = (turns.clone(), Instant::now());
            callers.push(tokio::spawn(async move {
                let turn = turns.take([127, 0, 0, host].into()).await;
                let waited = came.elapsed();
                tokio::time::sleep(HANDSHAKE).await;
                (waited, turn.is_ok())
            }));
        }
        let mut waits = Vec::new();
        for caller in callers {
            waits.push(caller.await.unwrap());
        }
        waits
    }

    #[tokio::test(start_paused = true)]
    async fn a_lasting_flood_is_turned_away_promptly_and_a_burst_from_elsewhere_is_not() {
        let turns = Turns::new(1);
        let (flood, burst) =
            tokio::join!(waits(&turns, 1, [HANDSHAKE / 2; 2000]), waits(&turns, 2, [Duration::ZERO; 250]));
        let (early, late) = flood.split_at(600);
        assert!(early.iter().all(|(waited, _)| *waited <= Duration::from_secs(2)));
        assert!(late.iter().all(|(waited, _)| *waited <= LONGEST_SILENCE));
        assert!(flood.iter().filter(|(_, had_turn)| *had_turn).count() >= 750);
        assert!(burst.iter().all(|(_, had_turn)| *had_turn));
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_burst_with_a_trickle_behind_it_is_served_in_full_even_after_a_flood() {
        let turns = Turns::new(1);
        waits(&turns, 1, [HANDSHAKE / 2; 1000]).await;
        let gaps = [EBB].into_iter().chain([Duration::ZERO; 400]).chain([2 * HANDSHAKE; 400]);
        assert!(waits(&turns, 1, gaps).await.iter().all(|(_, had_turn)| *had_turn));
    }

    /// The longest wait in each of four floods. By their ends, the door must use its turns for prompt callers.
    async fn longest_in_floods() -> Vec<Duration> {
        let mut longest = Vec::new();
        for gap in [2, 5, 8, 9].map(Duration::from_millis) {
            let waits = waits(&Turns::new(1), 1, [gap; 1500]).await;
            let in_time = waits[1000..].iter().filter(|(waited, _)| *waited <= RUSH_AFTER).count() as u32;
            assert!(in_time * HANDSHAKE >= 450 * gap, "{gap:?}: {in_time}");
            assert!(waits[MANY..].iter().all(|(waited, _)| *waited <= LONGEST_WAIT + RUSH_AFTER), "{gap:?}");
            longest.extend(waits.into_iter().map(|(waited, _)| waited).max());
        }
        longest
    }

    /// P3600.
    #[tokio::test(start_paused = true)]
    async fn a_flood_leaves_nobody_over_a_second_of_silence() {
        let longest = longest_in_floods().await;
        assert!(longest.iter().all(|waited| *waited <= Duration::from_secs(1)), "{longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn its_first_callers_would_wait_no_longer_than_the_rest() {
        let longest = longest_in_floods().await;
        keybraid_bugs::open_bug("P3605", "of silence", || {
            assert!(
                longest.iter().all(|it| *it <= LONGEST_WAIT + RUSH_AFTER),
                "they met {longest:?} of silence"
            )
        });
    }

    #[tokio::test(start_paused = true)]
    async fn nor_would_those_at_a_slower_door() {
        let (turns, mut callers) = (Turns::new(1), tokio::task::JoinSet::new());
        for turns in (0..500).map(|_| turns.clone()) {
            sleep(HANDSHAKE).await;
            callers.spawn(async move {
                let (came, _turn) = (Instant::now(), turns.take([127, 0, 0, 1].into()).await);
                let waited = came.elapsed();
                sleep(3 * HANDSHAKE).await;
                waited
            });
        }
        let longest = callers.join_all().await.into_iter().max().unwrap();
        keybraid_bugs::open_bug("P3605", "of silence", || {
            assert!(longest < Duration::from_secs(1), "a caller met {longest:?} of silence")
        });
    }

    /// For 10 s, five times as many rekeys begin as the door has time for. Each dials twice.
    #[tokio::test(start_paused = true)]
    async fn a_flood_of_rekeys_would_not_waste_the_doors_turns() {
        const CAPACITY: u32 = 500;
        let (turns, mut rekeys) = (Turns::new(1), tokio::task::JoinSet::new());
        for turns in (0..5 * CAPACITY).map(|_| turns.clone()) {
            sleep(2 * HANDSHAKE / 5).await;
            rekeys.spawn(async move {
                let is_served = async || waits(&turns, 1, [Duration::ZERO]).await[0].1;
                is_served().await && is_served().await
            });
        }
        let served = rekeys.join_all().await.into_iter().map(u32::from).sum::<u32>();
        keybraid_bugs::open_bug("P4000", "were served", || {
            assert!(10 * served >= 7 * CAPACITY, "only {served} of {CAPACITY} were served")
        });
    }

    /// P3863 and P4102.
    #[tokio::test(start_paused = true)]
    async fn a_burst_that_takes_over_a_second_to_arrive_is_served_in_full_even_after_a_trickle() {
        for trickle in [0, 2 * MANY] {
            let gaps = vec![4 * HANDSHAKE; trickle].into_iter().chain([2 * HANDSHAKE / 5; 380]);
            assert!(waits(&Turns::new(1), 1, gaps).await.iter().all(|(_, had_turn)| *had_turn), "{trickle}");
        }
    }

    /// S2415.
    #[tokio::test(start_paused = true)]
    async fn nobody_in_a_crowd_waits_long_and_the_turns_are_not_wasted() {
        let (turns, crowd) = (Turns::new(1), [Duration::ZERO; 3000]);
        let waits = waits(&turns, 1, crowd.into_iter().chain([2 * HANDSHAKE / 3; 300])).await;
        assert!(waits.iter().all(|(waited, _)| *waited <= LONGEST_SILENCE));
        assert!(waits.iter().filter(|(_, had_turn)| *had_turn).count() >= 200);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_may_come_from_many_addresses() {
        let turns = Turns::new(1);
        let from = |host| waits(&turns, host, [Duration::ZERO; 10]);
        let waits = futures_util::future::join_all((1..=200).map(from)).await.concat();
        assert!(waits.iter().all(|(waited, _)| *waited <= LONGEST_SILENCE));
    }

    /// Of four callers at these addresses, who wait this long for one thread. The third leaves.
    async fn order_after(wait: Duration, hosts: [u8; 4]) -> Vec<u8> {
        let (turns, order) = (Turns::new(1), Arc::new(Mutex::new(Vec::new())));
        let first = turns.take([127, 0, 0, 1].into()).await;
        let callers = [1, 2, 3, 4].map(|number| {
            let (turns, order) = (turns.clone(), order.clone());
            let from = [127, 0, 0, hosts[usize::from(number) - 1]].into();
            tokio::spawn(async move { turns.take(from).await.iter().for_each(|_| lock(&order).push(number)) })
        });
        tokio::time::sleep(wait).await;
        callers[2].abort();
        drop(first);
        for caller in callers {
            let _ = caller.await;
        }
        assert_eq!(lock(&turns.0).free, 1);
        lock(&order).clone()
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_goes_first_except_in_a_rush() {
        assert_eq!(order_after(RUSH_AFTER / 2, [1; 4]).await, [1, 2, 4]);
        assert_eq!(order_after(RUSH_AFTER * 2, [1; 4]).await, [4, 2, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_rush_from_one_address_does_not_bury_a_caller_from_another() {
        assert_eq!(order_after(RUSH_AFTER * 2, [2, 1, 1, 1]).await, [4, 1, 2]);
    }
}
