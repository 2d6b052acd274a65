//! A node's own masks, one for each **epoch**. Each is drawn from the one before, and gives nothing of that away.
//!
//! So a machine can erase those that no key needs, and a copy of any age still opens every later wrap.
//!
//! Another node may have the same masks as one that release 0.3.0 added. Such a node gets a **second mask**, which is mixed
//! into each of them. Unmixed, they only open what was wrapped before that.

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
    second: Option<Mixer>,
    /// What [`at`](Self::at) gave last. Each key with a token asks for it.
    last: Arc<Mutex<Option<(MaskName, Mixer)>>>,
}

impl Masks {
    pub fn new(first: Epoch, mask: Mixer) -> Self {
        Self { first, drawn: Arc::new(Mutex::new(vec![mask])), second: None, last: Arc::default() }
    }

    pub fn with_second(self, second: Option<Mixer>) -> Self {
        Self { second, last: Arc::default(), ..self }
    }

    pub fn has_second(&self) -> bool {
        self.second.is_some()
    }

    pub fn first(&self) -> Epoch {
        self.first
    }

    /// That of this epoch, or the first if that is later.
    pub fn at(&self, epoch: Epoch) -> (MaskName, Mixer) {
        let mut last = self.last.lock().expect("no holder panics");
        last.take_if(|(name, _)| epoch_of(*name) != epoch.max(self.first));
        let derive = || match (self.unmixed_at(epoch), &self.second) {
            ((name, mask), Some(second)) => with_name(epoch_of(name), mask.with_second_mask(second)),
            (unmixed, None) => unmixed,
        };
        last.get_or_insert_with(derive).clone()
    }

    /// The same, without any second mask.
    pub fn unmixed_at(&self, epoch: Epoch) -> (MaskName, Mixer) {
        let epoch = epoch.max(self.first);
        let (index, mut drawn) =
            (usize::from(epoch - self.first), self.drawn.lock().expect("no holder panics"));
        for last in drawn.len() - 1..index {
            let next = drawn[last].next_mask();
            drawn.push(next);
        }
        with_name(epoch, drawn[index].clone())
    }

    /// `None` if it has been erased, or was never one of these.
    pub fn named(&self, name: MaskName) -> Option<Mixer> {
        let mut both = [Self::at, Self::unmixed_at].into_iter().map(|at| at(self, epoch_of(name)));
        both.find_map(|(own, mask)| (own == name).then_some(mask))
    }

    /// Whether another node may have that one.
    pub fn may_be_shared(&self, name: MaskName) -> bool {
        self.has_second() && self.unmixed_at(epoch_of(name)).0 == name
    }

    pub fn without_those_before(&self, epoch: Epoch) -> Self {
        Self::new(epoch.max(self.first), self.unmixed_at(epoch).1).with_second(self.second.clone())
    }
}

fn with_name(epoch: Epoch, mask: Mixer) -> (MaskName, Mixer) {
    let mut name: MaskName = mask.name(&[]);
    name[..size_of::<Epoch>()].copy_from_slice(&epoch.to_be_bytes());
    (name, mask)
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

    #[test]
    fn a_second_mask_sets_each_epoch_apart_and_outlasts_a_renewal() {
        let shared = Masks::new(0, Mixer(Box::new([1; _])));
        let [own, twin] = [2, 3].map(|byte| shared.clone().with_second(Some(Mixer(Box::new([byte; _])))));
        let renewed = own.without_those_before(3);
        for epoch in [0, 3, 4] {
            let [(name, mask), (earlier, _)] = [&own, &shared].map(|masks| masks.at(epoch));
            assert!(shared.named(name).is_none() && twin.named(name).is_none());
            assert_eq!(renewed.named(name).map(|it| *it.0), (epoch >= 3).then_some(*mask.0));
            assert_eq!(renewed.named(earlier).is_some(), epoch >= 3);
            assert!(own.may_be_shared(earlier) && !own.may_be_shared(name));
        }
    }
}
