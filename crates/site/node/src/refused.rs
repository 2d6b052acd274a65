//! Remembers which pairs are going without key, so that the node's status can name them.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use hashbrown::HashMap;
use keybraid_config::admin_api::{RefusedGroup, RefusedPairs};
use keybraid_core::{AppName, AuditEntry, AuditEvent, NodeId, Priority, Refusal};

/// A pair that is refused only now and then must not come and go.
const AFTER_SERVICE: Duration = Duration::from_secs(15);
/// A pair has stopped asking once it has been silent for twice the time between its refusals, within these limits.
const LEAST_SILENCE: Duration = Duration::from_secs(30);
const MOST_SILENCE: Duration = Duration::from_secs(600);
/// A client may be served by one machine while the other still holds the call that it will refuse.
const CALL_LASTS: Duration = Duration::from_millis(250);
/// The calls that waited in a stalled machine's sockets have been answered by then.
const AFTER_STALL: Duration = Duration::from_secs(1);
/// Overload is judged by about this many calls, and ends after this long without a refusal for it.
const OVERLOAD_CALLS: f64 = 16.0;
const OVERLOAD_LASTS: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// More are not remembered until some of these have gone.
const MAX_PAIRS: usize = 10_000;
const MAX_GROUPS: usize = 64;
const MAX_NAMED: usize = 256;

/// One application's side of a pair. A master's success says nothing of what its slave gets.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Asker {
    /// The master and the slave.
    pub pair: [AppName; 2],
    pub is_slave: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cause {
    pub priority: Priority,
    /// The master's and the slave's.
    pub nodes: [NodeId; 2],
    pub reason: Refusal,
}

struct Entry {
    cause: Cause,
    refused_at: Instant,
    /// The longest time between two of its refusals since it was served.
    gap: Duration,
    is_served: bool,
    /// The trail has the keys of its refused calls too.
    is_across: bool,
}

impl Entry {
    fn is_listed(&self, now: Instant) -> bool {
        self.is_remembered(now) && now < self.refused_at + LEAST_SILENCE.max(2 * self.gap)
    }

    fn is_remembered(&self, now: Instant) -> bool {
        now < self.refused_at + if self.is_served { AFTER_SERVICE } else { MOST_SILENCE }
    }
}

#[derive(Default)]
pub struct Refused {
    state: Mutex<State>,
    /// Keeps a node that refuses nobody off the lock.
    has_entries: AtomicBool,
    woke_at: Mutex<Option<Instant>>,
    overload: Mutex<Overload>,
}

#[derive(Default)]
struct State {
    entries: HashMap<Asker, Entry>,
    swept_at: Option<Instant>,
}

/// The share of calls that are refused as `overloaded`, and when the last was. A slow disk may leave a node able to serve
/// only a few.
#[derive(Default)]
struct Overload {
    share: f64,
    refused_at: Option<Instant>,
}

impl Overload {
    fn note(&mut self, now: Instant, is_overloaded: bool) {
        self.share = self.share_at(now) + (f64::from(is_overloaded) - self.share_at(now)) / OVERLOAD_CALLS;
        self.refused_at = is_overloaded.then_some(now).or(self.refused_at);
    }

    fn share_at(&self, now: Instant) -> f64 {
        if self.refused_at.is_some_and(|at| now < at + OVERLOAD_LASTS) { self.share } else { 0.0 }
    }
}

impl Refused {
    /// This machine has stalled for so long that its callers have turned to its partner. One that the partner
    /// refused is listed there.
    pub fn note_stall(&self, now: Instant) {
        *self.woke_at.lock().expect("no holder panics") = Some(now);
    }

    pub fn note_refusal(&self, now: Instant, asker: Asker, cause: Cause) {
        if cause.reason == Refusal::CatchingUp
            && self.woke_at.lock().expect("no holder panics").is_some_and(|at| now < at + AFTER_STALL)
        {
            return;
        }
        self.overload.lock().expect("no holder panics").note(now, cause.reason == Refusal::Overloaded);
        self.edit(now, |entries| {
            let unserved = entries.get(&asker).filter(|entry| !entry.is_served);
            // Refused calls count against a cap, so retries would hide what they were first refused for.
            let cause =
                unserved.filter(|_| cause.reason == Refusal::RateLimit).map_or(cause, |entry| entry.cause);
            let gap = unserved.map_or(Duration::ZERO, |it| it.gap.max(now.duration_since(it.refused_at)));
            if entries.len() < MAX_PAIRS || entries.contains_key(&asker) {
                entries
                    .insert(asker, Entry { cause, refused_at: now, gap, is_served: false, is_across: false });
            }
        });
    }

    /// For a pair that has just been listed as refused for that.
    pub fn note_repeated_overload(&self, now: Instant) {
        self.overload.lock().expect("no holder panics").note(now, true);
    }

    /// By a gateway's part in the call, and not by the core.
    pub fn note_refusal_across(&self, now: Instant, asker: Asker, cause: Cause) {
        self.note_refusal(now, asker.clone(), cause);
        self.edit(now, |entries| {
            entries.get_mut(&asker).map(|entry| (entry.is_across, entry.is_served) = (!asker.is_slave, false))
        });
    }

