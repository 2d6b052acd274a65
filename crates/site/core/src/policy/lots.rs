//! How much a stock asks for in one shipment, and when key is worth shipping ahead of need.

use super::Demand;
use super::demand::{MAX_HINTED_BYTES, MAX_LOT};
use crate::{Micros, Tuning};

/// A shipment of this size spends under 1% on its check value, or 3% on that and its receipt if it is shielded.
const WORTHWHILE_LOT: f64 = 512.0;
/// Even a slow stock that is not shielded takes this much.
const LEAST_PLAIN_LOT: f64 = 160.0;
/// A slow stock would hoard a worthwhile lot for minutes. Over this many seconds, its check values should cost as much
/// key as lies idle in it, which makes their sum least.
const HOARDING_S: f64 = 200.0;
/// A large request is met by several shipments, so that it can use several paths.
const LARGEST_MINIMUM: u32 = 1024;
/// Every expected pair gets one key before any gets more. Then each gets a number in this range,
/// so that stocks which start together run low at different times.
const HINTED_KEYS: std::ops::Range<u32> = 4..20;

/// The bytes of key that a shipment may hold. Routing chooses between the two.
#[derive(Clone, Copy, Default)]
pub(crate) struct Size {
    pub least: u32,
    pub most: u32,
    /// The stock's bytes a second, if `most` is only a guess at what will be needed.
    pub guessed_from: Option<f32>,
    /// It is worth shipping only if every link on its path holds this many seconds of its rate.
    pub rich_s: u32,
    /// It is for requests of a stock that has lately been refused. They are not kept waiting on the chance
    /// that old news of a link is wrong: shipments ahead of need find that out.
    pub trusts_old_news: bool,
    /// It is for a pair that refuses keys which took one path.
    pub needs_two_paths: bool,
    /// Its stock may take a dear detour.
    pub has_credit: bool,
}

impl Demand {
    /// For requests that lack `short` bytes: a lot of a worthwhile size, and then any smaller one to try.
    pub fn for_requests(&self, tuning: &Tuning, now: Micros, short: u32, keys: u32) -> (Size, Option<Size>) {
        let lot = self.lot(tuning, now);
        // With enough bytes in hand, what is missing is a second lane: a byte or two a key.
        let least = if short > 0 { short } else { 2 * keys }.min(LARGEST_MINIMUM.max(lot.most));
        let size = |least, most| Size {
            trusts_old_news: now < self.short_until,
            has_credit: self.has_credit(tuning, now),
            ..self.size(tuning, now, least, most)
        };
        let worthwhile = size(least.max(lot.least), short.clamp(lot.most, MAX_LOT).max(least));
        (worthwhile, (least < lot.least).then(|| size(least, least)))
    }

    /// For a stock that has run low.
    pub fn for_top_up(&self, tuning: &Tuning, now: Micros, random: u32) -> Size {
        let lot = self.lot(tuning, now);
        // Stocks that start together must not go on shipping in step.
        Size { most: lot.most - random % (lot.most / 2 + 1), ..lot }
    }

    /// Whether a stock that holds this much has less than `status` calls have earned it.
    pub fn lacks_hinted(&self, now: Micros, held: u64) -> bool {
        held < u64::from(self.earned_by_hints(now))
    }

    pub fn earned_by_hints(&self, now: Micros) -> u32 {
        HINTED_KEYS.start * self.hinted_bytes(now)
    }

    /// For such a stock.
    pub fn for_hints(&self, tuning: &Tuning, now: Micros, held: u32, random: impl FnOnce() -> u32) -> Size {
        let hinted = self.hinted_bytes(now);
        let (bytes, rich_s) = if held < hinted {
            (hinted - held, 4)
        } else {
            let keys = HINTED_KEYS.start + random() % HINTED_KEYS.len() as u32;
            let largest = if hinted > MAX_HINTED_BYTES { MAX_LOT } else { 2 * LARGEST_MINIMUM };
            ((keys * hinted - held).min(largest), 10)
        };
        Size { rich_s, ..self.size(tuning, now, bytes, bytes) }
    }

    /// For a reserve that holds this much, if that is under half of what it should.
    pub fn for_reserve(&self, tuning: &Tuning, now: Micros, held: u64) -> Option<Size> {
        let most = (f64::from(tuning.stock_reserve_s) * self.per_second(now)).min(MAX_LOT.into()) as u32;
        let least = 64;
        (self.is_established() && most >= least && 2 * held < u64::from(most))
            .then(|| Size { rich_s: 30, ..self.size(tuning, now, least, most) })
    }

    /// The smallest shipment worth making ahead of need, and the largest.
    fn lot(&self, tuning: &Tuning, now: Micros) -> Size {
        let rate = self.per_second(now);
        let (check_bytes, floor) = if self.is_shielded { (16.0, 0.0) } else { (4.0, LEAST_PLAIN_LOT) };
        let worthwhile = (2.0 * check_bytes * HOARDING_S * rate).sqrt().clamp(floor, WORTHWHILE_LOT);
        let habitual = (self.bytes_ever.total(now) / 2.0).min(worthwhile);
        let usual = (f64::from(tuning.lot_s) * rate).min(tuning.usual_lot_bytes.into());
        let most = usual.max(rate / 4.0).max(habitual).min(MAX_LOT.into());
        let least = (rate / 16.0).max(worthwhile).min(most) as u32;
        let needs_two_paths = now < self.needs_two_paths_until;
        Size { least, most: most as u32, guessed_from: Some(rate as f32), needs_two_paths, ..Size::default() }
    }

    /// Anything more than the usual lot is not a guess from demand.
    fn size(&self, tuning: &Tuning, now: Micros, least: u32, most: u32) -> Size {
        let lot = self.lot(tuning, now);
        Size { least, most, guessed_from: lot.guessed_from.filter(|_| most <= lot.most), ..lot }
    }
}
