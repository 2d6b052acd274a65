//! One scenario's run, from an empty folder to its report.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use keybraid_check::{Options, Rekey, RekeyCounts, Violation, ViolationKind};
use keybraid_cluster::{LoadKit, Operator};
use keybraid_core::{MachineId, NodeId, NodeStatus};
use keybraid_model::Scenario;
use tokio::time::Instant;

use crate::clock::Clock;
use crate::faults::Injector;
use crate::journal::{Journal, Stamp};
use crate::link_record::LinkRecord;
use crate::load::{COLLECTION_PATIENCE_S, Generator};
use crate::proxy::Order;
use crate::recorder::{RECORD_PERIOD_S, Recorder};
use crate::resources::Machine;
use crate::rig::Rig;
use crate::{Conduct, DrillReport, Rehearsal, Resources};

const SAMPLE_PERIOD_S: f64 = 1.0;
/// Memory and disk are noted less often, since that lists every node's files.
const SIZES_PERIOD_S: f64 = 10.0;
/// Between the last connection and time 0, for the pairs' tasks to start.
pub(crate) const SETTLE: Duration = Duration::from_millis(250);
/// A fault that is later than this gets a note.
const FAULT_TOLERANCE_S: f64 = 0.2;

#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// The `keybraid` binary.
    pub program: PathBuf,
    /// An empty folder for the cluster, which is then kept.
    pub dir: Option<PathBuf>,
    pub history: Option<PathBuf>,
    /// Puts the proxy between the nodes. Partitions, lines, corruption and the checks of pad all need it.
    pub proxy: bool,
    pub conduct: Conduct,
    /// Lowers the load to what a [`Rehearsal`] finds that this machine can carry.
    pub rehearses: bool,
    /// Machines, by name, that run on these cores only.
    pub pins: Vec<(String, Vec<usize>)>,
}

/// Dropping it kills the cluster.
pub struct Drill {
    scenario: Scenario,
    clock: Clock,
    generator: Generator,
    injector: Injector,
    journal: Journal,
    link_record: LinkRecord,
    recorder: Recorder,
    ready_s: f64,
    next_sample_s: f64,
    machine: Option<Machine>,
    resources: Option<Resources>,
    pub rehearsal: Option<Rehearsal>,
    rig: Rig,
}

impl Drill {
    /// Starts the cluster, and returns during the head start, once every application has connected.
    pub async fn start(mut scenario: Scenario, settings: Settings) -> Result<Self> {
        let options = Options { wire: settings.proxy, solve: true };
        let mut recorder = Recorder::new(&scenario, options, settings.history.as_deref())?;
        let (journal, began) = (Journal::default(), Instant::now());
        let mut rig = Rig::start(&scenario, &settings, &journal).await?;
        let ready_s = began.elapsed().as_secs_f64();

        Injector::lay_standing_lines(&scenario, &mut rig).await?;
        rig.start_links().await?;
        let planned_zero = Instant::now() + Duration::from_secs_f64(scenario.head_start_s);
        let kit = LoadKit::read(&rig.cluster.layout().load_kit())?;
        let mut generator =
            Generator::new(&scenario.network, &scenario.pairs(), &kit, settings.conduct, journal.clone())?;
        let troubles = generator.connect().await?;
        let mut rehearsal = None;
        if settings.rehearses {
            let held =
                rehearsal.insert(Rehearsal::hold(&scenario, &mut generator, &journal, planned_zero).await?);
            scenario = scenario.with_load(held.load)?;
            generator.reschedule(&scenario.pairs());
            recorder = Recorder::new(&scenario, options, settings.history.as_deref())?;
            for Violation { kind, detail, .. } in &held.violations {
                recorder.checker.violation(0.0, *kind, format!("in the rehearsal, {detail}"));
            }
        }
        for node in scenario.network.node_ids() {
            recorder.checker.masks(node, &rig.masks(node)?);
        }
        if rig.folder.is_in_memory() {
            recorder
                .checker
                .note("The nodes' data was on tmpfs, so syncs cost nothing. Set TMPDIR to a disk.");
        }
        troubles.into_iter().for_each(|trouble| recorder.checker.note(trouble));
        let clock = Clock::starting_at(planned_zero.max(Instant::now() + SETTLE));
        if clock.time_of(planned_zero) < -2.0 * SETTLE.as_secs_f64() {
            let longer_s = -clock.time_of(planned_zero);
            recorder
                .checker
                .note(format!("Getting the applications ready made the head start {longer_s:.1} s longer."));
        }
        generator.start(clock, scenario.duration_s);

        let (injector, link_record) =
            (Injector::new(&scenario), LinkRecord::open(&rig.link_record(), &scenario.network)?);
        let (next_sample_s, machine, resources) = (0.0, None, None);
        Ok(Self {
            scenario,
            clock,
            generator,
            injector,
            journal,
            link_record,
            recorder,
            ready_s,
            next_sample_s,
            machine,
            resources,
            rehearsal,
            rig,
        })
    }

