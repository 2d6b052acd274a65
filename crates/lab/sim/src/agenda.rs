//! Things to do later, in order of time and then of arrival.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::{Index, IndexMut};

use keybraid_core::Micros;

/// Time, order of arrival, and place in `items`. Sifting these is cheaper than moving items.
type Entry = (Micros, u64, usize);

pub(crate) struct Agenda<T> {
    order: BinaryHeap<Reverse<Entry>>,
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
        self.order.push(Reverse((at, self.added, place)));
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
        self.free.push(place);
        Some((at, self.items[place].take()?))
    }

    /// The time and place of the next item that is due `before` then and has not been previewed. It keeps its turn.
    pub fn preview(&mut self, before: Micros) -> Option<(Micros, usize)> {
        self.order.peek().filter(|next| next.0.0 < before)?;
        let Reverse(entry) = self.order.pop()?;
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
