//! A pair's [read](super::read) keys in the order in which they were last wanted, and by their IDs.
//!
//! Those two orders are nearly always the same, so one queue serves both. Only a key that is out of order needs an index.

use std::collections::{BTreeMap, VecDeque};

use crate::KeyId;

struct Slot<Value> {
    untagged: KeyId,
    /// The highest serial in this slot or any before it.
    highest: u64,
    /// `None` once the key has gone, or taken a later turn.
    value: Option<Value>,
}

/// Turns are numbered, and keep their numbers until the queue is [packed](Self::pack).
pub(super) struct Turns<Value> {
    /// The first is never empty.
    slots: VecDeque<Slot<Value>>,
    first_turn: u64,
    out_of_order: BTreeMap<KeyId, u64>,
    len: usize,
}

impl<Value> Default for Turns<Value> {
    fn default() -> Self {
        Self { slots: VecDeque::new(), first_turn: 0, out_of_order: BTreeMap::new(), len: 0 }
    }
}

impl<Value> Turns<Value> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn contains(&self, untagged: KeyId) -> bool {
        self.find(untagged).is_some()
    }

    pub fn get_mut(&mut self, untagged: KeyId) -> Option<&mut Value> {
        self.find(untagged).and_then(|at| self.slots[at].value.as_mut())
    }

    pub fn first(&self) -> Option<(KeyId, &Value)> {
        self.slots.front().and_then(|slot| Some((slot.untagged, slot.value.as_ref()?)))
    }

    /// The key takes the next turn, and leaves any that it had.
    pub fn push(&mut self, untagged: KeyId, value: Value) {
        self.remove(untagged);
        let before = self.slots.back().map(|slot| slot.highest);
        if before >= Some(untagged.serial()) {
            self.out_of_order.insert(untagged, self.first_turn + self.slots.len() as u64);
        }
        if self.slots.len() == self.slots.capacity() {
            // Doubling would leave a third of the memory empty.
            self.slots.reserve_exact(self.slots.len() / 4 + 1);
        }
        let highest = before.unwrap_or(0).max(untagged.serial());
        self.slots.push_back(Slot { untagged, highest, value: Some(value) });
        self.len += 1;
    }

    pub fn remove(&mut self, untagged: KeyId) -> Option<Value> {
        let at = self.find(untagged)?;
        let value = self.slots[at].value.take();
        self.len -= 1;
        self.out_of_order.remove(&untagged);
        while self.slots.pop_front_if(|slot| slot.value.is_none()).is_some() {
            self.first_turn += 1;
        }
        if self.slots.len() < self.slots.capacity() / 4 {
            self.slots.shrink_to(2 * self.slots.len());
        }
        value
    }

    /// Each key from this turn on, with its own.
    pub fn since_mut(&mut self, turn: u64) -> impl Iterator<Item = (u64, KeyId, &mut Value)> {
        let skipped = (turn.saturating_sub(self.first_turn) as usize).min(self.slots.len());
        let slots = (self.first_turn + skipped as u64..).zip(self.slots.range_mut(skipped..));
        slots.filter_map(|(turn, slot)| Some((turn, slot.untagged, slot.value.as_mut()?)))
    }

    pub fn is_in_order(&self) -> bool {
        self.out_of_order.is_empty() || self.iter().is_sorted_by_key(|(id, _)| id)
    }

    pub fn by_id(&self) -> Vec<(KeyId, &Value)> {
        let mut keys = Vec::from_iter(self.iter());
        keys.sort_by_key(|(id, _)| *id);
        keys
    }

    /// Closes the gaps if they are most of the queue. Returns what these turns have then become.
    pub fn pack<const N: usize>(&mut self, turns: [u64; N]) -> [u64; N] {
        if self.slots.len() <= 2 * self.len + 16 {
            return turns;
        }
        let packed = turns.map(|turn| (self.len - self.since_mut(turn).count()) as u64);
        let old = std::mem::take(self);
        old.slots
            .into_iter()
            .filter_map(|it| Some((it.untagged, it.value?)))
            .for_each(|(id, it)| self.push(id, it));
        packed
    }

    fn iter(&self) -> impl Iterator<Item = (KeyId, &Value)> {
        self.slots.iter().filter_map(|slot| Some((slot.untagged, slot.value.as_ref()?)))
    }

    /// Most keys that are sought are the oldest, or among the newest.
    fn find(&self, untagged: KeyId) -> Option<usize> {
        if let Some(turn) = self.out_of_order.get(&untagged) {
            return Some((turn - self.first_turn) as usize);
        }
        let is_before = |at: usize| self.slots[at].highest < untagged.serial();
        let (mut low, mut high, mut step) = (0, self.slots.len().checked_sub(1)?, 1);
        if is_before(high) {
            return None;
        } else if !is_before(0) {
            high = 0;
        }
        // The first slot that is not before it lies in `low + 1..=high`.
        while low + 1 < high {
            let probe = high - step.min((high - low) / 2);
            match is_before(probe) {
                true => low = probe,
                false => (high, step) = (probe, 2 * step),
            }
        }
        Some(high).filter(|at| self.slots[*at].untagged == untagged && self.slots[*at].value.is_some())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::NodeId;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        /// Two nodes give the same serials, as a master's homes can.
        #[test]
        fn it_is_a_list_with_no_key_twice(steps in prop::collection::vec((0..4u8, 0..30u64, 0..2u16), 1..400)) {
            let (mut turns, mut list) = (Turns::default(), Vec::new());
            for (time, (step, back, node)) in (0u64..).zip(steps) {
                let id = KeyId::new((time / 2).saturating_sub(if step == 0 { 0 } else { back }), NodeId(node), Default::default());
                prop_assert_eq!(turns.get_mut(id).copied(), list.iter().find(|(it, _)| *it == id).map(|(_, at)| *at));
                list.retain(|(it, _)| *it != id);
                if step < 2 {
                    turns.push(id, time);
                    list.push((id, time));
                } else {
                    turns.remove(id);
                }
                let middle = turns.since_mut(0).nth(list.len() / 2).map_or(u64::MAX, |(turn, ..)| turn);
                let [middle] = turns.pack([middle]);
                let from = |turns: &mut Turns<u64>, turn| Vec::from_iter(turns.since_mut(turn).map(|(_, id, at)| (id, *at)));
                prop_assert_eq!(&from(&mut turns, middle), &list[list.len() / 2..]);
                prop_assert_eq!(&from(&mut turns, 0), &list);
                prop_assert!(turns.len() == list.len() && turns.slots.len() <= 2 * list.len() + 16);
            }
        }
    }
}
