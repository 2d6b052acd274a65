//! An account's keys, in the order of their IDs. They are found by their serials, a [page](super::pages) at a time.
//!
//! Most are only kept, for a retry or a slave that is late. So a page that nobody has looked at for some seconds is
//! **packed** into its encoding, which takes a third of the memory. Any look at a key unpacks it.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::ops::{Add, Bound, RangeBounds, Sub};
use std::sync::Arc;

use super::pages::{self, Keys, Packed, Standing};
use super::{ByName, HeldKey, StoredKey};
use crate::env::FACT_OVERHEAD;
use crate::wire::Place;
use crate::{KeyId, Secret};

/// A page is packed once it has been [aged](Entries::age) so often with no look. That outlasts the [telling](super::owners)
/// of its owners.
const IDLE_TICKS: u8 = 15;

/// The same for the IDs of one page, and it sorts as they do, whatever a peer has put in their other bits.
fn number_of(id: KeyId) -> u64 {
    (id.0.as_u128() >> 68) as u64
}

fn find(keys: &Keys, id: KeyId) -> Result<usize, usize> {
    let guess = keys.first().map_or(0, |(first, _)| id.serial().wrapping_sub(first.serial()) as usize);
    match keys.get(guess) {
        Some((there, _)) if *there == id => Ok(guess),
        _ => keys.binary_search_by_key(&id, |(id, _)| *id),
    }
}

/// It has one of the two at least, and never no keys.
struct Page {
    keys: OnceCell<Keys>,
    packed: Option<Packed>,
    idle_ticks: Cell<u8>,
}

/// How many keys there are of each kind.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tally {
    /// At their source, those that it has issued, or may have.
    pub issued: usize,
    /// Those of them that have not been handed over.
    pub uncollected: usize,
    /// Those of these that are only [left over](HeldKey::is_left_over).
    pub left_over: usize,
    /// Those that this node has lost.
    pub missing: usize,
    /// Those that it has the bytes of.
    pub whole: usize,
    /// Of those, how many their source may have issued, and how many a destination knows to be issued.
    pub whole_and_issued: usize,
    pub whole_and_claimed: usize,
    /// Of those, how many have a known slave who has yet to be handed them.
    pub whole_and_waiting: usize,
    /// At their source, the most that their deeds take.
    pub deed_bytes: usize,
}

/// What a key's deed takes in a recorder's memory, or a little more.
pub(super) fn deed_bytes(stored: &StoredKey) -> usize {
    const PLAIN: usize = FACT_OVERHEAD + 144;
    const WRAP: usize = 160;
    let issued = stored.issued.as_ref().map_or(0, |it| PLAIN + it.master.len() + it.slave.len());
    issued
        + stored
            .wrap
            .as_ref()
            .map_or(0, |it| WRAP + it.text.len() + it.former_pads.len() * size_of::<Place>())
}

impl Tally {
    fn count(&mut self, held: &HeldKey, by: fn(usize, usize) -> usize) {
        self.issued = by(self.issued, held.may_be_issued().into());
        self.uncollected = by(self.uncollected, held.is_uncollected().into());
        self.left_over = by(self.left_over, (held.is_uncollected() && held.is_left_over()).into());
        self.missing = by(self.missing, held.stored.is_lost().into());
        self.deed_bytes = by(self.deed_bytes, deed_bytes(&held.stored));
        if held.stored.key.is_some() {
            let is_claimed = held.stored.issued.is_some() || held.stored.stage.is_handed_over();
            self.whole = by(self.whole, 1);
            self.whole_and_issued = by(self.whole_and_issued, held.may_be_issued().into());
            self.whole_and_claimed = by(self.whole_and_claimed, is_claimed.into());
            let is_waiting = held.stored.issued.is_some() && !held.stored.stage.is_handed_over();
            self.whole_and_waiting = by(self.whole_and_waiting, is_waiting.into());
        }
    }
}

