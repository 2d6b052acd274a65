//! Decides which of a near stock's ready keys are [earmarked](crate::earmarks) for the standby.

use std::collections::VecDeque;
use std::ops::Range;

use super::Source;
use crate::earmarks::{Earmarking, runs_of};
use crate::env::Env;
use crate::journal::{Journal, Pending};
use crate::planted::{self, Bug};
use crate::stock::shared::Shared;
use crate::{KeyId, Micros, SECOND};

/// The keys for so many seconds of demand stay free, and for two more requests. They are made up when half have gone.
const FREE_S: f64 = 0.1;
/// Calls that have come together and reached the earmarked keys will do so again. So as many more stay free, for this long.
const BURST_COUNTS_FOR: Micros = 60 * SECOND;

#[derive(Default)]
pub(super) struct Bar {
    session: Option<u64>,
    key_bytes: u32,
    /// A standby may have any key of that size among these on its list.
    serials: Range<u64>,
    /// It has been told that the list begins here.
    told_from: u64,
    /// Each says where it begins from then on.
    releases: VecDeque<Pending<u64>>,
    /// Calls have come as far as this serial.
    front: u64,
    last_count: u32,
    taken_since_release: u32,
    /// A call waits for a key that is earmarked.
    pub is_in_the_way: bool,
    is_given_up: bool,
    /// The most keys that calls have lately waited for so, and until when that counts.
    burst: (u32, Micros),
}

impl Bar {
    pub fn covers(&self, key_bytes: u32, id: KeyId) -> bool {
        key_bytes == self.key_bytes && self.serials.contains(&id.serial())
    }

    /// Whether a call must wait for this key's release.
    pub fn holds_up(&mut self, key_bytes: u32, id: KeyId) -> bool {
        let is_barred = self.covers(key_bytes, id) && !planted::has(Bug::TakeEarmarked);
        if is_barred {
            (self.front, self.is_in_the_way) = (self.front.max(id.serial() - 1), true);
        }
        is_barred
    }

    pub fn on_taken(&mut self, key_bytes: u32, count: u32, last: KeyId) {
        if key_bytes == self.key_bytes {
            (self.front, self.last_count) = (self.front.max(last.serial()), count);
            self.taken_since_release = self.taken_since_release.saturating_add(count);
        }
    }

    /// The key's erasure may be stored later than its cause, as with a link's retirement. A release goes before both.
    pub fn on_ended(&mut self, key_bytes: u32, id: KeyId) {
        if self.covers(key_bytes, id) {
            self.give_up();
        }
    }

    /// Its next review releases the whole list.
    pub fn give_up(&mut self) {
        self.is_given_up = !self.serials.is_empty();
    }

    pub fn advance(&mut self, journal: &Journal) {
        while let Some(from) = journal.release_next(&mut self.releases) {
            self.serials.start = from.into_inner();
        }
    }

    /// Returns whether that is news for the standby, and where its list is to begin.
    fn release_below(&mut self, journal: &mut Journal, from: u64, is_urgent: bool) -> (bool, u64) {
        if self.serials.is_empty() {
            return (false, from);
        }
        let from = from.clamp(self.told_from, self.serials.end);
        let is_news = std::mem::replace(&mut self.told_from, from) < from;
        if is_news {
            self.releases.push_back(journal.once_next_is_durable(from));
            self.taken_since_release = 0;
        }
        if is_urgent && self.releases.back().is_some_and(|last| journal.has_yet_to_begin(last)) {
            journal.hurry();
        }
        (is_news, from)
    }

    fn extend(&mut self, list: Range<u64>) {
        if self.serials.is_empty() {
            (self.serials.start, self.told_from, self.taken_since_release) = (list.start, list.start, 0);
        }
        self.serials.end = list.end;
    }
}

impl Source {
    /// Call after the waiting calls have been served. A far stock has a [pledge](super::pledge) instead.
    pub(super) fn review_earmarks(&mut self, env: &mut Env, shared: &Shared) {
        let session = env.earmarker.session.filter(|_| !shared.may_be_far(env.now) && !self.has_pledged());
        let bar = &mut self.ready.bar;
        if session.is_none() && bar.serials.is_empty() {
            return;
        }
        let sizes = self.supply.demand.sizes.usual();
        if bar.serials.is_empty() {
            let Some(&(key_bytes, _)) = sizes.last() else { return };
            if key_bytes != bar.key_bytes {
                *bar = Bar { key_bytes, ..Bar::default() };
            }
            (bar.session, bar.is_given_up) = (session, false);
        }
        let is_in_the_way = std::mem::take(&mut bar.is_in_the_way);
        let waiting = || self.waiting.iter().map(|(order, _)| order.request.count).sum::<u32>();
        let mut burst = if env.now < bar.burst.1 { bar.burst.0 } else { 0 };
        if is_in_the_way {
            burst = burst.max(waiting());
            bar.burst = (burst, env.now + BURST_COUNTS_FOR);
        }
        let is_wanted = session == bar.session
            && !bar.is_given_up
            && sizes.iter().any(|(size, _)| *size == bar.key_bytes);
        let per_second = self.supply.demand.per_second(env.now) / f64::from(bar.key_bytes);
        let free = ((FREE_S * per_second) as u32).saturating_add(2 * bar.last_count.max(1));
        let from = if !is_wanted {
            u64::MAX
        } else if bar.serials.is_empty() || is_in_the_way || bar.taken_since_release >= free / 2 {
            let Bar { key_bytes, front, .. } = self.ready.bar;
            let mut keys = self.ready.keys_from(key_bytes, front + 1);
            keys.nth(free as usize + (burst + waiting()) as usize).map_or(u64::MAX, |key| key.id.serial())
        } else {
            0
        };
        let (releases, from) = self.ready.bar.release_below(&mut env.journal, from, is_in_the_way);
        // The bar is one range, so it must not grow past free keys that follow the old list.
        let first = match &self.ready.bar.serials {
            serials if serials.is_empty() => from,
            serials if from < serials.end => serials.end,
            _ => u64::MAX,
        };
        let key_bytes = self.ready.bar.key_bytes;
        let keys = self.ready.keys_from(key_bytes, first).filter(|key| !key.single_path);
        let added = runs_of(keys.map(|key| key.id.serial()));
        if let Some(last) = added.last() {
            self.ready.bar.extend(from..last.end);
        }
        if releases || !added.is_empty() {
            env.earmarker.unsent.push(Earmarking { stock: shared.id, key_bytes, from, added });
        }
    }
}
