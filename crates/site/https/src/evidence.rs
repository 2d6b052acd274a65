//! Decides whether a caller has read a reply. That it was written proves nothing: the caller may
//! have given up already, or may close its connection without looking.
//!
//! | After the reply was written, the caller                       | Read?       |
//! |---------------------------------------------------------------|-------------|
//! | begins another request on that connection                     | Yes         |
//! | closes in order, and its kernel has acknowledged every byte   | Yes         |
//! | resets the connection, as closing with bytes unread does      | No evidence |
//! | does what it had begun before: another request, or its close  | No evidence |
//! | does nothing                                                  | No evidence |

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::TlsStream;

/// Told how far a reply got. It is dropped once no more can be learnt.
pub trait Receipt: Send {
    /// All of the reply has gone to the kernel.
    fn written(&mut self);
    /// Follows [`written`](Self::written), on evidence that the caller has read the reply.
    fn read(self: Box<Self>);
}

/// How long a caller may take between two steps of closing its connection.
const CLOSING_STEP: Duration = Duration::from_millis(10);

/// Whether the caller closes in order, having taken all that was sent. It may not return at all.
pub(crate) async fn closes_in_order(stream: &mut TlsStream, caller_has_begun: bool) -> bool {
    // A caller that has closed would answer our goodbye with a reset, so it is sent only to one
    // that waits for it. TCP stays open meanwhile, since after two FINs no reset would be sent.
    if !caller_has_begun || timeout(CLOSING_STEP, drain(stream.get_mut().0)).await.is_err() {
        stream.get_mut().1.send_close_notify();
        if stream.flush().await.is_err() {
            return false;
        }
        drain(stream.get_mut().0).await;
    }
    let tcp = stream.get_ref().0;
    if !is_all_acknowledged(tcp) {
        return false;
    }
    // Shutting down and then closing with bytes unread sends a FIN first, and then the reset.
    sleep(CLOSING_STEP).await;
    let was_reset = tcp.peer_addr().is_err();
    !was_reset
}

async fn drain(tcp: &mut TcpStream) {
    while let Ok(1..) = tcp.read(&mut [0; 64]).await {}
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper offers this request")]
fn is_all_acknowledged(tcp: &TcpStream) -> bool {
    use std::os::fd::AsRawFd;

    let mut unacknowledged: libc::c_int = 0;
    // SAFETY: the socket is open while it is borrowed, and the request writes one `int`.
    let outcome = unsafe { libc::ioctl(tcp.as_raw_fd(), libc::TIOCOUTQ, &raw mut unacknowledged) };
    outcome == 0 && unacknowledged == 0
}

#[cfg(not(target_os = "linux"))]
fn is_all_acknowledged(_: &TcpStream) -> bool {
    false
}
