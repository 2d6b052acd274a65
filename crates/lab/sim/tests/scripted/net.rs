//! A small network to write scripts against. The safety checker watches every script.
//!
//! ```text
//!     +----- R1 -----+
//!     A ---- R2 ---- B
//!     +-- R3 - R4 ---+
//! ```

use std::collections::{BTreeMap, BTreeSet};

use keybraid_core::view::register;
use keybraid_core::wire::{
    Frame, MachineMessage, Message, Packet, Place, Question, RelayMessage, ViewMessage, Wrap,
};
use keybraid_core::{
    Alarm, AlarmKind, AlarmSubject, CollectRequest, Denied, IssueRequest, Limits, LinkEnds, LinkStatus,
    MILLISECOND, MachineId, Micros, NodeId, NodeStatus, Refusal, RequestId, SECOND, Secret, Served,
};
use keybraid_model::{Link, LinkFault, Network, Node, Scenario};
use keybraid_sim::lab::Lab;
use keybraid_sim::world::{Answer, Crash, Delivery, DiskFate, Fault, FaultId, Notice, Request, World};
use uuid::Uuid;

pub const A: NodeId = NodeId(0);
pub const B: NodeId = NodeId(5);
pub const R1: NodeId = NodeId(1);
pub const R2: NodeId = NodeId(2);
pub const R3: NodeId = NodeId(3);
pub const R4: NodeId = NodeId(4);
pub const EVERY_NODE: [NodeId; 6] = [A, R1, R2, R3, R4, B];
pub const THREE_PATHS: &[(NodeId, NodeId)] =
    &[(A, R1), (R1, B), (A, R2), (R2, B), (A, R3), (R3, R4), (R4, B)];
/// Each link's rate.
pub const BYTES_PER_S: u64 = 2500;
pub const DEADLINE: Micros = 200 * MILLISECOND;

/// The first byte in the name of what a recorder stores.
pub const RECORDED_RECORD: u8 = 20;

pub type Reply = Result<Served, Denied>;

/// Two applications, and what the master asks for.
#[derive(Clone)]
pub struct Pair {
    pub number: u32,
    pub node: NodeId,
    pub request: IssueRequest,
}

impl Pair {
    pub fn new(number: u32, node: NodeId, slave_node: NodeId) -> Self {
        let request = IssueRequest::new(
            format!("master-{number}").into(),
            format!("slave-{number}").into(),
            slave_node,
        );
        Self { number, node, request }
    }

    pub fn a_to_b() -> Self {
        Self::new(0, A, B)
    }

    /// The slave's call for these keys.
    pub fn collection(&self, keys: &Served) -> Request {
        let IssueRequest { master, slave, retry, revoked, refuse_single_path, .. } = self.request.clone();
        let ids = keys.keys.iter().map(|(id, _)| *id).collect();
        Request::Collect(CollectRequest {
            master,
            slave,
            ids,
            retry,
            revoked,
            refuse_single_path,
            ..Default::default()
        })
    }

    pub fn with(mut self, change: impl FnOnce(&mut IssueRequest)) -> Self {
        change(&mut self.request);
        self
    }
}

pub struct Sent {
    pub from: NodeId,
    pub to: NodeId,
    pub packet: Packet,
    pub bytes: Vec<u8>,
}

impl Sent {
    /// If it is from a run to one of its voters.
    pub fn to_voter(&self) -> Option<(Question, &register::Request)> {
        let Packet::Machine(MachineMessage::View(message)) = &self.packet else { return None };
        let ViewMessage::Request { question, request, .. } = &**message else { return None };
        Some((*question, request))
    }
}

pub struct Net {
    lab: Lab,
    pub answers: BTreeMap<RequestId, Answer>,
    pub sent: Vec<Sent>,
    /// Every alarm that has been raised.
    pub alarms: BTreeSet<Alarm>,
    pub kills: usize,
    pub device_keys: BTreeMap<Uuid, Secret>,
}

impl Net {
    /// [`THREE_PATHS`], after long enough to fill some reserves.
    pub fn warm() -> Self {
        Self::warm_with(THREE_PATHS, Limits::default())
    }

