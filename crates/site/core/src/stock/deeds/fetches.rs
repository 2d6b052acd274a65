//! The two sides of one key's [salvage](crate::stock::moved::salvage): what a recovery node has asked for, and what a holder answers.
//!
//! A key crosses once. After that only the holder's word that it is unfinished is renewed, which needs no pad.

use std::collections::BTreeMap;

use subtle::ConstantTimeEq;

use crate::env::Env;
use crate::stock::ledger::{StoredKey, TagKey};
use crate::stock::shared::Shared;
use crate::wire::{Deed, Fates, ForwardingMessage, Heirloom, KeyClaim, StockId, Visit};
use crate::{KeyId, MILLISECOND, Micros, NodeId, SECOND};

/// A token outlives its keys by this long.
pub(in crate::stock) const ANSWER_LASTS: Micros = Fates::GOOD_FOR;
pub(in crate::stock) const ASK_EVERY: Micros = 200 * MILLISECOND;
/// A key that no call has wanted for this long is forgotten.
pub(in crate::stock) const KEPT_UNWANTED: Micros = 3600 * SECOND;
pub(in crate::stock) const IDS_PER_MESSAGE: usize = 256;

pub(in crate::stock) enum Salvaged {
    /// It has nothing but its bytes, marks and paths.
    Here(Box<StoredKey>),
    Awaited,
    /// It will not come this way.
    Gone,
}

pub(in crate::stock) struct Fetch {
    pub(in crate::stock) outcome: Salvaged,
    pub(in crate::stock) good_until: Micros,
    pub(in crate::stock) next_ask: Micros,
    pub(in crate::stock) wanted_at: Micros,
}

/// A wrap that a master's home has asked of the slave's recovery node.
pub(in crate::stock) struct Loan {
    pub lender: NodeId,
    pub next_ask: Micros,
    /// With whether the key had taken one path by then.
    pub heirloom: Option<(Heirloom, bool)>,
}

/// The keys that have been asked for, by holder and untagged ID. They are only in memory.
#[derive(Default)]
pub(in crate::stock) struct Salvage {
    pub(in crate::stock) fetches: BTreeMap<(NodeId, KeyId), Fetch>,
    /// By untagged ID.
    pub(in crate::stock) loans: BTreeMap<KeyId, Loan>,
    /// The keys whose fates are to be asked in each session, and whether each is a pad that its keeper is first to finish.
    unasked: BTreeMap<StockId, BTreeMap<KeyId, bool>>,
    /// Those that a retry has just put in the trail, each until when that counts.
    pub trailed: BTreeMap<KeyId, Micros>,
}

pub(in crate::stock) fn copy_of(stored: &StoredKey) -> Salvaged {
    let Some(key) = stored.key.clone() else { return Salvaged::Awaited };
    let (paths, is_hybrid) = (stored.paths.clone(), stored.is_hybrid);
    Salvaged::Here(
        StoredKey { paths, is_hybrid, ..StoredKey::new(key, &TagKey::default(), stored.single_path) }.into(),
    )
}

/// The stock in whose session `holder` is asked for this key.
pub(in crate::stock) fn session_with(env: &Env, holder: NodeId, untagged: KeyId) -> Option<StockId> {
    Some(StockId { source: holder, destination: env.me(), grade: untagged.origin()?.1 })
}

/// If not, it is probed. Questions would pile up for a node that is down.
pub(in crate::stock) fn is_answering(env: &mut Env, Shared { channel, .. }: &mut Shared) -> bool {
    let is_answering = channel.is_open() && env.now < channel.liveness.heard + ANSWER_LASTS;
    if !is_answering {
        channel.probe_every(env, ASK_EVERY);
    }
    is_answering
}

impl Salvage {
    /// For a call. `ask` asks the holder to ship the key, or returns false if there is no session yet.
    pub fn want(
        &mut self,
        env: &mut Env,
        from: StockId,
        untagged: KeyId,
        ask: impl FnOnce(&mut Env) -> bool,
    ) -> Salvaged {
        let now = env.now;
        let new =
            Fetch { outcome: Salvaged::Awaited, good_until: now + ANSWER_LASTS, next_ask: 0, wanted_at: now };
        let fetch = self.fetches.entry((from.source, untagged)).or_insert(new);
        fetch.wanted_at = now;
        match &fetch.outcome {
            Salvaged::Here(stored) if now < fetch.good_until => return copy_of(stored),
            Salvaged::Gone => return Salvaged::Gone,
            _ if now < fetch.next_ask => {}
            Salvaged::Here(_) => {
                fetch.next_ask = now + ASK_EVERY;
                self.ask_fate(env, from.source, untagged);
            }
            Salvaged::Awaited => fetch.next_ask = if ask(env) { now + ASK_EVERY } else { now },
        }
        Salvaged::Awaited
    }

