//! Connections between agents: a line of JSON for each message, under TLS with the applications' own certificates.
//!
//! A message that finds no room is dropped, since the master repeats itself.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use keybraid_etsi::Host;
use keybraid_tls::{ClientConfig, Identity, Role, ServerConfig, ServerName};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tracing::{debug, warn};
use unicode_normalization::UnicodeNormalization;

use crate::protocol::{Message, Says};

pub const PROTOCOL: &[u8] = b"keybraid-tunnel/1";
/// Messages that wait for one connection.
pub const QUEUE: usize = 4096;
const MAX_LINE_BYTES: u64 = 16 << 10;
const HANDSHAKE: Duration = Duration::from_secs(5);
/// The master speaks every second, so a longer silence means a dead connection.
const SILENCE: Duration = Duration::from_secs(15);
const REDIAL: Duration = Duration::from_millis(250);
/// Past this, the oldest unfinished handshake is dropped.
const MAX_HANDSHAKES: usize = 512;

/// A message, its sender as its certificate spells it, and the way to answer.
pub type Delivery = (Message, Arc<str>, Sender<Message>);
/// The tunnels that one peer may speak of, by name.
pub type Inboxes = HashMap<String, Sender<Delivery>>;

/// The master's side. It keeps one connection to `address`, for ever.
pub async fn dial(
    address: String,
    tls: Arc<ClientConfig>,
    inboxes: Inboxes,
    mut queue: (Sender<Message>, Receiver<Message>),
) {
    let (name, port) = address.rsplit_once(':').expect("the file was checked");
    let host = Host::new(name, port.parse().expect("the file was checked"));
    let mut last_complaint = String::new();
    loop {
        let connect = async {
            let socket = host.dial().await?;
            socket.set_nodelay(true)?;
            let name = ServerName::from(socket.peer_addr()?.ip());
            let stream = TlsConnector::from(tls.clone()).connect(name, socket).await?;
            ensure!(stream.get_ref().1.alpn_protocol() == Some(PROTOCOL), "it is no tunnel agent");
            Ok(stream)
        };
        let Err(cause) = async {
            let stream = timeout(HANDSHAKE, connect).await.context("it does not answer")??;
            while queue.1.try_recv().is_ok() {}
            let peer = Identity::of_peer(stream.get_ref().1)?;
            converse(stream, &peer.name, &inboxes, &mut queue).await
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

/// The slave's side. `peers` has each master's tunnels, under the composed form of its name.
pub async fn answer(listener: TcpListener, tls: Arc<ServerConfig>, peers: HashMap<String, Inboxes>) {
    let (peers, mut handshakes, mut lines) = (Arc::new(peers), JoinSet::new(), JoinSet::new());
    let mut by_age = std::collections::VecDeque::<AbortHandle>::new();
    loop {
        tokio::select! {
            accepted = listener.accept() => {
                let Ok((socket, address)) = accepted.inspect_err(|cause| warn!("cannot accept a caller: {cause}")) else {
                    sleep(REDIAL).await;
                    continue;
                };
                by_age.retain(|handshake| !handshake.is_finished());
                if by_age.len() == MAX_HANDSHAKES {
                    by_age.pop_front().inspect(|oldest| oldest.abort());
                }
                let (acceptor, peers) = (TlsAcceptor::from(tls.clone()), peers.clone());
                by_age.push_back(handshakes.spawn(async move {
                    let greet = async {
                        socket.set_nodelay(true)?;
                        let stream = timeout(HANDSHAKE, acceptor.accept(socket)).await??;
                        let caller = Identity::of_peer(stream.get_ref().1)?;
                        let name = String::from_iter(caller.name.nfc());
                        let Some(inboxes) = peers.get(&name).filter(|_| caller.role == Role::Application) else {
                            bail!("{caller} is the `peer` of no tunnel that waits for a call");
                        };
                        Ok((caller.name, inboxes.clone(), stream))
                    };
                    greet.await.inspect_err(|cause| debug!("refused {address}: {cause:#}")).ok()
                }));
            }
            Some(greeted) = handshakes.join_next() => if let Ok(Some((caller, inboxes, stream))) = greeted {
                lines.spawn(async move {
                    let Err(cause) = converse(stream, &caller, &inboxes, &mut channel(QUEUE)).await;
                    debug!("the line from {caller} has ended: {cause:#}");
                });
            },
            Some(_) = lines.join_next() => {}
        }
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite,
    peer: &str,
    inboxes: &Inboxes,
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
            if let Some(inbox) = inboxes.get(&message.tunnel) {
                let _ = inbox.try_send((message, peer.clone(), outbox.clone()));
            } else if message.says == Says::Ask {
                let says =
                    Says::Refused("it waits for no call from this peer about a tunnel of this name".into());
                let _ = outbox.try_send(Message { says, ..message });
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
