//! Accepts connections and serves their requests, within fixed limits.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use keybraid_tls::{Identity, Role, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;

use crate::connection::Connection;
use crate::door::{self, Door, Turns};
use crate::line::Line;
use crate::roster::{Roster, SeatLimits};
use crate::{HttpRequest, Response, TlsStream, lock};

#[derive(Clone, Copy, Debug)]
pub struct ServeLimits {
    /// The request line and headers.
    pub head_bytes: usize,
    pub body_bytes: usize,
    /// An operator may send the directory of a whole network.
    pub operator_body_bytes: usize,
    /// The time allowed for a handshake, for a request once it has begun, and for reading a reply.
    pub patience: Duration,
    /// Past this, the oldest unfinished handshake is dropped, so stalled ones cannot keep others out.
    pub handshakes: usize,
    /// Past this, the caller's oldest connection is closed, so a flood hurts only its sender.
    pub connections_per_identity: usize,
    /// Past this, the caller that has the most connections loses its oldest.
    pub connections: usize,
}

impl Default for ServeLimits {
    fn default() -> Self {
        Self {
            head_bytes: 16 << 10,
            body_bytes: 64 << 10,
            operator_body_bytes: 64 << 20,
            patience: Duration::from_secs(10),
            handshakes: 8192,
            connections_per_identity: 256,
            connections: 16_384,
        }
    }
}

/// Cheap to clone; clones share everything.
#[derive(Clone)]
pub struct Server(Arc<Shared>);

struct Shared {
    limits: ServeLimits,
    tls: Mutex<Arc<ServerConfig>>,
    roster: Roster,
    line: Arc<Line>,
    last_warning: Mutex<Option<Instant>>,
    on_refusal: OnceLock<Box<RefusalHandler>>,
    on_caller: OnceLock<Box<CallerHandler>>,
}

/// How long a refused caller has to read its alert and close.
pub(crate) const LINGER: Duration = Duration::from_secs(1);

type CallerHandler = dyn Fn(&Identity) + Send + Sync;
type RefusalHandler = dyn Fn(IpAddr, &io::Error) + Send + Sync;

impl Server {
    pub fn new(tls: Arc<ServerConfig>, limits: ServeLimits) -> Self {
        let ServeLimits { handshakes, connections_per_identity, connections, .. } = limits;
        let roster = Roster::new(SeatLimits { handshakes, connections_per_identity, connections });
        Self(Arc::new(Shared {
            limits,
            tls: Mutex::new(tls),
            roster,
            line: Line::new().into(),
            last_warning: Mutex::default(),
            on_refusal: OnceLock::new(),
            on_caller: OnceLock::new(),
        }))
    }

    /// Has `handler` told of each caller whose handshake fails. There can be only one.
    pub fn on_refusal(&self, handler: impl Fn(IpAddr, &io::Error) + Send + Sync + 'static) {
        self.0.on_refusal.get_or_init(|| Box::new(handler));
    }

    /// Likewise for each caller whose handshake succeeds.
    pub fn on_caller(&self, handler: impl Fn(&Identity) + Send + Sync + 'static) {
        self.0.on_caller.get_or_init(|| Box::new(handler));
    }

