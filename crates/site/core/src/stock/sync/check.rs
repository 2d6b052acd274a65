//! A source's question to its destination, put after a call came, in case a copy of it has served too.
//!
//! Every key is bound at the destination first. So once that has answered, a source knows of every ID that the call's
//! must follow. A second member rules out a copy, so a node that has one asks nothing for a call.
//!
//! With no second member, the destination also stores whose each key is before its reply leaves. A revocation could
//! not otherwise erase the key after the loss of this disk.

use std::collections::BTreeMap;

use super::ledger_sync::LedgerSync;
use crate::env::{Env, REQUEST_DEADLINE};
use crate::stock::ledger::Ledger;
use crate::stock::shared::Shared;
use crate::wire::CheckMessage;
use crate::{KeyId, MILLISECOND, Micros};

/// A rekey must bear several losses.
const ASK_AGAIN_AFTER: Micros = 20 * MILLISECOND;

#[derive(Default)]
pub(crate) struct Check {
    /// When this session last asked, and when the latest question was put that has been answered.
    asked_at: Option<Micros>,
    answered_as_of: Option<Micros>,
    /// The ceiling of the last rival that a source has heard of, and when it did.
    rival: Option<(u64, Micros)>,
    /// By each waiting reply's last key.
    owners: BTreeMap<KeyId, Told>,
}

struct Told {
    at: Micros,
    is_stored: bool,
}

impl Check {
    /// Whether a call that came then may be served.
    pub fn covers(&self, env: &Env, arrived: Micros) -> bool {
        !env.tenure.is_alone() || self.answered_as_of >= Some(arrived)
    }

    /// `arrived` is that of the latest call that waits.
    pub fn ask(&mut self, env: &mut Env, shared: &mut Shared, arrived: Micros) {
        if env.tenure.is_alone() {
            self.ask_since(env, shared, arrived);
        }
    }

    fn ask_since(&mut self, env: &mut Env, shared: &mut Shared, arrived: Micros) {
        if shared.channel.is_open()
            && self.answered_as_of < Some(arrived)
            && self.asked_at.is_none_or(|at| at < arrived || env.reached(at + ASK_AGAIN_AFTER))
        {
            if self.asked_at.replace(env.now) >= Some(arrived) {
                shared.channel.probe(env);
            }
            shared.send(CheckMessage::Check(env.now));
            env.wake_at(env.now + ASK_AGAIN_AFTER);
        }
    }

    /// Whether the destination has been in this session since the last rival was heard of. If not, it is asked.
    ///
    /// A source must bind nothing until then. Its listing would call that rival's keys finished, as they are lower.
    pub fn outlasts_rival(&mut self, env: &mut Env, shared: &mut Shared, ceiling: u64) -> bool {
        // A standby's confirmation comes before each session.
        if ceiling == 0 || env.tenure.has_standby() {
            return true;
        }
        self.rival.take_if(|(known, _)| *known != ceiling);
        let (_, heard_at) = *self.rival.get_or_insert((ceiling, env.now));
        if !shared.channel.liveness.is_suspect(env.now) {
            self.ask_since(env, shared, heard_at);
        }
        self.answered_as_of >= Some(heard_at)
    }

    /// Whether the destination has stored whose these keys are. If not, it is asked to.
    pub fn are_owners_stored(
        &mut self,
        env: &mut Env,
        shared: &mut Shared,
        ledger: &Ledger,
        ids: &[KeyId],
    ) -> bool {
        let Some(&last) = ids.last().filter(|_| shared.channel.is_open()) else { return false };
        while self.owners.first_key_value().is_some_and(|(_, told)| env.now > told.at + REQUEST_DEADLINE) {
            self.owners.pop_first();
        }
        let told = self.owners.entry(last).or_insert_with(|| {
            LedgerSync::send_owners_of(env, ledger, shared, ids);
            shared.send(CheckMessage::StoreOwners(last));
            Told { at: env.now, is_stored: false }
        });
        if !told.is_stored && env.reached(told.at + ASK_AGAIN_AFTER) {
            told.at = env.now;
            shared.channel.probe(env);
            env.wake_at(env.now + ASK_AGAIN_AFTER);
        }
        told.is_stored
    }

    pub fn on_owners_stored(&mut self, last: KeyId) {
        self.owners.entry(last).and_modify(|told| told.is_stored = true);
    }

    pub fn on_answer(&mut self, asked_at: Micros) {
        self.answered_as_of = self.answered_as_of.max(self.asked_at.min(Some(asked_at)));
    }
}
