//! What this node knows of every link's level, from gossip and from its own shipments.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::wire::LinkReport;
use crate::{Micros, NodeId, SECOND, Topology};

/// Small changes travel this many hops. Farther nodes hear only of outages and of levels that
/// halve or double, so a node's gossip follows its neighbourhood, not the size of the network.
const REACH: u8 = 8;
/// A version's high bits count restarts and changes between usable and unusable.
const EPOCH_SHIFT: u32 = 26;
const REPORT_SPACING: Micros = SECOND / 2;
const REPORT_AT_LEAST: Micros = 10 * SECOND;
/// A link comes up empty. For this long, news that it has filled is as urgent as that it is up.
const FILLING_TIME: Micros = SECOND;
/// A level that a shipment saw gives way to the last report after this long.
const SIGHTING_LASTS: Micros = 5 * SECOND;

#[derive(Clone, Copy, Default)]
struct Known {
    /// The leader's latest report, then the follower's.
    versions: [u64; 2],
    usable: [bool; 2],
    reported: u32,
    bridge: u32,
    reported_at: Micros,
    passed_on: u32,
    filling_until: Micros,
    sighted: u32,
    sighted_until: Micros,
}

pub(crate) struct Prices {
    pub topology: Arc<Topology>,
    links: Vec<Known>,
}

