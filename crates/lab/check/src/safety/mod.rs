//! The promises that nothing excuses. They need no scenario, only what was sent and handed out, and
//! what was done to the nodes.

mod answers;
mod excuses;
mod lifetimes;
mod quota;
mod repeats;

use std::collections::{BTreeMap, BTreeSet};

use keybraid_core::masks::Masks;
use keybraid_core::wire::{BlockId, Packet};
use keybraid_core::{KeyId, Limits, LinkEnds, NodeId};
use rustc_hash::FxHashMap;
use uuid::Uuid;

use crate::violation::Log;
use crate::wire::Wire;
use crate::{Digest, KeyPaths, Outages, Violation, ViolationKind as Kind};
pub use answers::Exchange;
pub use excuses::Excuse;
use lifetimes::Lifetimes;
use quota::Account;
use repeats::Repeats;

/// Shorter keys repeat by chance.
const SHORTEST_UNIQUE_KEY_BYTES: u32 = 8;

/// A key that a master got.
#[derive(Clone, Copy, Debug)]
pub struct Issued {
    pub at_s: f64,
    pub pair: u32,
    pub id: KeyId,
    pub digest: Digest,
    pub key_bytes: u32,
    /// The master's node and the slave's.
    pub ends: (NodeId, NodeId),
    /// The reply said so.
    pub single_path: bool,
    /// The master asked for a shielded key.
    pub shielded: bool,
    /// The request repeated an `Idempotency-Key`, so it may rightly get an earlier key again.
    pub retry: bool,
}

/// Feed it a run in causal order. Times are in seconds.
pub struct Safety {
    /// Give each before the answers that it explains.
    pub outages: Outages,
    /// Those that the nodes were given, with the longest lifetime that any has had.
    pub limits: Limits,
    /// Those with a link and no standby, whose keys for their own pairs must have keepers.
    pub lone_nodes: BTreeSet<NodeId>,
    /// At most one machine at a time has an old or empty disk, or a second copy. Neither then excuses a wrong answer.
    pub is_within_budget: bool,
    /// How often each has kept a check from failing.
    pub excuses: BTreeMap<Excuse, u64>,
    pub(crate) log: Log,
    pub(crate) wire: Wire,
    has_wire: bool,
    last_ids: FxHashMap<u32, KeyId>,
    /// Keys whose collection is reported apart, and whether it has been.
    followed: FxHashMap<KeyId, (Issued, bool)>,
    accounts: FxHashMap<u32, Account>,
    lifetimes: Lifetimes,
    ids: Repeats,
    /// A digest, labelled with its time and pair.
    keys: Repeats,
}

impl Safety {
    /// With `wire`, every device key, mask and packet of the run must be given.
    pub fn new(node_names: Vec<String>, wire: bool) -> Self {
        Self {
            outages: Outages::default(),
            limits: Limits::default(),
            lone_nodes: BTreeSet::new(),
            is_within_budget: false,
            excuses: BTreeMap::new(),
            log: Log::new(node_names),
            wire: Wire::default(),
            has_wire: wire,
            last_ids: FxHashMap::default(),
            followed: FxHashMap::default(),
            accounts: FxHashMap::default(),
            lifetimes: Lifetimes::default(),
            ids: Repeats::new(0),
            keys: Repeats::new(64),
        }
    }

    /// A device handed this key to the link's leader. `diverged` if the follower's copy differs.
    pub fn link_key(&mut self, link: LinkEnds, id: Uuid, bytes: &[u8], diverged: bool) {
        if self.has_wire {
            self.wire.link(link).handed_out(id, bytes, diverged);
        }
    }

    /// The node has been given these, before any key that it wraps under them is issued.
    pub fn masks(&mut self, node: NodeId, masks: &Masks) {
        self.wire.stocks.add_masks(node, masks);
    }

    /// The blocks of this link's key that may still be used.
    pub fn link_blocks(&mut self, link: LinkEnds) -> Vec<BlockId> {
        self.wire.link(link).blocks()
    }

    /// From now on no frame may be sent under these blocks, since their devices have left the link.
    pub fn distrust(&mut self, link: LinkEnds, blocks: Vec<BlockId>) {
        self.wire.link(link).distrusted_blocks.extend(blocks);
    }

    /// A packet as its sender sent it, before any loss or tampering.
    pub fn packet(&mut self, at_s: f64, from: NodeId, to: NodeId, bytes: &[u8]) {
        match Packet::decode(bytes) {
            Some((packet, _)) => self.decoded(at_s, from, to, &packet),
            None => {
                let detail = format!("{} sent a packet that cannot be read", self.log.node(from));
                self.log.add(at_s, Kind::BadPacket, detail);
            }
        }
    }

    pub fn decoded(&mut self, at_s: f64, from: NodeId, to: NodeId, packet: &Packet) {
        self.wire.observe(at_s, from, to, packet, &mut self.log);
    }

    /// Give each pair's keys in the order of the replies.
    pub fn issued(&mut self, key: Issued) {
        match self.followed.get(&key.id) {
            Some((first, _)) if key.retry => compare(first, key.at_s, key.pair, key.digest, &mut self.log),
            _ => {
                self.check_new(&key);
                self.followed.insert(key.id, (key, false));
            }
        }
    }

    /// The slave of `pair` got this key, for the first time or again.
    pub fn collected(&mut self, at_s: f64, pair: u32, id: KeyId, digest: Digest) {
        match self.followed.get_mut(&id) {
            Some((key, collected)) => {
                *collected |= key.pair == pair;
                compare(key, at_s, pair, digest, &mut self.log);
            }
            None => self.log.add(at_s, Kind::WrongPair, format!("pair {pair} got {id}, which no master got")),
        }
    }

