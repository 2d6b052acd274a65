//! Passes the journal on to the checker.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use keybraid_check::script::News;
use keybraid_check::{Checker, Options, Rekey};
use keybraid_core::{NodeId, NodeStatus};
use keybraid_model::{Pair, Scenario};

use crate::clock::Clock;
use crate::journal::Event;
use crate::load::Tally;
use crate::{CallReport, DrillReport, GeneratorReport, Resources, Restart, Takeover};

/// How often the journal is read. Short, so that no batch keeps a core from the nodes for long.
pub(crate) const RECORD_PERIOD_S: f64 = 0.05;

pub(crate) struct Recorder {
    pub checker: Checker,
    /// The latest that each node gave.
    pub statuses: BTreeMap<NodeId, NodeStatus>,
    /// The latest whose slave got its key.
    pub last_served: Option<Rekey>,
    pairs: Vec<Pair>,
    tally: Tally,
    restarts: Vec<(NodeId, Restart)>,
    takeovers: Vec<Takeover>,
}

impl Recorder {
    pub fn new(scenario: &Scenario, options: Options, history: Option<&Path>) -> Result<Self> {
        let mut checker = Checker::new(scenario, options);
        history.map(|path| checker.write_history(path)).transpose()?;
        let (statuses, restarts) = Default::default();
        Ok(Self {
            checker,
            statuses,
            last_served: None,
            pairs: scenario.pairs(),
            tally: Tally::new(),
            restarts,
            takeovers: Vec::new(),
        })
    }

    pub fn record(&mut self, clock: Clock, events: Vec<Event>) {
        for event in events {
            match event {
                Event::Pair(news) => {
                    self.checker.tell(&news);
                    if let News::Ended { rekey, lag_ms, cause } = news {
                        self.tally.add(&rekey, lag_ms, cause);
                        if rekey.slave.is_some() {
                            self.served(rekey);
                        }
                    }
                }
                Event::WrongSlave { at_s, id, handed_over } => self.checker.wrong_pair(at_s, id, handed_over),
                Event::Packet { at, from, to, bytes } => {
                    self.checker.packet(clock.time_of(at), from, to, &bytes)
                }
                Event::Takeover { at, machine } => {
                    self.takeovers.push(Takeover { machine, seen_s: clock.time_of(at) })
                }
                Event::Status { at, node, status } => self.status(clock.time_of(at), node, *status),
            }
        }
    }

    fn status(&mut self, at_s: f64, node: NodeId, status: NodeStatus) {
        let known = self.statuses.get(&node).map_or(&[][..], |before| &before.alarms);
        for alarm in status.alarms.iter().filter(|alarm| !known.contains(alarm)) {
            self.checker.alarm(at_s, node, *alarm);
        }
        self.checker.node_status(at_s, node, &status);
        self.statuses.insert(node, status);
    }

    pub fn restarted(&mut self, node: NodeId, name: &str, at_s: f64) {
        self.statuses.remove(&node);
        self.restarts.push((node, Restart { node: name.into(), at_s, served_after_s: None }));
    }

    fn served(&mut self, rekey: Rekey) {
        self.last_served = Some(rekey);
        let (pair, end_s) = (&self.pairs[rekey.pair as usize], rekey.due_s + rekey.wait_ms / 1e3);
        for (node, restart) in &mut self.restarts {
            if *node == pair.from && end_s > restart.at_s {
                restart.served_after_s.get_or_insert(end_s - restart.at_s);
            }
        }
    }

    pub fn finish(
        mut self,
        end_s: f64,
        threads: usize,
        calls: CallReport,
        resources: Option<Resources>,
    ) -> Result<DrillReport> {
        let generator = GeneratorReport { calls, ..self.tally.finish(threads) };
        generator.warning().into_iter().for_each(|warning| self.checker.note(warning));
        let restarts = self.restarts.into_iter().map(|(_, restart)| restart).collect();
        Ok(DrillReport {
            report: self.checker.finish(end_s)?,
            generator,
            restarts,
            takeovers: self.takeovers,
            resources,
        })
    }
}
