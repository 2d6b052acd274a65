//! What a link learns from its bookings about the stocks that are being refused.

use crate::decay::Fading;
use crate::wire::{Booking, Claim};
use crate::{Micros, Priority, Tuning};

/// A booking is larger than the largest key, with all that goes with it, only by choice.
const LARGEST_NEEDED: u32 = 1100;
/// A link must have seen about this many bytes of bookings to go by them.
const FEW_BYTES: f32 = 200.0;
/// Stocks differ, so a fall that only this many bookings show counts half. A link's savings would not survive the chance ones.
const FEW_BOOKINGS: f32 = 4.0;
/// The usual percentage follows a rise in about so long, and a fall in so long.
const RISES_S: f32 = 8.0;
const FALLS_S: f32 = 60.0;

#[derive(Default)]
pub(super) struct Refusals {
    /// Normal bookings' bytes, and those times the percentage that each one's stock is being refused.
    booked: Fading<2>,
    refused: Fading<2>,
    bookings: Fading<2>,
    usual_percent: f32,
    /// The same for bulk.
    bulk_booked: Fading<10>,
    bulk_refused: Fading<10>,
    /// And for all classes together.
    all_booked: Fading<2>,
    all_refused: Fading<2>,
    /// The bytes of keys that were sent again at any price.
    restored: Fading<10>,
    /// The sizes of the bookings of stocks that are being refused, and their squares.
    sizes: Fading<10>,
    squares: Fading<10>,
}

impl Refusals {
    pub fn on_booking(&mut self, now: Micros, booking: &Booking) {
        let refused = booking.bytes.saturating_mul(booking.refused_percent.into());
        self.all_booked.add(now, booking.bytes);
        self.all_refused.add(now, refused);
        match booking.claim {
            Claim::Share { priority: Priority::Normal, .. } => {
                self.bookings.add(now, 1);
                self.booked.add(now, booking.bytes);
                self.refused.add(now, refused);
            }
            Claim::Share { priority: Priority::Bulk, .. } => {
                self.bulk_booked.add(now, booking.bytes);
                self.bulk_refused.add(now, refused);
            }
            Claim::Essential => self.restored.add(now, booking.bytes),
            Claim::Share { .. } => {}
        }
        if booking.refused_percent > 0 {
            let bytes = booking.bytes.min(LARGEST_NEEDED);
            self.sizes.add(now, bytes);
            self.squares.add(now, bytes * bytes);
        }
    }

    pub fn review(&mut self, now: Micros, seconds: f32) {
        let change = self.percent(now) - self.usual_percent;
        self.usual_percent += change * seconds / if change > 0.0 { RISES_S } else { FALLS_S };
    }

    /// How much of what its normal stocks are asked for is being refused.
    pub fn percent(&self, now: Micros) -> f32 {
        (self.refused.total(now) / self.booked.total(now).max(1.0)) as f32
    }

    /// Whether normal stocks have lately booked, and the stocks of all classes together are seldom refused. After a lost
    /// disk it cannot tell: keys that are sent again report no refusals, and may keep it too low for any call to book.
    pub fn are_few(&self, tuning: &Tuning, now: Micros) -> bool {
        self.booked.total(now) >= 1.0
            && self.restored.total(now) < 1.0
            && self.all_refused.total(now) < f64::from(tuning.dry_percent) * self.all_booked.total(now)
    }

    /// Whether bulk would take whatever the link had, and no shortage of normal stocks explains that.
    pub fn is_flooded(&self, tuning: &Tuning, now: Micros) -> bool {
        self.usual_percent < tuning.flood_percent
            && self.bulk_refused.total(now)
                > f64::from(tuning.flood_percent) * self.bulk_booked.total(now).max(1.0)
    }

    /// Whether [`percent`](Self::percent) has fallen so far that demand must have.
    pub fn have_eased(&self, tuning: &Tuning, now: Micros) -> bool {
        let bookings = self.bookings.total(now) as f32;
        let fall = (self.usual_percent - self.percent(now)) * bookings / (bookings + FEW_BOOKINGS);
        fall > (1.0 - tuning.eased_part) * self.usual_percent
    }

    /// The usual size of the shipments that refused stocks wait for. Less key than that is no use to them.
    pub fn needed_bytes(&self, now: Micros) -> f32 {
        self.squares.total(now) as f32 / (self.sizes.total(now) as f32 + FEW_BYTES)
    }
}
