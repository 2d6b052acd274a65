//! What a byte of a link's key costs.

use crate::levels::Quote;

/// Added to every level, so that an empty link has a price.
const SOFTNESS_BYTES: f32 = 256.0;
/// Bursts vary in size and use is uneven between them, so a bursty link's spare key is known only to
/// within these fractions of a burst and of its bridge. Its price must not swing on less.
const BURST_DOUBT: f32 = 0.05;
const BRIDGE_DOUBT: f32 = 0.1;

impl Quote<'_> {
    /// The less key a link has to spare, the dearer each byte. What must last until the next burst
    /// is not spare, or a device that works in bursts would look rich and poor by turns.
    pub(super) fn price(&self) -> f32 {
        let (burst, bridge) = (self.burst.bytes as f32, self.burst.bridge as f32);
        let spare = self.level as f32 - bridge;
        let softness = SOFTNESS_BYTES + BURST_DOUBT * burst + BRIDGE_DOUBT * bridge;
        if spare >= 0.0 { 1.0 / (spare + softness) } else { (1.0 - spare / softness) / softness }
    }
}
