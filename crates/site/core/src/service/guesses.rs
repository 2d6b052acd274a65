//! Holds back a slave that keeps naming keys of other pairs. Each try is a guess at an ID's tag.

use std::collections::BTreeMap;

use crate::decay::Fading;
use crate::{AppName, CollectRequest, Micros};

type Count = Fading<100>;
/// This allows ten guesses a second, at which a tag holds for millennia.
const MOST: f64 = 1000.0;

/// By slave: all of its wrong guesses, and those in each master's name. Both are enrolled names.
#[derive(Default)]
pub(super) struct Guesses(BTreeMap<AppName, (Count, BTreeMap<AppName, Count>)>);

impl Guesses {
    pub fn on_wrong(&mut self, now: Micros, request: &CollectRequest) {
        let (all, by_master) = self.0.entry(request.slave.clone()).or_default();
        all.add(now, 1);
        by_master.entry(request.master.clone()).or_default().add(now, 1);
    }

    /// A master that feeds its slave bad IDs must not stop the slave's other pairs, so those get one try each.
    pub fn are_too_many(&self, now: Micros, request: &CollectRequest) -> bool {
        self.0.get(&request.slave).is_some_and(|(all, by_master)| {
            all.total(now) >= MOST
                && by_master.get(&request.master).is_some_and(|count| count.total(now) > 0.5)
        })
    }
}
