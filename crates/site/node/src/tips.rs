//! Has a machine's witnesses keep the [`Tip`] of its audit trail, and keeps theirs. A trail that has lost one records that.
//!
//! A tip is noted at each start, before an operator's order takes effect or a reader gets an event, and soon after
//! any other event. A run is **witnessed** once most of the witnesses' machines have checked its trail. An export that comes sooner says so.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use keybraid_config::Loaded;
use keybraid_core::MachineId;
use keybraid_store::AuditReader;
use keybraid_store::audit::{Event, Owner, Tip};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};

use crate::current::Current;
use crate::framing::TIPS_PROTOCOL;
use crate::logging::explain;
use crate::peers::{Stream, dial_for, receive, send, within};

const MAX_TIP_BYTES: u32 = 1024;
const EXCHANGE_LIMIT: Duration = Duration::from_secs(10);
/// Events that nothing waits for share a note.
const SPACING: Duration = Duration::from_secs(2);
const LONGEST_RETRY: Duration = Duration::from_secs(30);
/// A witness may have lost its own disk.
const REPEAT_EVERY: Duration = Duration::from_secs(600);
/// An order or a reader waits no longer. `take-over` is for just when the witnesses do not answer.
const WAIT_LIMIT: Duration = Duration::from_secs(1);
/// So that each page of a long export does not wait in vain again.
const READERS_WAIT_EVERY: Duration = Duration::from_secs(3);

/// The machines that are to keep this one's tip, each with whether it counts. A former witness is asked once in each run.
type Holders = BTreeMap<MachineId, bool>;

#[derive(Default)]
struct Progress {
    /// For each machine that counts, how many records of events its tip covers.
    noted: BTreeMap<MachineId, Option<u64>>,
    is_witnessed: bool,
}

impl Progress {
    fn covers(&self, events: u64) -> bool {
        2 * self.noted.values().filter(|it| **it >= Some(events)).count() > self.noted.len()
    }

    /// Whether there is nothing more to wait for.
    fn is_done(&self, events: u64) -> bool {
        self.noted.is_empty() || self.covers(events)
    }
}

#[derive(Default)]
struct Readers {
    gave_up_at: Option<Instant>,
    /// The trail says that this run is not witnessed.
    are_warned: bool,
    /// The store has been told that it is.
    is_witnessed: bool,
}

#[derive(Clone)]
pub struct Tips {
    config: Current,
    audit: AuditReader,
    /// Counts the records of events in this run.
    events: watch::Sender<u64>,
    hurry: watch::Sender<()>,
    progress: watch::Sender<Progress>,
    readers: Arc<Mutex<Readers>>,
    /// A disk that hangs then holds up one thread, however often it is called.
    turn: Arc<Mutex<()>>,
}

impl Tips {
    pub fn start(config: Current, audit: AuditReader, callers: mpsc::Receiver<(MachineId, Stream)>) -> Self {
        let (events, hurry, progress, readers, turn) = Default::default();
        let tips = Self { config, audit, events, hurry, progress, readers, turn };
        let events = tips.events.clone();
        tips.audit.on_events(move || events.send_modify(|count| *count += 1));
        tips.set_holders(&holders_of(&tips.config.borrow()));
        tokio::spawn(tips.clone().follow_holders());
        tokio::spawn(tips.clone().answer(callers));
        tokio::spawn(tips.clone().withdraw_warning());
        tips
    }

    /// Returns once the witnesses have a tip that covers every event so far, or have had their time.
    pub async fn note_now(&self) {
        let events = *self.events.borrow();
        self.hurry.send_replace(());
        let _ = timeout(WAIT_LIMIT, self.progress.subscribe().wait_for(|it| it.is_done(events))).await;
    }

    /// Call before the trail is read. If this run is not witnessed, the trail then says so.
    pub async fn before_reading(&self) -> Result<()> {
        let is_in_doubt = || !self.progress.borrow().is_witnessed;
        let mut readers = self.readers.lock().await;
        if is_in_doubt() {
            self.wait_for_reader(&mut readers, 0).await;
        }
        self.warn(&mut readers, is_in_doubt()).await
    }

    /// Call before what was read is sent, so that no old disk can take back unseen an event that someone has had.
    pub async fn after_reading(&self) {
        let events = *self.events.borrow();
        let mut readers = self.readers.lock().await;
        self.wait_for_reader(&mut readers, events).await;
    }

    async fn wait_for_reader(&self, readers: &mut Readers, events: u64) {
        let is_done = || self.progress.borrow().is_done(events);
        if !is_done() && readers.gave_up_at.is_none_or(|at| at.elapsed() >= READERS_WAIT_EVERY) {
            self.note_now().await;
            readers.gave_up_at = (!is_done()).then(Instant::now);
        }
    }

    async fn withdraw_warning(self) -> Result<()> {
        self.progress.subscribe().wait_for(|it| it.is_witnessed).await?;
        self.warn(&mut *self.readers.lock().await, false).await
    }

