//! Keeps the two copies of each bound key in step, for one session: compares ledgers, stores and
//! confirms binds, and reports finished keys.

use std::collections::VecDeque;

use super::Shared;
use super::restoring::Restoring;
use crate::journal::Fence;
use crate::ledger::{BoundKey, Ending, Listing, TagKey};
use crate::site::Site;
use crate::wire::{Binding, Cut, StockMessage};
use crate::{KeyId, MILLISECOND, MIN_KEY_BYTES, Micros};

/// Collected keys are reported together this often. The source erases its copies within a further
/// 2.5 s, and takes the reports as signs of life.
const REPORT_DELAY: Micros = 1400 * MILLISECOND;
/// This many are reported without delay.
const REPORT_BATCH: usize = 256;
const IDS_PER_REPORT: usize = 16_384;

#[derive(Default)]
pub(super) struct Custody {
    /// This session has compared ledgers.
    pub reconciled: bool,
    pub restoring: Restoring,
    /// The parts of the other node's ledger that have come so far.
    listing: Listing,
    /// Binds to confirm once they are durable, each by its last key.
    unconfirmed: VecDeque<(Fence, KeyId)>,
    report_at: Option<Micros>,
}

impl Custody {
    pub fn open(site: &mut Site, shared: &mut Shared) -> Self {
        for message in site.ledger.listing(shared.id) {
            shared.send(message);
        }
        Self::default()
    }

    pub fn is_waiting(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    pub fn has_chores(&self) -> bool {
        !self.restoring.owed.is_empty() || self.report_at.is_some()
    }

    pub fn on_ledger(
        &mut self,
        site: &mut Site,
        shared: &Shared,
        held: Vec<KeyId>,
        missing: Vec<KeyId>,
        complete_to: Option<KeyId>,
    ) {
        if self.reconciled {
            let is_here = |slot: &KeyId| site.ledger.get(shared.id, *slot).is_some();
            return self.restoring.owed.extend(missing.into_iter().filter(is_here));
        }
        self.listing.held.extend(held);
        self.listing.missing.extend(missing);
        let Some(complete_to) = complete_to else { return };
        let theirs = Listing { complete_to, ..std::mem::take(&mut self.listing) };
        self.restoring.owed = site.ledger.reconcile(&mut site.env, shared.id, theirs);
        self.reconciled = true;
        if shared.channel.leads {
            let highest = site.ledger.account(shared.id).complete_to;
            site.witnesses.serials.pass(shared.id.destination, highest.serial());
        }
    }

    pub fn on_bind(&mut self, site: &mut Site, shared: &mut Shared, binding: Binding) {
        let Some(last) = binding.keys.last().map(|cut| cut.id) else { return };
        site.lender.on_bind(shared.id, last);
        let tag_key = shared.tag_key(&binding);
        for cut in &binding.keys {
            match take_key(shared, tag_key.as_ref(), cut) {
                Some(bound) if site.ledger.is_vacant(shared.id, cut.id) => {
                    site.ledger.bind(&mut site.env, shared.id, cut.id, bound)
                }
                _ => shared.send(StockMessage::Finished(vec![cut.id])),
            }
        }
        self.unconfirmed.push_back((site.env.journal.fence(), last));
    }

    pub fn on_borrow(&mut self, site: &mut Site, shared: &mut Shared) {
        let highest = site.ledger.account(shared.id).complete_to;
        shared.send(StockMessage::Lent(site.lender.lend(shared.id, highest)));
    }

    pub fn on_restore(&mut self, site: &mut Site, shared: &mut Shared, binding: Binding) {
        let tag_key = shared.tag_key(&binding);
        for cut in &binding.keys {
            let bound = take_key(shared, tag_key.as_ref(), cut);
            let awaited = site.ledger.get(shared.id, cut.id).is_some_and(|entry| entry.bound.key.is_none());
            match bound {
                _ if !awaited => {}
                Some(bound) => {
                    site.ledger.restore(&mut site.env, shared.id, cut.id, bound);
                    site.env.journal.fence();
                }
                // Its tag key was hidden under a secret that has since left this node's ring.
                None => shared.send(StockMessage::Ledger {
                    held: Vec::new(),
                    missing: vec![cut.id],
                    complete_to: None,
                }),
            }
        }
    }

    pub fn on_finished(&mut self, site: &mut Site, shared: &Shared, slots: Vec<KeyId>) {
        for slot in slots {
            site.ledger.finish(&mut site.env, shared.id, slot, Ending::Reported);
        }
    }

    pub fn advance(&mut self, site: &mut Site, shared: &mut Shared) {
        self.confirm_durable(site, shared);
        self.report_finished(site, shared);
        self.restoring.advance(site, shared);
    }

    fn confirm_durable(&mut self, site: &Site, shared: &mut Shared) {
        let next_durable = || self.unconfirmed.pop_front_if(|(fence, _)| site.env.journal.is_durable(*fence));
        if let Some((_, slot)) = std::iter::from_fn(next_durable).last() {
            shared.send(StockMessage::Bound(slot));
        }
    }

    fn report_finished(&mut self, site: &mut Site, shared: &mut Shared) {
        let finished = &mut site.ledger.account(shared.id).to_report;
        if finished.is_empty() {
            return;
        }
        let due = *self.report_at.get_or_insert(site.env.now + REPORT_DELAY);
        let is_going_anyway = shared.channel.has_output() || shared.channel.leads;
        if is_going_anyway || finished.len() >= REPORT_BATCH || site.env.now >= due {
            for slots in finished.chunks(IDS_PER_REPORT) {
                shared.send(StockMessage::Finished(slots.to_vec()));
            }
            finished.clear();
            self.report_at = None;
        }
    }
}

/// Spends the cut's bytes, even if the key then turns out to be of no use.
fn take_key(shared: &mut Shared, tag_key: Option<&TagKey>, cut: &Cut) -> Option<BoundKey> {
    let key = shared.pool.working.take(&cut.spans).filter(|key| key.len() >= MIN_KEY_BYTES as usize)?;
    Some(BoundKey::new(key, tag_key?, cut.single_path))
}
