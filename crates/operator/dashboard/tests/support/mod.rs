//! A ring of made-up nodes whose counters rise at known rates.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use anyhow::{Result, bail};
use keybraid_config::admin_api::{RefusedGroup, RefusedPairs, StatusReport};
use keybraid_config::{Application, MapLink, MapNode, NetworkMap};
use keybraid_core::*;
use keybraid_dashboard::Source;
use keybraid_history::timings::Histogram;
use keybraid_model::LinkFault;
use tokio::time::Instant;

#[derive(Clone)]
pub struct Ring {
    pub names: Vec<String>,
    pub state: Arc<Mutex<State>>,
}

pub struct State {
    pub started: Instant,
    pub calls: usize,
    pub dead: Option<NodeId>,
    /// Its neighbours hear it, and the dashboard does not.
    pub hidden: Option<NodeId>,
    pub paused: Option<NodeId>,
    /// It answers, and cannot issue keys, since it hears neither of the next two nodes.
    pub waiting: Option<NodeId>,
    /// Node 0 has a standby, and this is its active machine. The first is dead if it is not that.
    pub active: Option<Side>,
    /// Any fault cuts the link between nodes 0 and 1, as if from the start.
    pub fault: Option<LinkFault>,
    /// And this one with it.
    pub also_cut: Option<LinkEnds>,
    /// On the map, the first 90 of each hundred nodes are also linked to the next but one.
    pub has_cities: bool,
    /// By each link.
    pub discarded_bytes: u64,
    /// On each link.
    pub reserve_bytes: u64,
    /// Of each node, for the next but one.
    pub demand_bytes_per_s: f64,
    /// They refuse their pairs.
    pub short: Vec<NodeId>,
    /// `None` as for an auditor.
    pub applications: Option<Arc<[Application]>>,
    /// Every node has heard of them.
    pub recoveries: Vec<Recovery>,
    pub doubted_tokens: Vec<NodeId>,
}

impl Ring {
    pub fn new(nodes: usize) -> Self {
        let state = State {
            started: Instant::now(),
            calls: 0,
            dead: None,
            hidden: None,
            paused: None,
            waiting: None,
            active: None,
            fault: None,
            also_cut: None,
            has_cities: false,
            discarded_bytes: 0,
            reserve_bytes: 29_000,
            demand_bytes_per_s: 125.0,
            short: Vec::new(),
            applications: None,
            recoveries: Vec::new(),
            doubted_tokens: Vec::new(),
        };
        Self { names: (0..nodes).map(|id| format!("n{id}")).collect(), state: Arc::new(state.into()) }
    }

    fn after(&self, node: NodeId, steps: usize) -> NodeId {
        NodeId(((node.index() + steps) % self.names.len()) as u16)
    }

    /// Each link gains and spends 8 kbit/s. Each node issues 100 keys/s and refuses 10 requests/s.
    fn report(&self, id: NodeId, state: &State) -> StatusReport {
        let uptime_s = state.started.elapsed().as_secs_f64();
        let total = |per_s: f64| (per_s * uptime_s).round() as u64;
        let cuts = [state.fault.map(|_| LinkEnds::new(NodeId(0), NodeId(1))), state.also_cut];
        let cut = cuts.into_iter().flatten().find(|ends| [ends.leader, ends.follower].contains(&id));
        let link = |peer| LinkStatus {
            frozen_bytes: 0,
            held_bytes: 0,
            full: false,
            is_supply_unknown: false,
            discarded_bytes: state.discarded_bytes,
            unkept_bytes: 0,
            peer,
            usable: ![state.dead, state.paused].contains(&Some(peer)),
            reserve_bytes: state.reserve_bytes,
            working_bytes: 1000,
            intake_bytes: if cut == Some(LinkEnds::new(id, peer)) { 0 } else { total(1000.0) },
            made_bytes: None,
            sent_bytes: total(750.0),
            received_bytes: total(250.0),
        };
        let stock = StockStatus {
            frozen_bytes: 0,
            destination: self.after(id, 2),
            grade: Grade::default(),
            reserve_bytes: 300,
            working_bytes: 200,
            demand_bytes_per_s: state.demand_bytes_per_s,
            paths: vec![([id, self.after(id, 1), self.after(id, 2)].into(), 64)],
        };
        let alarm = cut.map(|ends| Alarm { kind: AlarmKind::NoKey, about: AlarmSubject::Link(ends) });
        let unheard = (state.waiting == Some(id))
            .then_some(Alarm { kind: AlarmKind::NoWitnesses, about: AlarmSubject::Node(id) });
        let mut enc_waits = Histogram::default();
        // From 1 to 2 ms, and over 500 ms.
        (enc_waits.counts[4], enc_waits.counts[12]) = (total(995.0), total(5.0));
        let refusals = BTreeMap::from([(Refusal::Shortage, total(10.0))]);
        let nodes = [id, stock.destination];
        let groups = Vec::from_iter(state.short.contains(&id).then(|| RefusedGroup {
            priority: stock.grade.priority,
            nodes,
            reason: Refusal::Shortage,
            pairs: 1,
            named: vec![nodes.map(|node| format!("at-{}", node.0).into())],
            ago_s: 0.0,
        }));
        StatusReport {
            name: self.names[id.index()].clone(),
            id,
            version: "1.2.3".into(),
            protocol_version: 1,
            uptime_s,
            revision: Default::default(),
            expiring: Vec::new(),
            certificate_expires_unix_s: 0,
            status: NodeStatus {
                ready: state.waiting != Some(id),
                links: vec![link(self.after(id, 1)), link(self.after(id, self.names.len() - 1))],
                stocks: vec![stock],
                recoveries: state.recoveries.clone(),
                doubted_tokens: state.doubted_tokens.clone(),
                alarms: alarm.into_iter().chain(unheard).collect(),
                silent_witnesses: unheard.map_or(Vec::new(), |_| vec![self.after(id, 1), self.after(id, 2)]),
                counters: Counters { keys_issued: total(100.0), refusals, ..Counters::default() },
                ..NodeStatus::default()
            },
            names: BTreeMap::new(),
            enc_waits,
            dec_waits: Histogram::default(),
            timings: None,
            has_stale_bundle: false,
            is_unrecoverable: false,
            backers: Vec::new(),
            api_connections: 0,
            issued_bytes: total(100.0),
            refused: RefusedPairs { pairs: groups.len(), groups, ..Default::default() },
            has_applications: true,
            has_new_disk: false,
            is_copying_trail: false,
            is_fetching_entries: false,
            gateway: Default::default(),
            recent_alarms: Vec::new(),
            nodes: self.names.len(),
            peer_connections: 0,
            unconnected: Vec::new(),
        }
    }
}

