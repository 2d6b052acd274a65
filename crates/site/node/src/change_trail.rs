//! Enters each change of configuration in the audit trail, with who made it. That includes those made
//! while the node was down, since an edition carries its history.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use keybraid_config::{Change, Delta, Loaded, NodeSettings, Revision, Vouched, remember_revocations};
use keybraid_store::audit::Event;
use keybraid_store::{AuditQuery, AuditReader};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// In the data folder, so that it is as old as the trail is. If it lags, a change is entered twice.
const ENTERED_FILE: &str = "editions.txt";

/// Holds the [`Installed`] that was last entered, as JSON.
const INSTALLED_FILE: &str = "installed.json";

const INSTALL: &str = "install this node's";

/// The files that no edition need cover.
#[derive(Serialize, Deserialize)]
struct Installed {
    revision: Revision,
    settings: BTreeMap<String, Value>,
    /// When they had been entered. Release 0.3.0 enters later changes without a note.
    #[serde(default)]
    unix_ms: u64,
}

impl Installed {
    fn of(config: &Loaded) -> Self {
        let Revision { edition, settings, certificate, .. } = config.revision.clone();
        let own = Revision { settings, certificate, ..Revision::default() };
        let revision = if edition == 0 { config.revision.clone() } else { own };
        Self { revision, settings: config.settings.by_name(), unix_ms: 0 }
    }
}

pub struct ChangeTrail {
    installed: Option<Installed>,
    audit: AuditReader,
    path: PathBuf,
    /// The IDs of editions.
    entered: BTreeSet<String>,
}

impl ChangeTrail {
    pub fn open(audit: AuditReader, data: &Path, config: &Loaded) -> Self {
        let path = data.join(ENTERED_FILE);
        let entered = std::fs::read_to_string(&path).unwrap_or_default().lines().map(Into::into).collect();
        let installed =
            std::fs::read(data.join(INSTALLED_FILE)).ok().and_then(|text| serde_json::from_slice(&text).ok());
        let mut trail = Self { installed, audit, path, entered };
        trail.record(None, config);
        trail
    }

    /// `before` is what a running node had, and who brought the change. Blocks until it is durable.
    pub fn record(&mut self, before: Option<(&Loaded, &str)>, new: &Loaded) {
        if let Err(cause) = remember_revocations(before.map(|(old, _)| old), new) {
            tracing::warn!("an earlier bundle could undo a revocation: {cause:#}");
        }
        self.record_editions(before, new);
        self.record_installed(new, before.map(|(_, by)| by));
    }

    fn record_installed(&mut self, config: &Loaded, by: Option<&str>) {
        let (old, mut new) = (self.installed.as_ref(), Installed::of(config));
        let event = old.and_then(|old| match by {
            Some(by) => unsigned_change(old, &new, by),
            None => self.change_at_start(old, &new),
        });
        let is_same = old.is_some_and(|old| (&old.revision, &old.settings) == (&new.revision, &new.settings));
        if is_same || event.is_some_and(|event| !self.enter([event])) {
            return;
        }
        new.unix_ms = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let (path, text) =
            (self.path.with_file_name(INSTALLED_FILE), serde_json::to_vec(&new).expect("plain data"));
        let draft = path.with_extension("new");
        let write = |mut file: File| file.write_all(&text).and_then(|()| file.sync_all());
        if let Err(cause) = File::create(&draft).and_then(write).and_then(|()| std::fs::rename(&draft, &path))
        {
            tracing::warn!("cannot write {}: {cause}", path.display());
        }
        self.installed = Some(new);
    }

    fn change_at_start(&self, old: &Installed, new: &Installed) -> Option<Event> {
        let change = unsigned_change(old, new, "whoever edited its files while it was stopped")?;
        let (events, since_ms) = (Some(vec![change.kind.clone()]), Some(old.unix_ms + 1));
        let query = AuditQuery { events, since_ms, ..AuditQuery::default() };
        let page = |from| self.audit.query(&AuditQuery { from, ..query.clone() }).ok();
        let pages = std::iter::successors(page(0), |last| page(last.next?));
        let mut unnoted = Vec::from_iter(pages.flat_map(|page| page.events).map(|(_, event)| event.details));
        unnoted.retain(|details| details.iter().any(|(_, text)| text.starts_with(INSTALL)));
        match unnoted.last() {
            None => Some(change),
            Some(last) if *last == change.details => None,
            Some(_) => unsigned_change(old, new, "whoever changed its files since this release last ran"),
        }
    }

