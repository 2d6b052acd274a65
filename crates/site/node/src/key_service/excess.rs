//! Applies the rules of [`shedding`] and the [throttles](super::throttle) to a connection's calls, at the least cost for one that is refused.
//!
//! A call that repeats its connection's last is judged before it is parsed. A refusal gives out nothing, so it needs none
//! of the checks that a key does.

use std::sync::atomic::Ordering;
use std::time::Duration;

use keybraid_core::{NodeId, Priority, Refusal};
use keybraid_https::{Backlog, Turn};
use tokio::time::{Instant, sleep_until};

use super::insistence::Insistence;
use super::throttle::{Claim, Outlook, Queue, Throttles, Verdict};
use super::{KeyService, shedding};
use crate::refused::{Asker, Cause};

/// The status lists a pair for far longer than this after a refusal.
const LIST_EVERY: Duration = Duration::from_secs(1);

/// A connection that has been open this long without a request is its caller's spare one. A call on it at a standby is
/// taken for a [second try](super::second_tries).
const SPARE_AFTER: Duration = Duration::from_secs(1);

/// All that the shedding of a call depends on, beside the queues.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub priority: Priority,
    /// The caller's and its peer's.
    pub nodes: [NodeId; 2],
    pub is_slave: bool,
    pub has_partner: bool,
    pub work: u32,
}

/// The queues that a call meets after the line.
#[derive(Clone, Copy, Default)]
struct Beyond {
    /// At this machine.
    behind: Duration,
    for_cores: Duration,
    at_partner: Duration,
    at_peer: Duration,
}

/// A call for new keys by a pair that may be asked to pause.
struct LastCall {
    digest: u64,
    terms: Terms,
    asker: Asker,
    bits: u64,
    listed_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Excess {
    /// Of the request in hand, if it may be refused unread.
    digest: Option<u64>,
    /// The request is shed if a greater share is. It is drawn once, however often the request is judged.
    lot: Option<f32>,
    /// The request has been refused as `overloaded`, and its pair may be asked to pause.
    pub may_pause: bool,
    /// The request has been let through the throttles.
    has_passed: bool,
    /// When the connection was opened, until it has had a request other than a conditional try.
    unused_since: Option<Instant>,
    /// The request is the first on a spare connection.
    is_spare: bool,
    /// It is the first on a connection that has just been opened.
    is_fresh: bool,
    /// It has been refused as a second try. The first may yet be served, so that asks for no pause.
    is_second_try: bool,
    last: Option<LastCall>,
    insistence: Insistence,
}

impl Excess {
    pub fn new() -> Self {
        Self { unused_since: Some(Instant::now()), ..Self::default() }
    }

    fn begin(&mut self, digest: Option<u64>, came: Instant) {
        let repeats = std::mem::replace(&mut self.digest, digest) == digest && digest.is_some();
        (self.lot, self.may_pause, self.has_passed, self.is_second_try) = (None, false, false, false);
        self.insistence.on_request(came, repeats);
        let unused_for = self.unused_since.take_if(|_| digest.is_some()).map(|at| came - at);
        self.is_spare = unused_for.is_some_and(|time| time >= SPARE_AFTER);
        self.is_fresh = unused_for.is_some() && !self.is_spare;
    }

