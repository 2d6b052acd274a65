//! How a key's [age](super::ages) is stored.

use serde::{Deserialize, Serialize};

use super::terms::stored_lifetime_s;
use crate::env::Env;
use crate::journal::{self, Record, Records};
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

/// What a disk that no run has says of one stock's time. No other disk could read its stamps.
pub(super) struct StoppedClock {
    /// The first and the last reading of its running time.
    readings: Option<(Micros, Micros)>,
    /// The longest lifetime of any key.
    pub longest_s: Option<u64>,
}

impl StoppedClock {
    pub fn of(records: &Records, stock: StockId) -> Self {
        let stored = |record: Record| records.get(&record.key()).map(|it| it.expose());
        Self {
            readings: stored(Record::RunningTime).and_then(journal::decode),
            longest_s: stored(Record::Terms(stock)).and_then(stored_lifetime_s),
        }
    }

    /// Gives the key's age as of the last reading. It is dated as it is entered, so the time in between errs long.
    pub fn undate(&self, Stamp { at, age }: Stamp) -> Stamp {
        let known = self.readings.zip(self.longest_s).filter(|((began, _), _)| age.is_issued && at >= *began);
        let age = known.map(|((_, last), longest_s)| Age {
            micros: age.micros.saturating_add(last.saturating_sub(at)),
            lifetime_s: age.lifetime_s.max(longest_s),
            ..age
        });
        Stamp { at: 0, age: age.unwrap_or_default() }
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