    async fn warn(&self, readers: &mut Readers, is_in_doubt: bool) -> Result<()> {
        if !is_in_doubt && !readers.is_witnessed {
            let audit = self.audit.clone();
            spawn_blocking(move || audit.on_witnessed()).await??;
            readers.is_witnessed = true;
        }
        if readers.are_warned != is_in_doubt {
            let (audit, kind) =
                (self.audit.clone(), if is_in_doubt { Event::UNWITNESSED } else { Event::WITNESSED });
            spawn_blocking(move || audit.record([Event::new(kind, "the node")])).await??;
            readers.are_warned = is_in_doubt;
        }
        Ok(())
    }

    async fn follow_holders(mut self) -> Result<()> {
        loop {
            let holders = holders_of(&self.config.borrow_and_update());
            self.set_holders(&holders);
            let all = holders.iter().map(|(holder, counts)| self.clone().keep_noting(*holder, *counts));
            let _noting = JoinSet::from_iter(all);
            self.config.wait_for(|config| holders_of(config) != holders).await?;
        }
    }

    fn set_holders(&self, holders: &Holders) {
        let counted = holders.iter().filter(|(_, counts)| **counts);
        let noted = counted.map(|(holder, _)| (*holder, None)).collect();
        self.progress.send_modify(|it| it.noted = noted);
    }

    async fn keep_noting(self, holder: MachineId, counts: bool) {
        let (mut events, mut hurry, mut pause) = (self.events.subscribe(), self.hurry.subscribe(), SPACING);
        loop {
            hurry.mark_unchanged();
            let covered = *events.borrow_and_update();
            let outcome = within(EXCHANGE_LIMIT, self.note_at(holder)).await;
            match &outcome {
                Ok(()) if !counts => return,
                Ok(()) => self.progress.send_modify(|progress| {
                    progress.noted.entry(holder).and_modify(|it| *it = Some(covered));
                    progress.is_witnessed |= progress.covers(0);
                }),
                Err(cause) => {
                    tracing::debug!("cannot have a witness note the audit trail: {}", explain(cause))
                }
            }
            let rest = async {
                if outcome.is_ok() {
                    pause = SPACING;
                    sleep(SPACING).await;
                    let _ = timeout(REPEAT_EVERY, events.changed()).await;
                } else {
                    let next = LONGEST_RETRY.min(2 * pause);
                    sleep(std::mem::replace(&mut pause, next)).await;
                }
            };
            tokio::select! { () = rest => {}, _ = hurry.changed() => {} }
        }
    }

    /// The holder is given the next tip only once the trail has been checked against its last.
    async fn note_at(&self, holder: MachineId) -> Result<()> {
        let config = self.config.borrow().clone();
        let mut stream = dial_for(TIPS_PROTOCOL, config.clone(), holder).await?;
        let (earlier, audit) = (receive(&mut stream, MAX_TIP_BYTES).await?, self.audit.clone());
        let tip = self.on_disk(move || Ok(audit.fold().and_then(|()| audit.tip(earlier, owner(&config)))?));
        send(&mut stream, &tip.await?).await?;
        receive(&mut stream, MAX_TIP_BYTES).await
    }

    /// A machine's latest call ends its last.
    async fn answer(self, mut callers: mpsc::Receiver<(MachineId, Stream)>) {
        let mut calls = BTreeMap::new();
        while let Some((caller, stream)) = callers.recv().await {
            let call = tokio::spawn(within(EXCHANGE_LIMIT, self.clone().hold(caller, stream)));
            calls.insert(caller, call).inspect(|earlier| earlier.abort());
        }
    }

    async fn hold(self, caller: MachineId, mut stream: Stream) -> Result<()> {
        let audit = self.audit.clone();
        let held = self.on_disk(move || Ok(audit.held_tip(caller)?)).await?;
        send(&mut stream, &held).await?;
        let (tip, audit): (Tip, _) = (receive(&mut stream, MAX_TIP_BYTES).await?, self.audit.clone());
        if !tip.repeats(held.as_ref()) {
            self.on_disk(move || Ok(audit.hold_tip(caller, &tip)?)).await?;
        }
        send(&mut stream, &()).await
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let turn = self.turn.clone().lock_owned().await;
        spawn_blocking(move || (work(), drop(turn)).0).await?
    }
}

pub fn owner(config: &Loaded) -> Owner<'_> {
    Owner { key_id: &config.credentials.identity.key_id, revoked: config.revoked_certs() }
}

fn holders_of(config: &Loaded) -> Holders {
    let nodes = config.witnesses_so_far().into_iter().filter(|node| !config.machines.gone.contains(node));
    let machines = nodes.flat_map(|node| config.other_machines(node));
    machines.map(|it| (it, config.core.witnesses.contains(&it.node))).collect()
}
