//! The whole network at one moment, put together from each node's readings.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result};
use keybraid_config::admin_api::{RefusedPairs, StatusReport};
use keybraid_config::{MapLink, MapNode, NetworkMap};
use keybraid_core::{AlarmKind, AlarmSubject, FullQuota, NodeId, Refusal, Role};
use keybraid_history::timings::{Check, Counts, Histogram, quantile_ms};
use keybraid_model::first_few;
use serde::Serialize;

use crate::advice::{self, Trouble};
use crate::cities::Cities;
use crate::diagnosis::{Finding, Measured, Site};
use crate::far::FarPairs;
use crate::readings::{Readings, Span, kbps};
use crate::routes::{self, Route};
use crate::{Forecast, GoingWithout, LinkView, Source, recovered, supply};

const MAX_NAMED: usize = 3;

#[derive(Clone, Debug, Serialize)]
pub struct Overview {
    pub name: String,
    /// Some links are simulated.
    pub simulated: bool,
    pub totals: Totals,
    pub going_without: GoingWithout,
    /// Sentences on what has raised no alarm, but may lead to refusals.
    pub warnings: Vec<String>,
    /// Why each site is slow that has been in the last ten seconds.
    pub slow: Vec<Finding>,
    pub forecasts: Vec<Forecast>,
    pub troubles: Vec<Trouble>,
    pub alarms: Vec<AlarmView>,
    /// The certificates behind any `certificate-expiring` alarm.
    pub expiring: BTreeSet<String>,
    /// The pairs behind any `quota` alarm.
    pub full_quotas: Vec<FullQuota>,
    pub refused: RefusedPairs,
    /// The applications that a recovery has moved.
    #[serde(skip)]
    pub recovered: BTreeSet<String>,
    /// In the order of their numbers.
    pub nodes: Vec<NodeView>,
    pub links: Vec<LinkView>,
    /// There can be tens of thousands, so they are served apart.
    #[serde(skip)]
    pub routes: Vec<Route>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Totals {
    /// The nominal rate of the links that work.
    pub capacity_kbps: f64,
    /// Link key taken from the devices. Nodes take less than capacity when their reserves are full.
    pub supply_kbps: f64,
    /// Link key spent on relaying, every hop counted.
    pub spent_kbps: f64,
    /// Key that applications ask for.
    pub demand_kbps: f64,
    /// Key that they get.
    pub issued_kbps: f64,
    pub issued_per_s: f64,
    pub single_path_per_s: f64,
    pub refused_per_s: BTreeMap<Refusal, f64>,
    pub enc_wait_ms: Option<Waits>,
    pub dec_wait_ms: Option<Waits>,
    /// These are the previous reading's, since a change of role spoilt this one.
    pub is_stale: bool,
}

/// Time spent inside a node, estimated from its histogram. The highest bound stands for any more.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Waits {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeState {
    Ready,
    Drained,
    /// It refuses most calls, for want of CPU or a quicker disk.
    Overloaded,
    CatchingUp,
    Unreachable,
    Retired,
    /// It is in a city that is not being watched.
    Elsewhere,
}

