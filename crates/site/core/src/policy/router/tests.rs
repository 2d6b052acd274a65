use std::sync::Arc;

use super::*;
use crate::policy::Size;
use crate::topology::areas::tests::{BLOCK, ends, ring_of_cities};
use crate::wire::{Burst, LinkReport, Terms};
use crate::{LinkEnds, MILLISECOND, Priority, SECOND};

/// The middle of the fourth city.
const FAR: u16 = 3 * BLOCK + 12;

/// A node inside the first of twelve cities, to which every link has been reported full.
struct Source {
    env: Env,
    levels: Levels,
}

impl Source {
    fn new() -> Self {
        let mut env = Env::for_tests();
        (env.config.id, env.config.topology, env.now) =
            (NodeId(6), Arc::new(ring_of_cities(12)), 100 * SECOND);
        let mut source = Self { levels: Levels::new(env.config.topology.clone(), env.me(), 0), env };
        source.report_all();
        source
    }

    /// Returns how many links had news to pass on.
    fn report_all(&mut self) -> usize {
        let topology = self.levels.topology.clone();
        topology.links().iter().filter(|link| self.report(link.ends, 1, Some(240_000))).count()
    }

    fn report(&mut self, link: LinkEnds, epoch: u64, level: Option<u32>) -> bool {
        let (burst, terms) = (Burst::default(), Terms { usual_ms: 60_000, ..Terms::default() });
        let both = [(link.leader, link.follower), (link.follower, link.leader)].map(|(reporter, peer)| {
            let report = LinkReport { reporter, peer, version: epoch << 26, level, burst, reach: 8, terms };
            match reporter == self.env.me() {
                true => {
                    self.levels.observe_own(&self.env, peer, crate::levels::Reading { level, burst, terms })
                }
                false => self.levels.learn(&self.env, report),
            }
        });
        both.iter().any(Option::is_some)
    }

    fn route(&self, to: u16, avoid: &[NodeId]) -> Result<Route, Refusal> {
        let claim = Claim::Share { priority: Priority::Normal, bytes_per_s: 32, is_doubtful: false };
        let size = Size { least: 32, most: 320, ..Size::default() };
        let (to, shielded, awaited) = (NodeId(to), false, Some(1));
        route(
            &self.env,
            &self.levels,
            &Query { to, claim, shielded, size, overhead: 4, key_bytes: 32, awaited, avoid },
        )
    }

    fn is_in_corridor(&self, to: u16, node: u16) -> bool {
        let area = self.levels.topology.areas.of(NodeId(to));
        self.levels.corridors.relays_to(area, self.env.now).contains(&NodeId(node))
    }

    /// As if a booking had found the link after `path[place]` down.
    fn find_down(&mut self, path: &[NodeId], place: usize) {
        self.levels.sight_decline(path, &vec![240_000; place + 1], true, self.env.now);
    }
}

fn lanes(route: &Route) -> impl Iterator<Item = &Path> {
    [&route.first].into_iter().chain(&route.second)
}

fn relays(route: &Route) -> impl Iterator<Item = &NodeId> {
    lanes(route).flat_map(|path| path[..path.len() - 1].iter().skip(1))
}

fn uses(route: &Route, link: LinkEnds) -> bool {
    lanes(route).flat_map(|path| path.windows(2)).any(|hop| LinkEnds::new(hop[0], hop[1]) == link)
}

#[test]
fn reports_of_other_cities_are_neither_kept_nor_passed_on() {
    let mut source = Source::new();
    assert_eq!(source.levels.all_reports(source.env.now).len(), 2 * (41 + 12 * 5));
    assert!(!source.report(ends(FAR, FAR + 1), 2, None));
    assert!(source.report(ends(12, 13), 2, None) && source.report(ends(FAR + 14, FAR + 15), 2, None));
}

#[test]
fn links_that_come_into_hearing_stay_unheard_until_they_are_reported() {
    let mut source = Source::new();
    source.levels.reconfigure(Arc::new(ring_of_cities(10)));
    let link = source.levels.topology.link_index(NodeId(FAR), NodeId(FAR + 1)).unwrap();
    assert!(source.levels.quote(link, source.env.now).is_some_and(|it| it.age == source.env.now));
    // A link that is new to the map has never been known to be up.
    let links = 0..source.levels.topology.links().len();
    assert_eq!(links.filter(|link| source.levels.quote(*link, source.env.now).is_none()).count(), 1);
    // The other nine cities' links, and the one that now closes the ring.
    assert_eq!(source.report_all(), 9 * 41 + 1);
    assert!(source.levels.quote(link, source.env.now).is_some_and(|it| it.age == 0));

    source.report(ends(FAR, FAR + 1), 2, None);
    assert!(source.levels.quote(link, source.env.now).is_none());
    source.levels.reconfigure(Arc::new(ring_of_cities(12)));
    assert!(source.levels.quote(link, source.env.now).is_some());
}

#[test]
fn a_far_route_has_two_lanes_over_links_that_were_never_reported() {
    let route = Source::new().route(FAR, &[]).unwrap();
    let second = route.second.as_ref().unwrap();
    assert!(route.first.contains(&NodeId(BLOCK)) && second.contains(&NodeId(11 * BLOCK)));
    assert!(lanes(&route).all(|path| path.last() == Some(&NodeId(FAR))));
}

