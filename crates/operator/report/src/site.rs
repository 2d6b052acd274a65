//! One node's record, from the answers of its machines.

use std::collections::{BTreeMap, BTreeSet};

use keybraid_history::timings::{BOUNDS_MS, Counts, add_counts, quantile_ms};
use keybraid_history::{
    Answer, Condition, LONGEST_SILENCE, Millis, NO_COVER, Name, RAN_LATE, Run, SAMPLE_EVERY, SLOW_SYNC,
    Sheet, Span, Totals,
};

use crate::time::{gaps, joined, within};
use crate::{Event, Time, Waits};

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

    pub fn waits(&self, is_slave: bool) -> Option<Waits> {
        let mut counts = Counts::default();
        self.sheets().for_each(|sheet| add_counts(&mut counts, &sheet.waits[usize::from(is_slave)]));
        let [p50_ms, p99_ms, p999_ms] = [0.5, 0.99, 0.999].map(|share| quantile_ms(&counts, share));
        let over_200_ms = counts[BOUNDS_MS.partition_point(|bound| *bound <= 200.0)..].iter().sum();
        Some(Waits { p50_ms: p50_ms?, p99_ms: p99_ms?, p999_ms: p999_ms?, over_200_ms })
    }

    /// Why this machine became the active one then, if its partner's record shows it.
    fn reason_for_takeover(&self, machine: &Name, at: Millis) -> Option<String> {
        let is_then = |span: &Span| span.touches(Span::at(at), LONGEST_SILENCE);
        let was_active = |run: &&Sheet| {
            run.conditions.iter().any(|(it, span)| is_active(it) && span.from < at && is_then(span))
        };
        let run = self
            .sheets()
            .filter(|run| run.machine != *machine)
            .filter(was_active)
            .max_by_key(|it| end(it))?;
        // A run that ended then gave up its role by stopping, however late it had been.
        if end(run) <= at + SAMPLE_EVERY && self.sheets().any(|it| end(it) > at + LONGEST_SILENCE) {
            return None;
        }
        let had = |kind| run.conditions.iter().any(|(it, span)| is_kind(it, kind) && is_then(span));
        let late = had(RAN_LATE).then(|| format!("{} was paused, or short of CPU", run.machine));
        late.or_else(|| had(SLOW_SYNC).then(|| format!("the disk at {} was slow", run.machine)))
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

    /// When one machine recorded nothing, and the other served without cover. Its own record alone may end early,
    /// with a lost disk or power.
    fn stopped(&self, machine: &Name, period: Span) -> Vec<Span> {
        let (own, others): (Vec<_>, Vec<_>) = self.sheets().partition(|sheet| sheet.machine == *machine);
        let running = own.iter().flat_map(|sheet| &sheet.conditions).map(|(_, span)| *span);
        let uncovered = others.iter().flat_map(|sheet| &sheet.conditions).filter(|it| is_no_cover(&it.0));
        // On average it began half a sample earlier, and ended as much later.
        let widened = |(_, span): &(_, Span)| Span {
            from: span.from.saturating_sub(SAMPLE_EVERY / 2),
            until: span.until + SAMPLE_EVERY / 2,
        };
        let uncovered = joined(uncovered.map(widened).collect(), 0);
        gaps(running.chain(gaps(uncovered, period)).filter(|span| span.length() > 0).collect(), period)
            .into_iter()
            .filter(|gap| 2 * gap.length() > 3 * SAMPLE_EVERY)
            .collect()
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
        for machine in BTreeSet::from_iter(self.sheets().map(|sheet| &sheet.machine)) {
            let stopped = |span| event(span, machine, "stopped", "while its partner served".into());
            events.extend(self.stopped(machine, period).into_iter().map(stopped));
        }
        let mut held: BTreeMap<(&Name, &Condition), Vec<Span>> = BTreeMap::new();
        for sheet in self.sheets() {
            for (condition, span) in &sheet.conditions {
                held.entry((&sheet.machine, condition)).or_default().extend(within(*span, period));
            }
        }
        for ((machine, condition), spans) in held {
            let (kind, detail) = match condition {
                Condition::Serving | Condition::Scarce { .. } => continue,
                _ if is_kind(condition, RAN_LATE) || is_kind(condition, SLOW_SYNC) => continue,
                Condition::Role(role) => ("role", role.to_string()),
                Condition::Alarm { kind, about } => ("alarm", format!("{kind}: {}", about.join(" to "))),
                Condition::Discarded { peer, bytes } => {
                    ("discarded", format!("{bytes} bytes of the reserve with {peer}"))
                }
            };
            // Every start and hand-over is without cover for a moment.
            let is_news = |span: &Span| !is_no_cover(condition) || span.length() >= LONGEST_SILENCE;
            let spans = joined(spans, 0).into_iter().filter(is_news);
            for span in spans {
                events.push(event(span, machine, kind, detail.clone()));
                let is_takeover = is_active(condition) && span.from > period.from;
                let reason = is_takeover.then(|| self.reason_for_takeover(machine, span.from)).flatten();
                events.extend(reason.map(|why| event(Span::at(span.from), machine, "takeover", why)));
            }
        }
        events
    }
}

/// A run's last sample.
fn end(run: &Sheet) -> Millis {
    run.conditions.iter().map(|(_, span)| span.until).max().unwrap_or(0)
}

fn is_no_cover(condition: &Condition) -> bool {
    is_kind(condition, NO_COVER)
}

fn is_kind(condition: &Condition, wanted: &str) -> bool {
    matches!(condition, Condition::Alarm { kind, .. } if kind == wanted)
}

fn is_active(condition: &Condition) -> bool {
    matches!(condition, Condition::Role(role) if role == "active")
}