    /// [`Self::issued`] and [`Self::collected`] in one, which leaves nothing in memory.
    pub(crate) fn exchanged(&mut self, key: Issued, slave_got: Digest) {
        self.check_new(&key);
        compare(&key, key.at_s, key.pair, slave_got, &mut self.log);
    }

    pub(crate) fn followed(&self, id: KeyId) -> Option<&Issued> {
        self.followed.get(&id).map(|(key, _)| key)
    }

    pub fn violation(&mut self, at_s: f64, kind: Kind, detail: impl Into<String>) {
        self.log.add(at_s, kind, detail.into());
    }

    pub fn use_excuse(&mut self, excuse: Excuse) {
        *self.excuses.entry(excuse).or_default() += 1;
    }

    /// For a check that would otherwise fail. Returns `applies`.
    pub fn excuse_if(&mut self, applies: bool, excuse: Excuse) -> bool {
        if applies {
            self.use_excuse(excuse);
        }
        applies
    }

    /// The first few of each kind so far. Repeats and lost keys show only at the end.
    pub fn violations(&self) -> &[Violation] {
        &self.log.kept
    }

    /// The paths of the latest key that a master got, if the wire is recorded.
    pub fn sample_key(&self) -> Option<KeyPaths> {
        self.wire.stocks.latest_key()
    }

    /// For a key between two applications of one node, the pads that the wire has shown.
    pub fn pads(&self, id: KeyId) -> &[keybraid_core::wire::Place] {
        self.wire.stocks.pads(id)
    }

    /// The node that was last sent its deed, if it is wrapped or has a token.
    pub fn recorder(&self, id: KeyId) -> Option<NodeId> {
        self.wire.stocks.recorder(id)
    }

    /// Its source and its destination, as the wire has shown them.
    pub fn holders(&self, id: KeyId) -> (NodeId, NodeId) {
        let (source, _) = id.origin().expect("a node issued it");
        (source, self.wire.stocks.destination(id).unwrap_or(source))
    }

    /// The two nodes of a new key, whose master and slave have these homes and recovery nodes.
    pub fn ends_of(
        &self,
        id: KeyId,
        (from, to): (NodeId, NodeId),
        recovery: [Option<NodeId>; 2],
    ) -> (NodeId, NodeId) {
        let source = id.origin().map(|(source, _)| source);
        let is_destination =
            |node: &NodeId| self.has_wire && self.wire.stocks.destination(id).or(source) == Some(*node);
        (
            recovery[0].filter(|node| source == Some(*node)).unwrap_or(from),
            recovery[1].filter(is_destination).unwrap_or(to),
        )
    }

    /// Slaves have had until `end_s` to collect their keys. Each one that is left needs an excuse.
    pub fn collection_ended(&mut self, end_s: f64) {
        let mut left = Vec::from_iter(self.followed.values().filter(|(_, done)| !done).map(|(key, _)| *key));
        left.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        for key @ Issued { at_s, pair, id, ends, .. } in left {
            if let Some(excuse) = self.why_left(&key, end_s) {
                self.use_excuse(excuse);
                continue;
            }
            let (from, to) = (self.log.node(ends.0), self.log.node(ends.1));
            let detail = format!("pair {pair} ({from} to {to}) could never collect {id}");
            self.log.add(at_s, Kind::NeverCollected, detail);
        }
    }

    /// Ends the run.
    pub fn finish(&mut self) -> std::io::Result<Vec<Violation>> {
        let log = &mut self.log;
        self.ids.finish(|id, _| {
            log.add(0.0, Kind::RepeatedId, format!("{} was issued twice in the run", Uuid::from_u128(id)));
        })?;
        self.keys.finish(|first, second| {
            let (digest, pairs) = (Digest((first >> 64) as u64), (first as u32, second as u32));
            let detail = format!("pairs {} and {} both got the key with digest {digest}", pairs.0, pairs.1);
            log.add(f32::from_bits((second >> 32) as u32).into(), Kind::RepeatedKey, detail);
        })?;
        log.kept.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        Ok(log.kept.clone())
    }

    fn check_new(&mut self, key: &Issued) {
        let &Issued { at_s, pair, id, digest, .. } = key;
        match self.last_ids.get(&pair) {
            // UUIDs in their usual text sort as their bytes do.
            Some(&last) if id <= last => {
                if !key.retry {
                    self.log.add(at_s, Kind::IdOrder, format!("pair {pair} got {id} after {last}"));
                }
            }
            _ => _ = self.last_ids.insert(pair, id),
        }
        self.ids.add(id.0.as_u128());
        if key.key_bytes >= SHORTEST_UNIQUE_KEY_BYTES {
            let label = u64::from((at_s as f32).to_bits()) << 32 | u64::from(pair);
            self.keys.add(u128::from(digest.0) << 64 | u128::from(label));
        }
        match key.ends.0 == key.ends.1 {
            _ if !self.has_wire => {}
            true => self.wire.stocks.check_wrap(key, self.lone_nodes.contains(&key.ends.0), &mut self.log),
            false => self.wire.stocks.check_issued(key, &mut self.log),
        }
    }
}

fn compare(key: &Issued, at_s: f64, pair: u32, digest: Digest, log: &mut Log) {
    let id = key.id;
    if pair != key.pair {
        log.add(at_s, Kind::WrongPair, format!("pair {pair} got {id}, which belongs to pair {}", key.pair));
    } else if digest != key.digest {
        let detail = format!("pair {pair} got different bytes for {id}: digests {} and {digest}", key.digest);
        log.add(at_s, Kind::KeyMismatch, detail);
    }
}
