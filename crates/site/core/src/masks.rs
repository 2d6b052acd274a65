//! A node's own masks, one for each **epoch**. Each is drawn from the one before, and gives nothing of that away.
//!
//! So a machine can erase those that no key needs, and a copy of any age still opens every later wrap.

use std::sync::{Arc, Mutex};

use crate::hybrid::Mixer;

/// Enough for 44 years. It also bounds the work that a false wrap can ask for.
pub type Epoch = u16;

/// A mask's epoch, and then bytes that no other mask has.
pub type MaskName = [u8; 16];

pub fn epoch_of(name: MaskName) -> Epoch {
    Epoch::from_be_bytes([name[0], name[1]])
}

#[derive(Clone, Debug)]
pub struct Masks {
    first: Epoch,
    /// From `first` on, as far as any has been asked for.
    drawn: Arc<Mutex<Vec<Mixer>>>,
}

impl Masks {
    pub fn new(first: Epoch, mask: Mixer) -> Self {
        Self { first, drawn: Arc::new(Mutex::new(vec![mask])) }
    }

    pub fn first(&self) -> Epoch {
        self.first
    }

    /// That of this epoch, or the first if that is later.
    pub fn at(&self, epoch: Epoch) -> (MaskName, Mixer) {
        let epoch = epoch.max(self.first);
        let (index, mut drawn) =
            (usize::from(epoch - self.first), self.drawn.lock().expect("no holder panics"));
        for last in drawn.len() - 1..index {
            let next = drawn[last].next_mask();
            drawn.push(next);
        }
        let mut name: MaskName = drawn[index].name(&[]);
        name[..size_of::<Epoch>()].copy_from_slice(&epoch.to_be_bytes());
        (name, drawn[index].clone())
    }

    /// `None` if it has been erased, or was never one of these.
    pub fn named(&self, name: MaskName) -> Option<Mixer> {
        let (own, mask) = self.at(epoch_of(name));
        (own == name).then_some(mask)
    }

    pub fn without_those_before(&self, epoch: Epoch) -> Self {
        Self::new(epoch.max(self.first), self.at(epoch).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_copy_gives_every_later_mask_and_a_newer_one_no_earlier() {
        let [old, other] = [1, 2].map(|byte| Masks::new(0, Mixer(Box::new([byte; _]))));
        let new = old.without_those_before(3).without_those_before(1);
        for epoch in [0, 2, 3, 4, Epoch::MAX] {
            let (name, mask) = old.at(epoch);
            assert_eq!(new.named(name).map(|it| *it.0), (epoch >= 3).then_some(*mask.0));
            assert!(other.named(name).is_none());
        }
        assert_ne!(old.at(2).1.0, old.at(3).1.0);
    }
}
