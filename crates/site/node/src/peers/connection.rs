//! One open connection to another node: the task that moves its bytes.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use keybraid_core::{Line, MAX_MESSAGE_BYTES, MachineId};
use keybraid_tls::Identity;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep};

use super::outbox::{Drain, Outbox};
use super::stamps::Stamps;
use super::substream::Substreams;
use super::{PeerEvent, PeerEvents};
use crate::framing::{Stamp, read_frame};

/// Room for messages that the engine has yet to take. Connections wait for it in turn.
static UNREAD_BYTES: Semaphore = Semaphore::const_new(4 * MAX_MESSAGE_BYTES);
/// A connection is closed after this many quiet checks in a row.
const IDLE_CHECKS: u32 = 6;
const IDLE_CHECK_EVERY: Duration = Duration::from_secs(30);

/// The engine's handle on a connection. Dropping it closes the connection.
pub struct Connection {
    pub line: Line,
    pub identity: Identity,
    pub dialled: bool,
    pub opened: Instant,
    pub outbox: Outbox,
    pub(super) substreams: Substreams,
    _keep_open: oneshot::Sender<Infallible>,
}

/// Announces the connection, then carries messages both ways until it closes.
pub async fn run(
    stream: impl AsyncRead + AsyncWrite + Send + 'static,
    peer: MachineId,
    identity: Identity,
    drain: Drain,
    dialled: bool,
    events: PeerEvents,
    stamps: Stamps,
) {
    static SERIALS: AtomicU64 = AtomicU64::new(0);
    let line = Line { machine: peer, serial: SERIALS.fetch_add(1, Ordering::Relaxed) };
    let (_keep_open, dropped) = oneshot::channel();
    let (outbox, opened) = (drain.outbox(), Instant::now());
    let shared = outbox.clone();
    let substreams = Substreams::new(dialled, move |message| shared.push(message));
    let connection = Connection { line, identity, dialled, opened, outbox, substreams, _keep_open };
    let _ = events.send(PeerEvent::Opened(Box::new(connection))).await;

    let (reader, writer) = tokio::io::split(stream);
    let (used, stamps) = (AtomicBool::new(true), Arc::new(stamps));
    let mut quiet_checks = 0;
    let error = tokio::select! {
        biased;
        Err(error) = drain.write_to(writer, stamps.clone(), &used) => Some(error),
        Err(error) = read_messages(reader, line, &events, &used, &stamps) => Some(error),
        () = fall_idle(&used, &mut quiet_checks) => None,
        _ = dropped => None,
    };
    let was_idle = quiet_checks >= IDLE_CHECKS / 2 && !used.into_inner();
    let cause = error.filter(|_| !was_idle).map(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => "it closed the connection".into(),
        _ => error.to_string(),
    });
    let _ = events.send(PeerEvent::Closed { line, cause }).await;
}

async fn read_messages(
    mut reader: impl AsyncRead + Unpin,
    from: Line,
    events: &PeerEvents,
    used: &AtomicBool,
    stamps: &Stamps,
) -> io::Result<Infallible> {
    loop {
        let bytes = read_frame(&mut reader).await?;
        used.store(true, Ordering::Relaxed);
        if let Some(stamp) = Stamp::decode(&bytes) {
            stamps.take(from.machine, stamp);
            continue;
        }
        let pass_on = async {
            let room = UNREAD_BYTES.acquire_many(bytes.len() as u32).await.map_err(io::Error::other)?;
            events.send(PeerEvent::Message { from, bytes, _room: room }).await.map_err(io::Error::other)
        };
        // The runtime would stop this after 60 messages, and a standby can send more while callers have a round.
        tokio::task::unconstrained(pass_on).await?;
    }
}

