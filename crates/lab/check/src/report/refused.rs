//! Who was refused, in which class, and why.

use std::collections::BTreeMap;

use keybraid_core::{Priority, Refusal};
use serde::Serialize;

use super::words::{counted, grouped, plain_name};

/// A terminal lists this many pairs of sites.
const MOST_LINES: usize = 5;

/// The refusals with one reason, between two sites in one direction and class.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Refused {
    pub sites: [String; 2],
    pub priority: Priority,
    /// As the node gave it. A history does not record it.
    pub reason: Option<Refusal>,
    /// All the rekeys of these sites and this class.
    pub asked: u64,
    /// The sum of the next three.
    pub refused: u64,
    pub excused: u64,
    pub shed: u64,
    pub missed: u64,
    pub first_s: f64,
    pub last_s: f64,
}

impl Refused {
    pub(super) const COLUMNS: [&str; 8] =
        ["From", "To", "Class", "Reason", "Refused", "Of asked", "Counted as", "When (s)"];

    pub(super) fn row(&self) -> [String; 8] {
        let [from, to] = self.sites.clone();
        let (share, when) = (
            format!("{:.1}%", self.percent()),
            format!("{:.0} to {:.0}", self.first_s.floor(), self.last_s.ceil()),
        );
        [
            from,
            to,
            plain_name(self.priority),
            reason_name(self.reason),
            grouped(self.refused),
            share,
            self.findings(),
            when,
        ]
    }

    fn percent(&self) -> f64 {
        100.0 * self.refused as f64 / self.asked as f64
    }

    fn findings(&self) -> String {
        let all = [(self.missed, "missed"), (self.shed, "shed"), (self.excused, "excused")];
        let name = |(count, name): (u64, &str)| {
            if count == self.refused { name.into() } else { format!("{} {name}", grouped(count)) }
        };
        all.into_iter().filter(|(count, _)| *count > 0).map(name).collect::<Vec<_>>().join(", ")
    }
}

/// A line for each class and reason, then those who were refused most.
pub(super) fn lines(all: &[Refused]) -> Vec<String> {
    let mut totals = BTreeMap::<_, (u64, u64)>::new();
    for each in all {
        let (rekeys, sites) = totals.entry((each.priority, each.reason)).or_default();
        (*rekeys, *sites) = (*rekeys + each.refused, *sites + 1);
    }
    let totals = totals.into_iter().map(|((class, reason), (rekeys, sites))| {
        let (class, reason, sites) = (plain_name(class), reason_name(reason), counted(sites, "pair"));
        format!("{} in class {class}, between {sites} of sites: {reason}", grouped(rekeys))
    });
    let most = all.iter().take(MOST_LINES).map(|each| {
        let [from, to, class, reason, refused, share, findings, _] = each.row();
        format!("  {from} to {to}, {class}, {reason}: {refused}, {share} of its rekeys ({findings})")
    });
    let more = (all.len() > MOST_LINES)
        .then(|| format!("  and {} more, which HTML and JSON reports list", all.len() - MOST_LINES));
    totals.chain(most).chain(more).collect()
}

fn reason_name(reason: Option<Refusal>) -> String {
    reason.map_or("reason not recorded".into(), plain_name)
}
