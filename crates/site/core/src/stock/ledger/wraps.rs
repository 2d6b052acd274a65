//! Gives a key between two applications of one node a life beyond its disk, as a [`Wrap`] in its [deed](super::deeds).
//!
//! Its pads are ordinary bound keys, so a lost disk gets them back as it does any. They stay in their stocks, and end
//! with the key. Their [keepers](crate::stock::local::keepers) are not told what they are.

use subtle::ConstantTimeEq;

use super::sides::Sides;
use super::{Accounts, Ending, HeldKey, Ledger, State, StoredKey, TagKey};
use crate::env::Env;
use crate::hybrid::Mixer;
use crate::mac::mac;
use crate::wire::{Heir, Place, Shares, StockId, Wrap};
use crate::{AppName, AuditEvent, KeyId, NodeId, Secret};

pub(super) enum Unwrapped {
    /// It has nothing but its secrets and paths.
    Whole(Box<StoredKey>),
    /// A pad is yet to come back, or an operator to put the mask back.
    Later,
    /// A pad is gone, or something has been altered.
    Never,
}

fn check_value(untagged: KeyId, tag_key: &[u8], key: &[u8]) -> [u8; Wrap::CHECK_BYTES] {
    // Neither an ID nor a seal's text begins with this byte.
    *mac(tag_key, &[&[0xfe], untagged.0.as_bytes(), key]).first_chunk().expect("it has 32 bytes")
}

/// Wraps `text`, or unwraps it. Returns `None` unless every pad is whole, and as long.
fn apply(
    text: &mut Secret,
    untagged: KeyId,
    pads: &[&StoredKey],
    mask: Option<&Mixer>,
    has_heir: bool,
) -> Option<()> {
    for pad in pads {
        let tag_key = if has_heir { &TagKey::default() } else { &pad.tag_key };
        let pad = Secret::concat(&[&tag_key.0, pad.key.as_ref()?.expose()]);
        (pad.len() == text.len()).then(|| text.xor(pad.expose()))?;
    }
    mask.iter().for_each(|mask| mask.key_streams().mix(untagged, text.expose_mut()));
    Some(())
}

/// The key has nothing but its secrets and paths. `None` if anything has been altered.
pub(crate) fn open_wrap(
    untagged: KeyId,
    wrap: &Wrap,
    pads: &[&StoredKey],
    mask: Option<&Mixer>,
) -> Option<StoredKey> {
    let (mut text, check_bytes) = match wrap.text.is_empty() {
        true => (Secret::zeroed(size_of::<TagKey>() + pads.first()?.key.as_ref().map_or(0, Secret::len)), 0),
        false => (Secret::copy_of(&wrap.text), Wrap::CHECK_BYTES),
    };
    apply(&mut text, untagged, pads, mask, wrap.heir.is_some())?;
    let (tag_key, rest) = text.expose().split_first_chunk()?;
    let (key, check) = rest.split_at(rest.len().checked_sub(check_bytes)?);
    let is_right = check.ct_eq(&check_value(untagged, tag_key, key)[..check_bytes]);
    let stored = StoredKey::new(Secret::copy_of(key), &TagKey(*tag_key), is_marked(pads));
    bool::from(is_right).then(|| StoredKey { paths: paths_of(pads), ..stored })
}

/// The node that must be able to open the wraps of this slave's keys.
fn heir_of(env: &Env, slave: &str) -> Option<NodeId> {
    let refuge = env.config.moves.refuges.of(slave)?;
    (refuge.home == env.me() && !env.is_retired(refuge.node)).then_some(refuge.node)
}

fn mask_for(own: &Mixer, heir: Option<NodeId>) -> Mixer {
    heir.map_or_else(|| own.clone(), |heir| own.for_heir(heir))
}

fn is_marked(pads: &[&StoredKey]) -> bool {
    pads.len() == 1 || pads.iter().any(|pad| pad.single_path)
}

fn paths_of(pads: &[&StoredKey]) -> Shares {
    pads.iter().flat_map(|pad| pad.paths.iter().cloned()).collect()
}

