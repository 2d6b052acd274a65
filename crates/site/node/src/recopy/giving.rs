//! Answers a machine that may have lost entries.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use keybraid_config::Loaded;
use keybraid_core::{AuditEntry, AuditEvent, MachineId, NodeId};
use keybraid_store::AuditReader;
use keybraid_tls::Identity;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::line::{Answer, Line, Question};
use super::{Recopy, unix_ms};
use crate::peers::Stream;

impl Recopy {
    /// A machine's latest call ends its last.
    pub(super) async fn answer(self, mut callers: mpsc::Receiver<(MachineId, Stream)>) {
        let mut calls = BTreeMap::new();
        while let Some((caller, stream)) = callers.recv().await {
            let call = tokio::spawn(self.clone().give(caller.node, Line(stream)));
            calls.insert(caller, call).inspect(|earlier| earlier.abort());
        }
    }

    async fn give(self, caller: NodeId, mut line: Line) -> Result<()> {
        let identity = Identity::of_peer(line.0.get_ref().1)?;
        loop {
            let (question, came_ms) = (line.receive().await?, unix_ms());
            let turn = self.giving.clone().lock_owned().await;
            // The connection may outlast the caller's certificate, or its place in the map.
            let (config, audit) = (self.config.borrow().clone(), self.audit.clone());
            config.admit_node(&identity)?;
            config.trust.check(&identity)?;
            let (answer, _turn) =
                spawn_blocking(move || (look_up(&config, &audit, caller, question, came_ms), turn)).await?;
            line.send(&answer?).await?;
        }
    }
}

fn look_up(
    config: &Loaded,
    audit: &AuditReader,
    caller: NodeId,
    question: Question,
    came_ms: u64,
) -> Result<Answer> {
    let redate = |time: u64, from: u64, to: u64| time.saturating_add(to).saturating_sub(from);
    match question {
        Question::HasEach { mut entries, now_ms } => {
            entries.iter_mut().for_each(|entry| entry.unix_ms = redate(entry.unix_ms, now_ms, came_ms));
            Ok(Answer::HasEach(audit.has_each(&entries)?))
        }
        Question::Entries { of, time_ms, from, edition, now_ms } => {
            // It would not know who its witnesses are, or that a second copy has gone.
            ensure!(config.revision.edition >= edition, "the caller has a later edition");
            let (me, witnesses) = (config.core.id, config.witnesses_so_far());
            let (mut entries, next) = match of == caller || of == me && witnesses.contains(&caller) {
                true => {
                    let start = if time_ms.start == 0 { 0 } else { redate(time_ms.start, now_ms, came_ms) };
                    audit.handovers(start..redate(time_ms.end, now_ms, came_ms), from)?
                }
                false => Default::default(),
            };
            let shares_copies = LazyCell::new(|| of == me || config.ever_witnessed().contains_key(&of));
            let mut holders = if of == me { witnesses } else { BTreeSet::new() };
            entries.retain(|entry| {
                let Some(event) = entry.event.original() else { return of == me };
                let homes = homes(config, event, entry);
                if homes.contains(&of) {
                    return true;
                }
                // A node that is gone leaves its entries to whichever has copies, and so to that one's witnesses.
                let is_left = homes.iter().any(|it| config.machines.gone.contains(it));
                let is_given =
                    (is_left || of != me && may_have_stood_in(config, of, event, entry)) && *shares_copies;
                if is_given {
                    holders.extend(homes);
                }
                is_given
            });
            entries.iter_mut().for_each(|entry| entry.unix_ms = redate(entry.unix_ms, came_ms, now_ms));
            let holders = holders.into_iter().filter(|it| !config.machines.gone.contains(it));
            Ok(Answer::Entries { entries, next, holders: holders.collect() })
        }
    }
}

/// A copy does not say which node it came from. Those at which its caller has lived, revoked since or not.
fn homes(config: &Loaded, event: AuditEvent, copy: &AuditEntry) -> Vec<NodeId> {
    if event == AuditEvent::Issued {
        return copy.id.origin().map(|(source, _)| source).into_iter().collect();
    }
    let history = config.core.moves.of(&copy.slave).into_iter();
    let moved = history.flat_map(|it| it.earlier.iter().map(|stay| stay.node).chain([it.home]));
    moved.chain(config.directory.last_home(&copy.slave)).collect()
}

/// A recovery node is among a slave's homes only once an operator has ended the stay. A revoked slave's is not known.
fn may_have_stood_in(config: &Loaded, node: NodeId, event: AuditEvent, copy: &AuditEntry) -> bool {
    let is_refuge = config.core.moves.refuges.of(&copy.slave).is_some_and(|it| it.node == node);
    event == AuditEvent::Delivered && (is_refuge || config.directory.find(&copy.slave).is_none())
}
