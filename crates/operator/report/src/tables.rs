//! A report as tables, which text, CSV and HTML share.

use crate::{Group, Report, Use, Waits, word};

pub const TABLES: [&str; 7] = ["classes", "sites", "waits", "applications", "pairs", "episodes", "events"];
const USE: [&str; 5] = ["keys", "bits", "collected", "refused", "available_percent"];

pub struct Table {
    pub name: &'static str,
    pub columns: Vec<&'static str>,
    pub rows: Vec<Vec<String>>,
}

/// Availability is rounded down, so that only a whole period reads 100.
fn cells(Use { totals, availability }: Use) -> Vec<String> {
    let percent = availability.map(|share| format!("{:.4}", (share * 1e6 + 1e-6).floor() / 1e4));
    let counts = [totals.keys, totals.bits, totals.collected, totals.refused].map(|count| count.to_string());
    counts.into_iter().chain([or_unknown(percent)]).collect()
}

fn or_unknown(value: Option<impl ToString>) -> String {
    value.map_or("unknown".into(), |value| value.to_string())
}

fn group(Group { name, used }: &Group) -> Vec<String> {
    [vec![name.to_string()], cells(*used)].concat()
}

fn with_last_counts(row: Vec<String>, used: Use) -> Vec<String> {
    [row, vec![used.totals.unseen.to_string(), used.totals.in_doubt.to_string()]].concat()
}

impl Report {
    pub(crate) fn tables(&self) -> [Table; 7] {
        let sites = self.sites.iter().map(|it| {
            let times = vec![or_unknown(it.down_s), or_unknown(it.record_begins)];
            with_last_counts([group(&it.group), times].concat(), it.group.used)
        });
        let waits = self.sites.iter().flat_map(|site| {
            let served = [("enc_keys", site.enc_keys), ("dec_keys", site.dec_keys)].into_iter();
            served.filter_map(|(call, waits)| {
                let Waits { p50_ms, p99_ms, p999_ms, over_200_ms } = waits?;
                let times = [p50_ms, p99_ms, p999_ms].map(|ms| format!("{ms:.1}"));
                Some(
                    [&[site.group.name.to_string(), call.into()], &times[..], &[over_200_ms.to_string()]]
                        .concat(),
                )
            })
        });
        let pairs = self.pairs.iter().map(|it| {
            with_last_counts(
                [vec![it.master.to_string(), it.slave.to_string()], cells(it.used)].concat(),
                it.used,
            )
        });
        let episodes = self.episodes.iter().map(|it| {
            let links = Vec::from_iter(it.links.iter().flatten().map(|ends| ends.join(" to "))).join("; ");
            let (master, slave) = (it.master.to_string(), it.slave.to_string());
            let (from, until, calls) = (it.from.to_string(), it.until.to_string(), it.calls.to_string());
            vec![from, until, master, slave, word(it.class), it.caller.into(), calls, word(it.reason), links]
        });
        let events = self.events.iter().map(|it| {
            vec![
                it.from.to_string(),
                it.until.to_string(),
                it.node.to_string(),
                it.kind.into(),
                it.detail.clone(),
            ]
        });
        let groups =
            |groups: &[Group]| groups.iter().map(|it| with_last_counts(group(it), it.used)).collect();
        let table = |index: usize, columns: &[&[&'static str]], rows| Table {
            name: TABLES[index],
            columns: columns.concat(),
            rows,
        };
        [
            table(0, &[&["class"], &USE, &["unseen", "in_doubt"]], groups(&self.classes)),
            table(1, &[&["site"], &USE, &["down_s", "record_begins", "unseen", "in_doubt"]], sites.collect()),
            table(2, &[&["site", "call", "p50_ms", "p99_ms", "p999_ms", "over_200_ms"]], waits.collect()),
            table(3, &[&["application"], &USE, &["unseen", "in_doubt"]], groups(&self.applications)),
            table(4, &[&["master", "slave"], &USE, &["unseen", "in_doubt"]], pairs.collect()),
            table(
                5,
                &[&["from", "until", "master", "slave", "class", "caller", "calls", "reason", "links"]],
                episodes.collect(),
            ),
            table(6, &[&["from", "until", "node", "kind", "detail"]], events.collect()),
        ]
    }
}
