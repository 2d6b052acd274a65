//! Sits between the nodes with their own certificates, as someone who has broken TLS would. It
//! records every packet, and delays, loses or alters those that a fault calls for. What passes between a
//! node's own two machines holds key, and is not recorded.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, MutexGuard};

use anyhow::{Context, Result};
use futures_util::StreamExt;
use keybraid_cluster::{Layout, Operator};
use keybraid_config::NodeSettings;
use keybraid_core::wire::{Body, Envelope, Message, Packet, RelayMessage};
use keybraid_core::{LinkEnds, MachineId, NodeId};
use keybraid_model::Lines;
use keybraid_node::framing::{PULSE_PROTOCOL, agree_version, push_frame, read_frame};
use keybraid_tls::{Credentials, Identity, ServerName, Trust};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::server::Acceptor;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use super::lines::SharedLines;
use crate::journal::{Journal, Stamp};
use crate::workers::{Workers, cores};

const READ_BUFFER_BYTES: usize = 2048;
const CORES_PER_THREAD: usize = 4;
const MAX_THREADS: usize = 4;

/// What is being done to the traffic at the moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Interference {
    /// Each group is cut off from all other nodes.
    pub partitions: Vec<Vec<NodeId>>,
    /// Each is cut off from all other machines.
    pub isolated: Vec<MachineId>,
    pub corrupted: Vec<LinkEnds>,
}

impl Interference {
    fn separates(&self, a: MachineId, b: MachineId) -> bool {
        self.partitions.iter().any(|group| group.contains(&a.node) != group.contains(&b.node))
            || self.isolated.iter().any(|machine| [a, b].contains(machine))
    }
}

/// A packet between two nodes, as it was sent.
#[derive(Serialize, Deserialize)]
pub(crate) struct Recorded {
    pub from: NodeId,
    pub to: NodeId,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// A machine, as the proxy needs it to pose as that one and to reach it.
struct Peer {
    credentials: Credentials,
    listen: SocketAddr,
}

pub(super) struct Bridges {
    shared: Arc<Shared>,
    interference: watch::Sender<Interference>,
    _workers: Vec<Workers>,
}

struct Shared {
    lines: SharedLines,
    peers: HashMap<MachineId, Peer>,
    ids: HashMap<Arc<str>, MachineId>,
    trust: Trust,
    interference: watch::Receiver<Interference>,
    journal: Journal<Recorded>,
    /// A machine that starts shakes hands with every other. On a real network that delays nobody else's packets.
    handshakes: Workers,
}

impl Bridges {
    /// Each port stands for one machine of the operator's directory `dir`.
    pub fn start(ports: BTreeMap<MachineId, std::net::TcpListener>, dir: &Path, seed: u64) -> Result<Self> {
        let (layout, map) = (Layout::new(dir)?, Operator::open(dir)?.map);
        let peer = |machine| {
            let bundle = layout.node(&map.machine_name(machine));
            let listen = NodeSettings::parse(&std::fs::read_to_string(bundle.config())?)?.peer_listen;
            Ok((machine, Peer { credentials: bundle.identity().read()?.credentials()?, listen }))
        };
        let peers: HashMap<_, _> = map.machines().map(peer).collect::<Result<_>>()?;
        let (trust, journal) = (Trust::load([layout.ca()])?, Journal::default());
        let threads = (cores() / CORES_PER_THREAD).clamp(1, MAX_THREADS);
        let workers: Vec<_> = (0..threads).map(|_| Workers::new("proxy", 1)).collect::<Result<_, _>>()?;
        let ids =
            peers.iter().map(|(machine, peer)| (peer.credentials.identity.name.clone(), *machine)).collect();
        let (sender, interference) = watch::channel(Interference::default());
        let (lines, handshakes) = (SharedLines::new(seed), Workers::new("proxy-tls", threads)?);
        let shared = Arc::new(Shared { lines, peers, ids, trust, interference, journal, handshakes });
        for ((machine, listener), workers) in ports.into_iter().zip(workers.iter().cycle()) {
            listener.set_nonblocking(true)?;
            let tls = keybraid_tls::peer_server(&shared.peers[&machine].credentials, &shared.trust)?;
            let accepting = shared.clone().accept(listener, tls, machine);
            workers.spawn(async {
                accepting.await.inspect_err(|error| tracing::error!("the proxy stopped: {error}"))
            });
        }
        Ok(Self { shared, interference: sender, _workers: workers })
    }

    pub fn lines(&self) -> MutexGuard<'_, Lines> {
        self.shared.lines.lock()
    }

    pub fn take_packets(&self) -> Vec<(Stamp, Recorded)> {
        self.shared.journal.take_stamped(Stamp::now())
    }

    pub fn interfere(&self, interference: Interference) {
        self.interference.send_replace(interference);
    }
}

