//! What this node knows of every link's level, from gossip and from its own shipments.

mod far_news;
mod gossip;

use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) use far_news::FarNews;
use gossip::Gossip;
pub(crate) use gossip::{News, Reading};

use crate::env::Env;
use crate::wire::{Burst, LinkReport, Terms};
use crate::{LinkEnds, LinkSpec, MILLISECOND, Micros, NodeId, SECOND, Topology};

/// A level that a shipment saw gives way to the last report after this long.
const SIGHTING_LASTS: Micros = 5 * SECOND;
/// A link that a booking found down is avoided for this long. If it stays down, gossip says so.
const SEEN_DOWN_FOR: Micros = 5 * MILLISECOND;
/// A change of role at one end closes a link, and it is back with its key within this long.
const REOPENS_WITHIN: Micros = 100 * MILLISECOND;
/// Beyond this many links, news is often old and a booking slow to correct it. Other stocks must not take it for fresh meanwhile.
const NEAR_HOPS: usize = 8;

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
    /// The median rate of all links.
    pub typical_bytes_per_s: u32,
    /// For how long this node has been running.
    pub uptime: Micros,
}

/// A level that this node has seen for itself.
#[derive(Clone, Copy)]
struct Sighting {
    level: u32,
    at: Micros,
    /// When the link itself last showed its level.
    as_of: Micros,
}

#[derive(Clone, Copy)]
struct Known {
    gossip: Gossip,
    sighting: Option<Sighting>,
    seen_down_until: Micros,
    reopening_until: Micros,
}

impl Known {
    fn nothing(ends: LinkEnds) -> Self {
        Self { gossip: Gossip::new(ends), sighting: None, seen_down_until: 0, reopening_until: 0 }
    }
}

pub(crate) struct Levels {
    pub topology: Arc<Topology>,
    /// In the order of the topology's links.
    links: Vec<Known>,
    /// Each one's [`Gossip::period`]. They are kept together, since a new link asks for the longest at every message.
    periods: Vec<Micros>,
    typical_bytes_per_s: u32,
    /// The latest of any link's.
    reopening_until: Micros,
    started_at: Micros,
}

impl Levels {
    pub fn new(topology: Arc<Topology>, started_at: Micros) -> Self {
        let (links, periods, reopening_until) = Default::default();
        let mut levels = Self {
            topology: topology.clone(),
            links,
            periods,
            typical_bytes_per_s: 1,
            reopening_until,
            started_at,
        };
        levels.reconfigure(topology);
        levels
    }

    pub fn reconfigure(&mut self, topology: Arc<Topology>) {
        let mut old: BTreeMap<_, _> = self.links.iter().map(|known| (known.gossip.ends, *known)).collect();
        let keep = |link: &LinkSpec| old.remove(&link.ends).unwrap_or_else(|| Known::nothing(link.ends));
        self.links = topology.links().iter().map(keep).collect();
        self.periods =
            self.links.iter().zip(topology.links()).map(|(it, spec)| it.gossip.period(spec)).collect();
        let mut rates: Vec<_> = topology.links().iter().map(|link| link.bytes_per_s.max(1)).collect();
        rates.sort_unstable();
        self.typical_bytes_per_s = rates.get(rates.len() / 2).copied().unwrap_or(1);
        self.topology = topology;
    }

    /// `None` if the link cannot be used.
    pub fn quote(&self, link: usize, now: Micros) -> Option<Quote<'_>> {
        let Known { gossip, seen_down_until, .. } = &self.links[link];
        (gossip.is_usable() && now >= *seen_down_until).then(|| self.last_word(link, now))
    }

    /// Whether it has just gone down or come up, so that its lack of key may be over in a moment.
    pub fn is_reopening(&self, link: usize, now: Micros) -> bool {
        now < self.links[link].reopening_until
    }

    pub fn is_any_reopening(&self, now: Micros) -> bool {
        now < self.reopening_until
    }

    /// This node's link to `peer`, whether or not it can be used.
    pub fn own(&self, env: &Env, peer: NodeId) -> Option<Quote<'_>> {
        Some(self.last_word(self.topology.link_index(env.me(), peer)?, env.now))
    }

    fn last_word(&self, link: usize, now: Micros) -> Quote<'_> {
        let Known { gossip, sighting, .. } = &self.links[link];
        let reported = Sighting { level: gossip.level, at: gossip.reported_at, as_of: gossip.reported_at };
        let Sighting { level, as_of, .. } =
            sighting.filter(|seen| now < seen.at + SIGHTING_LASTS).unwrap_or(reported);
        let (spec, typical_bytes_per_s) = (&self.topology.links()[link], self.typical_bytes_per_s);
        let (age, uptime) = (now - as_of, now - self.started_at);
        Quote {
            spec,
            level,
            hidden: 0,
            burst: gossip.burst,
            terms: gossip.terms,
            age,
            typical_bytes_per_s,
            uptime,
        }
    }

    /// The longest time between bursts of any link that expects one.
    pub fn longest_period(&self) -> Micros {
        self.periods.iter().copied().fold(0, Micros::max)
    }

    /// Takes the levels that a booking found along `path`.
    pub fn sight_path(&mut self, path: &[NodeId], levels: &[u32], now: Micros) {
        for (hop, &level) in path.windows(2).zip(levels) {
            if let Some(link) = self.topology.link_index(hop[0], hop[1]) {
                self.sight(link, level, now);
            }
        }
    }

    /// The same for a booking whose last level is of a link that was down.
    pub fn sight_down(&mut self, path: &[NodeId], levels: &[u32], now: Micros) {
        let Some((_, passed)) = levels.split_last() else { return };
        self.sight_path(path, passed, now);
        if let Some(&[near, far, ..]) = path.get(passed.len()..)
            && let Some(link) = self.topology.link_index(near, far)
        {
            self.links[link].seen_down_until = now + SEEN_DOWN_FOR;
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
                self.links[link].sighting = Some(Sighting { level, at: now, as_of });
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
        let Known { gossip, sighting, .. } = &mut self.links[link];
        if !gossip.is_news(&report, env.now) {
            return None;
        }
        if report.reporter == env.me() {
            return Some(gossip.overrule(report, env.now));
        }
        if report.reporter == gossip.ends.leader {
            *sighting = None;
        }
        self.update(link, env.now, |gossip, spec| gossip.hear(spec, report, env.now))
    }

    fn update(
        &mut self,
        link: usize,
        now: Micros,
        change: impl FnOnce(&mut Gossip, &LinkSpec) -> Option<News>,
    ) -> Option<News> {
        let (gossip, spec) = (&mut self.links[link].gossip, &self.topology.links()[link]);
        let was_usable = gossip.is_usable();
        let news = change(gossip, spec);
        self.periods[link] = gossip.period(spec);
        if gossip.is_usable() != was_usable {
            self.expect_reopening(link, now);
        }
        news
    }

    fn expect_reopening(&mut self, link: usize, now: Micros) {
        self.reopening_until = now + REOPENS_WITHIN;
        self.links[link].reopening_until = self.reopening_until;
    }

    /// Everything known, for a neighbour that may have missed some of it.
    pub fn all_reports(&self, now: Micros) -> Vec<LinkReport> {
        self.links.iter().flat_map(|known| known.gossip.reports(now)).collect()
    }

    fn sight(&mut self, link: usize, level: u32, now: Micros) {
        self.links[link].sighting = Some(Sighting { level, at: now, as_of: now });
    }
}
