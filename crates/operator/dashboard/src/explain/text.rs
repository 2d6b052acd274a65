//! An explanation as text: the answer first, and then the figures behind it.

use std::collections::BTreeMap;
use std::io::{self, Write};

use keybraid_history::timings::{SLOW_MS, Stage, ms};
use tabwriter::TabWriter;

use super::{CallTimes, Explanation};
use crate::diagnosis::{Cause, Finding};
use crate::printable;
use crate::wants::{count, in_words};

const MAX_EPISODES: usize = 10;
/// A stage with less of the time is not shown.
const LEAST_SHARE: f64 = 0.05;

impl Explanation {
    pub fn write_text(&self, out: impl Write) -> io::Result<()> {
        let (mut out, Self { master, slave, since, until, .. }) = (TabWriter::new(out), self);
        let mut line =
            |text: String| writeln!(out, "{}", Vec::from_iter(text.split('\t').map(printable)).join("\t"));
        line(format!(
            "{master} at {} to {slave} at {}, from {since} to {until}",
            self.calls[0].site, self.calls[1].site
        ))?;
        line(String::new())?;
        if self.causes.is_empty() {
            line(
                match self.unknown.is_empty() {
                    true if self.calls.iter().all(|it| it.count == 0) => {
                        "Nothing is wrong with its sites, which served no call."
                    }
                    true => "Nothing keeps this pair slow or refused.",
                    false => "No cause shows in what could be looked at.",
                }
                .into(),
            )?;
        }
        for Finding { what, step, .. } in &self.causes {
            [what.clone(), format!("  {step}")].into_iter().try_for_each(&mut line)?;
        }
        self.passing.iter().try_for_each(|it| line(format!("For a moment only: {}", it.what)))?;
        self.unknown.iter().try_for_each(|it| line(format!("Unknown: {it}")))?;
        for calls in &self.calls {
            line(String::new())?;
            calls.lines().into_iter().try_for_each(&mut line)?;
        }
        if !self.refusals.is_empty() {
            [String::new(), "REFUSED FROM\tUNTIL\tCALLER\tCALLS\tWHY".into()]
                .into_iter()
                .try_for_each(&mut line)?;
        }
        let earlier = self.refusals.len().saturating_sub(MAX_EPISODES);
        for it in &self.refusals[earlier..] {
            line(format!("{}\t{}\t{}\t{}\t{}", it.from, it.until, it.caller, it.calls, in_words(it.reason)))?;
        }
        if earlier > 0 {
            line(format!("and {earlier} earlier, which --json lists"))?;
        }
        out.flush()
    }
}

impl CallTimes {
    fn lines(&self) -> Vec<String> {
        let mut lines = vec![match self.count {
            0 => format!("{} at {}: none was served", self.call, self.site),
            all => format!(
                "{} at {}: {} for all pairs, {} on average",
                self.call,
                self.site,
                count(all as usize, "call"),
                ms(self.mean_ms)
            ),
        }];
        lines.extend(main_stages(&self.stages_ms).map(|(words, time)| format!("  {words}\t{time}")));
        if self.slow_calls > 0 {
            let stages = Vec::from_iter(
                main_stages(&self.slow_stages_ms).map(|(words, time)| format!("{time} {words}")),
            );
            let (calls, longest) = (count(self.slow_calls as usize, "call"), ms(self.longest_ms));
            lines.push(format!(
                "  this pair, over {SLOW_MS} ms\t{calls}, up to {longest}: {}",
                stages.join(", ")
            ));
        }
        lines.extend(self.parts.iter().map(|it| {
            let name = match it.part {
                Cause::Disk => "a sync at",
                Cause::Line => "a round trip to",
                _ => "lateness in waking at",
            };
            format!("  {name} {}\t{}, at most {}", it.machine, ms(it.mean_ms), ms(it.longest_ms))
        }));
        lines
    }
}

/// The longest first.
fn main_stages(stages: &BTreeMap<Stage, f64>) -> impl Iterator<Item = (&'static str, String)> + use<> {
    let least = LEAST_SHARE * stages.values().sum::<f64>();
    let mut main =
        Vec::from_iter(stages.iter().filter(|(_, ms)| **ms >= least).map(|(stage, ms)| (*stage, *ms)));
    main.sort_by(|a, b| b.1.total_cmp(&a.1));
    main.into_iter().map(|(stage, time)| (words(stage), ms(time)))
}

fn words(stage: Stage) -> &'static str {
    match stage {
        Stage::Queue => "behind other requests",
        Stage::Engine => "waiting for the engine",
        Stage::Commit => "waiting for its commit",
        Stage::Disk => "behind a stalled sync",
        Stage::Processor => "waiting for CPU",
        Stage::Takeover => "waiting for a machine to serve",
        Stage::Witnesses => "waiting for witnesses",
        Stage::Recovery => "waiting for keys to be restored",
        Stage::Evidence => "waiting for an earlier reply to be read",
        Stage::Answer => "waiting for a near site's answer",
        Stage::Peer => "waiting for a silent site",
        Stage::Distance => "waiting for a far site",
        Stage::Key => "waiting for link key",
        Stage::Partner => "with the site's other machine",
        Stage::Reply => "on the way out",
    }
}
