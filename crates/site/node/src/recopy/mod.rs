//! Gives the entries that say who got a key their second disk again, once a node or its recorder has lost the first.
//!
//! No start knows that its disk is the last. So a machine notes how late its trail is whole, and each run compares the time
//! since then, or all time if its disk is new or old. It asks its node's witnesses for that node's entries, and each node
//! that it is a witness of for that node's own. It keeps, as copies, those that no third machine has. When a node's
//! standby, or a machine of one of its witnesses, is gone for good, its remaining witnesses compare all time with it. So do they
//! when a node that it was a witness of is gone, whose entries then count as its own.
//!
//! This has connections of its own, at a low rate, and the engine has no part in it.

mod giving;
mod line;
mod owed;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail};
use futures_util::FutureExt;
use keybraid_config::Loaded;
use keybraid_core::wire::AFTER_0_5;
use keybraid_core::{AuditEntry, MachineId, NodeId};
use keybraid_store::AuditReader;
use keybraid_store::audit::Event;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use self::line::{Answer, Line, Question};
use self::owed::Owed;
use crate::current::Current;
use crate::logging::explain;
use crate::peers::Stream;

/// A start has its own work done by then, and has heard whether its disk is old.
const BEGINS_AFTER: Duration = Duration::from_secs(2);
const NOTE_EVERY: Duration = Duration::from_secs(10);
/// The first wait for a machine that does not answer, which doubles up to the second.
const RETRY_AFTER: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];
/// A third machine that takes longer is taken to lack the entries.
const THIRD_ANSWERS_WITHIN: Duration = Duration::from_secs(20);

/// A machine that is to be asked for one node's entries.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Source {
    machine: MachineId,
    of: NodeId,
}

#[derive(Clone)]
pub struct Recopy {
    config: Current,
    audit: AuditReader,
    /// Held while it answers, so that all callers share one rate.
    giving: Arc<Mutex<()>>,
    is_fetching: Arc<AtomicBool>,
}

impl Recopy {
    pub fn start(
        config: Current,
        audit: AuditReader,
        data: &Path,
        callers: mpsc::Receiver<(MachineId, Stream)>,
    ) -> Self {
        let recopy = Self { config, audit, giving: Arc::default(), is_fetching: Arc::default() };
        tokio::spawn(recopy.clone().answer(callers));
        tokio::spawn(recopy.clone().keep_whole(data.into()));
        recopy
    }

    /// Whether it has found entries that were on one disk, and has yet to finish comparing.
    pub fn is_fetching(&self) -> bool {
        self.is_fetching.load(Ordering::Relaxed)
    }

    async fn keep_whole(mut self, data: Arc<Path>) -> Result<()> {
        let is_just_finalised = !self.config.borrow().formats.allows(AFTER_0_5);
        self.config.wait_for(|config| config.formats.allows(AFTER_0_5)).await?;
        let began_ms = unix_ms();
        sleep(BEGINS_AFTER).await;
        let owed = Arc::new(spawn_blocking(move || Owed::read(&data, began_ms, is_just_finalised)).await?);
        let (mut config, mut was_old) = (self.config.clone(), false);
        loop {
            let (is_old, gone) = (self.audit.is_rolled_back(), departed(&config.borrow()));
            if is_old && !was_old {
                owed.add_all_time(unix_ms());
            }
            was_old = is_old;
            let has_gone = async { config.wait_for(|it| departed(it) != gone).await.map(drop) };
            tokio::select! {
                () = self.take_all(&owed).then(|()| std::future::pending()) => {}
                () = self.keep_noting(&owed, is_old) => {}
                changed = has_gone => {
                    changed?;
                    // The other nodes hear of it meanwhile, and send it no more entries.
                    sleep(BEGINS_AFTER).await;
                }
            }
        }
    }

    /// Returns if the disk turns out to be old only now.
    async fn keep_noting(&self, owed: &Arc<Owed>, is_old: bool) {
        while self.audit.is_rolled_back() == is_old {
            let (owed, now_ms) = (owed.clone(), unix_ms());
            if let Ok(Err(cause)) = spawn_blocking(move || owed.write(now_ms)).await {
                tracing::debug!("cannot note how late the audit trail is whole: {cause}");
            }
            sleep(NOTE_EVERY).await;
        }
    }

    async fn take_all(&self, owed: &Owed) {
        let (config, mut pause) = (self.config.borrow().clone(), RETRY_AFTER[0]);
        let gone = config.machines.gone.clone();
        let witnessed =
            spawn_blocking(move || config.ever_witnessed()).await.expect("reading does not panic");
        let nodes = Vec::from_iter(witnessed.keys().copied());
        owed.add_for_gone(&witnessed, &gone, &self.sources(&nodes), unix_ms());
        loop {
            let due = owed.still_due(&self.sources(&nodes));
            if due.is_empty() {
                self.is_fetching.store(false, Ordering::Relaxed);
                return tracing::info!("the audit trail has been compared with those that keep copies of it");
            }
            let mut has_failed = false;
            for (source, time_ms) in due {
                match self.take(source, time_ms.clone()).await {
                    Ok(()) => owed.on_taken(source, &time_ms),
                    Err(cause) => {
                        tracing::debug!("cannot copy audit entries again: {}", explain(&cause));
                        has_failed = true;
                    }
                }
            }
            if has_failed {
                sleep(pause).await;
                pause = RETRY_AFTER[1].min(2 * pause);
            }
        }
    }

