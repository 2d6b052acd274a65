//! What a node says about itself, for operators. Nothing here is secret.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::wire::Side;
use crate::{Alarm, AppName, Grade, NodeId, Path, Refusal};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node has heard from enough witnesses to issue keys. After a start it also waits for the nodes that this one
    /// is a witness for.
    pub ready: bool,
    pub links: Vec<LinkStatus>,
    /// The stocks of which this node is the source.
    pub stocks: Vec<StockStatus>,
    pub alarms: Vec<Alarm>,
    /// The destination of each `shortage` alarm, with each link that holds its keys back, as far as this node knows.
    #[serde(default)]
    pub scarce: Vec<(NodeId, crate::LinkEnds)>,
    /// Keys that this node has issued, or may have before a restart, and has not heard the end of.
    pub uncollected_keys: u64,
    /// Those of them that an earlier run had ready, and that no master has had unless this disk is old.
    #[serde(default)]
    pub left_over_keys: u64,
    /// The nodes that have lost keys of which this one has the only copy.
    #[serde(default)]
    pub owed_nodes: Vec<NodeId>,
    pub counters: Counters,
    /// The pairs that a `quota` alarm is about.
    #[serde(default)]
    pub full_quotas: Vec<FullQuota>,
    #[serde(default)]
    pub machine: MachineStatus,
    /// A random name for this run, which a thaw must repeat.
    pub run: u64,
    /// Stored key that this node leads, and that nothing has yet shown to be unspent.
    pub frozen_bytes: u64,
    /// The witnesses that have not kept up with this node.
    pub silent_witnesses: Vec<NodeId>,
    /// `None` unless the node has a standby.
    #[serde(default)]
    pub voters: Option<Voters>,
    /// Those that have moved any application, until an operator ends its stay.
    #[serde(default)]
    pub recoveries: Vec<crate::Recovery>,
    /// Each lost node whose facts this recovery node is fetching, and the recorder that it waits for.
    #[serde(default)]
    pub awaited_facts: Vec<(NodeId, NodeId)>,
    /// The former homes of its masters whose tokens it has yet to fetch. Until then it refuses those masters' new ones.
    #[serde(default)]
    pub awaited_tokens: Vec<NodeId>,
    /// The stopped ones whose recorders may lack some. It refuses new tokens for them too, but no command waits for that.
    #[serde(default)]
    pub doubted_tokens: Vec<NodeId>,
    /// Those that called release 0.4.0 by SKIP, each with how often its name had been revoked. `None` from a machine
    /// that does not run the node.
    #[serde(default)]
    pub skip_callers: Option<Vec<(AppName, u32)>>,
    /// Its setting, or a longer one that keys still have. `None` likewise, and from release 0.4.0.
    #[serde(default)]
    pub longest_lifetime_s: Option<u64>,
}