    pub fn note_service(&self, asker: &Asker) {
        if self.has_entries.load(Ordering::Relaxed) {
            let now = Instant::now();
            self.overload.lock().expect("no holder panics").note(now, false);
            self.edit(now, |entries| entries.get_mut(asker).map(|entry| entry.is_served = true));
        }
    }

    /// Both of a node's machines store an entry for each key that either hands out, so the trail shows whom the
    /// partner has served. `age` says how long ago an entry was made.
    pub fn note_trail(&self, now: Instant, trail: &[AuditEntry], age: impl Fn(&AuditEntry) -> Duration) {
        if trail.is_empty() || !self.has_entries.load(Ordering::Relaxed) {
            return;
        }
        self.edit(now, |entries| {
            for key in
                trail.iter().filter(|key| matches!(key.event, AuditEvent::Issued | AuditEvent::Delivered))
            {
                let (pair, is_slave) =
                    ([key.master.clone(), key.slave.clone()], key.event == AuditEvent::Delivered);
                if let Some(entry) = entries.get_mut(&Asker { pair, is_slave }).filter(|it| !it.is_across) {
                    entry.is_served |=
                        age(key) <= now.saturating_duration_since(entry.refused_at) + CALL_LASTS;
                }
            }
        });
    }

    /// Forgets the pairs that this `node` can no longer serve, by where each name now has its `home`.
    pub fn report(&self, now: Instant, node: NodeId, home: impl Fn(&str) -> Option<NodeId>) -> RefusedPairs {
        let mut groups = BTreeMap::new();
        self.edit(now, |entries| {
            entries.retain(|Asker { pair, is_slave }, _| {
                home(&pair[usize::from(*is_slave)]) == Some(node)
                    && pair.iter().all(|name| home(name).is_some())
            });
            for (asker, entry) in entries.iter().filter(|(_, entry)| entry.is_listed(now)) {
                let Cause { priority, nodes, reason } = entry.cause;
                let group = groups.entry(entry.cause).or_insert_with(|| RefusedGroup {
                    priority,
                    nodes,
                    reason,
                    pairs: 0,
                    named: Vec::new(),
                    ago_s: f64::INFINITY,
                });
                group.pairs += 1;
                group.ago_s = group.ago_s.min(now.duration_since(entry.refused_at).as_secs_f64());
                group.named.push(asker.pair.clone());
            }
        });
        for group in groups.values_mut().take(MAX_GROUPS) {
            // The first by name, so that the same ones are named each time.
            group.named.sort_unstable();
            group.named.truncate(MAX_NAMED);
        }
        let pairs = groups.values().map(|group| group.pairs).sum();
        let is_overloaded = self.overload.lock().expect("no holder panics").share_at(now) > 0.5;
        RefusedPairs {
            pairs,
            is_overloaded,
            groups: groups.into_values().take(MAX_GROUPS).collect(),
            shut_out: Vec::new(),
        }
    }

