//! The report in words, for a terminal and for a web page.

use std::fmt;

use keybraid_plan::plot::Page;

use super::words::{counted, grouped, plain_name, some_of};
use super::{
    FaultReport, LinkBits, LinkBitsSource, Margin, Refused, RekeyCounts, Report, ShortageReport, Waits,
    alarms, refused,
};

/// A label and its text. Rows without a label continue the one before.
type Rows = Vec<[String; 2]>;

const MEANINGS: [&str; 3] = [
    "excused: one of the pair's own two nodes was down, cut off or only just back",
    "shed: refused at once, when the links had too little key for any routing to serve everyone",
    "missed: not served within 200 ms, and neither excused nor shed",
];

impl Report {
    /// One sentence. It starts with PASS only if every rekey was served in time, with DEGRADED if the rest
    /// were all shed or excused, and otherwise with FAIL.
    pub fn verdict(&self) -> String {
        let RekeyCounts { asked, shed, excused, .. } = self.rekeys;
        if self.passed() && shed + excused == 0 {
            return "PASS: no violation and no miss".into();
        } else if self.passed() {
            let causes = [(shed, "for lack of link key"), (excused, "while one of their own nodes was out")];
            let causes = causes
                .iter()
                .filter(|(count, _)| *count > 0)
                .map(|(count, why)| format!("{} {why}", counted(*count, "rekey")));
            let (causes, percent) =
                (causes.collect::<Vec<_>>().join(" and "), 100.0 * (shed + excused) as f64 / asked as f64);
            return format!(
                "DEGRADED: did not serve {causes} ({percent:.2}% of all), but no violation and no miss"
            );
        }
        let violations = self.violation_counts.values().sum();
        format!(
            "FAIL: {} and {}",
            counted(violations, "violation"),
            counted(self.rekeys.missed, "missed rekey")
        )
    }

    /// A page that needs no other file.
    pub fn html(&self) -> String {
        let page = Page::new(format!("Keybraid: {}", self.title())).heading(self.verdict());
        let mut page = page.table(&[], self.rows());
        // The charts' legends use every one of these words.
        let RekeyCounts { excused, shed, missed, .. } = self.rekeys;
        for (_, meaning) in [excused, shed, missed].iter().zip(MEANINGS).filter(|(count, _)| **count == 0) {
            page = page.text(meaning);
        }
        let mut page = self.plots.named().fold(page, |page, (_, chart)| page.chart(chart));
        if !self.alarms.is_empty() {
            page = page.heading("Alarms").table(&alarms::COLUMNS, alarms::rows(&self.alarms));
        }
        if !self.refused.is_empty() {
            page = page
                .heading("Who was refused")
                .table(&Refused::COLUMNS, self.refused.iter().map(Refused::row));
        }
        page.html()
    }

    fn title(&self) -> String {
        format!("{}, {} s, seed {}", self.scenario, self.duration_s, self.seed)
    }

    fn rows(&self) -> Rows {
        let mut rows = Rows::new();
        let mut add = |label: &str, lines: Vec<String>| {
            let labels = std::iter::once(label).chain(std::iter::repeat(""));
            rows.extend(labels.zip(lines).map(|(label, line)| [label.into(), line]));
        };
        add("Rekeys", rekey_lines(self.rekeys));
        add("Refused", refused::lines(&self.refused));
        add("Wait", vec![self.wait_ms.to_string()]);
        add("First rekeys", vec![self.first_wait_ms.to_string()]);
        add("By kind", self.kinds.iter().map(|(kind, score)| format!("{kind}: {score}")).collect());
        if self.refusals.wait_ms != Waits::default() {
            let slow = grouped(self.refusals.over_10_ms);
            add("Refusal wait", vec![format!("{}; {slow} over 10 ms", self.refusals.wait_ms)]);
        }
        add("Link key", link_bit_lines(&self.link_bits, self.rekeys.served + self.rekeys.late));
        let caveat =
            if self.rekeys.served == self.rekeys.asked { "" } else { " (not every rekey was served)" };
        let share =
            |share: f64| format!("served {:.1}% of the most that any routing could{caveat}", 100.0 * share);
        let with_lanes =
            |share: f64| format!("{:.1}% of the most that one with second lanes could", 100.0 * share);
        add(
            "Bound",
            self.bound_share
                .map(share)
                .into_iter()
                .chain(self.bound_share_with_second_lanes.map(with_lanes))
                .collect(),
        );
        add("Margin", self.margin.map(margin_line).into_iter().collect());
        add(
            "Faults",
            keybraid_model::first_lines(&Vec::from_iter(self.faults.iter().map(fault_line)), "")
                .lines()
                .map(Into::into)
                .collect(),
        );
        self.shortages.iter().for_each(|shortage| add("Shortage", shortage_lines(shortage)));
        add("Alarms", alarms::lines(&self.alarms));
        add("Violations", self.violations.iter().map(ToString::to_string).collect());
        add(
            "Excuses",
            self.excuses.iter().map(|(excuse, uses)| format!("{} {excuse}", grouped(*uses))).collect(),
        );
        add("Notes", self.notes.clone());
        rows
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<14}{}", "Scenario", self.title())?;
        self.rows().iter().try_for_each(|[label, text]| writeln!(f, "{label:<14}{text}"))?;
        write!(f, "\n{}", self.verdict())
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50, p99, p999, max } = self;
        write!(f, "median {p50:.2} ms, p99 {p99:.2} ms, p99.9 {p999:.2} ms, longest {max:.2} ms")
    }
}

