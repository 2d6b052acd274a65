//! The called end. It is the slave of each of its pairs, and connects only to the targets in its own file.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use keybraid_exchange::clock;
use keybraid_exchange::lines::{self, Address, Caller, Delivery, composed};
use keybraid_exchange::protocol::{Millis, SECOND};
use keybraid_tls::ServerConfig;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tracing::{debug, warn};

use crate::account::Account;
use crate::application::Application;
use crate::keeper::{INBOX, Keeper, SessionId};
use crate::metrics::Counts;
use crate::record::{BadRecord, Kind, Side};
use crate::ring::Ring;
use crate::room::{Room, Seat};
use crate::stream::{Fault, Stream};
use crate::{KEYS_PROTOCOL, STREAM_PROTOCOL, wire};

/// For a caller to name its service, and for the target to answer.
const OPENING: Duration = Duration::from_secs(10);
/// Of one peer. Each proxy that runs under its identity has one.
const MAX_SESSIONS: usize = 64;
/// Each session has a line, and one that has died lingers. They take no seat in the room, so they need a limit too.
const MAX_LINES: usize = 2 * MAX_SESSIONS;
/// A peer's further sessions take seats, since each has a line and connections to the node.
const FREE_SESSIONS: usize = 2;
/// Of callers that the file does not list: how many are answered at a time and for how long, and how many names are logged.
const MAX_STRANGERS: usize = 8;
const STRANGERS_TURN: Duration = Duration::from_secs(1);
const MAX_STRANGERS_LOGGED: usize = 256;
/// A session that is silent for this long, and has no connection, is most likely of a proxy that has ended.
const SILENCE: Millis = 30 * SECOND;
/// How often such sessions give back their seats.
const SWEEP: Duration = Duration::from_secs(2);

/// The inbound part of a file.
pub struct Offers {
    pub account: Arc<Account>,
    pub tls: Arc<ServerConfig>,
    /// Each peer's targets by service, under the composed form of its name.
    pub peers: HashMap<String, HashMap<String, Address>>,
}

pub struct Inbound {
    state: Mutex<State>,
    room: Arc<Room>,
    strangers: Arc<Semaphore>,
}

struct State {
    account: Arc<Account>,
    tls: Arc<ServerConfig>,
    peers: HashMap<String, Peer>,
    /// The unlisted callers that have been logged since the last reload.
    logged: HashSet<String>,
}

struct Peer {
    /// A change ends the peer's lines, so that it shows its certificate again.
    account: watch::Sender<Arc<Account>>,
    counts: Arc<Counts>,
    /// Dropping the sender resets the service's connections.
    services: HashMap<String, (Address, watch::Sender<()>)>,
    sessions: HashMap<SessionId, Session>,
    /// The oldest first.
    lines: VecDeque<AbortHandle>,
}

struct Session {
    ring: Arc<Ring>,
    inbox: mpsc::Sender<Delivery>,
    /// Each connection holds a copy.
    users: Arc<()>,
    seats: Option<[Seat; 2]>,
}

impl Session {
    fn is_used(&self) -> bool {
        Arc::strong_count(&self.users) > 1
    }

    fn is_abandoned(&self) -> bool {
        !self.is_used() && clock::now() >= self.ring.heard() + SILENCE
    }
}

impl Inbound {
    pub fn new(offers: Offers, room: Arc<Room>) -> Arc<Self> {
        let (account, tls) = (offers.account.clone(), offers.tls.clone());
        let state = State { account, tls, peers: HashMap::new(), logged: HashSet::new() };
        let strangers = Arc::new(Semaphore::new(MAX_STRANGERS));
        let inbound = Arc::new(Self { state: Mutex::new(state), room, strangers });
        inbound.update(offers);
        inbound
    }