    /// Has requests read no faster than the handler's own queue takes them, so that they wait where their
    /// [`Backlog`](crate::Backlog) shows it. A future from `taken` ends when all that was queued before it has been taken.
    pub fn pace_by<F: Future<Output = ()> + Send + 'static>(
        &self,
        taken: impl Fn() -> F + Send + Sync + 'static,
    ) {
        self.0.line.pace.get_or_init(|| Box::new(move || Box::pin(taken())));
    }

    /// Applies to new connections. Open ones carry on.
    pub fn set_tls(&self, tls: Arc<ServerConfig>) {
        *lock(&self.0.tls) = tls;
    }

    /// Ends the open connections of these callers. The handler must refuse their new ones.
    pub fn close_where(&self, unwanted: impl Fn(&Identity) -> bool) {
        self.0.roster.close_where(unwanted);
    }

    /// How many connections are open and authenticated.
    pub fn connections(&self) -> usize {
        self.0.roster.connections()
    }

    /// Serves for ever, with a task for each connection.
    pub async fn serve<H, F>(self, listener: TcpListener, handler: H) -> Infallible
    where
        H: Fn(Arc<Identity>, HttpRequest) -> F + Clone + Send + Sync + 'static,
        F: Future<Output = Response> + Send + 'static,
    {
        // Open connections need it even once no more are accepted.
        tokio::spawn(self.0.line.clone().run());
        let (door, listener) =
            Door::open(listener).expect("the system has a thread and a few files to spare");
        let (turns, inside) = (door.turns.clone(), Handle::current());
        let accepting = door.handle().spawn(async move {
            loop {
                let stream = self.accept(&listener).await;
                let (server, turns, inside, handler) =
                    (self.clone(), turns.clone(), inside.clone(), handler.clone());
                tokio::spawn(async move {
                    if let Some(admitted) = server.admit(stream, &turns, &inside).await {
                        inside.spawn(server.connection(admitted, handler));
                    }
                });
            }
        });
        accepting.await.expect("the door stays open")
    }

    /// The next connection. Failures, such as running out of files, are logged and waited out.
    async fn accept(&self, listener: &TcpListener) -> TcpStream {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => return stream,
                Err(cause) => {
                    self.warn(format_args!("cannot accept a connection: {cause}"));
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            }
        }
    }

    async fn admit(
        &self,
        stream: TcpStream,
        turns: &Turns,
        inside: &Handle,
    ) -> Option<Box<(TlsStream, Identity)>> {
        let (address, mut seat) = (stream.peer_addr().ok()?, self.0.roster.seat(None));
        let handshake = async {
            stream.set_nodelay(true)?;
            // Idle connections have no time limit, so let the kernel find those whose far end is gone.
            let probes = socket2::TcpKeepalive::new().with_time(Duration::from_secs(120));
            socket2::SockRef::from(&stream).set_tcp_keepalive(&probes)?;
            let mut stream = turns.handshake(stream, || lock(&self.0.tls).clone()).await?;
            door::move_to(inside, &mut stream)?;
            let caller = Identity::of_peer(stream.get_ref().1).map_err(io::Error::other)?;
            Ok(Box::new((stream, caller)))
        };
        let admitted = tokio::select! {
            ended = tokio::time::timeout(self.0.limits.patience, handshake) => ended.unwrap_or_else(|late| Err(late.into())),
            () = seat.lost() => Err(io::Error::other(door::CROWDED)),
        };
        if let Some(cause) = admitted.as_ref().err().filter(|cause| !has_hung_up(cause)) {
            self.0.on_refusal.get().inspect(|handler| handler(address.ip(), cause));
            self.warn(format_args!("no TLS session with {address}: {cause}"));
        }
        admitted.ok()
    }

    /// Serves one connection to its end.
    async fn connection<F: Future<Output = Response>>(
        self,
        // Boxed, or the task would keep room for a second copy.
        admitted: Box<(TlsStream, Identity)>,
        handler: impl Fn(Arc<Identity>, HttpRequest) -> F,
    ) {
        let (stream, caller) = *admitted;
        self.0.on_caller.get().inspect(|handler| handler(&caller));
        let caller = Arc::new(caller);
        let mut seat = self.0.roster.seat(Some(caller.clone()));

        let limits = self.0.limits;
        let body_bytes =
            if caller.role == Role::Operator { limits.operator_body_bytes } else { limits.body_bytes };
        let ticket = self.0.line.requests();
        let mut connection = Connection::new(stream, &ticket, ServeLimits { body_bytes, ..limits });
        let served = connection.serve(|request| handler(caller.clone(), request));
        tokio::select! {
            biased;
            () = seat.lost() => {}
            () = served => {}
        }
    }

    /// At most one a second, so that strangers cannot fill the log.
    fn warn(&self, message: std::fmt::Arguments<'_>) {
        let mut last = lock(&self.0.last_warning);
        if last.is_none_or(|last| last.elapsed() >= Duration::from_secs(1)) {
            *last = Some(Instant::now());
            tracing::warn!("{message}");
        }
    }
}

/// A caller goes on sending until it hears that it is refused. Closing with that unread would reset the
/// connection, and the caller would not get the alert or reply that says why.
pub(crate) async fn drain(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<u64> {
    stream.shutdown().await?;
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
}

/// Whether a handshake ended because the caller left, as a health probe does, and not because it was refused.
pub fn has_hung_up(cause: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, NotConnected, UnexpectedEof};
    matches!(cause.kind(), UnexpectedEof | ConnectionReset | BrokenPipe | NotConnected)
}
