//! Tells a standby which far destinations are silent, so that it trusts none for longer than its partner would have.
//!
//! A far stock issues ready keys without asking its destination, and so does an heir that has yet to hear that.

use std::collections::BTreeMap;

use crate::{MILLISECOND, Micros, SECOND, StockId};

/// Keys are issued without asking the destination only if it has been heard this recently.
pub(crate) const TRUST_SILENCE: Micros = 3 * SECOND;
const TELL_EVERY: Micros = 100 * MILLISECOND;
/// A destination that is not listed could be trusted for at least this long when the list was made.
const LISTED_BELOW: Micros = TRUST_SILENCE - 400 * MILLISECOND;

/// Until when each of these stocks trusts its destination, by the active machine's clock.
pub(crate) type Silences = Vec<(StockId, Micros)>;

/// The active machine's end of one session.
#[derive(Default)]
pub(crate) struct ToldSilences {
    last: Silences,
    next_at: Micros,
}

impl ToldSilences {
    /// Returns the list if it has changed.
    pub fn review(
        &mut self,
        now: Micros,
        trusts: impl Iterator<Item = (StockId, Micros)>,
    ) -> Option<Silences> {
        if now < self.next_at {
            return None;
        }
        self.next_at = now + TELL_EVERY;
        let list = Vec::from_iter(trusts.filter(|(_, until)| *until < now + LISTED_BELOW));
        (std::mem::replace(&mut self.last, list) != self.last).then(|| self.last.clone())
    }
}

/// The standby's end. One that has had no session trusts nobody.
#[derive(Default)]
pub(crate) struct HeardSilences {
    pub listed: BTreeMap<StockId, Micros>,
    /// When the active machine last spoke, by its clock and by this one's.
    pub last_lead: Option<(Micros, Micros)>,
}

impl HeardSilences {
    /// By this machine's clock.
    pub fn trusted_until(&self, stock: StockId) -> Micros {
        let Some((sent_at, came_at)) = self.last_lead else { return 0 };
        let until = self.listed.get(&stock).copied().unwrap_or(sent_at + LISTED_BELOW - TELL_EVERY);
        (came_at + until).saturating_sub(sent_at)
    }
}
