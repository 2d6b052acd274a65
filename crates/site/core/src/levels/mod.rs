//! What this node knows of every link's level, from gossip and from its own shipments.

mod corridors;
mod far_news;
mod gossip;
mod haste;
mod known;
mod unheard;

use std::cell::OnceCell;
use std::sync::Arc;

pub(crate) use corridors::Corridors;
pub(crate) use far_news::FarNews;
use gossip::Gossip;
pub(crate) use gossip::{News, Reading};
pub(crate) use haste::Haste;
use known::{Known, Notes, Sighting};
use unheard::Setback;

use crate::env::Env;
use crate::wire::{Burst, LinkReport, Terms};
use crate::{LinkEnds, LinkSpec, MILLISECOND, Micros, NodeId, SECOND, Topology};

/// A level that a shipment saw gives way to the last report after this long.
const SIGHTING_LASTS: Micros = 5 * SECOND;
/// A link that a booking found down is avoided for this long. If it stays down, gossip says so.
const SEEN_DOWN_FOR: Micros = 5 * MILLISECOND;
/// A change of role at one end closes a link, and it is back with its key within this long.
const REOPENS_WITHIN: Micros = 100 * MILLISECOND;
/// On slow disks, its first grant from the reserve can take this much longer.
const FIRST_GRANT_WITHIN: Micros = SECOND / 2;
/// Beyond this many links, news is often old and a booking slow to correct it. Other stocks must not take it for fresh meanwhile.
const NEAR_HOPS: usize = 8;
/// No link counts as more than this many typical ones, or a stock that takes a sliver of it would seem huge.
const FAR_FASTER: u32 = 8;

/// The best that is known of a link.
#[derive(Clone, Copy)]
pub(crate) struct Quote<'a> {
    pub spec: &'a LinkSpec,
    pub level: u32,
    /// What has been left out of that, since it is held for higher ranks.
    pub hidden: u32,
    pub burst: Burst,
    pub terms: Terms,
    pub age: Micros,
    /// The median rate of all links, or more if this one is [`FAR_FASTER`].
    pub typical_bytes_per_s: u32,
    /// For how long this node has been running.
    pub uptime: Micros,
}

pub(crate) struct Levels {
    pub topology: Arc<Topology>,
    pub corridors: Corridors,
    me: NodeId,
    links: Notes,
    /// The [`Gossip::period`] of each link that is reported.
    periods: Vec<Micros>,
    /// Of those. A new link asks for it at every message.
    longest_period: OnceCell<Micros>,
    /// The latest of any link's.
    reopening_until: Micros,
    started_at: Micros,
}

impl Levels {
    pub fn new(topology: Arc<Topology>, me: NodeId, started_at: Micros) -> Self {
        let links = Notes::new(&topology, me, &[], |_| false);
        let (periods, corridors) = (vec![0; links.all.len()], Corridors::default());
        Self {
            topology,
            corridors,
            me,
            links,
            periods,
            longest_period: OnceCell::new(),
            reopening_until: 0,
            started_at,
        }
    }

    pub fn reconfigure(&mut self, topology: Arc<Topology>) {
        let is_same = Arc::ptr_eq(&topology, &self.topology)
            || topology.links() == self.topology.links() && topology.areas == self.topology.areas;
        if !is_same {
            let was_on_map = |ends: LinkEnds| self.topology.link_index(ends.leader, ends.follower).is_some();
            self.links = Notes::new(&topology, self.me, &self.links.all, was_on_map);
            let period = |(link, spec)| Some(self.links.get(link)?.gossip.period(spec));
            self.periods = topology.links().iter().enumerate().filter_map(period).collect();
            (self.corridors, self.longest_period) = Default::default();
        }
        self.topology = topology;
    }

