//! A source names its [strays](super::strays) to their slaves' homes, as a [chore](crate::chores).
//!
//! It keeps looking through its keys, since any may be read or find its owner later. Each stray is named once in a
//! session. It is named again if its home asks, and now and then so that the home can forget those that have ended.

use std::collections::BTreeMap;

use super::{HeldKey, Issued, Ledger, State};
use crate::chores::PART_BYTES;
use crate::env::Env;
use crate::wire::{KeyClaim, ReadOn, StockId};
use crate::{History, KeyId, MILLISECOND, Micros, SECOND, encoding};

/// The least time from one look to the next, and from one naming of a stray to the next.
const LEAST_REST: Micros = 5 * SECOND;
/// With a backlog, those times are so long for each key that was seen, and for each that was named.
const REST_PER_SEEN: Micros = 50;
const REST_PER_NAMED: Micros = 5 * MILLISECOND;
pub(super) const NAMED_AGAIN_WITHIN: Micros = 600 * SECOND;
/// To look at a key costs as much as to compare so many.
const COST_OF_LOOK: usize = 8;

/// What the home of some moved slaves is to hear.
#[derive(Default)]
pub(crate) struct ForHome {
    pub strays: Vec<KeyClaim>,
    pub partings: Vec<ReadOn>,
}

/// What one home has been sent.
struct Named {
    since: Micros,
    /// By untagged ID, each with how many earlier stays its slave had.
    strays: BTreeMap<KeyId, u32>,
}

struct Look {
    /// The stock and serial from which it goes on.
    from: (StockId, u64),
    seen: u64,
    /// It has seen a key whose slave has moved, so another look must follow.
    has_found: bool,
}

#[derive(Default)]
pub(super) struct Naming {
    next_look: Option<Micros>,
    look: Option<Look>,
    named: BTreeMap<StockId, Named>,
}

impl Naming {
    pub fn name_again(&mut self, env: &Env, stock: StockId) {
        if self.named.remove(&stock).is_some() {
            self.look_soon(env);
        }
    }

    pub fn on_unsent(&mut self, stock: StockId, claims: &[KeyClaim]) {
        if let Some(named) = self.named.get_mut(&stock) {
            claims.iter().for_each(|claim| _ = named.strays.remove(&claim.id.untagged()));
        }
    }

    pub fn is_looking(&self) -> bool {
        self.look.is_some()
    }

    pub fn look_soon(&mut self, env: &Env) {
        self.next_look = (env.config.moves.count() > 0).then_some(env.now);
    }

    /// Some key may have become a stray.
    pub fn expect_look(&mut self, env: &Env) {
        if self.next_look.is_none() {
            self.look_soon(env);
        }
    }
}

impl Ledger {
    /// Runs about once a second. Begins a look for strays, and a round of [partings](super::partings), if those are due.
    pub fn begin_naming_strays(&mut self, env: &Env) {
        self.partings.begin_telling(env);
        let Naming { next_look, look, named } = &mut self.strays.naming;
        if look.is_some() {
            return;
        }
        named.retain(|_, Named { since, strays }| {
            env.now < *since + (strays.len() as Micros * REST_PER_NAMED).clamp(LEAST_REST, NAMED_AGAIN_WITHIN)
        });
        if next_look.take_if(|at| env.now >= *at).is_some() {
            *look = self.accounts.iter().next().map(|(stock, _)| Look {
                from: (*stock, 0),
                seen: 0,
                has_found: false,
            });
        }
    }

    /// The next part of each, by this node's stocks with the slaves' homes.
    pub fn take_strays(&mut self, env: &mut Env) -> BTreeMap<StockId, ForHome> {
        let mut homes = BTreeMap::new();
        if self.strays.naming.is_looking()
            && let room @ 1.. = self.pace.room(env)
        {
            let seen = self.look_for_strays(env, room.div_ceil(COST_OF_LOOK), &mut homes);
            self.pace.spend(seen * COST_OF_LOOK);
        }
        for (stock, word) in self.partings.take_part(env.now) {
            homes.entry(stock).or_default().partings.push(word);
        }
        homes
    }

    /// Returns how many keys it has seen.
    fn look_for_strays(&mut self, env: &Env, most: usize, homes: &mut BTreeMap<StockId, ForHome>) -> usize {
        let Naming { next_look, look: under_way, named } = &mut self.strays.naming;
        let Some(mut look) = under_way.take() else { return 0 };
        let (first, serial) = look.from;
        let led = self
            .accounts
            .starting_at(first)
            .filter(|(stock, _)| stock.source == env.me() && !stock.is_for_guests());
        let mut keys = led.flat_map(|(&stock, account)| {
            let from = if stock == first { serial } else { 0 };
            account.in_range(from..u64::MAX).map(move |(untagged, held)| (stock, untagged, held))
        });
        let (mut seen, mut bytes) = (0, 0);
        while seen < most
            && bytes < PART_BYTES
            && let Some((stock, untagged, HeldKey { stored: key, state, .. })) = keys.next()
        {
            seen += 1;
            let Some(Issued { id, master, slave, .. }) = &key.issued else { continue };
            let Some(history @ &History { home, .. }) = env.config.moves.of(slave) else { continue };
            let may_be_read_away = key.stage.is_read()
                && *state != State::Fresh
                && home != env.me()
                && history.former_homes().any(|former| former == home);
            if home == stock.destination && !may_be_read_away {
                continue;
            }
            look.has_found = true;
            if !key.stage.is_read() || env.is_retired(home) {
                continue;
            }
            let (to, stays) = (StockId { destination: home, ..stock }, history.earlier.len() as u32);
            let named = named.entry(to).or_insert_with(|| Named { since: env.now, strays: BTreeMap::new() });
            if named.strays.insert(untagged, stays) != Some(stays) {
                let (id, master, slave, revoked) = (*id, master.clone(), slave.clone(), key.revoked);
                let claim = KeyClaim { id, master, slave, revoked, retry: None, refuse_single_path: false };
                bytes += encoding::size(&claim);
                homes.entry(to).or_default().strays.push(claim);
            }
        }
        look.seen += seen as u64;
        match keys.next() {
            Some((stock, untagged, _)) => {
                *under_way = Some(Look { from: (stock, untagged.serial()), ..look })
            }
            None if look.has_found => {
                _ = next_look.get_or_insert(env.now + LEAST_REST.max(look.seen * REST_PER_SEEN))
            }
            None => {}
        }
        seen
    }
}
