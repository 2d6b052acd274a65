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
/// A band spans this many doublings of a stock's rate, up to the whole link's.
const DOUBLINGS: f32 = 8.0;
/// A detour leaves this many more seconds of key, if it takes this fraction of the link or more.
const DETOUR_SECONDS: f32 = 4.0;
const HEAVY_DETOUR: f32 = 1.0 / 8.0;
/// A shipment ahead of need leaves this much more, so that it never causes a refusal.
const HEADROOM_SECONDS: f32 = 1.2;
/// A link below this is as good as empty, so avoiding it is no detour.
const EMPTY_SECONDS: f32 = 0.3;
/// No floor is higher than this, even with headroom.
const PLENTY_SECONDS: f32 = 12.0;

/// The bytes that a shipment with this claim must leave on the link.
pub(crate) fn floor(link: &LinkSpec, claim: Claim) -> u32 {
    let Claim::Share { priority, bytes_per_s, is_detour } = claim else { return 0 };
    let (bottom, top) = match priority {
        Priority::Critical => (0.05, 0.3),
        Priority::Normal => (0.3, 1.5),
        Priority::Bulk => (4.0, 6.0),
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

pub(super) fn headroom(link: &LinkSpec) -> u32 {
    seconds(link, HEADROOM_SECONDS)
}

pub(super) fn empty(link: &LinkSpec) -> u32 {
    seconds(link, EMPTY_SECONDS)
}

pub(super) fn plenty(link: &LinkSpec) -> u32 {
    seconds(link, PLENTY_SECONDS)
}

fn seconds(link: &LinkSpec, seconds: f32) -> u32 {
    (seconds * link.bytes_per_s.min(FASTEST) as f32) as u32
}
