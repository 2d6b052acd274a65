//! Remembers the enrolled applications that keep being turned away, such as one that calls its old node after a move.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use keybraid_config::admin_api::ShutOut;
use keybraid_core::{AppName, NodeId};

/// A caller that finds the right node or certificate sooner than this is not worth an operator's time.
const KEEPS_ON_AFTER: Duration = Duration::from_secs(1);
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// A caller is taken to have stopped once it is this much later than it has ever been.
const OVERDUE_AFTER: Duration = Duration::from_secs(10);
const MAX_LISTED: usize = 64;

struct Entry {
    first: Instant,
    last: Instant,
    longest_pause: Duration,
    why: String,
}

/// Only enrolled names enter, which bounds it.
#[derive(Default)]
pub(super) struct ShutOutCallers(Mutex<BTreeMap<AppName, Entry>>);

impl ShutOutCallers {
    pub fn note(&self, now: Instant, application: AppName, why: String) {
        let mut entries = self.0.lock().expect("no holder panics");
        let earlier = entries.get(&application).filter(|entry| now < entry.last + REMEMBERED_FOR);
        let first = earlier.map_or(now, |entry| entry.first);
        let longest_pause = earlier.map_or(Duration::ZERO, |entry| entry.longest_pause.max(now - entry.last));
        entries.insert(application, Entry { first, last: now, longest_pause, why });
    }

    pub fn report(&self, now: Instant, node: NodeId, is_enrolled: impl Fn(&str) -> bool) -> Vec<ShutOut> {
        let mut entries = self.0.lock().expect("no holder panics");
        entries.retain(|name, entry| now < entry.last + REMEMBERED_FOR && is_enrolled(name));
        let lasting = entries.iter().filter(|(_, entry)| entry.last >= entry.first + KEEPS_ON_AFTER);
        let listed =
            lasting.take(MAX_LISTED).map(|(application, Entry { last, longest_pause, why, .. })| ShutOut {
                application: application.clone(),
                node,
                why: why.clone(),
                ago_s: now.duration_since(*last).as_secs_f64(),
                goes_on: now < *last + *longest_pause + OVERDUE_AFTER,
            });
        listed.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_caller_that_keeps_on_is_listed_and_only_for_a_minute() {
        let (callers, start) = (ShutOutCallers::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        for (seconds, name) in [(0, "once"), (0, "lost"), (0, "revoked"), (5, "lost"), (5, "revoked")] {
            callers.note(at(seconds), name.into(), String::new());
        }
        let listed = |seconds| callers.report(at(seconds), NodeId(0), |name| name != "revoked");
        assert_eq!(Vec::from_iter(listed(6).iter().map(|each| &*each.application)), ["lost"]);
        assert!(listed(66).is_empty());
    }

    /// W2761
    #[test]
    fn a_spell_goes_on_only_until_the_next_call_is_overdue() {
        let seconds_counted = |calls: Vec<u64>| {
            let (callers, start) = (ShutOutCallers::default(), Instant::now());
            let goes_on = |second: &u64| {
                let now = start + Duration::from_secs(*second);
                if calls.contains(second) {
                    callers.note(now, "alice".into(), String::new());
                }
                callers.report(now, NodeId(0), |_| true).iter().any(|it| it.goes_on)
            };
            Vec::from_iter((0..200).filter(goes_on))
        };
        assert_eq!(seconds_counted(Vec::from_iter(0..=10)), Vec::from_iter(1..21));
        assert_eq!(seconds_counted(Vec::from_iter((0..200).step_by(45))), Vec::from_iter(45..200));
    }
}