#[test]
fn routes_to_one_city_keep_to_the_first_ones_relays_for_a_while() {
    let mut source = Source::new();
    assert!(!source.is_in_corridor(FAR, BLOCK));
    let first = source.route(FAR, &[]).unwrap();
    assert_eq!([BLOCK, BLOCK + 25].map(|node| source.is_in_corridor(FAR + 1, node)), [true, false]);

    // A search of the whole map would now go round this link in the second city.
    let place = first.first.iter().position(|node| node.0 == BLOCK).unwrap();
    let hop = &first.first[place..place + 2];
    let takes_it = |source: &mut Source| {
        source.levels.sight_path(hop, &[140_000], source.env.now);
        uses(&source.route(FAR + 1, &[]).unwrap(), LinkEnds::new(hop[0], hop[1]))
    };
    assert!(takes_it(&mut source));
    source.env.now += 10 * SECOND;
    assert!(!takes_it(&mut source));
}

#[test]
fn a_corridor_is_left_for_a_link_found_down_a_silent_relay_or_a_cut_trunk() {
    let source = Source::new();
    let first = source.route(FAR, &[]).unwrap().first;
    let place = first.iter().position(|node| node.0 == BLOCK).unwrap();
    let silent = first[place + 3];
    let route = source.route(FAR, &[silent]).unwrap();
    assert!(route.second.is_some() && !relays(&route).any(|node| *node == silent));

    let mut source = Source::new();
    source.route(FAR, &[]).unwrap();
    source.find_down(&first, place);
    source.env.now += 5 * SECOND;
    let route = source.route(FAR, &[]).unwrap();
    assert!(route.second.is_some() && !uses(&route, LinkEnds::new(first[place], first[place + 1])));

    source.report(ends(26, 27), 2, None);
    assert!(source.route(FAR, &[]).unwrap().first.contains(&NodeId(11 * BLOCK)));
}

#[test]
fn a_far_sites_only_link_is_tried_again_within_a_second_however_long_it_is_down() {
    let (mut source, spur) = (Source::new(), 3 * BLOCK + 25);
    let mut waits = Vec::new();
    while waits.len() < 12 {
        let path = source.route(spur, &[]).unwrap().first;
        source.find_down(&path, path.len() - 2);
        let found_at = source.env.now;
        while let Err(refusal) = source.route(spur, &[]) {
            assert_eq!(refusal, Refusal::PeerUnreachable);
            source.env.now += 5 * MILLISECOND;
        }
        waits.push((source.env.now - found_at) / MILLISECOND);
    }
    assert_eq!(waits, [5, 5, 10, 20, 40, 80, 160, 320, 640, 1000, 1000, 1000]);
}

#[test]
fn a_local_route_stays_in_its_city_until_the_city_is_split() {
    let mut source = Source::new();
    assert!(relays(&source.route(18, &[]).unwrap()).all(|node| node.0 < 25));
    for node in 10..15 {
        source.report(ends(node, node + 5), 2, None);
    }
    assert!(source.route(18, &[]).unwrap().first.contains(&NodeId(6 * BLOCK)));
}

#[test]
fn the_last_word_of_a_split_citys_other_part_counts_only_once_they_meet_again() {
    let mut source = Source::new();
    for neighbour in [13, 17, 19, 23] {
        source.report(ends(18, neighbour), 2, None);
    }
    assert_eq!(source.route(18, &[]).err(), Some(Refusal::PeerUnreachable));
    for node in 10..15 {
        source.report(ends(node, node + 5), 2, None);
    }
    assert!(source.route(18, &[]).is_ok());
    source.report(ends(10, 15), 3, Some(240_000));
    assert_eq!(source.route(18, &[]).err(), Some(Refusal::PeerUnreachable));
}

/// P3590.
#[test]
fn a_link_that_declines_just_after_it_has_reopened_is_soon_tried_again() {
    let (mut source, link) = (Source::new(), ends(12, 13));
    let place = source.levels.topology.link_index(link.leader, link.follower).unwrap();
    let [soon, later] = [(2, 100 * MILLISECOND), (4, 2 * SECOND)].map(|(epoch, after)| {
        source.report(link, epoch, None);
        source.report(link, epoch + 1, Some(240_000));
        source.env.now += after;
        source.levels.sight_decline(&[link.leader, link.follower], &[0], false, source.env.now);
        [0, 200 * MILLISECOND].map(|it| source.levels.quote(place, source.env.now + it).unwrap().level)
    });
    assert_eq!([soon, later], [[0, 240_000], [0, 0]]);
}

#[test]
fn a_far_link_that_declines_is_gone_around_whatever_level_it_shows() {
    let mut source = Source::new();
    let first = source.route(FAR, &[]).unwrap().first;
    let place = first.len() - 2;
    source.levels.sight_decline(&first, &vec![2_400_000; place + 1], false, source.env.now);
    assert!(!uses(&source.route(FAR, &[]).unwrap(), LinkEnds::new(first[place], first[place + 1])));
}
