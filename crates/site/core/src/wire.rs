//! The messages between nodes. Public so that a checker can read recorded traffic.
//!
//! A sealed [`Packet`] is followed by [`TAG_BYTES`] of HMAC-SHA-256 over all that precedes them.
//! Add fields and kinds only at the end: `encoding.rs` says why.

mod machine;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::machine::*;
use crate::encoding;
pub use crate::encoding::Unreadable;
pub use crate::ids::StockId;
use crate::{AppName, Grade, KeyId, LinkEnds, NodeId, Path, Priority, RetryToken, Revoked};

/// Nodes connect only if this is the same at both. Raise it when safety rests on a new field or kind,
/// which an older node would skip in silence.
pub const PROTOCOL_VERSION: u32 = 3;
pub const TAG_BYTES: usize = 16;
/// The first bytes of each link block hide its digest.
pub const DIGEST_BYTES: u32 = 4;
pub const HMAC_SECRET_BYTES: u32 = 16;

/// The random name of a block of link key, or of a shipment.
pub type BlockId = u64;
/// An HMAC secret is named after the block that it came from.
pub type SecretId = BlockId;
/// Drawn afresh whenever one end of a channel starts, so it names that end's incarnation.
pub type RunId = u64;
/// Random bytes in a shielded shipment, which no relay sees. Its destination sends them back to
/// show that the block is the source's.
pub type Receipt = Option<[u8; 8]>;

/// A range of a block's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    #[serde(with = "postcard::fixint::le")]
    pub block: BlockId,
    pub offset: u32,
    pub len: u32,
}

/// Two nodes that share key. The source leads a stock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ChannelId {
    Link(LinkEnds),
    Stock(StockId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Packet {
    Sealed(Envelope),
    /// Asks the other end to prove which incarnation it is.
    Hello(Hello),
    /// Offers a link block whose only use is to give the link an HMAC secret.
    Seed(Offer),
    /// The follower could not confirm a seed.
    SeedRefused {
        block: BlockId,
        diverged: bool,
        /// As for [`Confirmation::Lacking`].
        lacking: bool,
    },
    /// From a lane's last node to its first: every hop holds pad for it.
    Booked {
        ticket: Ticket,
        levels: Vec<u32>,
    },
    Witness(WitnessMessage),
    Machine(MachineMessage),
    Editions(EditionsMessage),
    /// Like [`LinkMessage::Name`] and its answer, for a seed.
    SeedNamed(Naming),
    SeedRecorded(Recorded),
}

/// Between daemons, before one gives a final answer that rests on its directory. Only TLS protects it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EditionsMessage {
    /// With the sender's time.
    Which(u64),
    /// Repeats that time, with the IDs of the editions that the sender holds.
    These(u64, Vec<String>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub channel: ChannelId,
    pub run: RunId,
    pub challenge: u64,
    /// The secrets that the sender holds, newest first.
    pub secrets: Vec<SecretId>,
    /// This answers a `Hello`, and needs none in return.
    pub is_reply: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub channel: ChannelId,
    pub from_leader: bool,
    #[serde(with = "postcard::fixint::le")]
    pub secret: SecretId,
    #[serde(with = "postcard::fixint::le")]
    pub from_run: RunId,
    #[serde(with = "postcard::fixint::le")]
    pub to_run: RunId,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    /// Answers a `Hello`.
    Proof {
        challenge: u64,
    },
    Stream(Segment),
}

/// Part of a session's ordered stream. A message that is sent again keeps its position and bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    /// Counts this end's segments, so that a replayed one is no sign of life.
    pub count: u64,
    /// How many of the other end's messages have been received.
    pub received: u64,
    /// Asks for an answer at once, with every message not yet received.
    pub probe: bool,
    pub beat: Option<Beat>,
    /// The position of the first of `messages`.
    pub position: u64,
    #[serde(with = "encoding::each_framed")]
    pub messages: Vec<Message>,
}

/// A link end's heartbeat. A newer one replaces it, so it is never sent again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    /// Pad that the sender has promised to shipments.
    pub committed: u32,
    /// The working pool that the sender would like beyond that.
    pub target: u32,
    pub quarantined: bool,
    /// The leader cannot spend the reserve for now.
    pub reserve_locked: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Message {
    /// From a later release. It keeps its place in the stream, and is ignored.
    #[default]
    Unknown,
    Pool(PoolMessage),
    Link(LinkMessage),
    Relay(RelayMessage),
    Stock(StockMessage),
}

