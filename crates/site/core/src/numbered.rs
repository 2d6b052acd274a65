//! A map for what comes in the order of its numbers, and mostly leaves in that order: a queue that can be searched.

use std::collections::VecDeque;
use std::ops::Range;

pub(crate) struct Numbered<Value> {
    /// In order. The first and last are never empty, nor are most.
    slots: VecDeque<(u64, Option<Box<Value>>)>,
    len: usize,
}

impl<Value> Default for Numbered<Value> {
    fn default() -> Self {
        Self { slots: VecDeque::new(), len: 0 }
    }
}

impl<Value> Numbered<Value> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, number: u64) -> Option<&Value> {
        self.slots[self.find(number).ok()?].1.as_deref()
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut Value> {
        self.find(number).ok().and_then(|at| self.slots[at].1.as_deref_mut())
    }

    pub fn insert(&mut self, number: u64, value: Value) {
        match self.find(number) {
            Ok(at) => self.len -= usize::from(self.slots[at].1.replace(value.into()).is_some()),
            Err(at) => self.slots.insert(at, (number, Some(value.into()))),
        }
        self.len += 1;
    }

    pub fn remove(&mut self, number: u64) -> Option<Box<Value>> {
        let value = self.find(number).ok().and_then(|at| self.slots[at].1.take())?;
        self.len -= 1;
        while self.slots.pop_front_if(|(_, value)| value.is_none()).is_some() {}
        while self.slots.pop_back_if(|(_, value)| value.is_none()).is_some() {}
        if self.slots.len() > 4 * self.len {
            self.slots.retain(|(_, value)| value.is_some());
        }
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Value)> {
        self.range(0..u64::MAX)
    }

    pub fn range(&self, numbers: Range<u64>) -> impl Iterator<Item = (u64, &Value)> {
        let slots = self.slots.range(self.start_of(numbers.start)..);
        let slots = slots.take_while(move |(number, _)| *number < numbers.end);
        slots.filter_map(|(number, value)| Some((*number, value.as_deref()?)))
    }

    pub fn since_mut(&mut self, first: u64) -> impl Iterator<Item = (u64, &mut Value)> {
        let slots = self.slots.range_mut(self.start_of(first)..);
        slots.filter_map(|(number, value)| Some((*number, value.as_deref_mut()?)))
    }

    fn start_of(&self, number: u64) -> usize {
        self.find(number).unwrap_or_else(|at| at)
    }

    fn find(&self, number: u64) -> Result<usize, usize> {
        let Some(((first, _), (last, _))) = self.slots.front().zip(self.slots.back()) else { return Err(0) };
        let guess = usize::try_from(number.saturating_sub(*first)).unwrap_or(usize::MAX);
        match self.slots.get(guess) {
            Some((there, _)) if *there == number => Ok(guess),
            _ if number < *first => Err(0),
            _ if number > *last => Err(self.slots.len()),
            _ => self.slots.binary_search_by_key(&number, |(there, _)| *there),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn it_is_an_ordered_map(steps in prop::collection::vec((any::<bool>(), 0..40u64, 0..40u64), 1..300)) {
            let (mut map, mut model) = (Numbered::default(), BTreeMap::new());
            for (inserts, number, other) in steps {
                if inserts {
                    map.insert(number, other);
                    model.insert(number, other);
                } else {
                    prop_assert_eq!(map.remove(number).map(|it| *it), model.remove(&number));
                }
                prop_assert_eq!((map.len(), map.get(other)), (model.len(), model.get(&other)));
                prop_assert!(map.range(number..number + other).eq(model.range(number..number + other).map(|(n, it)| (*n, it))));
                prop_assert!(map.since_mut(other).eq(model.range_mut(other..).map(|(n, it)| (*n, it))));
                prop_assert!(map.slots.len() <= 4 * map.len());
            }
        }
    }
}
