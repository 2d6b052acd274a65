//! Runs [`keybraid_config::spread`] on sockets. Two machines compare editions on a short connection of their own, and
//! each takes what it lacks. Only shared files travel, and only as an operator signed them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use keybraid_config::spread::{Call, Gate, Rounds, Step, Transfer, Word};
use keybraid_config::{Loaded, Piece, PieceText, Refused};
use keybraid_core::MachineId;
use keybraid_tls::Identity;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::{AbortHandle, JoinSet, spawn_blocking};
use tokio::time::sleep_until;

use crate::current::Current;
use crate::engine::EngineHandle;
use crate::fragments::Fragments;
use crate::framing::CATCH_UP_PROTOCOL;
use crate::logging::explain;
use crate::peers::{STALL_LIMIT, Stream, dial_for, receive, receive_rest, send, send_rest, within};
use crate::reconfigure::Reconfigurer;

const MAX_EXCHANGES: usize = 32;
const MAX_WORD_BYTES: u32 = 4 << 20;
const MAX_NAME_BYTES: u32 = 128;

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

fn lacks_files(config: &Loaded) -> bool {
    config.editions.later().next().is_some() || config.check_whole().is_err()
}

/// A connection on which both have said their word.
struct Exchange {
    peer: MachineId,
    /// Its word counts. Any other machine can only show what operators have signed.
    is_contact: bool,
    theirs: Word,
    stream: Stream,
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

    /// Returns once the node has heard what it missed while it was down, or has nobody to hear it from.
    /// The [`Gate`] stays shut while any of that is on its way.
    pub async fn start(
        self,
        callers: mpsc::Receiver<(MachineId, Stream)>,
        differing: mpsc::Receiver<MachineId>,
    ) {
        tokio::spawn(self.clone().answer(callers));
        tokio::spawn(self.clone().call(differing));
        let _ = self.gate.subscribe().wait_for(|gate| !gate.is_starting()).await;
    }

    async fn call(mut self, mut differing: mpsc::Receiver<MachineId>) {
        let mut rounds = Rounds::new(Instant::now());
        let (mut openings, mut transfers) = (JoinSet::new(), JoinSet::new());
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
                let this = self.clone();
                openings.spawn(async move { (call, this.dial(call).await) });
            }
            tokio::select! {
                Ok(()) = self.config.changed() => {}
                Ok(()) = admissions.changed() => {}
                Some(peer) = differing.recv() => rounds.differs(Instant::now(), peer),
                Some(Ok((call, exchange))) = openings.join_next() => {
                    rounds.opened(call);
                    let this = self.clone();
                    transfers.spawn(async move { (call, this.finish(call, exchange).await) });
                }
                Some(Ok((call, outcome))) = transfers.join_next() => {
                    let failed = |error: &_| tracing::debug!("cannot compare with {:?}: {}", call.peer, explain(error));
                    rounds.ended(Instant::now(), call, outcome.inspect_err(failed).is_err(), self.is_behind());
                }
                () = sleep_until(start_ends.map_or(wake_at, |ends| ends.min(wake_at)).into()) => {}
            }
        }
    }

    async fn dial(&self, Call { peer, is_only_word }: Call) -> Result<Box<Exchange>> {
        let stream = dial_for(CATCH_UP_PROTOCOL, self.current().without_pins()?, peer).await?;
        let mut exchange = self.open(peer, stream).await?;
        send(&mut exchange.stream, &is_only_word).await.map(|()| exchange)
    }

    async fn finish(&self, call: Call, exchange: Result<Box<Exchange>>) -> Result<()> {
        let mut exchange = exchange?;
        if !call.is_only_word {
            self.take(&mut exchange).await?;
            self.give(&mut exchange.stream).await?;
        }
        Ok(())
    }

    /// Each caller has one exchange of words and one of pieces at most, so that none can crowd out the rest.
    async fn answer(self, mut callers: mpsc::Receiver<(MachineId, Stream)>) {
        let (mut openings, mut transfers) = (JoinSet::new(), JoinSet::new());
        let [mut opening, mut transferring]: [BTreeMap<MachineId, AbortHandle>; 2] = Default::default();
        loop {
            let this = self.clone();
            let earlier = tokio::select! {
                Some((peer, stream)) = callers.recv() => {
                    if openings.len() >= MAX_EXCHANGES {
                        continue;
                    }
                    opening.insert(peer, openings.spawn(async move {
                        let mut exchange = this.open(peer, stream).await.ok()?;
                        let is_only_word: bool = receive(&mut exchange.stream, MAX_NAME_BYTES).await.ok()?;
                        (!is_only_word).then_some(exchange)
                    }))
                }
                Some(opened) = openings.join_next() => {
                    let Some(mut exchange) = opened.ok().flatten().filter(|_| transfers.len() < MAX_EXCHANGES) else {
                        continue;
                    };
                    transferring.insert(exchange.peer, transfers.spawn(async move {
                        this.give(&mut exchange.stream).await?;
                        this.take(&mut exchange).await
                    }))
                }
                Some(_) = transfers.join_next() => None,
                else => return,
            };
            earlier.inspect(AbortHandle::abort);
        }
    }

    async fn open(&self, peer: MachineId, mut stream: Stream) -> Result<Box<Exchange>> {
        let own = self.gate.borrow().word(Instant::now(), &self.current().editions);
        send(&mut stream, &own).await?;
        let theirs: Word = receive(&mut stream, MAX_WORD_BYTES).await?;
        let (config, mut heard) = (self.current(), None);
        let is_known = config.admit_node(&Identity::of_peer(stream.get_ref().1)?).is_ok();
        let contact = config.contacts().take(&peer).filter(|_| is_known);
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
        Ok(Box::new(Exchange { peer, is_contact: contact.is_some(), theirs, stream }))
    }

    async fn take(&self, Exchange { peer, is_contact, theirs, stream }: &mut Exchange) -> Result<()> {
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
                }
                Step::Offer(offer) => {
                    let (turn, config) = (PARSERS.acquire().await?, self.current());
                    let update =
                        spawn_blocking(move || (offer.into_update(&config.editions), drop(turn))).await?.0?;
                    // It would read the whole directory again, for deltas that have come another way.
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
    async fn ask(&self, peer: MachineId, stream: &mut Stream, piece: &Piece) -> Result<Option<PieceText>> {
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
    async fn give(&self, stream: &mut Stream) -> Result<()> {
        while let Some(request) = receive::<Option<String>>(stream, MAX_NAME_BYTES).await? {
            // An exchange may outlast the peer's certificate, or its place in the map.
            let (config, peer) = (self.current(), Identity::of_peer(stream.get_ref().1)?);
            config.admit_node(&peer)?;
            config.trust.check(&peer)?;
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
