//! Brings a recovery node the keys that only a lost node's [estate](super::estates) tells of.
//!
//! | Wanted by | Comes from |
//! |---|---|
//! | A master's retry | The key's destination |
//! | A slave whose master was at the same node | Its wrap, and the keepers of its pads |
//!
//! A holder ships a key only for a deed that the lost node has sealed, and to the home of the master that this names.
//! So only a slave's present home can open a wrap. If the slave moves on, the recovery node hands that an [`Heirloom`].

use super::Stocks;
use super::context::Common;
use super::fetches::{ANSWER_LASTS, Fetch, Salvaged, copy_of, is_sealed, sight};
use super::ledger::{Replay, Stage, StoredKey, TagKey, open_wrap};
use crate::env::Env;
use crate::planted::{self, Bug};
use crate::wire::{Deed, ForwardingMessage, Heir, Heirloom, KeyClaim, StockId, Wrap};
use crate::{AuditEvent, IssueRequest, KeyId, MILLISECOND, Micros, SECOND, Secret, Served, WaitingFor};

const ASK_EVERY: Micros = 200 * MILLISECOND;

impl Stocks {
    /// What a lost node gave for this call. `None` if nothing.
    pub(super) fn replay_inherited(&mut self, env: &mut Env, request: &IssueRequest) -> Option<Replay> {
        let (estates, call) =
            (&self.common.estates, request.call().filter(|_| !planted::has(Bug::ForgetEstate))?);
        if env.config.moves.refuges.recovery_of(&request.master).is_some_and(|it| !estates.is_whole(it)) {
            return Some(Replay::Wait(WaitingFor::Recovery));
        }
        let deeds = estates.of_call(call).filter_map(|(stock, deed)| {
            let issued = deed.facts.issued.clone()?;
            (issued.master == request.master && issued.slave == request.slave)
                .then(|| (issued, *stock, deed.clone()))
        });
        let mut deeds = Vec::from_iter(deeds);
        // The recorder may have an earlier attempt's too.
        let deeds = deeds.split_off(deeds.len().checked_sub(1)?.saturating_sub(request.count as usize - 1));
        let (mut keys, mut is_awaited) = (Vec::new(), false);
        for (issued, stock, deed) in &deeds {
            match self.salvage(env, (*stock, issued.id.untagged()), deed, !request.refuse_single_path) {
                Salvaged::Here(stored) => keys.push((issued, stored)),
                Salvaged::Awaited => is_awaited = true,
                Salvaged::Gone => {}
            }
        }
        let Common { estates, salvage, .. } = &mut self.common;
        if is_awaited || keys.is_empty() {
            let ended = deeds.iter().filter(|_| !is_awaited);
            ended.for_each(|(issued, ..)| estates.end_by(env.now + ANSWER_LASTS, issued.id.untagged()));
            return Some(Replay::Wait(WaitingFor::Recovery));
        }
        if keys.len() != request.count as usize {
            return Some(Replay::Gone);
        }
        let mut served = Served::default();
        for (issued, stored) in keys {
            let key = stored.key.clone()?;
            if salvage.trailed.insert(issued.id, env.now + ANSWER_LASTS).is_none() {
                issued.audit(env, AuditEvent::Issued, request.certificate, key.len(), &stored);
            }
            served.single_path |= stored.single_path;
            served.keys.push((issued.id, key));
        }
        // The call's own commit follows those entries.
        Some(Replay::Same(served, Default::default(), Default::default()))
    }

    /// Takes in a key from within a lost node as a guest, if there is such. Returns whether it is yet to come.
    pub(super) fn awaits_heirloom(&mut self, env: &mut Env, claim: &KeyClaim) -> bool {
        let (Common { estates, ledger, seeker, .. }, untagged) = (&self.common, claim.id.untagged());
        let own = estates.heirloom(env, claim).map(|deed| (deed.clone(), estates.unmask(deed)));
        let handed =
            || seeker.heirloom(claim).cloned().map(|Heirloom { deed, unmasked }| (deed, Some(unmasked)));
        let lacking = own.or_else(handed).filter(|_| ledger.locate(env.me(), untagged).is_none());
        let Some((deed, unmasked)) = lacking else { return false };
        match self.rebuild(env, untagged, &deed, unmasked, !claim.refuse_single_path) {
            Salvaged::Here(stored) => {
                let (tag_key, stage) = (TagKey::default(), Stage::of(false, false, deed.facts.read_under));
                let Common { seeker, ledger, .. } = &mut self.common;
                seeker.adopt(env, ledger, claim.clone(), StoredKey { tag_key, stage, ..*stored });
                false
            }
            Salvaged::Awaited => true,
            Salvaged::Gone => false,
        }
    }

