//! Dials and accepts connections between nodes, and authenticates them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use keybraid_core::NodeId;
use keybraid_tls::{Identity, ServerName, peer_client};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::connection::{self, Drain};
use super::names::Names;
use super::{PeerEvent, PeerEvents};
use crate::config::{Current, Loaded};
use crate::framing::agree_version;
use crate::listener::{Strangers, accept, within};
use crate::logging::{Throttle, explain};

/// The kernel drops a connection whose data goes unacknowledged this long. Left alone it would back
/// off for minutes, and notice late that a peer is back. A paused peer's kernel still acknowledges.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(1);
/// A firewall forgets a connection that is held open in silence, and then drops its next message.
const PROBE_AFTER: Duration = Duration::from_secs(60);
/// Dialling afresh is quicker than the kernel's second try, which comes after a second.
const CONNECT_LIMIT: Duration = Duration::from_millis(800);
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(3);
const MAX_HANDSHAKES: usize = 1024;
/// A refused connection costs almost nothing, and a restarted peer should be reached at once.
const RETRY_UNREACHABLE: Duration = Duration::from_millis(50);
const RETRY_REJECTED: Duration = Duration::from_millis(500);

pub async fn dial(
    peer: NodeId,
    not_before: Option<Instant>,
    drain: Drain,
    names: Names,
    config: Current,
    events: PeerEvents,
) {
    if let Some(time) = not_before.filter(|time| *time > Instant::now()) {
        sleep_until(time).await;
    }
    let config = config.borrow().clone();
    // Boxed, so that an open connection's task does not keep room for a handshake.
    let (error, retry_after) = match connect(&config, &names, peer).await {
        Err(error) => (error, RETRY_UNREACHABLE),
        Ok(socket) => match Box::pin(within(HANDSHAKE_LIMIT, handshake_out(socket, config, peer))).await {
            Ok((stream, _, identity)) => {
                return connection::run(stream, peer, identity, Some(drain), events).await;
            }
            Err(error) => (error, RETRY_REJECTED),
        },
    };
    let _ = events.send(PeerEvent::DialFailed { peer, cause: explain(&error), retry_after }).await;
}

pub async fn accept_peers(listener: TcpListener, config: Current, events: PeerEvents) {
    let (log, handshakes) = (Arc::new(Throttle::default()), Strangers::new(MAX_HANDSHAKES, HANDSHAKE_LIMIT));
    loop {
        let (socket, address) = accept(&listener, &log).await;
        let (config, events, log) = (config.borrow().clone(), events.clone(), log.clone());
        let handshake = Box::pin(handshakes.admit(handshake_in(socket, config)));
        tokio::spawn(async move {
            match handshake.await {
                Ok((stream, peer, identity)) => connection::run(stream, peer, identity, None, events).await,
                Err(error) => log.warn(format!("refused a peer at {}: {}", address.ip(), explain(&error))),
            }
        });
    }
}

type Established = (TlsStream<TcpStream>, NodeId, Identity);

/// Each of the peer's addresses gets the whole time limit, and DNS takes none of it.
async fn connect(config: &Loaded, names: &Names, peer: NodeId) -> Result<TcpStream> {
    let name = config.dial_address(peer).context("it is retired, or not in the map")?;
    let mut failures = Vec::new();
    for address in names.resolve(name).await? {
        failures.push(match timeout(CONNECT_LIMIT, TcpStream::connect(address)).await {
            Ok(Ok(socket)) => return Ok(socket),
            Ok(Err(cause)) => format!("cannot connect to {address}: {cause}"),
            Err(_) => format!("no answer from {address}"),
        });
    }
    Err(anyhow!(failures.join("; ")))
}

async fn handshake_out(socket: TcpStream, config: Arc<Loaded>, peer: NodeId) -> Result<Established> {
    tune(&socket)?;
    let connector = TlsConnector::from(peer_client(&config.credentials, &config.trust, config.name(peer))?);
    // The certificate is checked against the node's name, so the host's does not matter.
    let host = ServerName::from(socket.peer_addr()?.ip());
    greet(connector.connect(host, socket).await?.into(), &config).await
}

async fn handshake_in(socket: TcpStream, config: Arc<Loaded>) -> Result<Established> {
    tune(&socket)?;
    greet(TlsAcceptor::from(config.peer_tls.clone()).accept(socket).await?.into(), &config).await
}

async fn greet(mut stream: TlsStream<TcpStream>, config: &Loaded) -> Result<Established> {
    let identity = Identity::of_peer(stream.get_ref().1)?;
    let peer = config.admit_node(&identity)?;
    agree_version(&mut stream).await?;
    Ok((stream, peer, identity))
}

fn tune(socket: &TcpStream) -> std::io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_user_timeout(Some(UNACKNOWLEDGED_LIMIT))?;
    socket2::SockRef::from(socket).set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(PROBE_AFTER))?;
    socket.set_nodelay(true)
}
