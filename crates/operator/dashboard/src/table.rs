//! An overview as text.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use keybraid_history::timings::{Check, Verdict};
use serde::Serialize;
use tabwriter::TabWriter;

use crate::{Finding, GoingWithout, NodeState, Overview, Trouble, Waits, Want};

const MAX_ADVICE: usize = 3;
/// With more nodes, only those that need attention are listed, and each table is cut to so many lines.
const MAX_NODES_LISTED: usize = 300;
const MAX_LINES: usize = 21;

/// The totals, every node, the links that need attention (or all of them), and the alarms.
pub fn status_table(overview: &Overview, all_links: bool, out: impl Write) -> io::Result<()> {
    let (mut out, mut text, is_large) =
        (TabWriter::new(out), Vec::new(), overview.nodes.len() > MAX_NODES_LISTED);
    tables(overview, !is_large, all_links, &mut text)?;
    for (index, table) in String::from_utf8_lossy(&text).split("\n\n").enumerate() {
        let is_whole = !is_large || index == 0 || all_links && table.starts_with("LINK\t");
        let mut lines = table.lines();
        out.write_all(if index > 0 { b"\n" } else { b"" })?;
        lines
            .by_ref()
            .take(if is_whole { usize::MAX } else { MAX_LINES })
            .try_for_each(|it| writeln!(out, "{it}"))?;
        if let more @ 1.. = lines.count() {
            writeln!(out, "and {more} more, which --json lists")?;
        }
    }
    out.flush()
}

/// What `doctor` has found. Of a large network, only the worst.
pub fn checks_table(checks: &[Check], out: impl Write) -> io::Result<()> {
    let (mut out, mut shown) = (TabWriter::new(out), Vec::from_iter(checks));
    if checks.len() > MAX_NODES_LISTED {
        shown.sort_by_key(|check| std::cmp::Reverse(check.verdict));
        shown.truncate(MAX_LINES);
    }
    for Check { verdict, name, found, step } in &shown {
        let verdict = if *verdict == Verdict::Risk { "RISK".into() } else { word(verdict) };
        writeln!(out, "{verdict}\t{}\t{}", printable(name), printable(found))?;
        if !step.is_empty() {
            writeln!(out, "\t\t{}", printable(step))?;
        }
    }
    if let more @ 1.. = checks.len() - shown.len() {
        writeln!(out, "and {more} more, which --json lists")?;
    }
    match checks.iter().filter(|check| check.verdict == Verdict::Risk).count() {
        0 => writeln!(out, "\nFit to serve.")?,
        risks => writeln!(out, "\nThe 200 ms is at risk, by {}.", crate::wants::count(risks, "check"))?,
    }
    out.flush()
}

/// A blank line comes between them.
fn tables(overview: &Overview, all_nodes: bool, all_links: bool, mut out: impl Write) -> io::Result<()> {
    summary(overview, &mut out)?;

    let nodes = overview
        .nodes
        .iter()
        .filter(|node| all_nodes || node.state != NodeState::Ready || node.refused_per_s > 0.0);
    for (index, node) in nodes.filter(|node| node.state != NodeState::Retired).enumerate() {
        if index == 0 {
            writeln!(out, "\nNODE\tSTATE\tKEYS/S\tREFUSED/S\tP99 MS\tSTOCK KB\tUNCOLLECTED\tVERSION")?;
        }
        write!(out, "{}\t{}\t", printable(&node.name), word(node.state))?;
        let note = printable(node.error.as_ref().or(node.version.as_ref()).map_or("", String::as_str));
        let (issued, refused, stock) = (node.issued_per_s, node.refused_per_s, kilobytes(node.stock_bytes));
        let wait = node.wait_ms.map_or("-".into(), |it| format!("{:.1}", it.p99));
        match node.state {
            NodeState::Unreachable => writeln!(out, "-\t-\t-\t-\t-\t{note}")?,
            _ => writeln!(
                out,
                "{issued:.1}\t{refused:.1}\t{wait}\t{stock:.1}\t{}\t{note}",
                node.uncollected_keys
            )?,
        }
    }

    for (index, node) in
        overview.nodes.iter().filter(|node| node.covered.is_some_and(|it| all_nodes || !it)).enumerate()
    {
        if index == 0 {
            writeln!(out, "\nWITH STANDBY\tFIRST MACHINE\tSECOND MACHINE\tCOVER")?;
        }
        let roles = node.machines.iter().map(|machine| machine.role.map_or("unreachable".into(), word));
        let cover = if node.covered == Some(true) { "covered" } else { "lost" };
        writeln!(out, "{}\t{}\t{cover}", printable(&node.name), Vec::from_iter(roles).join("\t"))?;
    }

    let links = overview.links.iter();
    let shown =
        links.filter(|link| all_links || !link.usable || !link.alarms.is_empty() || link.trend.is_some());
    for (index, link) in shown.enumerate() {
        if index == 0 {
            writeln!(out, "\nLINK\tSTATE\tPOOL KB\tSUPPLY KBIT/S\tSPENT KBIT/S\tDRY IN")?;
        }
        let up = if link.is_supply_unknown { "full, supply unknown" } else { "up" };
        let state = link.alarms.first().map_or(if link.usable { up } else { "down" }.into(), word);
        let dry = match (link.dry_in_s, link.trend) {
            (Some(seconds), _) => format!("{seconds:.0} s"),
            (None, Some(trend)) => format!("unknown ({})", word(trend)),
            (None, None) => "-".into(),
        };
        let (ends, pool) = (printable(&link.ends.join(" - ")), kilobytes(link.pool_bytes));
        let pool = if link.is_measured { format!("{pool:.1}") } else { "?".into() };
        writeln!(out, "{ends}\t{state}\t{pool}\t{:.1}\t{:.1}\t{dry}", link.supply_kbps, link.spent_kbps)?;
    }

    going_without(&overview.going_without, &mut out)?;

    if !overview.slow.is_empty() {
        writeln!(out, "\nSLOW SITE\tWHY")?;
    }
    for Finding { site, what, step, .. } in &overview.slow {
        writeln!(out, "{}\t{}\n\t{}", printable(site), printable(what), printable(step))?;
    }

    let heading = match overview.alarms.is_empty() {
        false => "ALARM\tABOUT\tRAISED BY",
        true if overview
            .nodes
            .iter()
            .any(|node| node.error.is_some() || node.machines.iter().any(|it| it.error.is_some())) =>
        {
            "No alarms from the machines that answer."
        }
        true => "No alarms.",
    };
    writeln!(out, "\n{heading}")?;
    for alarm in &overview.alarms {
        let (about, by) = (printable(&alarm.about.join(" - ")), printable(&alarm.raised_by.join(", ")));
        writeln!(out, "{}\t{about}\t{by}", word(alarm.kind))?;
    }
    advice(overview, &mut out)?;
    if !overview.full_quotas.is_empty() {
        writeln!(out, "\nMASTER AT ITS QUOTA\tSLAVE\tUNCOLLECTED")?;
        for pair in &overview.full_quotas {
            writeln!(
                out,
                "{}\t{}\t{}",
                printable(&pair.master),
                printable(&pair.slave),
                pair.uncollected_keys
            )?;
        }
    }
    if !overview.expiring.is_empty() {
        writeln!(out, "\nCERTIFICATES TO RENEW")?;
        overview.expiring.iter().try_for_each(|line| writeln!(out, "{}", printable(line)))?;
    }
    Ok(())
}

