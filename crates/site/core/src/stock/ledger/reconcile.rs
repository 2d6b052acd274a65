//! Compares two nodes' ledgers when a session opens.
//!
//! | This node      | The other node               | So                          |
//! |----------------|------------------------------|-----------------------------|
//! | holds the key  | has finished it              | finish it                   |
//! | holds the key  | lost it, or never entered it | send it again               |
//! | lacks the key  | holds it                     | wait for it                 |
//! | lacks the key  | lacks it too                 | it is gone with both disks  |

use std::collections::{BTreeMap, BTreeSet};

use super::{Account, HeldKey, Ledger, StoredKey};
use crate::KeyId;
use crate::env::Env;
use crate::wire::{LedgerMessage, Memo, MemoMessage, Message, StockId};

const IDS_PER_MESSAGE: usize = 16_384;
/// A source issues no more keys from a stock that holds this many, so that a lost disk can have them all back.
const MAX_STOCK_KEYS: usize = 5 << 20;
/// The most keys of one stock that a node waits to be sent again, with room for those that are bound ahead.
/// It bounds what a lying peer can cost.
const MAX_AWAITED: usize = MAX_STOCK_KEYS + (1 << 20);

/// The other node's unfinished keys.
#[derive(Default)]
pub(crate) struct Listing {
    /// In order, unless that node lies.
    pub held: Vec<KeyId>,
    pub missing: BTreeSet<KeyId>,
    /// Any key up to this one that is in neither set is finished.
    pub complete_to: KeyId,
    pub memos: BTreeMap<KeyId, Memo>,
}

impl Listing {
    /// Takes one part. Of the keys that the other node has lost, only those held here matter.
    pub fn add(&mut self, ours: &Account, held: Vec<KeyId>, missing: Vec<KeyId>) {
        for id in held {
            if self.held.len() + ours.missing < ours.entries.len() + MAX_AWAITED
                || self.held.last() < Some(&id) && ours.entries.contains_key(&id)
            {
                self.held.push(id);
            }
        }
        self.missing.extend(missing.into_iter().filter(|id| ours.entries.contains_key(id)));
    }

    /// They follow the keys that they are of.
    pub fn add_memos(&mut self, memos: Vec<(KeyId, Memo)>) {
        self.memos.extend(
            memos
                .into_iter()
                .filter(|(id, _)| self.held.binary_search(id).is_ok() || self.missing.contains(id)),
        );
    }
}

impl Ledger {
    pub fn is_full(&self, stock: StockId) -> bool {
        self.find_account(stock).is_some_and(|account| account.entries.len() >= MAX_STOCK_KEYS)
    }

    /// The messages that open a session. They replace any reports that were still to be made.
    pub fn listing(&mut self, env: &mut Env, stock: StockId) -> Vec<Message> {
        self.finish_reported_now(env, stock);
        let mut messages = self.upgrade_messages(env, stock);
        let account = self.account(stock);
        account.finished = account.lapsed.iter().map(|(_, untagged)| *untagged).collect();
        account.read.clear();
        account.unsent_memos = account.new_memos.keys().copied().collect();
        // A source that has restarted counts these against their quotas again.
        let collected = account.entries.iter().filter(|(_, held)| held.stored.may_be_delivered());
        account.collected = collected.map(|(untagged, _)| *untagged).collect();
        let entries: Vec<_> = account.entries.iter().map(|(untagged, held)| (untagged, &**held)).collect();
        let part = |entries: &[(&KeyId, &HeldKey)]| {
            let (mut held, mut missing) = (Vec::new(), Vec::new());
            for (untagged, entry) in entries {
                if entry.stored.key.is_some() { &mut held } else { &mut missing }.push(**untagged);
            }
            LedgerMessage::Ledger { held, missing, complete_to: None }.into()
        };
        let complete_to = Some(account.complete_to);
        let last = LedgerMessage::Ledger { held: Vec::new(), missing: Vec::new(), complete_to };
        // An old disk must hear what was read before it delivers anything.
        let read =
            entries.iter().flat_map(|(id, held)| held.stored.read_under.iter().map(|token| (**id, *token)));
        let read = Vec::from_iter(read);
        messages
            .extend(read.chunks(IDS_PER_MESSAGE).map(|part| LedgerMessage::ReadUnder(part.to_vec()).into()));
        messages.extend(entries.chunks(IDS_PER_MESSAGE).map(part));
        let memos = Vec::from_iter(entries.iter().filter_map(|(id, held)| Some((**id, held.stored.memo?))));
        messages.extend(memos.chunks(IDS_PER_MESSAGE).map(|part| MemoMessage::Memos(part.to_vec()).into()));
        messages.push(last.into());
        messages
    }

