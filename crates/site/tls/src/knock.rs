//! Finds out whether a server can sign a handshake, with no signature of our own.

use std::io;
use std::sync::Arc;

use rustls::client::ResolvesClientCert;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ClientConnection, SignatureScheme};

use crate::ServerName;

/// Makes a TLS 1.3 handshake up to where the server has proved its key, and sends nothing more. To the server that is a
/// caller which hung up. It blocks.
pub fn knock(
    tls: &ClientConfig,
    host: ServerName<'static>,
    socket: &mut (impl io::Read + io::Write),
) -> io::Result<()> {
    let mut tls = tls.clone();
    tls.client_auth_cert_resolver = Arc::new(Nameless);
    let mut connection = ClientConnection::new(tls.into(), host).map_err(io::Error::other)?;
    while connection.wants_write() {
        connection.write_tls(socket)?;
    }
    while connection.is_handshaking() {
        if connection.read_tls(socket)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        connection.process_new_packets().map_err(io::Error::other)?;
    }
    Ok(())
}

#[derive(Debug)]
struct Nameless;

impl ResolvesClientCert for Nameless {
    fn resolve(&self, _hints: &[&[u8]], _schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        None
    }

    fn has_certs(&self) -> bool {
        false
    }
}
