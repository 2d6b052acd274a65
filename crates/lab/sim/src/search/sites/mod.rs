//! The seeds from [`SITE_SEEDS`] on lose a site whose applications have recovery nodes, for a while or for good.
//!
//! They all keep to the fault budget and to the usual limits, so their [judge](applications) has no excuses.

mod applications;

use keybraid_check::ViolationKind;
use keybraid_core::{MILLISECOND, Micros, NodeId, SECOND};
use keybraid_model::Scenario;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::applications::Applications;
use super::coverage::Coverage;
use super::draw::{Losses, Trial, draw_network, pick};
use super::mishaps::{Mishaps, Planned};
use super::{Verdict, feeds};
use crate::lab::Lab;
use crate::mover::Mover;
use crate::world::{Crash, DiskFate, Fault, Notice, Partition, Which};

pub const SITE_SEEDS: u64 = 20 << 40;

const FIRST_FAULT: Micros = 4 * SECOND;
const RECOVERED_WITHIN: Micros = 10 * SECOND;
const HEALED_WITHIN: Micros = 30 * SECOND;
const STEP: Micros = 100 * MILLISECOND;

#[derive(Clone, Debug)]
pub(super) struct Loss {
    site: NodeId,
    /// By pair, the master's recovery node and the slave's.
    recovery: Vec<[Option<NodeId>; 2]>,
    /// When the site is destroyed, if it is. No other fault then comes until the recovery is due.
    destroyed_at: Option<Micros>,
    /// When an operator brings the applications home.
    back_at: Option<Micros>,
}

pub(super) fn draw(seed: u64) -> Trial {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    // A ring stays whole without any one node.
    let mut networks = std::iter::repeat_with(|| draw_network(rng));
    let (mut network, ring) =
        networks.find(|(it, ring)| it.nodes.len() == ring.len()).expect("there is no end to them");
    let share = pick(rng, &[0.0, 0.5, 1.0]);
    network.nodes.iter_mut().for_each(|node| node.standby = rng.random_bool(share));
    let (site, others) = (ring[0], &ring[1..]);
    let (heirs, peer) = ([pick(rng, others), pick(rng, others)], pick(rng, others));
    let (mut pairs, mut recovery) = (Vec::new(), Vec::new());
    for ends in
        [[site, peer], [peer, site], [site, site], [site, pick(rng, others)], [pick(rng, others), site]]
    {
        let (mut pair, heir) = (feeds::light_pair(pairs.len(), &ring, rng), pick(rng, &heirs));
        [pair.node, pair.request.slave_node] = ends;
        (pair.request.count, pair.gap) = (pick(rng, &[1, 1, 3]), 300 * MILLISECOND);
        (pair.dawdle, pair.flakiness) = (pick(rng, &[0, SECOND, 5 * SECOND]), pick(rng, &[0.0, 0.3]));
        pair.sends_idempotency_key = rng.random();
        pairs.push(pair);
        recovery.push(ends.map(|home| (home == site).then_some(heir)));
    }

    let (at, is_destroyed) = (FIRST_FAULT + rng.random_range(0..2 * SECOND), rng.random_ratio(1, 3));
    // The second range is about when the witnesses lose patience.
    let [least, most] = pick(rng, &[[1000, 3000], [3400, 4100], [4100, 9000], [4100, 9000]]);
    let lasts = rng.random_range(least..most) * MILLISECOND;
    let window = match is_destroyed {
        true => at + RECOVERED_WITHIN..at + RECOVERED_WITHIN + SECOND,
        false => at - SECOND..at + lasts + SECOND,
    };
    let mut faults = Mishaps::draw(&network, &pairs, window, 1, Losses::Few, rng);
    let (kept, mut bad_machines) = (pick(rng, &[0.0, 0.3, 1.0]), u32::from(is_destroyed));
    faults.retain_mut(|Planned { fault, .. }| {
        let is_bad = fault.node().is_some_and(|node| fault.loses_disk_of(node));
        if fault.node().is_some_and(|node| network.node(node).standby) && (is_bad || rng.random()) {
            *fault = fault.clone().at(pick(rng, &[Which::Active, Which::Standby]));
        }
        let is_kept = rng.random_bool(kept) && !(is_destroyed && fault.node() == Some(site));
        bad_machines += u32::from(is_kept && is_bad);
        is_kept && (!is_bad || bad_machines == 1)
    });
    let kill = Fault::Kill(
        site,
        Crash { silent: rng.random(), unsynced_survives: rng.random(), disk: DiskFate::Kept },
    );
    let fault = match rng.random_range(0..4) {
        _ if is_destroyed => kill,
        0 => kill,
        1 => Fault::Pause(site),
        _ => Fault::Partition(Partition {
            nodes: vec![site],
            one_way: rng.random_ratio(1, 4),
            stalls: rng.random(),
        }),
    };
    let healed_at = faults
        .iter()
        .map(Planned::over_by)
        .fold(at + if is_destroyed { RECOVERED_WITHIN } else { lasts }, Micros::max);
    faults.push(Planned {
        at,
        lasts: if is_destroyed { healed_at + 2 * HEALED_WITHIN } else { lasts },
        fault,
    });
    faults.sort_by_key(|planned| planned.at);
    let back_at = (!is_destroyed && rng.random()).then(|| at + lasts + rng.random_range(0..3 * SECOND));
    Trial {
        scenario: Scenario { seed, ..Scenario::new(network, 0.0) },
        limits: Default::default(),
        pairs,
        faults,
        moves: Vec::new(),
        changes: Vec::new(),
        healed_at: healed_at.max(back_at.unwrap_or(0)),
        lost_site: Some(Loss { site, recovery, destroyed_at: is_destroyed.then_some(at), back_at }),
        ..Trial::draw_losing(rng.random(), Losses::Few)
    }
}

