//! Things to do later, in order of time and then of arrival.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use keybraid_core::Micros;

pub(crate) struct Agenda<T> {
    /// Time, order of arrival, and place in `items`. Sifting these is cheaper than moving items.
    order: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    items: Vec<Option<T>>,
    free: Vec<usize>,
    added: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), items: Vec::new(), free: Vec::new(), added: 0 }
    }

    pub fn add(&mut self, at: Micros, item: T) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() - 1
        });
        self.items[place] = Some(item);
        self.added += 1;
        self.order.push(Reverse((at, self.added, place)));
    }

    /// The end of time if there is nothing to do.
    pub fn next_at(&self) -> Micros {
        self.order.peek().map_or(Micros::MAX, |next| next.0.0)
    }

    pub fn take_due(&mut self, until: Micros) -> Option<(Micros, T)> {
        if self.next_at() > until {
            return None;
        }
        let Reverse((at, _, place)) = self.order.pop()?;
        self.free.push(place);
        Some((at, self.items[place].take()?))
    }
}
