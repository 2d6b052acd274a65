//! Handles the search for keys whose slave has moved.

use super::End;
use crate::env::Env;
use crate::stock::context::Context;
use crate::stock::deeds::fetches::Salvaged;
use crate::stock::forwarding;
use crate::stock::ledger::{ForHome, Presence};
use crate::stock::sync::restoring;
use crate::wire::{ForwardingMessage, Heirloom, Sighting, StockId};

impl End {
    pub(super) fn on_forwarding_message(&mut self, cx: &mut Context, message: ForwardingMessage) {
        use ForwardingMessage::*;
        let (env, common, shared) = (&mut *cx.env, &mut *cx.common, &mut self.shared);
        match (message, &mut self.source) {
            (Sighted(claim, seen, at), None) => {
                let held_in =
                    StockId::holding(claim.id, shared.id.source).filter(|_| at == Some(shared.id.source));
                // A destination hears late that its source has finished a key. Only now does this node know where to look.
                let is_finished = held_in.is_some_and(|stock| {
                    stock.source == env.me()
                        && seen.is_coming()
                        && common.ledger.presence(env, &common.serials, (stock, claim.id.untagged()))
                            == Presence::Finished
                });
                let seen = if is_finished { Sighting::Finished } else { seen };
                common.seeker.on_sighting(env, shared.id.source, claim, (seen, at))
            }
            (Seek(claim, stays, allows_one_path), Some(_)) => {
                common.take_early_visits(env, claim.id.untagged());
                let at = forwarding::destination_of(env, &common.ledger, claim.id.untagged());
                let untagged = claim.id.untagged();
                let has_one_path = |env: &Env| restoring::has_one_path(env, cx.carrier, shared);
                // The node that made a wrap gets it back by itself.
                let is_source = claim.id.origin().is_some_and(|(source, _)| source == shared.id.destination);
                let heirloom = common.estates.heirloom(env, &claim).filter(|_| !is_source);
                let visit = common.seeker.visits.get(claim.id.untagged()).cloned().unwrap_or_default();
                match forwarding::sight(
                    env,
                    (&mut common.ledger, &common.serials),
                    shared.id,
                    &claim,
                    stays,
                    has_one_path,
                ) {
                    Some(sighting) if sighting.is_coming() => {
                        let is_marked =
                            claim.refuse_single_path && common.ledger.mark_if_laxer(env, untagged);
                        let sighting = if is_marked { Sighting::Marked } else { sighting };
                        if self.ledger_sync.restoring.owes(claim.id.untagged()) {
                            common.keepers.forwarded_at = Some(env.now);
                        }
                        self.ledger_sync.restoring.forward(claim.id.untagged(), allows_one_path);
                        shared.send(Sighted(claim, sighting, at));
                        forwarding::tell_time_left(env, &common.ledger, shared, untagged);
                    }
                    Some(Sighting::Lacking) if visit.is_finished => {
                        shared.send(Sighted(claim, Sighting::Finished, at))
                    }
                    Some(Sighting::Lacking) if heirloom.is_some() => {
                        if let Some(deed) = heirloom.cloned()
                            && let Some(unmasked) = common.estates.unmask(&deed)
                        {
                            shared.send(HandedOn(claim, Heirloom { deed, unmasked }.into(), visit));
                        }
                    }
                    // Silence has the new home mark the key.
                    Some(Sighting::Lacking) if visit.single_path => {}
                    Some(sighting) => shared.send(Sighted(claim, sighting, at)),
                    None => {}
                }
            }
            (Visited(claim, stays, visit), Some(_)) => {
                forwarding::tell_time_left(env, &common.ledger, shared, claim.id.untagged());
                common.on_visited(env, shared, (claim, stays, visit))
            }
            (Salvage(deed, _), Some(_)) if let Some(answer) = common.hand_on(env, shared.id, &deed) => {
                shared.send(answer)
            }
            (Salvage(deed, allows_one_path), Some(_)) => match common.sight(env, shared.id, &deed) {
                Some((id, Salvaged::Here(_))) => self.ledger_sync.restoring.forward(id, allows_one_path),
                Some((id, Salvaged::Gone)) => shared.send(Unsalvageable(id)),
                Some((_, Salvaged::Awaited)) | None => {}
            },
            (HandedOn(claim, heirloom, visit), None) => {
                common.salvage.on_heirloom(shared.id.source, &claim, &heirloom, &visit);
                common.seeker.on_heirloom(env, shared.id.source, claim, heirloom, &visit)
            }
            (Unsalvageable(id), None) => common.on_gone(env, shared.id.source, id),
            (AskFates(asked_at, ids), Some(_)) => shared.send(Fates(common.fates(env, asked_at, ids))),
            (Fates(fates), None) => common.on_fates(env, shared.id.source, fates),
            (Withdraw(ids), None) => {
                ids.iter().for_each(|id| common.ledger.on_withdrawn(env, (shared.id, *id)));
                shared.send(Withdrawn(ids));
            }
            (Withdraw(pads), Some(_)) => pads
                .into_iter()
                .for_each(|pad| _ = common.ledger.on_pad_spent(env, shared.id.destination, pad)),
            (Withdrawn(ids), Some(_)) => {
                ids.into_iter().for_each(|id| common.ledger.withdrawals.on_stored(env, (shared.id, id)))
            }
            (Lasts(id, left), None) => common.seeker.on_time_left(env, shared.id.source, id, left),
            (Strays(strays), None) => {
                common.ledger.on_strays(env, shared.id, ForHome { strays, partings: Vec::new() })
            }
            (ReadOn(word), None) => {
                common.ledger.on_strays(env, shared.id, ForHome { strays: Vec::new(), partings: vec![word] })
            }
            (Noted(id, visit), None) => common.seeker.visits.on_noted(shared.id, id, &visit),
            (KnownMoves(count), None) => shared.known_moves = count,
            (KnownMoves(_), Some(_)) => common.ledger.strays.name_again(env, shared.id),
            // These are for the other end.
            (Sighted(..) | Noted(..) | Lasts(..) | Strays(_) | Unsalvageable(_), Some(_))
            | (HandedOn(..) | Fates(_) | ReadOn(_), Some(_))
            | (Seek(..) | Visited(..) | Salvage(..) | AskFates(..) | Withdrawn(_), None) => {}
        }
    }
}
