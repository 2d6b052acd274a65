//! Bounds the rate at which bulk and normal calls for new keys are admitted, once a node's queue shows an overload.
//!
//! A backlog that a stall or a burst has left drains by itself. So the bound comes into force only when the queue stands,
//! or will go on growing. It is a token bucket. Its rate starts from what has lately been admitted, and
//! follows the queue's distance from its target, at once and by accumulation. A share refused at random would follow the
//! offered load instead, which retries multiply, and would swing between serving all and none.

use std::sync::Mutex;
use std::time::Duration;

use hashbrown::HashMap;
use keybraid_core::NodeId;
use keybraid_https::Demand;
use tokio::time::Instant;

/// A call that meets a longer queue cannot count on its rekey being in time, and is refused. That brings no bound into
/// force, since a burst would then lose far more than its excess.
const TOO_LONG: Duration = Duration::from_millis(110);
/// In a surge, or soon after an overload, a rekey that meets this much queue in all shows one. With a partner it must show
/// before callers have met 50 ms of silence, since their second tries would then keep the queue from draining.
const EARLY: Duration = Duration::from_millis(60);
const EARLY_WITH_PARTNER: Duration = Duration::from_millis(20);
/// An overload that has lasted may return for this long, with the callers that it has asked to pause.
const MAY_RETURN_FOR: Duration = Duration::from_secs(2);
const HAS_LASTED: Duration = Duration::from_millis(500);
/// A queue of this length stands once it has lasted this long. The backlog of a takeover is shorter by then.
const STANDING: Duration = Duration::from_millis(75);
const STANDS_AFTER: Duration = Duration::from_millis(300);
/// Well short of the 50 ms after which clients ask a node's other machine too.
const TARGET_MS: f32 = 25.0;
/// Much of a call's cost comes after it is admitted, so the rate must follow the queue gently. It is half the usual once
/// the queue is this far beyond twice its target.
const GENTLE_MS: f32 = 40.0;
/// With a partner, the rate also falls to a tenth as the queue grows from its target to the 50 ms that bring second tries.
const CUT_MS: f32 = 55.0;
const CUT_OVER_MS: f32 = 25.0;
const DEEPEST_CUT: f32 = 0.1;
/// With no queue to speak of the machine has time to spare, and the rate is this many times the usual.
const EMPTY_MS: f32 = 2.0;
const SPARE_TIMES: f32 = 4.0;
/// The usual rate changes over about this time.
const USUAL_OVER_S: f32 = 0.3;
/// It falls no faster than for this, or the long queue with which an overload begins would leave the machine idle.
const LEAST_TIMES: f32 = 0.6;
const LEAST_PER_S: f32 = 100.0;
/// A longer gap between two calls is a stall or a lull, and says nothing about the queue.
const LONGEST_STEP: Duration = Duration::from_millis(20);
/// The bound is lifted after this long without need, or it would shed one burst after another.
const LIFTED_AFTER: Duration = Duration::from_millis(200);
/// What the bucket holds, and how far normal calls may overdraw it, as time at its rate.
const DEPTH_S: f32 = 0.015;
const OVERDRAFT_S: f32 = 0.01;
/// A pair that insists is behind, and will ask for several keys in a row.
const INSISTENT_TOKENS: f32 = 4.0;

/// What a call asks of the throttles.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub is_bulk: bool,
    /// Its caller is [insistent](super::insistence).
    pub insists: bool,
    /// As much as this many small calls.
    pub work: u32,
}

/// What a newcomer must expect to wait at one node.
#[derive(Clone, Copy)]
pub(super) struct Queue {
    pub node: NodeId,
    pub wait: Duration,
    /// The part that is known to be work for callers who wait. A stall can cause the rest.
    pub in_line: Duration,
}

impl Queue {
    /// Whether the whole way takes that long, and this node is the one to blame.
    fn has_most_of(&self, Outlook { wait, .. }: Outlook, least: Duration) -> bool {
        wait >= least && 2 * self.wait >= wait
    }