    /// A warm ring, and a pair from [`A`] to the node opposite.
    pub fn across_ring(nodes: u16) -> (Self, Pair) {
        let ring: Vec<_> = (0..nodes).map(|place| (NodeId(place), NodeId((place + 1) % nodes))).collect();
        (Self::warm_with(&ring, Limits::default()), Pair::new(0, A, NodeId(nodes / 2)))
    }

    pub fn warm_with(links: &[(NodeId, NodeId)], limits: Limits) -> Self {
        let mut net = Self::cold(links, limits);
        net.wait(20 * SECOND);
        net
    }

    pub fn cold(links: &[(NodeId, NodeId)], limits: Limits) -> Self {
        Self::cold_at(links, limits, |_| [0.0; 2])
    }

    /// `at_km` places each node, and so sets the delays between them.
    pub fn cold_at(links: &[(NodeId, NodeId)], limits: Limits, at_km: impl Fn(usize) -> [f64; 2]) -> Self {
        let links = links.iter().map(|&(a, b)| (a, b, BYTES_PER_S as f64 / 125.0));
        Self::new(&Vec::from_iter(links), limits, at_km)
    }

    /// Each link has its own rate, in kbit/s.
    pub fn cold_on(links: &[(NodeId, NodeId, f64)]) -> Self {
        Self::new(links, Limits::default(), |_| [0.0; 2])
    }

    fn new(links: &[(NodeId, NodeId, f64)], limits: Limits, at_km: impl Fn(usize) -> [f64; 2]) -> Self {
        let nodes = links.iter().map(|(a, b, _)| a.max(b).index() + 1).max().unwrap();
        let network = Network {
            guarantees: Vec::new(),
            name: "script".into(),
            nodes: (0..nodes)
                .map(|index| Node { name: index.to_string(), at_km: at_km(index), ..Node::default() })
                .collect(),
            links: links.iter().map(|&(a, b, kbps)| Link::simulated(a, b, kbps, 0.0)).collect(),
            ..Network::default()
        };
        let (answers, sent, alarms, device_keys) = Default::default();
        Self {
            lab: Lab::new(&Scenario::new(network, 0.0), limits),
            answers,
            sent,
            alarms,
            kills: 0,
            device_keys,
        }
    }

    pub fn world(&mut self) -> &mut World {
        &mut self.lab.world
    }

    pub fn now(&self) -> Micros {
        self.lab.world.now()
    }

    pub fn wait(&mut self, time: Micros) {
        let until = self.now() + time;
        while self.step(until) {}
    }

    /// Runs until `done`, which must hold within `limit`.
    #[track_caller]
    pub fn within(&mut self, limit: Micros, mut done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now() + limit;
        while !done(self) {
            self.wait(20 * MILLISECOND);
            assert!(self.now() <= deadline, "it did not happen within {limit} µs");
        }
    }

    /// `enc_keys`.
    #[track_caller]
    pub fn ask(&mut self, pair: &Pair) -> Reply {
        self.try_ask(pair).expect("the master's node is running")
    }

    #[track_caller]
    pub fn try_ask(&mut self, pair: &Pair) -> Answer {
        let id = self.begin_asking(pair);
        self.finish_asking(pair, id)
    }

    pub fn begin_asking(&mut self, pair: &Pair) -> RequestId {
        self.world().call(pair.node, Request::Issue(pair.request.clone()), Delivery::Whole)
    }

    #[track_caller]
    pub fn finish_asking(&mut self, pair: &Pair, id: RequestId) -> Answer {
        let reply = self.answer(pair.node, id);
        if let Some(Ok(served)) = &reply {
            self.lab.issued(pair.number, pair.node, &pair.request, served, pair.request.retry.is_some());
        }
        reply
    }

    /// `dec_keys`.
    #[track_caller]
    pub fn collect(&mut self, pair: &Pair, keys: &Served) -> Reply {
        self.collect_with(pair, keys, Delivery::Whole).expect("the slave's node is running")
    }

    #[track_caller]
    pub fn collect_with(&mut self, pair: &Pair, keys: &Served, delivery: Delivery) -> Answer {
        let id = self.world().call(pair.request.slave_node, pair.collection(keys), delivery);
        self.finish_collecting(pair, keys, id)
    }

    #[track_caller]
    pub fn finish_collecting(&mut self, pair: &Pair, keys: &Served, id: RequestId) -> Answer {
        let reply = self.answer(pair.request.slave_node, id);
        if let Some(Ok(served)) = &reply {
            self.lab.collected(pair.number, served);
            assert_eq!(served.keys, keys.keys);
        }
        reply
    }

