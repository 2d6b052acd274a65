//! Where one pair's time goes, and why it is refused.

mod former;
mod refusals;
mod text;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use futures_util::future::{join, join_all};
use futures_util::{StreamExt, stream};
use keybraid_config::NetworkMap;
use keybraid_config::admin_api::Whereabouts;
use keybraid_core::{MachineId, NodeId};
use keybraid_history::timings::{Histogram, LASTING_S, Question, Stage, Timings, add_each};
use keybraid_history::{Name, Span};
use keybraid_report::{Episode, Time};
use serde::Serialize;

use crate::diagnosis::{Finding, Measured, Site};
use crate::{Source, gather};

/// Any machine can say where a pair lives, so a few are asked at once.
const ASKED_AT_ONCE: usize = 8;
/// Of the machines at scarce links, or of the pair's neighbours.
const MAX_FURTHER: usize = 32;
/// A machine's timings reach to within a second of now, and begin with the slot that holds the period's start.
const SLACK_MS: u64 = 3000;

/// What else is asked of a network for one pair.
pub trait PairSource: Source {
    fn whereabouts(&self, machine: MachineId, pair: &[Name; 2]) -> impl Future<Output = Result<Whereabouts>>;

    fn timings(&self, machine: MachineId, question: &Question) -> impl Future<Output = Result<Timings>>;
}

