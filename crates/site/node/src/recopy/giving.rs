//! Answers a machine that may have lost entries.

use std::collections::BTreeMap;

use anyhow::Result;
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
        Question::Entries { of, time_ms, from, now_ms } => {
            let (me, witnesses) = (config.core.id, config.witnesses_so_far());
            let (mut entries, next) = match of == caller || of == me && witnesses.contains(&caller) {
                true => {
                    let start = if time_ms.start == 0 { 0 } else { redate(time_ms.start, now_ms, came_ms) };
                    audit.handovers(start..redate(time_ms.end, now_ms, came_ms), from)?
                }
                false => Default::default(),
            };
            entries.retain(|entry| match entry.event.original() {
                Some(event) => may_have_recorded(config, of, event, entry),
                // A node's two machines refill each other.
                None => of == me && !config.has_standby(me),
            });
            entries.iter_mut().for_each(|entry| entry.unix_ms = redate(entry.unix_ms, came_ms, now_ms));
            let holders = witnesses.into_iter().filter(|it| of == me && !config.machines.gone.contains(it));
            Ok(Answer::Entries { entries, next, holders: holders.collect() })
        }
    }
}

/// A copy does not say which node it came from. That is one at which its caller has lived, revoked since or not.
fn may_have_recorded(config: &Loaded, node: NodeId, event: AuditEvent, copy: &AuditEntry) -> bool {
    if event == AuditEvent::Issued {
        return copy.id.origin().is_some_and(|(source, _)| source == node);
    }
    let history = config.core.moves.of(&copy.slave);
    config.directory.last_home(&copy.slave) == Some(node)
        || history.is_some_and(|it| it.home == node || it.earlier.iter().any(|stay| stay.node == node))
}
