//! Turns the stamps on a disk that no run has into ages, since no other disk could read them.

use super::Stamp;
use super::terms::stored_lifetime_s;
use crate::Micros;
use crate::journal::{self, Record, Records};
use crate::wire::{Age, StockId};

/// What that disk says of one stock's time.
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
