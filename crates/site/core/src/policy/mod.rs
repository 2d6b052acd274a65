//! Decides how much to ship, over which paths, and whom a link refuses. Nothing here sends or stores.

pub(crate) mod admission;
pub(crate) mod demand;
mod paths;
mod price;
mod router;
pub(crate) mod sizes;

use router::Router;

use crate::levels::Levels;
use crate::wire::Claim;
use crate::{Micros, NodeId, Path, Refusal};

/// The second lane carries at least one byte in this many.
pub(crate) const THIN_LANE: u32 = 32;

/// What a stock asks of the router.
pub(crate) struct Query<'a> {
    pub to: NodeId,
    pub claim: Claim,
    pub shielded: bool,
    pub least: u32,
    pub most: u32,
    /// Bytes a second, if `most` is only a guess at what will be needed.
    pub demand: Option<f32>,
    /// No request is waiting for it.
    pub is_ahead: bool,
    pub avoid: &'a [NodeId],
}

pub(crate) struct Route {
    pub first: Path,
    pub second: Option<Path>,
    /// The query's claim, marked if the route is a detour.
    pub claim: Claim,
    pub bytes: u32,
    /// The fraction of the bytes that the second path's price merits. It may be 0.
    pub second_share: f32,
    /// The least that any link of the first path holds, in seconds of its rate.
    pub seconds_held: u32,
}

pub(crate) fn route(levels: &Levels, from: NodeId, query: &Query, now: Micros) -> Result<Route, Refusal> {
    Router { levels, query, from, now }.route()
}
