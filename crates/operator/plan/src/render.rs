//! A plan for people: one list of headings, sentences and tables, written as text or as HTML.

use std::io::Write;

use keybraid_model::{Exposure, GuaranteeReport};
use tabwriter::TabWriter;

use crate::explain::{link_label, list, pairs};
use crate::plot::{Chart, Page};
use crate::report::{Loss, Lost, PhasePlan, Plan, Study, Upgrade};

/// In a terminal, longer tables are cut short.
const MOST_ROWS: usize = 25;
/// Fewer losses than this are clearer in their table alone.
const LEAST_PLOTTED: usize = 8;

enum Block {
    Heading(String),
    Text(String),
    Table(&'static [&'static str], Vec<Vec<String>>),
}

/// Lines up the columns of lines whose cells are separated by tabs.
fn aligned(mut lines: impl Iterator<Item = String>) -> String {
    let mut table = TabWriter::new(Vec::new()).minwidth(0);
    lines.try_for_each(|line| writeln!(table, "{line}")).expect("a write to memory");
    String::from_utf8(table.into_inner().expect("a write to memory")).expect("text and spaces")
}

impl Plan<'_> {
    pub fn text(&self) -> String {
        let mut text = format!("{}\n", self.title());
        for block in self.blocks() {
            text += &match block {
                Block::Heading(heading) => format!("\n{heading}\n"),
                Block::Text(sentence) => format!("  {sentence}\n"),
                Block::Table(head, rows) => {
                    let shown = rows.iter().take(MOST_ROWS).map(|row| row.join("\t"));
                    let table = aligned([head.join("\t")].into_iter().chain(shown));
                    let more = rows.len().checked_sub(MOST_ROWS).filter(|more| *more > 0);
                    let more = more.map(|more| format!("and {more} more, which --json and --html list"));
                    table
                        .lines()
                        .chain(more.as_deref())
                        .map(|line| format!("    {}\n", line.trim_end()))
                        .collect()
                }
            };
        }
        text
    }

    pub fn html(&self) -> String {
        let page = self.charts().iter().fold(Page::new(self.title()), Page::chart);
        let add = |page: Page, block| match block {
            Block::Heading(heading) => page.heading(heading),
            Block::Text(sentence) => page.text(sentence),
            Block::Table(head, rows) => page.table(head, rows),
        };
        self.blocks().into_iter().fold(page, add).html()
    }

    fn title(&self) -> String {
        format!("Plan for {}: {} nodes, {} links", self.scenario, self.nodes, self.links)
    }

    fn charts(&self) -> Vec<Chart> {
        let series = |value: &dyn Fn(&PhasePlan) -> Option<f64>| {
            let level =
                |phase| value(phase).filter(|y| y.is_finite()).map(|y| [(phase.from_s, y), (phase.to_s, y)]);
            self.phases.iter().filter_map(level).flatten().collect::<Vec<_>>()
        };
        let braided = |phase: &PhasePlan| Some(phase.study.as_ref()?.second_path.supply * phase.demand_kbps);
        let mut over_time = Chart::new("The bound and the demand", "time (s)", "kbit/s")
            .steps("bound", series(&|phase| Some(phase.supply * phase.demand_kbps)))
            .steps("demand", series(&|phase| Some(phase.demand_kbps)));
        if self.phases.iter().all(|phase| phase.study.is_some()) {
            over_time = over_time.dashed("bound with the second path", series(&braided));
        }
        for phase in self.phases.iter().filter(|phase| !phase.faults.is_empty()) {
            over_time = over_time.band(phase.from_s, phase.to_s, list(phase.faults.iter().cloned()));
        }

        let studies =
            self.phases.iter().filter_map(|phase| Some((phase.from_s, &phase.study.as_ref()?.losses)));
        let losses =
            studies.into_iter().find(|(_, losses)| losses.len() >= LEAST_PLOTTED).map(|(from_s, losses)| {
                let title = format!("Single losses that cause a shortage, in the phase from {from_s} s");
                let points = losses.iter().zip(1..).map(|(loss, rank)| (f64::from(rank), loss.supply));
                Chart::new(title, "losses, worst first", "supply")
                    .line("supply after the loss", points.collect())
                    .dashed("demand", vec![(1.0, 1.0), (losses.len() as f64, 1.0)])
            });
        [over_time].into_iter().chain(losses).collect()
    }

    fn blocks(&self) -> Vec<Block> {
        let legend = "Supply is the most that any routing could carry (the bound), over the demand.";
        let mut blocks = vec![Block::Text(legend.into())];
        for (index, phase) in self.phases.iter().enumerate() {
            let faults = phase.faults.iter().map(|fault| format!(", {fault}")).collect::<String>();
            let supply = match phase.supply {
                f64::INFINITY => "no pair needs a link".into(),
                supply => format!("supply {}", ratio(supply, phase.supply_error)),
            };
            blocks.push(Block::Heading(format!("{} s to {} s{faults}: {supply}", phase.from_s, phase.to_s)));
            match self.phases[..index].iter().find(|earlier| earlier.findings() == phase.findings()) {
                Some(earlier) => blocks.push(Block::Text(format!("As from {} s.", earlier.from_s))),
                None if phase.supply.is_finite() => phase.describe(self.reserve_s, &mut blocks),
                None => {}
            }
        }
        if !self.rare_bursts.is_empty() {
            blocks.push(Block::Heading("Rare bursts".into()));
            blocks.extend(self.rare_bursts.iter().map(|link| Block::Text(link.sentences())));
        }
        if !self.guarantees.pairs.is_empty() {
            blocks.push(Block::Heading("Guarantees".into()));
            blocks.push(Block::Text(self.guarantees.summary()));
            blocks.push(Block::Table(GuaranteeReport::COLUMNS, self.guarantees.rows()));
        }
        let without = || vec!["No site has a standby, so 1 machine stops one: its own.".into()];
        blocks.push(Block::Heading("Machines".into()));
        blocks.extend(
            self.exposure.as_ref().map_or_else(without, Exposure::sentences).into_iter().map(Block::Text),
        );
        blocks
    }
}

