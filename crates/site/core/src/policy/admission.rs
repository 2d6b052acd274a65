//! How far down a shipment may draw a link. This one rule gives priority and fairness, and stops
//! a shortage from spreading.
//!
//! Each class has a band of levels, and within it a stock that already gets more must leave more.
//! A scarce link's level settles where its draws match its supply. Every stock whose floor is
//! below that level is served in full, and the rest are held to one equal rate: max-min fairness,
//! decided link by link, so the length of a path does not matter.
//!
//! A detour burns more key than the path it avoids, so it must leave more still. Without that,
//! every refused stock would drain the links around it, and then the links around those.

use crate::wire::Claim;
use crate::{LinkSpec, Priority};

/// On a faster link, floors stop growing with its rate.
const FASTEST: u32 = 64 << 10;
/// A band spans this many doublings of a stock's rate, up to the whole link's. With more, a
/// doubling would be lost in the noise of the level.
const DOUBLINGS: f32 = 4.0;
/// A detour leaves up to this many more seconds of key, in proportion to its share of the link.
const DETOUR_SECONDS: f32 = 4.0;
/// The share at which it leaves all of that.
const HEAVY_DETOUR: f32 = 1.0 / 8.0;

/// The seconds of key that a class must leave.
struct Band {
    /// For a stock that gets nothing.
    bottom: f32,
    /// For one that gets the whole link.
    top: f32,
}

const CRITICAL: Band = Band { bottom: 0.05, top: 0.3 };
/// Narrow, because after a shortage the level must climb all of it before every request is served.
const NORMAL: Band = Band { bottom: 0.5, top: 1.3 };
/// Wide, because the level moves with the higher classes' traffic too. The gap below it keeps a
/// fresh block from letting bulk in while normal requests are refused.
const BULK: Band = Band { bottom: 2.5, top: 7.5 };

/// A link below this is as good as empty.
const EMPTY_SECONDS: f32 = 0.3;
/// No floor is higher than this.
const PLENTY_SECONDS: f32 = BULK.top + DETOUR_SECONDS + 10.0;

/// The bytes that a shipment with this claim must leave on the link.
pub(crate) fn floor(link: &LinkSpec, claim: Claim) -> u32 {
    let Claim::Share { priority, bytes_per_s, is_detour } = claim else { return 0 };
    let Band { bottom, top } = match priority {
        Priority::Critical => CRITICAL,
        Priority::Normal => NORMAL,
        Priority::Bulk => BULK,
    };
    let share = bytes_per_s as f32 / link.bytes_per_s.max(1) as f32;
    let height = ((1.0 + share * DOUBLINGS.exp2()).log2() / DOUBLINGS).min(1.0);
    let yields = is_detour && priority != Priority::Critical;
    let detour = if yields { DETOUR_SECONDS * (share / HEAVY_DETOUR).min(1.0) } else { 0.0 };
    seconds(link, bottom + (top - bottom) * height + detour)
}

pub(super) fn as_detour(mut claim: Claim) -> Claim {
    if let Claim::Share { is_detour, .. } = &mut claim {
        *is_detour = true;
    }
    claim
}

pub(super) fn empty(link: &LinkSpec) -> u32 {
    seconds(link, EMPTY_SECONDS)
}

pub(super) fn plenty(link: &LinkSpec) -> u32 {
    seconds(link, PLENTY_SECONDS)
}

pub(super) fn seconds(link: &LinkSpec, seconds: f32) -> u32 {
    (seconds * link.bytes_per_s.min(FASTEST) as f32) as u32
}