    /// Whether the holder has been asked for this key, and has let the time for an answer pass.
    pub fn is_overdue(&self, env: &Env, holder: NodeId, untagged: KeyId) -> bool {
        let fetch = self.fetches.get(&(holder, untagged));
        fetch.is_some_and(|it| !matches!(it.outcome, Salvaged::Gone) && env.now >= it.good_until)
    }

    pub fn on_heirloom(&mut self, from: NodeId, claim: &KeyClaim, heirloom: &Heirloom, visit: &Visit) {
        if let Some(loan) = self.loans.get_mut(&claim.id.untagged()).filter(|it| it.lender == from) {
            loan.heirloom = Some((heirloom.clone(), visit.single_path));
        }
    }

    pub fn forget(&mut self, holder: NodeId, untagged: KeyId) {
        self.fetches.remove(&(holder, untagged));
    }

    pub fn on_shipped(&mut self, from: NodeId, untagged: KeyId, key: &StoredKey) {
        if let Some(fetch) = self.fetches.get_mut(&(from, untagged))
            && matches!(fetch.outcome, Salvaged::Awaited)
        {
            (fetch.outcome, fetch.next_ask) = (copy_of(key), 0);
        }
    }

    pub fn ask_fate(&mut self, env: &Env, holder: NodeId, untagged: KeyId) {
        if let Some(stock) = session_with(env, holder, untagged) {
            self.unasked.entry(stock).or_default().entry(untagged).or_default();
        }
    }

    /// The same for a pad whose key is finished, which its keeper is told first.
    pub fn spend_pad(&mut self, env: &Env, keeper: NodeId, pad: KeyId) {
        if let Some(stock) = session_with(env, keeper, pad) {
            self.unasked.entry(stock).or_default().insert(pad, true);
        }
    }

    /// The stocks in whose sessions there is something to [`inquire`](Self::inquire).
    pub fn stocks_to_ask(&mut self, env: &Env) -> Vec<StockId> {
        self.unasked.retain(|stock, _| !env.is_retired(stock.source));
        self.unasked.keys().copied().collect()
    }

    pub fn inquire(&mut self, env: &mut Env, shared: &mut Shared) {
        if !is_answering(env, shared) {
            return;
        }
        for ids in Vec::from_iter(self.unasked.remove(&shared.id).unwrap_or_default()).chunks(IDS_PER_MESSAGE)
        {
            let spent = Vec::from_iter(ids.iter().filter(|(_, is_spent)| *is_spent).map(|(id, _)| *id));
            if !spent.is_empty() {
                shared.send(ForwardingMessage::Withdraw(spent));
            }
            shared.send(ForwardingMessage::AskFates(env.now, ids.iter().map(|(id, _)| *id).collect()));
        }
    }

    /// Runs about once a second. It keeps the word on each key fresh, since a call could not wait for a far holder's.
    pub fn renew(&mut self, env: &Env) {
        self.trailed.retain(|_, until| env.now < *until);
        self.fetches.retain(|(holder, _), fetch| match fetch.outcome {
            Salvaged::Here(_) | Salvaged::Awaited => {
                env.now < fetch.wanted_at + KEPT_UNWANTED && !env.is_retired(*holder)
            }
            _ => env.now < fetch.good_until,
        });
        let here = self.fetches.iter().filter(|(_, fetch)| matches!(fetch.outcome, Salvaged::Here(_)));
        for (holder, untagged) in Vec::from_iter(here.map(|(name, _)| *name)) {
            self.ask_fate(env, holder, untagged);
        }
    }
}

pub(in crate::stock) fn is_sealed(deed: &Deed, untagged: KeyId, key: &StoredKey) -> bool {
    deed.seal.ct_eq(&deed.facts.seal(untagged, &key.tag_key.0)).into()
}
