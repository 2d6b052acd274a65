//! How far down a shipment may draw a link. This one rule gives priority and fairness.
//!
//! A stock that already gets more must leave more. A scarce link's level settles where its draws
//! match its supply. Every stock whose floor is below that level is served in full, and the rest are
//! held to one rate. A link that holds them to a lower rate is dearer, so the links of a cut agree.

use crate::levels::Quote;
use crate::wire::Claim;
use crate::{Priority, Tuning};

/// Until a link has been nearly dry, the highest class on it has floors this much lower.
const CALM: f32 = 0.5;
/// A floor stops rising once a stock gets a little more than the whole link.
const TOP: f32 = 1.2;

impl Quote<'_> {
    /// The bytes that a source must expect a shipment with this claim to leave on the link.
    pub(super) fn floor(&self, tuning: &Tuning, claim: Claim) -> u32 {
        let Claim::Share { priority, bytes_per_s, .. } = claim else { return 0 };
        // Mostly a common measure, so that a stock has much the same floor on every link but a very slow one.
        let (rate, typical) = (self.spec.bytes_per_s.max(1) as f32, self.typical_bytes_per_s as f32);
        let measure = (typical * (rate / typical).sqrt().sqrt()).min(3.0 * rate);
        let own = tuning.band_s * (bytes_per_s as f32 / measure).powf(tuning.band_power).min(TOP);
        let (top, [critical, normal]) = (tuning.band_s * TOP, self.terms.taken.map(f32::from));
        // A class leaves the highest floor of those above it, once they take a quarter of the link.
        let (above, for_them) = match priority {
            Priority::Critical => return (tuning.firm_share * own * self.second()) as u32,
            Priority::Normal => (critical / 255.0, tuning.firm_share * top * self.second()),
            // What others leave is noisy, so it takes a wider band to share it fairly.
            Priority::Bulk => (
                (critical + normal) / 255.0,
                (tuning.bulk_gap * top + tuning.bulk_band * own) * self.widened_second(),
            ),
        };
        let kept = (4.0 * above).min(1.0) * for_them + above * self.burst.bridge as f32;
        // Key that is waiting in the device counts, so a burst's trough is no shortage.
        let band = own
            * self.widened_second()
            * if self.terms.widening_percent == 0 && above == 0.0 { CALM } else { 1.0 };
        let band = (band - self.in_device()).max(tuning.firm_share * band);
        (tuning.bottom_s * self.widened_second() + band + kept) as u32
    }

    /// Whether the link itself lets a shipment leave it with `left`. It bears with a source whose news was
    /// a moment old, so that requests are refused at their source and not after a round trip.
    pub fn admits(&self, tuning: &Tuning, claim: Claim, left: u32) -> bool {
        let is_doubtful = matches!(claim, Claim::Share { is_doubtful: true, .. });
        left as f32
            >= self.floor(tuning, claim) as f32 * if is_doubtful { 1.0 } else { tuning.enforced_share }
    }
}