    /// Asks until the keys come. Until then the node must say that it is catching up.
    #[track_caller]
    pub fn collect_within(&mut self, limit: Micros, pair: &Pair, keys: &Served) -> Served {
        let mut reply = Err(Denied::NotFound);
        self.within(limit, |net| {
            reply = net.collect(pair, keys);
            refusal(&reply) != Some(Refusal::CatchingUp)
        });
        reply.expect("an acknowledged key can be collected")
    }

    /// A whole rekey, which must be served in time.
    #[track_caller]
    pub fn rekey(&mut self, pair: &Pair) -> Served {
        self.try_rekey(pair).expect("the master gets a key")
    }

    /// A whole rekey. If the master gets a key, the slave must too.
    #[track_caller]
    pub fn try_rekey(&mut self, pair: &Pair) -> Reply {
        let started = self.now();
        let keys = self.ask(pair)?;
        self.collect(pair, &keys).expect("the slave gets the key");
        assert!(self.now() - started <= DEADLINE, "the rekey was late");
        Ok(keys)
    }

    /// Rekeys ten times a second. Each must be served in time, over two paths.
    #[track_caller]
    pub fn rekey_for(&mut self, time: Micros, pair: &Pair) {
        let until = self.now() + time;
        while self.now() < until {
            assert!(!self.rekey(pair).single_path);
            self.wait(100 * MILLISECOND);
        }
    }

    /// Makes a call, which must end in time.
    #[track_caller]
    pub fn call(&mut self, node: NodeId, request: Request, delivery: Delivery) -> Answer {
        let id = self.world().call(node, request, delivery);
        self.answer(node, id)
    }

    #[track_caller]
    fn answer(&mut self, node: NodeId, id: RequestId) -> Answer {
        let deadline = self.now() + DEADLINE;
        while !self.answers.contains_key(&id) {
            assert!(self.step(deadline), "{node:?} did not answer in time");
        }
        self.answers.remove(&id).unwrap()
    }

    pub fn begin(&mut self, fault: Fault) -> FaultId {
        self.world().begin(fault)
    }

    pub fn end(&mut self, fault: FaultId) {
        self.world().end(fault);
    }

    pub fn break_link(&mut self, a: NodeId, b: NodeId, fault: LinkFault) -> FaultId {
        let link = self.lab.world.topology().link_index(a, b).unwrap();
        self.begin(Fault::Link { link, fault })
    }

    pub fn kill(&mut self, node: NodeId, disk: DiskFate) -> FaultId {
        self.begin(Fault::Kill(node, Crash { disk, ..Crash::default() }))
    }

    /// Kills these nodes at one instant, and starts them a moment later.
    pub fn restart(&mut self, nodes: &[NodeId], disk: DiskFate) {
        let kills: Vec<_> = nodes.iter().map(|node| self.kill(*node, disk)).collect();
        self.wait(100 * MILLISECOND);
        kills.into_iter().for_each(|kill| self.end(kill));
    }

    /// The same from disks that have no running time, as before `finalise`. So all of their keys have one age.
    pub fn restart_with_ages_lost(&mut self, nodes: &[NodeId]) {
        const RUNNING_TIME_RECORD: u8 = 43;
        let kills: Vec<_> = nodes.iter().map(|node| self.kill(*node, DiskFate::Kept)).collect();
        for node in nodes {
            let records = self.world().records_mut((*node).into()).unwrap();
            records.remove(&vec![RUNNING_TIME_RECORD]).expect("it holds keys");
        }
        self.wait(100 * MILLISECOND);
        kills.into_iter().for_each(|kill| self.end(kill));
    }

    /// Copies every disk, for a later restart.
    pub fn back_up(&mut self) -> DiskFate {
        let nodes = self.lab.world.topology().node_slots() as u16;
        (0..nodes).for_each(|node| self.world().copy_disk(NodeId(node)));
        DiskFate::CopyFrom(self.now())
    }

