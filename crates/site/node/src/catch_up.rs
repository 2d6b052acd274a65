//! Nodes bring one another's configuration up to date. Two compare editions on a short connection of
//! their own, and each takes what it lacks. Only [`SharedFile`]s travel, and only as an operator signed them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use arrayvec::ArrayVec;
use keybraid_core::MachineId;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use crate::config::{Current, Edition, Loaded, Refused, SharedFile, Update};
use crate::framing::CATCH_UP_PROTOCOL;
use crate::logging::explain;
use crate::peers::{Stream, dial_for, receive, send, within};
use crate::reconfigure::Reconfigurer;
use crate::shown::Shown;

/// A starting node serves nobody until its contacts have answered or failed, or this long has passed.
/// One answer is not enough, since that contact may have been down too. What they have [`Shown`] is waited for longer.
const START_LIMIT: Duration = Duration::from_secs(1);
/// News is passed on after this long, by when the operator has usually told everyone.
const PASS_ON_AFTER: Duration = Duration::from_secs(1);
const RETRY_EVERY: Duration = Duration::from_secs(2);
/// With nothing to tell, a node still compares with one of its contacts this often.
const COMPARE_EVERY: Duration = Duration::from_secs(60);
/// An edition that cannot be taken must not be fetched for every call.
const FETCH_SPACING: Duration = Duration::from_millis(100);
const EXCHANGE_LIMIT: Duration = Duration::from_secs(60);
const MAX_EXCHANGES: usize = 32;
/// A node has one, and one for each side of a race.
const MAX_EDITIONS: usize = 64;
/// For a list of IDs or digests, and for editions or files.
const MAX_LIST_BYTES: u32 = 64 << 10;
const MAX_CONTENT_BYTES: u32 = 64 << 20;

#[derive(Clone)]
pub struct CatchUp {
    pub config: Current,
    pub reconfigurer: Arc<Reconfigurer>,
    pub shown: Arc<Shown>,
}

impl CatchUp {
    /// Returns once the node has heard what it missed while it was down, or has nobody to hear it from.
    pub async fn start(self, callers: mpsc::Receiver<(MachineId, Stream)>, ahead: mpsc::Receiver<MachineId>) {
        let (heard, has_heard) = oneshot::channel();
        tokio::spawn(self.clone().answer(callers));
        tokio::spawn(self.clone().fetch(ahead));
        tokio::spawn(self.call(heard));
        let _ = has_heard.await;
    }

    async fn answer(self, mut callers: mpsc::Receiver<(MachineId, Stream)>) {
        // One exchange for each caller, so that none can crowd out the rest.
        let mut exchanges = BTreeMap::<MachineId, tokio::task::JoinHandle<_>>::new();
        while let Some((peer, mut stream)) = callers.recv().await {
            exchanges.retain(|_, exchange| !exchange.is_finished());
            if exchanges.len() < MAX_EXCHANGES {
                let this = self.clone();
                let exchange = tokio::spawn(within(EXCHANGE_LIMIT, async move {
                    this.give(&mut stream).await?;
                    this.take(peer, &mut stream).await
                }));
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
    async fn call(mut self, heard: oneshot::Sender<()>) {
        let (mut heard, deadline) = (Some(heard), Instant::now() + START_LIMIT);
        let (mut told, mut told_of, mut turn) = (BTreeSet::new(), Vec::new(), 0);
        loop {
            let config = self.config.borrow_and_update().clone();
            if told_of != config.revision.editions {
                (told, told_of) = (BTreeSet::new(), config.revision.editions.clone());
            }
            let contacts = config.contacts();
            drop(config);
            let mut calls: JoinSet<_> =
                contacts.difference(&told).map(|peer| self.clone().exchange_with(*peer)).collect();
            while heard.is_some() {
                match timeout_at(deadline, calls.join_next()).await {
                    Ok(Some(answer)) => told.extend(answer.ok().flatten()),
                    Ok(None) | Err(_) => heard = None,
                }
            }
            told.extend(calls.join_all().await.into_iter().flatten());

            let is_done = contacts.is_subset(&told);
            tokio::select! {
                Ok(()) = self.config.changed() => sleep(PASS_ON_AFTER).await,
                () = sleep(if is_done { COMPARE_EVERY } else { RETRY_EVERY }) => if is_done {
                    turn += 1;
                    contacts.iter().cycle().nth(turn % contacts.len().max(1)).map(|peer| told.remove(peer));
                },
            }
        }
    }

    /// Returns the peer unless it should be called again.
    async fn exchange_with(self, peer: MachineId) -> Option<MachineId> {
        let exchange = async {
            let mut stream = dial_for(CATCH_UP_PROTOCOL, self.current(), peer).await?;
            self.take(peer, &mut stream).await?;
            self.give(&mut stream).await
        };
        let failed = |error: &_| tracing::debug!("cannot compare with {peer:?}: {}", explain(error));
        within(EXCHANGE_LIMIT, exchange).await.inspect_err(failed).ok().map(|()| peer)
    }

    async fn take(&self, peer: MachineId, stream: &mut Stream) -> Result<()> {
        let config = self.current();
        let by = format!("node {:?}", config.machine_name(peer));
        // A node that lacks files claims to have nothing, so that it is offered everything.
        let is_behind = config.is_behind();
        send(stream, if is_behind { &[][..] } else { &config.revision.editions }).await?;
        let shown: ArrayVec<String, MAX_EDITIONS> = receive(stream, MAX_LIST_BYTES).await?;
        self.shown.note(peer, shown.to_vec());
        let offered: ArrayVec<Edition, MAX_EDITIONS> = receive(stream, MAX_CONTENT_BYTES).await?;
        let editions = Vec::from_iter(offered.into_iter().filter(|edition| config.editions.is_news(edition)));
        drop(config);

        let mut wanted = BTreeMap::new();
        if is_behind || !editions.is_empty() {
            match self.reconfigurer.clone().apply(Update::shared(editions, []), by.clone()).await {
                Err(Refused::Lacks(files)) => wanted = files,
                Err(Refused::Disk(cause)) => {
                    self.shown.settle(peer);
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
            false => self.reconfigurer.clone().apply(Update::shared(Vec::new(), files), by).await.map(drop),
        };
        self.shown.settle(peer);
        Ok(taken?)
    }

    async fn give(&self, stream: &mut Stream) -> Result<()> {
        let held: BTreeSet<String> = receive(stream, MAX_LIST_BYTES).await?;
        let mut editions: Vec<Edition> = self.current().editions.all().cloned().collect();
        editions.retain(|edition| !held.contains(edition.id()));
        editions.truncate(MAX_EDITIONS);
        send(stream, &Vec::from_iter(editions.iter().map(Edition::id))).await?;
        send(stream, &editions).await?;
        let wanted = receive(stream, MAX_LIST_BYTES).await?;
        send(stream, &self.reconfigurer.signed_files(wanted).await).await
    }

    fn current(&self) -> Arc<Loaded> {
        self.config.borrow().clone()
    }
}
