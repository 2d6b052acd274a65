//! Draws a network and its applications from a seed.

use std::fmt;
use std::ops::Range;

use keybraid_core::{Grade, IssueRequest, Limits, MILLISECOND, Micros, NodeId, Priority, SECOND};
use keybraid_model::{Link, Network, Node, Scenario};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::budget::{self, BUDGET_SEEDS};
use super::changes::{self, Change};
use super::lines::{self, LINE_SEEDS};
use super::mishaps::{Mishaps, Planned};
use super::moves::{self, Move};
use super::roles::{self, ROLE_SEEDS};
use super::settings::{self, SETTINGS_SEEDS};
use super::witnesses::{self, WITNESS_SEEDS};
use super::{feeds, restores, standbys};
use crate::seconds;

/// The seeds from here on have standbys, and add to an ordinary draw both the faults of [`roles`] and those of [`witnesses`].
pub const MIXED_SEEDS: u64 = 3 << 40;

/// Keeps a request within what a slow link makes in a few seconds.
const MAX_REQUEST_BYTES: u32 = 1536;

/// All that a seed decides before the run.
pub struct Trial {
    /// Holds the network and the seed. The traffic is in `pairs`.
    pub scenario: Scenario,
    pub(super) limits: Limits,
    pub(super) sync_time: Micros,
    pub(super) pairs: Vec<Habits>,
    /// It begins with a [drill](feeds::DRILL).
    pub(super) has_drill: bool,
    /// The part of that in which no rekey may be missed.
    pub(super) must_serve: Range<Micros>,
    /// One of each site's disks is never lost, so its node must not start without a key that is on either.
    pub(super) must_keep_keys: bool,
    /// Applications call a second copy too, while the original runs.
    pub(super) calls_copies: bool,
    pub(super) faults: Vec<Planned>,
    pub(super) moves: Vec<Move>,
    pub(super) changes: Vec<(Micros, Change)>,
    /// Such a trial has applications and a judge of its own.
    pub(super) lost_site: Option<super::sites::Loss>,
    /// The site that it loses under the ordinary applications.
    pub(super) guarded: Option<super::losses::Guarded>,
    /// Every fault has ended by this time.
    pub(super) healed_at: Micros,
    /// Until then, faults last and applications wait this many times longer than usual.
    pub(super) slowness: u64,
    /// Goes on to make the applications' choices.
    pub(super) rng: ChaCha8Rng,
}

/// How one pair of applications behaves.
#[derive(Clone, Debug)]
pub(super) struct Habits {
    pub node: NodeId,
    pub request: IssueRequest,
    /// What it asks for now and then instead.
    pub other_request: IssueRequest,
    /// The network has the paths that this request needs.
    pub servable: bool,
    pub starts_at: Micros,
    /// The mean time between requests.
    pub gap: Micros,
    /// The longest that the slave waits before it collects.
    pub dawdle: Micros,
    pub sends_idempotency_key: bool,
    pub asks_status: bool,
    /// The chance that a reply goes astray.
    pub flakiness: f64,
}

/// Which disks a seed may lose.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Losses {
    /// Not most of a node's witnesses' with its own, and none in a takeover or a change of witnesses. A restore
    /// takes seconds. The lower seeds keep to this, so that they keep their runs.
    Few,
    Any,
}

impl Trial {
    pub fn draw(seed: u64) -> Self {
        if (ROLE_SEEDS..2 * ROLE_SEEDS).contains(&seed) {
            return roles::redraw(Self::draw(seed - ROLE_SEEDS), seed);
        }
        match seed {
            _ if super::areas::has(seed) => super::areas::draw(seed),
            _ if super::slow_disks::has(seed) => super::slow_disks::draw(seed),
            _ if super::losses::has(seed) => super::losses::draw(seed),
            _ if super::stalls::has(seed) => super::stalls::draw(seed),
            super::MASK_SEEDS.. => super::masks::draw(seed),
            super::SITE_SEEDS.. => super::sites::draw(seed),
            super::VIEW_SEEDS.. => super::views::draw(seed),
            LINE_SEEDS.. => lines::draw(seed),
            BUDGET_SEEDS.. => budget::draw(seed),
            SETTINGS_SEEDS.. => settings::draw(seed),
            MIXED_SEEDS.. => Self::draw_mixed(seed),
            WITNESS_SEEDS.. => witnesses::redraw(Self::draw_losing(seed, Losses::Any)),
            _ => Self::draw_losing(seed, Losses::Few),
        }
    }

