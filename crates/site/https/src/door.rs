//! Where connections are accepted and shake hands, so that newcomers cannot hold up those who are inside.
//!
//! A handshake costs as much as ten calls. Callers who wait too long hang up and dial again, so a server that
//! let handshakes delay its replies, or did them in order of arrival, could stay saturated for ever. The door has
//! threads of its own, which yield to everything else on the host. In a rush it takes the newest caller first,
//! who is the least likely to leave before being served.

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keybraid_tls::ServerConfig;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use tokio_rustls::LazyConfigAcceptor;

use crate::server::{LINGER, drain};
use crate::{Socket, TlsStream, lock};

/// Beside a busy thread, this leaves handshakes a tenth of a core.
const NICENESS: i32 = 10;
/// It is a rush once someone has waited this long.
const RUSH_AFTER: Duration = Duration::from_millis(50);
/// A caller who has had no turn by then is turned away, and not left to hang.
const TURN_WITHIN: Duration = Duration::from_millis(500);
pub(crate) const CROWDED: &str = "too many handshakes are in progress";

/// Dropping it ends its tasks.
pub(crate) struct Door {
    runtime: Option<Runtime>,
    pub turns: Turns,
}

impl Door {
    /// With as many threads as the caller's runtime. From then on, those watch the listener.
    pub fn open(listener: TcpListener) -> io::Result<(Self, TcpListener)> {
        let threads = Handle::current().metrics().num_workers();
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(threads).thread_name("handshakes");
        // Elsewhere, niceness is the whole process's.
        if cfg!(target_os = "linux") {
            builder.on_thread_start(|| _ = rustix::process::nice(NICENESS));
        }
        let door = Self { runtime: Some(builder.enable_all().build()?), turns: Turns::new(threads) };
        let listener = {
            let _at_door = door.handle().enter();
            TcpListener::from_std(listener.into_std()?)?
        };
        Ok((door, listener))
    }

    pub fn handle(&self) -> &Handle {
        self.runtime.as_ref().expect("only drop takes the runtime").handle()
    }
}

impl Drop for Door {
    fn drop(&mut self) {
        // A runtime's own drop blocks, which tokio forbids inside another runtime.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Turns at answering a caller's hello, which is where a handshake begins to cost.
#[derive(Clone)]
pub(crate) struct Turns(Arc<Mutex<Waiting>>);

struct Waiting {
    free: usize,
    /// Oldest first.
    callers: VecDeque<(Instant, oneshot::Sender<Turn>)>,
}

/// Dropping it gives the next caller a turn.
struct Turn(Option<Turns>);

impl Turns {
    fn new(at_once: usize) -> Self {
        Self(Arc::new(Mutex::new(Waiting { free: at_once, callers: VecDeque::new() })))
    }

    /// Spends nothing on a caller that has hung up.
    pub async fn handshake(
        &self,
        stream: TcpStream,
        tls: impl FnOnce() -> Arc<ServerConfig>,
    ) -> io::Result<TlsStream> {
        let mut acceptor = LazyConfigAcceptor::new(Default::default(), Socket(stream));
        let (cause, stream) = match (&mut acceptor).await {
            Ok(hello) => {
                let mut next = [0];
                let turn = tokio::select! {
                    biased;
                    Ok(0) | Err(_) = hello.io.0.peek(&mut next) => return Err(io::ErrorKind::UnexpectedEof.into()),
                    turn = timeout(TURN_WITHIN, self.take()) => turn.map_err(|_| io::Error::other(CROWDED))?,
                };
                // First come new arrivals, departures and the handshakes that are half done.
                let pass_on = async move {
                    tokio::task::yield_now().await;
                    drop(turn);
                };
                match tokio::join!(hello.into_stream(tls()).into_fallible(), pass_on) {
                    (Ok(stream), ()) => return Ok(stream),
                    (Err((cause, stream)), ()) => (cause, Some(stream)),
                }
            }
            Err(cause) => (cause, acceptor.take_io()),
        };
        if let Some(stream) = stream {
            let _ = timeout(LINGER, drain(stream)).await;
        }
        Err(cause)
    }

    async fn take(&self) -> Turn {
        let (sender, turn) = oneshot::channel();
        {
            let mut waiting = lock(&self.0);
            if let Some(free) = waiting.free.checked_sub(1) {
                waiting.free = free;
                return Turn(Some(self.clone()));
            }
            while waiting.callers.pop_front_if(|(_, caller)| caller.is_closed()).is_some() {}
            waiting.callers.push_back((Instant::now(), sender));
        }
        turn.await.expect("a caller leaves the queue only with a turn")
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        while let Some(turns) = self.0.take() {
            let mut waiting = lock(&turns.0);
            let oldest = waiting.callers.pop_front_if(|(since, _)| since.elapsed() < RUSH_AFTER);
            let Some((_, next)) = oldest.or_else(|| waiting.callers.pop_back()) else {
                return waiting.free += 1;
            };
            drop(waiting);
            self.0 = next.send(Turn(Some(turns))).err().and_then(|mut unwanted| unwanted.0.take());
        }
    }
}

/// Has `runtime` watch the socket from now on, in place of the door.
pub(crate) fn move_to(runtime: &Handle, stream: &mut TlsStream) -> io::Result<()> {
    let (Socket(socket), _inside) = (stream.get_mut().0, runtime.enter());
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of four callers who wait this long for one thread. The third leaves.
    async fn order_after(wait: Duration) -> Vec<u8> {
        let (turns, order) = (Turns::new(1), Arc::new(Mutex::new(Vec::new())));
        let first = turns.take().await;
        let callers = [1, 2, 3, 4].map(|number| {
            let (turns, order) = (turns.clone(), order.clone());
            tokio::spawn(async move { turns.take().await.0.iter().for_each(|_| lock(&order).push(number)) })
        });
        tokio::time::sleep(wait).await;
        callers[2].abort();
        drop(first);
        for caller in callers {
            let _ = caller.await;
        }
        assert_eq!(lock(&turns.0).free, 1);
        lock(&order).clone()
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_goes_first_except_in_a_rush() {
        assert_eq!(order_after(RUSH_AFTER / 2).await, [1, 2, 4]);
        assert_eq!(order_after(RUSH_AFTER * 2).await, [4, 2, 1]);
    }
}
