//! Keeps the two copies of each bound key in step: confirms binds, reports finished keys, and
//! sends again what the other node has lost.

use std::collections::{BTreeSet, VecDeque};

use super::Shared;
use super::shipping::{self, Cargo, Purpose, Shipment};
use crate::journal::Fence;
use crate::ledger::{BoundKey, Ending, Listing, TagKey};
use crate::node::Site;
use crate::routing::{self, Order};
use crate::wire::{Binding, Claim, Cut, Message, PoolMessage, StockMessage};
use crate::{KeyId, MILLISECOND, Micros, Secret};

/// Collected keys are reported together this often. The source erases its copies within a further
/// 2.5 s, and takes the reports as signs of life.
const REPORT_DELAY: Micros = 1400 * MILLISECOND;
const REPORT_BATCH: usize = 256;
const RESTORE_RETRY: Micros = 200 * MILLISECOND;
const RESTORE_BYTES: usize = 2048;
const RESTORES_AT_ONCE: usize = 4;

#[derive(Default)]
pub(super) struct Custody {
    /// This session has compared ledgers.
    pub reconciled: bool,
    listing: Listing,
    /// Keys that the other node lacks.
    owed: BTreeSet<KeyId>,
    next_restore: Micros,
    /// Binds to confirm once they are durable.
    unconfirmed: VecDeque<(Fence, KeyId)>,
    report_at: Option<Micros>,
}

/// A restored key sends this many of its last bytes over the second lane.
fn tail_bytes(key: &Secret) -> usize {
    key.len().div_ceil(32)
}

impl Custody {
    pub fn open(site: &mut Site, shared: &mut Shared) -> Self {
        site.ledger.listing(shared.id).into_iter().for_each(|message| shared.send(message));
        Self::default()
    }

