//! One open connection to another node: its queue, and the task that moves its bytes.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keybraid_core::{Line, MAX_MESSAGE_BYTES, MachineId};
use keybraid_tls::Identity;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::{Instant, sleep};

use super::stamps::Stamps;
use super::substream::Substreams;
use super::{PeerEvent, PeerEvents};
use crate::framing::{Stamp, push_frame, read_frame};

const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// Room for messages that the engine has yet to take. Connections wait for it in turn.
static UNREAD_BYTES: Semaphore = Semaphore::const_new(4 * MAX_MESSAGE_BYTES);
/// A buffer that a burst made larger than this is freed.
const KEPT_BUFFER_BYTES: usize = 16 << 10;
/// A connection is closed after this many quiet checks in a row.
const IDLE_CHECKS: u32 = 6;
const IDLE_CHECK_EVERY: Duration = Duration::from_secs(30);

/// Messages, framed. Those between a node's own two machines hold key, and leave no copy behind.
struct Frames {
    bytes: Vec<u8>,
    hold_key: bool,
}

impl Frames {
    fn new(hold_key: bool) -> Self {
        Self { bytes: Vec::new(), hold_key }
    }

    fn with_room_for(&mut self, more: usize) -> &mut Vec<u8> {
        if self.hold_key && self.bytes.len() + more > self.bytes.capacity() {
            let mut larger = Vec::with_capacity(2 * self.bytes.len() + more);
            larger.extend(&self.bytes);
            self.clear();
            self.bytes = larger;
        }
        &mut self.bytes
    }

    fn clear(&mut self) {
        if self.hold_key {
            keybraid_types::wipe(&mut self.bytes);
        }
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BUFFER_BYTES);
    }
}

impl Drop for Frames {
    fn drop(&mut self) {
        self.clear();
    }
}

struct Queue {
    frames: Mutex<Frames>,
    filled: Notify,
}

/// Where the engine leaves messages. All that it leaves in one turn goes out in one write.
#[derive(Clone)]
pub struct Outbox(Arc<Queue>);

pub struct Drain(Arc<Queue>);

impl Drain {
    pub fn new(holds_key: bool) -> Self {
        Self(Arc::new(Queue { frames: Frames::new(holds_key).into(), filled: Notify::new() }))
    }

    pub fn outbox(&self) -> Outbox {
        Outbox(self.0.clone())
    }

    /// What has been queued so far, unless it holds key, or is more than a socket takes unread.
    pub fn take_first(&self) -> Vec<u8> {
        const MOST: usize = 32 << 10;
        let mut frames = self.0.frames.lock().expect("never poisoned");
        match frames.hold_key || frames.bytes.len() > MOST {
            true => Vec::new(),
            false => std::mem::take(&mut frames.bytes),
        }
    }

    /// They could not be sent after all.
    pub fn put_back(&self, first: Vec<u8>) {
        self.0.frames.lock().expect("never poisoned").bytes.splice(..0, first);
    }
}

impl Outbox {
    /// Drops the message if the queue is full. The core sends again what matters.
    pub fn push(&self, message: &[u8]) {
        let mut frames = self.0.frames.lock().expect("never poisoned");
        if frames.bytes.len() + message.len() <= MAX_QUEUED_BYTES {
            push_frame(frames.with_room_for(size_of::<u32>() + message.len()), message);
            drop(frames);
            self.0.filled.notify_one();
        }
    }

    /// Counts as a use of the connection, and sends nothing.
    pub fn keep_open(&self) {
        self.0.filled.notify_one();
    }

    pub fn is_empty(&self) -> bool {
        self.0.frames.lock().expect("never poisoned").bytes.is_empty()
    }

    /// Moves what is queued here to the end of another queue.
    pub fn divert_to(&self, other: &Outbox) {
        let mut frames = self.0.frames.lock().expect("never poisoned");
        other
            .0
            .frames
            .lock()
            .expect("never poisoned")
            .with_room_for(frames.bytes.len())
            .extend(&frames.bytes);
        frames.clear();
        other.0.filled.notify_one();
    }
}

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
    stream: impl AsyncRead + AsyncWrite,
    peer: MachineId,
    identity: Identity,
    Drain(queue): Drain,
    dialled: bool,
    events: PeerEvents,
    stamps: Stamps,
) {
    static SERIALS: AtomicU64 = AtomicU64::new(0);
    let line = Line { machine: peer, serial: SERIALS.fetch_add(1, Ordering::Relaxed) };
    let (_keep_open, dropped) = oneshot::channel();
    let (outbox, opened) = (Outbox(queue.clone()), Instant::now());
    let shared = outbox.clone();
    let substreams = Substreams::new(dialled, move |message| shared.push(message));
    let connection = Connection { line, identity, dialled, opened, outbox, substreams, _keep_open };
    let _ = events.send(PeerEvent::Opened(Box::new(connection))).await;

    let (reader, writer) = tokio::io::split(stream);
    let used = AtomicBool::new(true);
    let mut quiet_checks = 0;
    let error = tokio::select! {
        biased;
        Err(error) = write_queued(writer, &queue, &used, &stamps) => Some(error),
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

async fn write_queued(
    mut writer: impl AsyncWrite + Unpin,
    queue: &Queue,
    used: &AtomicBool,
    stamps: &Stamps,
) -> io::Result<Infallible> {
    let mut frames = Frames::new(queue.frames.lock().expect("never poisoned").hold_key);
    loop {
        queue.filled.notified().await;
        std::mem::swap(&mut frames, &mut queue.frames.lock().expect("never poisoned"));
        used.store(true, Ordering::Relaxed);
        if !frames.bytes.is_empty()
            && let Some(stamp) = stamps.next().map(Stamp::encode)
        {
            push_frame(frames.with_room_for(size_of::<u32>() + stamp.len()), &stamp);
        }
        writer.write_all(&frames.bytes).await?;
        writer.flush().await?;
        frames.clear();
    }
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
