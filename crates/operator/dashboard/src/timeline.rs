//! The past, from the nodes' histories.

use anyhow::Result;
use futures_util::{StreamExt, stream};
use keybraid_config::NetworkMap;
use keybraid_core::MachineId;
use keybraid_history::{Answer, Span};
use keybraid_report::{Asked, Episode, Event, Hour, Missing, Report, Time};
use serde::Serialize;

const MACHINES_AT_ONCE: usize = 256;
const MAX_ROWS: usize = 200;

pub async fn gather<F: Future<Output = Result<Answer>>>(
    map: &NetworkMap,
    machines: impl IntoIterator<Item = MachineId>,
    period: Span,
    ask: impl Fn(MachineId) -> F,
) -> Report {
    let calls = Vec::from_iter(machines.into_iter().map(|id| {
        let (site, machine, answer) =
            (map.nodes[id.node.index()].name.as_str().into(), map.machine_name(id).into(), ask(id));
        async move { Asked { site, machine, answer: answer.await.map_err(|cause| format!("{cause:#}")) } }
    }));
    Report::new(period, stream::iter(calls).buffered(MACHINES_AT_ONCE).collect().await)
}

/// As much of a report as the page shows. Each list has its latest rows, and its whole count beside it.
#[derive(Serialize)]
pub(crate) struct Timeline<'a> {
    since: Time,
    until: Time,
    missing: &'a [Missing],
    hours: &'a [Hour],
    episodes: (usize, Vec<&'a Episode>),
    events: (usize, Vec<&'a Event>),
}

impl<'a> Timeline<'a> {
    /// Only rows with `part` in a name, in either case, and with or without spaces around a pair's arrow.
    pub fn new(report: &'a Report, part: &str) -> Self {
        let part = Vec::from_iter(part.split('→').map(str::trim)).join("→").to_lowercase();
        let fits = |name: &str| name.to_lowercase().contains(&part);
        let episodes = report.episodes.iter().filter(|it| {
            fits(&format!("{}→{}", it.master, it.slave))
                || it.links.iter().flatten().flatten().any(|end| fits(end))
        });
        // Every machine has some role, and only becoming the active one later is news.
        let is_news =
            |it: &&Event| it.kind != "role" || it.detail == "active" && it.from.0 > report.since.0 + 10_000;
        let events = report.events.iter().filter(is_news).filter(|it| fits(&it.node) || fits(&it.detail));
        Self {
            since: report.since,
            until: report.until,
            missing: &report.missing,
            hours: &report.hours,
            episodes: latest(episodes.collect(), |it| it.until),
            // The page shows only when a role began.
            events: latest(events.collect(), |it| if it.kind == "role" { it.from } else { it.until }),
        }
    }
}

fn latest<T>(mut rows: Vec<T>, until: impl Fn(&T) -> Time) -> (usize, Vec<T>) {
    let count = rows.len();
    rows.sort_by_key(|row| std::cmp::Reverse(until(row)));
    rows.truncate(MAX_ROWS);
    (count, rows)
}

#[cfg(test)]
mod tests {
    use keybraid_core::{Priority, Refusal};

    use super::*;

    fn empty() -> Report {
        Report::new(Span { from: 0, until: 100_000 }, Vec::new())
    }

    /// W2893.
    #[test]
    fn a_pair_is_found_however_its_arrow_is_spaced() {
        let mut report = empty();
        report.episodes.push(Episode {
            master: "alice".into(),
            slave: "bob".into(),
            class: Priority::Normal,
            caller: "master",
            from: Time(1000),
            until: Time(2000),
            calls: 1,
            reason: Refusal::Shortage,
            links: None,
        });
        let found = |part| Timeline::new(&report, part).episodes.0;
        assert_eq!(["alice→bob", "Alice → bob", "alice →", "→bob", "bob→alice"].map(found), [1, 1, 1, 1, 0]);
    }

    /// W2895.
    #[test]
    fn a_change_of_role_is_sorted_by_the_time_that_the_page_shows() {
        let event = |kind, from, until| Event {
            from: Time(from),
            until: Time(until),
            node: "west".into(),
            kind,
            detail: "active".into(),
        };
        let mut report = empty();
        report.events = vec![event("role", 20_000, 100_000), event("down", 50_000, 60_000)];
        let kinds = Vec::from_iter(Timeline::new(&report, "").events.1.iter().map(|it| it.kind));
        assert_eq!(kinds, ["down", "role"]);
    }
}
