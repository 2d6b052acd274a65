//! Polls the nodes, but only when asked for an overview.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, anyhow};
use futures_util::future::join_all;
use keybraid_config::{MapNode, NetworkMap};
use keybraid_core::{MachineId, NodeId, Side};
use keybraid_history::{HOUR, Millis, Span};
use keybraid_model::LinkFault;
use keybraid_report::Report;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::readings::Readings;
use crate::{Overview, Source, Totals, gather};

/// However many people watch, nodes are asked no more often than this.
const MIN_INTERVAL: Duration = Duration::from_millis(800);
/// Older readings say nothing about the present rates.
const MAX_INTERVAL: Duration = Duration::from_secs(10);
const NODE_TIMEOUT: Duration = Duration::from_secs(2);
/// As much as the page's charts show.
const CHARTED: Duration = Duration::from_secs(120);
/// Each machine adds up every hour that is asked for, so it is as long again for each 50.
const MIN_HISTORY_INTERVAL: Duration = Duration::from_secs(4);

pub struct Watcher<S> {
    pub(crate) source: S,
    state: Mutex<State>,
    setting_fault: Mutex<()>,
    /// With the number of hours that it covers.
    report: Mutex<Option<(Instant, u16, Arc<Report>)>>,
}

#[derive(Default)]
struct State {
    readings: Vec<[Readings; 2]>,
    latest: Option<(Instant, Arc<Overview>)>,
    samples: VecDeque<(Instant, Totals)>,
}

impl<S: Source> Watcher<S> {
    pub fn new(source: S) -> Self {
        Self { source, state: Mutex::default(), setting_fault: Mutex::default(), report: Mutex::default() }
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
                state.readings.clear();
                self.poll(&mut state.readings).await?;
                sleep(MIN_INTERVAL).await;
            }
        }
        let earlier = state.latest.as_ref().map(|(_, overview)| overview.clone());
        let overview = Arc::new(self.update(&mut state.readings, earlier.as_deref()).await?);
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
        let report =
            gather(&self.source.map()?, period, |machine| self.source.history(machine, period)).await;
        Ok(latest.insert((Instant::now(), hours, report.into())).2.clone())
    }

    /// One overview, with its rates taken over `period`.
    pub async fn measure(&self, period: Duration) -> Result<Overview> {
        let mut readings = Vec::new();
        self.poll(&mut readings).await?;
        sleep(period).await;
        self.update(&mut readings, None).await
    }

    async fn update(
        &self,
        readings: &mut Vec<[Readings; 2]>,
        earlier: Option<&Overview>,
    ) -> Result<Overview> {
        let map = self.poll(readings).await?;
        Overview::new(&map, &self.source, readings, earlier)
    }

    async fn poll(&self, readings: &mut Vec<[Readings; 2]>) -> Result<NetworkMap> {
        let map = self.source.map()?;
        readings.resize_with(map.nodes.len(), Default::default);
        let reads = map.nodes.iter().zip(0..).zip(readings).flat_map(|((node, id), both)| {
            let machines = [Side::First, Side::Second].map(|side| MachineId { node: NodeId(id), side });
            machines.into_iter().zip(both).map(move |(machine, readings)| self.read(machine, node, readings))
        });
        join_all(reads).await;
        Ok(map)
    }

    async fn read(&self, id: MachineId, node: &MapNode, readings: &mut Readings) {
        let Some(url) = node.url_of(id.side).filter(|_| !node.retired) else {
            return *readings = Readings::default();
        };
        let report = timeout(NODE_TIMEOUT, self.source.status(id)).await;
        readings.add(report.unwrap_or_else(|_| Err(anyhow!("no answer from {url} within {NODE_TIMEOUT:?}"))));
    }
}
