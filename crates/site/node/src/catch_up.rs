//! Runs [`keybraid_config::spread`] on sockets. Two machines compare editions on a short connection of their own, and
//! each takes what it lacks. Only shared files travel, and only as an operator signed them.
//!
//! A machine serves on over its open connections when it can make no new one, as while its key's token is away. So for as
//! long as a dial has not got through, the same exchange runs in a substream of the connection that is open.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::FutureExt;
use futures_util::future::FusedFuture;
use keybraid_config::spread::{Call, Gate, Rounds, Step, Transfer, Word};
use keybraid_config::{Loaded, Piece, PieceText, Refused};
use keybraid_core::MachineId;
use keybraid_tls::Identity;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep_until, timeout};

use crate::current::Current;
use crate::engine::EngineHandle;
use crate::fragments::Fragments;
use crate::framing::CATCH_UP_PROTOCOL;
use crate::logging::explain;
use crate::memory::spawn_blocking;
use crate::peers::{
    STALL_LIMIT, Stream, Substream, dial_for, receive, receive_rest, send, send_rest, within,
};
use crate::reconfigure::{Reconfigurer, lacks_files};

const MAX_EXCHANGES: usize = 32;
const MAX_WORD_BYTES: u32 = 4 << 20;
const MAX_NAME_BYTES: u32 = 128;
/// Most dials have got through by then.
const DIALS_LEAD: Duration = Duration::from_millis(100);

/// Parsing an edition takes several times its size, and goes on even if its exchange has been stopped.
static PARSERS: Semaphore = Semaphore::const_new(1);

#[derive(Clone)]
pub struct CatchUp {
    config: Current,
    reconfigurer: Arc<Reconfigurer>,
    engine: EngineHandle,
    gate: watch::Sender<Gate>,
    fragments: Arc<Fragments>,
}

trait Bytes: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Bytes for T {}

/// A connection or a substream.
struct Route {
    peer: MachineId,
    identity: Identity,
    stream: Box<dyn Bytes>,
}

impl Route {
    fn of(peer: MachineId, stream: Stream) -> Result<Self> {
        Ok(Self { peer, identity: Identity::of_peer(stream.get_ref().1)?, stream: Box::new(stream) })
    }
}

impl From<Substream> for Route {
    fn from(Substream { peer, identity, bytes }: Substream) -> Self {
        Self { peer, identity, stream: Box::new(bytes) }
    }
}

type Callers = (mpsc::Receiver<(MachineId, Stream)>, mpsc::Receiver<Substream>);

/// A route on which both have said their word.
struct Exchange {
    route: Route,
    /// Its word counts. Any other machine can only show what operators have signed.
    is_contact: bool,
    theirs: Word,
}

impl CatchUp {
    pub fn new(
        config: Current,
        reconfigurer: Arc<Reconfigurer>,
        engine: EngineHandle,
        gate: watch::Sender<Gate>,
    ) -> Self {
        gate.send_modify(|gate| gate.may_have_forgotten = config.borrow().folder.is_read_only());
        Self { config, reconfigurer, engine, gate, fragments: Arc::default() }
    }

    /// Returns once the node has heard what it missed while it was down, has nobody to hear it from, or has waited long.
    /// The [`Gate`] stays shut while any of that may be on its way.
    pub async fn start(self, callers: Callers, differing: mpsc::Receiver<MachineId>) {
        tokio::spawn(self.clone().answer(callers));
        tokio::spawn(self.clone().call(differing));
        let _ = self.gate.subscribe().wait_for(|gate| !gate.shuts_port()).await;
    }

    async fn call(mut self, mut differing: mpsc::Receiver<MachineId>) {
        let mut rounds = Rounds::new(Instant::now());
        let (mut exchanges, (has_opened, mut opened)) = (JoinSet::new(), mpsc::unbounded_channel());
        let mut admissions = self.engine.admission.subscribe();
        loop {
            let admission = *admissions.borrow_and_update();
            let (config, now) = (self.config.borrow_and_update().clone(), Instant::now());
            rounds.review(now, &config.editions, config.contacts(), &self.gate.borrow());
            let mut start_ends = None;
            self.gate.send_modify(|gate| {
                gate.may_have_forgotten &= match config.core.witnesses.is_empty() {
                    true => !config.contacts().is_empty(),
                    false => !admission.has_been_admitted || admission.is_behind,
                };
                start_ends = gate.review(now, &config.editions, rounds.has_compared_with_all())
            });
            if !self.gate.borrow().awaits_any(&config.editions) {
                self.fragments.clear();
            }
            drop(config);
            let (calls, wake_at) = rounds.poll(now);
            for call in calls {
                let (this, has_opened) = (self.clone(), has_opened.clone());
                exchanges.spawn(async move {
                    let once = Once::new();
                    let on_open = || once.call_once(|| _ = has_opened.send(call));
                    let outcome = this.dial(call, &on_open).await;
                    on_open();
                    (call, outcome)
                });
            }
            tokio::select! {
                Ok(()) = self.config.changed() => {}
                Ok(()) = admissions.changed() => {}
                Some(peer) = differing.recv() => rounds.differs(Instant::now(), peer),
                Some(call) = opened.recv() => rounds.opened(call),
                Some(Ok((call, outcome))) = exchanges.join_next() => {
                    let failed = |error: &_| tracing::debug!("cannot compare with {:?}: {}", call.peer, explain(error));
                    rounds.ended(Instant::now(), call, outcome.inspect_err(failed).is_err(), self.is_behind());
                }
                () = sleep_until(start_ends.map_or(wake_at, |ends| ends.min(wake_at)).into()) => {}
            }
        }
    }

