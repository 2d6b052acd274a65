//! Opens a TCP connection to a host, whatever its name server or some of its addresses do.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Left alone, the kernel spaces its tries up to a minute apart, and so finds a machine that has come
/// back long after a fresh dial would.
const DIAL_LIMIT: Duration = Duration::from_secs(3);
/// After this much silence the next address is tried too, as in RFC 8305.
const TRY_NEXT_AFTER: Duration = Duration::from_millis(250);
static LOOK_UPS: Semaphore = Semaphore::const_new(64);
/// After an outage thousands of connections dial at once, and a look-up for each would outlast their calls.
const SHARED_FOR: Duration = Duration::from_secs(1);
type Found = BTreeMap<(String, u16), (Instant, Vec<SocketAddr>)>;
static FOUND: Mutex<Found> = Mutex::new(BTreeMap::new());

pub(super) async fn dial(host: &str, port: u16) -> io::Result<TcpStream> {
    first_to_answer(addresses(host, port).await?)
        .await
        .unwrap_or_else(|| Err(io::Error::other(format!("DNS gives no address for {host}"))))
}

pub(super) async fn addresses(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = host.parse::<IpAddr>() {
        return Ok(vec![(address, port).into()]);
    }
    let (name, found) = ((host.to_owned(), port), || FOUND.lock().expect("no holder panics"));
    if let Some((_, addresses)) = found().get(&name).filter(|(at, _)| at.elapsed() < SHARED_FOR) {
        return Ok(addresses.clone());
    }
    let addresses = look_up(name.clone()).await?;
    found().insert(name, (Instant::now(), addresses.clone()));
    Ok(addresses)
}

/// On a thread of its own. A look-up cannot be cancelled, and a runtime would wait for it before ending.
async fn look_up(name: impl ToSocketAddrs + Send + 'static) -> io::Result<Vec<SocketAddr>> {
    let (turn, (found, addresses)) =
        (LOOK_UPS.acquire().await.map_err(io::Error::other)?, oneshot::channel());
    std::thread::Builder::new()
        .spawn(move || (found.send(name.to_socket_addrs().map(Vec::from_iter)), drop(turn)))?;
    addresses.await.map_err(io::Error::other)?
}

/// Or the last failure.
async fn first_to_answer(addresses: Vec<SocketAddr>) -> Option<io::Result<TcpStream>> {
    let (mut untried, mut dials, mut failure) = (addresses.into_iter(), JoinSet::new(), None);
    loop {
        if let Some(address) = untried.next() {
            dials.spawn(async move { timeout(DIAL_LIMIT, TcpStream::connect(address)).await? });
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

    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn a_silent_address_does_not_hold_up_the_next() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        // A listener whose queue is full drops every further dial.
        let (full, sound) = (socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let addresses = [&full, &sound].map(|listener| listener.local_addr().unwrap());
        let _queued = TcpStream::connect(addresses[0]).await.unwrap();
        let dialled = timeout(DIAL_LIMIT * 2 / 3, first_to_answer(addresses.into())).await;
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
        runtime
            .block_on(async { timeout(TRY_NEXT_AFTER, look_up(Unanswered(waits, ends))).await.unwrap_err() });
        drop(runtime);
        assert!(ended.try_recv().is_err(), "the runtime waited for the look-up");
    }
}
