//! Dials and accepts connections between nodes, and authenticates them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use keybraid_config::Loaded;
use keybraid_core::MachineId;
use keybraid_https::{Door, Host, Socket};
use keybraid_store::AuditReader;
use keybraid_store::audit::Caller;
use keybraid_tls::{Identity, ServerConfig, ServerName, peer_client};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::{TlsConnector, TlsStream};

use super::connection;
use super::greeting::Greeter;
use super::names::Names;
use super::outbox::Drain;
use super::stamps::Stamps;
use super::{PeerEvent, PeerEvents};
use crate::descriptors::close_first;
use crate::framing::{PING_PROTOCOL, UPGRADED_PROTOCOL, agree_within, push_frame};
use crate::logging::{Throttle, explain};
use crate::timings::Meter;

/// The kernel drops a connection whose data goes unacknowledged this long. Left alone it would back
/// off for minutes, and notice late that a peer is back. A paused peer's kernel still acknowledges.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(1);
/// A tunnel may drop larger ones without a word. The kernel falls back on this size, but only after that limit.
const SEGMENT_BYTES: u32 = 1024;
/// A firewall forgets a connection that is held open in silence, and then drops its next message.
const PROBE_AFTER: Duration = Duration::from_secs(60);
/// A caller that awaits an answer has nothing unacknowledged, so only a probe shows that the other end has given up.
const PROBE_IN_EXCHANGE: Duration = Duration::from_secs(1);
/// Dialling afresh is quicker than the kernel's second try, which comes after a second.
const CONNECT_LIMIT: Duration = Duration::from_millis(800);
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(3);
/// A refused connection costs almost nothing, and a restarted peer should be reached at once.
const RETRY_UNREACHABLE: Duration = Duration::from_millis(50);
const RETRY_REJECTED: Duration = Duration::from_millis(500);