impl Source for Ring {
    fn map(&self) -> Result<NetworkMap> {
        let mut standby = self.state.lock().unwrap().active.map(|_| Default::default());
        let node =
            |name: &String| MapNode { name: name.clone(), standby: standby.take(), ..MapNode::default() };
        let nodes = self.names.iter().map(node);
        let pairs = self.names.iter().zip(self.names.iter().cycle().skip(1));
        let has_cities = self.state.lock().unwrap().has_cities;
        let meshed = (0..self.names.len()).filter(|id| has_cities && id % 100 < 88);
        let pairs = pairs.chain(meshed.map(|id| (&self.names[id], &self.names[id + 2])));
        let links =
            pairs.map(|(a, b)| MapLink { ends: [a.clone(), b.clone()], kbps: 10.0, ..MapLink::default() });
        Ok(NetworkMap {
            name: "ring".into(),
            nodes: nodes.collect(),
            links: links.collect(),
            ..Default::default()
        })
    }

    fn directory(&self) -> std::path::PathBuf {
        "/srv/key net".into()
    }

    fn applications(&self) -> Option<Arc<[Application]>> {
        self.state.lock().unwrap().applications.clone()
    }

    async fn status(&self, MachineId { node, side }: MachineId) -> Result<StatusReport> {
        if self.state.lock().unwrap().paused == Some(node) {
            std::future::pending::<()>().await;
        }
        let mut state = self.state.lock().unwrap();
        state.calls += 1;
        if [state.dead, state.hidden].contains(&Some(node))
            || (node.0, side, state.active) == (0, Side::First, Some(Side::Second))
        {
            bail!("connection refused");
        }
        if (side, state.active) == (Side::Second, Some(Side::First)) {
            let machine = MachineStatus { side, role: Role::Standby, ..MachineStatus::default() };
            let status = NodeStatus { ready: true, machine, ..NodeStatus::default() };
            return Ok(StatusReport { status, issued_bytes: 0, ..self.report(node, &state) });
        }
        Ok(self.report(node, &state))
    }

    async fn history(&self, _: MachineId, _: keybraid_history::Span) -> Result<keybraid_history::Answer> {
        bail!("it keeps none")
    }

    async fn best_upgrade(&self) -> Result<Option<keybraid_dashboard::Upgrade>> {
        Ok(None)
    }

    fn is_simulated(&self) -> bool {
        true
    }

    async fn faults(&self, _: &[String; 2]) -> Result<Vec<LinkFault>> {
        Ok(Vec::from_iter(self.state.lock().unwrap().fault))
    }

    async fn set_fault(&self, _: &[String; 2], fault: Option<LinkFault>) -> Result<()> {
        self.state.lock().unwrap().fault = fault;
        Ok(())
    }
}
