//! Polls the nodes, but only when asked for an overview.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, anyhow};
use futures_util::future::{join, join_all};
use keybraid_config::NetworkMap;
use keybraid_config::admin_api::StatusReport;
use keybraid_core::{MachineId, NodeId, Side};
use keybraid_history::timings::{Check, Question};
use keybraid_history::{HOUR, Millis, Name, Span};
use keybraid_model::LinkFault;
use keybraid_report::Report;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::cities::Cities;
use crate::diagnosis::{Measured, Site};
use crate::far::FarPairs;
use crate::readings::Readings;
use crate::{NodeState, Overview, PairSource, Source, Totals, Upgrade, gather};

/// However many people watch, nodes are asked no more often than this.
const MIN_INTERVAL: Duration = Duration::from_millis(800);
/// Older readings say nothing about the present rates.
const MAX_INTERVAL: Duration = Duration::from_secs(10);
const NODE_TIMEOUT: Duration = Duration::from_secs(2);
/// As much as the page's charts show.
pub(crate) const CHARTED: Duration = Duration::from_secs(120);
/// Each machine adds up every hour that is asked for, so it is as long again for each 50.
const MIN_HISTORY_INTERVAL: Duration = Duration::from_secs(4);
/// It takes a measurement of the whole network, and a plan.
const MIN_UPGRADE_INTERVAL: Duration = Duration::from_secs(20);
/// A status has too few seconds to show stalls that are seconds apart.
const STALLS_SINCE_MS: Millis = 60_000;
/// A machine's first turns are long, and say nothing of its host.
const STARTING_MS: Millis = 5_000;

pub struct Watcher<S> {
    pub(crate) source: Arc<S>,
    /// A node of the one city that it asks, unless it asks them all.
    around: Option<NodeId>,
    state: Mutex<State>,
    setting_fault: Mutex<()>,
    /// With the number of hours that it covers.
    report: Mutex<Option<(Instant, u16, Arc<Report>)>>,
    upgrade: Mutex<Option<(Instant, Option<Upgrade>)>>,
}

#[derive(Default)]
struct Polled {
    readings: Vec<[Readings; 2]>,
    far: FarPairs,
}

#[derive(Default)]
struct State {
    polled: Polled,
    latest: Option<(Instant, Arc<Overview>)>,
    samples: VecDeque<(Instant, Totals)>,
}

impl<S: PairSource> Watcher<S> {
    /// Whether each site can keep the 200 ms.
    pub async fn checks(&self) -> Result<Vec<Check>> {
        let (overview, map) = (self.measure(Duration::from_secs(1)).await?, self.source.map()?);
        let now = UNIX_EPOCH.elapsed()?.as_millis() as Millis;
        let from = now.saturating_sub(STALLS_SINCE_MS);
        // The overview names a machine that does not answer.
        let since = async |id, from| {
            // Its clock may be ahead.
            let question = Question { period: Span { from, until: Millis::MAX }, pair: None };
            timeout(NODE_TIMEOUT, self.source.timings(id, &question)).await.ok()?.ok()
        };
        let ask = async |id| {
            let timings = since(id, from).await?;
            let began = timings.span?.from;
            let timings = if began > from { since(id, began + STARTING_MS).await? } else { timings };
            Some((map.machine_name(id), timings))
        };
        let answers = join_all(map.machines().map(ask)).await;
        let all = Measured::from_iter(answers.iter().flatten().map(|(name, timings)| (&**name, timings)));
        let mut stalls = Vec::new();
        for (node, view) in map.nodes.iter().zip(&overview.nodes) {
            if view.state != NodeState::Retired && view.applications != Some(0) {
                stalls.extend(
                    Site::new(&node.name, node.sides().map(|it| node.machine_name(it)), &all).stalls(),
                );
            }
        }
        // A machine may be the recorder of several sites.
        stalls.sort_by(|a, b| a.found.cmp(&b.found).then(b.verdict.cmp(&a.verdict)));
        stalls.dedup_by(|a, b| a.found == b.found);
        Ok([overview.checks(), stalls].concat())
    }
}

impl<S: Source> Watcher<S> {
    pub fn new(source: S) -> Self {
        Self::around(source.into(), None)
    }

    pub(crate) fn around(source: Arc<S>, around: Option<NodeId>) -> Self {
        let (state, setting_fault, report, upgrade) = Default::default();
        Self { source, around, state, setting_fault, report, upgrade }
    }

    fn map(&self) -> Result<(NetworkMap, Cities)> {
        let map = self.source.map()?;
        let cities = Cities::new(&map, self.around)?;
        Ok((map, cities))
    }

    /// Returns whether anything changed. A link's faults multiply, so none is given to it twice.
    pub(crate) async fn set_fault(&self, ends: &[String; 2], fault: Option<LinkFault>) -> Result<bool> {
        let _alone = self.setting_fault.lock().await;
        let faults = self.source.faults(ends).await?;
        let changes =
            fault.map_or(!faults.is_empty(), |new| faults.iter().all(|old| old.name() != new.name()));
        if changes {
            self.source.set_fault(ends, fault).await?;
        }
        Ok(changes)
    }