/// Moves key between the working pool and the reserve of a link or a stock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PoolMessage {
    /// Opens a session: what the sender's reserve holds. Each end keeps only what both hold.
    Holdings(Vec<Span>),
    /// Working pool to reserve.
    Shelve(Span),
    /// Reserve to working pool. The leader's erasure is durable and witnessed.
    Grant(Vec<Span>),
    /// The follower's erasure of the oldest unanswered grant is durable.
    Granted,
    /// Drop these, wherever they are.
    Discard(Vec<Span>),
    /// The sender knows that these pieces of the reserve have never been used, so they thaw.
    Unspent(Vec<Span>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LinkMessage {
    Offer(Offer),
    Confirm {
        block: BlockId,
        outcome: Confirmation,
    },
    /// The sender gives up its right to send under this pad.
    Give(Vec<Span>),
    /// The reports, and then each one's [`Terms::kept`] and [`Terms::saved`], since the items of a list cannot grow.
    /// Last come the places of those that are [recovering](Terms::is_recovering).
    Gossip(Vec<LinkReport>, Vec<u32>, Vec<u32>, Vec<u32>),
    /// Asks for every report that the other end has.
    AskGossip,
    /// What the follower has seen of the link, for a leader that has just started. Zeros if it knows no more.
    Recall {
        period_ms: u32,
        usual_ms: u32,
    },
    /// Precedes an `Offer`. The leader has recorded these keys as spent, and has used none of their bytes.
    Name(Naming),
    Recorded(Recorded),
    /// Somewhere this application has called by an interface whose replies cannot say that a key took one path. With how
    /// often its name had been revoked by then.
    Blind(AppName, u32),
    /// What the follower's device of this number says of its store, in each session and when that changes.
    Store(u8, FarStore),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FarStore {
    /// These two are as in [`DeviceState`](crate::DeviceState).
    pub store_bytes: u64,
    pub draw_every: Option<crate::Micros>,
}

/// The keys that a link's leader would make a block of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Naming {
    pub block: BlockId,
    pub device_ids: Vec<crate::DeviceKeyId>,
    /// These three are as in [`DeviceState`](crate::DeviceState).
    pub device: u8,
    pub series: u64,
    pub store_bytes: u64,
}

/// The follower has fetched the named keys and durably recorded them as spent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recorded {
    pub block: BlockId,
    /// The places in the list of those that it had taken before, and has left out.
    pub repeats: Vec<u32>,
}

/// Describes a block: the device's keys, joined in this order. Its first [`DIGEST_BYTES`] hide the
/// digest, the next [`HMAC_SECRET_BYTES`] are a secret if `has_secret`, and the rest is pad.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub block: BlockId,
    pub device_ids: Vec<crate::DeviceKeyId>,
    pub hidden_digest: [u8; DIGEST_BYTES as usize],
    pub has_secret: bool,
    /// The number of the device that the keys came from.
    pub device: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Confirmation {
    Matches,
    Diverged,
    Unavailable,
    /// The follower's device says that it has no such key.
    Lacking,
}

/// What one end says of its link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkReport {
    pub reporter: NodeId,
    pub peer: NodeId,
    pub version: u64,
    /// Bytes of key left, or `None` if the link cannot be used.
    pub level: Option<u32>,
    pub burst: Burst,
    /// How many more hops this report travels.
    pub reach: u8,
    pub terms: Terms,
}

/// What a link's leader says of its past. With the level, it sets the link's price and floors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The key that it has usually had to spare, as a time at its rate.
    pub usual_ms: u32,
    /// How much a shortage has raised its floors.
    pub widening_percent: u16,
    /// The shares of its rate that the critical and the normal class take, out of 255.
    pub taken: [u8; 2],
    /// The bytes of its reserve that bulk must leave. [`LinkMessage::Gossip`] carries this apart.
    #[serde(skip)]
    pub kept: u32,
    /// The bytes that it has put by for the end of a shortage, likewise.
    #[serde(skip)]
    pub saved: u32,
    /// It is new or has run dry in an outage, and has since carried less than its inflow. This is carried apart too.
    #[serde(skip)]
    pub is_recovering: bool,
}

/// How a link's device releases key. For one that trickles, both numbers are small.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Burst {
    /// What it releases at a time.
    pub bytes: u32,
    /// The key that would last, at the link's rate, until it next does.
    pub bridge: u32,
}