    /// Whether the node's two disks hold the same, but for its notes and recordings, which are each machine's own.
    pub fn are_disks_alike(&self, node: NodeId) -> bool {
        const NOTE_RECORD: u8 = 1;
        let first = MachineId::first(node);
        let records = |machine| {
            self.lab
                .world
                .machine_disk(machine)
                .iter()
                .filter(|(key, _)| ![NOTE_RECORD, RECORDED_RECORD].contains(&key[0]))
        };
        BTreeMap::from_iter(records(first)) == BTreeMap::from_iter(records(first.partner()))
    }

    pub fn status(&self, node: NodeId) -> NodeStatus {
        self.lab.world.node(node).expect("the node is running").status()
    }

    /// As its first machine knows it.
    pub fn recorder(&self, node: NodeId) -> Option<NodeId> {
        self.lab.world.machine(node.into())?.status().machine.recorder
    }

    /// The link as `near` sees it.
    pub fn link(&self, near: NodeId, far: NodeId) -> LinkStatus {
        self.status(near).links.into_iter().find(|link| link.peer == far).unwrap()
    }

    pub fn pool_bytes(&self, near: NodeId, far: NodeId) -> u64 {
        let link = self.link(near, far);
        link.reserve_bytes + link.working_bytes
    }

    pub fn was_raised(&self, kind: AlarmKind, about: AlarmSubject) -> bool {
        self.alarms.contains(&Alarm { kind, about })
    }

    /// The frames in `sent` from this index on, with the link of each. A resent one counts once.
    pub fn frames_since(&self, index: usize) -> Vec<(LinkEnds, &Frame)> {
        let mut frames = BTreeMap::new();
        for Sent { from, to, packet, .. } in &self.sent[index..] {
            for message in packet.messages() {
                if let Message::Relay(RelayMessage::Frame(frame)) = message {
                    frames.insert((LinkEnds::new(*from, *to), &frame.pad), frame);
                }
            }
        }
        frames.into_iter().map(|((link, _), frame)| (link, frame)).collect()
    }

    /// The link key that frames have used, from this index in `sent` on.
    pub fn pad_used_since(&self, index: usize) -> usize {
        self.frames_since(index).iter().map(|(_, frame)| frame.ciphertext.len()).sum()
    }

    /// Whether any record on the disk holds eight of these bytes in a row.
    pub fn disk_holds(&self, node: NodeId, bytes: &[u8]) -> bool {
        let runs: BTreeSet<_> = bytes.windows(8).collect();
        let mut stored = self.lab.world.disk(node).values().flat_map(|value| value.expose().windows(8));
        stored.any(|run| runs.contains(run))
    }

    /// The latest wrap of the first of these keys, and the recorder that it was sent to.
    pub fn wrap_of(&self, keys: &Served) -> Option<(NodeId, Wrap)> {
        let mut deeds =
            self.sent.iter().rev().flat_map(|it| it.packet.deeds().into_iter().map(|deed| (it.to, deed)));
        deeds.find_map(|(to, ((_, id), deed))| {
            Some((to, *deed.facts.wrap.filter(|_| id == keys.keys[0].0.untagged())?))
        })
    }

    pub fn pads_of(&self, keys: &Served) -> Vec<Place> {
        self.wrap_of(keys).map_or_else(Vec::new, |(_, wrap)| wrap.pads)
    }

    /// Takes one notice. Returns false once `until` has come.
    pub fn step(&mut self, until: Micros) -> bool {
        match self.lab.run_until(until) {
            Some((Notice::Sent { from, to, bytes }, Some(packet))) => {
                self.sent.push(Sent { from, to, packet, bytes })
            }
            Some((Notice::Answered(id, answer), _)) => _ = self.answers.insert(id, answer),
            Some((Notice::Alarm { alarm, raised: true, .. }, _)) => _ = self.alarms.insert(alarm),
            Some((Notice::Drawn { key, .. }, _)) => _ = self.device_keys.insert(key.id, key.bytes),
            Some((Notice::Began(Fault::Kill(..)), _)) => self.kills += 1,
            Some(_) => {}
            None => return false,
        }
        true
    }
}

impl Drop for Net {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            assert_eq!(self.lab.safety.finish().unwrap(), []);
        }
    }
}

pub fn refusal(reply: &Reply) -> Option<Refusal> {
    match reply {
        Err(Denied::Refused(refusal)) => Some(*refusal),
        _ => None,
    }
}

pub fn about_link(a: NodeId, b: NodeId) -> AlarmSubject {
    AlarmSubject::Link(LinkEnds::new(a, b))
}