    pub fn update(&self, Offers { account, tls, peers }: Offers) {
        let mut state = self.state.lock().unwrap();
        let mut earlier = std::mem::take(&mut state.peers);
        state.logged.clear();
        if state.account.name() != account.name() {
            earlier.clear();
        }
        if state.account != account {
            (state.account, state.tls) = (account, tls);
            earlier.values().for_each(|peer| drop(peer.account.send_replace(state.account.clone())));
        }
        for (name, targets) in peers {
            let mut peer = earlier.remove(&name).unwrap_or_else(|| Peer {
                account: watch::Sender::new(state.account.clone()),
                counts: Counts::new(&name, state.account.name(), ""),
                services: HashMap::new(),
                sessions: HashMap::new(),
                lines: VecDeque::new(),
            });
            let mut services = std::mem::take(&mut peer.services);
            for (service, target) in targets {
                let grant = services.remove(&service).map(|(_, grant)| grant).unwrap_or_default();
                peer.services.insert(service, (target, grant));
            }
            state.peers.insert(name, peer);
        }
    }

    /// Ends every line and connection.
    pub fn withdraw(&self) {
        self.state.lock().unwrap().peers.clear();
    }

    pub fn counts(&self) -> Vec<Arc<Counts>> {
        self.state.lock().unwrap().peers.values().map(|peer| peer.counts.clone()).collect()
    }

    pub async fn answer(self: Arc<Self>, listener: TcpListener) {
        let tls = || self.state.lock().unwrap().tls.clone();
        let greeting =
            lines::greet(listener, self.room.max_handshakes(), tls, |caller| self.clone().welcome(caller));
        tokio::join!(greeting, self.free_seats());
    }

    async fn free_seats(&self) {
        loop {
            tokio::time::sleep(SWEEP).await;
            for peer in self.state.lock().unwrap().peers.values_mut() {
                peer.sessions.retain(|_, session| session.seats.is_none() || !session.is_abandoned());
            }
        }
    }

    fn with_peer<T>(&self, name: &str, work: impl FnOnce(&mut Peer) -> Option<T>) -> Option<T> {
        self.state.lock().unwrap().peers.get_mut(name).and_then(work)
    }

    fn welcome(self: Arc<Self>, caller: Caller) {
        let (name, address) = (composed(&caller.name), caller.address);
        let Some((counts, mut changes)) =
            self.with_peer(&name, |it| Some((it.counts.clone(), it.account.subscribe())))
        else {
            return self.turn_away(caller, name);
        };
        match caller.stream.get_ref().1.alpn_protocol() {
            Some(KEYS_PROTOCOL) => {
                let (inbound, own_name) = (self.clone(), name.clone());
                let line = tokio::spawn(async move {
                    let inbox_of = |session: &str| {
                        let session = SessionId::from_name(session)?;
                        inbound.with_peer(&own_name, |peer| peer.inbox(&own_name, session, &inbound.room))
                    };
                    tokio::select! {
                        biased;
                        _ = changes.changed() => {}
                        () = lines::listen_to(caller, inbox_of) => {}
                    }
                });
                let pushed_out = self.with_peer(&name, |Peer { lines, .. }| {
                    lines.retain(|line| !line.is_finished());
                    lines.push_back(line.abort_handle());
                    if lines.len() > MAX_LINES { lines.pop_front() } else { None }
                });
                pushed_out.inspect(|oldest| oldest.abort());
            }
            Some(STREAM_PROTOCOL) => {
                let ((socket, tls), room, own_counts) =
                    (caller.stream.into_inner(), self.room.clone(), counts.clone());
                let work = async move |socket| self.serve(socket, tls.into(), &name, &own_counts).await;
                if let Err(cause) = room.run(&counts, socket, work) {
                    counts.refusals.add(1);
                    warn!("{counts}: refused a connection: {cause}");
                }
            }
            _ => debug!("refused {address}: it names no protocol"),
        }
    }

    /// Its line is kept just long enough to tell it so, and its programs are then reset at once.
    fn turn_away(&self, caller: Caller, name: String) {
        let logged = &mut self.state.lock().unwrap().logged;
        if logged.len() < MAX_STRANGERS_LOGGED && logged.insert(name.clone()) {
            warn!("refused {}: no [[inbound]] has the peer {name:?}", caller.address);
        }
        if caller.stream.get_ref().1.alpn_protocol() == Some(KEYS_PROTOCOL)
            && let Ok(turn) = self.strangers.clone().try_acquire_owned()
        {
            tokio::spawn(async move {
                let _ = timeout(STRANGERS_TURN, lines::listen_to(caller, |_| None)).await;
                drop(turn);
            });
        }
    }

