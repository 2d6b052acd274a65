//! A listening socket with a longer queue than tokio's default.

use std::io;
use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpSocket};

/// Every caller may reconnect at once after a restart.
const BACKLOG: u32 = 4096;

/// An error names the address.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    bind().map_err(|cause| io::Error::new(cause.kind(), format!("cannot listen on {address}: {cause}")))
}