    fn record_editions(&mut self, before: Option<(&Loaded, &str)>, new: &Loaded) {
        let last =
            before.and_then(|(old, _)| old.editions.in_force.as_ref().filter(|_| new.only_amends(old)));
        let last = last.filter(|last| self.entered.contains(last.id())).zip(new.editions.in_force.as_ref());
        if let Some(deltas) = last.and_then(|(last, edition)| edition.deltas_after(last.id())) {
            return self.record_deltas(&deltas);
        }
        // One change may have hundreds of thousands of lines, so its events are made as they are entered.
        let (mut events, mut held) = (Vec::<Box<dyn Iterator<Item = Event>>>::new(), BTreeSet::new());
        let changes: Vec<_> = new.editions.in_force.iter().flat_map(|edition| edition.changes()).collect();
        for (id, change) in changes.into_iter().rev() {
            // This machine may have entered it before it lost.
            let mark = if change.lost { format!("{id} lost") } else { id.to_owned() };
            if !self.entered.contains(&mark) {
                events.push(Box::new(events_of(change, change.lost)));
            }
            if !self.entered.contains(id) {
                events.push(Box::new(change.approvers.iter().map(|by| approval(by, change.number))));
            }
            held.extend([mark, id.to_owned()]);
        }
        for edition in new.editions.in_force.iter().filter(|it| !self.entered.contains(it.id())) {
            let approvers = edition.approvers().iter();
            events.push(Box::new(approvers.map(|by| approval(&by.to_string(), edition.number()))));
        }
        for rival in new.editions.rivals() {
            // Nobody has checked its signer's description, and it repeats that signer's earlier ones.
            if rival.only_revokes_applications() {
                for (name, times) in &rival.revocations.applications {
                    let mark = format!("{name:?} revoked {times}");
                    if !self.entered.contains(&mark) {
                        let event = event_of(&rival.change, false, &format!("revoke application {name:?}"));
                        events.push(Box::new(std::iter::once(event)));
                    }
                    held.insert(mark);
                }
                continue;
            }
            let mark = format!("{} raced", rival.id());
            if !self.entered.contains(&mark) {
                events.push(Box::new(events_of(&rival.change, true)));
            }
            held.insert(mark);
        }
        let mut events = events.into_iter().flatten().peekable();
        if events.peek().is_some() && self.enter(events) {
            self.entered.clear();
            self.note(held, File::create(&self.path));
        }
    }

    /// All before them has been entered.
    fn record_deltas(&mut self, deltas: &[Delta]) {
        if self.enter(deltas.iter().map(Delta::change).flat_map(|change| events_of(change, change.lost))) {
            self.note(
                deltas.iter().map(|delta| delta.id().into()).collect(),
                File::options().append(true).open(&self.path),
            );
        }
    }

    /// A revocation must take effect even if it cannot be entered. The next change tries again.
    fn enter(&self, events: impl IntoIterator<Item = Event>) -> bool {
        let failed = |cause: &_| tracing::error!("cannot enter a change in the audit trail: {cause}");
        self.audit.record_in_parts(events).inspect_err(failed).is_ok()
    }

    fn note(&mut self, ids: BTreeSet<String>, file: io::Result<File>) {
        let lines: String = ids.iter().map(|id| format!("{id}\n")).collect();
        self.entered.extend(ids);
        if let Err(cause) = file.and_then(|mut file| file.write_all(lines.as_bytes())) {
            tracing::warn!("cannot write {}: {cause}", self.path.display());
        }
    }
}

fn approval(by: &str, edition: u64) -> Event {
    Event::new("approved", by).with("edition", edition)
}

fn events_of(change: &Change, has_lost: bool) -> impl Iterator<Item = Event> {
    let unsaid = change.what.is_empty().then_some("(too long ago for the edition to say)");
    change.what.iter().map(String::as_str).chain(unsaid).map(move |what| event_of(change, has_lost, what))
}

fn event_of(change: &Change, has_lost: bool, what: &str) -> Event {
    let kind = match what.split(' ').next() {
        _ if has_lost => "lost-a-race",
        Some("enrol") => "enrolled",
        Some("revoke") => "revoked",
        Some("add") => "added",
        Some("retire") => "retired",
        _ => "changed",
    };
    let event = Event::new(kind, &change.by).with("what", what);
    event.with("edition", change.number).with("signed_unix_ms", change.unix_ms)
}

/// A change to files that no edition covers.
fn unsigned_change(before: &Installed, after: &Installed, by: &str) -> Option<Event> {
    let (old, new) = (&before.revision, &after.revision);
    let is_unsigned = !new.map.is_empty();
    let files = [
        ("settings", old.settings != new.settings),
        ("certificate", old.certificate != new.certificate),
        ("map", is_unsigned && old.map != new.map),
        ("applications", is_unsigned && old.directory != new.directory),
        ("CAs", is_unsigned && old.ca != new.ca),
    ];
    let changed: Vec<&str> =
        files.into_iter().filter(|(_, differs)| *differs).map(|(name, _)| name).collect();
    let mut event = Event::new("changed", by).with("what", format!("{INSTALL} {}", changed.join(", ")));
    if let settings @ [_, ..] = &NodeSettings::changes_between(&before.settings, &after.settings)[..] {
        event = event.with("settings", settings.join(", "));
    }
    if old.certificate != new.certificate {
        event = event.with("certificate", &new.certificate);
    }
    (!changed.is_empty()).then_some(event)
}