    /// For a master's call.
    fn judge(&mut self, throttles: &Throttles, terms: Terms, turn: &Turn, beyond: Beyond) -> Verdict {
        let Terms { priority, nodes: [own, other], has_partner, work, .. } = terms;
        let (Backlog { expected, demand, .. }, Beyond { behind, for_cores, at_partner, at_peer }) =
            (turn.backlog, beyond);
        let share = shedding::share(turn.waited + behind, for_cores, at_peer, priority);
        let is_late = share > 0.0 && *self.lot.get_or_insert_with(rand::random) < share;
        if !matches!(priority, Priority::Bulk | Priority::Normal)
            || std::mem::replace(&mut self.has_passed, true)
        {
            return Verdict { is_admitted: !is_late, is_overload: false };
        }
        let claim = Claim { is_bulk: priority == Priority::Bulk, insists: self.insistence.is_on(), work };
        let queues = [
            Queue { node: own, wait: (expected + behind).max(at_partner), in_line: expected },
            Queue { node: other, wait: at_peer, in_line: Duration::ZERO },
        ];
        let outlook = Outlook { demand, wait: expected + behind + at_peer, has_partner };
        throttles.judge(
            &queues[..if other == own { 1 } else { 2 }],
            outlook,
            Some(claim).filter(|_| !is_late),
        )
    }

    pub fn forget_call(&mut self) {
        self.last = None;
    }

    pub fn remember_call(&mut self, terms: Terms, asker: &Asker, bits: u64) {
        if let Some(digest) = self.digest
            && self.last.as_ref().is_none_or(|last| (last.digest, last.terms.nodes) != (digest, terms.nodes))
        {
            self.last = Some(LastCall { digest, terms, asker: asker.clone(), bits, listed_at: None });
        }
    }
}

impl KeyService {
    /// Begins a request, and refuses it if it repeats the last and is to be shed.
    pub(super) fn sheds_repeat(&self, excess: &mut Excess, digest: Option<u64>, turn: &Turn) -> bool {
        let now = Instant::now();
        excess.begin(digest, now - turn.waited);
        let last = excess.last.as_ref().filter(|last| Some(last.digest) == digest);
        let Some(terms) = last.map(|last| last.terms) else { return false };
        if !self.is_shed(excess, terms, turn) {
            return false;
        }
        self.note_shed(excess);
        let LastCall { asker, bits, listed_at, .. } = excess.last.as_mut().expect("it gave the terms");
        self.engine.history.note_shed(asker.pair.clone(), *bits);
        if listed_at.is_none_or(|at| now >= at + LIST_EVERY) {
            *listed_at = Some(now);
            let cause = Cause { priority: terms.priority, nodes: terms.nodes, reason: Refusal::Overloaded };
            self.refused.note_refusal(now.into_std(), asker.clone(), cause);
        } else {
            self.refused.note_repeated_overload(now.into_std());
        }
        excess.may_pause = true;
        true
    }

    /// Holds an insistent caller's refusal, and returns any pause that a refusal should ask for.
    pub(super) async fn pause_after(&self, excess: &mut Excess) -> Option<u32> {
        let Excess { may_pause, is_second_try, insistence, last, .. } = excess;
        if !*may_pause || *is_second_try {
            insistence.end();
            return None;
        }
        let (pause_ms, has_partner) = (self.pause.ms(), last.as_ref().is_none_or(|it| it.terms.has_partner));
        if let Some(due) =
            insistence.on_refusal(Instant::now(), Duration::from_millis(pause_ms.into()), has_partner)
        {
            Box::pin(sleep_until(due)).await;
        }
        Some(pause_ms).filter(|ms| *ms > 0)
    }

    pub(super) async fn sheds_second_try(&self, excess: &mut Excess, terms: Terms) -> bool {
        let Terms { priority, nodes: [own, _], is_slave, .. } = terms;
        let told_at = || self.engine.busy_nodes.told_at(own).filter(|_| self.engine.partner.is_standby());
        excess.is_second_try = excess.is_spare
            && !is_slave
            && matches!(priority, Priority::Bulk | Priority::Normal)
            && Box::pin(self.second_tries.refuses(told_at)).await;
        excess.is_second_try
    }

