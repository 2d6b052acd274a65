//! Takes in everything that a scenario's run shows, and ends with its report.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::Path;

use keybraid_core::masks::Masks;
use keybraid_core::wire::Packet;
use keybraid_core::{Alarm, AlarmSubject, KeyId, LinkEnds, NodeId, NodeStatus};
use keybraid_model::{FileError, Pair, Scenario};
use uuid::Uuid;

use crate::history::HistoryWriter;
use crate::lost_sites::LostSites;
use crate::report::{AlarmReport, FaultReport, Plots, Refusals, WrongPairProbes};
use crate::script::News;
use crate::service::Service;
use crate::supply::Supply;
use crate::{
    Digest, Issued, KeyPaths, Outages, PairLabel, Rekey, RekeyCounts, Report, Safety, Violation,
    ViolationKind,
};

/// That bound takes several times as long to solve.
const MOST_LINKS_FOR_SECOND_LANES: usize = 1000;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Every device key and every packet will be given, from the start of the cluster.
    pub wire: bool,
    /// Solve the bound. Without it nothing is shed, and there is no `bound_share` or `margin`.
    pub solve: bool,
}

/// Feed it a run in causal order: a device key before any packet that names it, and a key's
/// packets before its rekey.
pub struct Checker {
    scenario: Scenario,
    options: Options,
    safety: Safety,
    service: Service,
    lost_sites: LostSites,
    supply: Supply,
    history: Option<HistoryWriter>,
    alarms: Vec<AlarmReport>,
    probes: WrongPairProbes,
    notes: Vec<String>,
}

impl Checker {
    pub fn new(scenario: &Scenario, options: Options) -> Self {
        let names = scenario.network.nodes.iter().map(|node| node.name.clone()).collect();
        let (service, mut safety) = (Service::new(scenario), Safety::new(names, options.wire));
        safety.outages = Outages::of(scenario);
        let (network, topology) = (&scenario.network, scenario.network.topology());
        let is_lone = |id: &NodeId| !network.node(*id).standby && !topology.neighbours(*id).is_empty();
        safety.lone_nodes = network.node_ids().filter(is_lone).collect();
        Self {
            scenario: scenario.clone(),
            options,
            safety,
            supply: Supply::new(scenario, service.step_s()),
            service,
            lost_sites: LostSites::of(scenario),
            history: None,
            alarms: Vec::new(),
            probes: WrongPairProbes::default(),
            notes: Vec::new(),
        }
    }

    /// Writes the rekeys that follow to a CSV file.
    pub fn write_history(&mut self, path: impl AsRef<Path>) -> Result<(), FileError> {
        let file = File::create(&path).map_err(|cause| file_error(path.as_ref(), None, cause))?;
        self.history = Some(HistoryWriter::new(Box::new(file)));
        Ok(())
    }

    /// Takes the rekeys of a CSV file. Each pair's rows must all be in one file.
    pub fn read_history(&mut self, path: impl AsRef<Path>) -> Result<(), FileError> {
        let path = path.as_ref();
        let file = File::open(path).map_err(|cause| file_error(path, None, cause))?;
        let read = crate::read_history(file, |rekey, found| {
            let Some(pair) = self.service.pair(rekey.pair) else {
                return Err(format!("the scenario has no pair {}", rekey.pair));
            };
            let expected @ PairLabel { from, to, priority } = label(&self.scenario, pair);
            if found != expected {
                return Err(format!(
                    "the scenario's pair {} is {from:?} to {to:?}, {priority:?}, not {:?} to {:?}, {:?}",
                    rekey.pair, found.from, found.to, found.priority
                ));
            }
            self.rekey(rekey);
            Ok(())
        });
        self.note("A history does not say which keys took one path, so `single_path` leaves its rows out.");
        read.map_err(|error| file_error(path, Some(error.line as usize), error.cause))
    }

    /// A link's device released good key, the same at both ends, no earlier than `at_s`.
    pub fn link_generated(&mut self, at_s: f64, link: LinkEnds, bytes: u64) {
        self.supply.generate(at_s, link, bytes);
    }

    /// A link's device threw good key away.
    pub fn link_dropped(&mut self, at_s: f64, link: LinkEnds, bytes: u64) {
        self.supply.drop(at_s, link, bytes);
    }

