//! An account's keys, in the order of their IDs. They are found by their serials, a [page](super::pages) at a time.
//!
//! Most are only kept, for a retry or a slave that is late. So a page that nobody has looked at for some seconds is
//! **packed** into its encoding, which takes a third of the memory. Any look unpacks it.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use super::pages::{self, Keys, Packed};
use super::{ByName, HeldKey};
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

#[derive(Default)]
pub(super) struct Entries {
    /// A peer chooses these numbers, but may as well fill the memory.
    pages: ByName<u64, Page>,
    numbers: BTreeSet<u64>,
    /// The pages that are unpacked.
    unpacked: RefCell<BTreeSet<u64>>,
    len: usize,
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
        let keys = self.keys_to_change(number_of(*id))?;
        let at = find(keys, *id).ok()?;
        Some(&mut keys[at].1)
    }

    pub fn insert(&mut self, id: KeyId, held: HeldKey) {
        let (number, entry) = (number_of(id), (id, Box::new(held)));
        match self.keys_to_change(number).map(|keys| (find(keys, id), keys)) {
            Some((Ok(at), keys)) => return keys[at] = entry,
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
        let number = number_of(*id);
        let keys = self.keys_to_change(number)?;
        let (_, held) = keys.remove(find(keys, *id).ok()?);
        if keys.is_empty() {
            self.pages.remove(&number);
            self.numbers.remove(&number);
            self.unpacked.get_mut().remove(&number);
        }
        self.len -= 1;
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
        let Some(page) = self.pages.get_mut(&number).filter(|it| it.idle_ticks.get() >= IDLE_TICKS) else {
            return;
        };
        page.packed = page.packed.take().or_else(|| Packed::of(page.keys.get()?, on_disk));
        if page.packed.is_some() {
            page.keys.take();
            self.unpacked.get_mut().remove(&number);
        }
    }

    fn keys_of(&self, number: u64) -> Option<&Keys> {
        self.pages.get(&number).map(|page| page.look(number, &self.unpacked))
    }

    fn keys_to_change(&mut self, number: u64) -> Option<&mut Keys> {
        let page = self.pages.get_mut(&number)?;
        page.look(number, &self.unpacked);
        page.packed = None;
        page.keys.get_mut()
    }
}

impl Page {
    fn look(&self, number: u64, unpacked: &RefCell<BTreeSet<u64>>) -> &Keys {
        self.idle_ticks.set(0);
        self.keys.get_or_init(|| {
            unpacked.borrow_mut().insert(number);
            self.packed.as_ref().expect("a page is packed or has its keys").unpack()
        })
    }
}