    /// `on_open` is called whenever words have passed.
    async fn dial(&self, call: Call, on_open: &(impl Fn() + Sync)) -> Result<()> {
        let config = self.current().without_pins()?;
        let mut dial = pin!(dial_for(CATCH_UP_PROTOCOL, config, call.peer));
        let inside = async {
            let substream = self.engine.substream(call.peer).await.context("no connection is open")?;
            self.exchange(call, substream.into(), on_open).await
        };
        let stream = match timeout(DIALS_LEAD, &mut dial).await {
            Ok(Ok(stream)) => stream,
            Ok(Err(cause)) => return inside.await.map_err(|_| cause),
            // Megabytes go better on a connection of their own, and a transfer goes on where it was stopped.
            Err(_) => {
                let mut inside = Box::pin(inside.fuse());
                tokio::select! {
                    Ok(()) = &mut inside => return Ok(()),
                    dialled = &mut dial => match dialled {
                        Err(cause) if !inside.is_terminated() => return inside.await.map_err(|_| cause),
                        dialled => dialled?,
                    }
                }
            }
        };
        self.exchange(call, Route::of(call.peer, stream)?, on_open).await
    }

    async fn exchange(&self, call: Call, route: Route, on_open: &(impl Fn() + Sync)) -> Result<()> {
        let mut exchange = self.open(route).await?;
        send(&mut exchange.route.stream, &call.is_only_word).await?;
        on_open();
        if !call.is_only_word {
            self.take(&mut exchange).await?;
            self.give(&mut exchange.route).await?;
        }
        Ok(())
    }

    /// Each caller has one exchange of words and one of pieces at most, so that none can crowd out the rest.
    async fn answer(self, (mut dialled, mut substreams): Callers) {
        let (mut openings, mut transfers) = (JoinSet::new(), JoinSet::new());
        let [mut opening, mut transferring]: [BTreeMap<MachineId, AbortHandle>; 2] = Default::default();
        loop {
            let this = self.clone();
            let caller = async {
                tokio::select! {
                    Some((peer, stream)) = dialled.recv() => Some(Route::of(peer, stream)),
                    Some(substream) = substreams.recv() => Some(Ok(substream.into())),
                    else => None,
                }
            };
            let earlier = tokio::select! {
                Some(route) = caller => {
                    let Some(route) = route.ok().filter(|_| openings.len() < MAX_EXCHANGES) else { continue };
                    opening.insert(route.peer, openings.spawn(async move {
                        let mut exchange = this.open(route).await.ok()?;
                        let is_only_word: bool = receive(&mut exchange.route.stream, MAX_NAME_BYTES).await.ok()?;
                        (!is_only_word).then_some(exchange)
                    }))
                }
                Some(opened) = openings.join_next() => {
                    let Some(mut exchange) = opened.ok().flatten().filter(|_| transfers.len() < MAX_EXCHANGES) else {
                        continue;
                    };
                    transferring.insert(exchange.route.peer, transfers.spawn(async move {
                        this.give(&mut exchange.route).await?;
                        this.take(&mut exchange).await
                    }))
                }
                Some(_) = transfers.join_next() => None,
                else => return,
            };
            earlier.inspect(AbortHandle::abort);
        }
    }

    async fn open(&self, mut route: Route) -> Result<Box<Exchange>> {
        let own = self.gate.borrow().word(Instant::now(), &self.current().editions);
        send(&mut route.stream, &own).await?;
        let theirs: Word = receive(&mut route.stream, MAX_WORD_BYTES).await?;
        let (config, mut heard) = (self.current(), None);
        let is_known = config.admit_node(&route.identity).is_ok();
        let contact = config.contacts().take(&route.peer).filter(|_| is_known);
        self.gate
            .send_modify(|gate| heard = Some(gate.hear(Instant::now(), &config.editions, contact, &theirs)));
        drop(config);
        // A first word is heard only once, so nothing may stop this half way.
        let (this, heard) = (self.clone(), heard.expect("set above"));
        let heed = async move {
            this.reconfigurer.expect(heard.heads.clone()).await?;
            this.gate.send_modify(|gate| gate.note(&this.current().editions, &heard));
            anyhow::Ok(())
        };
        tokio::spawn(heed).await??;
        Ok(Box::new(Exchange { route, is_contact: contact.is_some(), theirs }))
    }

