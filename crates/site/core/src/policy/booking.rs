//! Finds room on the links for guarantees, so that all of them survive the loss of any one link.
//!
//! Each books a path and a backup. Backups share their room, unless one loss would call on both. What is left goes to
//! the paths that recoveries would need. Only the operator's tools run this, and nodes get the result in the map.

use super::paths::{self, Cost, Hop};
use crate::guarantees::{Booked, Guarantee, Lanes, Loads, Placement, links_of};
use crate::{LinkEnds, NodeId, Topology};

/// The share of a link's nominal rate that can be booked. The rest covers dips in its rate, check values and second lanes.
pub const BOOKABLE: f64 = 0.7;
/// A link's cost grows by this power of e as it fills. Each round of making room is steeper.
const STEEPNESS: f64 = 8.0;
const ROUNDS: u32 = 12;
/// A guarantee is booked in pieces, of up to this part of the slower end's links, so that it can use many paths.
const PIECE: f64 = 1.0 / 128.0;
const MOST_PIECES: u32 = 32;

/// Books every guarantee between its homes, and then for each recovery that there is room for.
pub fn book(topology: &Topology, all: &mut [Guarantee]) {
    book_homes(topology, all);
    book_recoveries(topology, all);
}

/// Books every guarantee that lacks room, and moves others to make some. Where there is too little, newcomers lose their
/// backups and then their paths, the last in the list first. Of the rest, none loses its paths while another keeps a backup
/// there. So the removal of one link suspends none that would have survived its cut.
fn book_homes(topology: &Topology, all: &mut [Guarantee]) {
    let empty = Book::new(topology);
    let is_whole = |it: &Guarantee| {
        carries_all(topology, it, it.nodes, &it.bookings)
            && it.home_links().all(|link| exists(topology, link))
    };
    let (kept, fresh): (Vec<usize>, Vec<usize>) =
        (0..all.len()).partition(|&at| all[at].is_protected() && is_whole(&all[at]));
    let (mut book, mut as_it_was) = (empty.clone(), all.to_vec());
    kept.iter().for_each(|&at| book.add(&all[at], 1));
    fresh.iter().for_each(|&at| book.place(&mut all[at]));
    if book.overbooked().is_none() {
        return;
    }
    let (mut trial, mut moved) = (book.clone(), all.to_vec());
    let Err(short) = trial.make_room(&mut moved) else { return all.clone_from_slice(&moved) };
    let order = fresh.iter().rev().chain(kept.iter().rev());
    let (newcomers, holders): (Vec<usize>, Vec<usize>) =
        order.partition(|&&at| booked_rate(&as_it_was[at].bookings) < as_it_was[at].bits_per_s.into());

    let mut fallback = empty;
    as_it_was.iter_mut().for_each(|it| fall_back(topology, it, short));
    let (stay, go): (Vec<usize>, Vec<usize>) = (0..all.len()).partition(|&at| is_whole(&as_it_was[at]));
    stay.iter().for_each(|&at| fallback.add(&as_it_was[at], 1));
    go.iter().for_each(|&at| fallback.place(&mut as_it_was[at]));

    let mut ways = [(book, all.to_vec()), (trial, moved), (fallback, as_it_was)];
    ways.iter_mut().for_each(|(book, all)| book.cut_down(all, [&newcomers, &holders], short));
    let losses = |all: &[Guarantee]| {
        let suspended = holders.iter().filter(|&&at| all[at].bookings.is_empty()).count();
        (suspended, [&kept, &fresh].map(|of| of.iter().filter(|&&at| !all[at].is_protected()).count()))
    };
    all.clone_from_slice(&ways.iter().min_by_key(|(_, all)| losses(all)).expect("there are three").1);
}