    /// The queues after the line count only as demand rises, since a stall can make them too.
    fn is_too_long(&self, outlook: Outlook) -> bool {
        outlook.demand >= Demand::Heavy && self.in_line > TOO_LONG
            || outlook.demand >= Demand::Rising && self.has_most_of(outlook, TOO_LONG)
    }
}

/// What a call meets on its whole way.
#[derive(Clone, Copy)]
pub(super) struct Outlook {
    pub demand: Demand,
    pub wait: Duration,
    pub has_partner: bool,
}

pub(super) struct Verdict {
    pub is_admitted: bool,
    /// A bound is in force on its way.
    pub is_overload: bool,
}

/// This node's, and one for each node of its slaves, since a queue there is no reason to refuse calls for others.
#[derive(Default)]
pub(super) struct Throttles(Mutex<HashMap<NodeId, Throttle>>);

impl Throttles {
    /// For a call that passes these distinct nodes. One that is refused for another reason has no `claim`, and still
    /// shows the queues.
    pub fn judge(&self, queues: &[Queue], outlook: Outlook, claim: Option<Claim>) -> Verdict {
        let (mut all, now) = (self.0.lock().expect("no holder panics"), Instant::now());
        let mut verdict = Verdict { is_admitted: claim.is_some(), is_overload: false };
        for queue in queues {
            let throttle = all.entry(queue.node).or_default();
            throttle.observe(now, queue, outlook);
            verdict.is_admitted &=
                claim.is_some_and(|claim| throttle.allows(now, claim)) && !queue.is_too_long(outlook);
            verdict.is_overload |= throttle.is_in_force(now);
        }
        if let Some(claim) = claim.filter(|_| verdict.is_admitted) {
            queues.iter().for_each(|queue| all.entry(queue.node).or_default().admit(now, claim));
        }
        verdict
    }
}

#[derive(Default)]
struct Throttle {
    seen_at: Option<Instant>,
    /// For how long the queue has stood.
    stood: Duration,
    in_force_until: Option<Instant>,
    in_force_for: Duration,
    may_return_until: Option<Instant>,
    /// Tokens a second: what keeps the queue as it is, and what is given now.
    usual: f32,
    rate: f32,
    tokens: f32,
}

impl Throttle {
    fn is_in_force(&self, now: Instant) -> bool {
        self.in_force_until.is_some_and(|until| now < until)
    }

    fn will_grow(&self, now: Instant, queue: &Queue, outlook: Outlook) -> bool {
        let may_return = self.may_return_until.is_some_and(|until| now < until);
        let is_lasting = outlook.demand >= if may_return { Demand::Steady } else { Demand::Surging };
        let early = if outlook.has_partner { EARLY_WITH_PARTNER } else { EARLY };
        is_lasting && queue.has_most_of(outlook, early) && !self.is_in_force(now)
    }

    fn observe(&mut self, now: Instant, queue: &Queue, outlook: Outlook) {
        let gap = self.seen_at.replace(now).map_or(Duration::MAX, |at| now.saturating_duration_since(at));
        let step = gap.min(LONGEST_STEP);
        let stands = queue.wait > STANDING && gap < STANDS_AFTER;
        self.stood =
            if stands { self.stood + step } else { self.stood.saturating_sub(gap.saturating_mul(2)) };
        let change = step.as_secs_f32() / USUAL_OVER_S;
        if !self.is_in_force(now) {
            (self.usual, self.tokens, self.in_force_for) = (self.usual * (1.0 - change), 0.0, Duration::ZERO);
        }
        if self.will_grow(now, queue, outlook)
            || stands && (self.stood >= STANDS_AFTER || self.is_in_force(now))
        {
            self.in_force_until = Some(now + LIFTED_AFTER);
        }
        if self.is_in_force(now) {
            self.in_force_for += step;
            if self.in_force_for >= HAS_LASTED {
                self.may_return_until = Some(now + MAY_RETURN_FOR);
            }
            let queue_ms = queue.wait.as_secs_f32() * 1e3;
            let times = (TARGET_MS + GENTLE_MS) / (queue_ms + GENTLE_MS);
            let cut = ((CUT_MS - queue_ms) / CUT_OVER_MS).clamp(DEEPEST_CUT, 1.0);
            let cut = if outlook.has_partner { cut } else { 1.0 };
            // Tokens that nobody takes, or that were cut, show nothing about what the machine could do.
            if self.tokens < self.rate * DEPTH_S / 2.0 && cut > DEEPEST_CUT {
                self.usual = (self.usual * (1.0 + (times.max(LEAST_TIMES) - 1.0) * change)).max(LEAST_PER_S);
            }
            self.rate = self.usual * cut * if queue_ms < EMPTY_MS { SPARE_TIMES } else { times };
            self.tokens = (self.tokens + self.rate * step.as_secs_f32()).min(self.rate * DEPTH_S + 1.0);
        }
    }

