//! The seeds from [`ROLE_SEEDS`] on, which aim at who holds a node. Each redraws the faults of an ordinary seed.

use keybraid_core::{Limits, MILLISECOND, Micros, NodeId, SECOND, Side};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::draw::{Trial, pick};
use super::feeds::{self, DRILL};
use super::mishaps::Planned;
use super::standbys;
use crate::world::{Crash, Cut, DiskFate, Fault, Which};

pub const ROLE_SEEDS: u64 = 1 << 40;

/// A site has got over one fault within this long.
pub(super) const SETTLES_WITHIN: Micros = 3 * SECOND / 2;
/// With every disk old, the clock alone keeps IDs in order, and it has caught up with a few starts by then.
const RESTORE_TAKES: Micros = 15 * SECOND;

pub(super) struct Story {
    pub trial: Trial,
    /// It has a standby, and is the first pair's source.
    pub site: NodeId,
    pub rng: ChaCha8Rng,
}

pub(super) fn redraw(mut trial: Trial, seed: u64) -> Trial {
    trial.scenario.seed = seed;
    let mut story = Story::new(trial);
    let has_standbys = !standbys::of(&story.trial.scenario.network).is_empty();
    match story.rng.random_range(0..4) {
        0 | 1 if has_standbys && story.trial.slowness == 1 => story.add_to_the_faults(),
        0 | 1 => story.unfit_machine(),
        2 => story.stale_disk(),
        _ => story.sleeper(),
    }
    story.finish()
}

pub(super) fn add_to(trial: Trial) -> Trial {
    let mut story = Story::new(trial);
    let healed_at = story.trial.healed_at;
    story.add_to_the_faults();
    let trial = story.finish();
    Trial { healed_at: healed_at.max(trial.healed_at), ..trial }
}

