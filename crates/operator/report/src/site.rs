//! One node's record, from the answers of its machines.

use std::collections::BTreeMap;

use keybraid_history::{
    Answer, Condition, LONGEST_SILENCE, Millis, Name, Run, SAMPLE_EVERY, Sheet, Span, Totals,
};

use crate::time::{gaps, joined, within};
use crate::{Event, Time};

#[derive(Default)]
pub struct Site {
    /// `None` if no machine has given a record.
    pub begins: Option<Millis>,
    runs: BTreeMap<i64, Run>,
}

impl Site {
    /// Both machines have every run, so only the fuller copy counts.
    pub fn add(&mut self, answer: Answer) {
        self.begins = self.begins.into_iter().chain(answer.begins).min();
        for (id, run) in answer.runs {
            if self.runs.get(&id).is_none_or(|held| held.versions < run.versions) {
                self.runs.insert(id, run);
            }
        }
    }

    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.runs.values()
    }

    pub fn sheets(&self) -> impl Iterator<Item = &Sheet> {
        self.runs.values().map(|run| &run.sheet)
    }

    pub fn conditions(&self) -> impl Iterator<Item = &(Condition, Span)> {
        self.sheets().flat_map(|sheet| &sheet.conditions)
    }

    pub fn hours(&self) -> impl Iterator<Item = &(u32, Totals)> {
        self.runs.values().flat_map(|run| &run.hours)
    }

    /// In all the hours that were asked for.
    pub fn up(&self) -> Vec<Span> {
        joined(self.conditions().filter(|it| it.0 == Condition::Serving).map(|it| it.1).collect(), 0)
    }

    /// What a machine's clock jumped over, unless it came back to that time or the other machine served then.
    pub fn unknown(&self, period: Span) -> Vec<Span> {
        let is_revisited = |machine: &Name, jump: Span| {
            let mut own = self.sheets().filter(|it| it.machine == *machine).flat_map(|it| &it.conditions);
            own.any(|(_, span)| {
                (jump.from + SAMPLE_EVERY..jump.until.saturating_sub(SAMPLE_EVERY)).contains(&span.until)
            })
        };
        let jumps =
            self.sheets().flat_map(|it| it.jumps.iter().filter(|jump| !is_revisited(&it.machine, **jump)));
        let jumps = joined(jumps.filter_map(|jump| within(*jump, period)).collect(), 0);
        jumps
            .into_iter()
            .flat_map(|jump| gaps(self.up(), jump))
            .filter(|it| it.length() >= SAMPLE_EVERY)
            .collect()
    }

    /// From the last sample at which a machine served, to the next.
    pub fn down(&self, period: Span) -> Option<Vec<Span>> {
        let mut from = self.begins?.max(period.from);
        let mut down = Vec::new();
        let not_down = joined([self.up(), self.unknown(period)].concat(), 0);
        for up in not_down.into_iter().filter_map(|up| within(up, period)) {
            down.extend(
                Some(Span { from, until: up.from }).filter(|gap| 2 * gap.length() > 3 * SAMPLE_EVERY),
            );
            from = up.until;
        }
        down.extend(Some(Span { from, until: period.until }).filter(|gap| gap.length() > LONGEST_SILENCE));
        Some(down)
    }

    pub fn events(&self, name: &Name, period: Span) -> Vec<Event> {
        let event = |span: Span, node: &Name, kind, detail| Event {
            from: Time(span.from),
            until: Time(span.until),
            node: node.clone(),
            kind,
            detail,
        };
        let down = self.down(period).into_iter().flatten();
        let mut events = Vec::from_iter(down.map(|span| event(span, name, "down", String::new())));
        let mut held: BTreeMap<(&Name, &Condition), Vec<Span>> = BTreeMap::new();
        for sheet in self.sheets() {
            for (condition, span) in &sheet.conditions {
                held.entry((&sheet.machine, condition)).or_default().extend(within(*span, period));
            }
        }
        for ((machine, condition), spans) in held {
            let (kind, detail) = match condition {
                Condition::Serving | Condition::Scarce { .. } => continue,
                Condition::Role(role) => ("role", role.to_string()),
                Condition::Alarm { kind, about } => ("alarm", format!("{kind}: {}", about.join(" to "))),
                Condition::Discarded { peer, bytes } => {
                    ("discarded", format!("{bytes} bytes of the reserve with {peer}"))
                }
            };
            events
                .extend(joined(spans, 0).into_iter().map(|span| event(span, machine, kind, detail.clone())));
        }
        events
    }
}
