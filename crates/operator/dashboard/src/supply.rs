//! Each link's key, and where it is heading.

use std::collections::{HashMap, HashSet};

use keybraid_config::MapLink;
use keybraid_core::{AlarmKind, NodeId, Refusal};
use keybraid_model::first_few;
use serde::Serialize;

use crate::forecast::{Forecast, forecasts};
use crate::readings::{Span, kbps, link_to};
use crate::wants::in_words;
use crate::{NodeView, Route};

/// A pool that loses less than this share of its supply is only fluctuating.
const MIN_DRAIN_SHARE: f64 = 0.1;
/// Key comes and goes in blocks, so a link that spends all of its supply may seem to spend only this share.
const SPENT_SHARE: f64 = 0.6;
/// A pool with less than this much of its link's nominal yield is dry: what is left is kept for emergencies.
const DRY_BELOW_S: f64 = 1.0;
const STOP_SUPPLY: [AlarmKind; 3] = [AlarmKind::NoKey, AlarmKind::Eavesdropping, AlarmKind::Divergence];
/// A node that starts gives up the little that it shelved before its witnesses answered. A link makes that again within this.
const SLIGHT_LOSS_S: f64 = 5.0;
const MAX_NAMED: usize = 3;
/// Key comes in blocks, so what a link gives moves only this far toward each new reading.
const SMOOTHING: f64 = 0.1;

#[derive(Clone, Debug, Serialize)]
pub struct LinkView {
    pub ends: [String; 2],
    #[serde(skip)]
    pub(crate) ids: [NodeId; 2],
    pub nominal_kbps: f64,
    /// Each end that answers can relay over it, and it has key or a supply.
    pub usable: bool,
    /// At least one end reports on it. Otherwise its figures are unknown, and given as 0.
    pub is_measured: bool,
    /// Reserve and working pool together.
    pub pool_bytes: u64,
    /// For critical and guaranteed pairs.
    #[serde(skip)]
    pub(crate) held_bytes: u64,
    pub supply_kbps: f64,
    /// What it would supply if it were not full.
    #[serde(skip)]
    pub(crate) gives_kbps: f64,
    /// It is full, and its devices do not show whether they still make key.
    pub is_supply_unknown: bool,
    /// Given up in the last ten minutes.
    pub discarded_bytes: u64,
    pub spent_kbps: f64,
    /// `None` while its supply keeps up.
    pub trend: Option<Trend>,
    /// 0 while it is dry. Otherwise it is known only if it serves a site that has no supply left.
    pub dry_in_s: Option<f64>,
    #[serde(skip)]
    is_full: bool,
    #[serde(skip)]
    has_bursts: bool,
    pub frozen_bytes: u64,
    pub alarms: Vec<AlarmKind>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Trend {
    Dry,
    /// It spends what it gets, and pairs that need it are refused.
    Short,
    /// It spends more than it gets, or its supply has failed.
    Draining,
}

impl LinkView {
    /// `window` gives a node's recent reports.
    pub(crate) fn new<'a>(
        link: &MapLink,
        ids @ [a, b]: [NodeId; 2],
        alarms: Vec<AlarmKind>,
        earlier: Option<&Self>,
        window: impl Fn(NodeId) -> Option<Span<'a>>,
    ) -> Self {
        let sides = [(a, b), (b, a)].map(|(node, peer)| {
            let span = window(node)?;
            Some((span, link_to(span.new, peer)?))
        });
        // Each end counts both directions, so one is enough.
        let (pool_bytes, supply_kbps, spent_kbps) =
            sides[0].or(sides[1]).map_or((0, 0.0, 0.0), |(span, side)| {
                (
                    side.reserve_bytes + side.working_bytes,
                    span.link_kbps(side.peer, |link| link.intake_bytes),
                    span.link_kbps(side.peer, |link| link.sent_bytes + link.received_bytes),
                )
            });
        let side = sides[0].or(sides[1]).map(|(_, side)| side);
        let has_failed = alarms.iter().any(|kind| STOP_SUPPLY.contains(kind));
        let is_dry = side.is_some() && kbps(pool_bytes as f64) < DRY_BELOW_S * link.kbps;
        let is_full = side.is_some_and(|side| side.full);
        // Between rare bursts no reading shows what a link gives, and one lot is many seconds of that.
        let is_nominal = is_full || link.burst_s.is_some();
        let is_draining = has_failed || !is_nominal && spent_kbps > (1.0 + MIN_DRAIN_SHARE) * supply_kbps;
        let relays = side.is_some() && sides.iter().flatten().all(|(_, side)| side.usable);
        let most = link.kbps.max(supply_kbps);
        let gives_kbps = match earlier.map(|it| it.gives_kbps).filter(|gave| *gave > 0.0) {
            _ if has_failed || !relays => 0.0,
            _ if link.burst_s.is_some() => link.kbps,
            Some(gave) => gave + SMOOTHING * (if is_full { most } else { supply_kbps } - gave),
            // In a short reading, only a link that falls behind shows all that it can give.
            None if is_draining && !is_dry => supply_kbps,
            None => most,
        };
        Self {
            ends: link.ends.clone(),
            ids,
            nominal_kbps: link.kbps,
            usable: relays && !(has_failed && is_dry),
            is_measured: side.is_some(),
            pool_bytes,
            held_bytes: side.map_or(0, |side| side.held_bytes),
            supply_kbps,
            gives_kbps,
            is_supply_unknown: sides.iter().flatten().any(|(_, side)| side.is_supply_unknown),
            discarded_bytes: sides.iter().flatten().map(|(_, side)| side.discarded_bytes).max().unwrap_or(0),
            spent_kbps,
            trend: if is_dry { Some(Trend::Dry) } else { is_draining.then_some(Trend::Draining) },
            dry_in_s: is_dry.then_some(0.0),
            is_full,
            has_bursts: link.burst_s.is_some(),
            frozen_bytes: side.map_or(0, |side| side.frozen_bytes),
            alarms,
        }
    }