    /// The first call, and the first after a pause, takes a second: rates need two readings.
    pub async fn overview(&self) -> Result<Arc<Overview>> {
        let mut state = self.state.lock().await;
        match &state.latest {
            Some((at, overview)) if at.elapsed() < MIN_INTERVAL => return Ok(overview.clone()),
            Some((at, _)) if at.elapsed() < MAX_INTERVAL => {}
            _ => {
                state.polled = Polled::default();
                self.poll(&mut state.polled).await?;
                sleep(MIN_INTERVAL).await;
            }
        }
        let earlier = state.latest.as_ref().map(|(_, overview)| overview.clone());
        let overview = Arc::new(self.update(&mut state.polled, earlier.as_deref()).await?);
        state.latest = Some((Instant::now(), overview.clone()));
        state.samples.retain(|(at, _)| at.elapsed() < CHARTED);
        state.samples.push_back((Instant::now(), overview.totals.clone()));
        Ok(overview)
    }

    /// The recent overviews' totals, each with its age in milliseconds.
    pub(crate) async fn samples(&self) -> Vec<(u128, Totals)> {
        self.state
            .lock()
            .await
            .samples
            .iter()
            .map(|(at, it)| (at.elapsed().as_millis(), it.clone()))
            .collect()
    }

    pub(crate) async fn report(&self, hours: u16) -> Result<Arc<Report>> {
        let mut latest = self.report.lock().await;
        latest.take_if(|(at, covered, _)| {
            *covered != hours || at.elapsed() > MIN_HISTORY_INTERVAL * (1 + u32::from(hours) / 50)
        });
        if let Some((.., report)) = &*latest {
            return Ok(report.clone());
        }
        let until = UNIX_EPOCH.elapsed()?.as_millis() as Millis;
        let period = Span { from: until.saturating_sub(Millis::from(hours) * HOUR), until };
        let (map, cities) = self.map()?;
        let machines = Vec::from_iter(map.machines().filter(|machine| cities.is_watched(machine.node)));
        let own = gather(&map, machines, period, |machine| self.source.history(machine, period));
        let (mut report, far) = join(own, self.far_report(&map, &cities, period)).await;
        if let Some(far) = far? {
            report.episodes.extend(far.episodes);
            report.missing.extend(far.missing);
        }
        Ok(latest.insert((Instant::now(), hours, report.into())).2.clone())
    }

    pub(crate) async fn best_upgrade(&self) -> Result<Option<Upgrade>> {
        let mut latest = self.upgrade.lock().await;
        if latest.as_ref().is_none_or(|(at, _)| at.elapsed() > MIN_UPGRADE_INTERVAL) {
            let found = self.source.best_upgrade().await?;
            *latest = Some((Instant::now(), found));
        }
        Ok(latest.as_ref().and_then(|(_, found)| found.clone()))
    }

    /// The refusals of this city's pairs, at the nodes of other cities that now have such a pair.
    async fn far_report(&self, map: &NetworkMap, cities: &Cities, period: Span) -> Result<Option<Report>> {
        if map.machines().all(|machine| cities.is_watched(machine.node)) {
            return Ok(None);
        }
        self.overview().await?;
        let (state, ids) = (self.state.lock().await, map.ids()?);
        let machines =
            Vec::from_iter(map.machines().filter(|machine| state.polled.far.has_pairs(machine.node)));
        drop(state);
        let is_here = |site: &Name| ids.get(&**site).is_some_and(|id| cities.is_watched(*id));
        let ask = |machine: MachineId| async move {
            let mut answer = self.source.history(machine, period).await?;
            for run in answer.runs.values_mut() {
                run.sheet.refusals.retain(|it| it.pair.sites.iter().any(is_here));
                run.sheet.totals.clear();
            }
            Ok(answer)
        };
        Ok(Some(gather(map, machines, period, ask).await))
    }

    /// One overview, with its rates taken over `period`.
    pub async fn measure(&self, period: Duration) -> Result<Overview> {
        let mut polled = Polled::default();
        self.poll(&mut polled).await?;
        sleep(period).await;
        self.update(&mut polled, None).await
    }

    async fn update(&self, polled: &mut Polled, earlier: Option<&Overview>) -> Result<Overview> {
        let (map, cities) = self.poll(polled).await?;
        Overview::new(&map, &cities, &*self.source, &polled.readings, &polled.far, earlier)
    }

    async fn poll(&self, Polled { readings, far }: &mut Polled) -> Result<(NetworkMap, Cities)> {
        let (map, cities) = self.map()?;
        readings.resize_with(map.nodes.len(), Default::default);
        let ask = |machine: MachineId| self.ask(&map, machine);
        let reads = map.nodes.iter().zip(0..).zip(readings).flat_map(|((node, id), both)| {
            let is_asked = !node.retired && cities.is_watched(NodeId(id));
            let machines = [Side::First, Side::Second].map(|side| MachineId { node: NodeId(id), side });
            machines.into_iter().zip(both).map(move |(machine, readings)| {
                read(node.url_of(machine.side).filter(|_| is_asked).map(|_| ask(machine)), readings)
            })
        });
        join(join_all(reads), far.poll(&map, &cities, ask)).await;
        Ok((map, cities))
    }

    async fn ask(&self, map: &NetworkMap, id: MachineId) -> Result<StatusReport> {
        let url = map.nodes[id.node.index()].url_of(id.side).unwrap_or_default();
        let report = timeout(NODE_TIMEOUT, self.source.status(id)).await;
        report.unwrap_or_else(|_| Err(anyhow!("no answer from {url} within {NODE_TIMEOUT:?}")))
    }
}

async fn read(report: Option<impl Future<Output = Result<StatusReport>>>, readings: &mut Readings) {
    match report {
        Some(report) => readings.add(report.await),
        None => *readings = Readings::default(),
    }
}
