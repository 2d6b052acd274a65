//! Prints what a search finds, and then where it may have missed something.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io::Write;

use anyhow::{Result, ensure};
use keybraid_core::{AppName, AuditEntry, AuditEvent, KeyId, NodeId};
use keybraid_dashboard::{printable, word};
use keybraid_store::AuditPage;
use keybraid_store::audit::{Event, Gap, GapCause};
use serde_json::json;

use super::copies::Copies;
use super::time_of;

pub struct Answer<Out> {
    out: Out,
    json: bool,
    /// Otherwise a key that seems lost may have been delivered, by a machine whose trail was not searched.
    pub has_every_trail: bool,
    /// Those under which the trails have the key that is asked for, if it crossed a gateway.
    pub own_ids: BTreeSet<KeyId>,
    /// `None` if too few trails are searched for a recorder's copy to show that its original is gone.
    pub copies: Option<Copies>,
    /// Their times, since a trail can store a gap again.
    gaps: BTreeMap<(GapCause, String), BTreeSet<u64>>,
    /// The entries printed so far, if one may come from both of a node's machines, or from two exports.
    printed: Option<HashSet<(u64, u8, KeyId)>>,
    /// The same for events, by machine.
    printed_events: HashSet<(String, Event)>,
    /// With each one's machine and number. A node forgets a key that is finished, so it takes that for lost too.
    lost: BTreeMap<KeyId, Vec<(String, u64, AuditEntry)>>,
    /// The machine and untagged ID of the last entry that leaves that machine in no doubt about the key.
    settled: Option<(String, KeyId)>,
}

impl<Out: Write> Answer<Out> {
    pub fn new(out: Out, json: bool) -> Self {
        let (own_ids, gaps, printed, printed_events, lost, settled) = Default::default();
        Self {
            out,
            json,
            has_every_trail: false,
            copies: None,
            own_ids,
            gaps,
            printed,
            printed_events,
            lost,
            settled,
        }
    }

    /// The same trails are to be searched for another ID, which meets their gaps again.
    pub fn search_again(&mut self) {
        self.gaps.clear();
    }

    /// Whether the entries that follow may repeat one another. Each is printed once.
    pub fn expect_copies(&mut self, expected: bool) {
        self.printed = expected.then(HashSet::new);
    }

    /// `names` has every node's, by number.
    pub fn add(&mut self, node: &str, names: &[String], page: AuditPage) -> Result<()> {
        for (number, entry) in page.entries {
            if entry.event.original().is_some() {
                self.copies.iter_mut().for_each(|copies| copies.add(node, names, number, &entry));
                continue;
            }
            self.copies.iter_mut().for_each(|copies| copies.note_original(&entry));
            let key = Some((node.to_owned(), entry.id.untagged()));
            match entry.event {
                AuditEvent::InDoubt if self.settled == key => continue,
                // A key with no path is delivered by the node that issues it.
                AuditEvent::Issued if entry.paths.is_empty() => {}
                AuditEvent::Issued | AuditEvent::Delivered => self.settled = key,
                _ => {}
            }
            let identity = (entry.unix_ms, entry.event as u8, entry.id);
            if self.printed.as_mut().is_none_or(|printed| printed.insert(identity)) {
                match entry.event {
                    AuditEvent::Lost => {
                        self.lost.entry(entry.id).or_default().push((node.into(), number, entry))
                    }
                    _ => self.print_key(node, names, number, entry)?,
                }
            }
        }
        for (number, event) in page.events {
            if self.printed.is_none() || self.printed_events.insert((node.into(), event.clone())) {
                self.print_event(node, number, event)?;
            }
        }
        for lost in page.damaged {
            eprintln!(
                "warning: entries {} to {} of {node:?} are damaged",
                lost.start,
                lost.end.saturating_sub(1)
            );
        }
        for Gap { cause, before_ms } in page.gaps {
            self.gaps.entry((cause, node.into())).or_default().insert(before_ms);
        }
        Ok(())
    }

    /// The slaves of the keys that are to be listed as lost.
    pub fn slaves_of_lost_keys(&self) -> BTreeSet<AppName> {
        self.lost.values().flatten().map(|(_, _, entry)| entry.slave.clone()).collect()
    }

    /// A key that any node has delivered is not listed as lost.
    pub fn weigh(&mut self, entry: &AuditEntry) {
        if matches!(entry.event, AuditEvent::Delivered | AuditEvent::DeliveredCopy) {
            self.lost.remove(&entry.id);
        }
    }