impl Accounts {
    fn held_pads(&self, pads: &[Place]) -> Option<Vec<&StoredKey>> {
        pads.iter().map(|(stock, id)| Some(&self.get(*stock, *id)?.stored)).collect()
    }

    /// The keys within this node, by grade and then newest first, from just after `last`.
    pub fn own_keys(&self, env: &Env, last: Option<Place>) -> impl Iterator<Item = (Place, &HeldKey)> {
        let me = env.me();
        let is_left = move |stock: &StockId| {
            (stock.source, stock.destination) == (me, me) && last.is_none_or(|(last, _)| *stock >= last)
        };
        self.iter().filter(move |(stock, _)| is_left(stock)).flat_map(move |(&stock, account)| {
            let end = last.filter(|(last, _)| *last == stock).map_or(u64::MAX, |(_, id)| id.serial());
            account.in_range(0..end).rev().map(move |(id, held)| ((stock, id), held))
        })
    }
}

impl Ledger {
    /// Whether no other machine stores this node's keys, and some neighbour could keep a pad.
    pub fn needs_wraps(env: &Env) -> bool {
        env.tenure.relies_on_recorder() && Self::wants_wraps(env)
    }

    /// A standby's disk can be lost with this one. So keys are wrapped beside that too, but no call is refused for it.
    pub fn wants_wraps(env: &Env) -> bool {
        (env.tenure.relies_on_recorder() || env.tenure.has_standby())
            && !env.config.topology.neighbours(env.me()).is_empty()
    }

    /// Whether any unfinished key has one, or is yet to be taken out of one.
    pub fn has_wraps(&self) -> bool {
        !self.pads.is_empty() || self.parked.wrapped().next().is_some()
    }

    /// Whether a key within this node has no wrap that would bring it back, or none as good as a new one.
    pub fn lacks_wrap(&self, env: &Env, held: &HeldKey) -> bool {
        self.lacks_wrap_for(env, held, held.stored.issued.as_ref().and_then(|it| heir_of(env, &it.slave)))
    }

    /// Whether such a key is to wait for its next wrap. Its last recovery node may be able to open the one that it has.
    pub fn keeps_wrap(&self, env: &Env, held: &HeldKey) -> bool {
        let Some(slave) = held.stored.issued.as_ref().map(|it| &it.slave) else { return false };
        !self.lacks_wrap_for(env, held, None) && self.awaits_heir(env, slave)
    }

    /// Whether this slave has a recovery node that could not open a new wrap.
    pub fn awaits_heir(&self, env: &Env, slave: &str) -> bool {
        heir_of(env, slave).is_some_and(|heir| Self::needs_wraps(env) && !self.renewal.has_mask_at(env, heir))
    }

    pub fn follow_map(&mut self, env: &Env) {
        let sides = Sides::without(env.me(), &env.config.topology);
        self.may_lack_wraps |= sides != self.sides;
        self.sides = sides;
    }

    /// Whether a pad of this slave's key could outlast this node at that keeper.
    pub fn may_keep(&self, env: &Env, slave: &str, keeper: NodeId) -> bool {
        self.sides.suits(keeper, heir_of(env, slave))
    }

    fn lacks_wrap_for(&self, env: &Env, held: &HeldKey, heir: Option<NodeId>) -> bool {
        let is_sound = |wrap: &Wrap| {
            !wrap.text.is_empty()
                && heir.is_none_or(|heir| wrap.heir.as_ref().is_some_and(|it| it.node == heir))
                && env
                    .config
                    .own_mask
                    .as_ref()
                    .is_none_or(|masks| wrap.mask.and_then(|name| masks.named(name)).is_some())
                && wrap.pads.iter().all(|pad| self.sides.suits(pad.0.destination, heir))
                && wrap
                    .pads
                    .iter()
                    .all(|pad| !self.accounts.is_gone(env, *pad) && !env.is_retired(pad.0.destination))
        };
        held.stored.key.is_some()
            && held.may_be_issued()
            && !held.stored.wrap.as_deref().is_some_and(is_sound)
    }

