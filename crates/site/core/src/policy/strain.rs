//! What a link's leader remembers of it, and announces as the link's terms.

use super::pools;
use crate::decay::Fading;
use crate::levels::Quote;
use crate::wire::Terms;
use crate::{Limits, MILLISECOND, Micros, Priority, SECOND};

const REVIEW_EVERY: Micros = 100 * MILLISECOND;

#[derive(Default)]
pub(crate) struct Strain {
    pub terms: Terms,
    /// The bytes of the critical and the normal class, in both directions.
    carried: [Fading<5>; 2],
    /// The mean logarithm of the spare seconds, and the time that it covers.
    usual: f32,
    remembered_s: f32,
    /// From 0 to 1.
    widening: f32,
    reviewed_at: Micros,
}

impl Strain {
    pub fn on_carried(&mut self, now: Micros, priority: Priority, bytes: usize) {
        match priority {
            Priority::Critical => self.carried[0].add(now, bytes as u32),
            Priority::Normal => self.carried[1].add(now, bytes as u32),
            Priority::Bulk => {}
        }
    }

    /// Narrow floors refuse nobody while supply is only thin, and wide ones share fairly. So they widen
    /// slowly while the link stays nearly dry, and give back what they have kept as soon as it is not.
    pub fn review(&mut self, limits: &Limits, link: Quote, now: Micros) {
        let tuning = limits.tuning;
        if now < self.reviewed_at + REVIEW_EVERY {
            return;
        }
        let link = Quote { terms: self.terms, ..link };
        let seconds =
            (now - std::mem::replace(&mut self.reviewed_at, now)).min(SECOND) as f32 / SECOND as f32;
        // What came before an outage says nothing of what will follow it.
        if link.is_exhausted(0) {
            (self.remembered_s, self.widening) = (0.0, 0.0);
        }
        self.remembered_s = (self.remembered_s + seconds).min(tuning.memory_s);
        let spare = link.spare_s(tuning).ln();
        self.usual += (spare - self.usual) * seconds / self.remembered_s;
        // A link that has stopped holding key back must not stay dear for having done so.
        if self.widening == 0.0 {
            self.usual = self.usual.max(spare.min(tuning.least_usual_s.ln()));
        }
        let open = link.level as f32 - link.kept_from(tuning, Priority::Normal);
        let is_dry = open + link.in_device() < tuning.dry_s * link.widened_second();
        self.widening += if is_dry { seconds / tuning.widen_s } else { -seconds / tuning.narrow_s };
        self.widening = self.widening.clamp(0.0, 1.0);
        let share =
            |bytes: Fading<5>| (255.0 * bytes.per_second(now) / f64::from(link.spec.bytes_per_s)) as u8;
        self.terms = Terms {
            usual_ms: (1000.0 * self.usual.exp()) as u32,
            widening_percent: (100.0 * tuning.most_widening * self.widening) as u16,
            taken: self.carried.map(share),
            kept: kept_from_bulk(limits, link),
        };
    }
}

/// A mark that the level drags behind it as it rises, and pushes down only as higher classes spend the
/// reserve. So bulk gets the inflow that they leave, however full the link is, and little more.
fn kept_from_bulk(limits: &Limits, link: Quote) -> u32 {
    let window = ((limits.tuning.bulk_window_s * link.second()) as u32).saturating_add(link.burst.bytes);
    // Above this the key would go on spreading, which bulk comes before.
    let surplus = pools::surplus(link.spec, limits).start as u32;
    link.terms.kept.clamp(link.level.saturating_sub(window), link.level).min(surplus.saturating_sub(window))
}
