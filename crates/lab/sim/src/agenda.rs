//! Things to do later, in order of time and then of arrival.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::{Index, IndexMut};

use keybraid_core::Micros;

/// Time, order of arrival, and place in `items`. Sifting these is cheaper than moving items.
type Entry = (Micros, u64, usize);

/// A continent has hundreds of thousands of things to do, and a heap of them all would not stay in the cache.
const BUCKET: Micros = 256;

pub(crate) struct Agenda<T> {
    /// All that is due by `sorted_until`. It is empty only if `later` is.
    order: BinaryHeap<Reverse<Entry>>,
    sorted_until: Micros,
    /// The rest, by the last moment of each one's bucket.
    later: BTreeMap<Micros, Vec<Reverse<Entry>>>,
    /// What has left `order` to be previewed.
    previewed: BinaryHeap<Reverse<Entry>>,
    items: Vec<Option<T>>,
    free: Vec<usize>,
    added: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self {
            order: BinaryHeap::new(),
            sorted_until: 0,
            later: BTreeMap::new(),
            previewed: BinaryHeap::new(),
            items: Vec::new(),
            free: Vec::new(),
            added: 0,
        }
    }

    pub fn add(&mut self, at: Micros, item: T) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() - 1
        });
        self.items[place] = Some(item);
        self.added += 1;
        let entry = Reverse((at, self.added, place));
        if at <= self.sorted_until {
            self.order.push(entry);
        } else {
            self.later.entry(at | (BUCKET - 1)).or_default().push(entry);
            self.refill();
        }
    }

    fn refill(&mut self) {
        if self.order.is_empty()
            && let Some((last, entries)) = self.later.pop_first()
        {
            self.sorted_until = last;
            self.order.extend(entries);
        }
    }

    /// The end of time if there is nothing to do.
    pub fn next_at(&self) -> Micros {
        self.order.peek().max(self.previewed.peek()).map_or(Micros::MAX, |next| next.0.0)
    }

    pub fn take_due(&mut self, until: Micros) -> Option<(Micros, T)> {
        if self.next_at() > until {
            return None;
        }
        let first =
            if self.order.peek() > self.previewed.peek() { &mut self.order } else { &mut self.previewed };
        let Reverse((at, _, place)) = first.pop()?;
        self.refill();
        self.free.push(place);
        Some((at, self.items[place].take()?))
    }

    /// The time and place of the next item that is due `before` then and has not been previewed. It keeps its turn.
    pub fn preview(&mut self, before: Micros) -> Option<(Micros, usize)> {
        self.order.peek().filter(|next| next.0.0 < before)?;
        let Reverse(entry) = self.order.pop()?;
        self.refill();
        self.previewed.push(Reverse(entry));
        Some((entry.0, entry.2))
    }
}

/// By the place that a preview gave.
impl<T> Index<usize> for Agenda<T> {
    type Output = T;

    fn index(&self, place: usize) -> &T {
        self.items[place].as_ref().expect("a previewed item is still to come")
    }
}

impl<T> IndexMut<usize> for Agenda<T> {
    fn index_mut(&mut self, place: usize) -> &mut T {
        self.items[place].as_mut().expect("a previewed item is still to come")
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn items_come_in_order_of_time_and_arrival_wherever_they_have_waited() {
        let (mut rng, mut agenda, mut all) =
            (rand_chacha::ChaCha8Rng::seed_from_u64(1), Agenda::new(), BinaryHeap::new());
        let mut now = 0;
        for item in 0..100_000 {
            match rng.random_range(0..5) {
                0 | 1 => {
                    let spread = 1 << rng.random_range(0..14);
                    let at = now + rng.random_range(0..spread);
                    agenda.add(at, item);
                    all.push(Reverse((at, item)));
                }
                2 => drop(agenda.preview(now + BUCKET)),
                _ => {
                    let next = agenda.take_due(Micros::MAX);
                    assert_eq!(next, all.pop().map(|it| it.0));
                    now = next.map_or(now, |(at, _)| at);
                }
            }
        }
    }
}
