//! Decides whether a caller has read a reply. That it was written proves nothing: the caller may
//! have given up already, or may close its connection without looking.
//!
//! | After the reply was written, the caller                      | Read?                                          |
//! |--------------------------------------------------------------|------------------------------------------------|
//! | begins another request there, with every byte acknowledged   | Yes                                            |
//! | closes in order, with every byte acknowledged                | Perhaps. A library or proxy may have taken it. |
//! | resets the connection, as closing with bytes unread does     | No evidence                                    |
//! | sends an alert, as when the reply was damaged on its way     | No evidence                                    |
//! | does what it had begun before: another request, or its close | No evidence                                    |
//! | does nothing                                                 | No evidence                                    |
//!
//! A close is timed by the kernel, so that holds however late this process runs.

use std::io::ErrorKind::WouldBlock;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use socket2::SockRef;
use tokio::io::{AsyncBufRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::TlsStream;

/// Told how far a reply got. It is dropped once no more can be learnt.
pub trait Receipt: Send {
    /// Whether [`read`](Self::read) matters to it. Following a reply that far costs system calls.
    fn awaits_reading(&self) -> bool {
        true
    }
    /// All of the reply has gone to the kernel.
    fn written(&mut self);
    /// Follows [`written`](Self::written), on evidence that the caller has read the reply.
    fn read(self: Box<Self>);
    /// Follows [`written`](Self::written), if the caller closed in order instead. That is no evidence of reading.
    fn closed(self: Box<Self>, close: Close);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Close {
    Prompt,
    /// As on a timeout, or when a pool drops an idle connection.
    Late,
}

/// How long a caller may take between two steps of closing its connection.
const CLOSING_STEP: Duration = Duration::from_millis(10);

const JUST_NOW: Duration = Duration::from_millis(15);

/// When the caller last sent each.
struct Heard {
    data: Instant,
    packet: Instant,
}

/// What the caller has done since its request.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Caller {
    Waits,
    SendsMore,
    HasClosed,
}

/// When the caller's last bytes reached this machine, or a little earlier, and what it has done since the
/// request. It is known to have sent that after `since`, and if that was only just now it saves asking the kernel.
pub(crate) fn observe(
    stream: &mut TlsStream,
    cx: &mut Context<'_>,
    since: Option<Instant>,
) -> (Option<Instant>, Caller) {
    let just_now = since.filter(|since| since.elapsed() < JUST_NOW);
    let asked_at = just_now.or_else(|| Some(kernel::heard(&stream.get_ref().0.0)?.data));
    let known = Pin::new(&mut *stream).poll_fill_buf(cx).map(|sent| match sent {
        Ok([]) | Err(_) => Caller::HasClosed,
        Ok(bytes) if is_line_ends(bytes) => Caller::Waits,
        Ok(_) => Caller::SendsMore,
    });
    let caller = match known {
        Poll::Ready(caller) => caller,
        // A busy runtime hears of a socket late. What it has missed may be a goodbye, so assume the worst.
        Poll::Pending if just_now.is_none() && !is_silent(&stream.get_ref().0.0) => Caller::HasClosed,
        Poll::Pending => Caller::Waits,
    };
    (asked_at, caller)
}

/// Whether the caller's machine has acknowledged all that was sent. If not, the caller cannot have read it.
pub(crate) fn has_taken_all(stream: &TlsStream) -> bool {
    kernel::is_all_acknowledged(&stream.get_ref().0.0)
}

fn is_silent(tcp: &TcpStream) -> bool {
    SockRef::from(tcp).peek(&mut [MaybeUninit::uninit()]).is_err_and(|error| error.kind() == WouldBlock)
}

/// Some callers send a stray one after a request. It begins nothing.
pub(crate) fn is_line_ends(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| matches!(byte, b'\r' | b'\n'))
}

/// The caller's close, if it is in order and all that was sent has been taken. It may not return at all.
pub(crate) async fn orderly_close(
    stream: &mut TlsStream,
    due: Instant,
    caller_has_begun: bool,
) -> Option<Close> {
    // A caller that has closed would answer our goodbye with a reset, so it is sent only to one
    // that waits for it. TCP stays open meanwhile, since after two FINs no reset would be sent.
    if !caller_has_begun || timeout(CLOSING_STEP, drain(stream)).await.is_err() {
        stream.get_mut().1.send_close_notify();
        stream.flush().await.ok()?;
        drain(stream).await;
    }
    let has_objected = stream.get_mut().1.process_new_packets().is_err();
    let tcp = &stream.get_ref().0.0;
    if has_objected || !kernel::is_all_acknowledged(tcp) {
        return None;
    }
    let close = if kernel::heard(tcp)?.packet > due { Close::Late } else { Close::Prompt };
    // Shutting down and then closing with bytes unread sends a FIN first, and then the reset.
    sleep(CLOSING_STEP).await;
    let was_reset = tcp.peer_addr().is_err();
    (!was_reset).then_some(close)
}

/// Through TLS for as long as that lasts, so that an alert is noticed.
async fn drain(stream: &mut TlsStream) {
    while let Ok(1..) = stream.read(&mut [0; 64]).await {}
    while let Ok(1..) = stream.get_mut().0.0.read(&mut [0; 64]).await {}
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper offers these requests")]
mod kernel {
    use std::os::fd::AsRawFd;

    use super::*;

    pub fn is_all_acknowledged(tcp: &TcpStream) -> bool {
        let mut unacknowledged: libc::c_int = 0;
        // SAFETY: the socket is open while it is borrowed, and the request writes one `int`.
        let outcome = unsafe { libc::ioctl(tcp.as_raw_fd(), libc::TIOCOUTQ, &raw mut unacknowledged) };
        outcome == 0 && unacknowledged == 0
    }

    pub fn heard(tcp: &TcpStream) -> Option<Heard> {
        let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the socket is open, `tcp_info` holds only integers, and at most `size` bytes are written.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (level, name) = (libc::IPPROTO_TCP, libc::TCP_INFO);
            (libc::getsockopt(tcp.as_raw_fd(), level, name, (&raw mut info).cast(), &mut size) == 0)
                .then_some(info)?
        };
        let ago = |ms: u32| Instant::now().checked_sub(Duration::from_millis(ms.into()));
        Some(Heard { data: ago(info.tcpi_last_data_recv)?, packet: ago(info.tcpi_last_ack_recv)? })
    }
}

#[cfg(not(target_os = "linux"))]
mod kernel {
    use super::*;

    pub fn is_all_acknowledged(_: &TcpStream) -> bool {
        false
    }

    pub fn heard(_: &TcpStream) -> Option<Heard> {
        None
    }
}
