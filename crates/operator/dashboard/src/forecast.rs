//! How long each site's key would last.
//!
//! Traffic moves between links, and is shipped in lumps, so one link's drain says nothing. But all the key that a
//! region shares with the rest must cross its border. The regions tried are each site alone, and those that the
//! failed links divide the network into, with and without the draining ones. Keys that only pass through are left
//! out, as they can go round.

use std::collections::{HashMap, HashSet};

use keybraid_core::{Priority, Refusal};
use serde::Serialize;

use crate::readings::kbps;
use crate::wants::in_words;
use crate::{LinkView, NodeView, Route};

/// The link key that a bit of key costs on one hop, with authentication and check values.
const COST: f64 = 1.03;
/// Refusals begin when the scarce links still hold about this many seconds of their rate.
const FLOOR_S: f64 = 2.0;
/// Demand fades, and less than this is what is left of pairs that have stopped.
const LEAST_DEMAND_KBPS: f64 = 0.01;
/// A site that holds more than this many seconds of its demand is not the cause of a shortage.
const LEFTOVERS_S: f64 = 60.0;

/// Each time is until the first refusal, at the present demand. It is `None` if the supply would keep up,
/// and 0 once the key has run out.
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
        self.links.iter().map(|link| link.expected_kbps()).sum()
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

/// For each node, the lowest that it reaches by links for which `joins` holds.
fn regions(nodes: usize, links: &[LinkView], joins: fn(&LinkView) -> bool) -> Vec<usize> {
    let mut neighbours = vec![Vec::new(); nodes];
    for link in links.iter().filter(|link| joins(link)) {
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
    let alone = borders(&Vec::from_iter(0..nodes.len()), links, &routes);
    let divisions = [LinkView::is_sound, |it: &LinkView| it.is_sound() && it.trend.is_none()].map(|joins| {
        let region = regions(nodes.len(), links, joins);
        let mut together = borders(&region, links, &routes);
        // The shortage is that of the side which is cut off, not of all the sites that call it.
        let mut sizes = vec![0; nodes.len()];
        region.iter().for_each(|region| sizes[*region] += 1);
        (0..nodes.len()).max_by_key(|region| sizes[*region]).map(|largest| together.remove(&largest));
        (region, together)
    });

    let forecast = |(id, node): (usize, &NodeView)| {
        let own =
            alone.get(&id).filter(|_| node.version.is_some() && !node.state.is_down() && !node.is_cut_off)?;
        let shared = divisions.iter().filter_map(|(region, together)| together.get(&region[id]));
        let times = [own].into_iter().chain(shared).map(|it| it.lasts_s(it.supply_kbps()));
        let lasts_s = times.flatten().reduce(f64::min);
        let with = |supply_kbps: f64| own.lasts_s(supply_kbps).into_iter().chain(lasts_s).reduce(f64::min);
        let giving = own.links.iter().filter(|link| link.gives_kbps > 0.0);
        let worst = giving.max_by(|a, b| a.expected_kbps().total_cmp(&b.expected_kbps()));
        own.lasts_s(0.0).map(|_| Forecast {
            site: node.name.clone(),
            lasts_s,
            worst_link: worst.map(|link| link.ends.clone()),
            after_loss_s: with(own.supply_kbps() - worst.map_or(0.0, |link| link.expected_kbps())),
            on_reserves_s: with(0.0),
        })
    };
    let mut by_node = Vec::from_iter(nodes.iter().enumerate().map(forecast));
    for id in run_out(nodes, &by_node, &routes) {
        if let Some(it) = &mut by_node[id] {
            [it.lasts_s, it.after_loss_s, it.on_reserves_s] = [Some(0.0); 3];
        }
    }
    let mut all = Vec::from_iter(by_node.into_iter().flatten());
    all.sort_by_key(|it| {
        [it.lasts_s, it.after_loss_s, it.on_reserves_s].map(|s| s.map_or(u64::MAX, |s| s as u64))
    });
    all
}

/// A site that is short still holds some key, since more keeps coming. So it has run out once a pair is refused for
/// shortage, if its supply falls behind, it holds little, and the pair's other end is no worse off.
fn run_out(nodes: &[NodeView], by_node: &[Option<Forecast>], routes: &[&Route]) -> Vec<usize> {
    let ends = |route: &&Route| [route.from, route.to].map(|end| end.index());
    let left_s = |id: usize| match by_node.get(id)? {
        Some(it) => it.lasts_s.filter(|_| it.on_reserves_s < Some(LEFTOVERS_S)),
        None => nodes[id].is_cut_off.then_some(0.0),
    };
    let has_normal: HashSet<_> =
        routes.iter().filter(|it| it.grade.priority == Priority::Normal).flat_map(ends).collect();
    let mut found = Vec::new();
    for route in routes.iter().filter(|it| it.hurt == Some(in_words(Refusal::Shortage))) {
        let Some(least) = ends(route).into_iter().filter_map(left_s).reduce(f64::min) else { continue };
        // Bulk pairs give way early, so that the normal ones' key lasts.
        let gives_way = |id: &usize| route.grade.priority == Priority::Bulk && has_normal.contains(id);
        found.extend(ends(route).into_iter().filter(|id| left_s(*id) == Some(least) && !gives_way(id)));
    }
    found
}

impl Forecast {
    /// In whole minutes, since a screen reader speaks the headline each time that it changes.
    pub(crate) fn warning(&self) -> Option<String> {
        let left = match self.lasts_s? / 60.0 {
            0.0 => "run out".into(),
            ..1.0 => "under a minute left".into(),
            minutes @ ..120.0 => format!("about {minutes:.0} min left"),
            minutes => format!("about {:.0} h left", minutes / 60.0),
        };
        Some(format!("{} needs more key than its links supply, and has {left}", self.site))
    }
}
