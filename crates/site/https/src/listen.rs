//! A listening socket with a longer queue than tokio's default.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket};

/// Every caller may reconnect at once after a restart.
const BACKLOG: u32 = 4096;

/// An address that is bound, and refuses connections until it is opened.
pub struct Port(TcpSocket);

impl Port {
    /// `[::]` stands for every address that the machine has, whether of IPv4, IPv6 or both. An error
    /// names the address.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let bind = || {
            let (socket, address) = match address {
                SocketAddr::V4(_) => (TcpSocket::new_v4()?, address),
                SocketAddr::V6(_) => match TcpSocket::new_v6() {
                    Err(_) if address.ip().is_unspecified() => {
                        (TcpSocket::new_v4()?, (Ipv4Addr::UNSPECIFIED, address.port()).into())
                    }
                    socket => {
                        let socket = socket?;
                        SockRef::from(&socket).set_only_v6(false)?;
                        (socket, address)
                    }
                },
            };
            socket.set_reuseaddr(true)?;
            socket.bind(address).map(|()| Self(socket))
        };
        bind().map_err(|cause| naming(address, cause))
    }

    /// Its connections end with a reset from their first moment, unless they are told otherwise.
    pub fn with_zero_linger(self) -> io::Result<Self> {
        self.0.set_zero_linger().map(|()| self)
    }

    /// Opens it for a first user, without giving it up.
    pub fn lend(&self) -> io::Result<TcpListener> {
        Self(TcpSocket::from_std_stream(SockRef::from(&self.0).try_clone()?.into())).open()
    }

    /// Refuses connections again. It spoils a port that was not lent.
    pub fn take_back(&self) {
        let _ = SockRef::from(&self.0).shutdown(std::net::Shutdown::Read);
    }

    pub fn open(self) -> io::Result<TcpListener> {
        let address = self.0.local_addr()?;
        self.0.listen(BACKLOG).map_err(|cause| naming(address, cause))
    }
}

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    Port::bind(address)?.open()
}

fn naming(address: SocketAddr, cause: io::Error) -> io::Error {
    io::Error::new(cause.kind(), format!("cannot listen on {address}: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_unspecified_ipv6_address_takes_callers_of_either_family() {
        let listener = listen("[::]:0".parse().unwrap()).unwrap();
        let port = listener.local_addr().unwrap().port();
        let has_ipv6 = std::net::TcpListener::bind("[::1]:0").is_ok();
        for host in ["127.0.0.1"].into_iter().chain(has_ipv6.then_some("::1")) {
            tokio::net::TcpStream::connect((host, port)).await.unwrap();
        }
    }
}
