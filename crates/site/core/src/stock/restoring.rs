//! Ships again the bound keys that the other node has lost with its disk, or seeks for a slave that has moved.
//!
//! Keys that a slave has been sent can be many, and it has most likely read them. Unless it asks again, they give
//! way: the newest go as normal traffic, and the rest only on link key that bulk could have.

use std::collections::BTreeSet;
use std::iter::from_fn;

use super::context::{Common, Context};
use super::ledger::{Ledger, StoredKey, TagKey};
use super::payload;
use super::shared::Shared;
use super::shipping::{Contents, Purpose, Resent, Shipment, is_settling};
use crate::env::Env;
use crate::policy::{self, Query, Route, Size, THIN_LANE};
use crate::wire::{Binding, Claim, KeySpans, Message, PoolMessage, StockMessage};
use crate::{AuditEntry, AuditEvent, KeyId, MILLISECOND, Micros, Priority, Secret};

const RETRY_AFTER: Micros = 200 * MILLISECOND;
/// 40 kB a second.
const MICROS_PER_BYTE: Micros = 25;
const SHIPMENT_BYTES: u32 = 2048;
const SHIPMENTS_AT_ONCE: usize = 4;
/// Bulk can wait for long, with one copy of each key. This many bytes of them cannot starve a link for long.
const NEWEST_BYTES: u32 = 16 << 10;

#[derive(Default)]
pub(super) struct Restoring {
    /// The keys that the other node lacks.
    pub owed: BTreeSet<KeyId>,
    /// The keys that a slave is waiting for, there or here.
    wanted: BTreeSet<KeyId>,
    next_try: Micros,
    /// When more of [`NEWEST_BYTES`] may go, and how much has.
    next_turn: Micros,
    newest_bytes: u32,
}

impl Restoring {
    /// A slave is waiting for this key.
    pub fn forward(&mut self, untagged: KeyId) {
        if self.owed.insert(untagged) | self.wanted.insert(untagged) {
            self.next_try = 0;
        }
    }

    /// A slave is waiting here for a key that this node has lost.
    pub fn ask_for(&mut self, shared: &mut Shared, untagged: KeyId) {
        if self.wanted.insert(untagged) {
            ask_again(shared, untagged);
        }
    }

    pub fn advance(&mut self, cx: &mut Context, shared: &mut Shared) {
        let now = cx.env.now;
        let has_room = |Shared { shipping, .. }: &Shared| {
            shipping.recently_stalled(now).count().max(shipping.live().count()) < SHIPMENTS_AT_ONCE
        };
        // Keys sent to a node that has lost its disk again would burn the pad that its secret needs.
        if self.owed.is_empty()
            || shared.channel.may_be_forgotten()
            || !has_room(shared)
            || !cx.env.reached(self.next_try)
        {
            return;
        }
        self.owed.retain(|id| copy(&cx.common.ledger, shared, *id).is_some());
        let share = |priority| Claim::Share { priority, bytes_per_s: 0, is_doubtful: false };
        let ship = |this: &Self, cx: &mut Context, shared: &mut Shared, claim| -> u32 {
            from_fn(|| has_room(shared).then(|| this.ship_some(cx, shared, claim))?).sum()
        };
        // Urgent keys go first. But most of a long backlog were never issued, so the newest of the rest take turns with it.
        let mut urgent_bytes = if self.next_try == 0 { ship(self, cx, shared, Claim::Essential) } else { 0 };
        if urgent_bytes == 0 && now >= self.next_turn && self.newest_bytes < NEWEST_BYTES {
            let bytes = ship(self, cx, shared, share(Priority::Normal));
            self.newest_bytes += bytes;
            self.next_turn = if bytes > 0 { now + RETRY_AFTER } else { now };
        }
        urgent_bytes += ship(self, cx, shared, Claim::Essential);
        if shared.shipping.live().next().is_none() {
            self.ship_some(cx, shared, share(Priority::Bulk));
        }
        // Links that are just coming back take only small shipments, or none, so the pace goes by bytes.
        let pace = Micros::from(urgent_bytes.max(400)) * MICROS_PER_BYTE;
        self.next_try =
            now + if urgent_bytes > 0 || is_settling(cx.env, &shared.channel) { pace } else { RETRY_AFTER };
        cx.env.wake_at(self.next_try);
    }

    /// Tells the other node which of the shipped bytes are which key.
    pub fn on_arrived(&mut self, ledger: &Ledger, shared: &mut Shared, shipment: &Shipment, keys: &[Resent]) {
        let lot = shipment.lot();
        let mut rest = lot.first;
        let mut heads = rest.split_front(keys.iter().map(|key| key.head_bytes).sum());
        let mut tails = if lot.second.len > 0 { lot.second } else { rest };
        let took_one_path = lot.second.len == 0 && !lot.mixed;
        for key in keys {
            self.wanted.remove(&key.id);
            let spans = vec![heads.split_front(key.head_bytes), tails.split_front(key.tail_bytes)];
            match copy(ledger, shared, key.id).filter(|_| self.owed.remove(&key.id)) {
                Some(stored) => {
                    let blank = TagKey::default();
                    let tag_key = ledger.get(shared.id, key.id).map_or(&blank, |own| &own.stored.tag_key);
                    let single_path = stored.single_path || took_one_path;
                    let cut = KeySpans { id: key.id, spans, single_path, paths: Some(stored.paths.clone()) };
                    if let Some(binding) = shared.binding(vec![cut], tag_key) {
                        shared.send(StockMessage::Restore(binding, Vec::new()));
                    }
                }
                None => shared.channel.send(Message::Pool(PoolMessage::Discard(spans))),
            }
        }
    }