    fn draw_mixed(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let has_standbys = |it: &Self| it.slowness == 1 && !standbys::of(&it.scenario.network).is_empty();
        let mut trials = std::iter::repeat_with(|| Self::draw_losing(rng.random(), Losses::Any));
        let mut trial = trials.find(has_standbys).expect("there is no end to them");
        (trial.scenario.seed, trial.calls_copies) = (seed, true);
        roles::add_to(witnesses::add_to(trial))
    }

    pub(super) fn draw_losing(seed: u64, losses: Losses) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(1);
        let (mut network, ring) = draw_network(&mut rng);
        let burst_s = pick(&mut rng, &[0.1, 0.25, 0.5, 0.5]);
        let mut standby_rng = ChaCha8Rng::seed_from_u64(seed);
        standby_rng.set_stream(8);

        // Stocks keep a reserve only once their links are rich, which takes the longest of these.
        let mut quiet_until =
            pick(&mut rng, &[200, 200, 1500, 1500, 3000, 3000, 6000, 6000, 10_000, 20_000, 70_000])
                * MILLISECOND;
        // A few seeds run for long enough to reach timeouts of minutes or an hour.
        let slowness = match rng.random_range(0..400) {
            0 => 400,
            1..=3 => 80,
            4..=12 => 15,
            _ => 1,
        };
        let has_drill = slowness == 1 && standby_rng.random_ratio(1, 10);
        if has_drill {
            quiet_until = quiet_until.min(3 * SECOND) + feeds::DRILL.end;
        }
        let window = quiet_until..quiet_until + pick(&mut rng, &[1, 2, 3, 5, 8]) * SECOND * slowness;
        let pair_count = rng.random_range(2..=6);
        let mut pairs: Vec<Habits> = Vec::new();
        for index in 0..pair_count {
            pairs.push(draw_pair(index, &network, &ring, &pairs, &window, &mut rng));
        }
        let usual = Limits::default();
        let limits = match rng.random_range(0..12) {
            0 => Limits { key_lifetime_s: rng.random_range(3..6), quota_keys: 128, ..usual },
            1 => Limits { reserve_s: rng.random_range(2..6), ..usual },
            2 => Limits { reserve_age_s: rng.random_range(2..6), ..usual },
            _ => usual,
        };
        let mut sync_time = pick(&mut rng, &[100, 500, 500, 2000, 10_000]);
        standbys::give(&mut network, &pairs, has_drill, window.end, &mut standby_rng);
        let mut faults = Mishaps::draw(&network, &pairs, window.clone(), slowness, losses, &mut rng);
        standbys::draw(&network, &pairs, window, losses, &mut faults, &mut standby_rng);
        let mut restore_rng = ChaCha8Rng::seed_from_u64(seed);
        restore_rng.set_stream(7);
        restores::draw(&network, pairs[0].node, quiet_until, losses, &mut faults, &mut restore_rng);
        let healed_at = faults.iter().map(Planned::over_by).max().unwrap_or(0);
        let moves = moves::draw(seed, &ring, &pairs, &faults, quiet_until.min(healed_at)..healed_at);
        let changes = changes::draw(seed, limits, &pairs, quiet_until.min(healed_at)..healed_at);
        pairs.iter_mut().for_each(|pair| pair.starts_at = pair.starts_at.min(healed_at));
        if has_drill {
            sync_time = sync_time.min(2000);
            pairs.iter_mut().for_each(|pair| pair.starts_at = pair.starts_at.max(feeds::DRILL.end));
            (0..3).for_each(|_| pairs.push(feeds::light_pair(pairs.len(), &ring, &mut standby_rng)));
            faults.extend(feeds::drill(&network, &standbys::of(&network), &mut standby_rng));
            faults.sort_by_key(|planned| planned.at);
        }
        let scenario = Scenario { seed, burst_s, ..Scenario::new(network, 0.0) };
        Self {
            scenario,
            limits,
            sync_time,
            pairs,
            has_drill,
            must_serve: feeds::DRILL,
            must_keep_keys: false,
            calls_copies: false,
            lost_site: None,
            guarded: None,
            faults,
            moves,
            changes,
            healed_at,
            slowness,
            rng,
        }
    }
}

