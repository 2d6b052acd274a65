//! Connections between agents: a line of JSON for each message, under TLS with the applications' own certificates.
//!
//! A message that finds no room is dropped, since the master repeats itself.

use std::collections::{HashMap, VecDeque};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hyper::http::uri::Authority;
use keybraid_etsi::Host;
use keybraid_tls::{ClientConfig, Identity, Role, ServerConfig, ServerName};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};
use tracing::{debug, warn};
use unicode_normalization::UnicodeNormalization;

use crate::protocol::{Message, Says};

/// Messages that wait for one connection.
pub const QUEUE: usize = 4096;
/// What a master is told if there is no inbox for it.
pub const NOT_AWAITED: &str = "it waits for no call from this peer about a tunnel of this name";
const MAX_LINE_BYTES: u64 = 16 << 10;
const HANDSHAKE: Duration = Duration::from_secs(5);
/// The master speaks every second, so a longer silence means a dead connection.
const SILENCE: Duration = Duration::from_secs(15);
const REDIAL: Duration = Duration::from_millis(250);
const MAX_HANDSHAKES: usize = 512;

/// A message, its sender as its certificate spells it, and the way to answer.
pub type Delivery = (Message, Arc<str>, Sender<Message>);
/// The tunnels that one peer may speak of, by name.
pub type Inboxes = HashMap<String, Sender<Delivery>>;

/// A `HOST:PORT` that could be called.
#[derive(Clone, Debug, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct Address {
    text: Arc<str>,
    host: Host,
}

impl std::str::FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let authority =
            text.parse::<Authority>().ok().filter(|it| !it.host().is_empty() && !text.contains('@'));
        let host =
            authority.and_then(|it| Some(Host::new(it.host(), it.port_u16().filter(|port| *port > 0)?)));
        Ok(Self {
            text: text.into(),
            host: host.context("it must be HOST:PORT, with an IPv6 address in brackets")?,
        })
    }
}

impl TryFrom<String> for Address {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl std::fmt::Display for Address {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.text)
    }
}

impl Address {
    pub async fn connect(&self) -> std::io::Result<TcpStream> {
        let socket = self.host.dial().await?;
        socket.set_nodelay(true)?;
        Ok(socket)
    }

    /// A connection that ends with a reset from its first moment, unless it is told otherwise.
    pub async fn connect_with_zero_linger(&self) -> std::io::Result<TcpStream> {
        self.host.dial_with(TcpSocket::set_zero_linger).await
    }

    /// A connection on which the other end has agreed to the protocol that `tls` names.
    pub async fn call(&self, tls: Arc<ClientConfig>) -> Result<client::TlsStream<TcpStream>> {
        let call = async {
            let socket = self.connect().await?;
            let name = ServerName::from(socket.peer_addr()?.ip());
            let stream = keybraid_tls::handshake(TlsConnector::from(tls).connect(name, socket)).await?;
            ensure!(stream.get_ref().1.alpn_protocol().is_some(), "another kind of program listens there");
            Ok(stream)
        };
        timeout(HANDSHAKE, call).await.context("it does not answer")?
    }
}

/// The master's side. It keeps one connection to `address`, for ever.
pub async fn dial(
    address: Address,
    tls: Arc<ClientConfig>,
    inboxes: Inboxes,
    mut queue: (Sender<Message>, Receiver<Message>),
) {
    let mut last_complaint = String::new();
    loop {
        let Err(cause) = async {
            let stream = address.call(tls.clone()).await?;
            while queue.1.try_recv().is_ok() {}
            let peer = Identity::of_peer(stream.get_ref().1)?;
            converse(stream, &peer.name, |name| inboxes.get(name).cloned(), &mut queue).await
        }
        .await;
        let complaint = format!("{cause:#}");
        if complaint != last_complaint {
            warn!("no line to the agent at {address}: {complaint}");
            last_complaint = complaint;
        }
        sleep(REDIAL).await;
    }
}

/// An application that has shown its certificate.
pub struct Caller {
    /// As its certificate spells it.
    pub name: Arc<str>,
    pub address: SocketAddr,
    pub stream: server::TlsStream<TcpStream>,
}

/// The form of a name in which to compare it.
pub fn composed(name: &str) -> String {
    name.nfc().collect()
}

