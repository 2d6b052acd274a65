//! The paths and JSON of the operator's API. It shares `api_listen` with ETSI 014, and answers only
//! an operator's certificate. An error's body is `{ "message": "…" }`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keybraid_core::{AppName, Holding, NodeId, NodeStatus, Priority, Refusal};
use keybraid_history::timings::{Histogram, Timings};
use serde::{Deserialize, Serialize};

use crate::Formats;
use crate::Head;
pub use crate::{Revision, Update};

/// `GET`: a [`StatusReport`].
pub const STATUS_PATH: &str = "/admin/v1/status";
/// `POST` an [`Update`]: [`Revision`] once it is durable and in force. Otherwise 400 for a mistake, 409
/// if the writer has missed a change, or 412 if the node needs all the shared files.
/// `GET`: an [`Update`] with the node's editions, and the shared files of the one in force.
pub const CONFIGURATION_PATH: &str = "/admin/v1/configuration";
/// `GET`: the node's [`Edition`](crate::Edition)s, the one in force first.
pub const EDITIONS_PATH: &str = "/admin/v1/editions";
/// `POST` a list of [`Delta`](crate::Delta)s: the ID of the edition that is then durable and in force. If they do not
/// follow the node's, that is the one that it had.
pub const DELTAS_PATH: &str = "/admin/v1/deltas";
/// `GET`: the [`Head`]s of the editions that the node awaits.
pub const AWAITED_PATH: &str = "/admin/v1/awaited";
/// `POST` a piece's SHA-256: its text, or `null`.
pub const PIECE_PATH: &str = "/admin/v1/piece";
/// `POST` an [`Upload`]: the SHA-256 of the piece to send next, or `null` once the edition is durable and in force.
/// It fails as [`CONFIGURATION_PATH`] does.
pub const UPLOAD_PATH: &str = "/admin/v1/upload";
/// `GET`: a [`Release`]. `POST`, to a machine that waits, lets it convert its data folder and start.
pub const RELEASE_PATH: &str = "/admin/v1/release";
/// `GET`: a [`CertificatesReport`].
pub const CERTIFICATES_PATH: &str = "/admin/v1/certificates";
/// `POST` a [`Thaw`]: the bytes that were frozen, or 409 if the node has restarted since `run`.
pub const THAW_PATH: &str = "/admin/v1/thaw";
/// `GET`: the machine's ticket, a number that it draws at its start and after each order. `POST` an
/// [`Order`](crate::Order) that has it: 200, or 409 if the ticket or the time has passed. A network that needs approvals
/// has this in place of [`THAW_PATH`] and [`TAKE_OVER_PATH`].
pub const ORDER_PATH: &str = "/admin/v1/order";
/// `POST` a list of an application and a node that it has left: a [`Testimony`](keybraid_core::Testimony) for each.
pub const TESTIMONY_PATH: &str = "/admin/v1/testimony";
/// `POST` an [`AuditQuery`](keybraid_store::AuditQuery): an [`AuditAnswer`].
pub const AUDIT_PATH: &str = "/admin/v1/audit";
/// `POST` an [`ExportQuery`](keybraid_store::ExportQuery): an [`ExportPage`](keybraid_store::ExportPage).
pub const AUDIT_EXPORT_PATH: &str = "/admin/v1/audit/export";
/// `POST`, like the next two, with no body: 200 at once, and the status shows what comes of it.
/// The active machine gives way to its standby, if that is in step.
pub const HAND_OVER_PATH: &str = "/admin/v1/hand-over";
/// The operator's word that the node's other machine has stopped. It is ignored if that one is heard.
pub const TAKE_OVER_PATH: &str = "/admin/v1/take-over";
/// Like SIGTERM. Only a node's second machine obeys, before it is removed.
pub const STOP_PATH: &str = "/admin/v1/stop";
/// `POST` `true`: the active machine wins the vote although its partner follows, and keeps it for a minute or
/// until `false`. It comes before that partner is removed.
pub const STAND_ALONE_PATH: &str = "/admin/v1/stand-alone";
/// `POST` `true`: the machine refuses every call for keys and keeps no new share, for [`LEAVING_LASTS`] or until `false`.
/// So what it holds stays as it was checked, until it is removed.
pub const LEAVE_PATH: &str = "/admin/v1/leave";
/// A command that was cut short stops a site for no longer.
pub const LEAVING_LASTS: Duration = Duration::from_secs(10);
/// `POST` a machine's name: whether this one has just heard from it, or can reach it.
pub const HEARS_PATH: &str = "/admin/v1/hears";
/// `POST` a machine's name: the ID of the edition that it has in force, or `null` unless it says so on an open connection.
pub const IN_FORCE_PATH: &str = "/admin/v1/in-force";
/// `POST` a master and a slave: their [`Whereabouts`]. An auditor may call it.
pub const WHEREABOUTS_PATH: &str = "/admin/v1/whereabouts";
/// `GET`: [`Holdings`].
pub const HOLDINGS_PATH: &str = "/admin/v1/holdings";
/// The query of a caller that needs no [`custody`](Holdings::custody), for which every deed must be read.
pub const STOCKS_ONLY: &str = "stocks-only";
/// `GET`, like the next two, also on `monitor_listen`: Prometheus text.
pub const METRICS_PATH: &str = "/metrics";
/// 200 while the node runs.
pub const HEALTH_PATH: &str = "/healthz";
/// 200 while this machine can issue keys, itself or through its partner, and otherwise 503.
pub const READY_PATH: &str = "/readyz";
/// For a balancer: 200 while the machine answers calls, even if it can issue no key.
pub const SERVING_PATH: &str = "/servingz";
/// For a rolling restart: 200 while the machine is ready, and is active or a standby whose disk is in step.
pub const SYNCED_PATH: &str = "/syncedz";

