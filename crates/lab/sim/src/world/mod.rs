//! Nodes on modelled machines, and the loop that moves virtual time.

mod device;
mod faults;
mod host;
mod network;
mod tamper;
mod trace;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use foldhash::HashMap;
use keybraid_core::{
    Alarm, CollectRequest, Config, Denied, Input, IssueRequest, Limits, LinkEnds, Micros, Node, NodeId,
    Output, Progress, RequestId, Served, Topology,
};
use keybraid_model::Scenario;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use self::device::LinkKey;
pub use self::faults::{Crash, DiskFate, Fault, FaultId, Noise, Partition};
pub use self::host::Records;
pub use self::trace::Trace;
use self::{device::Device, host::Host, network::Network};
use crate::agenda::Agenda;

/// What a message takes over no distance, as between a node and its applications or devices.
const LOCAL_DELAY: Micros = 100;
pub const DEFAULT_SYNC: Micros = 500;

/// What can be seen from outside the nodes.
#[derive(Debug)]
pub enum Notice {
    /// As sent, before any loss or tampering.
    Sent {
        from: NodeId,
        to: NodeId,
        bytes: Vec<u8>,
    },
    /// A device made this much good key.
    Generated {
        link: LinkEnds,
        bytes: u64,
    },
    /// A device threw away this much good key.
    Dropped {
        link: LinkEnds,
        bytes: u64,
    },
    /// A device handed a key to the link's leader.
    Drawn {
        link: LinkEnds,
        key: LinkKey,
        diverged: bool,
    },
    /// An application's call has ended.
    Answered(RequestId, Answer),
    /// A reply that its application will not read. The call's [`Answered`](Self::Answered) follows.
    ReplyLost(RequestId, Result<Served, Denied>),
    Alarm {
        node: NodeId,
        alarm: Alarm,
        raised: bool,
    },
    /// A fault took effect.
    Began(Fault),
    /// A node died while a batch was being synced to a disk that it keeps.
    DiedInSync {
        write_kept: bool,
    },
    Started(NodeId),
    /// A node broke its contract with the driver, or could not read its own records.
    Misbehaved(NodeId, String),
}

/// `None` if the connection was refused or broke.
pub type Answer = Option<Result<Served, Denied>>;

#[derive(Clone, Debug)]
pub enum Request {
    Issue(IssueRequest),
    Collect(CollectRequest),
}

/// What becomes of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// The application reads it, and shows that it has.
    Whole,
    /// It reads it, and then does nothing that the node could see.
    Unconfirmed,
    /// The connection breaks, and the node sees that it did.
    Broken,
    /// The node writes it all, but the application never reads it.
    Unread,
}

struct Call {
    node: NodeId,
    collects: bool,
    delivery: Delivery,
}

/// One run of a node's process. What is addressed to it dies with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Process {
    node: NodeId,
    run: u32,
}

enum Event {
    Input(Process, Input),
    Wake(NodeId),
    SyncEnds(Process),
    CopyDisk(NodeId),
    Begin(FaultId, Fault),
    End(FaultId),
}

/// Time counts from the start of the cluster, so it includes the head start.
pub struct World {
    now: Micros,
    agenda: Agenda<Event>,
    notices: VecDeque<Notice>,
    rng: ChaCha8Rng,
    hosts: Vec<Host>,
    devices: Vec<Device>,
    /// Every link that has a device, whatever the nodes have been told.
    topology: Arc<Topology>,
    network: Network,
    faults: BTreeMap<FaultId, Fault>,
    faults_planned: u64,
    calls: HashMap<RequestId, Call>,
    calls_made: u64,
    outputs: Vec<Output>,
    pub sync_time: Micros,
    pub trace: Option<Trace>,
}

impl World {
    /// Takes the scenario's network, seed and bursts, but not its traffic or faults.
    pub fn new(scenario: &Scenario, limits: Limits) -> Self {
        let network = &scenario.network;
        let topology = Arc::new(network.topology());
        let config =
            |id| Config { id, topology: topology.clone(), witnesses: topology.choose_witnesses(id), limits };
        let mut world = Self {
            now: 0,
            agenda: Agenda::new(),
            notices: VecDeque::new(),
            rng: ChaCha8Rng::seed_from_u64(scenario.seed),
            hosts: network.node_ids().map(config).map(Host::new).collect(),
            devices: (0..network.links.len()).map(|link| Device::new(scenario, link)).collect(),
            topology,
            network: Network::new(network),
            faults: BTreeMap::new(),
            faults_planned: 0,
            calls: HashMap::default(),
            calls_made: 0,
            outputs: Vec::new(),
            sync_time: DEFAULT_SYNC,
            trace: None,
        };
        network.node_ids().for_each(|node| world.start(node));
        world
    }