async fn fall_idle(used: &AtomicBool, quiet_checks: &mut u32) {
    while *quiet_checks < IDLE_CHECKS {
        sleep(IDLE_CHECK_EVERY).await;
        *quiet_checks = if used.swap(false, Ordering::Relaxed) { 0 } else { *quiet_checks + 1 };
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::DuplexStream;
    use tokio::sync::mpsc;

    use super::*;
    use crate::framing::push_frame;

    /// The connection, its later events and its far end.
    async fn accept() -> (Box<Connection>, mpsc::Receiver<PeerEvent>, DuplexStream) {
        let authority = keybraid_tls::Authority::create("test").unwrap();
        let identity = Identity::from_pem(&authority.pem().cert).unwrap();
        let ((near, far), (events, mut announced)) = (tokio::io::duplex(64), mpsc::channel(1));
        tokio::spawn(run(
            near,
            MachineId::first(keybraid_core::NodeId(1)),
            identity,
            Drain::new(true),
            false,
            events,
            Stamps::new(None, Default::default()),
        ));
        let Some(PeerEvent::Opened(accepted)) = announced.recv().await else { panic!("it did not open") };
        (accepted, announced, far)
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_falls_idle_only_once_it_is_no_longer_kept_open() {
        let (accepted, mut events, mut far) = accept().await;
        for _ in 0..2 * IDLE_CHECKS {
            accepted.outbox.keep_open();
            sleep(2 * IDLE_CHECK_EVERY).await;
        }
        assert!(events.try_recv().is_err());
        assert!(matches!(events.recv().await, Some(PeerEvent::Closed { cause: None, .. })));
        assert_eq!(read_frame(&mut far).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_floods_is_read_no_faster_than_the_engine_takes_its_messages() {
        let (mut flood, (events, unread)) = (Vec::new(), mpsc::channel(512));
        (0..6).for_each(|_| push_frame(&mut flood, &vec![0; MAX_MESSAGE_BYTES]));
        let from = Line { machine: MachineId::first(keybraid_core::NodeId(1)), serial: 0 };
        let (used, stamps) = (AtomicBool::new(false), Stamps::new(None, Default::default()));
        let _ =
            tokio::time::timeout(IDLE_CHECK_EVERY, read_messages(&flood[..], from, &events, &used, &stamps))
                .await;
        assert!(unread.len() <= 4);
    }

    /// The stream takes 64 bytes at a time.
    #[tokio::test]
    async fn what_another_thread_writes_or_leaves_unwritten_keeps_its_place() {
        let (accepted, _events, mut far) = accept().await;
        let messages = [1, 200, 2, 300, 3].map(|length| vec![length as u8; length]);
        for round in [&messages[..1], &messages[1..2], &messages[1..]] {
            for message in round {
                let write = || (accepted.outbox.hold(message), accepted.outbox.write_now());
                std::thread::scope(|scope| drop(scope.spawn(write)));
            }
            accepted.outbox.push(b"last");
            for message in round.iter().map(Vec::as_slice).chain([&b"last"[..]]) {
                assert_eq!(read_frame(&mut far).await.unwrap(), message);
            }
        }
    }

    #[tokio::test]
    async fn a_held_message_leaves_without_the_connections_task() {
        let (accepted, _events, mut far) = accept().await;
        accepted.outbox.hold(b"stored");
        accepted.outbox.write_now();
        assert_eq!(futures_util::FutureExt::now_or_never(read_frame(&mut far)).unwrap().unwrap(), b"stored");
    }

    #[tokio::test]
    async fn a_connection_closes_although_its_outbox_is_kept() {
        let (accepted, _events, mut far) = accept().await;
        let outbox = accepted.outbox.clone();
        drop(accepted);
        assert_eq!(read_frame(&mut far).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        outbox.write_now();
    }

    #[tokio::test]
    async fn diverted_messages_leave_once_and_ahead_of_later_ones() {
        let (accepted, _events, mut far) = accept().await;
        let waiting = Drain::new(true).outbox();
        waiting.push(b"first");
        waiting.divert_to(&accepted.outbox);
        assert_eq!(read_frame(&mut far).await.unwrap(), b"first");
        waiting.push(b"second");
        waiting.divert_to(&accepted.outbox);
        accepted.outbox.push(b"third");
        assert_eq!(read_frame(&mut far).await.unwrap(), b"second");
        assert_eq!(read_frame(&mut far).await.unwrap(), b"third");
    }
}