    /// Wraps a key under these unissued ones, whose bytes are then spent. Returns `None` if it or any of them has gone.
    pub fn wrap(
        &mut self,
        env: &mut Env,
        (own, untagged): Place,
        slave: &AppName,
        pads: Vec<Place>,
    ) -> Option<()> {
        let (stored, parts) = (&self.get(own, untagged)?.stored, self.accounts.held_pads(&pads)?);
        let (name, mask) = env.config.own_mask.as_ref().map(|masks| masks.at(self.renewal.epoch)).unzip();
        let (tag_key, key) = (&stored.tag_key.0, stored.key.as_ref()?.expose());
        let mut text = Secret::concat(&[tag_key, key, &check_value(untagged, tag_key, key)]);
        let heir = heir_of(env, slave).filter(|_| mask.is_some());
        apply(
            &mut text,
            untagged,
            &parts,
            mask.as_ref().map(|own| mask_for(own, heir)).as_ref(),
            heir.is_some(),
        )?;
        let seal =
            |(&(_, id), pad): (&Place, &&StoredKey)| Heir::facts_of_pad(id, slave).seal(id, &pad.tag_key.0);
        let heir = heir.map(|node| Heir { node, seals: pads.iter().zip(&parts).map(seal).collect() });
        let (paths, is_marked) = (paths_of(&parts), is_marked(&parts));
        let (mask, key_bytes) = (name, key.len());
        let stored = &mut self.get_mut(own, untagged)?.stored;
        let former_pads = stored.wrap.take().map(|it| [it.former_pads, it.pads].concat()).unwrap_or_default();
        stored.wrap = Some(Wrap { pads, former_pads, mask, text: text.expose().to_vec(), heir }.into());
        stored.single_path |= is_marked;
        stored.is_hybrid &= mask.is_some();
        stored.paths = paths;
        stored
            .issued
            .iter()
            .for_each(|issued| issued.audit(env, AuditEvent::Resent, None, key_bytes, stored));
        self.claim_pads(own, untagged);
        Some(())
    }

    /// The same for a key that has been issued. A retry that gets it waits for the write.
    pub fn wrap_issued(
        &mut self,
        env: &mut Env,
        place @ (own, untagged): Place,
        pads: Vec<Place>,
    ) -> Option<()> {
        let slave = self.get(own, untagged)?.stored.issued.as_ref().map(|issued| issued.slave.clone());
        self.wrap(env, place, &slave.unwrap_or_default(), pads)?;
        self.store_alone(env, own, untagged);
        let stored = env.journal.once_durable_in_time(());
        let call = self.get(own, untagged)?.stored.call();
        call.into_iter().for_each(|call| self.retries.await_write(call, stored.hold(())));
        Some(())
    }

    pub(super) fn unwrap(&self, env: &Env, untagged: KeyId, wrap: &Wrap) -> Unwrapped {
        let is_shielded = |id: KeyId| id.origin().is_some_and(|(_, grade)| grade.shielded);
        let is_possible = match wrap.pads[..] {
            [_] => !is_shielded(untagged),
            [first, second] => first.0.destination != second.0.destination,
            _ => false,
        };
        let is_spent = |&pad @ (stock, id): &Place| {
            stock.source != env.me()
                || stock.peer_of(env.me()).is_none()
                || is_shielded(untagged) && !stock.grade.shielded
                || self.accounts.is_gone(env, pad)
                || self.pads.get(&pad).is_some_and(|of| *of != untagged)
                || self
                    .get(stock, id)
                    .is_some_and(|it| it.state == State::Fresh || it.stored.issued.is_some())
        };
        if !is_possible || wrap.pads.iter().any(is_spent) {
            return Unwrapped::Never;
        }
        let mask = env.config.own_mask.as_ref().and_then(|masks| masks.named(wrap.mask?));
        let pads =
            self.accounts.held_pads(&wrap.pads).filter(|pads| pads.iter().all(|pad| pad.key.is_some()));
        let Some(pads) = pads else { return Unwrapped::Later };
        let heir = wrap.heir.as_ref().map(|heir| heir.node);
        let open = |mask: Option<&Mixer>| {
            open_wrap(untagged, wrap, &pads, mask).map(|key| Unwrapped::Whole(key.into()))
        };
        if mask.is_none() && wrap.mask.is_some() {
            // A wrong one ends no key, since the right file may yet be put back.
            let lent = heir.zip(wrap.mask).and_then(|name| self.renewal.lent.get(&name));
            return lent.and_then(|mask| open(Some(mask))).unwrap_or(Unwrapped::Later);
        }
        open(mask.map(|own| mask_for(&own, heir)).as_ref()).unwrap_or(Unwrapped::Never)
    }