/// Those that had room keep it if they can, and come first if they must move.
fn book_recoveries(topology: &Topology, all: &mut [Guarantee]) {
    let (mut book, mut wanted) = (Book::new(topology), Vec::new());
    for (at, guarantee) in all.iter_mut().enumerate() {
        book.add(guarantee, 1);
        let is_suspended = guarantee.bookings.is_empty();
        for (place, placement) in guarantee.recoveries.iter_mut().enumerate() {
            let held = std::mem::take(&mut placement.bookings);
            wanted.extend((!is_suspended).then_some((at, place, Placement { bookings: held, ..*placement })));
        }
    }
    wanted.retain(|(at, place, held)| {
        let is_whole = carries_all(topology, &all[*at], held.nodes, &held.bookings)
            && held.links().all(|link| exists(topology, link));
        !(is_whole && book.recover(&mut all[*at], *place, Some(held.bookings.clone())))
    });
    wanted.sort_by_key(|(.., held)| held.bookings.is_empty());
    for (at, place, _) in wanted {
        book.recover(&mut all[at], place, None);
    }
}

fn booked_rate(bookings: &[Booked]) -> u64 {
    bookings.iter().map(|booked| u64::from(booked.bits_per_s)).sum()
}

/// Whether the bookings take all that it needs between these nodes to where that must go.
fn carries_all(topology: &Topology, guarantee: &Guarantee, nodes: [NodeId; 2], bookings: &[Booked]) -> bool {
    let targets = targets(topology, nodes, &homes_left(guarantee, nodes));
    booked_rate(bookings) == u64::from(guarantee.burns(nodes)) * targets.len() as u64
        && bookings.iter().all(|booked| booked.paths[0].last().is_some_and(|to| targets.contains(to)))
}

/// Those that may be down while the pair is at these nodes.
fn homes_left(guarantee: &Guarantee, nodes: [NodeId; 2]) -> Vec<NodeId> {
    guarantee.nodes.into_iter().filter(|home| !nodes.contains(home)).collect()
}

/// The node that keys between these two go to, or if they are within a site the keepers of their pads.
fn targets(topology: &Topology, [from, to]: [NodeId; 2], avoided: &[NodeId]) -> Vec<NodeId> {
    if from != to {
        return vec![to];
    }
    let mut neighbours = Vec::from_iter(topology.neighbours(from).iter().map(|(node, _)| *node));
    neighbours.retain(|node| !avoided.contains(node));
    neighbours.sort_by_key(|it| (topology.is_on_ring(from, *it), topology.merit_as_keeper(from, *it)));
    neighbours.into_iter().rev().take(2).collect()
}

fn exists(topology: &Topology, link: LinkEnds) -> bool {
    topology.link_index(link.leader, link.follower).is_some()
}

/// Puts each backup in the place of a path that has lost a link, for which it had room.
fn fall_back(topology: &Topology, guarantee: &mut Guarantee, short: LinkEnds) {
    let is_broken = |path: &mut Vec<NodeId>| links_of(path).any(|link| !exists(topology, link));
    for booked in &mut guarantee.bookings {
        booked.backup.take_if(is_broken);
        for path in &mut booked.paths {
            if let Some(backup) = booked.backup.take_if(|_| is_broken(path)) {
                *path = backup;
            }
        }
    }
    guarantee.short = Some(short).filter(|_| !guarantee.is_protected());
}

#[derive(Clone)]
struct Book<'a> {
    topology: &'a Topology,
    loads: Loads,
    steepness: f64,
}

/// What a guarantee needs from one node to another.
struct Leg {
    nodes: [NodeId; 2],
    lanes: Lanes,
    avoided: Vec<NodeId>,
    needs_backup: bool,
}

impl<'a> Book<'a> {
    fn new(topology: &'a Topology) -> Self {
        Self { topology, loads: Loads::default(), steepness: STEEPNESS }
    }

    /// Only what it has between its homes.
    fn add(&mut self, guarantee: &Guarantee, sign: i64) {
        guarantee.bookings.iter().for_each(|booked| self.loads.add(booked, sign));
    }

    fn room(&self, link: usize) -> f64 {
        BOOKABLE * 8.0 * f64::from(self.topology.links()[link].bytes_per_s)
    }