#[derive(Default)]
pub(super) struct Entries {
    /// A peer chooses these numbers, but may as well fill the memory.
    pages: ByName<u64, Page>,
    numbers: BTreeSet<u64>,
    /// The pages that are unpacked.
    unpacked: RefCell<BTreeSet<u64>>,
    len: usize,
    /// Of all but the key that was last `lent` to be changed, so no change can put it out. That key's page is unpacked.
    pub(super) tally: Tally,
    lent: Option<KeyId>,
}

impl Entries {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, id: &KeyId) -> Option<&HeldKey> {
        let keys = self.keys_of(number_of(*id))?;
        Some(&keys[find(keys, *id).ok()?].1)
    }

    pub fn get_mut(&mut self, id: &KeyId) -> Option<&mut HeldKey> {
        if self.lent != Some(*id) {
            self.take_back_lent();
        }
        let keys = self.pages.get_mut(&number_of(*id))?.change(number_of(*id), &self.unpacked);
        let at = find(keys, *id).ok()?;
        if self.lent.replace(*id).is_none() {
            self.tally.count(&keys[at].1, Sub::sub);
        }
        Some(&mut keys[at].1)
    }

    pub fn tally(&self) -> Tally {
        let mut tally = self.tally;
        if let Some(id) = self.lent {
            let keys = self.pages[&number_of(id)].keys.get().expect("its page is unpacked");
            tally.count(&keys[find(keys, id).expect("a lent key stays")].1, Add::add);
        }
        tally
    }

    fn take_back_lent(&mut self) {
        (self.tally, self.lent) = (self.tally(), None);
    }

    pub fn insert(&mut self, id: KeyId, held: HeldKey) {
        self.take_back_lent();
        self.tally.count(&held, Add::add);
        let (number, entry) = (number_of(id), (id, Box::new(held)));
        match self.keys_to_change(number).map(|keys| (find(keys, id), keys)) {
            Some((Ok(at), keys)) => {
                let (_, former) = std::mem::replace(&mut keys[at], entry);
                return self.tally.count(&former, Sub::sub);
            }
            Some((Err(at), keys)) => keys.insert(at, entry),
            None => {
                self.pages
                    .insert(number, Page { keys: vec![entry].into(), packed: None, idle_ticks: 0.into() });
                self.numbers.insert(number);
                self.unpacked.get_mut().insert(number);
            }
        }
        self.len += 1;
    }

    pub fn remove(&mut self, id: &KeyId) -> Option<HeldKey> {
        self.take_back_lent();
        let number = number_of(*id);
        let keys = self.keys_to_change(number)?;
        let (_, held) = keys.remove(find(keys, *id).ok()?);
        if keys.is_empty() {
            self.pages.remove(&number);
            self.numbers.remove(&number);
            self.unpacked.get_mut().remove(&number);
        }
        self.len -= 1;
        self.tally.count(&held, Sub::sub);
        Some(*held)
    }

    pub fn range(&self, ids: impl RangeBounds<KeyId>) -> impl DoubleEndedIterator<Item = (&KeyId, &HeldKey)> {
        let number = |bound: Bound<&KeyId>, otherwise| match bound {
            Bound::Included(id) | Bound::Excluded(id) => number_of(*id),
            Bound::Unbounded => otherwise,
        };
        let (first, last) = (number(ids.start_bound(), 0), number(ids.end_bound(), u64::MAX));
        let keys =
            self.numbers.range(first..=last.max(first)).filter_map(|number| self.keys_of(*number)).flatten();
        keys.filter(move |(id, _)| ids.contains(id)).map(|(id, held)| (id, &**held))
    }

    /// From the newest key up to `last` downwards. It is no look, so that a walk through every page unpacks none.
    pub fn standings_down_from(&self, last: KeyId) -> impl Iterator<Item = (KeyId, Standing)> {
        let pages = self.numbers.range(..=number_of(last)).rev().map(|number| &self.pages[number]);
        pages
            .flat_map(|page| page.standings().into_iter().rev())
            .filter(move |(id, _)| *id <= last && *id > KeyId::default())
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&KeyId, &HeldKey)> {
        self.range(..)
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &KeyId> {
        self.iter().map(|(id, _)| id)
    }

    pub fn values(&self) -> impl Iterator<Item = &HeldKey> {
        self.iter().map(|(_, held)| held)
    }

    /// Each item frees a page.
    pub fn into_scrap(self) -> impl Iterator<Item = ()> {
        self.pages.into_values().flat_map(|_| [(); pages::PAGE_KEYS as usize])
    }

    pub fn into_keys(mut self) -> impl Iterator<Item = (KeyId, HeldKey)> {
        let numbers = std::mem::take(&mut self.numbers).into_iter();
        let keys = numbers.filter_map(move |number| self.keys_to_change(number).map(std::mem::take));
        keys.flatten().map(|(id, held)| (id, *held))
    }

    /// Call on each tick. Returns the pages that are now due to be [packed](Self::pack).
    pub fn age(&self) -> Vec<u64> {
        let is_due = |number: &u64| {
            let ticks = &self.pages[number].idle_ticks;
            ticks.replace(ticks.get().saturating_add(1)) == IDLE_TICKS - 1
        };
        self.unpacked.borrow().iter().copied().filter(is_due).collect()
    }

    /// Unless it has been looked at since it was due, or has a key that no page can hold.
    pub fn pack<'a>(&mut self, number: u64, on_disk: impl FnOnce(u64) -> Option<&'a Arc<Secret>>) {
        self.take_back_lent();
        let Some(page) = self.pages.get_mut(&number).filter(|it| it.idle_ticks.get() >= IDLE_TICKS) else {
            return;
        };
        page.packed = page.packed.take().or_else(|| Packed::of(page.keys.get()?, on_disk));
        if page.packed.is_some() {
            page.keys.take();
            self.unpacked.get_mut().remove(&number);
        }
    }

    /// The page whose first place has this ID has just been loaded from `record`, which holds `count` keys. Once all of
    /// them have been read they are only kept, and packing them later would have to encode them again.
    pub fn pack_if_settled(&mut self, first: KeyId, record: &Arc<Secret>, count: usize) {
        self.take_back_lent();
        let Some(page) = self.pages.get_mut(&number_of(first)) else { return };
        let is_settled =
            |keys: &&Keys| keys.len() == count && keys.iter().all(|(_, held)| held.stored.stage.is_read());
        if let Some(keys) = page.keys.get().filter(is_settled) {
            page.packed = Some(Packed::in_page(first, record.clone(), keys));
            page.keys.take();
            self.unpacked.get_mut().remove(&number_of(first));
        }
    }

    fn keys_of(&self, number: u64) -> Option<&Keys> {
        self.pages.get(&number).map(|page| page.look(number, &self.unpacked))
    }

    fn keys_to_change(&mut self, number: u64) -> Option<&mut Keys> {
        Some(self.pages.get_mut(&number)?.change(number, &self.unpacked))
    }
}

impl Page {
    fn standings(&self) -> Vec<(KeyId, Standing)> {
        match self.keys.get() {
            Some(keys) => keys.iter().map(|(id, held)| (*id, Standing::of(&held.stored))).collect(),
            None => self.packed.as_ref().expect("a page is packed or has its keys").standings(),
        }
    }

    fn change(&mut self, number: u64, unpacked: &RefCell<BTreeSet<u64>>) -> &mut Keys {
        self.look(number, unpacked);
        self.packed = None;
        self.keys.get_mut().expect("it has just been unpacked")
    }

    fn look(&self, number: u64, unpacked: &RefCell<BTreeSet<u64>>) -> &Keys {
        self.idle_ticks.set(0);
        self.keys.get_or_init(|| {
            unpacked.borrow_mut().insert(number);
            self.packed.as_ref().expect("a page is packed or has its keys").unpack()
        })
    }
}