    /// See [`Safety::link_key`].
    pub fn link_key(&mut self, link: LinkEnds, id: Uuid, bytes: &[u8], diverged: bool) {
        self.safety.link_key(link, id, bytes, diverged);
    }

    /// See [`Safety::masks`].
    pub fn masks(&mut self, node: NodeId, masks: &Masks) {
        self.safety.masks(node, masks);
    }

    /// See [`Safety::packet`].
    pub fn packet(&mut self, at_s: f64, from: NodeId, to: NodeId, bytes: &[u8]) {
        self.supply.sample(at_s, &self.safety.wire, &self.service.sites);
        self.safety.packet(at_s, from, to, bytes);
    }

    pub fn decoded(&mut self, at_s: f64, from: NodeId, to: NodeId, packet: &Packet) {
        self.supply.sample(at_s, &self.safety.wire, &self.service.sites);
        self.safety.decoded(at_s, from, to, packet);
    }

    /// What a pair's script has seen.
    pub fn tell(&mut self, news: &News) {
        match *news {
            News::Ended { rekey, .. } => self.rekey(rekey),
            News::Collected(id, digest) => self.collected(id, digest),
            News::Unanswered { node, sent_s, gave_up_s } => self.unanswered(node, sent_s, gave_up_s),
        }
    }

    /// A rekey has ended. Give each pair's in order.
    ///
    /// # Panics
    /// If the scenario has no such pair.
    pub fn rekey(&mut self, rekey: Rekey) {
        self.service.record(&rekey, &self.safety.outages);
        let pair = self.service.pair(rekey.pair).expect("just recorded");
        self.lost_sites.rekey(pair, &rekey);
        if let Some(history) = &mut self.history {
            history.push(rekey, label(&self.scenario, pair));
        }
        let (Some(id), Some(digest)) = (rekey.key_id, rekey.master) else { return };
        let key = Issued {
            at_s: rekey.due_s,
            pair: rekey.pair,
            id,
            digest,
            key_bytes: pair.key_bits / 8,
            ends: self.safety.ends_of(id, (pair.from, pair.to), pair.recovery),
            single_path: rekey.single_path,
            shielded: pair.grade.shielded,
            retry: false,
        };
        match rekey.slave {
            Some(slave_got) => self.safety.exchanged(key, slave_got),
            None => self.safety.issued(key),
        }
    }

    /// The slave got a key after its rekey was given without it.
    pub fn collected(&mut self, id: KeyId, digest: Digest) {
        let Some(&Issued { at_s, pair, .. }) = self.safety.followed(id) else {
            return self.violation(0.0, ViolationKind::Driver, format!("no rekey was waiting for {id}"));
        };
        self.safety.collected(at_s, pair, id, digest);
        self.lost_sites.collected(id);
        if let (Some(history), Some(pair)) = (&mut self.history, self.service.pair(pair)) {
            history.collected(pair.index, id, digest, label(&self.scenario, pair));
        }
    }

    /// A call got no answer. That is a hang unless the node was dead or paused.
    pub fn unanswered(&mut self, node: NodeId, sent_s: f64, gave_up_s: f64) {
        self.safety.unanswered(node, sent_s, gave_up_s);
    }

    /// Another pair's slave asked for a key that was waiting to be collected.
    pub fn wrong_pair(&mut self, at_s: f64, id: KeyId, handed_over: bool) {
        self.probes.asked += 1;
        if handed_over {
            self.probes.handed_over += 1;
            self.violation(at_s, ViolationKind::WrongPair, format!("another pair's slave was given {id}"));
        }
    }

    /// `node` raised an alarm.
    pub fn alarm(&mut self, at_s: f64, node: NodeId, Alarm { kind, about }: Alarm) {
        let log = &self.safety.log;
        let (link, about) = match about {
            AlarmSubject::Link(link) => (Some(log.ends(link)), None),
            AlarmSubject::Node(about) => (None, Some(log.node(about))),
        };
        self.alarms.push(AlarmReport { at_s, kind, link, node: about, raised_by: log.node(node) });
    }

    /// Stands in for the wire in the plot of pool levels and in estimates. It decides no verdict.
    pub fn node_status(&mut self, at_s: f64, node: NodeId, status: &NodeStatus) {
        if !self.options.wire {
            self.supply.node_status(at_s, node, status);
        }
    }

    pub fn violation(&mut self, at_s: f64, kind: ViolationKind, detail: impl Into<String>) {
        self.safety.violation(at_s, kind, detail);
    }