pub(super) fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is something to choose from")
}

/// A ring with chords, and sometimes spurs. Any two nodes of the ring have two disjoint paths.
pub(super) fn draw_network(rng: &mut impl Rng) -> (Network, Vec<NodeId>) {
    // Most bugs need few nodes, and small networks are cheap.
    let most = pick(rng, &[5, 5, 7, 7, 7, 10, 10, 20]);
    let size = rng.random_range(4..=most);
    let kbps = pick(rng, &[20.0, 40.0, 40.0, 150.0]);
    let span_km = pick(rng, &[20.0, 20.0, 400.0]);
    let node = |index| Node {
        name: format!("{index}"),
        at_km: [(); 2].map(|()| rng.random_range(0.0..span_km)),
        ..Node::default()
    };
    let mut network =
        Network { name: "search".into(), nodes: (0..size).map(node).collect(), ..Network::default() };
    let mut order: Vec<_> = network.node_ids().collect();
    order.shuffle(rng);

    let ring = if rng.random_ratio(1, 5) { rng.random_range(3..size) } else { size };
    let mut ends: Vec<_> = (0..ring).map(|at| (at, (at + 1) % ring)).collect();
    ends.extend((ring..size).map(|spur| (spur, rng.random_range(0..spur))));
    let chords = rng.random_range(0..=ring / 2);
    ends.extend((0..chords).map(|_| (rng.random_range(0..ring), rng.random_range(0..ring))));
    for (a, b) in ends.into_iter().map(|(a, b)| (order[a], order[b])) {
        if a != b && network.link_index(a, b).is_none() {
            network.links.push(Link::simulated(a, b, rng.random_range(kbps / 2.0..kbps * 2.0), 0.15));
        }
    }
    order.truncate(ring);
    (network, order)
}

