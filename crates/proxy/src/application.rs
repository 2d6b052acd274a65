//! An application's connection to its proxy.

use std::io::{self, ErrorKind, IoSlice};
use std::net::Shutdown;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::Interest;
use tokio::net::TcpStream;

use crate::wire::{Read, limit_backlog, poll_read_with};

/// The proxy's kernel answers the other application's own probes, so it must find a machine that has gone. That takes a minute.
const PROBES: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(20))
    .with_interval(Duration::from_secs(10))
    .with_retries(4);

/// Unless the far application has closed in order, it ends with a reset, even if this process is killed.
pub struct Application {
    pub socket: TcpStream,
    /// It was seen to close its direction before anything failed.
    has_closed: AtomicBool,
}

impl From<TcpStream> for Application {
    fn from(socket: TcpStream) -> Self {
        Self { socket, has_closed: false.into() }
    }
}

/// What one read has brought. None at all is an orderly close.
pub struct Piece {
    pub bytes: usize,
    /// The first of them was sent as TCP's urgent data.
    pub is_urgent: bool,
}

impl Application {
    /// The socket has had a zero linger since before it connected.
    pub fn new(socket: TcpStream) -> io::Result<Self> {
        limit_backlog(&socket)?;
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_tcp_keepalive(&PROBES)?;
        SockRef::from(&socket).set_out_of_band_inline(true)?;
        Ok(socket.into())
    }

    /// It never returns after an orderly close. Linux forgets a closed socket within a minute, and then answers a probe
    /// with a reset, although all that it sent may still wait here.
    pub async fn until_cut_short(&self) -> io::Error {
        // Of what this interest stands for, the socket is registered only for the close.
        let _ = self.socket.ready(Interest::PRIORITY | Interest::ERROR).await;
        let is_sound = self.state().is_ok_and(|state| !state.contains(PollFlags::ERR));
        if self.has_closed.fetch_or(is_sound, Ordering::Relaxed) || is_sound {
            std::future::pending().await
        }
        ErrorKind::ConnectionReset.into()
    }

    /// The kernel ends a read before an urgent byte, so that byte begins the read that passes it.
    pub fn poll_read(&self, cx: &mut Context, room: &mut [u8]) -> Poll<io::Result<Piece>> {
        poll_read_with(&self.socket, cx, |mut socket| {
            let state = self.state()?;
            // What came between the look and the read could begin with one.
            if !state.intersects(PollFlags::IN | PollFlags::ERR | PollFlags::HUP) {
                return Err(ErrorKind::WouldBlock.into());
            }
            let (bytes, has_urgent) = (io::Read::read(&mut socket, room)?, state.contains(PollFlags::PRI));
            let is_urgent = has_urgent && !self.state()?.contains(PollFlags::PRI);
            Ok(Read { value: Piece { bytes, is_urgent }, has_more: has_urgent || bytes == room.len() })
        })
    }

    pub async fn write(&self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        self.socket.async_io(Interest::WRITABLE, || SockRef::from(&self.socket).send_vectored(pieces)).await
    }

    pub async fn write_urgent(&self, byte: u8) -> io::Result<()> {
        self.socket
            .async_io(Interest::WRITABLE, || SockRef::from(&self.socket).send_out_of_band(&[byte]))
            .await
            .map(drop)
    }

    /// Closes this direction in order, once every byte has left. Linux gives up a closed socket's within minutes.
    pub async fn finish(&self) -> io::Result<()> {
        self.shut_down()
            .await
            .or_else(|cause| self.has_closed.load(Ordering::Relaxed).then_some(()).ok_or(cause))
    }

    async fn shut_down(&self) -> io::Result<()> {
        let socket = SockRef::from(&self.socket);
        socket.set_tcp_notsent_lowat(1)?;
        let has_sent_all = || match self.state()?.contains(PollFlags::OUT) {
            true => Ok(()),
            false => Err(ErrorKind::WouldBlock.into()),
        };
        self.socket.async_io(Interest::WRITABLE, has_sent_all).await?;
        // From here on a close is the truth, and a reset could drop bytes that are still on their way.
        socket.set_linger(None)?;
        socket.shutdown(Shutdown::Write)
    }

    fn state(&self) -> io::Result<PollFlags> {
        let mut sockets = [PollFd::new(&self.socket, PollFlags::IN | PollFlags::PRI | PollFlags::OUT)];
        rustix::io::retry_on_intr(|| poll(&mut sockets, Some(&Timespec::default())))?;
        Ok(sockets[0].revents())
    }
}