/// Gives `welcome` each caller, for ever. Past `max_handshakes`, the oldest unfinished one is dropped.
pub async fn greet(
    listener: TcpListener,
    max_handshakes: usize,
    tls: impl Fn() -> Arc<ServerConfig>,
    mut welcome: impl FnMut(Caller),
) {
    let (mut handshakes, mut by_age) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    loop {
        tokio::select! {
            accepted = listener.accept() => {
                let Ok((socket, address)) = accepted.inspect_err(|cause| warn!("cannot accept a caller: {cause}")) else {
                    sleep(REDIAL).await;
                    continue;
                };
                by_age.retain(|handshake| !handshake.is_finished());
                if by_age.len() >= max_handshakes {
                    by_age.pop_front().inspect(|oldest| oldest.abort());
                }
                let acceptor = TlsAcceptor::from(tls());
                by_age.push_back(handshakes.spawn(async move {
                    let greet = async {
                        socket.set_nodelay(true)?;
                        let stream = timeout(HANDSHAKE, keybraid_tls::handshake(acceptor.accept(socket))).await??;
                        let caller = Identity::of_peer(stream.get_ref().1)?;
                        ensure!(caller.role == Role::Application, "{caller} is no application");
                        Ok(Caller { name: caller.name, address, stream })
                    };
                    greet.await.inspect_err(|cause| debug!("refused {address}: {cause:#}")).ok()
                }));
            }
            Some(greeted) = handshakes.join_next() => if let Ok(Some(caller)) = greeted {
                welcome(caller);
            },
        }
    }
}

/// The slave's side. `peers` has each master's tunnels, under the [`composed`] form of its name.
pub async fn answer(listener: TcpListener, tls: Arc<ServerConfig>, peers: HashMap<String, Inboxes>) {
    let mut lines = JoinSet::new();
    let welcome = |caller: Caller| {
        while lines.try_join_next().is_some() {}
        let Some(inboxes) = peers.get(&composed(&caller.name)).cloned() else {
            let Caller { name, address, .. } = caller;
            return debug!("refused {address}: {name:?} is the `peer` of no tunnel that waits for a call");
        };
        lines.spawn(listen_to(caller, move |name| inboxes.get(name).cloned()));
    };
    greet(listener, MAX_HANDSHAKES, || tls.clone(), welcome).await
}

/// The slave's side of one line. Each message goes to the inbox of its tunnel.
pub async fn listen_to(caller: Caller, inbox_of: impl Fn(&str) -> Option<Sender<Delivery>>) {
    let Err(cause) = converse(caller.stream, &caller.name, inbox_of, &mut channel(QUEUE)).await;
    debug!("the line from {} has ended: {cause:#}", caller.name);
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite,
    peer: &str,
    inbox_of: impl Fn(&str) -> Option<Sender<Delivery>>,
    (outbox, queue): &mut (Sender<Message>, Receiver<Message>),
) -> Result<std::convert::Infallible> {
    let (reader, mut writer) = tokio::io::split(stream);
    let read = async {
        let (mut reader, peer) = (BufReader::new(reader), Arc::<str>::from(peer));
        loop {
            let mut line = Vec::new();
            let mut limited = (&mut reader).take(MAX_LINE_BYTES);
            let read =
                timeout(SILENCE, limited.read_until(b'\n', &mut line)).await.context("it has gone silent")?;
            let has_ended = read.as_ref().is_err_and(|cause| cause.kind() == ErrorKind::UnexpectedEof);
            ensure!(!has_ended && read? > 0, "it hung up: it has ended, or has no tunnel with this peer");
            let message: Message = serde_json::from_slice(&line).context("it sent a malformed message")?;
            if let Some(inbox) = inbox_of(&message.tunnel) {
                let _ = inbox.try_send((message, peer.clone(), outbox.clone()));
            } else if message.says == Says::Ask {
                let says = Says::Refused(NOT_AWAITED.into());
                let _ = outbox.try_send(Message { says, file_key: None, ..message });
            }
        }
    };
    let write = async {
        loop {
            let message = queue.recv().await.expect("the outbox is held here");
            writer.write_all((serde_json::to_string(&message)? + "\n").as_bytes()).await?;
            writer.flush().await?;
        }
    };
    tokio::select! {
        ended = read => ended,
        ended = write => ended,
    }
}