#[derive(Debug, Serialize)]
pub struct Explanation {
    pub master: Name,
    pub slave: Name,
    pub since: Time,
    pub until: Time,
    /// What keeps the pair slow or refused, the worst first.
    pub causes: Vec<Finding>,
    /// What held up a few of its calls, and has passed.
    pub passing: Vec<Finding>,
    /// The master's, and then the slave's.
    pub calls: Vec<CallTimes>,
    pub refusals: Vec<Episode>,
    /// What could not be looked at. A cause may hide there.
    pub unknown: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct CallTimes {
    pub call: &'static str,
    pub site: String,
    /// Served at that site, for any pair.
    pub count: u64,
    pub mean_ms: f64,
    /// The mean's parts.
    pub stages_ms: BTreeMap<Stage, f64>,
    /// What a reply there rests on.
    pub parts: Vec<PartTime>,
    /// This pair's own, of over 20 ms.
    pub slow_calls: u64,
    pub longest_ms: f64,
    /// The mean of those, by stage.
    pub slow_stages_ms: BTreeMap<Stage, f64>,
}

#[derive(Debug, Serialize)]
pub struct PartTime {
    pub part: crate::Cause,
    pub machine: String,
    pub mean_ms: f64,
    pub longest_ms: f64,
}

impl Explanation {
    /// Nothing is wrong, and nothing was out of sight.
    pub fn is_clear(&self) -> bool {
        self.causes.is_empty() && self.unknown.is_empty()
    }
}

/// Asks the pair's sites, present and former, and their recorders, and others only if those point to them. So it takes no longer in a large
/// network.
pub async fn explain(source: &impl PairSource, pair: [Name; 2], period: Span) -> Result<Explanation> {
    let map = &source.map()?;
    let Whereabouts { pair, nodes, may_pair, former_homes, is_moving } =
        whereabouts(source, map, &pair).await?;
    let [Some(from), Some(to)] = nodes else {
        bail!("no application in service is called {:?}", pair[usize::from(nodes[0].is_some())]);
    };
    let node = |id: NodeId| {
        map.nodes.get(id.index()).context("the directory is behind the network: run `admin pull`")
    };
    let (ends, own) =
        ([node(from)?, node(to)?], Vec::from_iter(map.machines().filter(|it| [from, to].contains(&it.node))));

    let question = &Question { period, pair: Some(pair.clone()) };
    let ask = async |machines: &[MachineId]| {
        join_all(machines.iter().map(async |id| (map.machine_name(*id), source.timings(*id, question).await)))
            .await
    };
    let statuses_of = async |machines: &[MachineId]| {
        join_all(machines.iter().map(async |id| (*id, source.status(*id).await.ok()))).await
    };
    let (mut answers, mut statuses) = join(ask(&own), statuses_of(&own)).await;
    // One that has not answered would only hold up the rest again.
    let answering = Vec::from_iter(statuses.iter().filter(|(_, report)| report.is_some()).map(|(id, _)| *id));
    let backers = answers.iter().flat_map(|(_, timings)| timings).flat_map(|it| it.backed_by.keys());
    let backers = BTreeSet::from_iter(backers.filter_map(|name| map.machine_named(name).ok()));
    let others = Vec::from_iter(backers.into_iter().filter(|id| !own.contains(id)));
    let (more, mut history) =
        join(ask(&others), gather(map, answering, period, |id| source.history(id, period))).await;
    answers.extend(more);

    let mut unknown = Vec::from_iter(answers.iter().filter_map(|(name, timings)| gap(name, timings, period)));
    unknown.extend(
        history
            .missing
            .iter()
            .filter(|it| ends.iter().any(|end| it.node.starts_with(&end.name)))
            .map(|it| format!("Refusals at {} may be missing: {}.", it.node, it.why)),
    );
    let all = Measured::from_iter(answers.iter().filter_map(|(name, it)| Some((&**name, it.as_ref().ok()?))));
    let sites = ends.map(|end| Site::new(&end.name, end.sides().map(|side| end.machine_name(side)), &all));
    history.episodes.retain(|it| [&it.master, &it.slave] == pair.each_ref());

    let machines_of = |nodes: BTreeSet<&str>| {
        let is_wanted =
            |id: &MachineId| nodes.contains(&*map.nodes[id.node.index()].name) && !own.contains(id);
        Vec::from_iter(map.machines().filter(is_wanted).take(MAX_FURTHER))
    };
    let at_scarce_links = history.episodes.iter().flat_map(|it| it.links.iter().flatten().flatten());
    statuses.extend(statuses_of(&machines_of(at_scarce_links.map(|it| &**it).collect())).await);

    let case = refusals::Case {
        map,
        pair: &pair,
        nodes: [from, to],
        is_moving,
        statuses: &statuses,
        history: &history,
        period,
    };
    let (mut causes, mut passing, mut calls) =
        (case.standing(may_pair, &source.directory()), Vec::new(), Vec::new());
    let mut slowness = Vec::new();
    for (site, is_slave) in sites.iter().zip([false, true]) {
        let own = OwnSlowCalls::at(site, is_slave);
        let is_lasting = own.seconds >= LASTING_S || own.calls > 0 && site.has_slow_calls(is_slave);
        let is_unlisted =
            site.machines.iter().any(|(_, it)| it.has_unlisted_pairs) && site.has_slow_calls(is_slave);
        let found = match (is_lasting, is_unlisted) {
            (true, _) => site.causes(&own.lost),
            (false, true) => site.causes(&site.lost(is_slave)),
            (false, false) if site.served(is_slave).is_empty() => site.causes(&BTreeMap::new()),
            // Not every call waits for every part, and other pairs may wait for key that this one does not need.
            (false, false) => site.diagnose().into_iter().filter(|it| it.cause.is_of_a_part()).collect(),
        };
        passing.extend(site.passing_cause(&own.lost).filter(|_| found.is_empty()));
        slowness.extend(found);
        calls.push(CallTimes::new(site, is_slave, &own));
    }
    // A neighbour keeps a part of each key within a site, and relays the others.
    let waits_for_others =
        sites.iter().zip([false, true]).any(|(site, is_slave)| site.waits_for_others(is_slave));
    if waits_for_others && !slowness.iter().any(|it| it.cause.is_of_a_part()) {
        let links = map.links.iter().filter(|it| ends.iter().any(|end| it.ends.contains(&end.name)));
        let answers = ask(&machines_of(links.flat_map(|it| &it.ends).map(|it| &**it).collect())).await;
        for (machine, timings) in answers.iter().filter_map(|(name, it)| Some((name, it.as_ref().ok()?))) {
            slowness.extend(sites[0].slow_neighbour(machine, timings));
        }
    }
    let (lasting, brief) = case.refusals(&slowness, &source.directory());
    causes.extend(lasting);
    passing.extend(brief);

    // No record says when an application moved, so the period may have been spent at any of its homes.
    let mut earlier_episodes = Vec::new();
    let stays = (0..2).flat_map(|side| former_homes[side].iter().map(move |home| (side, *home)));
    let is_askable = |home: &NodeId| ![from, to].contains(home) && node(*home).is_ok_and(|it| !it.retired);
    let stays = Vec::from_iter(stays.filter(|(_, home)| is_askable(home)));
    let visits = stays.iter().map(|(side, home)| former::visit(source, &case, *side, *home));
    for found in join_all(visits).await {
        causes.extend(found.causes);
        passing.extend(found.passing);
        unknown.extend(found.unknown);
        earlier_episodes.extend(found.episodes);
    }
    history.episodes.extend(earlier_episodes);
    history.episodes.sort_by_key(|it| it.from);

    // One site that waits for the other, or for key, adds nothing to the reason why.
    let is_vague = |it: &Finding| matches!(it.cause, crate::Cause::OtherSite | crate::Cause::Link);
    let has_reason = !causes.is_empty() || !slowness.iter().all(is_vague);
    let is_explained = |it: &Finding| match it.cause {
        crate::Cause::Link => causes.iter().any(|known| known.cause == it.cause),
        _ => is_vague(it) && has_reason,
    };
    slowness.retain(|it| !is_explained(it));
    causes.extend(slowness);
    let mut seen = BTreeSet::new();
    [&mut causes, &mut passing]
        .into_iter()
        .for_each(|list| list.retain(|it| seen.insert((it.cause, it.at.clone()))));

    let [master, slave] = pair.clone();
    let (since, until) = (Time(period.from), Time(period.until));
    Ok(Explanation {
        master,
        slave,
        since,
        until,
        causes,
        passing,
        calls,
        refusals: history.episodes,
        unknown,
    })
}

async fn whereabouts(source: &impl PairSource, map: &NetworkMap, pair: &[Name; 2]) -> Result<Whereabouts> {
    let mut answers =
        stream::iter(map.machines()).map(|id| source.whereabouts(id, pair)).buffer_unordered(ASKED_AT_ONCE);
    let (mut outcome, mut doubts) = (Err(anyhow::anyhow!("the map has no machine")), 0);
    while doubts < 4 * ASKED_AT_ONCE
        && let Some(answer) = answers.next().await
    {
        // A machine that lacks a name may only be behind.
        doubts += match answer {
            Ok(found) if found.nodes.iter().all(Option::is_some) => return Ok(found),
            Ok(_) => 4,
            Err(_) => 1,
        };
        outcome = outcome.or(answer);
    }
    outcome.context("no machine says where the pair lives")
}

/// What a machine's answer lacks.
fn gap(machine: &str, timings: &Result<Timings>, period: Span) -> Option<String> {
    match timings.as_ref().map(|it| it.span) {
        Err(cause) => Some(format!("{machine} gave no timings: {cause:#}.")),
        Ok(Some(span)) if span.from <= period.from + SLACK_MS => None,
        Ok(Some(span)) => Some(format!(
            "{machine} has timings only from {}. Its log has slow calls from before that.",
            Time(span.from)
        )),
        Ok(None) => Some(format!(
            "{machine} has no timings of that time. They last for a day, or until it restarts, and go by its own clock."
        )),
    }
}

/// One side of the pair's slow calls.
#[derive(Default)]
struct OwnSlowCalls {
    calls: u64,
    seconds: u64,
    longest_ms: f64,
    lost: BTreeMap<Stage, f64>,
}

impl OwnSlowCalls {
    fn at(site: &Site, is_slave: bool) -> Self {
        let mut sum = Self::default();
        for it in site.machines.iter().flat_map(|(_, it)| &it.slow_pairs).filter(|it| it.is_slave == is_slave)
        {
            (sum.calls, sum.seconds) = (sum.calls + it.calls, sum.seconds.max(it.seconds));
            sum.longest_ms = sum.longest_ms.max(it.longest_ms);
            add_each(&mut sum.lost, &it.stages);
        }
        sum
    }
}

impl CallTimes {
    fn new(site: &Site, is_slave: bool, own: &OwnSlowCalls) -> Self {
        let (served, mut stages, mut timed) = (site.served(is_slave), BTreeMap::<_, Histogram>::new(), 0);
        for calls in site.machines.iter().map(|(_, timings)| timings.calls(is_slave)) {
            add_each(&mut stages, &calls.stages);
            timed += calls.served.count() + calls.denied.count();
        }
        let part = |it: crate::diagnosis::Part| PartTime {
            part: it.cause,
            machine: it.machine.into(),
            mean_ms: it.times.mean_ms(),
            longest_ms: it.times.longest_ms,
        };
        Self {
            call: if is_slave { "dec_keys" } else { "enc_keys" },
            site: site.name.into(),
            count: served.count(),
            mean_ms: served.mean_ms(),
            stages_ms: stages
                .into_iter()
                .map(|(stage, times)| (stage, times.sum_ms / timed as f64))
                .collect(),
            parts: site.parts().into_iter().map(part).collect(),
            slow_calls: own.calls,
            longest_ms: own.longest_ms,
            slow_stages_ms: own.lost.iter().map(|(stage, ms)| (*stage, ms / own.calls as f64)).collect(),
        }
    }
}