    fn salvage(
        &mut self,
        env: &mut Env,
        (stock, untagged): (StockId, KeyId),
        deed: &Deed,
        one_path: bool,
    ) -> Salvaged {
        // Keepers send a pad only to its slave's home.
        let home = deed.facts.issued.as_ref().and_then(|it| env.config.moves.home(&it.slave));
        if home == Some(env.me()) && deed.heir().is_some_and(|heir| heir.node == env.me()) {
            self.rebuild(env, untagged, deed, self.common.estates.unmask(deed), one_path)
        } else {
            self.fetch(env, (stock, untagged), deed, one_path && !deed.facts.refuses_single_path)
        }
    }

    /// Fetches a wrap's pads, and opens it. Its slave must live here.
    fn rebuild(
        &mut self,
        env: &mut Env,
        untagged: KeyId,
        deed: &Deed,
        unmasked: Option<Secret>,
        one_path: bool,
    ) -> Salvaged {
        let (facts, one_path) = (&deed.facts, one_path && !deed.facts.refuses_single_path);
        let wrap = facts.wrap.as_deref().filter(|wrap| !wrap.text.is_empty());
        let (Some(heir), Some(wrap), Some(issued)) = (deed.heir(), wrap, &facts.issued) else {
            return Salvaged::Gone;
        };
        let (mut pads, mut is_awaited) = (Vec::new(), false);
        for (&pad @ (_, id), &seal) in wrap.pads.iter().zip(&heir.seals).take(super::keepers::PADS) {
            match self.fetch(env, pad, &Deed { seal, facts: Heir::facts_of_pad(id, &issued.slave) }, one_path)
            {
                Salvaged::Here(pad) => pads.push(*pad),
                Salvaged::Awaited => is_awaited = true,
                Salvaged::Gone => return Salvaged::Gone,
            }
        }
        let Some(unmasked) = unmasked.filter(|_| !is_awaited) else { return Salvaged::Awaited };
        let wrap = Wrap { text: unmasked.expose().to_vec(), ..wrap.clone() };
        let opened = open_wrap(untagged, &wrap, &Vec::from_iter(&pads), None).filter(|_| !pads.is_empty());
        let Some(mut key) = opened.filter(|key| is_sealed(deed, untagged, key)) else {
            return Salvaged::Gone;
        };
        key.single_path |= facts.single_path || pads.iter().any(|pad| pad.single_path);
        key.is_hybrid &= facts.is_hybrid;
        Salvaged::Here(key.into())
    }

    fn fetch(
        &mut self,
        env: &mut Env,
        (stock, untagged): (StockId, KeyId),
        deed: &Deed,
        one_path: bool,
    ) -> Salvaged {
        let from = StockId { source: stock.destination, destination: env.me(), grade: stock.grade };
        if from.source == env.me() {
            return sight(env, &self.common.ledger, from, deed).unwrap_or_default().1;
        }
        if env.is_retired(from.source) || stock.is_for_guests() {
            return Salvaged::Gone;
        }
        let new = Fetch { next_ask: 0, outcome: Salvaged::Awaited };
        let fetch = self.common.salvage.fetches.entry((from.source, untagged)).or_insert(new);
        match &fetch.outcome {
            Salvaged::Here(stored) => return copy_of(stored),
            Salvaged::Gone => return Salvaged::Gone,
            Salvaged::Awaited => {}
        }
        let ask = || ForwardingMessage::Salvage(deed.clone().into(), one_path);
        if env.now >= fetch.next_ask && self.table.activate(env, from).tell(env, ask()) {
            fetch.next_ask = env.now + ASK_EVERY;
        }
        Salvaged::Awaited
    }

    /// Runs about once a second.
    pub(super) fn expire_salvage(&mut self, env: &mut Env) {
        let Common { estates, salvage, seeker, .. } = &mut self.common;
        salvage.fetches.retain(|_, fetch| env.now < fetch.next_ask + ANSWER_LASTS - SECOND);
        salvage.trailed.retain(|_, until| env.now < *until);
        seeker.visits.finished().for_each(|id| estates.end_by(env.now + ANSWER_LASTS, id));
        estates.expire(env);
    }
}