    async fn serve(&self, socket: TcpStream, tls: rustls::Connection, peer: &str, counts: &Counts) {
        match timeout(OPENING, Box::pin(self.open(socket, tls, peer)))
            .await
            .context("it took too long")
            .flatten()
        {
            Ok((stream, application, mut grant, _user)) => tokio::select! {
                biased;
                _ = grant.changed() => {}
                () = stream.carry(application, counts) => {}
            },
            Err(cause) => {
                counts.refusals.add(1);
                cause.downcast_ref().inspect(|fault| counts.note_in_opening(fault));
                warn!("{counts}: refused a connection: {cause:#}");
            }
        }
    }

    /// No target is called until a record has shown that the caller has the pair's key, and has this TLS connection.
    async fn open(
        &self,
        socket: TcpStream,
        tls: rustls::Connection,
        peer: &str,
    ) -> Result<(Stream, Application, watch::Receiver<()>, Arc<()>)> {
        let mut wire = wire::split(socket, tls)?;
        while wire.0.unread().len() < size_of::<SessionId>() {
            wire.0.receive().await?;
        }
        let id = wire.0.consume(size_of::<SessionId>());
        let id = SessionId(wire.0.bytes[id].try_into()?);
        let session =
            self.with_peer(peer, |peer| peer.sessions.get(&id).map(|it| (it.ring.clone(), it.users.clone())));
        let (ring, user) = session.context("its session is unknown here, as after a restart")?;
        let mut stream = Stream::new(wire, ring.clone(), Side::Called);
        let service = match stream.receiver.next().await? {
            (Kind::Open, service) => String::from_utf8_lossy(service).into_owned(),
            (other, _) => bail!(Fault::from(BadRecord::OutOfPlace(other))),
        };
        ring.until_in_force().await;
        let offer = self.with_peer(peer, |it| {
            it.services.get(&service).map(|(to, grant)| (to.clone(), grant.subscribe()))
        });
        let (said, cause) = match offer {
            None => (
                "it offers this peer no such service",
                format!("{:?} is not offered to this peer", String::from_iter(service.chars().take(64))),
            ),
            Some((target, grant)) => match target.connect_with_zero_linger().await.and_then(Application::new)
            {
                Ok(application) => {
                    stream.sender.send(Kind::Accept, &[]).await?;
                    return Ok((stream, application, grant, user));
                }
                Err(cause) => {
                    ("it cannot reach the service's target", format!("cannot reach {target}: {cause}"))
                }
            },
        };
        stream.sender.send(Kind::Refuse, said.as_bytes()).await?;
        stream.part().await;
        bail!(cause)
    }
}

impl Peer {
    /// A session begins with the first message that names it.
    fn inbox(&mut self, name: &str, id: SessionId, room: &Arc<Room>) -> Option<mpsc::Sender<Delivery>> {
        if let Some(session) = self.sessions.get(&id) {
            return Some(session.inbox.clone());
        }
        self.sessions.retain(|_, session| !session.is_abandoned());
        let is_free =
            self.sessions.values().filter(|session| session.seats.is_none()).count() < FREE_SESSIONS;
        let seat = || room.seat(&self.counts).ok();
        let mut seats = (!is_free).then(|| Some([seat()?, seat()?])).flatten();
        if self.sessions.len() == MAX_SESSIONS || !is_free && seats.is_none() {
            let unused = self.sessions.iter().filter(|(_, session)| !session.is_used());
            let quietest = *unused.min_by_key(|(_, session)| session.ring.heard())?.0;
            seats = self.sessions.remove(&quietest)?.seats;
        }
        let (ring, (post, inbox), mut changes) =
            (Ring::new(), mpsc::channel(INBOX), self.account.subscribe());
        self.counts.watch(&ring);
        let mut keeper =
            Keeper { session: id, peer: name.into(), ring: ring.clone(), counts: self.counts.clone(), inbox };
        tokio::spawn(async move {
            loop {
                let account = changes.borrow_and_update().clone();
                tokio::select! {
                    biased;
                    changed = changes.changed() => if changed.is_err() { return },
                    () = keeper.run(&account, None) => return,
                }
            }
        });
        self.sessions.insert(id, Session { ring, inbox: post.clone(), users: Arc::default(), seats });
        Some(post)
    }
}