/// One lane of one attempt to ship a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket {
    #[serde(with = "postcard::fixint::le")]
    pub block: BlockId,
    pub lane: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RelayMessage {
    Book(Booking),
    /// Travels back to the lane's first node. `levels` ends with the link that declined.
    Declined {
        ticket: Ticket,
        path: Path,
        levels: Vec<u32>,
        /// That link has no session just now, so its level says nothing of its key.
        is_down: bool,
    },
    /// Travels forward, freeing a booking that will not be used.
    Release(Ticket),
    Frame(Frame),
    /// Travels back to the lane's first node: the booking was passed to `node`, which has said nothing since.
    Unanswered {
        ticket: Ticket,
        path: Path,
        node: NodeId,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Booking {
    pub ticket: Ticket,
    pub path: Path,
    pub bytes: u32,
    pub claim: Claim,
    /// The key left on each link passed so far.
    pub levels: Vec<u32>,
    /// How much of what its stock was asked for has lately been refused.
    pub refused_percent: u8,
    pub generations: PathGenerations,
}

/// The [generation](crate::LinkSpec::generation) of each link of a path, by its first node's map, less any zeros
/// at the end. A relay whose map differs holds pad that this node no longer trusts, or has yet to.
pub type PathGenerations = Vec<u32>;

/// What decides how far down a shipment may draw a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// May take a link's last byte: a thin second lane, or a key that is being restored.
    Essential,
    Share {
        priority: Priority,
        /// What this stock has lately been getting.
        bytes_per_s: u32,
        /// By the source's last news, which is old, some link would refuse it.
        is_doubtful: bool,
    },
}

/// One lane of a shipment on one hop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    pub ticket: Ticket,
    pub path: Path,
    pub manifest: Manifest,
    /// The link key that `ciphertext` is under, in order.
    pub pad: Vec<Span>,
    #[serde(with = "serde_bytes")]
    pub ciphertext: Vec<u8>,
    pub generations: PathGenerations,
}

/// Describes a shipment. Its block is the lanes joined in order, or their XOR if the stock is
/// shielded. The block starts with `check_bytes` of check value and [`Receipt`], then [`HMAC_SECRET_BYTES`] of
/// secret if `has_secret`. The rest is end-to-end key, which [`Span`]s address from the block's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub stock: StockId,
    /// The sender's incarnation on the stock's channel.
    #[serde(with = "postcard::fixint::le")]
    pub run: RunId,
    pub lanes: u8,
    pub check_bytes: u8,
    pub has_secret: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StockMessage {
    /// A shipment's key has arrived whole.
    Arrived(Span, Receipt),
    /// Both nodes are to store these keys, for the source to issue later.
    Bind(Binding),
    /// Every bind up to and including this ID is durable at the destination.
    Bound(KeyId),
    /// These were collected, discarded or have expired.
    Finished(Vec<KeyId>),
    /// Opens a session, in parts: the unfinished keys that the sender knows of.
    Ledger {
        held: Vec<KeyId>,
        /// Known of, but lost with a disk.
        missing: Vec<KeyId>,
        /// In the last part: any ID up to this one that was not listed is finished.
        complete_to: Option<KeyId>,
    },
    /// Keys that the receiver had lost, whose bytes have been shipped again, and the tokens that they were read under.
    Restore(Binding, Vec<RetryToken>),
    /// The source has no lease from its witnesses, and asks for spare serial numbers.
    Borrow,
    /// The first of those that it may use, or `None` if the destination has none to lend. Then the
    /// `KnownMoves` of the last bind under an ordinary serial.
    Lent(Option<u64>, u64),
    /// A pair seems to be at its quota, so the source asks which keys have been collected.
    Recount,
    /// These have been handed to their slaves, but may yet be asked for again.
    Collected(Vec<KeyId>),
    /// Ends the answer to a `Recount`.
    Recounted,
    /// Like `Bind`, but each new ID, the second, takes the place of a bound key that was never issued.
    Renumber(Vec<(KeyId, KeyId)>),
    /// How many moves of applications the source knows of, as it makes the binds that follow.
    KnownMoves(u64),
    /// A slave's new home, which knows of this many earlier stays, asks for a key from one of them.
    /// Only if it is true may a key that took two paths come over one.
    Seek(KeyClaim, u32, bool),
    /// Answers a `Seek`. A node that cannot say yet keeps silent.
    Sighted(KeyClaim, Sighting),
    /// What has become of a key that was sought for its slave, by a node that knows of this many earlier stays.
    Visited(KeyClaim, u32, Visit),
    /// The source's `key_lifetime_s`, as a session opens and when it changes.
    Lifetime(u64),
    /// Each key has been read under that token, so only a call with it can have the key again.
    ReadUnder(Vec<(KeyId, RetryToken)>),
    /// Precedes a `Ledger`, in parts: the keys up to this one date from store format 4, and these were the
    /// names' revocation counts at the upgrade.
    Upgraded(KeyId, Vec<(AppName, u32)>),
    /// Asks for a lost key ahead of the rest, and says whether a slave that waits for it would take it over one path.
    Wanted(KeyId, bool),
    /// Answers `Visited` once that is durable.
    Noted(KeyId, Visit),
    /// Asks whether a copy of the source has bound keys. The answer repeats the source's time, and gives the highest
    /// serial number that the destination has bound from that node, in any grade.
    /// A destination asks too, to learn that the session is still its own. That answer's number is above the serial of
    /// every key of the stock that the source has promised to another home.
    Check(u64),
    Checked(u64, u64),
    /// Whose these waiting keys or shares are, so that a revocation erases them whatever becomes of the source's disk.
    Owners(Vec<KeyClaim>),
    /// Before the last part of a `Ledger`, the memos that the sender holds. Later, new ones for the destination to store.
    Memos(Vec<(KeyId, Memo)>),
    /// The new memos of these keys are durable.
    MemosStored(Vec<KeyId>),
    /// The longest lifetime of the sender's keys, in seconds, as a session opens.
    LongestLifetime(u64),
    /// The sender's copy of a key that was sought for its slave ends in this many microseconds.
    Lasts(KeyId, u64),
    /// These keys of the sender's were read under a token, and their slaves have since moved to the receiver.
    Strays(Vec<KeyClaim>),
    /// The destination has erased each of these after a lifetime of so many seconds, and says whether its slave may
    /// have had it. It still lists them as missing, until the source has finished them or sent them again.
    Dropped(Vec<(KeyId, u64, bool)>),
    /// From the destination: as [`LinkMessage::Blind`], of an application that has called there.
    Blind(AppName, u32),
}

