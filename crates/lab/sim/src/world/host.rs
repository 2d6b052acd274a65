//! A node's machine: its process, clock and disk.

use std::collections::BTreeMap;
use std::mem::take;

use foldhash::HashMap;
use keybraid_core::{
    Batch, Config, Input, MILLISECOND, Micros, Node, NodeId, Now, Output, RecordKey, Secret,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{Crash, DiskFate, Event, Notice, Process, World};

/// What every wall clock reads when the cluster starts.
const START_UNIX_MS: u64 = 1_800_000_000_000;
/// A timer that is already due still takes a moment to fire.
const SHORTEST_SLEEP: Micros = 50;

pub type Records = HashMap<RecordKey, Secret>;

pub(super) struct Host {
    pub config: Config,
    /// `None` if nothing will ever read them.
    records: Option<Records>,
    pub paused: bool,
    pub clock_error_ms: i64,
    /// Overrides the world's.
    pub sync_time: Option<Micros>,
    copies: BTreeMap<Micros, Records>,
    runs: u32,
    running: Option<Running>,
}

struct Running {
    node: Node,
    started: Micros,
    /// The earliest wake-up on the agenda.
    wake_at: Micros,
    unsynced: Option<Batch>,
    /// What arrived during a pause.
    backlog: Vec<Input>,
}

impl Host {
    pub fn new(config: Config) -> Self {
        Self {
            config,
            records: Some(Records::default()),
            paused: false,
            clock_error_ms: 0,
            sync_time: None,
            copies: BTreeMap::new(),
            runs: 0,
            running: None,
        }
    }

    pub fn node(&self) -> Option<&Node> {
        self.running.as_ref().map(|running| &running.node)
    }

    pub fn records(&self) -> &Records {
        self.records.as_ref().expect("this disk was never to be read")
    }

    /// Each process has a monotonic clock of its own, which starts at zero.
    fn clock(&self, now: Micros) -> Now {
        let started = self.running.as_ref().map_or(now, |running| running.started);
        let unix_ms = (START_UNIX_MS + now / MILLISECOND).saturating_add_signed(self.clock_error_ms);
        Now { micros: now - started, unix_ms }
    }

    fn write(&mut self, batch: Batch) {
        let Some(records) = &mut self.records else { return };
        for (key, value) in batch.writes {
            match value {
                Some(value) => records.insert(key, value),
                None => records.remove(&key),
            };
        }
    }
}

impl World {
    pub(super) fn process(&self, node: NodeId) -> Option<Process> {
        let host = self.hosts.get(node.index())?;
        host.running.as_ref().map(|_| Process { node, run: host.runs })
    }

    pub(super) fn is_alive(&self, process: Process) -> bool {
        self.process(process.node) == Some(process)
    }

    pub(super) fn start(&mut self, id: NodeId) {
        let host = &mut self.hosts[id.index()];
        let mut stored: Vec<_> = host.records().clone().into_iter().collect();
        stored.sort_by(|a, b| a.0.cmp(&b.0));
        let rng = Box::new(ChaCha8Rng::from_rng(&mut self.rng));
        match Node::new(host.config.clone(), stored, rng, host.clock(self.now)) {
            Ok(node) => {
                let (started, wake_at) = (self.now, self.now);
                host.running = Some(Running { node, started, wake_at, unsynced: None, backlog: Vec::new() });
                host.runs += 1;
                self.agenda.add(self.now, Event::Wake(id));
                self.notices.push_back(Notice::Started(id));
            }
            Err(error) => self.misbehaved(id, error.to_string()),
        }
    }

    pub(super) fn stop(&mut self, id: NodeId, crash: Crash) {
        let host = &mut self.hosts[id.index()];
        let unsynced = host.running.take().and_then(|running| running.unsynced);
        match (crash.disk, unsynced) {
            (DiskFate::Kept, Some(batch)) => {
                self.notices.push_back(Notice::DiedInSync { write_kept: crash.unsynced_survives });
                if crash.unsynced_survives {
                    host.write(batch);
                }
            }
            (DiskFate::Kept, None) => {}
            (DiskFate::CopyFrom(at), _) => host.records = Some(host.copies[&at].clone()),
            (DiskFate::Empty, _) => host.records = Some(Records::default()),
        }
        self.break_calls(id);
        self.close_connections(id, crash.silent);
    }

    /// Saves the time and memory of keeping what a node writes. It must then never be restarted.
    pub(crate) fn never_read_disk(&mut self, id: NodeId) {
        self.hosts[id.index()].records = None;
    }

    /// Takes the copy that [`DiskFate::CopyFrom`] restores, given the present time.
    pub fn copy_disk(&mut self, id: NodeId) {
        let host = &mut self.hosts[id.index()];
        host.copies.insert(self.now, host.records().clone());
    }

    pub(super) fn deliver(&mut self, process: Process, input: Input) {
        if self.is_alive(process) {
            self.handle(process.node, input);
            self.poll(process.node);
        }
    }

    pub(super) fn wake(&mut self, id: NodeId) {
        let Some(running) = &mut self.hosts[id.index()].running else { return };
        if running.wake_at == self.now {
            running.wake_at = Micros::MAX;
            self.poll(id);
        }
    }

    pub(super) fn resume(&mut self, id: NodeId) {
        let Some(running) = &mut self.hosts[id.index()].running else { return };
        let backlog = take(&mut running.backlog);
        // A real process may well see its timers before its sockets.
        self.poll(id);
        backlog.into_iter().for_each(|input| self.handle(id, input));
        self.poll(id);
    }

    pub(super) fn end_sync(&mut self, process: Process) {
        if !self.is_alive(process) || self.write_fails(process.node) {
            return;
        }
        let host = &mut self.hosts[process.node.index()];
        if let Some(batch) = host.running.as_mut().and_then(|running| running.unsynced.take()) {
            host.write(batch);
        }
        self.deliver(process, Input::Synced);
    }

    fn handle(&mut self, id: NodeId, input: Input) {
        let host = &mut self.hosts[id.index()];
        let clock = host.clock(self.now);
        let Some(running) = &mut host.running else { return };
        if host.paused {
            return running.backlog.push(input);
        }
        if let Some(trace) = &self.trace {
            trace.input(self.now, id, &input);
        }
        running.node.handle(clock, input);
    }

    fn poll(&mut self, id: NodeId) {
        let host = &mut self.hosts[id.index()];
        let (clock, process) = (host.clock(self.now), Process { node: id, run: host.runs });
        let Some(running) = host.running.as_mut().filter(|_| !host.paused) else { return };
        let mut outputs = take(&mut self.outputs);
        running.node.poll(clock, &mut outputs);
        let wake_at = running.node.wake_at().saturating_add(running.started).max(self.now + SHORTEST_SLEEP);
        if wake_at < running.wake_at {
            running.wake_at = wake_at;
            self.agenda.add(wake_at, Event::Wake(id));
        }
        outputs.drain(..).for_each(|output| self.act(process, output));
        self.outputs = outputs;
    }

    fn act(&mut self, process: Process, output: Output) {
        let node = process.node;
        if let Some(trace) = &self.trace {
            trace.output(self.now, node, &output);
        }
        match output {
            Output::Send { to, bytes } => self.send(process, to, bytes),
            Output::Commit(batch) => self.commit(process, batch),
            Output::Draw { peer, max_bytes } => self.draw(process, peer, max_bytes),
            Output::Fetch { peer, ids, .. } => self.fetch(process, peer, &ids),
            Output::Reply(id, reply) => self.reply(process, id, reply),
            Output::Alarm(alarm, raised) => self.notices.push_back(Notice::Alarm { node, alarm, raised }),
        }
    }

    fn commit(&mut self, process: Process, batch: Batch) {
        let host = &mut self.hosts[process.node.index()];
        self.agenda.add(self.now + host.sync_time.unwrap_or(self.sync_time), Event::SyncEnds(process));
        if host.running.as_mut().is_some_and(|running| running.unsynced.replace(batch).is_some()) {
            self.misbehaved(process.node, "it committed before its last commit was synced".into());
        }
    }
}