impl Shared {
    async fn accept(
        self: Arc<Self>,
        listener: std::net::TcpListener,
        tls: Arc<ServerConfig>,
        machine: MachineId,
    ) -> Result<()> {
        let listener = TcpListener::from_std(listener)?;
        loop {
            // A connection's error just closes it, which is how its other end learns of a death.
            tokio::spawn(self.clone().bridge(listener.accept().await?.0, tls.clone(), machine));
        }
    }

    async fn bridge(
        self: Arc<Self>,
        near: TcpStream,
        mut tls: Arc<ServerConfig>,
        callee: MachineId,
    ) -> Result<()> {
        let Peer { credentials, listen } = &self.peers[&callee];
        let far = TcpStream::connect(listen).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let hello = Box::pin(LazyConfigAcceptor::new(Acceptor::default(), near)).await?;
        if let Some(asked) = hello.client_hello().alpn() {
            Arc::make_mut(&mut tls).alpn_protocols = asked.map(Vec::from).collect();
        }
        let mut near = self.handshakes.spawn(async { hello.into_stream(tls).await }).await??;
        let dialler = *self.ids.get(&Identity::of_peer(near.get_ref().1)?.name).context("unknown dialler")?;
        self.joined(dialler, callee).await?;
        self.lines.shake_hands(dialler, callee).await;

        let posing = &self.peers[&dialler].credentials;
        let mut tls = keybraid_tls::peer_client(posing, &self.trust, &credentials.identity.name)?;
        let protocol = near.get_ref().1.alpn_protocol().map(Vec::from);
        Arc::make_mut(&mut tls).alpn_protocols.extend(protocol.clone());
        let name = ServerName::from(listen.ip());
        let mut far =
            self.handshakes.spawn(async { TlsConnector::from(tls).connect(name, far).await }).await??;
        if protocol.is_some() {
            // Machines comparing configurations or audit trails, or taking a pulse. Those hold no key.
            let (mut interference, is_pulse) =
                (self.interference.clone(), protocol.as_deref() == Some(PULSE_PROTOCOL));
            return tokio::select! {
                ended = tokio::io::copy_bidirectional(&mut near, &mut far) => Ok(ended.map(drop)?),
                cut = interference.wait_for(|it| is_pulse && it.separates(dialler, callee)) => Ok(cut.map(drop)?),
            };
        }
        agree_version(&mut far, &[]).await?;
        agree_version(&mut near, &[]).await?;

        let ((near_in, near_out), (far_in, far_out)) =
            (tokio::io::split(&mut near), tokio::io::split(&mut far));
        let ended = tokio::select! {
            ended = self.carry(near_in, far_out, dialler, callee) => ended,
            ended = self.carry(far_in, near_out, callee, dialler) => ended,
        };
        // Not even the end of a connection crosses a partition.
        self.joined(dialler, callee).await?;
        ended
    }

    async fn joined(&self, a: MachineId, b: MachineId) -> Result<()> {
        self.interference.clone().wait_for(|interference| !interference.separates(a, b)).await?;
        Ok(())
    }

    async fn carry(
        &self,
        input: impl AsyncRead + Unpin,
        output: impl AsyncWrite + Unpin,
        from: MachineId,
        to: MachineId,
    ) -> Result<()> {
        let input = BufReader::with_capacity(READ_BUFFER_BYTES, input);
        let frames = futures_util::stream::unfold(input, |mut input| async move {
            let bytes = read_frame(&mut input).await.ok()?;
            let frame = self.pass(&bytes, from, to);
            if from.node != to.node && keybraid_node::framing::Stamp::decode(&bytes).is_none() {
                self.journal.push(Recorded { from: from.node, to: to.node, bytes });
            }
            Some((frame, input))
        });
        Ok(self.lines.carry(frames.filter_map(std::future::ready), output, from, to).await?)
    }

    /// The frame to send on, if any.
    fn pass(&self, bytes: &[u8], from: MachineId, to: MachineId) -> Option<Vec<u8>> {
        let interference = self.interference.borrow();
        (!interference.separates(from, to)).then(|| {
            let is_corrupted =
                from.node != to.node && interference.corrupted.contains(&LinkEnds::new(from.node, to.node));
            let (altered, mut frame) = (is_corrupted.then(|| corrupt(bytes)), Vec::new());
            push_frame(&mut frame, altered.flatten().as_deref().unwrap_or(bytes));
            frame
        })
    }
}

/// Flips a bit of each relay frame's ciphertext, and keeps the tag. `None` if there is no frame.
fn corrupt(bytes: &[u8]) -> Option<Vec<u8>> {
    let (mut packet, tag) = Packet::decode(bytes)?;
    let Packet::Sealed(Envelope { body: Body::Stream(segment), .. }) = &mut packet else { return None };
    let mut altered = false;
    for message in &mut segment.messages {
        if let Message::Relay(RelayMessage::Frame(frame)) = message
            && let Some(byte) = frame.ciphertext.last_mut()
        {
            *byte ^= 1;
            altered = true;
        }
    }
    altered.then(|| [&packet.encode(), tag].concat())
}