pub type Stream = TlsStream<Socket>;
/// Takes the connections that are for this protocol, and not for the core's messages.
pub type Callers = (&'static [u8], mpsc::Sender<(MachineId, Stream)>);

pub async fn dial(
    peer: MachineId,
    not_before: Option<Instant>,
    drain: Drain,
    names: Names,
    greeter: Greeter,
    events: PeerEvents,
    meter: Meter,
) {
    if let Some(time) = not_before.filter(|time| *time > Instant::now()) {
        sleep_until(time).await;
    }
    let stamps = Stamps::new(Some(greeter.config.clone()), meter);
    let config = greeter.config.borrow().clone();
    let is_partner = peer.node == config.core.id;
    // Boxed, so that an open connection's task does not keep room for a handshake.
    let (error, retry_after) = match connect(&config, &names, peer).await {
        Err(error) => (error, RETRY_UNREACHABLE),
        Ok(socket) => {
            let opening = Opening { greeter: Some(&greeter), drain: Some(&drain) };
            match Box::pin(within(HANDSHAKE_LIMIT, handshake_out(socket, config, peer, None, opening))).await
            {
                Ok((stream, _, identity)) => {
                    let _copy = is_partner.then(|| close_first(&stream.get_ref().0.0));
                    return connection::run(stream, peer, identity, drain, true, events, stamps).await;
                }
                Err(error) => (error, RETRY_REJECTED),
            }
        }
    };
    let _ = events.send(PeerEvent::DialFailed { peer, cause: explain(&error), retry_after }).await;
}

pub async fn dial_for(protocol: &[u8], config: Arc<Loaded>, peer: MachineId) -> Result<Stream> {
    let socket = connect(&config, &Names::default(), peer).await?;
    let handshake = handshake_out(socket, config, peer, Some(protocol), Opening::default());
    let (stream, ..) = within(HANDSHAKE_LIMIT, handshake).await?;
    ensure!(protocol_of(&stream).is_some(), "it does not speak {}", protocol.escape_ascii());
    Ok(stream)
}

#[derive(PartialEq, Eq)]
pub enum Found {
    /// It runs a release after 0.5.0.
    Upgraded,
    /// It takes a connection, but will not say so.
    Unwilling,
    Nothing,
}

pub async fn probe(config: Arc<Loaded>, peer: MachineId) -> Found {
    let look = async {
        let socket = connect(&config, &Names::default(), peer).await.ok()?;
        let greeted =
            handshake_out(socket, config.clone(), peer, Some(UPGRADED_PROTOCOL), Opening::default()).await;
        Some(greeted.map_or(Found::Unwilling, |_| Found::Upgraded))
    };
    timeout(HANDSHAKE_LIMIT, look).await.ok().flatten().unwrap_or(Found::Nothing)
}

/// Whether that machine can sign a handshake. This one signs nothing, so its own token may be away.
pub async fn can_sign(config: Arc<Loaded>, peer: MachineId) -> bool {
    let ask = async {
        let mut socket = connect(&config, &Names::default(), peer).await?.into_std()?;
        socket.set_nonblocking(false)?;
        socket.set_read_timeout(Some(HANDSHAKE_LIMIT))?;
        let tls = peer_client(&config.credentials, &config.trust, &config.machine_name(peer))?;
        let host = ServerName::from(socket.peer_addr()?.ip());
        Ok(tokio::task::spawn_blocking(move || keybraid_tls::knock(&tls, host, &mut socket)).await??)
    };
    within(HANDSHAKE_LIMIT, ask).await.is_ok()
}

pub async fn within<T>(limit: Duration, exchange: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(limit, exchange).await.ok().with_context(|| format!("it stalled for {limit:?}"))?
}

/// With at most this many `handshakes` unfinished.
pub async fn accept_peers(
    listener: TcpListener,
    handshakes: usize,
    greeter: Greeter,
    events: PeerEvents,
    others: [Callers; 6],
    audit: AuditReader,
    meter: Meter,
) {
    let reception =
        Reception { greeter, events, others, audit, meter, log: Arc::default(), inside: Handle::current() };
    Door { handshakes, patience: HANDSHAKE_LIMIT, threads: 1 }.open(listener, reception).await;
}

#[derive(Clone)]
struct Reception {
    greeter: Greeter,
    events: PeerEvents,
    others: [Callers; 6],
    audit: AuditReader,
    meter: Meter,
    log: Arc<Throttle>,
    inside: Handle,
}

impl Host for Reception {
    fn tls(&self) -> Arc<ServerConfig> {
        let mut tls = self.greeter.config.borrow().peer_tls.clone();
        let names = self.others.iter().map(|(name, _)| *name).chain([PING_PROTOCOL, UPGRADED_PROTOCOL]);
        Arc::make_mut(&mut tls).alpn_protocols.extend(names.map(Vec::from));
        tls
    }

    fn receive(&self, address: SocketAddr, handshake: std::io::Result<keybraid_https::TlsStream>) {
        match handshake {
            Ok(stream) => drop(self.inside.spawn(self.clone().serve(address, stream.into()))),
            Err(cause) => self.refuse(address, &cause.into()),
        }
    }
}

impl Reception {
    async fn serve(self, address: SocketAddr, stream: Stream) {
        let config = self.greeter.config.borrow().clone();
        let opening = Opening { greeter: Some(&self.greeter), drain: None };
        let own_node = config.core.id;
        let greeting = async move {
            tune(&stream.get_ref().0.0)?;
            greet(stream, &config, opening).await
        };
        match Box::pin(within(HANDSHAKE_LIMIT, greeting)).await {
            Ok((stream, ..)) if protocol_of(&stream) == Some(PING_PROTOCOL) => {
                super::ping::answer(stream).await
            }
            Ok((stream, peer, _)) if protocol_of(&stream).is_some() => {
                if let Some((_, callers)) =
                    self.others.iter().find(|(name, _)| protocol_of(&stream) == Some(name))
                {
                    let _ = callers.try_send((peer, stream));
                }
            }
            Ok((stream, peer, identity)) => {
                let drain = Drain::new(peer.node == own_node);
                let _copy = (peer.node == own_node).then(|| close_first(&stream.get_ref().0.0));
                let stamps = Stamps::new(Some(self.greeter.config), self.meter);
                connection::run(stream, peer, identity, drain, false, self.events, stamps).await;
            }
            Err(error) => self.refuse(address, &error),
        }
    }

    fn refuse(&self, address: SocketAddr, error: &anyhow::Error) {
        if !error.downcast_ref().is_some_and(keybraid_https::has_hung_up) {
            let why = explain(error);
            self.audit.refused(Caller::Stranger(address.ip()), format!("as a node: {why}"));
            self.log.warn(format!("refused a peer at {}: {why}", address.ip()));
        }
    }
}

type Established = (Stream, MachineId, Identity);

/// Each of the peer's addresses gets the whole time limit, and DNS takes none of it.
async fn connect(config: &Loaded, names: &Names, peer: MachineId) -> Result<TcpStream> {
    let name = config.dial_address(peer).context("it is retired, or not in the map")?;
    let mut failures = Vec::new();
    for address in names.resolve(name).await? {
        failures.push(match timeout(CONNECT_LIMIT, open(address)).await {
            Ok(Ok(socket)) => return Ok(socket),
            Ok(Err(cause)) => format!("cannot connect to {address}: {cause}"),
            Err(_) => format!("no answer from {address}"),
        });
    }
    Err(anyhow!(failures.join("; ")))
}

/// The first packet announces the size of segments, so it binds both ends.
async fn open(address: SocketAddr) -> std::io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket2::SockRef::from(&socket).set_tcp_mss(SEGMENT_BYTES)?;
    socket.connect(address).await
}