    /// Takes back keys that this node had lost, and takes in guests.
    pub fn on_restore(
        env: &mut Env,
        Common { ledger, seeker, .. }: &mut Common,
        shared: &mut Shared,
        binding: Binding,
    ) {
        let tag_key = shared.tag_key(&binding);
        for (key, paths) in binding.keys_with_paths() {
            let is_awaited = ledger.get(shared.id, key.id).is_some_and(|held| held.stored.key.is_none());
            match shared.take_key(tag_key.as_ref(), key) {
                Some(stored) if !is_awaited => {
                    seeker.admit(env, ledger, shared.channel.peer, key.id, StoredKey { paths, ..stored })
                }
                None if !is_awaited => {}
                Some(stored) => {
                    ledger.restore(env, shared.id, key.id, StoredKey { paths, ..stored });
                    env.journal.hurry();
                }
                // Its tag key was hidden under a secret that this node no longer holds, so ask again.
                None => ask_again(shared, key.id),
            }
        }
    }

    /// Ships some of the owed keys that are not on their way: urgent ones if the claim is essential, or else the rest.
    /// Returns their bytes, or `None` if there are no keys or no route.
    fn ship_some(&self, cx: &mut Context, shared: &mut Shared, claim: Claim) -> Option<u32> {
        let is_urgent = claim == Claim::Essential;
        let mut on_their_way = BTreeSet::new();
        for shipment in shared.shipping.live() {
            if let Purpose::Restore(keys) = &shipment.contents.purpose {
                on_their_way.extend(keys.iter().map(|key| key.id));
            }
        }
        let held = |id: &KeyId| {
            let stored = copy(&cx.common.ledger, shared, *id)?;
            let is_due = is_urgent == (!stored.is_handed_over || self.wanted.contains(id));
            Some((*id, stored.key.as_ref().filter(|_| is_due)?))
        };
        let mut unsent =
            self.owed.iter().rev().filter(|id| !on_their_way.contains(id)).filter_map(held).peekable();
        let (_, first_key) = unsent.peek()?;
        let least = first_key.len() as u32 + payload::overhead(shared.id, false);
        let query = Query {
            to: shared.channel.peer,
            claim,
            shielded: shared.id.grade.shielded,
            size: Size { least, most: SHIPMENT_BYTES, ..Size::default() },
            overhead: 0,
            key_bytes: 1,
            awaited: Some(0),
            avoid: &shared.shipping.suspects(cx.env.now),
        };
        let route = policy::route(cx.env, cx.carrier.levels(), &query).ok()?;
        let contents = load(unsent, route.bytes as usize);
        note_paths(cx.env, &contents, &route);
        let bytes = contents.key.len() as u32;
        shared.ship(cx.env, cx.carrier, route, contents);
        Some(bytes)
    }
}

fn ask_again(shared: &mut Shared, untagged: KeyId) {
    shared.send(StockMessage::Ledger { held: Vec::new(), missing: vec![untagged], complete_to: None });
}

/// An owed key, which is in another stock if its slave has moved.
fn copy<'a>(ledger: &'a Ledger, shared: &Shared, untagged: KeyId) -> Option<&'a StoredKey> {
    let source = Some(shared.id.source).filter(|_| shared.channel.leads);
    let elsewhere = || ledger.get(ledger.locate_own(source?, untagged)?, untagged);
    ledger.get(shared.id, untagged).or_else(elsewhere).map(|held| &held.stored)
}

/// Further relays are about to see these keys, whether or not the shipment arrives.
fn note_paths(env: &mut Env, contents: &Contents, route: &Route) {
    let Purpose::Restore(keys) = &contents.purpose else { return };
    for key in keys {
        let (head_bits, tail_bits) = (8 * key.head_bytes, 8 * key.tail_bytes);
        let path_bits = match route.second {
            None => vec![head_bits + tail_bits],
            Some(_) if key.id.origin().is_some_and(|(_, grade)| grade.shielded) => {
                vec![head_bits + tail_bits; 2]
            }
            Some(_) => vec![head_bits, tail_bits],
        };
        env.journal.audit(AuditEntry {
            unix_ms: env.unix_ms,
            event: AuditEvent::Resent,
            id: key.id,
            master: "".into(),
            slave: "".into(),
            key_bits: head_bits + tail_bits,
            paths: [&route.first].into_iter().chain(&route.second).cloned().collect(),
            path_bits,
        });
    }
    env.journal.hurry();
}

/// As many of these keys as fit in `room` bytes.
fn load<'a>(keys: impl Iterator<Item = (KeyId, &'a Secret)>, mut room: usize) -> Contents {
    let (mut heads, mut tails, mut resent) = (Vec::new(), Vec::new(), Vec::new());
    for (id, key) in keys {
        let Some(left) = room.checked_sub(key.len()) else { break };
        room = left;
        let (head, tail) = key.expose().split_at(key.len() - key.len().div_ceil(THIN_LANE as usize));
        resent.push(Resent { id, head_bytes: head.len() as u32, tail_bytes: tail.len() as u32 });
        heads.push(head);
        tails.push(tail);
    }
    Contents {
        key: Secret::concat(&[heads, tails].concat()),
        second_bytes: resent.iter().map(|key| key.tail_bytes).sum(),
        has_secret: false,
        is_first: false,
        refused_percent: 0,
        purpose: Purpose::Restore(resent),
    }
}
