//! A running network as a scenario: the key that its links really yield, and what its applications ask for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use keybraid_config::admin_api::StatusReport;
use keybraid_config::{MapNode, NetworkMap, parse_directory};
use keybraid_core::{AlarmKind, AlarmSubject, LinkEnds, LinkSpec, LinkStatus, NodeId, Role};
use keybraid_model::{Link, Network, Node, RecoverySites, Scenario, Traffic};

use crate::Operator;

/// Each stock's demand is a fading average, which is read this often.
const SAMPLE_EVERY: Duration = Duration::from_secs(2);
/// Less than a key in a quarter of an hour is what is left of pairs that have stopped.
const LEAST_REKEY_HZ: f64 = 0.001;

pub struct Measured {
    /// Its traffic has each stock's demand as one pair's.
    pub scenario: Scenario,
    /// What could not be measured, and what was taken in its place.
    pub notes: Vec<String>,
    /// Every node had an active machine that answered, each time.
    pub is_whole: bool,
    /// The links that are left out, or do not give what is booked on them.
    pub failing: BTreeSet<LinkEnds>,
    /// The applications that a recovery has moved.
    pub recovered: BTreeSet<String>,
}

/// The answer of each node whose active machine gave one. No other machine knows its links or its demand.
type Sample = BTreeMap<NodeId, StatusReport>;

pub async fn measure(operator: &Operator, period: Duration) -> Result<Measured> {
    let sample = async || -> Sample {
        let answers = operator.node_ids().map(async |node| Some((node, operator.status(node).await.ok()?)));
        let answers = join_all(answers).await.into_iter().flatten();
        answers.filter(|(_, report)| report.status.machine.role == Role::Active).collect()
    };
    let first = Some(sample().await)
        .filter(|first| !first.is_empty())
        .context("no node answers from an active machine")?;
    let absent_from =
        |sample: &Sample| Vec::from_iter(operator.node_ids().filter(|it| !sample.contains_key(it)));
    let mut missed = BTreeSet::from_iter(absent_from(&first));
    let rounds = period.div_duration_f64(SAMPLE_EVERY).ceil().max(1.0) as u32;
    let (mut last, mut demand) = (Sample::new(), BTreeMap::<_, f64>::new());
    for _ in 0..rounds {
        tokio::time::sleep(period / rounds).await;
        last = sample().await;
        missed.extend(absent_from(&last));
        for (node, report) in &last {
            for stock in &report.status.stocks {
                let key = (*node, stock.destination, stock.grade.priority, stock.grade.shielded);
                *demand.entry(key).or_default() += stock.demand_bytes_per_s / f64::from(rounds);
            }
        }
    }

    let map = &operator.map;
    let note = |node: &NodeId| match (&map.nodes[node.index()].name, last.contains_key(node)) {
        (name, true) => format!("node {name:?} was measured for only part of the time"),
        (name, false) => format!("node {name:?} does not answer or has no active machine, and is left out"),
    };
    let mut notes = missed.iter().map(note).collect();
    let node = |entry: &MapNode| Node {
        name: entry.name.clone(),
        at_km: entry.at_km,
        standby: entry.standby.is_some(),
        ..Node::default()
    };
    let (nodes, links) = (map.nodes.iter().map(node).collect(), links(map, &first, &last, &mut notes)?);
    let mut scenario = Scenario::new(
        Network { name: map.name.clone(), nodes, links, ..Network::default() },
        period.as_secs_f64(),
    );
    let recovered;
    (scenario.recovery, recovered) = recovery_sites(operator, &last)?;
    for ((from, to, priority, shielded), bytes_per_s) in demand {
        // A stock counts bytes, not pairs, so this is what one pair would have to ask for.
        let rekey_hz = bytes_per_s / 32.0;
        // What a site's own keys take is in its stocks with their keepers.
        if rekey_hz >= LEAST_REKEY_HZ && from != to && last.contains_key(&from) && last.contains_key(&to) {
            scenario.traffic.push(Traffic { rekey_hz, priority, shielded, ..Traffic::new(from, to, 1) });
        }
    }
    let mut failing = BTreeSet::from_iter(map.topology()?.links().iter().map(|spec| spec.ends));
    scenario.network.links.iter().for_each(|link| _ = failing.remove(&link.link_ends()));
    failing.extend(last.values().flat_map(|report| &report.status.alarms).filter_map(
        |alarm| match alarm.about {
            AlarmSubject::Link(ends) if alarm.kind == AlarmKind::GuaranteeAtRisk => Some(ends),
            _ => None,
        },
    ));
    Ok(Measured { scenario, notes, is_whole: missed.is_empty(), failing, recovered })
}

