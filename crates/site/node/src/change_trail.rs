//! Enters each change of configuration in the audit trail, with who made it. That includes those made
//! while the node was down, since an edition carries its history.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use keybraid_config::{Change, Loaded};
use keybraid_store::AuditReader;
use keybraid_store::audit::Event;

/// In the data folder, so that it is as old as the trail is. If it lags, a change is entered twice.
const ENTERED_FILE: &str = "editions.txt";

pub struct ChangeTrail {
    audit: AuditReader,
    path: PathBuf,
    /// The IDs of editions.
    entered: BTreeSet<String>,
}

impl ChangeTrail {
    pub fn open(audit: AuditReader, data: &Path, config: &Loaded) -> Self {
        let path = data.join(ENTERED_FILE);
        let entered = std::fs::read_to_string(&path).unwrap_or_default().lines().map(Into::into).collect();
        let mut trail = Self { audit, path, entered };
        trail.record(None, config);
        trail
    }

    /// `before` is what a running node had, and who brought the change. Blocks until it is durable.
    pub fn record(&mut self, before: Option<(&Loaded, &str)>, new: &Loaded) {
        let (mut events, mut held) = (Vec::new(), BTreeSet::new());
        let changes: Vec<_> = new.editions.in_force.iter().flat_map(|edition| edition.changes()).collect();
        for (id, change) in changes.into_iter().rev() {
            if !self.entered.contains(id) {
                events.extend(events_of(change));
            }
            held.insert(id.to_owned());
        }
        for rival in new.editions.rivals() {
            let mark = format!("{} raced", rival.id());
            if !self.entered.contains(&mark) {
                events.extend(events_of(&Change { lost: true, ..rival.change.clone() }));
            }
            held.insert(mark);
        }
        events.extend(before.and_then(|(old, by)| unsigned_change(old, new, by)));
        if events.is_empty() {
            return;
        }
        // A revocation must take effect even if it cannot be entered. The next change tries again.
        if let Err(cause) = self.audit.record(events) {
            return tracing::error!("cannot enter a change in the audit trail: {cause}");
        }
        self.entered = held;
        let lines: String = self.entered.iter().map(|id| format!("{id}\n")).collect();
        if let Err(cause) = std::fs::write(&self.path, lines) {
            tracing::warn!("cannot write {}: {cause}", self.path.display());
        }
    }
}

fn events_of(change: &Change) -> Vec<Event> {
    let event = |what: &str| {
        let kind = match what.split(' ').next() {
            _ if change.lost => "lost-a-race",
            Some("enrol") => "enrolled",
            Some("revoke") => "revoked",
            Some("add") => "added",
            Some("retire") => "retired",
            _ => "changed",
        };
        let event = Event::new(kind, &change.by).with("what", what);
        event.with("edition", change.number).with("signed_unix_ms", change.unix_ms)
    };
    match &change.what[..] {
        [] => vec![event("(too long ago for the edition to say)")],
        lines => lines.iter().map(|what| event(what)).collect(),
    }
}

/// A change to files that no edition covers.
fn unsigned_change(before: &Loaded, after: &Loaded, by: &str) -> Option<Event> {
    let (old, new) = (&before.revision, &after.revision);
    let is_unsigned = new.edition == 0;
    let files = [
        ("settings", old.settings != new.settings),
        ("certificate", old.certificate != new.certificate),
        ("map", is_unsigned && old.map != new.map),
        ("applications", is_unsigned && old.directory != new.directory),
        ("CAs", is_unsigned && old.ca != new.ca),
    ];
    let changed: Vec<&str> =
        files.into_iter().filter(|(_, differs)| *differs).map(|(name, _)| name).collect();
    let mut event =
        Event::new("changed", by).with("what", format!("install this node's {}", changed.join(", ")));
    if let settings @ [_, ..] = &after.settings.changes_since(&before.settings)[..] {
        event = event.with("settings", settings.join(", "));
    }
    if old.certificate != new.certificate {
        event = event.with("certificate", &new.certificate);
    }
    (!changed.is_empty()).then_some(event)
}