    /// A sentence for the report's reader.
    pub fn note(&mut self, note: impl Into<String>) {
        let note = note.into();
        if !self.notes.contains(&note) {
            self.notes.push(note);
        }
    }

    /// So far. A prompt refusal is neither shed nor missed until the run has ended.
    pub fn counts(&self) -> &RekeyCounts {
        &self.service.counts
    }

    /// How the rekeys so far differ from those that the scenario schedules, if they do.
    pub fn departure_from_schedule(&self) -> Option<String> {
        self.service.departure()
    }

    /// See [`Safety::violations`].
    pub fn violations(&self) -> &[Violation] {
        self.safety.violations()
    }

    /// See [`Safety::sample_key`].
    pub fn sample_key(&self) -> Option<KeyPaths> {
        self.safety.sample_key()
    }

    /// Ends the run. Slaves must have had time to collect their last keys by `end_s`.
    pub fn finish(mut self, end_s: f64) -> io::Result<Report> {
        let (asked, scheduled) = (self.service.counts.asked, self.service.scheduled());
        if asked != scheduled {
            self.note(format!("The scenario schedules {scheduled} rekeys, and {asked} were recorded."));
        }
        if !self.options.wire {
            self.note("The wire was not recorded, so the use of pad and the paths of keys were not checked.");
        }
        let Self {
            scenario,
            options,
            mut safety,
            mut service,
            lost_sites,
            mut supply,
            history,
            mut alarms,
            probes,
            mut notes,
        } = self;
        if let Some(history) = history {
            history.finish(|pair| label(&scenario, service.pair(pair).expect("its rekey was recorded")))?;
        }
        safety.collection_ended(end_s);
        let (violations, note) = lost_sites.finish();
        violations.into_iter().for_each(|(at_s, kind, detail)| safety.violation(at_s, kind, detail));
        notes.extend(note);
        let violations = safety.finish()?;
        alarms.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let wire = options.wire.then_some(&safety.wire);
        let (link_bits, generated) = (supply.account(wire), supply.generated_bits());
        if options.solve && generated.is_none() {
            supply.replay(&scenario);
            notes.push(
                "The links were not recorded, so their key is taken from the scenario and its seed.".into(),
            );
        }
        let (margin, shortages) =
            service.settle(&scenario, &safety.outages, options.solve.then_some(&supply));
        let faults =
            scenario.faults.iter().map(|fault| FaultReport::new(fault, &scenario, &service, &alarms, wire));
        let (refused, mut refusal_reasons) = (service.refused(&scenario.network), BTreeMap::new());
        for (reason, count) in refused.iter().filter_map(|row| Some((row.reason?, row.refused))) {
            *refusal_reasons.entry(reason).or_default() += count;
        }
        let solved = generated.as_ref().filter(|_| options.solve);
        Ok(Report {
            scenario: scenario.name.clone(),
            seed: scenario.seed,
            duration_s: scenario.duration_s,
            rekeys: service.counts,
            wait_ms: service.waits.summary(),
            first_wait_ms: service.first_waits.summary(),
            kinds: service.kinds.scores(),
            refusals: Refusals {
                wait_ms: service.refusal_waits.summary(),
                over_10_ms: service.slow_refusals,
            },
            refused,
            refusal_reasons,
            link_bits,
            margin,
            bound_share: solved.map(|links| service.bound_share(links, keybraid_plan::bound)),
            bound_share_with_second_lanes: solved
                .filter(|links| links.len() <= MOST_LINKS_FOR_SECOND_LANES)
                .map(|links| service.bound_share(links, keybraid_plan::bound_with_second_lanes)),
            faults: faults.collect(),
            shortages,
            wrong_pair_probes: probes,
            alarms,
            violations,
            violation_counts: safety.log.counts,
            excuses: safety.excuses,
            notes,
            plots: Plots::new(&scenario, &service.seconds, &supply),
        })
    }
}

fn label<'a>(scenario: &'a Scenario, pair: &Pair) -> PairLabel<'a> {
    let name = |node| scenario.network.node(node).name.as_str();
    PairLabel { from: name(pair.from), to: name(pair.to), priority: pair.grade.priority }
}

fn file_error(path: &Path, line: Option<usize>, cause: impl ToString) -> FileError {
    FileError { file: path.into(), line, cause: cause.to_string() }
}
