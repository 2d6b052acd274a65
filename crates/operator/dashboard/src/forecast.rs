//! How long each site's key would last.
//!
//! Traffic moves between links, and is shipped in lumps, so one link's drain says nothing. But all the key that a
//! region shares with the rest must cross its border. The regions tried are each site alone, and those that the
//! failed and draining links divide the network into. Keys that only pass through are left out, as they can go round.

use std::collections::HashMap;

use keybraid_core::Priority;
use serde::Serialize;

use crate::readings::kbps;
use crate::{LinkView, NodeView, Route};

/// The link key that a bit of key costs on one hop, with authentication and check values.
const COST: f64 = 1.03;
/// Refusals begin when the scarce links still hold about this many seconds of their rate.
const FLOOR_S: f64 = 2.0;
/// Demand fades, and less than this is what is left of pairs that have stopped.
const LEAST_DEMAND_KBPS: f64 = 0.01;

/// Each time is until the first refusal, at the present demand. It is `None` if the supply would keep up.
#[derive(Clone, Debug, Serialize)]
pub struct Forecast {
    pub site: String,
    pub lasts_s: Option<f64>,
    /// The one that gives the site most.
    pub worst_link: Option<[String; 2]>,
    /// If that link made no more key. What it holds can still be spent.
    pub after_loss_s: Option<f64>,
    /// If none of its links did.
    pub on_reserves_s: Option<f64>,
}

#[derive(Default)]
struct Border<'a> {
    links: Vec<&'a LinkView>,
    /// Those whose stocks run out soonest first.
    routes: Vec<&'a Route>,
}

impl Border<'_> {
    fn supply_kbps(&self) -> f64 {
        self.links.iter().map(|link| link.gives_kbps).sum()
    }

    /// A stock helps only its own pairs, so the answer is the least over those that have run out by then.
    fn lasts_s(&self, supply_kbps: f64) -> Option<f64> {
        let is_ordinary = |it: &&Route| matches!(it.grade.priority, Priority::Normal | Priority::Bulk);
        let leaves_held = self.routes.iter().any(|it| is_ordinary(it) && it.demand_kbps > LEAST_DEMAND_KBPS);
        let open = |link: &&LinkView| {
            let bytes = link.pool_bytes.saturating_sub(if leaves_held { link.held_bytes } else { 0 });
            (kbps(bytes as f64) - FLOOR_S * link.nominal_kbps).max(0.0)
        };
        let (mut kbit, mut deficit) = (self.links.iter().map(open).sum::<f64>(), -supply_kbps);
        let times = self.routes.iter().filter_map(|route| {
            let cost = if route.grade.shielded { 2.0 * COST } else { COST };
            kbit += cost * kbps(route.stock_bytes as f64);
            deficit += cost * route.demand_kbps;
            (deficit > LEAST_DEMAND_KBPS).then_some(kbit / deficit)
        });
        times.reduce(f64::min)
    }
}

/// By region. `region` has each node's.
fn borders<'a>(region: &[usize], links: &'a [LinkView], routes: &[&'a Route]) -> HashMap<usize, Border<'a>> {
    let mut borders = HashMap::<_, Border>::new();
    let crossed = |ends: [keybraid_core::NodeId; 2]| {
        let [a, b] = ends.map(|end| region.get(end.index()).copied());
        [a, b].into_iter().flatten().filter(move |_| a != b)
    };
    for link in links.iter().filter(|link| link.usable) {
        crossed(link.ids).for_each(|at| borders.entry(at).or_default().links.push(link));
    }
    for route in routes {
        crossed([route.from, route.to]).for_each(|at| borders.entry(at).or_default().routes.push(route));
    }
    borders
}

/// For each node, the lowest that links with key to spare join it to.
fn regions(nodes: usize, links: &[LinkView]) -> Vec<usize> {
    let mut neighbours = vec![Vec::new(); nodes];
    for link in links.iter().filter(|link| link.is_sound() && link.trend.is_none()) {
        let [a, b] = link.ids.map(|end| end.index());
        neighbours[a].push(b);
        neighbours[b].push(a);
    }
    let mut region = vec![usize::MAX; nodes];
    for first in 0..nodes {
        let mut next = vec![first];
        while let Some(node) = next.pop() {
            if region[node] == usize::MAX {
                region[node] = first;
                next.extend(&neighbours[node]);
            }
        }
    }
    region
}

/// For each site that has traffic with others, the most urgent first.
pub(crate) fn forecasts(nodes: &[NodeView], links: &[LinkView], routes: &[Route]) -> Vec<Forecast> {
    let mut routes = Vec::from_iter(routes.iter().filter(|route| route.demand_kbps > 0.0));
    let stocked = |route: &Route| route.stock_bytes as f64 / route.demand_kbps;
    routes.sort_by(|a, b| stocked(a).total_cmp(&stocked(b)));
    let region = regions(nodes.len(), links);
    let [alone, mut together] =
        [&Vec::from_iter(0..nodes.len()), &region].map(|it| borders(it, links, &routes));
    // The shortage is that of the side which is cut off, not of all the sites that call it.
    let mut sizes = vec![0; nodes.len()];
    region.iter().for_each(|region| sizes[*region] += 1);
    (0..nodes.len()).max_by_key(|region| sizes[*region]).map(|largest| together.remove(&largest));

    let forecast = |(id, node): (usize, &NodeView)| {
        let own =
            alone.get(&id).filter(|_| node.version.is_some() && !node.state.is_down() && !node.is_cut_off)?;
        let times = [own].into_iter().chain(together.get(&region[id])).map(|it| it.lasts_s(it.supply_kbps()));
        let lasts_s = times.flatten().reduce(f64::min);
        let with = |supply_kbps: f64| own.lasts_s(supply_kbps).into_iter().chain(lasts_s).reduce(f64::min);
        let giving = own.links.iter().filter(|link| link.gives_kbps > 0.0);
        let worst = giving.max_by(|a, b| a.gives_kbps.total_cmp(&b.gives_kbps));
        own.lasts_s(0.0).map(|_| Forecast {
            site: node.name.clone(),
            lasts_s,
            worst_link: worst.map(|link| link.ends.clone()),
            after_loss_s: with(own.supply_kbps() - worst.map_or(0.0, |link| link.gives_kbps)),
            on_reserves_s: with(0.0),
        })
    };
    let mut all = Vec::from_iter(nodes.iter().enumerate().filter_map(forecast));
    all.sort_by_key(|it| {
        [it.lasts_s, it.after_loss_s, it.on_reserves_s].map(|s| s.map_or(u64::MAX, |s| s as u64))
    });
    all
}

impl Forecast {
    /// In whole minutes, since a screen reader speaks the headline each time that it changes.
    pub(crate) fn warning(&self) -> Option<String> {
        let left = match self.lasts_s? / 60.0 {
            ..1.0 => "under a minute".into(),
            minutes @ ..120.0 => format!("about {minutes:.0} min"),
            minutes => format!("about {:.0} h", minutes / 60.0),
        };
        Some(format!("{} needs more key than its links supply, and has {left} left", self.site))
    }
}
