//! A trail's end, which other machines remember. A trail that no longer has it is on an old or empty disk.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::PathBuf;

use keybraid_core::MachineId;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{AuditQuery, AuditReader, Event, GapCause, Hash};
use crate::StoreError;
use crate::seal::TAG_BYTES;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tip {
    /// Stands for the storage key.
    owner: [u8; TAG_BYTES],
    trail: Uuid,
    end: u64,
    hash: Hash,
    /// When it was taken. A partner of release 0.4.0 keeps neither this nor the next.
    #[serde(default)]
    unix_ms: Option<u64>,
    /// The fingerprint of the key in the machine's certificate.
    #[serde(default)]
    key_id: Option<String>,
}

impl Tip {
    /// Whether one who holds `other` need not store this.
    pub fn repeats(&self, other: Option<&Self>) -> bool {
        other.is_some_and(|other| (self.hash, &self.key_id) == (other.hash, &other.key_id))
    }
}

/// The machine whose trail it is.
#[derive(Clone, Copy)]
pub struct Owner<'a> {
    pub key_id: &'a str,
    /// The keys that an operator has revoked. Replacing a machine revokes all that it had.
    pub revoked: &'a BTreeSet<String>,
}

/// What is known of why a trail is new. Only the ends that its witnesses keep tell a replaced machine from an emptied disk.
#[derive(Default)]
pub(crate) struct Beginning {
    is_behind: bool,
    is_witnessed: bool,
    is_replacement: bool,
}

impl AuditReader {
    /// Returns the durable end. If the trail has lost an `earlier` one, it first records that.
    pub fn tip(&self, earlier: Option<Tip>, machine: Owner) -> Result<Tip, StoreError> {
        let tip = self.folded_tip(machine);
        // A new storage key does not show that the machine is new. Only an operator can say so.
        let is_predecessors = |it: &Tip| {
            it.trail != tip.trail
                && it.owner != tip.owner
                && it.key_id.as_ref().is_none_or(|key| machine.revoked.contains(key))
        };
        let Some(earlier) = earlier else { return Ok(tip) };
        if is_predecessors(&earlier) {
            return self.note_replacement().map(|()| self.folded_tip(machine));
        }
        if self.has(&earlier)? || self.has_noted_loss_of(&earlier)? {
            return Ok(tip);
        }
        tracing::warn!("this machine's disk is old or empty: its audit trail has lost entries");
        // The status says already that a disk is new.
        if earlier.trail == tip.trail {
            self.0.last_loss.note();
        }
        self.0.note_rollback()?;
        self.fold()?;
        Ok(self.folded_tip(machine))
    }

    /// The node's views show this disk to be old or empty. A new trail records that once it is witnessed, unless its machine
    /// is a replacement.
    pub fn on_found_behind(&self) -> Result<(), StoreError> {
        match self.0.beginning {
            Some(_) => self.learn(|it| it.is_behind = true),
            None => self.0.note_rollback(),
        }
    }

    /// Most of its witnesses have shown their [tips](Self::tip).
    pub fn on_witnessed(&self) -> Result<(), StoreError> {
        self.learn(|it| it.is_witnessed = true)
    }

    fn learn(&self, news: fn(&mut Beginning)) -> Result<(), StoreError> {
        let Some(mut known) = self.0.beginning.as_ref().map(|it| it.lock()) else { return Ok(()) };
        news(&mut known);
        if known.is_behind && known.is_witnessed && !known.is_replacement {
            self.0.note_rollback()
        } else {
            Ok(())
        }
    }

    /// Once, although each witness tells of the earlier trail.
    fn note_replacement(&self) -> Result<(), StoreError> {
        self.learn(|it| it.is_replacement = true)?;
        let (mut next, events) = (Some(0), Some(vec![Event::REPLACED.into()]));
        while let Some(from) = next {
            let page = self.query(&AuditQuery { events: events.clone(), from, ..AuditQuery::default() })?;
            if !page.events.is_empty() {
                return Ok(());
            }
            next = page.next;
        }
        self.record([Event::by_the_node(Event::REPLACED)]).and_then(|()| self.fold())
    }

    /// Makes the next [`tip`](Self::tip) cover every commit so far, which it otherwise does within 2 s.
    pub fn fold(&self) -> Result<(), StoreError> {
        self.0.fold().map(drop)
    }

    fn folded_tip(&self, machine: Owner) -> Tip {
        let database = &self.0.back.lock().database;
        let (rows, owner) = (database.trail(), self.0.sealer.tag(&"a trail's owner"));
        let (trail, end, hash) = (rows.head.id, rows.head.end, rows.head.hash);
        Tip { owner, trail, end, hash, unix_ms: Some(crate::unix_ms()), key_id: Some(machine.key_id.into()) }
    }

    /// One that is past retention counts.
    fn has(&self, tip: &Tip) -> Result<bool, StoreError> {
        let database = &self.0.back.lock().database;
        let rows = database.trail();
        if tip.trail != rows.head.id || tip.end > rows.head.end {
            return Ok(false);
        }
        let last = tip.end.checked_sub(1).map_or(Ok(None), |last| rows.holding(last));
        Ok(last.map_err(StoreError::sqlite(&database.path))?.is_none_or(|row| row.hash == tip.hash))
    }

    /// A machine that was away then may tell of the same loss much later.
    fn has_noted_loss_of(&self, tip: &Tip) -> Result<bool, StoreError> {
        let mut next = tip.unix_ms.map(|_| 0);
        let (since_ms, events) =
            (tip.unix_ms.map(|ms| ms.saturating_add(1)), Some(vec!["rolled-back".into()]));
        while let Some(from) = next {
            let page =
                self.query(&AuditQuery { since_ms, events: events.clone(), from, ..AuditQuery::default() })?;
            if page.gaps.iter().any(|gap| gap.cause == GapCause::OldDisk) {
                return Ok(true);
            }
            next = page.next;
        }
        Ok(false)
    }
}

/// As a witness.
impl AuditReader {
    /// One that is damaged is as good as lost, and the other witnesses have theirs.
    pub fn held_tip(&self, of: MachineId) -> Result<Option<Tip>, StoreError> {
        let path = self.tip_file(of);
        match std::fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
            text => Ok(serde_json::from_slice(&text.map_err(StoreError::io("read", &path))?).ok()),
        }
    }

    /// Returns once it is durable. It fills one sector, so a crash leaves this tip or the last.
    pub fn hold_tip(&self, of: MachineId, tip: &Tip) -> Result<(), StoreError> {
        let (path, text) =
            (self.tip_file(of), format!("{:512}", serde_json::to_string(tip).expect("plain data")));
        let write = |mut file: File| {
            file.write_all(text.as_bytes())?;
            file.set_len(text.len() as u64).map(|()| file)
        };
        let file = File::options().write(true).create(true).truncate(false).open(&path);
        let file = file.and_then(write).map_err(StoreError::io("write", &path))?;
        let folder = File::open(&self.0.dir).map_err(StoreError::io("open", &self.0.dir))?;
        self.0.unless_failed(|| {
            file.sync_data().and_then(|()| folder.sync_all()).map_err(StoreError::io("sync", &path))
        })
    }

    fn tip_file(&self, MachineId { node, side }: MachineId) -> PathBuf {
        self.0.dir.join(format!("tip-{}-{}.json", node.0, side as u8))
    }
}
