//! Where connections are accepted and shake hands, so that newcomers cannot hold up those who are inside.
//!
//! A handshake costs as much as ten calls. Callers who wait too long hang up and dial again, so a server that
//! let handshakes delay its replies, or did them in order of arrival, could stay saturated for ever. The door has
//! threads of its own, which [slow down](Host::spare_time) when they take cores that are needed inside.
//! Addresses take turns, and in a rush each one's newest caller goes first, who is the least
//! likely to leave before being served. In a lasting [flood](crate::flood), it also pushes out those of its address that
//! have waited too long.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Bound;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keybraid_tls::ServerConfig;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::rustls::{Error as TlsError, InvalidMessage};

use crate::connection::{LINGER, drain};
use crate::flood::Flood;
use crate::{Socket, Strangers, TlsStream, lock};

/// It is a rush once someone has waited this long.
const RUSH_AFTER: Duration = Duration::from_millis(50);
/// Idle connections have no time limit, so the kernel finds those whose far end is gone.
const PROBE_AFTER: Duration = Duration::from_secs(120);

/// Whom a [`Door`] lets callers in for. It is called on the door's threads.
pub trait Host: Clone + Send + Sync + 'static {
    fn tls(&self) -> Arc<ServerConfig>;
    /// How a handshake ended. The stream belongs to the runtime on which the door was opened.
    fn receive(&self, address: SocketAddr, handshake: io::Result<TlsStream>);
    /// Ends when those who are inside can spare the time for another handshake. It is asked only if one is waiting.
    fn spare_time(&self) -> impl Future<Output = ()> + Send {
        async {}
    }
}

#[derive(Clone, Copy)]
pub struct Door {
    /// The most that may be unfinished.
    pub handshakes: usize,
    pub patience: Duration,
    /// It has at least as many as the runtime on which it is opened.
    pub threads: usize,
}

impl Door {
    /// Dropping the future ends the handshakes under way.
    pub async fn open(self, listener: TcpListener, host: impl Host) -> Infallible {
        let inside = Handle::current();
        let count = inside.metrics().num_workers().max(self.threads);
        let runtime =
            Builder::new_multi_thread().worker_threads(count).thread_name("handshakes").enable_all().build();
        let threads = Threads(Some(runtime.expect("the system has a thread and a few files to spare")));
        let (listener, turns) = (listener.into_std(), Turns::new(count));
        let accepting = threads.0.as_ref().expect("only drop takes the runtime").spawn(async move {
            let listener =
                listener.and_then(TcpListener::from_std).expect("any runtime can watch a listener");
            let mut strangers = Strangers::new(listener, self.handshakes);
            loop {
                let (stream, stranger) = strangers.accept().await;
                let (turns, host, inside) = (turns.clone(), host.clone(), inside.clone());
                tokio::spawn(async move {
                    let (address, has_begun) = (stranger.address, stranger.has_begun.clone());
                    let handshake = async {
                        stream.set_nodelay(true)?;
                        let probes = socket2::TcpKeepalive::new().with_time(PROBE_AFTER);
                        socket2::SockRef::from(&stream).set_tcp_keepalive(&probes)?;
                        let mut stream = turns
                            .handshake(stream, address.ip(), &has_begun, || host.tls(), host.spare_time())
                            .await?;
                        stream.get_mut().0.move_to(&inside).map(|()| stream)
                    };
                    host.receive(address, stranger.allow(self.patience, handshake).await.flatten());
                });
            }
        });
        accepting.await.expect("the door stays open")
    }
}

struct Threads(Option<Runtime>);

