//! A run's alarms, grouped so that one cause takes one row.

use std::collections::{BTreeMap, BTreeSet};

use super::AlarmReport;
use super::words::{grouped, plain_name, some_of};

pub(super) const COLUMNS: [&str; 5] = ["Kind", "About", "Times raised", "By", "Raised at (s)"];

/// Each link's alarms of one kind are a row. One cause often raises alarms about many nodes, so those
/// have a row for each kind. `alarms` are in order of time, and the rows are too.
pub(super) fn rows(alarms: &[AlarmReport]) -> Vec<[String; 5]> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    alarms.iter().for_each(|alarm| groups.entry((alarm.kind, &alarm.link)).or_default().push(alarm));
    let mut groups: Vec<_> = groups.into_values().collect();
    groups.sort_by(|a, b| a[0].at_s.total_cmp(&b[0].at_s));
    let row = |group: Vec<&AlarmReport>| {
        let names = |name: fn(&AlarmReport) -> String| {
            some_of(Vec::from_iter(group.iter().map(|alarm| name(alarm)).collect::<BTreeSet<_>>()))
        };
        let when = match group[..] {
            [first, .., last] => format!("{:.1} to {:.1}", first.at_s, last.at_s),
            _ => format!("{:.1}", group[0].at_s),
        };
        [
            plain_name(group[0].kind),
            names(subject),
            grouped(group.len() as u64),
            names(|alarm| alarm.raised_by.clone()),
            when,
        ]
    };
    groups.into_iter().map(row).collect()
}

/// A line for each kind.
pub(super) fn lines(alarms: &[AlarmReport]) -> Vec<String> {
    let mut subjects = BTreeMap::<_, BTreeSet<_>>::new();
    alarms.iter().for_each(|alarm| _ = subjects.entry(alarm.kind).or_default().insert(subject(alarm)));
    let line = |(kind, names)| format!("{}: {}", plain_name(kind), some_of(Vec::from_iter(names)));
    subjects.into_iter().map(line).collect()
}

fn subject(alarm: &AlarmReport) -> String {
    alarm.link.as_ref().map(|ends| ends.join("-")).or(alarm.node.clone()).unwrap_or_default()
}
