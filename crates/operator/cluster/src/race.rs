//! Which side of a race between operators the nodes are on.

use std::collections::BTreeSet;

use keybraid_config::Edition;
use keybraid_core::NodeId;

use crate::Survey;

/// One line of editions since the fork.
pub(crate) struct Side {
    /// Its last, which no node need have yet.
    pub tip: Edition,
    /// The nodes that have one of them in force.
    pub nodes: BTreeSet<NodeId>,
    /// The ID of the latest that a node has in force.
    pub held: Option<String>,
}

/// One for each of `tips`, with the winner last. `own` wins a tie.
pub(crate) fn sides(tips: &[Edition], own: Option<&Edition>, survey: &Survey) -> Vec<Side> {
    let is_shared =
        |(id, change): &(&str, &_)| tips.len() > 1 && tips.iter().all(|tip| tip.has_made(id, change));
    let side = |tip: &Edition| {
        let held =
            Vec::from_iter(tip.changes().filter(|it| survey.holders.contains_key(it.0) && !is_shared(it)));
        let nodes =
            held.iter().flat_map(|(id, _)| &survey.holders[*id]).map(|machine| machine.node).collect();
        Side { tip: tip.clone(), nodes, held: held.first().map(|(id, _)| (*id).into()) }
    };
    let mut sides = Vec::from_iter(tips.iter().map(side));
    let is_own = |side: &Side| own.is_some_and(|own| own.id() == side.tip.id());
    sides.sort_by_key(|side| (side.nodes.len(), is_own(side), side.tip.number()));
    sides
}
