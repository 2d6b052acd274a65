//! Lets all of a node's routes to one area share its searches of the whole map.
//!
//! The relays that such a search chose are kept for a while. Later searches look first at those, and at the two end areas.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;

use foldhash::HashSet;

use crate::{Area, Micros, NodeId, SECOND};

/// Prices within a corridor are fresh, but a cheaper way outside it goes unseen for this long.
const LASTS: Micros = 10 * SECOND;

#[derive(Default)]
struct Corridor {
    relays: HashSet<NodeId>,
    until: Micros,
}

/// By the far end's area. It is a cache, which searches fill as they read the levels.
#[derive(Default)]
pub(crate) struct Corridors(RefCell<BTreeMap<Area, Corridor>>);

impl Corridors {
    pub fn relays_to(&self, area: Area, now: Micros) -> RefMut<'_, HashSet<NodeId>> {
        RefMut::map(self.0.borrow_mut(), |all| {
            let corridor = all.entry(area).or_default();
            if now >= corridor.until {
                corridor.relays.clear();
                corridor.until = now + LASTS;
            }
            &mut corridor.relays
        })
    }
}