    pub fn now(&self) -> Micros {
        self.now
    }

    /// Runs until there is something to see, or else to `until`.
    pub fn run_until(&mut self, until: Micros) -> Option<Notice> {
        while self.notices.is_empty() {
            let Some((at, event)) = self.agenda.take_due(until) else {
                self.now = self.now.max(until);
                break;
            };
            self.now = at;
            match event {
                Event::Input(process, input) => self.deliver(process, input),
                Event::Wake(node) => self.wake(node),
                Event::SyncEnds(process) => self.end_sync(process),
                Event::CopyDisk(node) => self.copy_disk(node),
                Event::Begin(id, fault) => self.begin_planned(id, fault),
                Event::End(id) => self.end(id),
            }
        }
        self.notices.pop_front()
    }

    /// An application calls its node. A [`Notice::Answered`] follows, unless the node hangs.
    pub fn call(&mut self, node: NodeId, request: Request, delivery: Delivery) -> RequestId {
        self.calls_made += 1;
        let id = RequestId(self.calls_made);
        let Some(process) = self.process(node) else {
            self.notices.push_back(Notice::Answered(id, None));
            return id;
        };
        self.calls.insert(id, Call { node, collects: matches!(request, Request::Collect(_)), delivery });
        let input = match request {
            Request::Issue(request) => Input::Issue(id, request),
            Request::Collect(request) => Input::Collect(id, request),
        };
        // Both trips are charged to the request, so that the reply needs no event.
        self.give(2 * LOCAL_DELAY, process, input);
        id
    }

    /// An application asks its node for `status`, which hints that a request will follow.
    pub fn ask_status(&mut self, node: NodeId, about: &IssueRequest) {
        if let Some(process) = self.process(node) {
            self.give(LOCAL_DELAY, process, Input::Expect { node: about.slave_node, grade: about.grade });
        }
    }

    /// The application stops waiting, and closes its connection.
    pub fn hang_up(&mut self, id: RequestId) {
        self.calls.entry(id).and_modify(|call| call.delivery = Delivery::Broken);
    }

    /// Changes one node's configuration, as an operator would. It lasts through restarts.
    pub fn reconfigure(&mut self, node: NodeId, change: impl FnOnce(&mut Config)) {
        let config = &mut self.hosts[node.index()].config;
        change(config);
        let input = Input::Reconfigure(config.clone());
        if let Some(process) = self.process(node) {
            self.give(0, process, input);
        }
    }

    /// `None` while it is down.
    pub fn node(&self, node: NodeId) -> Option<&Node> {
        self.hosts[node.index()].node()
    }

    /// What a node's disk durably holds.
    pub fn disk(&self, node: NodeId) -> &Records {
        self.hosts[node.index()].records()
    }

    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    fn give(&mut self, delay: Micros, process: Process, input: Input) {
        self.agenda.add(self.now + delay, Event::Input(process, input));
    }

    fn reply(&mut self, process: Process, id: RequestId, reply: Result<Served, Denied>) {
        let Some(call) = self.calls.remove(&id) else {
            return self.misbehaved(process.node, format!("it replied twice to {id:?}"));
        };
        if let Some(served) = reply.as_ref().ok().filter(|_| call.collects) {
            let steps: &[_] = match call.delivery {
                Delivery::Whole => &[Progress::Written, Progress::Read],
                Delivery::Unconfirmed | Delivery::Unread => &[Progress::Written],
                Delivery::Broken => &[Progress::Unsent],
            };
            for &progress in steps {
                let ids = served.keys.iter().map(|(id, _)| *id).collect();
                self.give(LOCAL_DELAY, process, Input::Replied { ids, progress });
            }
        }
        match call.delivery {
            Delivery::Whole | Delivery::Unconfirmed => {
                self.notices.push_back(Notice::Answered(id, Some(reply)))
            }
            Delivery::Broken | Delivery::Unread => {
                self.notices.extend([Notice::ReplyLost(id, reply), Notice::Answered(id, None)])
            }
        }
    }

    fn break_calls(&mut self, node: NodeId) {
        let broken = self.calls.extract_if(|_, call| call.node == node);
        let mut ids: Vec<_> = broken.map(|(id, _)| id).collect();
        ids.sort();
        self.notices.extend(ids.into_iter().map(|id| Notice::Answered(id, None)));
    }

    fn misbehaved(&mut self, node: NodeId, what: String) {
        self.notices.push_back(Notice::Misbehaved(node, what));
    }
}
