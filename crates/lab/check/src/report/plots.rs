//! A run's charts.

use std::collections::BTreeSet;
use std::path::Path;

use keybraid_model::{FaultKind, Scenario};
use keybraid_plan::plot::Chart;

use crate::series::Series;
use crate::service::Second;
use crate::supply::Supply;

/// Faulty links get a line each, up to this many.
const MOST_FAULTY_LINKS: usize = 4;
/// A chart has no room for more.
const MOST_POINTS: usize = 2000;

#[derive(Clone, Debug)]
pub struct Plots {
    pub rekeys: Chart,
    pub waits: Chart,
    /// `None` if neither the wire nor the nodes' status was recorded.
    pub pools: Option<Chart>,
}

impl Plots {
    pub(crate) fn new(scenario: &Scenario, seconds: &Series<Second>, supply: &Supply) -> Self {
        let chart = |title: &str, unit: &str| {
            scenario.faults.iter().fold(Chart::new(title, "time (s)", unit), |chart, fault| {
                let end_s = fault.end_s().min(scenario.duration_s);
                chart.band(fault.at_s, end_s, fault.kind.describe(&scenario.network))
            })
        };
        let points = |value: &dyn Fn(&Second) -> f64| {
            thin(seconds.during(0.0..scenario.duration_s).map(|(at_s, row)| (at_s, value(&row[0]))).collect())
        };
        let rate = |count: fn(&Second) -> u32| points(&|second| f64::from(count(second)) / seconds.step_s);
        Self {
            rekeys: chart("Rekeys", "per second")
                .line("served", rate(|second| second.served))
                .line("missed", rate(|second| second.missed))
                .line("shed", rate(|second| second.shed))
                .line("excused", rate(|second| second.excused))
                .dashed("asked", rate(|second| second.asked)),
            waits: chart("Longest wait in each second", "ms")
                .line("not excused", points(&|second| second.longest_wait_ms.into())),
            pools: supply
                .levels
                .rows()
                .next()
                .map(|_| pools(chart("Link key in pools", "kbit"), scenario, supply)),
        }
    }

    pub fn named(&self) -> impl Iterator<Item = (&'static str, &Chart)> {
        [("rekeys", &self.rekeys), ("waits", &self.waits)]
            .into_iter()
            .chain(self.pools.iter().map(|c| ("pools", c)))
    }

    /// Writes each chart into `folder`, as `rekeys.svg`, `waits.svg` and `pools.svg`.
    pub fn write_svg(&self, folder: &Path) -> std::io::Result<()> {
        std::fs::create_dir_all(folder)?;
        self.named()
            .try_for_each(|(name, chart)| std::fs::write(folder.join(format!("{name}.svg")), chart.svg()))
    }
}

/// Shows whether a faulty link drained those around it.
fn pools(mut chart: Chart, scenario: &Scenario, supply: &Supply) -> Chart {
    let links = &scenario.network.links;
    let faulty: BTreeSet<usize> = (scenario.faults.iter())
        .filter_map(|fault| if let FaultKind::Link { link, .. } = fault.kind { Some(link) } else { None })
        .collect();
    let others: Vec<usize> = (0..links.len()).filter(|link| !faulty.contains(link)).collect();
    let near = |link: &usize| {
        faulty.iter().any(|&f| links[f].ends.iter().any(|end| links[*link].ends.contains(end)))
    };
    let neighbours: Vec<usize> = others.iter().copied().filter(near).collect();
    let quantile = |links: &[usize], quantile: f64| {
        let points = supply.levels.rows().filter_map(|(at_s, row)| {
            let mut levels: Vec<u32> = links.iter().filter_map(|&link| row[link]).collect();
            levels.sort_unstable();
            Some((at_s, f64::from(*levels.get((levels.len() as f64 * quantile) as usize)?) * 8.0 / 1000.0))
        });
        thin(points.collect())
    };
    for &link in faulty.iter().take(MOST_FAULTY_LINKS) {
        chart = chart.line(scenario.network.link_names(&links[link]).join("-"), quantile(&[link], 0.0));
    }
    if !neighbours.is_empty() {
        chart = chart.line("median neighbour", quantile(&neighbours, 0.5));
    }
    chart
        .dashed("median sound link", quantile(&others, 0.5))
        .dashed("lowest sound link", quantile(&others, 0.0))
}

/// Keeps the lowest and highest point of each stretch, so that no spike is lost.
fn thin(points: Vec<(f64, f64)>) -> Vec<(f64, f64)> {
    if points.len() <= MOST_POINTS {
        return points;
    }
    let by_value = |a: &&(f64, f64), b: &&(f64, f64)| a.1.total_cmp(&b.1);
    let extremes = points.chunks(2 * points.len().div_ceil(MOST_POINTS)).flat_map(|stretch| {
        stretch.iter().min_by(by_value).into_iter().chain(stretch.iter().max_by(by_value))
    });
    let mut kept: Vec<_> = extremes.copied().collect();
    kept.sort_by(|a, b| a.0.total_cmp(&b.0));
    kept
}