    /// One that is dry, or that refused pairs need, is drawn on in full. So it gives no more than it was just seen to.
    pub(crate) fn expected_kbps(&self) -> f64 {
        let is_exhausted = matches!(self.trend, Some(Trend::Dry | Trend::Short)) && !self.has_bursts;
        if is_exhausted { self.gives_kbps.min(self.supply_kbps) } else { self.gives_kbps }
    }

    /// It is usable, and no alarm says that its supply has failed.
    pub(crate) fn is_sound(&self) -> bool {
        self.usable && !self.alarms.iter().any(|kind| STOP_SUPPLY.contains(kind))
    }
}

/// Adds what only the traffic and a site's other links can show.
pub(crate) fn weigh(nodes: &mut [NodeView], links: &mut [LinkView], routes: &[Route]) -> Vec<Forecast> {
    mark_short(links, routes);
    let mut links_at = HashMap::<_, Vec<_>>::new();
    for (place, link) in links.iter().enumerate() {
        link.ends.iter().for_each(|end| links_at.entry(end.clone()).or_default().push(place));
    }
    for node in nodes
        .iter_mut()
        .filter(|it| it.applications != Some(0) && it.version.is_some() && !it.state.is_down())
    {
        node.is_cut_off = links_at.get(&node.name).is_some_and(|all| all.iter().all(|at| !links[*at].usable));
    }
    let forecasts = forecasts(nodes, links, routes);
    for (places, seconds) in forecasts.iter().filter_map(|it| links_at.get(&it.site).zip(it.lasts_s)) {
        if places.iter().all(|place| links[*place].gives_kbps == 0.0) {
            for place in places {
                let link = &mut links[*place];
                link.dry_in_s =
                    link.dry_in_s.map(|other| other.min(seconds)).or(link.usable.then_some(seconds));
            }
        }
    }
    forecasts
}

/// A sentence on the reserves that have lately been given up.
pub(crate) fn discards(links: &[LinkView]) -> Option<String> {
    let matters = |link: &&LinkView| kbps(link.discarded_bytes as f64) > SLIGHT_LOSS_S * link.nominal_kbps;
    let emptied = Vec::from_iter(links.iter().filter(matters));
    let kb = emptied.iter().map(|link| link.discarded_bytes).reduce(|a, b| a + b)? as f64 / 1000.0;
    let names = first_few(&Vec::from_iter(emptied.iter().map(|link| link.ends.join(" - "))), MAX_NAMED);
    Some(format!("{kb:.0} kB of reserves were discarded in the last ten minutes, on {names}"))
}

fn mark_short(links: &mut [LinkView], routes: &[Route]) {
    let short = || routes.iter().filter(|route| route.hurt == Some(in_words(Refusal::Shortage)));
    let ends: HashSet<_> = short().flat_map(|route| [route.from, route.to]).collect();
    let hops = short().flat_map(|route| &route.paths).flat_map(|(path, _)| path.windows(2));
    let hops: HashSet<_> = hops.map(|hop| [hop[0].min(hop[1]), hop[0].max(hop[1])]).collect();
    for link in links.iter_mut().filter(|it| it.is_sound() && !it.is_full && it.trend != Some(Trend::Dry)) {
        let is_needed = hops.contains(&link.ids) || link.ids.iter().any(|end| ends.contains(end));
        if is_needed && link.spent_kbps >= SPENT_SHARE * link.supply_kbps {
            link.trend = Some(Trend::Short);
        }
    }
}
