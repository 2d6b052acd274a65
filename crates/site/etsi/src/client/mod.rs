//! A small HTTP/1.1 client over mutual TLS.
//!
//! It runs in the caller's task, writes each request in one piece, holds no buffer while idle, and
//! wipes what it reads. Only dialling has a time limit: wrap a call in `tokio::time::timeout`.

mod dial;
mod pauses;
mod reply;
mod request;
mod site;
mod words;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keybraid_tls::{ClientConfig, Identity, Role, ServerName, Trust, accepts_server, now_unix_s};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::{AlertDescription as Alert, Error as Tls};

use crate::ApiError;
pub use dial::Host;
pub use reply::Reply;
pub use request::Request;
pub use site::Site;

/// A machine that loses power after taking a request sends nothing, even once it is back, until it
/// is sent something.
const PROBE_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("{0:?} is not an address like https://host:port")]
    Address(String),
    /// The network or TLS failed, so the request may or may not have been served.
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the reply is malformed: {0}")]
    Malformed(String),
    /// The server answered with an error.
    #[error(transparent)]
    Api(#[from] ApiError),
}

impl ClientError {
    /// Whether a request that had been sent may have been served all the same.
    pub fn leaves_doubt(&self) -> bool {
        self.is_passing() || matches!(self, Self::Malformed(_))
    }

    /// Whether this is how a server acts that shares no TLS version or cipher suite with us. Some just hang up.
    pub fn suggests_a_tls_mismatch(&self) -> bool {
        let Self::Io(cause) = self else { return false };
        match cause.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(Tls::AlertReceived(alert)) => {
                matches!(
                    alert,
                    Alert::HandshakeFailure | Alert::InsufficientSecurity | Alert::ProtocolVersion
                )
            }
            Some(other) => matches!(other, Tls::PeerIncompatible(_)),
            None => matches!(cause.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset),
        }
    }

    /// Whether this is how a node acts that has no time for a handshake.
    fn is_turned_away(&self) -> bool {
        let Self::Io(cause) = self else { return false };
        cause.get_ref().and_then(|inner| inner.downcast_ref())
            == Some(&Tls::AlertReceived(Alert::InternalError))
    }

    /// Whether the network failed or damaged something, so that a new connection may do better.
    pub fn is_passing(&self) -> bool {
        let Self::Io(cause) = self else { return false };
        match cause.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(Tls::AlertReceived(alert)) => !matches!(
                alert,
                Alert::BadCertificate
                    | Alert::UnsupportedCertificate
                    | Alert::CertificateRevoked
                    | Alert::CertificateExpired
                    | Alert::CertificateUnknown
                    | Alert::CertificateRequired
                    | Alert::UnknownCA
                    | Alert::AccessDenied
                    | Alert::DecryptError
                    | Alert::ProtocolVersion
                    | Alert::HandshakeFailure
            ),
            Some(Tls::InvalidCertificate(_) | Tls::NoCertificatesPresented | Tls::PeerIncompatible(_)) => {
                false
            }
            _ => true,
        }
    }
}

impl From<tokio::time::error::Elapsed> for ClientError {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::Io(io::ErrorKind::TimedOut.into())
    }
}

/// A server, and who we are to it.
#[derive(Clone, Debug)]
pub struct Endpoint {
    authority: Arc<str>,
    /// The URL's path, for a server that has the API under a prefix.
    prefix: Arc<str>,
    host: Host,
    server_name: ServerName<'static>,
    tls: Arc<ClientConfig>,
    /// What `tls` judges the server by, if that is known.
    trust: Option<Arc<(Trust, Role)>>,
    resets: bool,
    reply_limit: usize,
}

impl Endpoint {
    pub fn new(url: &str, tls: Arc<ClientConfig>) -> Result<Self, ClientError> {
        let bad = || ClientError::Address(url.into());
        let uri: http::Uri = url.parse().map_err(|_| bad())?;
        let authority = uri.authority().filter(|_| uri.scheme_str() == Some("https")).ok_or_else(bad)?;
        let port = if authority.as_str() == authority.host() { Some(443) } else { authority.port_u16() };
        let host = Host::new(authority.host(), port.ok_or_else(bad)?);
        // Manuals give a server's URL with any amount of the API's own path.
        let path = format!("{}/", uri.path());
        let prefix = path.split_once("/api/v1/").map_or(&*path, |(prefix, _)| prefix);
        Ok(Self {
            authority: authority.as_str().into(),
            prefix: prefix.trim_end_matches('/').into(),
            server_name: host.name().to_owned().try_into().map_err(|_| bad())?,
            host,
            tls,
            trust: None,
            resets: false,
            reply_limit: reply::MAX_REPLY_BYTES,
        })
    }

    /// Expects this name in the server's certificate, in place of the URL's host.
    pub fn with_server_name(self, name: &str) -> Result<Self, ClientError> {
        let server_name = name.to_owned().try_into().map_err(|_| ClientError::Address(name.into()))?;
        Ok(Self { server_name, ..self })
    }

    /// Names what its TLS settings were made from, so that [`KeepAlive::redirect`] can judge an open connection.
    pub fn with_trust(self, trust: Trust, server: Role) -> Self {
        Self { trust: Some((trust, server).into()), ..self }
    }