    fn fill(&self, link: LinkEnds) -> f64 {
        let room = self.topology.link_index(link.leader, link.follower).map_or(0.0, |link| self.room(link));
        self.loads.bits_per_s(link) as f64 / room
    }

    /// The fullest link, if it is too full.
    fn overbooked(&self) -> Option<LinkEnds> {
        let too_full = self.loads.0.keys().copied().filter(|link| self.fill(*link) > 1.0);
        too_full.max_by(|a, b| self.fill(*a).total_cmp(&self.fill(*b)))
    }

    /// Books each afresh beside all the others, again and again, which evens the links out.
    fn make_room(&mut self, all: &mut [Guarantee]) -> Result<(), LinkEnds> {
        for _ in 0..ROUNDS {
            self.steepness += STEEPNESS / 2.0;
            for guarantee in all.iter_mut() {
                self.add(guarantee, -1);
                self.place(guarantee);
            }
            if self.overbooked().is_none() {
                break;
            }
        }
        self.overbooked().map_or(Ok(()), Err)
    }

    /// Takes room from each group in its order, until no link is too full. `short` is the true bottleneck, where any other
    /// link may be full only by an earlier choice.
    fn cut_down(&mut self, all: &mut [Guarantee], [newcomers, holders]: [&[usize]; 2], short: LinkEnds) {
        let lose_backups: fn(&mut Vec<Booked>) = |all| all.iter_mut().for_each(|booked| booked.backup = None);
        let losses = [lose_backups, Vec::clear];
        let of_newcomers = newcomers.iter().flat_map(|at| losses.map(|lose| (at, lose)));
        let of_holders = losses.into_iter().flat_map(|lose| holders.iter().map(move |at| (at, lose)));
        for (&at, lose) in of_newcomers.chain(of_holders) {
            let guarantee = &mut all[at];
            if guarantee.home_links().any(|link| self.fill(link) > 1.0) {
                self.add(guarantee, -1);
                lose(&mut guarantee.bookings);
                guarantee.short = Some(short);
                self.add(guarantee, 1);
            }
        }
    }

    /// Gives one of its placements these bookings, or else the cheapest, and returns whether there is room for them.
    fn recover(&mut self, guarantee: &mut Guarantee, place: usize, held: Option<Vec<Booked>>) -> bool {
        let nodes = guarantee.recoveries[place].nodes;
        self.loads.add_whole(guarantee, -1);
        let bookings = held.unwrap_or_else(|| {
            let cheapest = self.place_at(guarantee, nodes).bookings;
            cheapest.iter().for_each(|booked| self.loads.add(booked, -1));
            cheapest
        });
        let has_paths = carries_all(self.topology, guarantee, nodes, &bookings) && !bookings.is_empty();
        guarantee.recoveries[place] = Placement { nodes, bookings, short: None };
        self.loads.add_whole(guarantee, 1);
        let short = guarantee.recoveries[place].links().find(|link| self.fill(*link) > 1.0);
        let fits = has_paths && short.is_none();
        if !fits {
            self.loads.add_whole(guarantee, -1);
            guarantee.recoveries[place] = Placement { nodes, bookings: Vec::new(), short };
            self.loads.add_whole(guarantee, 1);
        }
        fits
    }

    fn place(&mut self, guarantee: &mut Guarantee) {
        let Placement { bookings, short, .. } = self.place_at(guarantee, guarantee.nodes);
        (guarantee.bookings, guarantee.short) = (bookings, short);
    }

    /// Takes the cheapest room, even if that is more than there is.
    fn place_at(&mut self, guarantee: &Guarantee, nodes: [NodeId; 2]) -> Placement {
        let mut placement = Placement { nodes, bookings: Vec::new(), short: None };
        let (lanes, avoided, needs_backup) =
            (guarantee.lanes, homes_left(guarantee, nodes), nodes == guarantee.nodes);
        for to in targets(self.topology, nodes, &avoided) {
            let leg = Leg { nodes: [nodes[0], to], lanes, avoided: avoided.clone(), needs_backup };
            let (mut bookings, short) = self.place_leg(&leg, guarantee.burns(nodes));
            placement.short = placement.short.or(short);
            placement.bookings.append(&mut bookings);
        }
        placement
    }