impl NodeStatus {
    /// The uncollected keys that operators are shown.
    pub fn waiting_keys(&self) -> u64 {
        self.uncollected_keys.saturating_sub(self.left_over_keys)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Voters {
    /// The witnesses whose vote would let this machine serve alone.
    pub in_force: Vec<NodeId>,
    /// They are not yet the configured ones.
    pub is_changing: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FullQuota {
    pub master: AppName,
    pub slave: AppName,
    pub slave_node: NodeId,
    pub uncollected_keys: u32,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MachineStatus {
    pub side: Side,
    pub role: Role,
    pub has_standby: bool,
    /// Both disks are in step, and a majority of the witnesses would let either machine carry on.
    pub covered: bool,
    /// It may serve without its partner, which therefore cannot.
    #[serde(default)]
    pub is_alone: bool,
    /// The witness that confirms the node's replies and keeps its facts, while no standby does.
    #[serde(default)]
    pub recorder: Option<NodeId>,
    /// It only relays so far, or has yet to fetch facts that its disk lacks.
    #[serde(default)]
    pub awaits_admission: bool,
    /// This machine cannot lead, or answer some retries, until that recorder has answered.
    #[serde(default)]
    pub awaited_recorder: Option<NodeId>,
    /// How often this process has become the active one by a vote, a handover or an operator's word.
    pub takeovers: u64,
    /// It answers calls, itself or through its partner, and its disk works. Some calls need no more than that.
    #[serde(default)]
    pub is_serving: bool,
    /// How many writes this process has begun, and how many of those are durable.
    #[serde(skip)]
    pub writes: (u64, u64),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    #[default]
    Active,
    /// It stores the active machine's commits, and passes calls on to it.
    Standby,
    /// It passes calls on, but its disk is still being brought up to date.
    CatchingUp,
    /// For its partner, or for a vote.
    Waiting,
    /// A second copy of this machine holds the node's identity.
    Replaced,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkStatus {
    pub peer: NodeId,
    /// In session, answering and not quarantined.
    pub usable: bool,
    pub reserve_bytes: u64,
    /// On disk beside the reserve, and not to be used until it thaws.
    pub frozen_bytes: u64,
    /// Both directions together.
    pub working_bytes: u64,
    /// How much of the reserve and the working pool is only for critical and guaranteed pairs. Only the leader knows.
    #[serde(default)]
    pub held_bytes: u64,
    /// It holds nearly all the key that it may, so its leader takes less than the device could give.
    #[serde(default)]
    pub full: bool,
    /// Confirmed key taken from the device since this node started.
    pub intake_bytes: u64,
    /// What its devices have made since then. Intake is higher while it draws on their backlog. Only the leader knows,
    /// and only if they count what they hold.
    #[serde(default)]
    pub made_bytes: Option<u64>,
    /// It is full, and a device's count stands still or is missing. So the little that it draws may come from a backlog
    /// that hides a cut. Only the leader says so.
    #[serde(default)]
    pub is_supply_unknown: bool,
    /// The reserve that this end has lately given up, since nothing could show it to be unspent.
    #[serde(default)]
    pub discarded_bytes: u64,
    /// What it has discarded since it started for any reason, unless full devices would have dropped
    /// as much. Only the leader counts it.
    #[serde(default)]
    pub unkept_bytes: u64,
    /// Pad that this end has sent under since it started.
    pub sent_bytes: u64,
    /// Pad that the other end has sent under since this node started.
    pub received_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StockStatus {
    pub destination: NodeId,
    pub grade: Grade,
    pub reserve_bytes: u64,
    /// On disk beside the reserve, and not to be used until it thaws.
    pub frozen_bytes: u64,
    pub working_bytes: u64,
    pub demand_bytes_per_s: f64,
    /// The latest shipment's paths, with the bytes that each carried.
    pub paths: Vec<(Path, u32)>,
}

/// The unfinished keys that a node holds of one stock. A recovery node also counts those of a lost node that it has wraps of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub source: NodeId,
    pub destination: NodeId,
    pub grade: Grade,
    /// Those that a master has had, or at the source, may have had.
    pub issued: u64,
    /// The rest, at the destination. It is not always told when one is issued.
    pub unclaimed: u64,
    /// At the source or its recovery node, those that keys between its own applications are wrapped under.
    #[serde(default)]
    pub pads: u64,
    /// Of the keys between this node's own applications, those that lack a wrap, although it has a link and a witness.
    #[serde(default)]
    pub unwrapped: u64,
    /// Names the session in which the two ledgers were compared, if neither has lacked a key since as far as this
    /// node knows. So both have every key if both name the same.
    pub in_step: Option<[u64; 2]>,
}

/// What a machine stores for other nodes, as their recorder, keeper or recovery node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Custody {
    pub deeds: Vec<(Entrusted, Tally)>,
    /// Those whose every fact it has fetched, as a recovery node with that site's mask.
    pub inherited: Vec<crate::Recovery>,
    /// Those for which it has all that it recorded, and whose site has had no view since.
    pub closed: Vec<crate::Recovery>,
    /// One for each node that it is a voter for. `None` from release 0.5.0.
    #[serde(default)]
    pub recorded: Option<Vec<Recorded>>,
}

/// Who has a node's deeds, as far as one machine knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recorded {
    pub node: NodeId,
    /// The number of the last view that the machine has noted, and the recorders that this names.
    pub view: u64,
    pub recorders: Vec<crate::MachineId>,
    /// That view's witnesses, and whether it names the machine's present run as one.
    pub witnesses: Vec<crate::MachineId>,
    pub is_named: bool,
    /// The machine has been sent all of the node's deeds since it started, so one that it lacks does not exist.
    pub is_whole: bool,
}

/// One kind of deed. Each has a token or is of a key within its source, and its pair has not been revoked since.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Entrusted {
    pub source: NodeId,
    /// Its key is between two of the source's own applications, and was unfinished when the source last spoke of it.
    pub is_within: bool,
    /// If not, it is a deposit.
    pub is_recorded: bool,
    pub keepers: Vec<NodeId>,
    /// The recovery node that its key is wrapped for.
    pub heir: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub count: u64,
    pub highest_serial: u64,
}

/// Totals since the node started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub keys_issued: u64,
    pub keys_delivered: u64,
    pub keys_expired: u64,
    pub single_path_keys: u64,
    pub refusals: BTreeMap<Refusal, u64>,
    pub shipments: u64,
    pub urgent_shipments: u64,
    pub messages_sent: u64,
    pub message_bytes_sent: u64,
    pub commits: u64,
    /// Issued keys of which no relay saw over half.
    #[serde(default)]
    pub spread_keys: u64,
    /// Handed over, and erased with no sign that the slave had them, since their pair held too many.
    #[serde(default)]
    pub unconfirmed_keys_dropped: u64,
    /// What calls have waited for.
    #[serde(default)]
    pub waits: crate::Waits,
}