    /// `None` if the link cannot be used.
    pub fn quote(&self, link: usize, now: Micros) -> Option<Quote<'_>> {
        let heard = self.heard(link);
        (heard.is_none_or(Gossip::is_usable)
            && self.links.get(link).is_none_or(|it| now >= it.seen_down_until))
        .then(|| self.last_word(link, heard, now))
    }

    /// Whether it has just gone down or come up, so that its lack of key may be over in a moment.
    pub fn is_reopening(&self, link: usize, now: Micros) -> bool {
        self.links.get(link).is_some_and(|it| now < it.reopening_until)
    }

    /// Whether it has lately turned a booking back, and no report will say that it is well again.
    pub fn is_suspect(&self, link: usize, now: Micros) -> bool {
        let setback = self.links.get(link).and_then(|it| it.setback);
        setback.is_some_and(|it| it.is_recent(now)) && self.heard(link).is_none()
    }

    pub fn is_any_reopening(&self, now: Micros) -> bool {
        now < self.reopening_until
    }

    /// This node's link to `peer`, whether or not it can be used.
    pub fn own(&self, env: &Env, peer: NodeId) -> Option<Quote<'_>> {
        let link = self.topology.link_index(env.me(), peer)?;
        Some(self.last_word(link, Some(&self.links.get(link)?.gossip), env.now))
    }

    fn heard(&self, link: usize) -> Option<&Gossip> {
        self.links.get(link).filter(|it| self.links.is_heard(&self.topology, it)).map(|it| &it.gossip)
    }

    fn last_word(&self, link: usize, heard: Option<&Gossip>, now: Micros) -> Quote<'_> {
        let spec = &self.topology.links()[link];
        let typical_bytes_per_s = self.topology.typical_bytes_per_s().max(spec.bytes_per_s / FAR_FASTER);
        let (reported, burst, terms) = match heard {
            Some(gossip) => ((gossip.level, gossip.reported_at), gossip.burst, gossip.terms),
            None => ((unheard::level(spec), 0), Burst::default(), unheard::terms()),
        };
        let sighting = self.links.get(link).and_then(|it| it.sighting).filter(|seen| now < seen.until);
        let (level, as_of) = sighting.map_or(reported, |seen| (seen.level, seen.as_of));
        let (age, uptime) = (now - as_of, now - self.started_at);
        Quote { spec, level, hidden: 0, burst, terms, age, typical_bytes_per_s, uptime }
    }

    /// The longest time between bursts of any link that expects one.
    pub fn longest_period(&self) -> Micros {
        *self.longest_period.get_or_init(|| self.periods.iter().copied().fold(0, Micros::max))
    }

    /// Takes the levels that a booking found along `path`.
    pub fn sight_path(&mut self, path: &[NodeId], levels: &[u32], now: Micros) {
        for (hop, &level) in path.windows(2).zip(levels) {
            if let Some(link) = self.topology.link_index(hop[0], hop[1]) {
                self.sight(link, level, now);
            }
        }
    }

    /// The same for a booking whose last level is of the link that declined it.
    pub fn sight_decline(&mut self, path: &[NodeId], levels: &[u32], is_down: bool, now: Micros) {
        let Some((&level, passed)) = levels.split_last() else { return };
        self.sight_path(path, passed, now);
        let Some(&[near, far, ..]) = path.get(passed.len()..) else { return };
        let Some(link) = self.topology.link_index(near, far) else { return };
        let is_unheard = self.heard(link).is_none();
        let known = self.known(link);
        known.setback = is_unheard.then(|| Setback::after(known.setback, now));
        // Its leader has reported the reserve, so no report will say when that has come within reach.
        let awaits_grant =
            level == 0 && known.gossip.level > 0 && now < known.reopening_until + FIRST_GRANT_WITHIN;
        let believed_for = if awaits_grant { REOPENS_WITHIN } else { SIGHTING_LASTS };
        let until = |usually| known.setback.map_or(now + usually, Setback::believed_until);
        match is_down {
            true => known.seen_down_until = until(SEEN_DOWN_FOR),
            false => known.sighting = Some(Sighting { level, until: until(believed_for), as_of: now }),
        }
        // An unheard link that is empty may have just come up.
        if known.setback.map_or(is_down, |it| (is_down || level == 0) && it.has_lasted() < REOPENS_WITHIN) {
            self.expect_reopening(link, now);
        }
    }

    /// Allows for a shipment of this node's own before any report can show it.
    pub fn charge(&mut self, path: &[NodeId], bytes: u32, now: Micros) {
        for (place, hop) in path.windows(2).enumerate() {
            if let Some(link) = self.topology.link_index(hop[0], hop[1])
                && let Some(quote) = self.quote(link, now)
            {
                let as_of = if place < NEAR_HOPS { now } else { now - quote.age };
                let level = quote.level.saturating_sub(bytes);
                self.known(link).sighting = Some(Sighting { level, until: now + SIGHTING_LASTS, as_of });
            }
        }
    }

    /// Takes the state of this node's own link to `peer`.
    pub fn observe_own(&mut self, env: &Env, peer: NodeId, reading: Reading) -> Option<News> {
        let link = self.topology.link_index(env.me(), peer)?;
        self.sight(link, reading.level.unwrap_or(0), env.now);
        self.update(link, env.now, |gossip, _| gossip.observe(env.me(), reading, env.now, env.unix_ms))
    }

    /// Takes a report from a neighbour.
    pub fn learn(&mut self, env: &Env, report: LinkReport) -> Option<News> {
        let link = self.topology.link_index(report.reporter, report.peer)?;
        self.links.get(link).filter(|it| !it.is_foreign && it.gossip.is_news(&report, env.now))?;
        let Known { gossip, sighting, .. } = self.known(link);
        if report.reporter == env.me() {
            return Some(gossip.overrule(report, env.now));
        }
        if report.reporter == gossip.ends.leader {
            *sighting = None;
        }
        self.update(link, env.now, |gossip, spec| gossip.hear(spec, report, env.now))
    }

    /// Only for a link that is reported.
    fn update(
        &mut self,
        link: usize,
        now: Micros,
        change: impl FnOnce(&mut Gossip, &LinkSpec) -> Option<News>,
    ) -> Option<News> {
        let place = self.links.place(link);
        let (gossip, spec) = (&mut self.links.all[place].gossip, &self.topology.links()[link]);
        let was_usable = gossip.is_usable();
        let news = change(gossip, spec);
        let new = gossip.period(spec);
        let old = std::mem::replace(&mut self.periods[place], new);
        if old != new && self.longest_period.get().is_some_and(|longest| old.max(new) >= *longest) {
            self.longest_period.take();
        }
        if gossip.is_usable() != was_usable {
            self.links.on_link_up_or_down();
            self.expect_reopening(link, now);
        }
        news
    }

    fn expect_reopening(&mut self, link: usize, now: Micros) {
        self.reopening_until = now + REOPENS_WITHIN;
        self.known(link).reopening_until = self.reopening_until;
    }

    /// Everything known, for a neighbour that may have missed some of it.
    pub fn all_reports(&self, now: Micros) -> Vec<LinkReport> {
        self.links.all.iter().flat_map(|known| known.gossip.reports(now)).collect()
    }

    fn sight(&mut self, link: usize, level: u32, now: Micros) {
        let known = self.known(link);
        (known.sighting, known.setback) =
            (Some(Sighting { level, until: now + SIGHTING_LASTS, as_of: now }), None);
    }

    fn known(&mut self, link: usize) -> &mut Known {
        self.links.get_or_add(&self.topology, link)
    }
}