    /// The same, between two nodes. Also returns a link that has no way around it.
    fn place_leg(&mut self, leg: &Leg, bits_per_s: u32) -> (Vec<Booked>, Option<LinkEnds>) {
        let room_at =
            |node| self.topology.neighbours(node).iter().map(|&(_, link)| self.room(link)).sum::<f64>();
        let piece = PIECE * room_at(leg.nodes[0]).min(room_at(leg.nodes[1]));
        let (mut left, mut bookings, mut short) = (bits_per_s, Vec::<Booked>::new(), None);
        for pieces in (1..=((f64::from(left) / piece).ceil() as u32).clamp(1, MOST_PIECES)).rev() {
            let Some(booked) = self.cheapest(leg, left.div_ceil(pieces)) else { break };
            left -= booked.bits_per_s;
            self.loads.add(&booked, 1);
            if leg.needs_backup && booked.backup.is_none() {
                let is_vital = |lost: &LinkEnds| {
                    self.working_paths(leg, |hop| (ends(hop) != *lost).then_some(0.5)).is_none()
                };
                short = booked.working_links().find(is_vital).or(booked.working_links().next());
            }
            match bookings.iter_mut().find(|it| it.paths == booked.paths && it.backup == booked.backup) {
                Some(same) => same.bits_per_s += booked.bits_per_s,
                None => bookings.push(booked),
            }
        }
        (bookings, short)
    }

    fn cheapest(&self, leg: &Leg, bits_per_s: u32) -> Option<Booked> {
        let (topology, [from, to]) = (self.topology, leg.nodes);
        let cost = |hop: Hop| {
            let is_open = !leg.avoided.contains(&hop.to);
            is_open.then(|| self.cost(hop.link, self.loads.bits_per_s(ends(hop)), bits_per_s))
        };
        let mut booked = Booked { bits_per_s, paths: self.working_paths(leg, cost)?, backup: None };
        if !leg.needs_backup {
            return Some(booked);
        }
        let working = Vec::from_iter(booked.working_links());
        let is_shared_relay = |node: NodeId| {
            leg.lanes == Lanes::Shielded && node != to && booked.paths.iter().any(|it| it.contains(&node))
        };
        let as_backup = |hop: Hop| {
            let after_loss = self.loads.0.get(&ends(hop)).map_or(0, |load| {
                load.usual
                    + working.iter().filter_map(|lost| load.backups.get(lost)).copied().fold(0, i64::max)
            });
            (!working.contains(&ends(hop)) && !is_shared_relay(hop.to))
                .then(|| self.cost(hop.link, after_loss, bits_per_s))
        };
        booked.backup = paths::cheapest(topology, from, to, as_backup);
        // The cheapest path may block every other.
        if let ([first], None) = (&booked.paths[..], &booked.backup)
            && let Some([first, backup]) = paths::disjoint_pair(topology, first, true, cost)
        {
            (booked.paths, booked.backup) = (vec![first], Some(backup));
        }
        Some(booked)
    }

    fn working_paths(&self, leg: &Leg, cost: impl Cost) -> Option<Vec<Vec<NodeId>>> {
        let [from, to] = leg.nodes;
        let first = paths::cheapest(self.topology, from, to, &cost)?;
        match leg.lanes {
            Lanes::One => Some(vec![first]),
            lanes => paths::disjoint_pair(self.topology, &first, lanes == Lanes::Two, cost).map(Vec::from),
        }
    }

    /// Under 1, as a price must be. Past twice its room a link gets no dearer, since nothing could fit by then.
    fn cost(&self, link: usize, load: i64, more: u32) -> f64 {
        let fill = (load + i64::from(more)) as f64 / self.room(link);
        (self.steepness * (fill.min(2.0) - 2.0)).exp() / self.room(link)
    }
}