/// What `finalise` asks of each machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Release {
    pub newest: Formats,
    /// It cannot serve from its data folder as that is, and leaves it untouched.
    pub is_waiting: bool,
    /// `None` from release 0.5.0.
    #[serde(default)]
    pub in_force: Option<Formats>,
}

impl Release {
    /// Its query has the formats of the command's own release.
    pub fn path() -> String {
        let Formats { protocol, store } = Formats::OF_THIS_RELEASE;
        format!("{RELEASE_PATH}?{protocol}.{store}")
    }

    /// An earlier release's command is not told of formats that it would sign without their steps.
    pub fn answer(query: &str, in_force: Formats, is_waiting: bool) -> Result<Self, &'static str> {
        let read = |(protocol, store): (&str, &str)| {
            Some(Formats { protocol: protocol.parse().ok()?, store: store.parse().ok()? })
        };
        let newest = Formats::newest();
        match newest <= in_force || newest.can_be_finalised_by(query.split_once('.').and_then(read)) {
            true => Ok(Self { newest, is_waiting, in_force: Some(in_force) }),
            false => Err(
                "this machine runs a later release than the command. Run `finalise` with the new release's command",
            ),
        }
    }
}

/// One step of a change that is too large for one request.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upload {
    pub head: Head,
    pub piece: Option<String>,
    /// The node's own files.
    pub own: Update,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AuditAnswer {
    #[serde(flatten)]
    pub page: keybraid_store::AuditPage,
    /// How many the network has ever had. With the next, it shows a caller that its map is out of date.
    #[serde(default)]
    pub nodes: usize,
    #[serde(default)]
    pub has_partner: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Whereabouts {
    /// As they are enrolled, if their accents were written otherwise.
    pub pair: [AppName; 2],
    /// Where each is served now, if it is enrolled.
    pub nodes: [Option<NodeId>; 2],
    pub may_pair: bool,
    #[serde(default)]
    pub former_homes: [BTreeSet<NodeId>; 2],
    /// Whether each has a move that is unfinished.
    #[serde(default)]
    pub is_moving: [bool; 2],
}

/// What would go with a machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdings {
    /// `None` unless the machine is active.
    pub stocks: Option<Vec<Holding>>,
    /// It refuses calls, by [`LEAVE_PATH`].
    pub is_leaving: bool,
    /// It has calls to answer still.
    pub has_calls: bool,
    /// `None` from release 0.3.0, which cannot say, and for [`STOCKS_ONLY`].
    pub custody: Option<keybraid_core::Custody>,
}

/// What a change of certificates or CAs must take into account. Keys are named by their SHA-256.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertificatesReport {
    /// Each caller's latest connection since the machine started, and all that are open.
    pub callers: Vec<CallerRecord>,
    /// The machine's private key, and any that waits for its certificate.
    pub key_ids: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallerRecord {
    pub role: keybraid_tls::Role,
    pub name: AppName,
    pub key_id: String,
    /// Of the trusted CA by which it was let in.
    pub ca_key_id: String,
    pub unix_ms: u64,
    pub is_connected: bool,
}