    pub fn is_waiting(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    pub fn has_chores(&self) -> bool {
        !self.owed.is_empty() || self.report_at.is_some()
    }

    pub fn on_ledger(&mut self, site: &mut Site, shared: &Shared, part: Listing, complete_to: Option<KeyId>) {
        if self.reconciled {
            let is_ours =
                |id: &KeyId| site.ledger.get(*id).is_some_and(|entry| entry.bound.stock == shared.id);
            return self.owed.extend(part.missing.into_iter().filter(is_ours));
        }
        self.listing.held.extend(part.held);
        self.listing.missing.extend(part.missing);
        if let Some(complete_to) = complete_to {
            self.owed = site.ledger.reconcile(
                &mut site.env,
                shared.id,
                std::mem::take(&mut self.listing),
                complete_to,
            );
            self.reconciled = true;
            if shared.channel.leads {
                site.witnesses.serials.raise(complete_to.serial() + 1);
            }
        }
    }

    pub fn on_bind(&mut self, site: &mut Site, shared: &mut Shared, binding: Binding) {
        let Some(last) = binding.keys.last().map(|cut| cut.id) else { return };
        let tag_key = shared.tag_key(&binding);
        for cut in &binding.keys {
            match take_key(shared, tag_key.as_ref(), cut) {
                Some(bound) if site.ledger.is_vacant(shared.id, cut.id) => {
                    site.ledger.bind(&mut site.env, cut.id, bound)
                }
                _ => shared.send(StockMessage::Finished(vec![cut.id])),
            }
        }
        self.unconfirmed.push_back((site.env.journal.fence(), last));
    }

    pub fn on_restore(&mut self, site: &mut Site, shared: &mut Shared, binding: Binding) {
        let tag_key = shared.tag_key(&binding);
        for cut in &binding.keys {
            let awaited = site
                .ledger
                .get(cut.id)
                .is_some_and(|entry| entry.bound.stock == shared.id && entry.bound.key.is_none());
            if let Some(bound) = take_key(shared, tag_key.as_ref(), cut).filter(|_| awaited) {
                site.ledger.restore(&mut site.env, cut.id, bound);
                site.env.journal.fence();
            } else if awaited {
                // Its tag key was hidden under a secret that has since left this node's ring.
                shared.send(StockMessage::Ledger {
                    held: Vec::new(),
                    missing: vec![cut.id],
                    complete_to: None,
                });
            }
        }
    }

    pub fn on_finished(&mut self, site: &mut Site, shared: &Shared, ids: Vec<KeyId>) {
        for id in ids {
            if site.ledger.get(id).is_some_and(|entry| entry.bound.stock == shared.id) {
                site.ledger.finish(&mut site.env, id, Ending::Reported);
            }
        }
    }

    /// Tells the other node which of the shipped bytes are which key.
    pub fn on_restore_arrived(
        &mut self,
        site: &Site,
        shared: &mut Shared,
        shipment: &Shipment,
        keys: &[(KeyId, u32, u32)],
    ) {
        let mut lot = shipment.lot();
        let braided = lot.second.len > 0 || lot.mixed;
        let mut tails = lot.first;
        let mut heads = tails.split_front(keys.iter().map(|(_, head, _)| head).sum());
        let tails = if lot.second.len > 0 { &mut lot.second } else { &mut tails };
        for &(id, head, tail) in keys {
            let spans = vec![heads.split_front(head), tails.split_front(tail)];
            match site.ledger.get(id).filter(|_| self.owed.remove(&id)) {
                Some(entry) => {
                    let cut = Cut { id, spans, single_path: entry.bound.single_path || !braided };
                    if let Some(binding) = shared.binding(vec![cut], &entry.bound.tag_key) {
                        shared.send(StockMessage::Restore(binding));
                    }
                }
                None => shared.channel.send(Message::Pool(PoolMessage::Discard(spans))),
            }
        }
    }

    pub fn advance(&mut self, site: &mut Site, shared: &mut Shared) {
        let mut confirmed = None;
        while let Some((_, id)) =
            self.unconfirmed.pop_front_if(|(fence, _)| site.env.journal.is_durable(*fence))
        {
            confirmed = Some(id);
        }
        confirmed.into_iter().for_each(|id| shared.send(StockMessage::Bound(id)));

        let finished = &mut site.ledger.account(shared.id).to_report;
        if !finished.is_empty() {
            let due = *self.report_at.get_or_insert(site.env.now + REPORT_DELAY);
            let is_going_anyway = shared.channel.has_output() || shared.channel.leads;
            if is_going_anyway || finished.len() >= REPORT_BATCH || site.env.now >= due {
                finished
                    .chunks(64 * REPORT_BATCH)
                    .for_each(|ids| shared.send(StockMessage::Finished(ids.to_vec())));
                finished.clear();
                self.report_at = None;
            }
        }
        if !self.owed.is_empty() && site.env.now >= self.next_restore {
            self.next_restore = site.env.now + RESTORE_RETRY;
            self.owed.retain(|id| site.ledger.get(*id).is_some());
            while shared.shipping.recently_stalled(site.env.now).count() < RESTORES_AT_ONCE
                && self.restore(site, shared).is_some()
            {}
        }
    }

    /// Ships some of the owed keys that are not on their way, whatever the price.
    fn restore(&mut self, site: &mut Site, shared: &mut Shared) -> Option<()> {
        let on_their_way = |shipment: &'_ Shipment| match &shipment.cargo.purpose {
            Purpose::Restore(keys) => keys.iter().map(|(id, ..)| *id).collect(),
            _ => Vec::new(),
        };
        let shipped: BTreeSet<_> = shared.shipping.live().flat_map(on_their_way).collect();
        let unsent = self
            .owed
            .difference(&shipped)
            .filter_map(|id| Some((*id, site.ledger.get(*id)?.bound.key.as_ref()?)));
        let first_len =
            unsent.clone().next().filter(|_| shared.shipping.live().count() < RESTORES_AT_ONCE)?.1.len();

        let order = Order {
            to: shared.channel.peer,
            claim: Claim::Essential,
            shielded: shared.id.grade.shielded,
            least: first_len as u32 + shipping::overhead(shared.id, false),
            most: RESTORE_BYTES as u32,
            demand: None,
            is_ahead: false,
            avoid: &shared.shipping.suspects(site.env.now),
        };
        let route = routing::route(&site.relay.prices, site.env.me(), &order, site.env.now).ok()?;
        let mut room = route.bytes as usize;
        let fits =
            |(_, key): &(KeyId, &Secret)| room.checked_sub(key.len()).map(|left| room = left).is_some();
        let parts: Vec<_> = unsent
            .take_while(fits)
            .map(|(id, key)| (id, key.expose().split_at(key.len() - tail_bytes(key))))
            .collect();
        let (heads, tails): (Vec<_>, Vec<_>) = parts.iter().map(|(_, parts)| *parts).unzip();
        let keys =
            parts.iter().map(|(id, (head, tail))| (*id, head.len() as u32, tail.len() as u32)).collect();
        let cargo = Cargo {
            second_bytes: tails.iter().map(|tail| tail.len() as u32).sum(),
            key: Secret::concat(&[heads, tails].concat()),
            has_secret: false,
            is_first: false,
            purpose: Purpose::Restore(keys),
        };
        shared.shipping.start(site, (shared.id, &mut shared.channel), route, cargo);
        Some(())
    }
}

fn take_key(shared: &mut Shared, tag_key: Option<&TagKey>, cut: &Cut) -> Option<BoundKey> {
    let key =
        shared.pool.working.take(&cut.spans).filter(|key| key.len() >= crate::MIN_KEY_BYTES as usize)?;
    let tag_key = tag_key?.clone();
    Some(BoundKey { stock: shared.id, key: Some(key), tag_key, single_path: cut.single_path, issued: None })
}
