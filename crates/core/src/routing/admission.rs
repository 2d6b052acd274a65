//! How far down a shipment may draw a link. This one rule gives both priority and fairness.
//!
//! Each class has a band of levels, and within it a stock that already gets more must leave more.
//! A scarce link's level settles where its draws match its supply. Every stock whose floor is
//! below that level is served in full, and the rest are held to one equal rate: max-min fairness,
//! decided link by link, so the length of a path does not matter.

use crate::wire::Claim;
use crate::{LinkSpec, Priority};

/// On a faster link, floors stop growing with its rate.
const FASTEST: u32 = 64 << 10;
/// A band spans this many doublings of a stock's rate, up to the whole link's.
const DOUBLINGS: f32 = 8.0;

/// The bytes that a shipment with this claim must leave on the link.
pub(crate) fn floor(link: &LinkSpec, claim: Claim) -> u32 {
    let Claim::Share { priority, bytes_per_s } = claim else { return 0 };
    // In seconds of the link's rate.
    let (bottom, top) = match priority {
        Priority::Critical => (0.05, 0.5),
        Priority::Normal => (0.5, 2.5),
        Priority::Bulk => (3.0, 5.0),
    };
    let share = bytes_per_s as f32 / link.bytes_per_s.max(1) as f32;
    let height = ((1.0 + share * DOUBLINGS.exp2()).log2() / DOUBLINGS).min(1.0);
    ((bottom + (top - bottom) * height) * link.bytes_per_s.min(FASTEST) as f32) as u32
}

/// No claim's floor is higher than this.
pub(super) fn highest_floor(link: &LinkSpec) -> u32 {
    5 * link.bytes_per_s.min(FASTEST)
}
