//! A node's notes on links. It has none on a link of another area until a shipment has gone that way.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use foldhash::HashSet;

use super::gossip::Gossip;
use super::unheard::Setback;
use crate::{LinkEnds, Micros, NodeId, Topology};

/// A level that this node has seen for itself.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub level: u32,
    /// When it gives way to the last report.
    pub until: Micros,
    /// When the link itself last showed its level.
    pub as_of: Micros,
}

#[derive(Clone, Copy)]
pub(super) struct Known {
    pub gossip: Gossip,
    /// It is in another area, so `gossip` stays empty.
    pub is_foreign: bool,
    /// It was before the map changed, and nodes that still have the old map pass on no report of it.
    was_foreign: bool,
    pub sighting: Option<Sighting>,
    /// It counts only while the link is unheard.
    pub setback: Option<Setback>,
    pub seen_down_until: Micros,
    pub reopening_until: Micros,
}

impl Known {
    fn nothing(ends: LinkEnds, is_foreign: bool) -> Self {
        let (was_foreign, sighting, setback, seen_down_until, reopening_until) = Default::default();
        Self {
            gossip: Gossip::new(ends),
            is_foreign,
            was_foreign,
            sighting,
            setback,
            seen_down_until,
            reopening_until,
        }
    }
}

pub(super) struct Notes {
    me: NodeId,
    /// Those that it gets reports of come first, in the order of the topology's links.
    pub all: Vec<Known>,
    /// By link, its place among those, or one past any.
    places: Vec<u32>,
    /// The nodes that usable links of its own area join this node to.
    within_hearing: OnceCell<HashSet<NodeId>>,
}

impl Notes {
    pub fn new(
        topology: &Topology,
        me: NodeId,
        old: &[Known],
        was_on_map: impl Fn(LinkEnds) -> bool,
    ) -> Self {
        let old = BTreeMap::from_iter(old.iter().filter(|it| !it.is_foreign).map(|it| (it.gossip.ends, it)));
        let (mut all, mut places) = (Vec::new(), vec![u32::MAX; topology.links().len()]);
        for (link, place) in topology.links().iter().zip(&mut places) {
            if topology.areas.hears(me, link.ends) {
                *place = all.len() as u32;
                let new = || Known { was_foreign: was_on_map(link.ends), ..Known::nothing(link.ends, false) };
                all.push(old.get(&link.ends).map_or_else(new, |it| **it));
            }
        }
        Self { me, all, places, within_hearing: OnceCell::new() }
    }

    pub fn place(&self, link: usize) -> usize {
        self.places[link] as usize
    }

    pub fn get(&self, link: usize) -> Option<&Known> {
        self.all.get(self.place(link))
    }

    pub fn get_or_add(&mut self, topology: &Topology, link: usize) -> &mut Known {
        if self.get(link).is_none() {
            self.places[link] = self.all.len() as u32;
            self.all.push(Known::nothing(topology.links()[link].ends, true));
        }
        &mut self.all[self.places[link] as usize]
    }

    pub fn on_link_up_or_down(&mut self) {
        self.within_hearing.take();
    }

    /// Whether reports of the link get here. Those of an area's links never leave it, so when failures split the area,
    /// each part's last word of the others grows stale.
    pub fn is_heard(&self, topology: &Topology, known: &Known) -> bool {
        let ends = known.gossip.ends;
        let is_near = |end| self.within_hearing.get_or_init(|| self.explore(topology)).contains(&end);
        !known.is_foreign
            && (!known.was_foreign || known.gossip.is_settled())
            && (!topology.areas.is_divided()
                || topology.areas.is_backbone(ends)
                || is_near(ends.leader)
                || is_near(ends.follower))
    }

    fn explore(&self, topology: &Topology) -> HashSet<NodeId> {
        let carries = |it: &Known| it.gossip.is_usable() && !topology.areas.is_backbone(it.gossip.ends);
        let (mut reached, mut frontier) = (HashSet::from_iter([self.me]), vec![self.me]);
        while let Some(node) = frontier.pop() {
            let open =
                topology.neighbours(node).iter().filter(|(_, link)| self.get(*link).is_some_and(carries));
            frontier.extend(open.map(|(next, _)| *next).filter(|next| reached.insert(*next)));
        }
        reached
    }
}