    /// Whether a connection that `old` opened is one that this could have opened now.
    fn could_open(&self, old: &Self, connection: &Connection) -> bool {
        let shown =
            |it: &Self| it.tls.client_auth_cert_resolver.resolve(&[], &[]).map(|own| own.cert.clone());
        let tls = connection.stream.get_ref().1;
        (&self.authority, &self.prefix, self.reply_limit) == (&old.authority, &old.prefix, old.reply_limit)
            && shown(self) == shown(old)
            && self
                .trust
                .as_deref()
                .is_some_and(|(trust, role)| accepts_server(trust, *role, &self.server_name, tls))
    }

    /// A reply of more bytes is malformed.
    pub fn with_reply_limit(self, reply_limit: usize) -> Self {
        Self { reply_limit, ..self }
    }

    /// Those that [`connect`](Self::connect) would dial.
    pub async fn addresses(&self) -> std::io::Result<Vec<std::net::SocketAddr>> {
        self.host.addresses().await
    }

    pub async fn connect(&self) -> Result<Connection, ClientError> {
        let tcp = self.host.dial().await?;
        if self.resets {
            SockRef::from(&tcp).set_linger(Some(Duration::ZERO))?;
        }
        tcp.set_nodelay(true)?;
        let probes = TcpKeepalive::new().with_time(PROBE_AFTER).with_interval(PROBE_AFTER);
        SockRef::from(&tcp).set_tcp_keepalive(&probes)?;
        let handshake = TlsConnector::from(self.tls.clone()).connect(self.server_name.clone(), tcp);
        let stream = Box::new(keybraid_tls::handshake(Box::pin(handshake)).await?);
        Ok(Connection {
            stream,
            authority: self.authority.clone(),
            prefix: self.prefix.clone(),
            reply_limit: self.reply_limit,
            reusable: true,
            owes_reply: false,
        })
    }

    /// One request on a connection of its own.
    pub async fn send(&self, request: &Request) -> Result<Reply, ClientError> {
        self.connect().await?.send(request).await
    }
}

impl std::fmt::Display for Endpoint {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "https://{}{}", self.authority, self.prefix)
    }
}

/// One connection. It never retries.
pub struct Connection {
    stream: Box<TlsStream<TcpStream>>,
    authority: Arc<str>,
    prefix: Arc<str>,
    reply_limit: usize,
    reusable: bool,
    /// A whole request has gone, and none of its reply has been read.
    owes_reply: bool,
}

impl Connection {
    /// Any status is an `Ok` here; the reply's own methods turn it into an error.
    pub async fn send(&mut self, request: &Request) -> Result<Reply, ClientError> {
        // After a failed or abandoned call, the next bytes could be that call's reply.
        if !std::mem::take(&mut self.reusable) {
            return Err(io::Error::from(io::ErrorKind::NotConnected).into());
        }
        self.stream.write_all(&request.encode(&self.authority, &self.prefix)).await?;
        self.stream.flush().await?;
        self.owes_reply = true;
        self.read_reply().await
    }

    async fn read_reply(&mut self) -> Result<Reply, ClientError> {
        self.stream.fill_buf().await?;
        self.owes_reply = false;
        let reply = Reply::read_within(&mut self.stream, self.reply_limit).await?;
        self.reusable = reply.keep_alive;
        Ok(reply)
    }

    /// Who the server proved to be.
    pub fn peer(&self) -> Result<Identity, keybraid_tls::Error> {
        Identity::of_peer(self.stream.get_ref().1)
    }

    /// Whether the server has ended it since its last reply, as far as is known without waiting.
    fn has_closed(&mut self) -> bool {
        futures_util::FutureExt::now_or_never(self.stream.fill_buf()).is_some()
    }

    pub fn is_reusable(&self) -> bool {
        self.reusable
    }
}

/// A connection that is opened when needed. If one that was left open turns out to be dead, the
/// request is sent once more on a new one, so the server may see it twice.
pub struct KeepAlive {
    pub endpoint: Endpoint,
    connection: Option<Connection>,
    /// When the server's certificate expires, so that it must be checked again.
    expires_unix_s: Option<i64>,
}

impl KeepAlive {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, connection: None, expires_unix_s: None }
    }

    /// Keeps the open connection if the new endpoint would accept it, since another needs a signature, and the key's
    /// token may be away.
    pub fn redirect(&mut self, endpoint: Endpoint) {
        self.connection.take_if(|open| !endpoint.could_open(&self.endpoint, open));
        self.endpoint = endpoint;
    }

    pub async fn send(&mut self, request: &Request) -> Result<Reply, ClientError> {
        let in_date = self.expires_unix_s.is_none_or(|expiry| now_unix_s() <= expiry);
        if let Some(connection) = self.connection.as_mut().filter(|_| in_date) {
            match connection.send(request).await {
                Err(ClientError::Io(_)) => self.connection = None,
                outcome => return outcome,
            }
        }
        self.connection = None;
        let connection = self.connection.insert(self.endpoint.connect().await?);
        // A device's pinned certificate is accepted whatever its dates.
        let expiry = connection.peer().ok().map(|server| server.not_after_unix_s);
        self.expires_unix_s = expiry.filter(|expiry| now_unix_s() <= *expiry);
        connection.send(request).await
    }
}
