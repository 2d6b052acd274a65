//! How a key's [age](super::ages) is stored.

use serde::{Deserialize, Serialize};

use crate::env::Env;
use crate::wire::{Age, StockId};
use crate::{Micros, SECOND};

/// A key's age as of one moment in this node's [running time](crate::running_time).
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub(super) at: Micros,
    pub(super) age: Age,
}

impl Stamp {
    /// What the stock's other end has just said. It is dated as it is entered.
    pub fn told(env: &Env, stock: StockId, age: Age) -> Self {
        // A key that its source still has must not be dropped as soon as it comes.
        let most = if stock.source == env.me() { Micros::MAX } else { age.lifetime_s.saturating_mul(SECOND) };
        Self {
            at: 0,
            age: if age.is_issued { Age { micros: age.micros.min(most), ..age } } else { Age::default() },
        }
    }
}

/// For a record with many keys. Those that were bound or issued together have one stamp, which is written once.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Stamps(Vec<(u32, Stamp)>);

impl Stamps {
    pub fn push(&mut self, stamp: Stamp) {
        match self.0.last_mut().filter(|(_, last)| *last == stamp) {
            Some((keys, _)) => *keys += 1,
            None => self.0.push((1, stamp)),
        }
    }

    /// One for each key in turn. A record of release 0.5.0's has none.
    pub fn each(self) -> impl FnMut() -> Stamp {
        let mut stamps =
            self.0.into_iter().flat_map(|(keys, stamp)| std::iter::repeat_n(stamp, keys as usize));
        move || stamps.next().unwrap_or_default()
    }
}