impl NodeState {
    /// None of its machines serves, whether or not one answers.
    pub fn is_down(self) -> bool {
        matches!(self, Self::Unreachable | Self::CatchingUp)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeView {
    pub name: String,
    pub at_km: [f64; 2],
    /// The node that its city is named by.
    pub city: NodeId,
    pub state: NodeState,
    /// How many are enrolled there, if that is known.
    pub applications: Option<usize>,
    /// Once it has been recovered, how many of them are known to be served at their recovery nodes.
    #[serde(skip)]
    pub(crate) recovered: Option<usize>,
    /// A neighbour can relay to it, so it runs even if it is unreachable from here.
    pub is_heard: bool,
    /// It serves applications, and has links, but none is usable.
    pub is_cut_off: bool,
    /// Why it is unreachable.
    pub error: Option<String>,
    pub version: Option<String>,
    pub issued_per_s: f64,
    pub refused_per_s: f64,
    /// Of the calls that it has served in the last ten seconds.
    pub wait_ms: Option<Waits>,
    /// `None` if it has given no timings.
    #[serde(skip)]
    pub(crate) fitness: Option<Check>,
    pub stock_bytes: u64,
    pub uncollected_keys: u64,
    pub frozen_bytes: u64,
    pub silent_witnesses: Vec<NodeId>,
    #[serde(skip)]
    pub(crate) doubted_tokens: Vec<NodeId>,
    /// The first and the second, if it has a standby.
    pub machines: Vec<MachineView>,
    /// Whether it would carry on without either machine. `None` if it has only one.
    pub covered: Option<bool>,
}

#[derive(Clone, Debug, Serialize)]
pub struct MachineView {
    pub name: String,
    /// `None` if it is unreachable, and then `error` says why.
    pub role: Option<Role>,
    pub error: Option<String>,
    pub version: Option<String>,
    pub takeovers: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct AlarmView {
    pub kind: AlarmKind,
    /// A node, or a link's two ends.
    pub about: Vec<String>,
    pub raised_by: Vec<String>,
}

impl Overview {
    /// `by_node` has an entry for each node of the map, with its first machine's readings and its second's.
    pub(crate) fn new(
        map: &NetworkMap,
        cities: &Cities,
        source: &impl Source,
        by_node: &[[Readings; 2]],
        far: &FarPairs,
        earlier: Option<&Self>,
    ) -> Result<Self> {
        let (readings, applications) = (by_node.as_flattened(), source.applications());
        let applications = applications.as_deref();
        let ids = map.ids()?;
        let mut raised = BTreeMap::<_, Vec<String>>::new();
        for report in readings.iter().filter_map(Readings::latest) {
            for alarm in &report.status.alarms {
                raised.entry(*alarm).or_default().push(report.name.clone());
            }
        }

        let mut link_alarms = HashMap::<_, Vec<_>>::new();
        let name =
            |id: NodeId| map.nodes.get(id.index()).map_or(format!("#{}", id.0), |node| node.name.clone());
        let mut alarms = Vec::new();
        for (alarm, raised_by) in raised {
            let about = match alarm.about {
                AlarmSubject::Node(node) => vec![name(node)],
                AlarmSubject::Link(ends) => {
                    link_alarms.entry([ends.leader, ends.follower]).or_default().push(alarm.kind);
                    vec![name(ends.leader), name(ends.follower)]
                }
            };
            alarms.push(AlarmView { kind: alarm.kind, about, raised_by });
        }

        let earlier_links =
            HashMap::<_, _>::from_iter(earlier.iter().flat_map(|it| &it.links).map(|it| (it.ids, it)));
        let link = |link: &MapLink| {
            let id =
                |name| ids.get(name).copied().with_context(|| format!("a link names unknown node {name:?}"));
            let mut ends = [id(&link.ends[0])?, id(&link.ends[1])?];
            ends.sort();
            let alarms = link_alarms.get(&ends).cloned().unwrap_or_default();
            Ok(LinkView::new(link, ends, alarms, earlier_links.get(&ends).copied(), |node| {
                foremost(&by_node[node.index()]).window()
            }))
        };
        let mut links: Vec<_> = map.links.iter().map(link).collect::<Result<_>>()?;
        links.retain(|link| link.ids.iter().any(|end| cities.is_watched(*end)));
        let mut enrolled = HashMap::<&str, usize>::new();
        applications.into_iter().flatten().for_each(|app| *enrolled.entry(&app.node).or_default() += 1);
        let node = |((node, readings), id): ((&MapNode, _), u16)| NodeView {
            applications: applications.map(|_| enrolled.get(&*node.name).copied().unwrap_or(0)),
            ..NodeView::new(node, NodeId(id), cities, readings)
        };
        let mut nodes: Vec<_> = map.nodes.iter().zip(by_node).zip(0..).map(node).collect();
        for link in readings.iter().filter_map(Readings::latest).flat_map(|report| &report.status.links) {
            nodes.get_mut(link.peer.index()).into_iter().for_each(|peer| peer.is_heard |= link.usable);
        }
        let ending_here = far.refused().filter(|group| group.nodes.iter().any(|end| cities.is_watched(*end)));
        let mut refused = routes::refused(readings, ending_here);
        let earlier_routes = earlier.map_or(&[][..], |earlier| &earlier.routes);
        let mut routes = routes::routes(
            readings.iter().filter_map(Readings::latest),
            far,
            earlier_routes,
            &nodes,
            &mut refused,
        );
        let forecasts = supply::weigh(&mut nodes, &mut links, &routes);
        let recoveries = readings.iter().filter_map(Readings::latest).flat_map(|it| &it.status.recoveries);
        let recovered = recovered::count(&mut nodes, applications.unwrap_or_default(), recoveries);
        let is_vacated = |id: NodeId| nodes.get(id.index()).is_some_and(NodeView::is_vacated);
        routes.retain(|route| !is_vacated(route.from) && !is_vacated(route.to));
        let mut slow = time_sites(map, readings, &mut nodes);
        // A site that is short of key waits for it too, which is no second trouble.
        let short = refused.groups.iter().filter(|it| it.reason == Refusal::Shortage);
        let short = BTreeSet::from_iter(short.map(|it| name(it.nodes[0])));
        slow.retain(|it| it.cause.is_of_a_part() || !short.contains(&it.site));
        let mut warnings = Vec::from_iter(slow_warning(&slow));
        warnings.extend(forecasts.iter().filter_map(Forecast::warning));
        warnings.extend(stale_bundles(readings));
        warnings.extend(fetching_entries(readings));
        warnings.extend(unrecoverable(readings));
        warnings.extend(supply::discards(&links));
        warnings.extend(far.warning());
        warnings.extend(readings.iter().filter_map(Readings::latest).flat_map(gateway_warnings));
        // What a machine did in its last second as the active one is never reported, which is no loss of service.
        let has_taken_over = |(node, both): (&NodeView, &[Readings; 2])| {
            node.covered.is_some() && node.state != NodeState::Unreachable && foremost(both).is_first()
        };
        let totals = match earlier.filter(|_| nodes.iter().zip(by_node).any(has_taken_over)) {
            Some(earlier) if !earlier.totals.is_stale => Totals { is_stale: true, ..earlier.totals.clone() },
            _ => Totals::new(&links, routes.iter().filter(|route| cities.is_watched(route.from)), readings),
        };
        let expiring =
            readings.iter().filter_map(Readings::latest).flat_map(|report| report.expiring.clone()).collect();
        let statuses = readings.iter().filter_map(Readings::latest).map(|report| &report.status);
        let full_quotas = statuses.flat_map(|status| status.full_quotas.clone()).collect();
        Ok(Self {
            name: map.name.clone(),
            going_without: GoingWithout::new(&nodes, &refused),
            troubles: advice::troubles(&nodes, &alarms, &source.directory()),
            warnings,
            slow,
            forecasts,
            full_quotas,
            refused,
            recovered,
            expiring,
            simulated: source.is_simulated(),
            totals,
            alarms,
            nodes,
            links,
            routes,
        })
    }

    /// Every node in service answers and can issue keys, none has lost its cover, no pair is going
    /// without, and there is no alarm.
    pub fn is_healthy(&self) -> bool {
        self.troubles.is_empty() && self.going_without.wants.is_empty()
    }
}

/// Gives each node its waits, and returns why those that are slow are.
fn time_sites(map: &NetworkMap, readings: &[Readings], nodes: &mut [NodeView]) -> Vec<Finding> {
    let reports = readings.iter().filter_map(Readings::latest);
    let all = Measured::from_iter(reports.filter_map(|it| Some((&*it.name, it.timings.as_ref()?))));
    let mut slow = Vec::new();
    for (node, view) in map.nodes.iter().zip(nodes) {
        let site = Site::new(&node.name, node.sides().map(|side| node.machine_name(side)), &all);
        let mut served = site.served(false);
        served += &site.served(true);
        view.wait_ms = Waits::of(&served.counts);
        view.fitness = (!site.machines.is_empty()).then(|| site.fitness());
        slow.extend(site.diagnose());
    }
    slow
}

fn slow_warning(slow: &[Finding]) -> Option<String> {
    let mut sites = Vec::from_iter(slow.iter().map(|it| it.site.clone()));
    sites.dedup();
    Some(match &sites[..] {
        [] => return None,
        [site] => format!("{site} is slow: {}", slow[0].summary()),
        _ => format!("{} are slow", first_few(&sites, MAX_NAMED)),
    })
}

fn stale_bundles(readings: &[Readings]) -> Option<String> {
    let stale = readings.iter().filter_map(Readings::latest).filter(|it| it.has_stale_bundle);
    let names = Some(Vec::from_iter(stale.map(|it| it.name.clone()))).filter(|all| !all.is_empty())?;
    Some(format!(
        "The read-only bundle of {} has an earlier certificate, which a new disk would go back to: install or apply it again",
        first_few(&names, MAX_NAMED)
    ))
}

fn fetching_entries(readings: &[Readings]) -> Option<String> {
    let all = readings.iter().filter_map(Readings::latest).filter(|it| it.is_fetching_entries);
    let names = Some(Vec::from_iter(all.map(|it| it.name.clone()))).filter(|all| !all.is_empty())?;
    Some(format!(
        "Some audit entries are on one disk until {} has fetched them: replace no other disk or machine meanwhile",
        first_few(&names, MAX_NAMED)
    ))
}

fn unrecoverable(readings: &[Readings]) -> Option<String> {
    let all = readings.iter().filter_map(Readings::latest).filter(|it| it.is_unrecoverable);
    let names = Some(Vec::from_iter(all.map(|it| it.name.clone()))).filter(|all| !all.is_empty())?;
    Some(format!(
        "No recovery node can stand in for {}, with under two witnesses: list more in the directory's node.toml, and run `sync`",
        first_few(&names, MAX_NAMED)
    ))
}

fn gateway_warnings(report: &keybraid_config::admin_api::StatusReport) -> impl Iterator<Item = String> {
    let (name, gateway) = (&report.name, &report.gateway);
    let failing = gateway.is_failing.iter().filter(|(_, is_failing)| **is_failing);
    let lacks = (gateway.pairs_catching_up > 0).then(|| {
        format!("{name} has yet to copy other operators' keys from every machine that has had them")
    });
    let owing = gateway
        .peers_owing
        .iter()
        .map(move |peer| format!("the gateway {peer:?} has yet to tell {name} that it has voided some keys"));
    failing
        .map(move |(peer, _)| {
            format!("{name}'s last call to the gateway {peer:?} failed, or its gateway.toml lacks that peer")
        })
        .chain(lacks)
        .chain(owing)
        .chain(
            gateway.is_book_unread.then(|| format!("{name} cannot read crossings.db, so voids may be owed")),
        )
}

/// The readings that speak for a node: its active machine's, or else those of one that answers.
fn foremost([first, second]: &[Readings; 2]) -> &Readings {
    let rank =
        |readings: &Readings| readings.latest().map(|report| report.status.machine.role == Role::Active);
    if rank(second) > rank(first) { second } else { first }
}

impl NodeView {
    /// Only the way to it from here has failed.
    pub(crate) fn is_out_of_sight(&self) -> bool {
        self.state == NodeState::Unreachable && self.is_heard
    }

    fn new(node: &MapNode, id: NodeId, cities: &Cities, both: &[Readings; 2]) -> Self {
        let (readings, is_paired) =
            (foremost(both), node.standby.is_some() && !node.retired && cities.is_watched(id));
        let machine = |(side, readings): (_, &Readings)| MachineView {
            name: node.machine_name(side),
            role: readings.latest().map(|report| report.status.machine.role),
            error: readings.error.clone(),
            version: readings.latest().map(|report| report.version.clone()),
            takeovers: readings.latest().map_or(0, |report| report.status.machine.takeovers),
        };
        let status = readings.latest().map(|report| &report.status);
        let rate = |counter: fn(&StatusReport) -> u64| {
            both.iter().filter_map(Readings::window).fold(0.0, |sum, span| sum + span.rate(counter))
        };
        // Only a machine itself knows that it is copying the trail, or awaits an edition.
        let is_covered = both.iter().filter_map(Readings::latest).all(|it| it.status.machine.covered);
        let stocks = status.into_iter().flat_map(|status| &status.stocks);
        Self {
            name: node.name.clone(),
            at_km: node.at_km,
            city: cities.of(id),
            state: match status {
                _ if !cities.is_watched(id) => NodeState::Elsewhere,
                _ if node.retired => NodeState::Retired,
                None => NodeState::Unreachable,
                Some(status) if !status.ready => NodeState::CatchingUp,
                _ if readings.latest().is_some_and(|it| it.refused.is_overloaded) => NodeState::Overloaded,
                Some(_) if node.drained => NodeState::Drained,
                Some(_) => NodeState::Ready,
            },
            applications: None,
            recovered: None,
            is_heard: false,
            is_cut_off: false,
            error: readings.error.clone(),
            version: readings.latest().map(|report| report.version.clone()),
            issued_per_s: rate(|report| report.status.counters.keys_issued),
            refused_per_s: rate(|report| report.status.counters.refusals.values().sum()),
            wait_ms: None,
            fitness: None,
            stock_bytes: stocks.map(|stock| stock.reserve_bytes + stock.working_bytes).sum(),
            frozen_bytes: status.map_or(0, |status| status.frozen_bytes),
            silent_witnesses: status.map_or(Vec::new(), |status| status.silent_witnesses.clone()),
            doubted_tokens: status.map_or(Vec::new(), |status| status.doubted_tokens.clone()),
            machines: node.sides().zip(both).filter(|_| is_paired).map(machine).collect(),
            covered: is_paired.then_some(status.is_some() && is_covered),
            uncollected_keys: status.map_or(0, |status| status.waiting_keys()),
        }
    }
}

impl Totals {
    fn new<'a>(links: &[LinkView], routes: impl Iterator<Item = &'a Route>, readings: &[Readings]) -> Self {
        let working = links.iter().filter(|link| link.usable && link.alarms.is_empty());
        let windows = readings.iter().filter_map(Readings::window);
        let mut totals = Self {
            enc_wait_ms: Waits::new(windows.clone(), |report| &report.enc_waits),
            dec_wait_ms: Waits::new(windows, |report| &report.dec_waits),
            ..Self::default()
        };
        working.for_each(|link| totals.capacity_kbps += link.nominal_kbps);
        routes.for_each(|route| totals.demand_kbps += route.demand_kbps);
        for link in links {
            totals.supply_kbps += link.supply_kbps;
            totals.spent_kbps += link.spent_kbps;
        }
        for span in readings.iter().filter_map(Readings::window) {
            totals.issued_kbps += kbps(span.rate(|report| report.issued_bytes));
        }
        for span in readings.iter().filter_map(Readings::last_step) {
            totals.issued_per_s += span.rate(|report| report.status.counters.keys_issued);
            totals.single_path_per_s += span.rate(|report| report.status.counters.single_path_keys);
            for reason in span.new.status.counters.refusals.keys() {
                *totals.refused_per_s.entry(*reason).or_default() +=
                    span.rate(|report| report.status.counters.refusals.get(reason).copied().unwrap_or(0));
            }
        }
        totals
    }
}

impl Waits {
    fn new<'a>(spans: impl Iterator<Item = Span<'a>>, of: fn(&StatusReport) -> &Histogram) -> Option<Self> {
        let mut counts = Counts::default();
        for Span { old, new } in spans {
            for (bucket, count) in counts.iter_mut().enumerate() {
                *count += of(new).counts[bucket].saturating_sub(of(old).counts[bucket]);
            }
        }
        Self::of(&counts)
    }

    fn of(counts: &Counts) -> Option<Self> {
        let quantile = |share| quantile_ms(counts, share);
        Some(Self { p50: quantile(0.5)?, p99: quantile(0.99)?, p999: quantile(0.999)? })
    }
}