/// An operator's word on the disk that one run of a node started from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Thaw {
    /// From the node's status.
    pub run: u64,
    /// Drop the frozen key, rather than say that the disk is no restored copy.
    pub discard: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatusReport {
    /// The machine's: on a standby, `NODE.standby`.
    pub name: String,
    pub id: NodeId,
    /// Of the software.
    pub version: String,
    pub protocol_version: u32,
    pub uptime_s: f64,
    pub revision: Revision,
    /// That of a CA above the node's certificate, if it comes first.
    pub certificate_expires_unix_s: i64,
    /// The certificates in use at the node that expire soon, each with its date.
    #[serde(default)]
    pub expiring: Vec<String>,
    pub status: NodeStatus,
    /// The name of every node that `status` mentions.
    pub names: BTreeMap<NodeId, String>,
    /// How long requests that were served with keys spent in this node, since it started.
    pub enc_waits: Histogram,
    pub dec_waits: Histogram,
    /// Of the last ten seconds. `None` from release 0.4.0.
    #[serde(default)]
    pub timings: Option<Timings>,
    /// Its certificate in force is only in the data folder, since the bundle is read-only.
    #[serde(default)]
    pub has_stale_bundle: bool,
    /// It has too few witnesses for its applications' recovery nodes. A former release could not read a new kind of alarm.
    #[serde(default)]
    pub is_unrecoverable: bool,
    /// The standby and the recorder that its replies wait for.
    #[serde(default)]
    pub backers: Vec<keybraid_core::MachineId>,
    pub api_connections: usize,
    pub peer_connections: usize,
    /// The machines that it means to hold a connection to, and has none to.
    #[serde(default)]
    pub unconnected: Vec<keybraid_core::MachineId>,
    /// Key that this machine has handed to masters since it started.
    #[serde(default)]
    pub issued_bytes: u64,
    #[serde(default)]
    pub refused: RefusedPairs,
    /// A node without any only relays.
    #[serde(default)]
    pub has_applications: bool,
    /// This process started with nothing stored.
    #[serde(default)]
    pub has_new_disk: bool,
    /// It has yet to copy the audit entries that only its partner may have.
    #[serde(default)]
    pub is_copying_trail: bool,
    /// It is fetching audit entries that a lost disk or machine has left on one disk.
    #[serde(default)]
    pub is_fetching_entries: bool,
    /// Those raised in the last two minutes, even if they have cleared, so that a scraper misses none.
    #[serde(default)]
    pub recent_alarms: Vec<keybraid_core::Alarm>,
    /// How many nodes the network has ever had, which shows a caller that its map is out of date.
    #[serde(default)]
    pub nodes: usize,
    #[serde(default)]
    pub gateway: GatewayReport,
}

/// A machine's part in exchanging keys with other operators.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GatewayReport {
    /// For each peer of its own, whether the last call to that failed.
    pub is_failing: BTreeMap<String, bool>,
    /// Pairs whose foreign keys it has yet to copy from every other machine that may hold some, and registers of IDs.
    pub pairs_catching_up: usize,
    /// The machines that it has yet to copy those from.
    #[serde(default)]
    pub awaited_books: BTreeSet<String>,
    /// The peers that have yet to acknowledge a void, such as that of a revoked application's keys.
    #[serde(default)]
    pub peers_owing: BTreeSet<String>,
    /// For each gateway, the keepers among which its book last had all of that one's register, and how many of its
    /// possible keepers had retired by then.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub keepers_noted: BTreeMap<String, (Vec<String>, usize)>,
    /// For how much longer its book remembers some ID that has crossed a gateway. Release 0.4.0 does not say.
    #[serde(default)]
    pub ids_kept_s: Option<u32>,
    /// Then nobody knows any of those.
    #[serde(default)]
    pub is_book_unread: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgrade: Option<GatewayUpgrade>,
}

/// What `admin finalise` must know after release 0.4.0.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GatewayUpgrade {
    /// The machine has every ID of the registers that it keeps.
    pub has_registers: bool,
    /// For each foreign application at its node, the values of `version_4_ids` that its pairs have. `None` until the books
    /// have been heard.
    pub forms: BTreeMap<String, Option<BTreeSet<bool>>>,
}

/// The pairs that are going without. One counts from a 503 until it has been served and 15 s have
/// passed with no other, or until it has been silent for twice the time between its refusals, from 30 s to 10 minutes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RefusedPairs {
    pub pairs: usize,
    /// By priority. Their number is bounded, so they may not cover all the pairs.
    pub groups: Vec<RefusedGroup>,
    #[serde(default)]
    pub shut_out: Vec<ShutOut>,
    /// The machine is refusing most calls as `overloaded`.
    #[serde(default)]
    pub is_overloaded: bool,
}

/// An enrolled application that keeps getting 401, or showing an expired certificate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShutOut {
    pub application: AppName,
    /// Where it calls.
    pub node: NodeId,
    pub why: String,
    pub ago_s: f64,
    /// Its next call is not yet overdue. Only the node's own metrics need this.
    #[serde(skip)]
    pub goes_on: bool,
}

impl ShutOut {
    /// How `why` begins for a caller that fails the handshake, and so gets no 401.
    pub const EXPIRED: &str = "its certificate has expired";

    pub fn has_expired(&self) -> bool {
        self.why.starts_with(Self::EXPIRED)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefusedGroup {
    /// The masters'.
    pub priority: Priority,
    /// The masters' and the slaves'.
    pub nodes: [NodeId; 2],
    pub reason: Refusal,
    pub pairs: usize,
    /// The master and slave of a few of them.
    pub named: Vec<[AppName; 2]>,
    /// Since the last refusal.
    pub ago_s: f64,
}