impl Story {
    pub fn new(trial: Trial) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(trial.scenario.seed);
        rng.set_stream(9);
        Self { site: trial.pairs[0].node, trial, rng }
    }

    pub fn finish(self) -> Trial {
        let mut trial = self.trial;
        trial.faults.sort_by_key(|planned| planned.at);
        trial.healed_at = trial.faults.iter().map(Planned::over_by).max().unwrap_or(0);
        trial
    }

    /// Machines go deaf, stop or hang just as other faults strike their sites.
    fn add_to_the_faults(&mut self) {
        let paired = standbys::of(&self.trial.scenario.network);
        let from = if self.trial.has_drill { DRILL.end + SECOND } else { SECOND };
        let struck = self.trial.faults.iter().filter_map(|it| Some((it.fault.node()?, it.at)));
        for (node, at) in Vec::from_iter(struck.filter(|(node, at)| paired.contains(node) && *at > from)) {
            if self.rng.random_ratio(1, 3) {
                let (at, which) =
                    (at - 50 * MILLISECOND + self.rng.random_range(0..100 * MILLISECOND), self.which());
                let (fault, lasts) =
                    (self.unfitness(node), pick(&mut self.rng, &[150, 600, 3000]) * MILLISECOND);
                self.plan(at, lasts, fault.at(which));
            }
        }
    }

    /// One machine becomes unfit to serve as roles change. The site must serve for as long as that lasts.
    fn unfit_machine(&mut self) {
        self.begin_afresh();
        let Self { trial, site, rng } = self;
        trial.pairs.iter_mut().for_each(|pair| pair.starts_at = DRILL.end);
        let neighbour = pick(rng, trial.scenario.network.topology().neighbours(*site)).0;
        for _ in 0..2 {
            trial.pairs.push(feeds::light_pair(trial.pairs.len(), &[*site, neighbour], rng));
        }
        let (site, at) = (self.site, DRILL.start + SECOND + self.rng.random_range(0..SECOND));
        (self.trial.has_drill, self.trial.must_serve) = (true, at + SETTLES_WITHIN..DRILL.end - SECOND);
        if self.rng.random() {
            self.plan(DRILL.start, 1, Fault::HandOver(site));
        }
        let (side, fault) = (pick(&mut self.rng, &[Side::First, Side::Second]), self.unfitness(site));
        self.plan(at, DRILL.end - SECOND - at, fault.at(Which::Side(side)));
        let within = pick(&mut self.rng, &[1, 2 * MILLISECOND, 40 * MILLISECOND]);
        let at = at + self.rng.random_range(0..within);
        match self.rng.random() {
            true => self.plan(at, 1, Fault::HandOver(site)),
            false => self.plan(at, 200 * MILLISECOND, Fault::Pause(site).at(Which::Side(side.other()))),
        }
    }

    /// A site loses power. One machine has a wrong clock, or comes back with an old or empty disk, or both.
    fn stale_disk(&mut self) {
        self.begin_afresh();
        let (site, side) = (self.site, pick(&mut self.rng, &[Side::First, Side::Second]));
        let mut local = feeds::light_pair(self.trial.pairs.len(), &[site, site], &mut self.rng);
        local.dawdle = 7 * SECOND;
        self.trial.pairs.push(local);
        self.trial.must_keep_keys = true;
        let [stale, current] = [side, side.other()].map(Which::Side);
        let by_ms = pick(&mut self.rng, &[0, 1_500, 600_000, 200_000_000]) * pick(&mut self.rng, &[-1, 1]);
        let (wrong, off_at) =
            (pick(&mut self.rng, &[stale, current]), 8 * SECOND + self.rng.random_range(0..SECOND));
        self.plan(2 * SECOND, off_at - 2 * SECOND, Fault::ClockJump { node: site, by_ms }.at(wrong));
        for turn in 0..self.rng.random_range(0..4) {
            self.plan(5 * SECOND - turn * SECOND / 2, 1, Fault::HandOver(site));
        }
        // One of them may have been alone for a while.
        let mut off = [off_at; 2];
        match self.rng.random_range(0..3) {
            0 => off[0] = 5 * SECOND + self.rng.random_range(0..2 * MILLISECOND),
            1 => off[1] = 6 * SECOND,
            _ => {}
        }
        let age = if off[1] < off_at { 4 * SECOND } else { pick(&mut self.rng, &[SECOND / 2, 4 * SECOND]) };
        let disk = pick(&mut self.rng, &[DiskFate::Kept, DiskFate::CopyFrom(off[0] - age), DiskFate::Empty]);
        let back =
            [0, pick(&mut self.rng, &[0, SECOND, 2 * SECOND])].map(|later| off_at + SECOND / 10 + later);
        for (index, (which, disk)) in [(stale, disk), (current, DiskFate::Kept)].into_iter().enumerate() {
            let crash = Crash { disk, unsynced_survives: self.rng.random(), silent: true };
            self.plan(off[index], back[index] - off[index], Fault::Kill(site, crash).at(which));
        }
    }

    /// The active machine sleeps through a takeover, in which reserves are spent, and a restore of all other machines.
    fn sleeper(&mut self) {
        self.begin_afresh();
        let (site, first) = (self.site, Which::Side(Side::First));
        let dry_at = pick(&mut self.rng, &[6, 10, 20]) * SECOND;
        let asleep_at = dry_at + pick(&mut self.rng, &[SECOND / 10, 3 * SECOND]);
        let restored_at = asleep_at + self.rng.random_range(2 * SECOND..5 * SECOND);
        let woken_at = restored_at + RESTORE_TAKES + self.rng.random_range(0..2 * SECOND);
        self.plan(dry_at, woken_at + 5 * SECOND - dry_at, Fault::DevicesDown);
        for fault in [Fault::Cut(site, Cut::Everyone), Fault::Pause(site)] {
            self.plan(asleep_at, woken_at - asleep_at, fault.at(first));
        }
        for node in Vec::from_iter(self.trial.scenario.network.node_ids()) {
            let kill = Fault::Kill(node, Crash { disk: DiskFate::CopyFrom(asleep_at), ..Crash::default() });
            self.plan(
                restored_at,
                RESTORE_TAKES,
                if node == site { kill.at(Which::Side(Side::Second)) } else { kill },
            );
        }
    }

    pub fn begin_afresh(&mut self) {
        let trial = &mut self.trial;
        trial.scenario.network.nodes.iter_mut().for_each(|node| node.standby = false);
        trial.scenario.network.nodes[self.site.index()].standby = true;
        trial.pairs.iter_mut().for_each(|pair| pair.starts_at = pair.starts_at.min(3 * SECOND));
        (trial.faults, trial.moves, trial.changes) = Default::default();
        (trial.has_drill, trial.slowness, trial.limits) = (false, 1, Limits::default());
        trial.sync_time = trial.sync_time.min(2 * MILLISECOND);
    }

    pub fn unfitness(&mut self, node: NodeId) -> Fault {
        match self.rng.random_range(0..8) {
            0 | 1 => Fault::Cut(node, Cut::Inbound),
            2 => Fault::Cut(node, Cut::Outbound),
            3 | 4 => Fault::Terminate(node),
            5 | 6 => Fault::HungDisk(node),
            _ => Fault::DiskFull(node),
        }
    }

    fn which(&mut self) -> Which {
        pick(&mut self.rng, &[Which::Active, Which::Standby])
    }

    pub fn plan(&mut self, at: Micros, lasts: Micros, fault: Fault) {
        self.trial.faults.push(Planned { at, lasts, fault });
    }
}