    fn edit<T>(&self, now: Instant, edit: impl FnOnce(&mut HashMap<Asker, Entry>) -> T) -> T {
        let State { entries, swept_at } = &mut *self.state.lock().expect("no holder panics");
        if swept_at.is_none_or(|at| now >= at + SWEEP_INTERVAL) {
            let is_full = entries.len() >= MAX_PAIRS;
            entries.retain(|_, entry| if is_full { entry.is_listed(now) } else { entry.is_remembered(now) });
            *swept_at = Some(now);
        }
        let outcome = edit(entries);
        self.has_entries.store(!entries.is_empty(), Ordering::Relaxed);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HERE: NodeId = NodeId(0);

    fn master(name: &str) -> Asker {
        Asker { pair: [name.into(), "bob".into()], is_slave: false }
    }

    fn key(master: &str, event: AuditEvent) -> AuditEntry {
        let (id, master, slave) = (Default::default(), master.into(), "bob".into());
        AuditEntry {
            unix_ms: 0,
            event,
            id,
            master,
            slave,
            key_bits: 256,
            paths: Default::default(),
            path_bits: Default::default(),
            hybrid: true,
            certificate: None,
        }
    }

    fn shortage(priority: Priority, to: u16) -> Cause {
        Cause { priority, nodes: [NodeId(0), NodeId(to)], reason: Refusal::Shortage }
    }

    #[test]
    fn a_pair_is_listed_until_it_is_served_is_revoked_or_stops_asking() {
        let (refused, start) = (Refused::default(), Instant::now());
        for name in ["served", "revoked", "waiting"] {
            refused.note_refusal(start, master(name), shortage(Priority::Normal, 1));
        }
        refused.note_refusal(start, master("switched"), shortage(Priority::Normal, 1));
        let trail = [key("switched", AuditEvent::Issued), key("waiting", AuditEvent::Delivered)];
        refused.note_trail(start, &trail, |_| Duration::ZERO);
        refused.note_service(&master("served"));
        refused.note_service(&Asker { is_slave: true, ..master("waiting") });
        let listed = |seconds| {
            let report = refused.report(start + Duration::from_secs(seconds), HERE, |name| {
                (name != "revoked").then_some(HERE)
            });
            Vec::from_iter(
                report.groups.iter().flat_map(|group| &group.named).map(|[name, _]| name.to_string()),
            )
        };
        assert_eq!(listed(10), ["served", "switched", "waiting"]);
        assert_eq!(listed(25), ["waiting"]);
        assert!(listed(35).is_empty(), "one refusal is no lasting want");
        refused.note_refusal(
            start + Duration::from_secs(300),
            master("waiting"),
            shortage(Priority::Normal, 1),
        );
        assert_eq!(listed(890), ["waiting"]);
        assert!(listed(910).is_empty());
    }

    #[test]
    fn a_pair_is_forgotten_once_the_side_that_was_refused_has_moved_away() {
        let listed = |is_slave, moved: &str| {
            let (refused, now) = (Refused::default(), Instant::now());
            refused.note_refusal(now, Asker { is_slave, ..master("alice") }, shortage(Priority::Normal, 0));
            refused.report(now, HERE, |name| Some(NodeId((name == moved).into()))).pairs
        };
        assert_eq!([listed(false, "alice"), listed(true, "bob")], [0, 0]);
        assert_eq!([listed(false, "bob"), listed(true, "alice")], [1, 1]);
    }

    #[test]
    fn only_a_key_from_since_the_refusal_shows_that_the_partner_has_served_a_pair() {
        let listed = |event, age_s| {
            let (refused, start) = (Refused::default(), Instant::now());
            let at = |seconds| start + Duration::from_secs(seconds);
            for seconds in [0, 45] {
                refused.note_refusal(at(seconds), master("alice"), shortage(Priority::Normal, 1));
            }
            refused.note_trail(at(50), &[key("alice", event)], |_| Duration::from_secs(age_s));
            refused.report(at(61), HERE, |_| Some(HERE)).pairs
        };
        assert_eq!([4, 6].map(|age_s| listed(AuditEvent::Issued, age_s)), [0, 1]);
        assert_eq!(listed(AuditEvent::Expired, 0), 1);
    }

    #[test]
    fn a_stall_hides_only_the_refusals_that_it_may_have_caused() {
        let listed = |reason, after_s| {
            let (refused, start) = (Refused::default(), Instant::now());
            let (now, cause) = (start + Duration::from_secs(after_s), shortage(Priority::Normal, 1));
            refused.note_stall(start);
            refused.note_refusal(now, master("alice"), Cause { reason, ..cause });
            refused.report(now, HERE, |_| Some(HERE)).pairs
        };
        assert_eq!([0, 1].map(|after_s| listed(Refusal::CatchingUp, after_s)), [0, 1]);
        assert_eq!(listed(Refusal::Overloaded, 0), 1);
    }

    #[test]
    fn a_machine_is_overloaded_only_while_that_costs_most_calls() {
        let is_overloaded = |refused_of_ten, reason, after_s| {
            let (refused, cause) = (Refused::default(), Cause { reason, ..shortage(Priority::Normal, 1) });
            for call in 0..100 {
                match call % 10 < refused_of_ten {
                    true => refused.note_refusal(Instant::now(), master("alice"), cause),
                    false => refused.note_service(&master("alice")),
                }
            }
            refused.report(Instant::now() + Duration::from_secs(after_s), HERE, |_| Some(HERE)).is_overloaded
        };
        assert!(is_overloaded(8, Refusal::Overloaded, 0) && !is_overloaded(8, Refusal::Overloaded, 3));
        assert!(!is_overloaded(3, Refusal::Overloaded, 0) && !is_overloaded(10, Refusal::Shortage, 0));
    }

    #[test]
    fn retries_that_meet_a_cap_do_not_hide_a_shortage() {
        let (refused, now, short) = (Refused::default(), Instant::now(), shortage(Priority::Normal, 1));
        let reason_after = |cause| {
            refused.note_refusal(now, master("capped"), cause);
            refused.report(now, HERE, |_| Some(HERE)).groups[0].reason
        };
        let capped = Cause { reason: Refusal::RateLimit, ..short };
        assert_eq!([short, capped].map(reason_after), [Refusal::Shortage; 2]);
        refused.note_service(&master("capped"));
        assert_eq!(reason_after(capped), Refusal::RateLimit);
    }

    #[test]
    fn the_report_is_bounded_and_puts_critical_pairs_first() {
        let (refused, now) = (Refused::default(), Instant::now());
        refused.note_refusal(now, master("ledger"), shortage(Priority::Critical, 999));
        for n in 0..2 * MAX_PAIRS {
            refused.note_refusal(
                now,
                master(&n.to_string()),
                shortage(Priority::Bulk, if n < 300 { 0 } else { 1 + n as u16 % 500 }),
            );
        }
        let report = refused.report(now, HERE, |_| Some(HERE));
        assert_eq!((report.pairs, report.groups.len()), (MAX_PAIRS, MAX_GROUPS));
        assert_eq!(report.groups[0].named, [master("ledger").pair]);
        assert_eq!((report.groups[1].pairs, report.groups[1].named.len()), (300, MAX_NAMED));
    }
}
