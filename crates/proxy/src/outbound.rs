//! The calling end. It takes applications' connections, and is the master of each of its pairs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use keybraid_exchange::lines::{self, Address, QUEUE};
use keybraid_exchange::protocol::{Millis, SECOND};
use keybraid_exchange::{LEAST_SPARE_S, clock};
use keybraid_tls::ClientConfig;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::account::Account;
use crate::application::Application;
use crate::keeper::{INBOX, Keeper, Master, SessionId};
use crate::metrics::Counts;
use crate::record::{BadRecord, Kind, Side};
use crate::ring::Ring;
use crate::room::Room;
use crate::stream::{Fault, Stream};
use crate::wire;

/// How long a new connection waits for the other proxy, as through its restart. A lack of key does not count.
const PATIENCE: Millis = 15 * SECOND;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// Of one pair at a time. A burst of connections would otherwise push its own handshakes out at the other end.
const MAX_HANDSHAKES: usize = 256;

/// What a reload can change about a pair without ending its connections.
#[derive(Clone)]
pub struct Terms {
    pub account: Arc<Account>,
    pub shielded: bool,
    /// For its line, and for its streams.
    pub tls: [Arc<ClientConfig>; 2],
}

pub struct Pair {
    session: SessionId,
    address: Address,
    ring: Arc<Ring>,
    pub counts: Arc<Counts>,
    terms: watch::Sender<Terms>,
    handshakes: Semaphore,
}

impl Pair {
    /// It gets keys until it is dropped.
    pub fn start(peer: &str, address: Address, terms: Terms) -> Arc<Self> {
        let (session, ring) = (SessionId(rand::random()), Ring::new());
        let counts = Counts::new(terms.account.name(), peer, &address.to_string());
        counts.watch(&ring);
        let ((terms, mut changes), (post, inbox)) = (watch::channel(terms), mpsc::channel(INBOX));
        let mut keeper =
            Keeper { session, peer: peer.into(), ring: ring.clone(), counts: counts.clone(), inbox };
        let called = address.clone();
        tokio::spawn(async move {
            loop {
                let Terms { account, shielded, tls: [tls, _] } = changes.borrow_and_update().clone();
                let queue = mpsc::channel(QUEUE);
                let master = Master { line: queue.0.clone(), shielded };
                tokio::select! {
                    biased;
                    changed = changes.changed() => if changed.is_err() { return },
                    () = lines::dial(called.clone(), tls, [(session.name(), post.clone())].into(), queue) => {}
                    () = keeper.run(&account, Some(master)) => {}
                }
            }
        });
        Arc::new(Self { session, address, ring, counts, terms, handshakes: Semaphore::new(MAX_HANDSHAKES) })
    }

    pub fn update(&self, terms: Terms) {
        let is_same = |old: &Terms| old.account == terms.account && old.shielded == terms.shielded;
        if !is_same(&self.terms.borrow()) {
            self.terms.send_replace(terms);
        }
    }

    /// Nothing of the application's has been read yet, so any failure can be tried again.
    async fn open(&self, service: &str) -> Result<Stream> {
        let (mut deadline, mut pause) = (clock::now() + PATIENCE, FIRST_PAUSE);
        loop {
            ensure!(
                !self.ring.is_refused(),
                "the proxy at {} does not list this peer, or has no room for it",
                self.address
            );
            let cause = if timeout(LONGEST_PAUSE, self.ring.until_in_force()).await.is_err() {
                anyhow!("the proxy at {} is silent", self.address)
            } else {
                match timeout(Duration::from_millis(PATIENCE), self.try_to_open(service)).await {
                    Ok(Ok(answer)) => return answer,
                    Ok(Err(cause)) => cause.context(format!("the proxy at {}", self.address)),
                    Err(_) => anyhow!("the proxy at {} does not answer", self.address),
                }
            };
            if self.may_lack_key() {
                deadline = deadline.max(self.ring.heard() + PATIENCE);
                pause = FIRST_PAUSE;
            }
            if clock::now() >= deadline {
                return Err(cause);
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// Whether either end may have paused. The other's greatest age may be as low as a file can set it.
    fn may_lack_key(&self) -> bool {
        let least_age = self.terms.borrow().account.common.times[0] + Millis::from(LEAST_SPARE_S) * SECOND;
        self.ring.in_force().is_none_or(|entry| entry.age() >= least_age)
    }

    /// The inner error is the other proxy's refusal.
    async fn try_to_open(&self, service: &str) -> Result<Result<Stream>> {
        let (turn, tls) = (self.handshakes.acquire().await?, self.terms.borrow().tls[1].clone());
        let (socket, tls) = Box::pin(self.address.call(tls)).await?.into_inner();
        drop(turn);
        let mut wire = wire::split(socket, tls.into())?;
        wire.1.queue([&self.session.0])?;
        let mut stream = Stream::new(wire, self.ring.clone(), Side::Caller);
        stream.sender.send(Kind::Open, service.as_bytes()).await?;
        let fault = match stream.receiver.next().await {
            Ok((Kind::Accept, _)) => return Ok(Ok(stream)),
            Ok((Kind::Refuse, why)) => {
                return Ok(Err(anyhow!(
                    "the other proxy says: {}",
                    String::from_utf8_lossy(why).escape_debug()
                )));
            }
            Ok((other, _)) => Fault::from(BadRecord::OutOfPlace(other)),
            Err(fault) => fault,
        };
        self.counts.note_in_opening(&fault);
        Err(fault.into())
    }
}

/// Where an address's connections go.
#[derive(Clone)]
pub struct Route {
    pub pair: Arc<Pair>,
    pub service: Arc<str>,
}

impl PartialEq for Route {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.pair, &other.pair) && self.service == other.service
    }
}

/// Takes connections for ever. Each is reset if the route changes, or its sender is dropped.
pub async fn accept(listener: TcpListener, routes: watch::Receiver<Route>, room: Arc<Room>) {
    loop {
        let accepted = listener.accept().await;
        let mut changes = routes.clone();
        let Route { pair, service } = changes.borrow_and_update().clone();
        let counts = pair.counts.clone();
        let Ok((socket, _)) =
            accepted.inspect_err(|cause| warn!("{counts}: cannot accept a connection: {cause}"))
        else {
            sleep(LONGEST_PAUSE).await;
            continue;
        };
        let work = async move |socket| {
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                () = serve(Application::from(socket), &pair, &service) => {}
            }
        };
        if let Err(cause) = Application::new(socket).and_then(|it| room.run(&counts, it.socket, work)) {
            counts.refusals.add(1);
            warn!("{counts}: refused a connection: {cause}");
        }
    }
}

async fn serve(application: Application, pair: &Pair, service: &str) {
    let opened = tokio::select! {
        opened = Box::pin(pair.open(service)) => opened,
        _ = application.until_cut_short() => return,
    };
    match opened {
        Ok(stream) => stream.carry(application, &pair.counts).await,
        Err(cause) => {
            pair.counts.refusals.add(1);
            warn!("{}: cannot reach {service:?}: {cause:#}", pair.counts);
        }
    }
}