    /// It also tells those who add to this machine's queue. A request that has passed can be asked about again. Only a
    /// large one has waited since, and may be shed for that.
    pub(super) fn is_shed(&self, excess: &mut Excess, terms: Terms, turn: &Turn) -> bool {
        let Terms { nodes: [own, other], is_slave, has_partner, work, .. } = terms;
        if excess.has_passed && work == 1 {
            return false;
        }
        let behind = self.sojourns.queue(turn.backlog.waited);
        if is_slave || has_partner {
            self.engine.report_backlog(if is_slave { other } else { own }, turn.backlog.expected + behind);
        }
        if is_slave {
            return false;
        }
        let [at_partner, at_peer] =
            [own, other].map(|node| self.engine.busy_nodes.backlog_at(node, std::time::Instant::now));
        let at_peer = if other == own { Duration::ZERO } else { at_peer };
        let dials = excess
            .last
            .as_ref()
            .filter(|_| excess.is_fresh)
            .is_some_and(|it| self.diallers.note(&it.asker.pair[0], turn.last_rush()));
        let for_cores = shedding::waits_for_core(has_partner, dials) * crate::crowding::wait_for_core();
        let verdict =
            excess.judge(&self.throttles, terms, turn, Beyond { behind, for_cores, at_partner, at_peer });
        if verdict.is_overload && !verdict.is_admitted {
            self.pause.begin();
        }
        !verdict.is_admitted
    }

    pub(super) fn note_shed(&self, excess: &Excess) {
        self.shed.fetch_add(1, Ordering::Relaxed);
        // A longer pause would keep away only those who heed it.
        if !excess.insistence.is_on() && !excess.is_second_try {
            self.pause.on_refusal();
        }
    }
}

#[cfg(test)]
mod tests {
    use keybraid_https::Demand;

    use super::*;

    /// For so long, each millisecond has two calls of each class, which have all met this wait in the line. Returns how
    /// many bulk, normal and critical ones were shed.
    async fn shed(throttles: &Throttles, ms: u32, wait_ms: u64) -> [u32; 3] {
        let (mut turn, waited, mut shed) = (Turn::default(), Duration::from_millis(wait_ms), [0; 3]);
        (turn.waited, turn.backlog) = (waited, Backlog { waited, expected: waited, demand: Demand::Steady });
        for _ in 0..2 * ms {
            tokio::time::advance(Duration::from_micros(500)).await;
            for (priority, shed) in
                [Priority::Bulk, Priority::Normal, Priority::Critical].into_iter().zip(&mut shed)
            {
                let terms = Terms {
                    priority,
                    nodes: [0, 1].map(NodeId),
                    is_slave: false,
                    has_partner: true,
                    work: 1,
                };
                *shed +=
                    u32::from(!Excess::new().judge(throttles, terms, &turn, Beyond::default()).is_admitted);
            }
        }
        shed
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_burst_spares_bulk_calls_and_a_standing_queue_spares_critical_ones() {
        let throttles = Throttles::default();
        assert_eq!(shed(&throttles, 1000, 0).await, [0; 3]);
        assert_eq!(shed(&throttles, 100, 55).await, [0; 3]);
        shed(&throttles, 2000, 100).await;
        let [bulk, normal, critical] = shed(&throttles, 1000, 100).await;
        assert!(bulk == 2000 && normal > 1000 && critical == 0, "{bulk}, {normal}, {critical}");
    }

    /// P3570.
    #[test]
    fn a_call_for_another_pair_is_no_retry() {
        for (next, insists) in [(1, true), (2, false)] {
            let (mut excess, now) = (Excess::new(), Instant::now());
            excess.begin(Some(1), now);
            excess.insistence.on_refusal(now, Duration::from_secs(1), false);
            excess.begin(Some(next), now);
            assert_eq!(excess.insistence.is_on(), insists);
        }
    }

    /// P3572.
    #[test]
    fn only_a_connections_first_request_can_be_taken_for_a_second_try() {
        let (mut excess, later) = (Excess::new(), Instant::now() + SPARE_AFTER);
        let are_spare = [None, Some(1), Some(1)].map(|digest| {
            excess.begin(digest, later);
            excess.is_spare
        });
        assert_eq!(are_spare, [false, true, false]);
    }
}
