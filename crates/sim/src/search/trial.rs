//! Runs one seed.

use keybraid_check::{Violation, ViolationKind};
use keybraid_core::{MILLISECOND, Micros, SECOND};

use super::clients::Clients;
use super::coverage::{Coverage, ReachedSet};
use super::draw::Trial;
use crate::lab::Lab;
use crate::world::{Notice, Trace};

/// Once the faults have ended, links must be back in use and keys flowing within this long.
const RECOVERY_LIMIT: Micros = 30 * SECOND;
/// Lost keys are sent again ahead of new ones, and on a slow link a backlog of them takes a while.
/// The applications' limit counts from the last one, for up to this long.
const RESTORING_LIMIT: Micros = 300 * SECOND;
const CHECK_EVERY: Micros = 500 * MILLISECOND;
/// Far more than a healthy node sends between two checks.
const STORM_PACKETS_PER_NODE: usize = 20_000;

#[derive(Debug, Default, PartialEq)]
pub struct Verdict {
    pub violations: Vec<Violation>,
    pub reached: ReachedSet,
    pub keys: u64,
    pub ran_for: Micros,
    pub recovered_in: Micros,
}

impl Trial {
    pub fn run(self, trace: Option<Trace>) -> Verdict {
        let mut lab = Lab::new(&self.scenario, self.limits);
        (lab.world.sync_time, lab.world.trace) = (self.sync_time, trace);
        self.faults
            .iter()
            .for_each(|planned| lab.world.plan(planned.at, planned.lasts, planned.fault.clone()));
        let node_count = self.scenario.network.nodes.len();
        let (mut clients, mut coverage) = (Clients::new(&self), Coverage::new(node_count));

        while lab.safety.violations().is_empty() {
            let until = lab.world.now() + CHECK_EVERY;
            if !advance(until, node_count * STORM_PACKETS_PER_NODE, &mut lab, &mut clients, &mut coverage) {
                lab.fail(ViolationKind::Hang, "the nodes are caught in a storm of packets".into());
            }
            if until < self.healed_at {
                continue;
            }
            let restored_at = coverage.last_restore.clamp(self.healed_at, self.healed_at + RESTORING_LIMIT);
            let (missing, since) = match self.unusable_link(&lab) {
                Some(link) => (Some(link), self.healed_at),
                None => (clients.unmet_need(until).or_else(|| clients.unerased_key(&lab)), restored_at),
            };
            let Some(missing) = missing else { break };
            if until >= since + RECOVERY_LIMIT {
                lab.fail(ViolationKind::Hang, format!("long after the last fault, {missing}"));
            }
        }

        let ran_for = lab.world.now();
        // The clients have already judged each key that they could not collect.
        let violations = lab.safety.finish(|_| true).expect("a seed's keys fit in memory");
        let recovered_in = ran_for.saturating_sub(self.healed_at);
        Verdict { violations, reached: coverage.reached, keys: clients.keys, ran_for, recovered_in }
    }

    fn unusable_link(&self, lab: &Lab) -> Option<String> {
        self.scenario.network.node_ids().find_map(|id| {
            let Some(node) = lab.world.node(id) else { return Some(format!("node {} is down", id.0)) };
            let unusable = node.status().links.into_iter().find(|link| !link.usable)?;
            Some(format!("node {} cannot use its link to {}", id.0, unusable.peer.0))
        })
    }
}

/// Returns false if it gave up, having seen `most_packets`.
fn advance(
    until: Micros,
    mut most_packets: usize,
    lab: &mut Lab,
    clients: &mut Clients,
    coverage: &mut Coverage,
) -> bool {
    while most_packets > 0 {
        match lab.run_until(until.min(clients.next_at())) {
            Some((_, Some(packet))) => {
                most_packets -= 1;
                coverage.packet(lab.world.now(), &packet);
            }
            Some((Notice::Answered(call, answer), _)) => clients.answered(call, answer, lab, coverage),
            Some((notice, _)) => {
                clients.note(lab.world.now(), &notice);
                coverage.notice(lab.world.now(), &notice);
            }
            None if clients.next_at() <= until => clients.act(lab),
            None => return true,
        }
    }
    false
}