    /// Its own node's entries come first.
    fn sources(&self, witnessed: &[NodeId]) -> Vec<Source> {
        let config = self.config.borrow();
        let own = config.witnesses_so_far().into_iter().map(|witness| (witness, config.core.id));
        let all = own.chain(witnessed.iter().map(|node| (*node, *node)));
        all.filter(|(node, _)| !config.machines.gone.contains(node))
            .flat_map(|(node, of)| config.other_machines(node).map(move |machine| Source { machine, of }))
            .collect()
    }

    async fn take(&self, Source { machine, of }: Source, time_ms: Range<u64>) -> Result<()> {
        let config = self.config.borrow().clone();
        let (mut line, mut next, mut added) = (Line::dial(config.clone(), machine).await?, Some(0), 0);
        // A full trail takes no entry that retention has dropped or would, since that would push out later ones. One that
        // fills meanwhile goes on, since the latest entries come last.
        let (mut passed_over, full_since_ms) = (BTreeSet::from([machine]), self.full_since_ms().await?);
        // Until it had this edition, that machine may have gone on counting on one that is gone.
        let until_ms = if time_ms.start == 0 { unix_ms() } else { time_ms.end };
        let time_ms = time_ms.start.max(full_since_ms.unwrap_or(0)).min(until_ms)..until_ms;
        let edition = config.revision.edition;
        while let Some(from) = next {
            let began = Instant::now();
            let question =
                Question::Entries { of, time_ms: time_ms.clone(), from, edition, now_ms: unix_ms() };
            let Answer::Entries { mut entries, next: after, holders } = line.ask(&question).await? else {
                bail!("it has answered another question");
            };
            let now_ms = unix_ms();
            entries.retain(|entry| entry.unix_ms <= now_ms);
            let audit = self.audit.clone();
            let mut entries =
                spawn_blocking(move || audit.has_each(&entries).map(|has| lacking(entries, &has))).await??;
            // A node's other machine is the likeliest to have them.
            let nodes = [of].into_iter().chain(holders.into_iter().filter(|it| *it != of));
            let thirds =
                nodes.flat_map(|it| config.other_machines(it)).filter(|it| !passed_over.contains(it));
            for third in Vec::from_iter(thirds) {
                if entries.is_empty() {
                    break;
                }
                match timeout(THIRD_ANSWERS_WITHIN, self.ask_third(third, &entries)).await {
                    Ok(Ok(has)) => entries = lacking(entries, &has),
                    _ => _ = passed_over.insert(third),
                }
            }
            if full_since_ms.is_some() {
                let since_ms = self.full_since_ms().await?.unwrap_or(0);
                entries.retain(|entry| entry.unix_ms >= since_ms);
            }
            added += entries.len();
            self.is_fetching.fetch_or(added > 0, Ordering::Relaxed);
            let audit = self.audit.clone();
            spawn_blocking(move || audit.add_as_copies(entries)).await??;
            next = after.filter(|after| *after > from);
            if next.is_some() {
                // The disks, too, are left to calls for half of the time.
                sleep(began.elapsed()).await;
            }
        }
        if added > 0 {
            let event = Event::new("refilled", "the node").with("from", config.machine_name(machine));
            let audit = self.audit.clone();
            spawn_blocking(move || audit.record([event.with("entries", added)])).await??;
        }
        Ok(())
    }

    async fn full_since_ms(&self) -> Result<Option<u64>> {
        let (audit, megabytes) = (self.audit.clone(), self.config.borrow().settings.audit.megabytes);
        Ok(spawn_blocking(move || audit.full_since_ms(megabytes)).await??)
    }

    async fn ask_third(&self, third: MachineId, entries: &[AuditEntry]) -> Result<Vec<bool>> {
        let config = self.config.borrow().clone();
        let mut line = Line::dial(config, third).await?;
        match line.ask(&Question::HasEach { entries: entries.to_vec(), now_ms: unix_ms() }).await? {
            Answer::HasEach(has) if has.len() == entries.len() => Ok(has),
            _ => bail!("it has answered another question"),
        }
    }
}

/// The nodes that are gone, and those whose standby is.
fn departed(config: &Loaded) -> (Arc<BTreeSet<NodeId>>, Vec<NodeId>) {
    (config.machines.gone.clone(), config.core.topology.removed_standbys.iter().copied().collect())
}

fn lacking(entries: Vec<AuditEntry>, has: &[bool]) -> Vec<AuditEntry> {
    entries.into_iter().zip(has).filter(|(_, has)| !**has).map(|(entry, _)| entry).collect()
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