    pub fn finish(mut self) -> Result<()> {
        self.has_every_trail &= self.gaps.keys().all(|(cause, _)| *cause == GapCause::Beginning);
        if !self.has_every_trail && !self.lost.is_empty() {
            eprintln!(
                "note: a key that is listed as unknown was either lost, or delivered by a machine whose whole trail was \
                 not searched. To tell, give --export every machine's, the retired ones' too"
            );
        }
        for (node, number, entry) in std::mem::take(&mut self.lost).into_values().flatten() {
            self.print_key(&node, &[], number, entry)?;
        }
        let (names, copies) = self.copies.take().unwrap_or_default().without_originals();
        for (node, number, entry) in copies {
            self.print_key(&node, &names, number, entry)?;
        }
        self.out.flush()?;
        // Every trail has a beginning, and the latest bounds them all.
        let beginnings = self.gaps.iter().filter(|((cause, _), _)| *cause == GapCause::Beginning);
        let latest = beginnings.max_by_key(|(_, times)| times.last()).map(|(key, _)| key);
        let mut damaged = Vec::new();
        for (key @ (cause, node), times) in &self.gaps {
            let (count, time) = (times.len(), time_of(times.last().copied().unwrap_or_default()));
            let when =
                if count == 1 { format!("at {time}") } else { format!("{count} times, last at {time}") };
            match cause {
                GapCause::Beginning if Some(key) != latest => {}
                GapCause::Beginning => eprintln!(
                    "note: entries before {time} may be missing: of the trails searched, that of {node:?} \
                     begins last, at that time"
                ),
                GapCause::Crash => eprintln!(
                    "warning: {node:?} came back from a crash {when}: `audit verify` lists any ID in doubt"
                ),
                GapCause::OldDisk => eprintln!(
                    "warning: {node:?} found its disk old or empty {when}: earlier entries are missing"
                ),
                GapCause::Damage => damaged.push(format!("{node:?}")),
            }
        }
        ensure!(
            damaged.is_empty(),
            "entries may be missing: part of the trail is damaged on the disk of {}",
            damaged.join(", ")
        );
        Ok(())
    }

    fn print_key(&mut self, node: &str, names: &[String], number: u64, entry: AuditEntry) -> Result<()> {
        let AuditEntry { unix_ms, event, id, master, slave, key_bits, paths, path_bits, hybrid, certificate } =
            entry;
        let name = |id: &NodeId| names.get(id.index()).cloned().unwrap_or_else(|| format!("#{}", id.0));
        let paths: Vec<Vec<_>> = paths.iter().map(|path| path.iter().map(name).collect()).collect();
        let time = time_of(unix_ms);
        let event =
            if event == AuditEvent::Lost && !self.has_every_trail { "unknown".into() } else { word(event) };
        let line = if self.json {
            let entry = json!({ "time": time, "node": node, "number": number, "event": event, "id": id,
                "master": master, "slave": slave, "key_bits": key_bits, "paths": paths, "path_bits": path_bits,
                "hybrid": hybrid, "certificate": certificate });
            entry.to_string()
        } else {
            let pair = if master.is_empty() { String::new() } else { format!("{master} -> {slave}  ") };
            let share =
                |index| path_bits.get(index).map(|bits: &u32| format!(" ({bits})")).unwrap_or_default();
            let via = |(index, path): (usize, &Vec<_>)| format!("  via {}{}", path.join(" > "), share(index));
            let via: String = paths.iter().enumerate().map(via).collect();
            let caller = certificate.map(|it| format!("  certificate {it}")).unwrap_or_default();
            printable(&format!("{time}  {node}  {event:9}  {id}  {pair}{key_bits} bits{via}{caller}"))
        };
        Ok(writeln!(self.out, "{line}")?)
    }

    fn print_event(&mut self, node: &str, number: u64, event: Event) -> Result<()> {
        let Event { unix_ms, kind, by, details } = event;
        let time = time_of(unix_ms);
        let line = if self.json {
            json!({ "time": time, "node": node, "number": number, "event": kind, "by": by, "details": details })
                .to_string()
        } else {
            let details: String = details.iter().map(|(name, value)| format!("  {name}={value:?}")).collect();
            printable(&format!("{time}  {node}  {kind:9}  by {by}{details}"))
        };
        Ok(writeln!(self.out, "{line}")?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_called_lost_only_if_every_trail_was_searched() {
        for (has_every_trail, verdict) in [(true, " lost "), (false, " unknown ")] {
            let (id, master, slave, paths, path_bits) = Default::default();
            let entry = AuditEntry {
                hybrid: false,
                certificate: None,
                unix_ms: 0,
                event: AuditEvent::Lost,
                id,
                master,
                slave,
                key_bits: 0,
                paths,
                path_bits,
            };
            let mut text = Vec::new();
            let mut answer = Answer { has_every_trail, ..Answer::new(&mut text, false) };
            answer.add("east", &[], AuditPage { entries: vec![(0, entry)], ..AuditPage::default() }).unwrap();
            answer.finish().unwrap();
            assert!(String::from_utf8(text).unwrap().contains(verdict));
        }
    }
}
