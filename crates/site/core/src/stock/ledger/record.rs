//! What any copy of an issued key can know of it, whichever form that is stored or sent in.
//!
//! A ledger's key, a deed, a deposit and a guest's visit each give a [`KeyRecord`]. Every part of one only ever goes
//! forward, so copies agree in whatever order they hear of each other. The formats themselves stay as they were released.

use std::borrow::Cow;

use super::{Promise, Stage, StoredKey};
use crate::env::Env;
use crate::wire::{Age, Deed, Facts, Issued, KeyClaim, Visit, Wrap};
use crate::{Export, Revocations, Revoked};

#[derive(Clone, Default)]
pub(crate) struct KeyRecord<'a> {
    /// With the pair's counts when it was issued.
    pub owner: Option<(Cow<'a, Issued>, Revoked)>,
    pub stage: Stage,
    pub promise: Promise,
    pub export: Export,
    pub single_path: bool,
    pub refuses_single_path: bool,
    /// Its latest, and whether the key was still hybrid under that.
    pub wrap: Option<(&'a Wrap, bool)>,
    pub age: Age,
    pub is_finished: bool,
}

/// Why no call is to have a key. Its lifetime is no such reason, since only its source can say that it is [over](super::terms).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Dead {
    /// Its token may still have to be kept.
    Finished,
    Revoked,
}

impl<'a> KeyRecord<'a> {
    /// Their ages must be as of the same moment. If they name two calls, this one's stands unless only the other has a token.
    pub fn merge(mut self, other: Self) -> Self {
        self.stage.catch_up(&other.stage);
        let (is_better_known, is_wrapped_later) =
            (other.owner_detail() > self.owner_detail(), other.wraps_before() > self.wraps_before());
        Self {
            owner: if is_better_known { other.owner } else { self.owner },
            stage: self.stage,
            promise: std::cmp::max_by_key(self.promise, other.promise, |it| it.rank()),
            export: self.export.max(other.export),
            single_path: self.single_path || other.single_path,
            refuses_single_path: self.refuses_single_path || other.refuses_single_path,
            wrap: if is_wrapped_later { other.wrap } else { self.wrap },
            age: self.age.merge(other.age),
            is_finished: self.is_finished || other.is_finished,
        }
    }

    pub fn why_dead(&self, revocations: &Revocations) -> Option<Dead> {
        match &self.owner {
            Some((key, counts)) if revocations.since(&key.master, &key.slave, *counts) => Some(Dead::Revoked),
            _ => self.is_finished.then_some(Dead::Finished),
        }
    }

    pub fn is_dead(&self, revocations: &Revocations) -> bool {
        self.why_dead(revocations).is_some()
    }

    /// Orders the copies of a sealed deed, of which one must be kept whole. No merge lowers it.
    pub fn progress(&self) -> impl Ord + use<> {
        let Self { is_finished, stage, single_path, .. } = self;
        (*is_finished, self.wraps_before(), stage.tokens().len(), stage.is_handed_over(), *single_path)
    }

    /// Whether its pair is known, and then whether its token is.
    pub fn owner_detail(&self) -> Option<bool> {
        self.owner.as_ref().map(|(issued, _)| issued.retry.is_some())
    }

    /// How many pads its earlier wraps had, if it has a wrap. That rises with each.
    pub fn wraps_before(&self) -> Option<usize> {
        self.wrap.map(|(wrap, _)| wrap.former_pads.len())
    }

    /// For a holder, which has checked the claim.
    pub fn into_visit(self) -> Visit {
        let Self { stage, single_path, is_finished, .. } = self;
        Visit {
            single_path,
            is_sent: stage.may_be_delivered(),
            read_under: stage.tokens().to_vec(),
            is_finished,
        }
    }
}

impl Promise {
    /// A retry may have had a key that another copy takes for unseen.
    fn rank(self) -> u8 {
        match self {
            Self::AsIssued => 0,
            Self::Unseen => 1,
            Self::Renewed => 2,
            Self::Withdrawn => 3,
        }
    }
}

impl StoredKey {
    /// Its age is as of its stamp. A key that is finished has left the ledger.
    pub fn record(&self) -> KeyRecord<'_> {
        KeyRecord {
            owner: self.issued.as_ref().map(|issued| (Cow::Borrowed(issued), self.revoked)),
            stage: self.stage.clone(),
            promise: self.promise,
            export: self.export,
            single_path: self.single_path,
            refuses_single_path: self.refuses_single_path,
            wrap: self.wrap.as_deref().map(|wrap| (wrap, self.is_hybrid)),
            age: self.stamp.age,
            is_finished: false,
        }
    }

    pub fn is_dead(&self, env: &Env) -> bool {
        self.record().is_dead(&env.config.revocations)
    }

    /// Merges another copy's record into its own.
    pub fn learn(&mut self, other: KeyRecord) {
        let own = self.record();
        let wraps_before = own.wraps_before();
        let merged = own.merge(other);
        let later_wrap = merged.wrap.filter(|_| merged.wraps_before() > wraps_before);
        let later_wrap = later_wrap.map(|(wrap, is_hybrid)| (wrap.clone(), is_hybrid));
        let KeyRecord { owner, stage, promise, export, single_path, refuses_single_path, age, .. } = merged;
        if let Some((issued, revoked)) = owner.map(|(issued, revoked)| (issued.into_owned(), revoked)) {
            (self.issued, self.revoked) = (Some(issued), revoked);
        }
        if let Some((wrap, is_hybrid)) = later_wrap {
            (self.wrap, self.is_hybrid) = (Some(wrap.into()), self.is_hybrid && is_hybrid);
        }
        (self.stage, self.promise, self.export, self.stamp.age) = (stage, promise, export, age);
        (self.single_path, self.refuses_single_path) = (single_path, refuses_single_path);
    }
}

impl Facts {
    pub(crate) fn record(&self) -> KeyRecord<'_> {
        KeyRecord {
            owner: self.issued.as_ref().map(|issued| (Cow::Borrowed(issued), self.revoked)),
            stage: Stage::of(self.is_in_reply, self.is_handed_over, self.read_under.clone()),
            promise: match (self.is_renewed, self.is_unseen) {
                (true, _) => Promise::Renewed,
                (false, true) => Promise::Unseen,
                (false, false) => Promise::AsIssued,
            },
            single_path: self.single_path,
            refuses_single_path: self.refuses_single_path,
            wrap: self.wrap.as_deref().map(|wrap| (wrap, self.is_hybrid)),
            ..KeyRecord::default()
        }
    }
}

impl Deed {
    pub(crate) fn record(&self) -> KeyRecord<'_> {
        let Self { facts, rider, .. } = self;
        let age = if rider.lifetime_s > 0 { Age::issued(rider.lifetime_s) } else { Age::default() };
        KeyRecord { age, is_finished: self.has_ended() || self.is_spent(), ..facts.record() }
    }
}

impl Visit {
    pub(crate) fn record(&self) -> KeyRecord<'static> {
        KeyRecord {
            stage: Stage::of(self.is_sent, false, self.read_under.clone()),
            single_path: self.single_path,
            is_finished: self.is_finished,
            ..KeyRecord::default()
        }
    }
}

impl KeyClaim {
    /// Its token is the slave's, and so no part of that.
    pub(crate) fn record(&self) -> KeyRecord<'static> {
        let Self { id, master, slave, revoked, .. } = self.clone();
        let issued = Issued { id, master, slave, retry: None };
        KeyRecord { owner: Some((Cow::Owned(issued), revoked)), ..KeyRecord::default() }
    }
}

#[cfg(test)]
mod tests;