    /// Bulk calls go first, and then those that would take more than a token.
    fn allows(&mut self, now: Instant, claim: Claim) -> bool {
        let kept_s = match claim {
            Claim { is_bulk: true, .. } => DEPTH_S / 2.0,
            Claim { insists: false, work: 1, .. } => -OVERDRAFT_S,
            _ => 0.0,
        };
        let refuses = self.is_in_force(now) && self.tokens < kept_s * self.usual.min(self.rate);
        if refuses {
            self.in_force_until = Some(now + LIFTED_AFTER);
        }
        !refuses
    }

    fn admit(&mut self, now: Instant, claim: Claim) {
        let tokens = claim.work as f32 * if claim.insists { INSISTENT_TOKENS } else { 1.0 };
        if self.is_in_force(now) {
            // One large call must leave small ones some of their overdraft.
            self.tokens -= tokens.min(1.0 + self.usual * OVERDRAFT_S / 2.0);
        } else {
            self.usual += claim.work as f32 / USUAL_OVER_S;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tokio::time::advance;

    use super::*;

    const SMALL: Claim = Claim { is_bulk: false, insists: false, work: 1 };
    /// Calls a millisecond.
    const CAPACITY: f32 = 10.0;

    /// A machine whose queue shows a call's cost 20 ms after admitting it.
    #[derive(Default)]
    struct Machine {
        throttles: Throttles,
        on_their_way: VecDeque<f32>,
        queue_ms: f32,
        longest_ms: f32,
        demand: Option<Demand>,
    }

    impl Machine {
        /// Each millisecond has so many calls of each kind. Returns the share of each that was admitted.
        async fn run<const N: usize>(&mut self, ms: u32, offered: [(Claim, u32); N]) -> [f32; N] {
            let mut admitted = [0; N];
            self.longest_ms = 0.0;
            for _ in 0..ms {
                advance(Duration::from_millis(1)).await;
                let (wait, mut work) = (Duration::from_secs_f32(self.queue_ms / 1e3), 0);
                let queue = [Queue { node: NodeId(0), wait, in_line: wait }];
                let outlook =
                    Outlook { demand: self.demand.unwrap_or(Demand::Steady), wait, has_partner: true };
                for ((claim, count), admitted) in offered.into_iter().zip(&mut admitted) {
                    let these =
                        (0..count).filter(|_| self.throttles.judge(&queue, outlook, Some(claim)).is_admitted);
                    let these = these.count() as u32;
                    (*admitted, work) = (*admitted + these, work + these * claim.work);
                }
                self.on_their_way.push_back(work as f32 / CAPACITY);
                let due = if self.on_their_way.len() > 20 { self.on_their_way.pop_front() } else { None };
                self.queue_ms = (self.queue_ms + due.unwrap_or(0.0) - 1.0).max(0.0);
                self.longest_ms = self.longest_ms.max(self.queue_ms);
            }
            std::array::from_fn(|kind| admitted[kind] as f32 / (ms * offered[kind].1) as f32)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_backlog_of_a_stall_is_not_shed() {
        let mut machine = Machine::default();
        for _ in 0..3 {
            assert_eq!(machine.run(1000, [(SMALL, 7)]).await, [1.0]);
            advance(Duration::from_millis(150)).await;
            machine.queue_ms = 0.7 * 150.0;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_overload_is_served_at_capacity_with_a_short_queue_and_refusals_end_with_it() {
        for times in [1.1, 2.0, 5.0] {
            let (mut machine, offered) = (Machine::default(), [(SMALL, (times * CAPACITY) as u32)]);
            machine.run(1000, [(SMALL, 5)]).await;
            machine.run(3000, offered).await;
            let [share] = machine.run(3000, offered).await;
            assert!(share * times > 0.97 && machine.longest_ms < 40.0, "{share}, {} ms", machine.longest_ms);
            machine.run(50, [(SMALL, 9)]).await;
            assert_eq!(machine.run(1000, [(SMALL, 9)]).await, [1.0]);
        }
    }

    /// S2420.
    #[tokio::test(start_paused = true)]
    async fn an_overload_that_begins_or_returns_is_met_before_its_queue_is_long() {
        let mut machine = Machine::default();
        machine.run(2000, [(SMALL, 5)]).await;
        for demand in [Demand::Surging, Demand::Steady] {
            machine.demand = Some(demand);
            machine.run(1000, [(SMALL, 20)]).await;
            assert!(machine.longest_ms < 55.0, "{demand:?}: {} ms", machine.longest_ms);
            machine.run(1500, [(SMALL, 5)]).await;
        }
    }

    /// P3606.
    #[tokio::test(start_paused = true)]
    async fn a_burst_on_top_of_a_steady_load_is_served_in_full() {
        let mut machine = Machine::default();
        machine.run(2000, [(SMALL, 2)]).await;
        machine.demand = Some(Demand::Rising);
        assert_eq!(machine.run(80, [(SMALL, 22)]).await, [1.0]);
        machine.demand = None;
        assert_eq!(machine.run(500, [(SMALL, 2)]).await, [1.0]);
        assert!(machine.longest_ms > 90.0);
    }

    /// P4103.
    #[tokio::test(start_paused = true)]
    async fn bursts_that_pass_the_longest_queue_lose_only_their_excess() {
        let mut machine = Machine::default();
        machine.run(2000, [(SMALL, 2)]).await;
        for _ in 0..3 {
            machine.demand = Some(Demand::Rising);
            let [share] = machine.run(130, [(SMALL, 22)]).await;
            assert!(share > 0.8 && machine.longest_ms > 110.0, "{share}, {} ms", machine.longest_ms);
            machine.demand = None;
            machine.run(50, [(SMALL, 2)]).await;
            assert_eq!(machine.run(820, [(SMALL, 2)]).await, [1.0]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn in_a_rise_a_long_queue_after_the_line_refuses_a_call_and_asks_for_no_pause() {
        let queue = Queue { node: NodeId(0), wait: TOO_LONG, in_line: TOO_LONG / 2 };
        for (demand, is_admitted) in [(Demand::Steady, true), (Demand::Rising, false)] {
            let outlook = Outlook { demand, wait: queue.wait, has_partner: true };
            let verdict = Throttles::default().judge(&[queue], outlook, Some(SMALL));
            assert_eq!((verdict.is_admitted, verdict.is_overload), (is_admitted, false));
        }
    }

    /// P3702.
    #[tokio::test(start_paused = true)]
    async fn pairs_that_ask_on_the_same_tick_are_served_as_soon_as_an_overload_is_over() {
        let mut machine = Machine::default();
        for _ in 0..3000 {
            machine.queue_ms = 100.0;
            machine.run(1, [(SMALL, 1)]).await;
        }
        (machine.queue_ms, machine.demand) = (0.0, Some(Demand::Heavy));
        for _ in 0..3 {
            machine.run(950, []).await;
            assert_eq!(machine.run(50, [(SMALL, 20)]).await, [1.0]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_calls_go_first_and_then_insistent_and_large_ones() {
        let bulk = Claim { is_bulk: true, ..SMALL };
        for costly in [Claim { insists: true, ..SMALL }, Claim { work: 8, ..SMALL }] {
            let (mut machine, offered) = (Machine::default(), [(bulk, 5), (costly, 10), (SMALL, 6)]);
            machine.run(3000, offered).await;
            let [bulk, costly, small] = machine.run(3000, offered).await;
            assert!(bulk == 0.0 && costly > 0.0 && small == 1.0, "{bulk}, {costly}, {small}");
        }
    }
}