impl Drop for Threads {
    fn drop(&mut self) {
        // A runtime's own drop blocks, which tokio forbids inside another runtime.
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Turns at answering a caller's hello, which is where a handshake begins to cost.
#[derive(Clone)]
struct Turns(Arc<Mutex<Waiting>>);

struct Waiting {
    free: usize,
    /// Each address's callers, oldest first.
    callers: BTreeMap<IpAddr, VecDeque<(Instant, oneshot::Sender<Turn>)>>,
    /// Where the last turn went.
    last: Bound<IpAddr>,
    flood: Flood,
}

impl Waiting {
    fn next(&mut self) -> Option<oneshot::Sender<Turn>> {
        let (&address, _) = self.callers.range((self.last, Bound::Unbounded)).chain(&self.callers).next()?;
        self.last = Bound::Excluded(address);
        let callers = self.callers.get_mut(&address)?;
        let oldest = callers.pop_front_if(|(since, _)| since.elapsed() < RUSH_AFTER);
        let (_, next) = oldest.or_else(|| callers.pop_back())?;
        if callers.is_empty() {
            self.callers.remove(&address);
        }
        if !next.is_closed() {
            self.flood.on_turn();
        }
        Some(next)
    }
}

/// Dropping it gives the next caller a turn.
struct Turn(Option<Turns>);

impl Turns {
    fn new(at_once: usize) -> Self {
        Self(Arc::new(Mutex::new(Waiting {
            free: at_once,
            callers: BTreeMap::new(),
            last: Bound::Unbounded,
            flood: Flood::new(),
        })))
    }

    /// Spends nothing on a caller that has hung up.
    async fn handshake(
        &self,
        stream: TcpStream,
        from: IpAddr,
        has_begun: &AtomicBool,
        tls: impl FnOnce() -> Arc<ServerConfig>,
        spare_time: impl Future<Output = ()>,
    ) -> io::Result<TlsStream> {
        let mut acceptor = LazyConfigAcceptor::new(Default::default(), Socket(stream));
        let (cause, stream) = match (&mut acceptor).await {
            Ok(hello) => {
                has_begun.store(true, Ordering::Relaxed);
                let mut next = [0];
                let turn = tokio::select! {
                    biased;
                    Ok(0) | Err(_) = hello.io.0.peek(&mut next) => return Err(io::ErrorKind::UnexpectedEof.into()),
                    turn = self.take(from) => turn?,
                };
                // First come new arrivals, departures and the handshakes that are half done.
                let pass_on = async move {
                    tokio::task::yield_now().await;
                    if !lock(&self.0).callers.is_empty() {
                        spare_time.await;
                    }
                    drop(turn);
                };
                match tokio::join!(hello.into_stream(tls()).into_fallible(), pass_on) {
                    (Ok(stream), ()) => return Ok(stream),
                    (Err((cause, stream)), ()) => (cause, Some(stream)),
                }
            }
            Err(cause) => (explain(cause), acceptor.take_io()),
        };
        if let Some(stream) = stream {
            let _ = timeout(LINGER, drain(stream)).await;
        }
        Err(cause)
    }

    async fn take(&self, from: IpAddr) -> io::Result<Turn> {
        let (sender, turn) = oneshot::channel();
        {
            let mut waiting = lock(&self.0);
            if let Some(free) = waiting.free.checked_sub(1) {
                waiting.free = free;
                return Ok(Turn(Some(self.clone())));
            }
            let Waiting { callers, flood, .. } = &mut *waiting;
            let callers = callers.entry(from).or_default();
            while callers
                .pop_front_if(|(since, caller)| caller.is_closed() || flood.turns_away(since.elapsed()))
                .is_some()
            {}
            flood.on_arrival(callers.front().map_or(Duration::ZERO, |(since, _)| since.elapsed()));
            callers.push_back((Instant::now(), sender));
        }
        turn.await
            .map_err(|_| io::Error::other("connections keep coming faster than this machine can shake hands"))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        while let Some(turns) = self.0.take() {
            let mut waiting = lock(&turns.0);
            let Some(next) = waiting.next() else {
                return waiting.free += 1;
            };
            drop(waiting);
            self.0 = next.send(Turn(Some(turns))).err().and_then(|mut unwanted| unwanted.0.take());
        }
    }
}

/// Of a caller whose first bytes were no hello.
fn explain(cause: io::Error) -> io::Error {
    match cause.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(TlsError::InvalidMessage(
            InvalidMessage::InvalidContentType | InvalidMessage::UnknownProtocolVersion,
        )) => {
            let words = "it did not begin with TLS. A balancer must send no PROXY header, and a client must use https://";
            io::Error::new(cause.kind(), words)
        }
        _ => cause,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flood::{BURST, EBB, LONGEST_WAIT};

    const HANDSHAKE: Duration = Duration::from_millis(10);

    /// Callers come from this address, each after its gap. Returns how long each waited, and whether for a turn.
    async fn waits(
        turns: &Turns,
        host: u8,
        gaps: impl IntoIterator<Item = Duration>,
    ) -> Vec<(Duration, bool)> {
        let mut callers = Vec::new();
        for gap in gaps {
            tokio::time::sleep(gap).await;
            let (turns, came) = (turns.clone(), Instant::now());
            callers.push(tokio::spawn(async move {
                let turn = turns.take([127, 0, 0, host].into()).await;
                let waited = came.elapsed();
                tokio::time::sleep(HANDSHAKE).await;
                (waited, turn.is_ok())
            }));
        }
        let mut waits = Vec::new();
        for caller in callers {
            waits.push(caller.await.unwrap());
        }
        waits
    }

    #[tokio::test(start_paused = true)]
    async fn a_lasting_flood_is_turned_away_promptly_and_a_burst_from_elsewhere_is_not() {
        let turns = Turns::new(1);
        let (flood, burst) =
            tokio::join!(waits(&turns, 1, [HANDSHAKE / 2; 2000]), waits(&turns, 2, [Duration::ZERO; 250]));
        let (early, late) = flood.split_at(600);
        assert!(early.iter().all(|(waited, _)| *waited <= BURST + 2 * LONGEST_WAIT));
        assert!(late.iter().all(|(waited, _)| *waited <= 2 * LONGEST_WAIT + HANDSHAKE));
        assert!(flood.iter().filter(|(_, had_turn)| *had_turn).count() >= 750);
        assert!(burst.iter().all(|(_, had_turn)| *had_turn));
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_burst_with_a_trickle_behind_it_is_served_in_full_even_after_a_flood() {
        let turns = Turns::new(1);
        waits(&turns, 1, [HANDSHAKE / 2; 1000]).await;
        let gaps = [EBB].into_iter().chain([Duration::ZERO; 400]).chain([2 * HANDSHAKE; 400]);
        assert!(waits(&turns, 1, gaps).await.iter().all(|(_, had_turn)| *had_turn));
    }

    /// Of four callers at these addresses, who wait this long for one thread. The third leaves.
    async fn order_after(wait: Duration, hosts: [u8; 4]) -> Vec<u8> {
        let (turns, order) = (Turns::new(1), Arc::new(Mutex::new(Vec::new())));
        let first = turns.take([127, 0, 0, 1].into()).await;
        let callers = [1, 2, 3, 4].map(|number| {
            let (turns, order) = (turns.clone(), order.clone());
            let from = [127, 0, 0, hosts[usize::from(number) - 1]].into();
            tokio::spawn(async move { turns.take(from).await.iter().for_each(|_| lock(&order).push(number)) })
        });
        tokio::time::sleep(wait).await;
        callers[2].abort();
        drop(first);
        for caller in callers {
            let _ = caller.await;
        }
        assert_eq!(lock(&turns.0).free, 1);
        lock(&order).clone()
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_goes_first_except_in_a_rush() {
        assert_eq!(order_after(RUSH_AFTER / 2, [1; 4]).await, [1, 2, 4]);
        assert_eq!(order_after(RUSH_AFTER * 2, [1; 4]).await, [4, 2, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_rush_from_one_address_does_not_bury_a_caller_from_another() {
        assert_eq!(order_after(RUSH_AFTER * 2, [2, 1, 1, 1]).await, [4, 1, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_who_waits_long_for_its_turn_is_not_turned_away() {
        let (ca, turns, from) =
            (keybraid_tls::Authority::create("test").unwrap(), Turns::new(1), [127, 0, 0, 1].into());
        let (trust, role) = (ca.trust().unwrap(), keybraid_tls::Role::Node);
        let own = ca.issue(role, "a", &["127.0.0.1"]).unwrap().credentials().unwrap();
        let listener = TcpListener::bind((from, 0)).await.unwrap();
        let (busy, caller) =
            (turns.take(from).await, TcpStream::connect(listener.local_addr().unwrap()).await);
        let connector =
            tokio_rustls::TlsConnector::from(keybraid_tls::api_client(&own, &trust, role).unwrap());
        let tls = || keybraid_tls::api_server(&own, &trust).unwrap();
        let has_begun = AtomicBool::default();
        let (served, called, ()) = tokio::join!(
            turns.handshake(listener.accept().await.unwrap().0, from, &has_begun, tls, async {}),
            connector.connect(from.into(), caller.unwrap()),
            async move {
                for _ in 0..50 {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                drop(busy);
            }
        );
        assert!(served.is_ok() && called.is_ok(), "{:?}", served.err());
    }
}