impl Prices {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self { links: vec![Known::default(); topology.links().len()], topology }
    }

    pub fn reconfigure(&mut self, topology: Arc<Topology>) {
        let old: BTreeMap<_, _> =
            self.topology.links().iter().map(|link| link.ends).zip(&self.links).collect();
        let kept = topology
            .links()
            .iter()
            .map(|link| old.get(&link.ends).map_or_else(Known::default, |known| **known));
        self.links = kept.collect();
        self.topology = topology;
    }

    /// A usable link's level, and how old that knowledge is.
    pub fn level(&self, link: usize, now: Micros) -> Option<(u32, Micros)> {
        let known = &self.links[link];
        (known.usable == [true; 2]).then(|| match now < known.sighted_until {
            true => (known.sighted, now + SIGHTING_LASTS - known.sighted_until),
            false => (known.reported, now - known.reported_at),
        })
    }

    pub fn bridge(&self, link: usize) -> u32 {
        self.links[link].bridge
    }

    /// The less key a link has to spare, the dearer each byte. What must last until the next burst
    /// is not spare, or a device that works in bursts would look rich and poor by turns.
    pub fn price(&self, link: usize, level: u32) -> f32 {
        let bridge = self.bridge(link) as f32;
        let (spare, softness) = (level as f32 - bridge, 256.0 + bridge / 6.0);
        if spare >= 0.0 { 1.0 / (spare + softness) } else { (1.0 - spare / softness) / softness }
    }

    pub fn sight(&mut self, link: usize, level: u32, now: Micros) {
        self.links[link].sighted = level;
        self.links[link].sighted_until = now + SIGHTING_LASTS;
    }

    /// Takes the levels that a reservation found along `path`.
    pub fn sight_path(&mut self, path: &[NodeId], levels: &[u32], now: Micros) {
        for (hop, &level) in path.windows(2).zip(levels) {
            if let Some(link) = self.topology.link_index(hop[0], hop[1]) {
                self.sight(link, level, now);
            }
        }
    }

    /// Allows for a shipment of this node's own before any report can show it.
    pub fn charge(&mut self, path: &[NodeId], bytes: u32, now: Micros) {
        for hop in path.windows(2) {
            if let Some(link) = self.topology.link_index(hop[0], hop[1])
                && let Some((level, _)) = self.level(link, now)
            {
                self.sight(link, level.saturating_sub(bytes), now);
            }
        }
    }

    /// Takes the state of one of this node's own links. Returns a report if others should hear of
    /// it, and whether that is urgent.
    pub fn observe_own(
        &mut self,
        (me, peer): (NodeId, NodeId),
        (level, bridge): (Option<u32>, u32),
        now: Micros,
        unix_ms: u64,
    ) -> Option<(LinkReport, bool)> {
        let link = self.topology.link_index(me, peer)?;
        let side = usize::from(me > peer);
        self.sight(link, level.unwrap_or(0), now);
        let known = &mut self.links[link];
        let urgent = known.usable[side] != level.is_some() || known.versions[side] == 0;
        let has_filled = level.is_some_and(|level| level > 4 * known.reported.min(u32::MAX / 4));
        let moved = |level: u32| {
            let since = now - known.reported_at;
            // An empty link's first key is worth telling at once: nothing can use it until then.
            (has_filled && since > 0)
                || (since >= REPORT_SPACING && level.abs_diff(known.reported) > known.reported / 20)
                || (since >= REPORT_SPACING && bridge.abs_diff(known.bridge) > level / 8)
                || since >= REPORT_AT_LEAST
        };
        if urgent {
            known.filling_until = now + FILLING_TIME;
            let by_clock = (unix_ms / 1000).min(1 << 36) << EPOCH_SHIFT;
            known.versions[side] = next_epoch(known.versions[side].max(by_clock), level.is_some());
        } else if side == 0 && level.is_some_and(moved) {
            known.versions[side] += 1;
        } else {
            return None;
        }
        known.usable[side] = level.is_some();
        if side == 0 {
            (known.reported, known.bridge, known.reported_at) = (level.unwrap_or(0), bridge, now);
        }
        let urgent = urgent || (has_filled && now < known.filling_until);
        Some((self.report(link, side, REACH), urgent))
    }

    /// Takes a report from a neighbour. Returns one to pass on, and whether that is urgent.
    pub fn learn(&mut self, me: NodeId, report: LinkReport, now: Micros) -> Option<(LinkReport, bool)> {
        let link = self.topology.link_index(report.reporter, report.peer)?;
        let side = usize::from(report.reporter > report.peer);
        let known = &mut self.links[link];
        if report.reporter == me {
            // An earlier run, with a clock ahead of this one's, still speaks for this node.
            let outranked = report.version > known.versions[side];
            if outranked {
                known.versions[side] = next_epoch(report.version, known.usable[side]);
            }
            return outranked.then(|| (self.report(link, side, REACH), true));
        }
        if report.version <= known.versions[side] {
            return None;
        }
        let urgent = report.version >> EPOCH_SHIFT != known.versions[side] >> EPOCH_SHIFT;
        if urgent {
            known.filling_until = now + FILLING_TIME;
        }
        known.versions[side] = report.version;
        known.usable[side] = report.level.is_some();
        let mut large = false;
        if side == 0 {
            let level = report.level.unwrap_or(0);
            (known.reported, known.reported_at, known.sighted_until) = (level, now, 0);
            known.bridge = report.bridge;
            let slack = u64::from(self.topology.links()[link].bytes_per_s);
            let (low, high) = (level.min(known.passed_on), level.max(known.passed_on));
            large = u64::from(high) > 2 * u64::from(low) + slack;
            if urgent || large {
                known.passed_on = level;
            }
        }
        let urgent = urgent || (large && now < known.filling_until);
        let reach = report.reach.saturating_sub(1);
        (urgent || large || reach > 0).then_some((LinkReport { reach, ..report }, urgent))
    }

    /// Everything known, for a neighbour that may have missed some of it.
    pub fn all_reports(&self) -> Vec<LinkReport> {
        let sides = (0..self.links.len()).flat_map(|link| [(link, 0), (link, 1)]);
        sides.map(|(link, side)| self.report(link, side, 0)).filter(|report| report.version > 0).collect()
    }

    fn report(&self, link: usize, side: usize, reach: u8) -> LinkReport {
        let (ends, known) = (self.topology.links()[link].ends, &self.links[link]);
        let [reporter, peer] =
            if side == 0 { [ends.leader, ends.follower] } else { [ends.follower, ends.leader] };
        let level = known.usable[side].then_some(known.reported);
        LinkReport { reporter, peer, version: known.versions[side], level, bridge: known.bridge, reach }
    }
}

/// An epoch is odd if the link is usable. Two runs of a node may pick the same one, and must then agree.
fn next_epoch(version: u64, usable: bool) -> u64 {
    let next = (version >> EPOCH_SHIFT) + 1;
    (next + u64::from(next.is_multiple_of(2) == usable)) << EPOCH_SHIFT
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LinkEnds, LinkSpec};

    /// Found by the fault search: nodes that had heard one run ignored the other for good.
    #[test]
    fn two_runs_in_one_second_never_give_one_version_two_meanings() {
        let ends = (NodeId(0), NodeId(1));
        let links = vec![LinkSpec { ends: LinkEnds::new(ends.0, ends.1), bytes_per_s: 1 }];
        let topology = Arc::new(Topology::new(links, Default::default()));
        let [down, up] = [None, Some(5)]
            .map(|level| Prices::new(topology.clone()).observe_own(ends, (level, 0), 0, 1000).unwrap().0);
        assert_ne!(down.version, up.version);
    }
}