/// Also returns the applications that are at theirs. An auditor's folder has no applications, and so gives neither.
fn recovery_sites(operator: &Operator, sample: &Sample) -> Result<(Vec<RecoverySites>, BTreeSet<String>)> {
    let recoveries = sample.values().flat_map(|report| &report.status.recoveries);
    let stamps = BTreeSet::from_iter(recoveries.map(|it| (it.node, it.up_to)));
    let (latest, mut recovered) = (BTreeMap::from_iter(stamps), BTreeSet::new());
    let (path, ids) = (operator.layout.applications(), operator.map.ids()?);
    let text = if path.exists() { std::fs::read_to_string(path)? } else { String::new() };
    let mut sites = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for line in parse_directory(&text) {
        let (_, app) = line?;
        if let Some((node, at)) =
            ids.get(&*app.node).zip(app.recovery.as_deref().and_then(|name| ids.get(name)))
        {
            sites.entry(*node).or_default().insert(*at);
            if latest.get(node).is_some_and(|up_to| app.is_recovered_by(*up_to)) {
                recovered.insert(app.name);
            }
        }
    }
    let sites = sites.into_iter().map(|(node, at)| RecoverySites { node, at: at.into_iter().collect() });
    Ok((sites.collect(), recovered))
}

fn links(map: &NetworkMap, first: &Sample, last: &Sample, notes: &mut Vec<String>) -> Result<Vec<Link>> {
    let (mut links, mut unmeasured) = (Vec::new(), 0);
    for spec in map.topology()?.links() {
        let LinkEnds { leader, follower } = spec.ends;
        if !last.contains_key(&leader) || !last.contains_key(&follower) {
            continue;
        }
        let bytes_per_s = yield_of(spec, first, last).unwrap_or_else(|| {
            unmeasured += 1;
            spec.bytes_per_s.into()
        });
        if bytes_per_s > 0.0 {
            let burst_s = (spec.burst_s > 0).then_some(spec.burst_s.into());
            links.push(Link { burst_s, ..Link::simulated(leader, follower, bytes_per_s / 125.0, 0.0) });
        } else {
            let [a, b] = [leader, follower].map(|end| &map.nodes[end.index()].name);
            let held = last[&leader].status.links.iter().filter(|link| link.peer == follower);
            let kb = held.map(|link| link.reserve_bytes + link.working_bytes).sum::<u64>() as f64 / 1000.0;
            notes.push(format!(
                "link {a:?} to {b:?} yields no key, and is left out. It still holds {kb:.1} kB"
            ));
        }
    }
    if unmeasured > 0 {
        notes.push(format!(
            "links that count at their nominal rate, being full, just restarted, between rare bursts or fed from an uncounted store: {unmeasured}"
        ));
    }
    Ok(links)
}

/// In bytes a second. `None` if what the node took does not show what the link can give.
fn yield_of(spec: &LinkSpec, first: &Sample, last: &Sample) -> Option<f64> {
    let ends = spec.ends;
    let is_dry = last[&ends.leader].status.alarms.iter().any(|alarm| {
        alarm.about == AlarmSubject::Link(ends)
            && matches!(alarm.kind, AlarmKind::NoKey | AlarmKind::Eavesdropping)
    });
    if is_dry {
        return Some(0.0);
    }
    if spec.burst_s > 0 {
        return None;
    }
    let read = |sample: &Sample| {
        let report = sample.get(&ends.leader)?;
        let link = report.status.links.iter().find(|link| link.peer == ends.follower && !link.full)?;
        Some((report.uptime_s, link.clone()))
    };
    let ((then_s, then), (now_s, now)) = (read(first)?, read(last)?);
    lasting_rate(&then, &now, now_s - then_s, spec.bytes_per_s)
}

/// A device's backlog is taken at many times the link's rate, and is no part of its yield.
fn lasting_rate(then: &LinkStatus, now: &LinkStatus, seconds: f64, nominal: u32) -> Option<f64> {
    let rate = |then: u64, now: u64| (seconds > 0.0).then_some(now.checked_sub(then)? as f64 / seconds);
    let taken = rate(then.intake_bytes, now.intake_bytes)?;
    match then.made_bytes.zip(now.made_bytes) {
        Some((then, now)) => Some(taken.min(rate(then, now)?)),
        None => (taken <= nominal.into()).then_some(taken),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Over 10 s, at a nominal 1,000 bytes a second.
    fn rate(intake_bytes: u64, made_bytes: Option<u64>) -> Option<f64> {
        let status = |intake_bytes, made_bytes| LinkStatus {
            peer: NodeId(1),
            usable: true,
            reserve_bytes: 0,
            frozen_bytes: 0,
            working_bytes: 0,
            held_bytes: 0,
            full: false,
            is_supply_unknown: false,
            discarded_bytes: 0,
            unkept_bytes: 0,
            intake_bytes,
            made_bytes,
            sent_bytes: 0,
            received_bytes: 0,
        };
        lasting_rate(&status(0, made_bytes.map(|_| 0)), &status(intake_bytes, made_bytes), 10.0, 1000)
    }

    #[test]
    fn a_link_yields_neither_its_devices_backlog_nor_what_it_fails_to_confirm() {
        assert_eq!(rate(50_000, Some(12_000)), Some(1200.0));
        assert_eq!(rate(3000, Some(12_000)), Some(300.0));
        assert_eq!([50_000, 3000].map(|taken| rate(taken, None)), [None, Some(300.0)]);
    }
}
