//! Where connections are accepted and shake hands, so that newcomers cannot hold up those who are inside.
//!
//! A handshake costs as much as ten calls. Callers who wait too long hang up and dial again, so a server that
//! let handshakes delay its replies, or did them in order of arrival, could stay saturated for ever. The door has
//! threads of its own, which [slow down](Host::spare_time) when they take cores that are needed inside.
//! Callers take [turns](crate::turns), and one whose turn cannot come in time gets a TLS alert.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use keybraid_tls::ServerConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::{Instant, timeout};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::rustls::{Error as TlsError, InvalidMessage};

use crate::connection::{LINGER, drain};
use crate::turns::{RUSH_AFTER, Turn, Turns};
use crate::{Socket, Strangers, TlsStream};

/// A fatal TLS alert that every version reads, and that blames neither the caller's certificate nor its settings.
const INTERNAL_ERROR: [u8; 7] = [21, 3, 3, 0, 2, 2, 80];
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
    /// A caller has waited long for its turn.
    fn note_rush(&self) {}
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
                    let admission = async {
                        let mut stream = handshake(&turns, stream, address.ip(), &has_begun, &host).await?;
                        stream.get_mut().0.move_to(&inside).map(|()| stream)
                    };
                    host.receive(address, stranger.allow(self.patience, admission).await.flatten());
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

/// Until its turn a caller's hello stays with the kernel, since reading it costs a quarter of the handshake.
async fn handshake(
    turns: &Turns,
    stream: TcpStream,
    from: IpAddr,
    has_begun: &AtomicBool,
    host: &impl Host,
) -> io::Result<TlsStream> {
    stream.readable().await?;
    has_begun.store(true, Ordering::Relaxed);
    let came = Instant::now();
    let turn = turns.take(from).await;
    if came.elapsed() >= RUSH_AFTER {
        host.note_rush();
    }
    let turn = turn.inspect_err(|_| turn_away(&stream))?;
    Box::pin(answer(turns, stream, turn, from, has_begun, host)).await
}

/// Spends no handshake on a caller that has hung up.
async fn answer(
    turns: &Turns,
    stream: TcpStream,
    turn: Turn,
    from: IpAddr,
    has_begun: &AtomicBool,
    host: &impl Host,
) -> io::Result<TlsStream> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER))?;
    let mut acceptor = LazyConfigAcceptor::new(Default::default(), Socket(stream));
    let (hello, turn) = match poll_fn(|cx| Poll::Ready(Pin::new(&mut acceptor).poll(cx))).await {
        Poll::Ready(hello) => (hello, Some(turn)),
        // Half a hello holds no turn.
        Poll::Pending => {
            drop(turn);
            has_begun.store(false, Ordering::Relaxed);
            ((&mut acceptor).await, None)
        }
    };
    let (cause, stream) = match hello {
        Ok(hello) => {
            has_begun.store(true, Ordering::Relaxed);
            let turn = match turn {
                Some(turn) => turn,
                None => turns.take(from).await.inspect_err(|_| turn_away(&hello.io.0))?,
            };
            if has_left(&hello.io.0) {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            // First come new arrivals, departures and the handshakes that are half done.
            let pass_on = async move {
                tokio::task::yield_now().await;
                if turns.are_awaited() {
                    host.spare_time().await;
                }
                drop(turn);
            };
            match tokio::join!(hello.into_stream(host.tls()).into_fallible(), pass_on) {
                (Ok(stream), ()) => return Ok(stream),
                (Err((cause, stream)), ()) => (cause, Some(stream)),
            }
        }
        Err(cause) => {
            drop(turn);
            (explain(cause), acceptor.take_io())
        }
    };
    if let Some(stream) = stream {
        let _ = timeout(LINGER, drain(stream)).await;
    }
    Err(cause)
}

fn has_left(caller: &TcpStream) -> bool {
    match SockRef::from(caller).peek(&mut [MaybeUninit::uninit()]) {
        Ok(read) => read == 0,
        Err(cause) => cause.kind() != io::ErrorKind::WouldBlock,
    }
}

fn turn_away(caller: &TcpStream) {
    let caller = SockRef::from(caller);
    // Closing with the hello unread would send a reset, which can overtake the alert.
    let _ = caller.recv(&mut [MaybeUninit::uninit(); 4096]);
    let _ = caller.send(&INTERNAL_ERROR);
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
    use tokio_rustls::TlsConnector;
    use tokio_rustls::rustls::AlertDescription;

    use super::*;
    use crate::turns::MANY;

    #[derive(Clone)]
    struct Idle(Arc<ServerConfig>);

    impl Host for Idle {
        fn tls(&self) -> Arc<ServerConfig> {
            self.0.clone()
        }
        fn receive(&self, _: SocketAddr, _: io::Result<TlsStream>) {}
    }

    /// What a caller gets while the only turn is taken for 5 s, and this many others wait too.
    async fn call_among(others: usize) -> io::Result<()> {
        let (ca, turns, from) =
            (keybraid_tls::Authority::create("test").unwrap(), Turns::new(1), [127, 0, 0, 1].into());
        let (trust, role) = (ca.trust().unwrap(), keybraid_tls::Role::Node);
        let own = ca.issue(role, "a", &["127.0.0.1"]).unwrap().credentials().unwrap();
        let listener = TcpListener::bind((from, 0)).await.unwrap();
        let (busy, caller) =
            (turns.take(from).await, TcpStream::connect(listener.local_addr().unwrap()).await);
        for turns in (0..others).map(|_| turns.clone()) {
            tokio::spawn(async move { turns.take(from).await.is_ok() });
        }
        let connector = TlsConnector::from(keybraid_tls::api_client(&own, &trust, role).unwrap());
        let (host, has_begun) =
            (Idle(keybraid_tls::api_server(&own, &trust).unwrap()), AtomicBool::default());
        let (served, called, ()) = tokio::join!(
            handshake(&turns, listener.accept().await.unwrap().0, from, &has_begun, &host),
            connector.connect(from.into(), caller.unwrap()),
            async move {
                for _ in 0..50 {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                drop(busy);
            }
        );
        called.and(served).map(drop)
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_who_waits_long_for_its_turn_is_not_turned_away() {
        call_among(300).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_who_is_turned_away_gets_an_alert() {
        let cause = call_among(MANY).await.unwrap_err().downcast::<TlsError>().unwrap();
        assert_eq!(cause, TlsError::AlertReceived(AlertDescription::InternalError));
    }
}