fn rekey_lines(counts: RekeyCounts) -> Vec<String> {
    let RekeyCounts {
        asked,
        served,
        late,
        refused,
        failed,
        excused,
        shed,
        missed,
        single_path,
        possible_repeats,
    } = counts;
    let list = |parts: [(u64, &str); 3]| parts.map(|(n, name)| format!("{} {name}", grouped(n))).join(", ");
    let mut lines =
        vec![list([(asked, "asked"), (served, "served in time"), (single_path, "over one path")])];
    if possible_repeats > 0 {
        lines.push(format!("{} marked as possible repeats", grouped(possible_repeats)));
    }
    if served < asked {
        let outcomes = list([(late, "late"), (refused, "refused"), (failed, "failed")]);
        lines.push(format!(
            "{outcomes}; of these {}",
            list([(excused, "excused"), (shed, "shed"), (missed, "missed")])
        ));
        let meanings = [excused, shed, missed].into_iter().zip(MEANINGS);
        lines.extend(meanings.filter(|(count, _)| *count > 0).map(|(_, meaning)| meaning.to_string()));
    }
    lines
}

fn link_bit_lines(bits: &LinkBits, keys: u64) -> Vec<String> {
    let Some(generated) = bits.generated.filter(|&generated| generated > 0) else { return Vec::new() };
    let shares = |parts: &[(Option<u64>, &str)]| {
        let known =
            parts.iter().filter_map(|&(bits, name)| Some((100.0 * bits? as f64 / generated as f64, name)));
        known.map(|(percent, name)| format!("{percent:.2}% {name}")).collect::<Vec<_>>().join(", ")
    };
    let mut lines = vec![format!("{} bits generated", grouped(generated))];
    let Some(payload) = bits.payload else { return lines };
    let left = bits.in_pools.zip(bits.in_devices).map(|(pools, devices)| pools + devices);
    lines.push(shares(&[
        (bits.payload, "payload"),
        (bits.tags, "tags"),
        (bits.wasted, "wasted"),
        (left, "left"),
    ]));
    if let Some(per_key) =
        (payload + bits.tags.unwrap_or(0) + bits.burnt_for_nothing.unwrap_or(0)).checked_div(keys)
    {
        lines[0] += &format!(", {} burnt for each key served", grouped(per_key));
    }
    if bits.source == LinkBitsSource::Wire {
        let (keys, stock, lost) = (bits.payload_in_keys, bits.payload_in_stock, bits.payload_lost);
        let (devices, nodes, burnt) =
            (bits.dropped_by_devices, bits.dropped_by_nodes, bits.burnt_for_nothing);
        lines.push(format!(
            "payload: {}",
            shares(&[(keys, "in keys"), (stock, "in stock"), (lost, "in lost stock")])
        ));
        let waste =
            [(devices, "dropped by devices"), (nodes, "dropped by nodes"), (burnt, "never became stock")];
        lines.push(format!("wasted: {}", shares(&waste)));
    } else {
        lines[1] += " (estimated from the nodes' counters)";
    }
    lines
}

fn fault_line(fault: &FaultReport) -> String {
    let mut line = format!("{} at {} s: {} missed", fault.fault, fault.at_s, grouped(fault.missed));
    if let Some(worst) = fault.worst_second {
        line += &format!(", longest wait {:.1} ms at {} s", worst.max_wait_ms, worst.at_s);
    }
    if let Some(kind) = fault.expected_alarm.map(plain_name) {
        let raised = |after_s: f64| format!(", {kind} alarm after {after_s:.1} s");
        line += &fault.alarm_after_s.map_or_else(|| format!(", NO {kind} alarm"), raised);
    }
    if let (Some(frames_s), Some(key_s)) = (fault.frames_after_s, fault.new_key_after_s) {
        line += &format!(", back in use {:.1} s after its end", frames_s.max(key_s));
    }
    line
}

fn margin_line(Margin { supply, at_s }: Margin) -> String {
    format!(
        "at its tightest, by {at_s} s, the links had released {supply:.3} times the key that was asked for"
    )
}

fn shortage_lines(shortage: &ShortageReport) -> Vec<String> {
    let ShortageReport { from_s, dry_s, to_s, supply, first_refusal_s, class_inversion_s, .. } = shortage;
    let links = some_of(shortage.scarce_links.iter().map(|ends| ends.join("-")).collect());
    let common =
        shortage.common_end.as_ref().map_or(String::new(), |node| format!(", all with an end at {node}"));
    let sites = counted(shortage.refused_site_pairs as u64, "pair");
    let (refused, elsewhere) = (grouped(shortage.refused), grouped(shortage.refused_elsewhere));
    let mut lines = vec![
        format!("{from_s} to {to_s} s, supply {supply:.3} times demand, on {links}"),
        format!("stored key could have lasted until {dry_s} s"),
        format!("refusals from {first_refusal_s:.1} s between {sites} of sites{common}"),
        format!("{refused} refused that need these links, {elsewhere} that do not"),
        format!("a class was refused before a lower one for {class_inversion_s} s"),
    ];
    lines.extend(
        shortage.delivered_share.map(|share| format!("{:.1}% of their key delivered", 100.0 * share)),
    );
    for least in shortage.least_fair_share.iter().chain(&shortage.least_application_share) {
        let who = least.pair.map_or("sites".into(), |pair| format!("applications: pair {pair},"));
        let (sites, percent) = (least.sites.join(" to "), 100.0 * least.fraction);
        lines.push(format!("worst-off {who} {sites}, with {percent:.0}% of a fair share"));
    }
    lines.extend(
        shortage.recovery_s.map(|after_s| format!("refusals ended {after_s:.1} s after supply returned")),
    );
    lines
}