pub(super) fn run(trial: Trial, mut lab: Lab) -> Verdict {
    let Trial { lost_site, pairs, faults, healed_at, sync_time, rng, scenario, .. } = trial;
    let mut loss = lost_site.expect("the trial loses a site");
    lab.world.sync_time = sync_time;
    faults.into_iter().for_each(|planned| lab.world.plan(planned.at, planned.lasts, planned.fault));
    let (mut mover, mut names) = (Mover::default(), Vec::new());
    for (pair, recovery) in pairs.iter().zip(&loss.recovery) {
        for (name, node) in [&pair.request.master, &pair.request.slave].into_iter().zip(recovery) {
            mover.give_refuge(name, loss.site, *node);
            names.push(name.clone());
        }
    }
    mover.has_clock = true;
    mover.tell_all(&mut lab.world);
    let mut applications =
        Applications::new(pairs, &loss, healed_at, Coverage::new(scenario.network.nodes.len()), rng);
    while lab.safety.violations().is_empty() {
        let now = lab.world.now() + STEP;
        loop {
            match lab.run_until(now.min(applications.next_at())) {
                Some((Notice::Answered(call, answer), _)) => applications.answered(call, answer, &mut lab),
                Some((Notice::ReplyLost(call, Ok(served)), _)) => {
                    applications.on_lost(call, &served, &mut lab)
                }
                Some((notice, _)) => applications.coverage.notice(lab.world.now(), &notice),
                None if applications.next_at() <= now => applications.act(&mut lab),
                None => break,
            }
        }
        if loss.back_at.take_if(|at| now >= *at).is_some() {
            names.iter().for_each(|name| mover.bring_back(name));
            mover.tell_all(&mut lab.world);
        } else if names.iter().any(|name| !mover.open_stays(name).is_empty()) {
            names.iter().for_each(|name| _ = mover.settle(&lab.world, name, false, |_| true));
            mover.tell_all(&mut lab.world);
        }
        if let Some(at) = loss.destroyed_at.take_if(|at| now + STEP > *at + RECOVERED_WITHIN)
            && let Some(missing) = applications.unmet_need(at)
        {
            lab.fail(ViolationKind::Hang, format!("10 s after its site was lost, {missing}"));
        }
        match applications.unmet_need(healed_at).or_else(|| applications.uncollected()) {
            None => break,
            Some(missing) if now >= healed_at + HEALED_WITHIN => {
                lab.fail(ViolationKind::Hang, format!("long after the last fault, {missing}"))
            }
            Some(_) => {}
        }
    }
    let is_erased = super::masks::is_any_erased(&lab.world, [loss.site].into_iter());
    applications.coverage.add_if(is_erased, super::Reached::MaskErased);
    Verdict {
        violations: lab.safety.finish().expect("a seed's keys fit in memory"),
        reached: applications.coverage.reached,
        is_within_budget: true,
        keys: applications.keys,
        ran_for: lab.world.now(),
        recovered_in: lab.world.now().saturating_sub(healed_at),
        ..Verdict::default()
    }
}
