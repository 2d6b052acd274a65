//! Ships again the bound keys that the other node has lost with its disk.

use std::collections::BTreeSet;

use super::shipping::{Cargo, Purpose, Shipment};
use super::{Shared, block};
use crate::routing::{self, Order, THIN_LANE};
use crate::site::Site;
use crate::wire::{Claim, Cut, Message, PoolMessage, StockMessage};
use crate::{KeyId, MILLISECOND, Micros, Secret};

const RETRY_AFTER: Micros = 200 * MILLISECOND;
const SHIPMENT_BYTES: u32 = 2048;
const SHIPMENTS_AT_ONCE: usize = 4;

/// One key in a shipment, which holds every key's head and then every key's tail.
#[derive(PartialEq, Eq)]
pub(super) struct Resent {
    slot: KeyId,
    head_bytes: u32,
    tail_bytes: u32,
}

#[derive(Default)]
pub(super) struct Restoring {
    /// The keys that the other node lacks.
    pub owed: BTreeSet<KeyId>,
    next_try: Micros,
}

impl Restoring {
    pub fn advance(&mut self, site: &mut Site, shared: &mut Shared) {
        let now = site.env.now;
        // Keys sent to a node that has lost its disk again would burn the pad that its secret needs.
        if self.owed.is_empty() || now < self.next_try || shared.channel.may_be_forgotten() {
            return;
        }
        self.next_try = now + RETRY_AFTER;
        self.owed.retain(|slot| site.ledger.get(shared.id, *slot).is_some());
        while shared.shipping.recently_stalled(now).count() < SHIPMENTS_AT_ONCE
            && shared.shipping.live().count() < SHIPMENTS_AT_ONCE
            && self.ship_some(site, shared).is_some()
        {}
    }

    /// Tells the other node which of the shipped bytes are which key.
    pub fn on_arrived(&mut self, site: &Site, shared: &mut Shared, shipment: &Shipment, keys: &[Resent]) {
        let lot = shipment.lot();
        let mut rest = lot.first;
        let mut heads = rest.split_front(keys.iter().map(|key| key.head_bytes).sum());
        let mut tails = if lot.second.len > 0 { lot.second } else { rest };
        let took_one_path = lot.second.len == 0 && !lot.mixed;
        for key in keys {
            let spans = vec![heads.split_front(key.head_bytes), tails.split_front(key.tail_bytes)];
            match site.ledger.get(shared.id, key.slot).filter(|_| self.owed.remove(&key.slot)) {
                Some(entry) => {
                    let cut =
                        Cut { id: key.slot, spans, single_path: entry.bound.single_path || took_one_path };
                    if let Some(binding) = shared.binding(vec![cut], &entry.bound.tag_key) {
                        shared.send(StockMessage::Restore(binding));
                    }
                }
                None => shared.channel.send(Message::Pool(PoolMessage::Discard(spans))),
            }
        }
    }

    /// Ships some of the owed keys that are not on their way, whatever the price. Returns `None` if
    /// there are none, or there is no route.
    fn ship_some(&self, site: &mut Site, shared: &mut Shared) -> Option<()> {
        let mut on_their_way = BTreeSet::new();
        for shipment in shared.shipping.live() {
            if let Purpose::Restore(keys) = &shipment.cargo.purpose {
                on_their_way.extend(keys.iter().map(|key| key.slot));
            }
        }
        let held = |slot: &KeyId| Some((*slot, site.ledger.get(shared.id, *slot)?.bound.key.as_ref()?));
        let mut unsent = self.owed.difference(&on_their_way).filter_map(held).peekable();
        let (_, first_key) = unsent.peek()?;
        let order = Order {
            to: shared.channel.peer,
            claim: Claim::Essential,
            shielded: shared.id.grade.shielded,
            least: first_key.len() as u32 + block::overhead(shared.id, false),
            most: SHIPMENT_BYTES,
            demand: None,
            is_ahead: false,
            avoid: &shared.shipping.suspects(site.env.now),
        };
        let route = routing::route(&site.relay.prices, site.env.me(), &order, site.env.now).ok()?;
        let cargo = load(unsent, route.bytes as usize);
        shared.ship(site, route, cargo);
        Some(())
    }
}

/// As many of these keys as fit in `room` bytes.
fn load<'a>(keys: impl Iterator<Item = (KeyId, &'a Secret)>, mut room: usize) -> Cargo {
    let (mut heads, mut tails, mut resent) = (Vec::new(), Vec::new(), Vec::new());
    for (slot, key) in keys {
        let Some(left) = room.checked_sub(key.len()) else { break };
        room = left;
        let (head, tail) = key.expose().split_at(key.len() - key.len().div_ceil(THIN_LANE as usize));
        resent.push(Resent { slot, head_bytes: head.len() as u32, tail_bytes: tail.len() as u32 });
        heads.push(head);
        tails.push(tail);
    }
    Cargo {
        key: Secret::concat(&[heads, tails].concat()),
        second_bytes: resent.iter().map(|key| key.tail_bytes).sum(),
        has_secret: false,
        is_first: false,
        purpose: Purpose::Restore(resent),
    }
}
