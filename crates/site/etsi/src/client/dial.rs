//! Opens a TCP connection to a host, whatever its name server or some of its addresses do.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Left alone, the kernel spaces its tries up to a minute apart, and so finds a machine that has come
/// back long after a fresh dial would.
const DIAL_LIMIT: Duration = Duration::from_secs(3);
/// After this much silence the next address is tried too, as in RFC 8305. A name server gets as long to renew its answer.
const TRY_NEXT_AFTER: Duration = Duration::from_millis(250);
/// After an outage thousands of connections dial at once, and a look-up for each would outlast their calls.
const SHARED_FOR: Duration = Duration::from_secs(1);

type Found = Result<Vec<SocketAddr>, Arc<io::Error>>;
type Shared = watch::Sender<LookUps>;
thread_local! {
    /// By process too, since a fork copies no thread that is looking a name up.
    static NAMES: RefCell<BTreeMap<(u32, String, u16), Weak<Shared>>> = RefCell::default();
}

/// One runs at a time, and its answer counts although nobody has waited for it.
#[derive(Debug, Default)]
struct LookUps {
    is_running: bool,
    last: Option<(Instant, Found)>,
}

/// A name or an address, and a port.
#[derive(Clone, Debug)]
pub struct Host {
    name: Arc<str>,
    port: u16,
    look_ups: Arc<Shared>,
}

impl Host {
    /// An IPv6 address may be in brackets.
    pub fn new(name: &str, port: u16) -> Self {
        let name = name.trim_matches(['[', ']']);
        let look_ups = NAMES.with_borrow_mut(|names| {
            let known = names.entry((std::process::id(), name.into(), port)).or_default();
            let look_ups = known.upgrade().unwrap_or_default();
            *known = Arc::downgrade(&look_ups);
            look_ups
        });
        Self { name: name.into(), port, look_ups }
    }

    pub(super) fn name(&self) -> &str {
        &self.name
    }

    pub async fn dial(&self) -> io::Result<TcpStream> {
        self.dial_with(|_| Ok(())).await
    }

    /// Each socket is given to `prepare` before it connects.
    pub async fn dial_with(&self, prepare: Prepare) -> io::Result<TcpStream> {
        first_to_answer(self.addresses().await?, prepare)
            .await
            .unwrap_or_else(|| Err(io::Error::other(format!("DNS gives no address for {}", self.name))))
    }

    pub(super) async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        match self.name.parse::<IpAddr>() {
            Ok(address) => Ok(vec![(address, self.port).into()]),
            Err(_) => look_up(&self.look_ups, (self.name.to_string(), self.port)).await,
        }
    }
}

/// On a thread of its own. A look-up cannot be cancelled, and a runtime would wait for it before ending.
async fn look_up(shared: &Shared, name: impl ToSocketAddrs + Send + 'static) -> io::Result<Vec<SocketAddr>> {
    let (mut known, mut started) = (None, Ok(()));
    shared.send_if_modified(|state| {
        known = state.last.clone().and_then(|(at, found)| Some((at, found.ok()?)));
        if !state.is_running && known.as_ref().is_none_or(|(at, _)| at.elapsed() >= SHARED_FOR) {
            let shared = shared.clone();
            let run = move || {
                let found = name.to_socket_addrs().map(Vec::from_iter).map_err(Arc::new);
                shared.send_replace(LookUps { is_running: false, last: Some((Instant::now(), found)) });
            };
            started = std::thread::Builder::new().spawn(run).map(drop);
            state.is_running = started.is_ok();
        }
        false
    });
    started?;
    let newest = async {
        let mut changes = shared.subscribe();
        let state = changes.wait_for(|state| !state.is_running).await.map_err(io::Error::other)?;
        let (_, found) = state.last.clone().expect("a look-up has ended");
        found.map_err(|cause| io::Error::new(cause.kind(), cause))
    };
    match known {
        Some((_, addresses)) => timeout(TRY_NEXT_AFTER, newest).await.unwrap_or(Ok(addresses)),
        None => newest.await,
    }
}

type Prepare = fn(&TcpSocket) -> io::Result<()>;

/// Or the last failure.
async fn first_to_answer(addresses: Vec<SocketAddr>, prepare: Prepare) -> Option<io::Result<TcpStream>> {
    let (mut untried, mut dials, mut failure) = (addresses.into_iter(), JoinSet::new(), None);
    loop {
        if let Some(address) = untried.next() {
            dials.spawn(async move {
                let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
                prepare(&socket)?;
                timeout(DIAL_LIMIT, socket.connect(address)).await?
            });
        }
        tokio::select! {
            ended = dials.join_next() => match ended.map(|ended| ended?) {
                Some(Err(cause)) => failure = Some(Err(cause)),
                connected => return connected.or(failure),
            },
            () = sleep(TRY_NEXT_AFTER), if untried.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_silent_address_does_not_hold_up_the_next() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        // A listener whose queue is full drops every further dial.
        let (full, sound) = (socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let addresses = [&full, &sound].map(|listener| listener.local_addr().unwrap());
        let _queued = TcpStream::connect(addresses[0]).await.unwrap();
        let dialled = timeout(DIAL_LIMIT * 2 / 3, first_to_answer(addresses.into(), |_| Ok(()))).await;
        assert_eq!(dialled.unwrap().unwrap().unwrap().peer_addr().unwrap(), addresses[1]);
    }

    #[test]
    fn a_silent_name_server_does_not_keep_the_program_from_ending() {
        struct Unanswered(mpsc::Receiver<()>, mpsc::Sender<()>);
        impl ToSocketAddrs for Unanswered {
            type Iter = std::vec::IntoIter<SocketAddr>;
            fn to_socket_addrs(&self) -> io::Result<Self::Iter> {
                let _ = (self.0.recv_timeout(Duration::from_secs(20)), self.1.send(()));
                Err(io::ErrorKind::TimedOut.into())
            }
        }
        let ((_until_the_end, waits), (ends, ended)) = (mpsc::channel(), mpsc::channel());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let shared = Shared::default();
        let unanswered = look_up(&shared, Unanswered(waits, ends));
        runtime.block_on(async { timeout(TRY_NEXT_AFTER, unanswered).await.unwrap_err() });
        drop(runtime);
        assert!(ended.try_recv().is_err(), "the runtime waited for the look-up");
    }
}