    /// Returns the keys that this node must send again, and those that both lack.
    pub fn reconcile(
        &mut self,
        env: &mut Env,
        stock: StockId,
        mut theirs: Listing,
    ) -> (BTreeSet<KeyId>, Vec<KeyId>) {
        let account = self.account(stock);
        let ours_complete_to = account.complete_to;
        let (mut owed, mut lost, mut finished) = (BTreeSet::new(), Vec::new(), Vec::new());
        // Both nodes answer no call meanwhile, so the two lists are walked once, side by side.
        theirs.held.sort_unstable();
        let mut listed = theirs.held.iter().peekable();
        for (&untagged, entry) in &account.entries {
            while listed.next_if(|id| **id < untagged).is_some() {}
            if listed.peek() == Some(&&untagged) {
                continue;
            }
            match untagged > theirs.complete_to || theirs.missing.contains(&untagged) {
                true if entry.stored.key.is_some() => _ = owed.insert(untagged),
                true => lost.push(untagged),
                false => finished.push(untagged),
            }
        }
        let may_be_behind = self.may_be_behind(env, stock);
        if may_be_behind {
            finished.iter().for_each(|untagged| self.on_outdated(stock, *untagged));
        }
        self.finish_reported(env, stock, finished);
        for untagged in theirs.held {
            if ours_complete_to < untagged
                && untagged <= theirs.complete_to
                && self.is_vacant(stock, untagged)
            {
                self.restore(env, stock, untagged, StoredKey::default());
            }
        }
        theirs.memos.into_iter().for_each(|(untagged, memo)| self.on_listed_memo(env, stock, untagged, memo));
        let account = self.account(stock);
        account.store_watermark(env, stock, theirs.complete_to);
        account.is_caught_up = true;
        account.terms.settle_counts(env, stock, may_be_behind);
        if std::mem::take(&mut account.terms.is_from_old_disk) {
            account.terms.store(env, stock);
            self.store_pages(env);
        }
        (owed, lost)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::{Config, Denied, Input, IssueRequest, Limits, Node, NodeId, Now, Output, Refusal, RequestId};

    #[test]
    #[ignore = "needs 2 GB of memory"]
    fn a_full_stock_refuses_even_a_pair_that_has_no_keys() {
        let (id, mut now) = (NodeId(0), Now { micros: 0, unix_ms: 0 });
        let (topology, moves, revocations) = Default::default();
        let config =
            Config { id, topology, moves, revocations, witnesses: vec![], limits: Limits::default() };
        let rng = Box::new(rand_chacha::ChaCha8Rng::seed_from_u64(0));
        let mut node = Node::new(config, Vec::<(crate::RecordKey, crate::Secret)>::new(), rng, now).unwrap();
        let mut ask = |number: usize| {
            let request = IssueRequest {
                master: format!("master {number}").into(),
                slave: "bob".into(),
                slave_node: id,
                grade: Default::default(),
                count: 128,
                key_bytes: 32,
                refuse_single_path: false,
                retry: None,
                max_bits_per_s: None,
                waited: 0,
                revoked: [0; 2],
                slave_accepts_single_path: false,
            };
            node.handle(now, Input::Issue(RequestId(number as u64), request));
            loop {
                let mut outputs = Vec::new();
                node.poll(now, &mut outputs);
                if outputs.is_empty() {
                    now.micros = node.wake_at();
                }
                if outputs.iter().any(|output| matches!(output, Output::Commit(_))) {
                    node.handle(now, Input::Synced);
                }
                if let Some(Output::Reply(_, reply)) =
                    outputs.iter().find(|it| matches!(it, Output::Reply(..)))
                {
                    return reply.as_ref().map(drop).map_err(|denied| *denied);
                }
            }
        };
        let batches = MAX_STOCK_KEYS / 128;
        assert_eq!((0..batches).try_for_each(&mut ask), Ok(()));
        assert_eq!(ask(batches), Err(Denied::Refused(Refusal::Quota)));
    }

    #[test]
    fn a_full_stock_is_awaited_whole() {
        let ids = (0..MAX_STOCK_KEYS as u128 + 100_000).map(|number| KeyId(uuid::Uuid::from_u128(number)));
        let mut listing = Listing::default();
        listing.add(&Account::default(), ids.collect(), Vec::new());
        assert_eq!(listing.held.len(), MAX_STOCK_KEYS + 100_000);
    }

    #[test]
    fn a_list_without_end_takes_bounded_memory() {
        let ids =
            || (0..MAX_AWAITED as u128 + 1000).map(|number| KeyId(uuid::Uuid::from_u128(number))).collect();
        let mut listing = Listing::default();
        listing.add(&Account::default(), ids(), ids());
        assert_eq!((listing.held.len(), listing.missing.len()), (MAX_AWAITED, 0));
    }
}