    /// Those of a key that is held, or whose deed is parked.
    pub fn pads_of(&self, (own, untagged): Place) -> Vec<Place> {
        let held = self.get(own, untagged).and_then(|held| held.stored.wrap.as_deref());
        held.or_else(|| self.parked.wrap_of((own, untagged))).map_or_else(Vec::new, |wrap| wrap.pads.clone())
    }

    /// The key that this one is a pad of.
    pub fn wrapped_under(&self, pad: Place) -> Option<KeyId> {
        self.pads.get(&pad).copied()
    }

    /// Marks the pads of a key that is held, and whose wrap is believed.
    pub(super) fn claim_pads(&mut self, own: StockId, untagged: KeyId) {
        let Some(HeldKey { stored, .. }) = self.get(own, untagged) else { return };
        let is_handed_over = stored.stage.is_handed_over();
        Vec::from_iter(all_pads(stored)).into_iter().for_each(|pad| self.mark_pad(pad, Some(untagged)));
        if is_handed_over {
            self.on_wrapped_key_sent((own, untagged));
        }
    }

    /// As a key is loaded under that ID, or unloaded.
    pub(super) fn mark_pads(&mut self, stored: &StoredKey, of: Option<KeyId>) {
        all_pads(stored).for_each(|pad| self.mark_pad(pad, of));
    }

    fn mark_pad(&mut self, pad @ (stock, id): Place, of: Option<KeyId>) {
        _ = if let Some(of) = of { self.pads.insert(pad, of) } else { self.pads.remove(&pad) };
        let account = self.account(stock);
        if let Some(held) = account.remove(id) {
            account.insert(id, HeldKey { is_pad: of.is_some(), ..held });
        }
    }

    /// Its keepers are to hear of that, so that its pads give way to others if they must be sent again.
    pub fn on_wrapped_key_sent(&mut self, place: Place) {
        for (stock, pad) in self.pads_of(place) {
            if self.get(stock, pad).is_some_and(|held| !held.stored.stage.is_handed_over()) {
                self.on_sent_elsewhere(stock, pad);
                self.account(stock).collected.push(pad);
            }
        }
    }

    /// A key of this source's has been finished. Pads end with their key. A keeper finishes one only on this node's
    /// word, so then a disk that may be old has outlived its key.
    pub(super) fn finish_wrap(
        &mut self,
        env: &mut Env,
        place @ (stock, _): Place,
        stored: &StoredKey,
        ending: Ending,
    ) {
        for pad @ (stock, id) in all_pads(stored) {
            self.pads.remove(&pad);
            self.finish(env, stock, id, Ending::Unused);
        }
        let Some(id) = self.pads.remove(&place) else { return };
        let own = StockId::holding(id, env.me()).expect("this node numbered it");
        let is_inherited =
            self.get(own, id).is_some_and(|it| matches!(it.state, State::Loaded | State::InDoubt));
        if ending == Ending::Reported && self.accounts.may_be_old(env, stock) && is_inherited {
            self.finish_outdated(env, own, id);
        } else {
            self.may_lack_wraps = true;
        }
    }
}

fn all_pads(stored: &StoredKey) -> impl Iterator<Item = Place> {
    stored.wrap.iter().flat_map(|wrap| wrap.pads.iter().chain(&wrap.former_pads)).copied()
}