fn going_without(GoingWithout { count, wants, .. }: &GoingWithout, out: &mut impl Write) -> io::Result<()> {
    if !wants.is_empty() {
        writeln!(out, "\nGOING WITHOUT ({count})\tWHY")?;
    }
    for Want { who, why, detail, others, .. } in wants {
        writeln!(out, "{}\t{why}\t{}", printable(who), printable(detail))?;
        others.iter().try_for_each(|pair| writeln!(out, "  {}\t\t", printable(pair)))?;
    }
    Ok(())
}

/// Each piece once, and a few for each kind of trouble.
fn advice(Overview { troubles, nodes, .. }: &Overview, out: &mut impl Write) -> io::Result<()> {
    let mut by_kind = BTreeMap::<_, BTreeSet<_>>::new();
    for Trouble { kind, advice, .. } in troubles {
        by_kind.entry(kind).or_default().insert(advice.join("`"));
    }
    for (kind, texts) in by_kind {
        texts.iter().take(MAX_ADVICE).try_for_each(|text| writeln!(out, "\n{kind}: {}", printable(text)))?;
    }
    match nodes.iter().map(|node| node.frozen_bytes).sum() {
        0 => Ok(()),
        frozen => writeln!(out, "\n{:.1} kB of stored key is frozen.", kilobytes(frozen)),
    }
}

fn summary(overview: &Overview, out: &mut impl Write) -> io::Result<()> {
    let Overview { name, totals, nodes, links, going_without, warnings, .. } = overview;
    going_without
        .headline
        .iter()
        .chain(warnings)
        .try_for_each(|line| writeln!(out, "{}", printable(line)))?;
    let count = |states: &[NodeState]| nodes.iter().filter(|node| states.contains(&node.state)).count();
    let (ready, all) =
        (count(&[NodeState::Ready, NodeState::Drained]), nodes.len() - count(&[NodeState::Retired]));
    let usable = links.iter().filter(|link| link.is_sound()).count();
    let on_reserve = match links.iter().filter(|link| link.usable).count() - usable {
        0 => String::new(),
        failed => format!(", {failed} with a failed supply and some key left"),
    };
    writeln!(
        out,
        "{}\t{ready} of {all} nodes ready, {usable} of {} links usable{on_reserve}",
        printable(name),
        links.len()
    )?;
    write!(out, "keys\t{:.0}/s issued", totals.issued_per_s)?;
    for (reason, rate) in totals.refused_per_s.iter().filter(|(_, rate)| **rate > 0.0) {
        write!(out, ", {rate:.0}/s refused ({})", word(reason))?;
    }
    let (issued, asked) = (totals.issued_kbps, totals.demand_kbps);
    if !going_without.wants.is_empty() {
        write!(out, "\napplications\t{issued:.0} kbit/s given, {asked:.0} asked for")?;
    }
    let (spent, supply, capacity) = (totals.spent_kbps, totals.supply_kbps, totals.capacity_kbps);
    writeln!(out, "\nlink key\t{spent:.0} kbit/s spent, {supply:.0} supplied, {capacity:.0} nominal")?;
    for (call, waits) in [("enc_keys", totals.enc_wait_ms), ("dec_keys", totals.dec_wait_ms)] {
        if let Some(Waits { p50, p99, p999 }) = waits {
            writeln!(out, "{call}\tp50 {p50:.2} ms, p99 {p99:.2} ms, p99.9 {p999:.2} ms")?;
        }
    }
    Ok(())
}

/// Escapes control characters, so that a name cannot move the cursor or break a table.
pub fn printable(text: &str) -> String {
    text.chars().map(|c| if c.is_control() { c.escape_default().to_string() } else { c.into() }).collect()
}

/// An enum's name, as its JSON has it.
pub fn word(value: impl Serialize) -> String {
    serde_json::to_value(value).ok().and_then(|json| json.as_str().map(String::from)).unwrap_or_default()
}

fn kilobytes(bytes: u64) -> f64 {
    bytes as f64 / 1000.0
}