fn ends(hop: Hop) -> LinkEnds {
    LinkEnds::new(hop.from, hop.to)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LinkSpec;
    use proptest::prelude::*;
    use std::collections::{BTreeMap, BTreeSet};

    /// Each link can book 5,600 bits a second.
    fn network(links: impl IntoIterator<Item = (u16, u16)>) -> Topology {
        let ends = BTreeSet::from_iter(links.into_iter().filter(|(a, b)| a != b).map(|(a, b)| link(a, b)));
        let spec = |ends| LinkSpec { ends, bytes_per_s: 1000, burst_s: 0, generation: 0 };
        Topology::new(ends.into_iter().map(spec).collect(), BTreeSet::new())
    }

    fn link(a: u16, b: u16) -> LinkEnds {
        LinkEnds::new(NodeId(a), NodeId(b))
    }

    fn wanted(from: u16, to: u16, bits_per_s: u32) -> Guarantee {
        Guarantee::new(Default::default(), [from, to].map(NodeId), Lanes::One, bits_per_s)
    }

    fn booked<const N: usize>(topology: &Topology, mut all: [Guarantee; N]) -> [Guarantee; N] {
        book(topology, &mut all);
        all
    }

    const THREE_WAYS: [(u16, u16); 5] = [(0, 1), (0, 2), (2, 1), (0, 3), (3, 1)];

    #[test]
    fn a_rate_fits_if_the_paths_that_are_left_after_a_loss_can_carry_it() {
        let fits = |it: Guarantee| booked(&network(THREE_WAYS), [it])[0].is_protected();
        assert!(fits(wanted(0, 1, 10_500)) && !fits(wanted(0, 1, 11_300)));
        let shielded = |bits_per_s| Guarantee { lanes: Lanes::Shielded, ..wanted(0, 1, bits_per_s) };
        assert!(fits(shielded(5500)) && !fits(shielded(5700)));
        // After a loss, one link carries two pads for each key.
        assert!(fits(wanted(2, 2, 1850)) && !fits(wanted(2, 2, 1900)));
        assert!(!fits(Guarantee { lanes: Lanes::Shielded, ..wanted(2, 2, 10) }));
    }

    #[test]
    fn a_link_with_no_way_around_it_is_named() {
        let [it] = booked(&network([(0, 1), (1, 2), (2, 0), (2, 3)]), [wanted(0, 3, 10)]);
        assert_eq!((it.is_protected(), it.bookings.len(), it.short), (false, 1, Some(link(2, 3))));
    }

    #[test]
    fn a_newcomer_never_takes_the_room_of_one_that_has_some() {
        let topology = network(THREE_WAYS);
        let [old] = booked(&topology, [wanted(2, 1, 5000)]);
        let [new, kept] = booked(&topology, [wanted(2, 3, 1000), old.clone()]);
        assert!(kept == old && !new.is_protected());
        assert!([link(0, 2), link(1, 2)].contains(&new.short.unwrap()));
    }

    fn recoverable(guarantee: Guarantee, recovery: [Option<u16>; 2]) -> Guarantee {
        guarantee.with_recovery(recovery.map(|node| node.map(NodeId)))
    }

    /// Node 4 has a link to node 1, and its only other way is by node 3.
    const AND_A_SPARE: [(u16, u16); 7] = [(0, 1), (0, 2), (2, 1), (0, 3), (3, 1), (4, 1), (4, 3)];

    #[test]
    fn a_recovery_has_room_only_on_paths_that_avoid_the_lost_home() {
        let fits = |bits_per_s| {
            let [it] =
                booked(&network(AND_A_SPARE), [recoverable(wanted(0, 1, bits_per_s), [None, Some(4)])]);
            assert!(it.is_protected());
            it.unbooked_recovery().map_or(Ok(()), |it| Err(it.short.unwrap()))
        };
        assert_eq!(fits(5500), Ok(()));
        assert_eq!(fits(5700), Err(link(0, 3)));
    }

    #[test]
    fn a_recovery_keeps_its_room_from_a_later_one() {
        let topology = network(AND_A_SPARE);
        let [old] = booked(&topology, [recoverable(wanted(0, 1, 3000), [None, Some(4)])]);
        let [new, kept] = booked(&topology, [recoverable(wanted(2, 1, 3000), [None, Some(4)]), old.clone()]);
        assert!(kept == old && kept.unbooked_recovery().is_none());
        assert!(new.is_protected() && new.unbooked_recovery().is_some());
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn no_recoveries_overload_a_link_even_beside_a_loss(
            links in prop::collection::vec((0..7u16, 0..7u16), 8..24),
            pairs in prop::collection::vec((0..7u16, 0..7u16, 1..3000u32, [0..7u16, 0..7u16], 0..4usize), 1..8),
        ) {
            let mut all = Vec::from_iter(pairs.iter().map(|&(from, to, rate, [a, b], _)| {
                recoverable(wanted(from, to, rate), [(a != from).then_some(a), (b != to).then_some(b)])
            }));
            book(&network(links.clone()), &mut all);
            let topology = network(links[1..].to_vec());
            book(&topology, &mut all);
            for lost in topology.links() {
                let mut carried = BTreeMap::<LinkEnds, u32>::new();
                for (guarantee, &(.., place)) in all.iter().zip(&pairs) {
                    let away = guarantee.recoveries.get(place);
                    for booked in away.map_or(&guarantee.bookings, |it| &it.bookings) {
                        let mut ways = booked.paths.iter().chain(&booked.backup);
                        let Some(path) = ways.find(|path| links_of(path).all(|it| it != lost.ends)) else { continue };
                        let left = homes_left(guarantee, away.map_or(guarantee.nodes, |it| it.nodes));
                        prop_assert!(path.iter().all(|node| !left.contains(node)));
                        links_of(path).for_each(|link| *carried.entry(link).or_default() += booked.bits_per_s);
                    }
                }
                for (link, bits) in carried {
                    prop_assert!(bits <= 5600 && exists(&topology, link));
                    prop_assert!(u64::from(bits) <= crate::Guarantees::new(&all).bits_per_s_on(link));
                }
            }
        }

        #[test]
        fn no_loss_overloads_a_link_or_stops_a_protected_guarantee(
            links in prop::collection::vec((0..7u16, 0..7u16), 8..24),
            pairs in prop::collection::vec((0..7u16, 1..7u16, 1..5000u32), 1..10),
        ) {
            let mut all = Vec::from_iter(pairs.iter().map(|&(from, step, rate)| wanted(from, (from + step) % 7, rate)));
            book(&network(links.clone()), &mut all);
            // Some were booked on a link that has since gone.
            let (topology, before) = (network(links[1..].to_vec()), all.clone());
            book(&topology, &mut all);
            for (now, before) in all.iter().zip(&before) {
                prop_assert!(!now.bookings.is_empty() || !before.is_protected(), "a removal has suspended one");
            }
            for lost in topology.links() {
                let mut carried = BTreeMap::<LinkEnds, u32>::new();
                for guarantee in &all {
                    let mut served = 0;
                    for booked in &guarantee.bookings {
                        let mut ways = booked.paths.iter().chain(&booked.backup);
                        let Some(path) = ways.find(|path| links_of(path).all(|it| it != lost.ends)) else { continue };
                        prop_assert_eq!([path[0], path[path.len() - 1]], guarantee.nodes);
                        links_of(path).for_each(|link| *carried.entry(link).or_default() += booked.bits_per_s);
                        served += booked.bits_per_s;
                    }
                    prop_assert!(served == guarantee.bits_per_s || !guarantee.is_protected());
                }
                for (link, bits) in carried {
                    prop_assert!(bits <= 5600 && topology.link_index(link.leader, link.follower).is_some());
                }
            }
        }
    }
}