/// What a source did with a bound key, which it must know again if it loses its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memo {
    /// The key that the master got, [untagged](KeyId::untagged).
    pub id: KeyId,
    /// The token of the master's call, and its pair's counts.
    pub call: Option<(RetryToken, Revoked)>,
    /// 0 if the master got this key. Otherwise it got the XOR of this many, for a slave at its own node.
    pub shares: u8,
}

/// What has become of a key at a home that fetched it for a slave that had moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visit {
    /// Some copy has taken one path, or has been allowed to.
    pub single_path: bool,
    pub is_sent: bool,
    pub read_under: Vec<RetryToken>,
    pub is_finished: bool,
}

/// An ID as a slave has named it, with its tag.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyClaim {
    pub id: KeyId,
    pub master: AppName,
    pub slave: AppName,
    pub revoked: Revoked,
    pub retry: Option<RetryToken>,
    pub refuse_single_path: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sighting {
    /// A `Restore` follows, whose tag key is blank.
    Coming,
    WrongPair,
    /// No node has it.
    Finished,
    /// Another node may.
    Lacking,
    /// Like `Coming`, but there is only one path, which the key takes if a `Seek` allows that.
    Narrow,
    /// Like `Coming`, and the key has taken one path before.
    Marked,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Binding {
    /// The HMAC secret from which the mask over `hidden_tag_key` is derived.
    #[serde(with = "postcard::fixint::le")]
    pub secret: SecretId,
    /// Makes the tags in these keys' IDs.
    pub hidden_tag_key: [u8; 16],
    pub keys: Vec<KeySpans>,
}

/// The paths that a key took, with its bytes on each.
pub type Shares = Arc<[(Path, u32)]>;

/// A key: these spans of shipped blocks, joined in order. `id` is [untagged](KeyId::untagged).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeySpans {
    pub id: KeyId,
    pub spans: Vec<Span>,
    pub single_path: bool,
    /// The paths that it first took, for the audit trail. `None` if they are those of the key before.
    pub paths: Option<Shares>,
}

impl Binding {
    pub fn keys_with_paths(&self) -> impl Iterator<Item = (&KeySpans, Shares)> {
        self.keys.iter().scan(Arc::default(), |paths, key| {
            *paths = key.paths.clone().unwrap_or_else(|| std::mem::take(paths));
            Some((key, paths.clone()))
        })
    }
}