    pub fn now_s(&self) -> f64 {
        self.clock.now_s()
    }

    pub fn counts(&self) -> &RekeyCounts {
        self.recorder.checker.counts()
    }

    /// What each node last said of itself.
    pub fn statuses(&self) -> &BTreeMap<NodeId, NodeStatus> {
        &self.recorder.statuses
    }

    pub fn last_served(&self) -> Option<Rekey> {
        self.recorder.last_served
    }

    pub fn operator(&self) -> &Operator {
        &self.rig.operator
    }

    /// Kills a node's active machine for good, outside the scenario. Returns which that was.
    pub async fn kill_active(&mut self, node: NodeId) -> Result<MachineId> {
        let machine = self.rig.active(node).await;
        self.rig.kill(machine).map(|()| machine)
    }

    pub fn dir(&self) -> &Path {
        self.rig.folder.path()
    }

    /// Injects faults and feeds the checker until this time. The load runs whether or not this is called.
    pub async fn run_until(&mut self, until_s: f64) -> Result<()> {
        loop {
            let next_s = (self.now_s() + RECORD_PERIOD_S).min(self.injector.next_s()).min(self.next_sample_s);
            self.clock.reach(next_s.min(until_s)).await;
            self.inject().await?;
            self.measure()?;
            self.record().await?;
            if self.now_s() >= until_s {
                return Ok(());
            }
        }
    }

    async fn inject(&mut self) -> Result<()> {
        while let due_s = self.injector.next_s()
            && due_s <= self.now_s()
        {
            let began_s = self.now_s();
            if let Some(node) = self.injector.step(&self.scenario, &mut self.rig).await? {
                self.recorder.restarted(node, &self.scenario.network.node(node).name, began_s);
            }
            if let late_s @ FAULT_TOLERANCE_S.. = self.now_s() - due_s {
                self.recorder
                    .checker
                    .note(format!("A fault's step at {due_s} s was taken {late_s:.1} s late."));
            }
        }
        Ok(())
    }

    fn measure(&mut self) -> Result<()> {
        let (now_s, end_s) = (self.now_s(), self.scenario.duration_s);
        if now_s >= self.next_sample_s {
            self.rig.sample_cpu(now_s);
            if self.next_sample_s % SIZES_PERIOD_S == 0.0 || now_s >= end_s {
                self.rig.sample_sizes(now_s);
            }
            self.next_sample_s = (self.next_sample_s + SAMPLE_PERIOD_S).min(end_s);
            let machine = self.machine.take().map_or_else(|| Machine::watch(self.rig.folder.path()), Ok)?;
            if now_s < end_s {
                self.machine = Some(machine);
            } else {
                self.resources = Some(self.rig.meter.finish(self.ready_s, machine)?);
                self.next_sample_s = f64::INFINITY;
            }
        }
        Ok(())
    }

    async fn record(&mut self) -> Result<()> {
        // In this order, the checker has every packet from before these events, and every device key that those name.
        let until = Stamp::now();
        if let Some(proxy) = &mut self.rig.proxy {
            proxy.order(Order::Report).await?;
        }
        let events = self.journal.take_until(until);
        self.link_record.catch_up(self.clock, &mut self.recorder.checker)?;
        self.recorder.record(self.clock, events);
        for ended in self.rig.cluster.newly_ended() {
            self.recorder.checker.violation(self.clock.now_s(), ViolationKind::Driver, ended);
        }
        Ok(())
    }

    /// Runs what is left, gives slaves time to collect their last keys, and stops the cluster.
    pub async fn finish(mut self) -> Result<DrillReport> {
        let end_s = self.scenario.duration_s;
        self.run_until(end_s).await?;
        while !self.generator.is_idle() && self.now_s() < end_s + COLLECTION_PATIENCE_S {
            self.run_until(self.now_s() + RECORD_PERIOD_S).await?;
        }
        for simulator in self.rig.operator.simulators() {
            // This brings its record up to date.
            simulator.report().await?;
        }
        self.record().await?;
        let (now_s, threads, calls) = (self.now_s(), self.generator.threads(), self.generator.calls());
        drop(self.generator);
        self.rig.cluster.stop()?;
        self.recorder.finish(now_s, threads, calls, self.resources)
    }
}