impl PhasePlan<'_> {
    fn findings(&self) -> impl PartialEq {
        (self.pairs, self.demand_kbps, self.supply, &self.bottleneck, &self.faults)
    }

    fn describe(&self, reserve_s: f64, blocks: &mut Vec<Block>) {
        let (demand, bound) = (self.demand_kbps, self.supply * self.demand_kbps);
        let asking = pairs(self.pairs);
        blocks.push(Block::Text(format!(
            "Demand: {demand:.1} kbit/s from {asking}. Bound: {bound:.1} kbit/s."
        )));
        match &self.shortage {
            Some(shortage) => {
                let needy = pairs(shortage.pairs);
                blocks.push(Block::Text(format!(
                    "The network cannot carry this traffic. Short of key: {needy}."
                )));
                blocks.extend(shortage.explanation.iter().cloned().map(Block::Text));
            }
            None => {
                let links = list(self.bottleneck.iter().copied().map(link_label));
                blocks.push(Block::Text(format!("Bottleneck: {links}.")));
            }
        }
        match &self.study {
            Some(study) => study.describe(self.supply >= 1.0, reserve_s, blocks),
            None if self.supply > 0.0 => {
                blocks.push(Block::Text("For losses and upgrades, add --all-phases.".into()))
            }
            None => {}
        }
    }
}

impl Study<'_> {
    fn describe(&self, meets_demand: bool, reserve_s: f64, blocks: &mut Vec<Block>) {
        let Self { second_path, losses, upgrades } = self;
        let (percent, supply) =
            (100.0 * second_path.cost, ratio(second_path.supply, second_path.supply_error));
        let mut text =
            format!("Each key's second path costs {percent:.1}% of the bound, which leaves {supply}.");
        if second_path.single_path_pairs > 0 {
            text += &format!(" There is no second path for {}.", pairs(second_path.single_path_pairs));
        }
        blocks.push(Block::Text(text));

        if !losses.is_empty() {
            let head = &["lost", "supply", "reserves last"];
            let text = format!(
                "Single losses that would cause a shortage, with {reserve_s} s of key in each link's reserve:"
            );
            blocks.extend([Block::Text(text), Block::Table(head, losses.iter().map(loss_row).collect())]);
            if let unsure @ 1.. = losses.iter().filter(|loss| loss.supply + loss.supply_error > 1.0).count() {
                blocks.push(Block::Text(format!(
                    "{unsure} of those {} may cause none: no way round was found, but none was ruled out.",
                    losses.len()
                )));
            }
        } else if meets_demand {
            blocks.push(Block::Text("No single lost link or node would cause a shortage.".into()));
        }

        if upgrades.is_empty() {
            blocks.push(Block::Text(
                "No one upgrade was found to raise the supply: several links limit it at once.".into(),
            ));
        } else {
            let table = Block::Table(
                &["doubled", "adds kbit/s", "supply"],
                upgrades.iter().map(upgrade_row).collect(),
            );
            blocks.extend([Block::Text("The upgrades that would add most, each on its own:".into()), table]);
        }
    }
}

fn loss_row(loss: &Loss) -> Vec<String> {
    let lost = match loss.of {
        Lost::Link(link) => format!("link {}", link_label(link)),
        Lost::Node(node) => format!("node {node}"),
    };
    vec![lost, ratio(loss.supply, loss.supply_error), in_words(loss.reserves_last_s)]
}

pub(crate) fn in_words(seconds: f64) -> String {
    match seconds {
        seconds @ ..120.0 => format!("{seconds:.0} s"),
        seconds @ ..7200.0 => format!("{:.0} min", seconds / 60.0),
        seconds => format!("{:.1} h", seconds / 3600.0),
    }
}

fn upgrade_row(upgrade: &Upgrade) -> Vec<String> {
    vec![link_label(upgrade.link), format!("{:.1}", upgrade.add_kbps), format!("{:.3}", upgrade.supply)]
}

/// An approximation is shown as the range that the truth lies in.
fn ratio(least: f64, error: f64) -> String {
    if error.is_infinite() {
        return format!("{least:.3} or more");
    }
    let [least, most] = [least, least + error].map(|value| format!("{value:.3}"));
    if least == most || error < 1e-5 { least } else { format!("{least} to {most}") }
}
