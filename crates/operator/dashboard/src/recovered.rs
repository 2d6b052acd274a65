//! Which of a lost site's applications are served at their recovery nodes.

use std::collections::{BTreeSet, HashMap};

use keybraid_config::Application;
use keybraid_core::Recovery;

use crate::{NodeState, NodeView};

/// Sets each node's `recovered`, from the `recoveries` that the machines report. Returns the names of all that have moved.
pub(crate) fn count<'a>(
    nodes: &mut [NodeView],
    applications: &[Application],
    recoveries: impl Iterator<Item = &'a Recovery>,
) -> BTreeSet<String> {
    let mut latest = HashMap::new();
    for Recovery { node, up_to, .. } in recoveries.filter(|it| it.node.index() < nodes.len()) {
        let stamp = latest.entry(node.index()).or_default();
        *stamp = u64::max(*stamp, *up_to);
    }
    let can_serve = |name: &String| {
        let heir = nodes.iter().find(|node| node.name == *name);
        heir.is_some_and(|it| {
            !it.state.is_down() && !it.is_cut_off && it.state != NodeState::Retired || it.is_out_of_sight()
        })
    };
    let mut names = BTreeSet::new();
    let counts = Vec::from_iter(latest.into_iter().map(|(home, up_to)| {
        let moved =
            applications.iter().filter(|app| app.node == nodes[home].name && app.is_recovered_by(up_to));
        names.extend(moved.clone().map(|app| app.name.clone()));
        (home, moved.filter(|app| app.recovery.as_ref().is_some_and(can_serve)).count())
    }));
    counts.into_iter().for_each(|(home, count)| nodes[home].recovered = Some(count));
    names
}

impl NodeView {
    /// Its applications, less those that recovery nodes serve, if that is known.
    pub(crate) fn dependants(&self) -> Option<usize> {
        self.applications.map(|enrolled| enrolled - self.recovered.unwrap_or(0))
    }

    /// It is down, and all its pairs have moved to other nodes' routes.
    pub(crate) fn is_vacated(&self) -> bool {
        self.state.is_down() && self.recovered.is_some() && self.dependants() == Some(0)
    }
}