fn draw_pair(
    index: usize,
    network: &Network,
    ring: &[NodeId],
    earlier: &[Habits],
    faults: &Range<Micros>,
    rng: &mut impl Rng,
) -> Habits {
    let nodes: Vec<_> = network.node_ids().collect();
    // Pairs that share a stock, or face each other, disturb one another most.
    let (node, slave_node) = match (earlier.choose(rng), rng.random_range(0..10)) {
        (Some(other), 0 | 1) => (other.node, other.request.slave_node),
        (Some(other), 2) => (other.request.slave_node, other.node),
        (Some(other), 3) => (other.node, other.node),
        _ => nodes.choose_multiple_array(rng).map(|[a, b]| (a, b)).expect("there are four nodes"),
    };
    let odd_size = rng.random_range(2..=1024);
    let key_bytes = pick(rng, &[32, 32, 32, 32, 16, 64, 2, 3, 1024, odd_size]);
    let count = pick(rng, &[1, 1, 1, 2, 3, 8, 20, 128]).min(MAX_REQUEST_BYTES / key_bytes);
    let priority = pick(rng, &[Priority::Critical, Priority::Normal, Priority::Normal, Priority::Bulk]);
    let grade = Grade { priority, shielded: rng.random_ratio(1, 6) };
    let refuse_single_path = rng.random_ratio(1, 8);
    // The shares of a key within one node need paths too.
    let is_in_ring = ring.contains(&node) && ring.contains(&slave_node);
    let has_two_paths = node == slave_node || is_in_ring;
    // Now and then a pair asks for more than its links make.
    let bytes_per_s = pick(rng, &[100, 300, 300, 600, 600, 5000, 20_000]);
    let usual_start = faults.start / 2;
    let request = IssueRequest {
        grade,
        count,
        key_bytes,
        refuse_single_path,
        ..IssueRequest::new(format!("master-{index}").into(), format!("slave-{index}").into(), slave_node)
    };
    let mut other_request = request.clone();
    match rng.random_range(0..6) {
        0 => (other_request.count, other_request.key_bytes) = (1, pick(rng, &[2, 32, 100])),
        1 => other_request.grade.shielded ^= has_two_paths,
        _ => {}
    }
    Habits {
        node,
        request,
        other_request,
        servable: is_in_ring || !(grade.shielded || refuse_single_path),
        starts_at: if rng.random_ratio(1, 4) {
            rng.random_range(usual_start..faults.end)
        } else {
            usual_start
        },
        gap: (u64::from(count * key_bytes) * SECOND / bytes_per_s).clamp(60 * MILLISECOND, 2 * SECOND),
        dawdle: pick(rng, &[0, 0, 100 * MILLISECOND, SECOND, 2 * SECOND, 7 * SECOND]),
        sends_idempotency_key: rng.random_ratio(1, 3),
        asks_status: rng.random_ratio(1, 4),
        flakiness: pick(rng, &[0.0, 0.0, 0.1, 0.3]),
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let network = &self.scenario.network;
        let (seed, nodes, burst_s) = (self.scenario.seed, network.nodes.len(), self.scenario.burst_s);
        writeln!(
            f,
            "seed {seed}: {nodes} nodes, bursts every {burst_s} s, syncs of {} µs, {:?}",
            self.sync_time, self.limits
        )?;
        for (index, link) in network.links.iter().enumerate() {
            writeln!(f, "link {index}: {}, {:.1} kbit/s", network.link_names(link).join("-"), link.kbps)?;
        }
        writeln!(f, "standbys: {:?}", standbys::of(network))?;
        super::areas::of(&self.scenario).iter().try_for_each(|areas| writeln!(f, "areas: {areas:?}"))?;
        for (index, pair) in self.pairs.iter().enumerate() {
            writeln!(f, "pair {index}: {pair:?}")?;
        }
        self.scenario.lines.iter().try_for_each(|line| writeln!(f, "throughout: {line:?}"))?;
        self.lost_site.iter().try_for_each(|loss| writeln!(f, "{loss:?}"))?;
        self.guarded.iter().try_for_each(|guarded| writeln!(f, "{guarded:?}"))?;
        self.moves.iter().try_for_each(|planned| writeln!(f, "{planned:?}"))?;
        self.changes.iter().try_for_each(|(at, change)| writeln!(f, "{:.3} s: {change:?}", seconds(*at)))?;
        for Planned { at, lasts, fault } in &self.faults {
            writeln!(f, "{:.3} to {:.3} s: {fault:?}", seconds(*at), seconds(at + lasts))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::{Crash, DiskFate, Fault};

    fn has_hung_or_stopping_machine(trial: &Trial) -> bool {
        trial.faults.iter().any(|it| matches!(it.fault.kind(), Fault::HungDisk(_) | Fault::Terminate(_)))
    }

    /// Every node goes back to a copy of its disk, and is up again within a second.
    fn has_quick_restore(trial: &Trial) -> bool {
        let restored = |it: &Planned| match it.fault {
            Fault::Kill(node, Crash { disk: DiskFate::CopyFrom(_), .. }) if it.lasts < SECOND => {
                Some((it.at, node))
            }
            _ => None,
        };
        let restores = Vec::from_iter(trial.faults.iter().filter_map(restored));
        let network = &trial.scenario.network;
        restores.iter().any(|&(at, _)| network.node_ids().all(|node| restores.contains(&(at, node))))
    }

    #[test]
    fn a_machine_that_hangs_or_stops_is_drawn_together_with_a_quick_restore() {
        let mut trials = (MIXED_SEEDS..MIXED_SEEDS + 200).map(Trial::draw);
        assert!(trials.any(|trial| has_hung_or_stopping_machine(&trial) && has_quick_restore(&trial)));
    }
}