    async fn take(&self, exchange: &mut Exchange) -> Result<()> {
        let Exchange { route: Route { peer, stream, .. }, is_contact, theirs } = exchange;
        let (config, theirs) = (self.current(), std::mem::take(theirs));
        let by = format!("node {:?}", config.machine_name(*peer));
        let mut transfer =
            spawn_blocking(move || Transfer::new(&config.editions, &theirs, |head| config.believes(head)))
                .await?;
        loop {
            transfer.begun = self.fragments.name(*peer);
            let step = transfer.next(&mut self.reconfigurer.pieces());
            match step {
                Step::Ask(asked) => {
                    let piece = self.ask(*peer, stream, &asked).await?;
                    transfer.got(&mut self.reconfigurer.pieces(), &asked, piece);
                    self.reconfigurer.spool_pieces().await;
                }
                Step::Offer(offer) => {
                    let (turn, config) = (PARSERS.acquire().await?, self.current());
                    let update =
                        spawn_blocking(move || (offer.into_update(&config.editions), drop(turn))).await?.0?;
                    // Nothing is news, so no turn at the files need be waited for.
                    if update.editions.is_empty() && !lacks_files(&self.current()) {
                        continue;
                    }
                    let ids = Vec::from_iter(update.editions.iter().map(|edition| edition.id().to_owned()));
                    // It fails if the disk hangs.
                    match within(STALL_LIMIT, async {
                        Ok(self.reconfigurer.clone().apply(update, by.clone()).await)
                    })
                    .await?
                    {
                        Err(Refused::Lacks(files)) => {
                            let config = self.current();
                            transfer.lacks(&config.editions, |file, digest| {
                                digest == config.revision.digest(file)
                                    && files.get(&file).is_none_or(|it| it != digest)
                            });
                        }
                        Err(Refused::Disk(cause)) => return Err(cause),
                        _ => {}
                    }
                    self.gate.send_modify(|gate| ids.iter().for_each(|id| gate.judged(id)));
                }
                Step::End => {
                    if *is_contact && self.current().core.witnesses.is_empty() {
                        self.gate.send_if_modified(|gate| std::mem::take(&mut gate.may_have_forgotten));
                    }
                    self.engine.compared(*peer);
                    return send(stream, &None::<String>).await;
                }
            }
        }
    }

    /// Most pieces of a large file are the same from one edition to the next.
    async fn ask(
        &self,
        peer: MachineId,
        stream: &mut Box<dyn Bytes>,
        piece: &Piece,
    ) -> Result<Option<PieceText>> {
        if let own @ Some(_) = self.own_piece(piece.sha256.clone()).await? {
            return Ok(own);
        }
        let mut begun = self.fragments.resume(peer, &piece.sha256);
        let request = match begun.bytes.len() {
            0 => piece.sha256.clone(),
            from => format!("{}+{from}", piece.sha256),
        };
        send(stream, &request).await?;
        // As JSON, each quote takes two bytes.
        let max_bytes = u32::try_from(piece.bytes)?.saturating_mul(2).saturating_add(MAX_NAME_BYTES);
        receive_rest(stream, max_bytes, &mut begun.bytes).await
    }

    /// A request is a piece's name, with `+N` if N bytes of the reply have come before.
    async fn give(&self, Route { identity, stream, .. }: &mut Route) -> Result<()> {
        while let Some(request) = receive::<Option<String>>(stream, MAX_NAME_BYTES).await? {
            // An exchange may outlast the peer's certificate, or its place in the map.
            let config = self.current();
            config.admit_node(identity)?;
            config.trust.check(identity)?;
            drop(config);
            let (name, from) = request.split_once('+').unwrap_or((&request, "0"));
            let text = self.own_piece(name.into()).await?.map(|piece| piece.text);
            send_rest(stream, &text, from.parse()?).await?;
        }
        Ok(())
    }

    async fn own_piece(&self, name: String) -> Result<Option<PieceText>> {
        within(STALL_LIMIT, async { Ok(self.reconfigurer.own_piece(name).await) }).await
    }

    fn is_behind(&self) -> bool {
        let config = self.current();
        config.is_behind() || self.gate.borrow().awaits_any(&config.editions)
    }

    fn current(&self) -> Arc<Loaded> {
        self.config.borrow().clone()
    }
}