async fn handshake_out(
    socket: TcpStream,
    config: Arc<Loaded>,
    peer: MachineId,
    protocol: Option<&[u8]>,
    opening: Opening<'_>,
) -> Result<Established> {
    tune(&socket)?;
    if protocol.is_some() {
        let probes =
            socket2::TcpKeepalive::new().with_time(PROBE_IN_EXCHANGE).with_interval(PROBE_IN_EXCHANGE);
        socket2::SockRef::from(&socket).set_tcp_keepalive(&probes)?;
    }
    let mut tls = peer_client(&config.credentials, &config.trust, &config.machine_name(peer))?;
    Arc::make_mut(&mut tls).alpn_protocols.extend(protocol.map(Vec::from));
    let connector = TlsConnector::from(tls);
    // The certificate is checked against the node's name, so the host's does not matter.
    let host = ServerName::from(socket.peer_addr()?.ip());
    greet(keybraid_tls::handshake(connector.connect(host, Socket(socket))).await?.into(), &config, opening)
        .await
}

/// What goes with the protocol versions on a connection for the core's messages.
#[derive(Default)]
struct Opening<'a> {
    /// Its greeting goes first, so that no message is heard from a machine whose revocations are unknown.
    greeter: Option<&'a Greeter>,
    drain: Option<&'a Drain>,
}

async fn greet(
    mut stream: Stream,
    config: &Loaded,
    Opening { greeter, drain }: Opening<'_>,
) -> Result<Established> {
    let identity = Identity::of_peer(stream.get_ref().1)?;
    let peer = config.admit_node(&identity)?;
    if protocol_of(&stream).is_none() {
        let first = drain.map(Drain::take_first).unwrap_or_default();
        let mut frames = Vec::new();
        greeter.inspect(|greeter| push_frame(&mut frames, &greeter.greeting()));
        frames.extend(&first);
        let agreed = agree_within(config.formats.protocols(), &mut stream, &frames).await;
        agreed
            .inspect_err(|_| drain.into_iter().for_each(|drain| drain.put_back(first.clone())))
            .with_context(|| format!("greeting {:?}", config.machine_name(peer)))?;
    }
    Ok((stream, peer, identity))
}

/// `None` if it is for the core's messages.
fn protocol_of(stream: &Stream) -> Option<&[u8]> {
    stream.get_ref().1.alpn_protocol()
}

fn tune(socket: &TcpStream) -> std::io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_user_timeout(Some(UNACKNOWLEDGED_LIMIT))?;
    socket2::SockRef::from(socket).set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(PROBE_AFTER))?;
    socket.set_nodelay(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn neither_end_sends_a_packet_that_the_narrowest_ipv6_path_would_drop() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialled = open(listener.local_addr().unwrap()).await.unwrap();
        for end in [&dialled, &listener.accept().await.unwrap().0] {
            assert!(socket2::SockRef::from(end).tcp_mss().unwrap() <= 1280 - 80);
        }
    }
}
