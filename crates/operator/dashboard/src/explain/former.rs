//! What befell a pair at a node that one of the two has since left.

use futures_util::future::{join, join_all};
use keybraid_core::NodeId;
use keybraid_history::timings::{LASTING_S, Question};
use keybraid_report::Episode;

use super::refusals::Case;
use super::{OwnSlowCalls, PairSource};
use crate::diagnosis::{Finding, Measured, Site};
use crate::gather;

/// Its part of an [`Explanation`](super::Explanation).
pub(super) struct Found {
    pub causes: Vec<Finding>,
    pub passing: Vec<Finding>,
    pub unknown: Vec<String>,
    pub episodes: Vec<Episode>,
}

/// `side` is 0 for a home of the master's, and 1 for one of the slave's.
pub(super) async fn visit(source: &impl PairSource, now: &Case<'_>, side: usize, home: NodeId) -> Found {
    let Case { map, pair, period, .. } = *now;
    let (name, is_slave) = (&map.nodes[home.index()].name, side == 1);
    let machines = Vec::from_iter(map.machines().filter(|it| it.node == home));
    let question = &Question { period, pair: Some(pair.clone()) };
    let timings =
        machines.iter().map(async |id| (map.machine_name(*id), source.timings(*id, question).await));
    let (timings, mut history) =
        join(join_all(timings), gather(map, machines.clone(), period, |id| source.history(id, period))).await;
    history
        .episodes
        .retain(|it| [&it.master, &it.slave] == pair.each_ref() && (it.caller == "slave") == is_slave);

    let all = Measured::from_iter(timings.iter().filter_map(|(name, it)| Some((&**name, it.as_ref().ok()?))));
    let site = Site::new(name, timings.iter().map(|(machine, _)| machine.clone()), &all);
    let own = OwnSlowCalls::at(&site, is_slave);
    let slowness = if own.seconds >= LASTING_S { site.causes(&own.lost) } else { Vec::new() };

    let mut nodes = now.nodes;
    nodes[side] = home;
    let then = Case { nodes, is_moving: [false; 2], history: &history, ..*now };
    let (mut causes, passing) = then.refusals(&slowness, &source.directory());
    causes.extend(slowness);
    let missing = history.missing.iter().filter(|it| it.node.starts_with(name));
    let unknown = missing.map(|it| {
        format!("Refusals at {}, where {} once lived, may be missing: {}.", it.node, pair[side], it.why)
    });
    Found { causes, passing, unknown: unknown.collect(), episodes: history.episodes }
}