/// Marks one state of a node's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub count: u64,
    /// Tells apart two histories that grew from one copy of a disk.
    pub nonce: u64,
}

/// What a witness keeps for a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub stamp: Stamp,
    /// No key ID that the node has issued has a serial number this high.
    pub serial_ceiling: u64,
    /// Shared by the stamps of runs that the witnesses vouched for, each as the heir of the last.
    pub lineage: u64,
    /// The highest [number](Incarnation::number) that the node has written to a disk under. 0 if it is not known.
    pub incarnation: u64,
}

/// What a witness says that it holds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct KeptNote {
    pub note: Note,
    /// It has run since it took the note, so the note is not from a disk that may itself be old.
    pub first_hand: bool,
    pub witness_run: RunId,
    /// The run that last raised the serial ceiling, and from where. This witness has given that range to no other.
    pub lease: Option<(RunId, u64)>,
}

/// Who a node's witnesses are. The node stores it, and so does each of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Rises with each change.
    pub term: u64,
    pub list: Vec<NodeId>,
    /// Lists that may not know of this one yet. They count as well until they do.
    pub former: Vec<Vec<NodeId>>,
}

/// `run` is that of the node whose note it is. A note from before rosters were stored has none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WitnessMessage {
    Ask {
        run: RunId,
    },
    Answer {
        run: RunId,
        kept: KeptNote,
        roster: Option<Roster>,
    },
    Record {
        run: RunId,
        note: Note,
        witness_run: RunId,
        roster: Option<Roster>,
    },
    /// What the witness durably holds after a `Record`.
    Recorded {
        run: RunId,
        kept: KeptNote,
        roster: Option<Roster>,
    },
    /// To any node: what memos it has, in the stocks that the sender leads.
    AskKept {
        nonce: u64,
        wants_tokens: bool,
    },
    Kept {
        nonce: u64,
        kept: BTreeMap<Grade, Kept>,
    },
}

/// What a destination's [`Memo`]s come to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Kept {
    pub has_shares: bool,
    pub tokens: BTreeSet<RetryToken>,
}

impl Packet {
    /// Reads a packet, and returns its tag if it is sealed.
    pub fn read(bytes: &[u8]) -> Result<(Self, &[u8]), Unreadable> {
        const SEALED: u8 = 0;
        let tag_bytes = if bytes.first().is_none_or(|kind| *kind == SEALED) { TAG_BYTES } else { 0 };
        let (text, tag) = bytes.split_at(bytes.len().checked_sub(tag_bytes).ok_or(Unreadable::Malformed)?);
        Ok((encoding::decode(text)?, tag))
    }

    pub fn decode(bytes: &[u8]) -> Option<(Self, &[u8])> {
        Self::read(bytes).ok()
    }

    /// Reads no other kind of packet, so it costs them nothing.
    pub(crate) fn machine_message(bytes: &[u8]) -> Option<Result<MachineMessage, Unreadable>> {
        const MACHINE: u8 = 6;
        bytes.strip_prefix(&[MACHINE]).map(encoding::decode)
    }

    /// Likewise.
    pub fn editions_message(bytes: &[u8]) -> Option<Result<EditionsMessage, Unreadable>> {
        const EDITIONS: u8 = 7;
        bytes.strip_prefix(&[EDITIONS]).map(encoding::decode)
    }

    /// Whether it opens a session, or is to or from a witness. Others take the sender for current on the
    /// strength of these. It reads no more than a sealed packet's head.
    pub fn vouches(bytes: &[u8]) -> bool {
        const SEALED: u8 = 0;
        const WITNESS: u8 = 5;
        const PROOF: u8 = 0;
        match bytes.split_first() {
            Some((&SEALED, rest)) => {
                matches!(postcard::from_bytes::<(ChannelId, bool, [[u8; 8]; 3], u8)>(rest), Ok((.., PROOF)))
            }
            other => matches!(other, Some((&WITNESS, _))),
        }
    }

    /// The packet's bytes, without any tag.
    pub fn encode(&self) -> Vec<u8> {
        encoding::encode(self)
    }

    /// The stream messages inside, if any.
    pub fn messages(&self) -> &[Message] {
        match self {
            Self::Sealed(Envelope { body: Body::Stream(segment), .. }) => &segment.messages,
            _ => &[],
        }
    }
}
