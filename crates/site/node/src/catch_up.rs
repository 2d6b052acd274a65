//! Nodes bring one another's configuration up to date. Two compare editions on a short connection of
//! their own, and each takes what it lacks. Only [`SharedFile`]s travel, and only as an operator signed them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use arrayvec::ArrayVec;
use keybraid_config::{Edition, Loaded, Refused, SharedFile, Update};
use keybraid_core::MachineId;
use keybraid_tls::Identity;
use tokio::sync::{Mutex, mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::current::Current;
use crate::framing::CATCH_UP_PROTOCOL;
use crate::logging::explain;
use crate::peers::{STALL_LIMIT, Stream, dial_for, receive, send, within};
use crate::reconfigure::Reconfigurer;
use crate::shown::{MAX_EDITIONS, Opening, START_LIMIT, Shown};

/// News is passed on after this long, by when the operator has usually told everyone.
const PASS_ON_AFTER: Duration = Duration::from_secs(1);
/// A contact that awaits an edition is asked this often whether it still does.
const ASK_AGAIN_EVERY: Duration = Duration::from_millis(500);
const RETRY_EVERY: Duration = Duration::from_secs(2);
/// With nothing to tell, a node still compares with one of its contacts this often.
const COMPARE_EVERY: Duration = Duration::from_secs(60);
/// An edition that cannot be taken must not be fetched for every call.
const FETCH_SPACING: Duration = Duration::from_millis(100);
const MAX_EXCHANGES: usize = 32;
/// For a list of IDs or digests, and for editions or files.
const MAX_LIST_BYTES: u32 = 64 << 10;
const MAX_CONTENT_BYTES: u32 = 64 << 20;

#[derive(Clone)]
pub struct CatchUp {
    config: Current,
    reconfigurer: Arc<Reconfigurer>,
    shown: watch::Sender<Shown>,
    /// Each is held while its machine is called, since a second call would end the first.
    lines: Arc<Mutex<BTreeMap<MachineId, Arc<Mutex<()>>>>>,
}

impl CatchUp {
    pub fn new(config: Current, reconfigurer: Arc<Reconfigurer>, shown: watch::Sender<Shown>) -> Self {
        Self { config, reconfigurer, shown, lines: Arc::default() }
    }

    /// Returns once the node has heard what it missed while it was down, or has nobody to hear it from.
    /// What it has been [`Shown`] by then may still be on its way.
    pub async fn start(self, callers: mpsc::Receiver<(MachineId, Stream)>, ahead: mpsc::Receiver<MachineId>) {
        let (deadline, (heard, has_heard)) = (Instant::now() + START_LIMIT, oneshot::channel());
        let config = self.current();
        for peer in config.contacts() {
            tokio::spawn(self.clone().keep_in_step(peer, config.revision.editions.clone()));
        }
        drop(config);
        tokio::spawn(self.clone().answer(callers));
        tokio::spawn(self.clone().fetch(ahead));
        tokio::spawn(self.clone().call(heard));
        // One answer is not enough, since that contact may have been down too. One that refuses the
        // connection may be about to start, and will then call.
        if timeout_at(deadline, has_heard).await != Ok(Ok(true)) {
            sleep_until(deadline).await;
        }
        let mut next = Some(Instant::now());
        while let Some(time) = next {
            sleep_until(time).await;
            self.shown.send_modify(|shown| next = shown.end_start(Instant::now()));
        }
    }

    /// While this machine waits, `peer` may be waiting with it, so each hears at once what the other has learnt.
    async fn keep_in_step(mut self, peer: MachineId, mut told_held: Vec<String>) {
        let (mut changes, mut told_awaited) = (self.shown.subscribe(), BTreeSet::new());
        let (mut was_waiting, mut ask_at) = (true, Instant::now());
        loop {
            let (config, now) = (self.config.borrow_and_update().clone(), Instant::now());
            let (is_waiting, awaited, waits_with_peer) = {
                let (shown, held) = (changes.borrow_and_update(), &config.editions);
                if !shown.may_wait(now) {
                    return;
                }
                (shown.is_waiting(now, held), shown.awaited(now, held), shown.waits_with(held, peer))
            };
            let has_news = told_held != config.revision.editions || !awaited.is_subset(&told_awaited);
            let is_due = has_news && (was_waiting || is_waiting) || waits_with_peer && now >= ask_at;
            (told_held, was_waiting) = (config.revision.editions.clone(), is_waiting);
            drop(config);
            if is_due {
                told_awaited.extend(awaited);
                self.clone().exchange_with(peer).await;
                ask_at = Instant::now() + ASK_AGAIN_EVERY;
            }
            tokio::select! {
                Ok(()) = self.config.changed() => {}
                _ = changes.changed() => {}
                () = sleep(ASK_AGAIN_EVERY), if is_waiting => {}
            }
        }
    }

    async fn answer(self, mut callers: mpsc::Receiver<(MachineId, Stream)>) {
        // One exchange for each caller, so that none can crowd out the rest.
        let mut exchanges = BTreeMap::<MachineId, tokio::task::JoinHandle<_>>::new();
        while let Some((peer, mut stream)) = callers.recv().await {
            exchanges.retain(|_, exchange| !exchange.is_finished());
            if exchanges.len() < MAX_EXCHANGES {
                let this = self.clone();
                let exchange = tokio::spawn(async move {
                    let theirs = this.open(peer, &mut stream).await?;
                    this.give(&theirs, &mut stream).await?;
                    this.take(peer, &theirs, &mut stream).await
                });
                exchanges.insert(peer, exchange).inspect(|earlier| earlier.abort());
            }
        }
    }

    /// A call has been refused for want of each of these machines' editions.
    async fn fetch(self, mut ahead: mpsc::Receiver<MachineId>) {
        let mut fetches = BTreeMap::<MachineId, tokio::task::JoinHandle<_>>::new();
        while let Some(peer) = ahead.recv().await {
            fetches.retain(|_, fetch| !fetch.is_finished());
            let this = self.clone();
            let fetch = async move {
                this.exchange_with(peer).await;
                sleep(FETCH_SPACING).await
            };
            fetches.entry(peer).or_insert_with(|| tokio::spawn(fetch));
        }
    }

    /// Keeps calling each contact until the two have compared since this node's editions last changed.
    /// `heard` is told whether all did so at the first try.
    async fn call(mut self, heard: oneshot::Sender<bool>) {
        let mut heard = Some(heard);
        let (mut told, mut told_of, mut turn) = (BTreeSet::new(), Vec::new(), 0);
        loop {
            let config = self.config.borrow_and_update().clone();
            if told_of != config.revision.editions {
                (told, told_of) = (BTreeSet::new(), config.revision.editions.clone());
            }
            let contacts = config.contacts();
            drop(config);
            let calls: JoinSet<_> =
                contacts.difference(&told).map(|peer| self.clone().exchange_with(*peer)).collect();
            told.extend(calls.join_all().await.into_iter().flatten());

            let is_done = contacts.is_subset(&told);
            heard.take().map(|heard| heard.send(is_done));
            tokio::select! {
                Ok(()) = self.config.changed() => sleep(PASS_ON_AFTER).await,
                () = sleep(if is_done { COMPARE_EVERY } else { RETRY_EVERY }) => if is_done {
                    turn += 1;
                    contacts.iter().cycle().nth(turn % contacts.len().max(1)).map(|peer| told.remove(peer));
                },
            }
        }
    }

    /// Returns the peer unless it should be called again. A slow exchange goes on after that, and holds up no other peer's.
    async fn exchange_with(self, peer: MachineId) -> Option<MachineId> {
        let line = self.lines.lock().await.entry(peer).or_default().clone();
        let exchange = async move {
            let mut stream = dial_for(CATCH_UP_PROTOCOL, self.current(), peer).await?;
            let theirs = self.open(peer, &mut stream).await?;
            self.take(peer, &theirs, &mut stream).await?;
            self.give(&theirs, &mut stream).await
        };
        let failed = move |error: &_| tracing::debug!("cannot compare with {peer:?}: {}", explain(error));
        let in_turn = async {
            let turn = line.lock_owned().await;
            tokio::spawn(async move { (exchange.await.inspect_err(failed).ok(), drop(turn)).0 }).await.ok()?
        };
        timeout(STALL_LIMIT, in_turn).await.ok()?.map(|()| peer)
    }

    /// Both speak at once, so that neither's news waits behind a large edition.
    async fn open(&self, peer: MachineId, stream: &mut Stream) -> Result<Opening> {
        let (config, asked) = (self.current(), Instant::now());
        let own = self.shown.borrow().opening(asked, &config.editions);
        drop(config);
        send(stream, &own).await?;
        let mut theirs: Opening = receive(stream, MAX_LIST_BYTES).await?;
        let config = self.current();
        // No other machine is asked again, so its word would stand too long.
        if !config.contacts().contains(&peer) {
            theirs.awaits.clear();
        }
        self.shown.send_modify(|shown| shown.note(asked, &config.editions, peer, &theirs));
        Ok(theirs)
    }

    async fn take(&self, peer: MachineId, theirs: &Opening, stream: &mut Stream) -> Result<()> {
        let config = self.current();
        let (by, is_behind) = (format!("node {:?}", config.machine_name(peer)), config.is_behind());
        let settle = || self.shown.send_modify(|shown| shown.settle(peer, &theirs.holds));
        let offered: ArrayVec<Edition, MAX_EDITIONS> = receive(stream, MAX_CONTENT_BYTES).await?;
        let editions = Vec::from_iter(offered.into_iter().filter(|edition| config.editions.is_news(edition)));
        drop(config);

        let mut wanted = BTreeMap::new();
        if is_behind || !editions.is_empty() {
            match self.apply(Update::shared(editions, []), by.clone()).await? {
                Err(Refused::Lacks(files)) => wanted = files,
                Err(Refused::Disk(cause)) => {
                    settle();
                    return Err(cause);
                }
                _ => {}
            }
        }
        send(stream, &wanted).await?;
        let files: BTreeMap<SharedFile, String> =
            receive(stream, if wanted.is_empty() { MAX_LIST_BYTES } else { MAX_CONTENT_BYTES }).await?;
        let taken = match files.is_empty() {
            true => Ok(()),
            false => self.apply(Update::shared(Vec::new(), files), by).await?,
        };
        settle();
        Ok(taken?)
    }

    async fn give(&self, theirs: &Opening, stream: &mut Stream) -> Result<()> {
        self.check_standing(stream)?;
        let in_force = || self.current().editions.in_force.as_ref().map(|edition| edition.id().to_owned());
        let offered = in_force();
        let mut editions: Vec<Edition> = self.current().editions.all().cloned().collect();
        editions.retain(|edition| theirs.holds.iter().all(|id| id != edition.id()));
        editions.truncate(MAX_EDITIONS);
        send(stream, &editions).await?;
        let wanted: BTreeMap<SharedFile, String> = receive(stream, MAX_LIST_BYTES).await?;
        let count = wanted.len();
        self.check_standing(stream)?;
        let files = within(STALL_LIMIT, async { Ok(self.reconfigurer.signed_files(wanted).await) }).await?;
        // A reply would end a starting peer's wait, before it has heard of the edition that replaced them.
        ensure!(files.len() == count || in_force() == offered, "the files were replaced meanwhile");
        send(stream, &files).await
    }

    /// An exchange may outlast the peer's certificate, or its place in the map.
    fn check_standing(&self, stream: &Stream) -> Result<()> {
        let (config, peer) = (self.current(), Identity::of_peer(stream.get_ref().1)?);
        config.admit_node(&peer)?;
        Ok(config.trust.check(&peer)?)
    }

    /// Fails if the disk hangs.
    async fn apply(&self, update: Update, by: String) -> Result<Result<(), Refused>> {
        within(STALL_LIMIT, async { Ok(self.reconfigurer.clone().apply(update, by).await.map(drop)) }).await
    }

    fn current(&self) -> Arc<Loaded> {
        self.config.borrow().clone()
    }
}
