//! Byte streams inside an open connection, for a machine that can make no new one.
//!
//! Votes and key share that connection. So a substream has one chunk under way at a time, and halves the next if the
//! last took noticeably longer than a bare round trip.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use keybraid_core::MachineId;
use keybraid_core::wire::{EditionsMessage, Packet, SubstreamPart};
use keybraid_tls::Identity;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

/// How long other messages may wait behind a chunk.
const TARGET_DELAY: Duration = Duration::from_millis(5);
const MIN_CHUNK_BYTES: usize = 512;
const MAX_CHUNK_BYTES: usize = 256 << 10;
/// A paused peer does not answer, and nor does release 0.4.0.
const OPEN_LIMIT: Duration = Duration::from_secs(3);
/// Of those that each end opens on one connection.
const MAX_OPEN: usize = 4;

/// Queues a message on the connection.
type Outbox = Arc<dyn Fn(&[u8]) + Send + Sync>;

pub struct Substream {
    pub peer: MachineId,
    pub identity: Identity,
    pub bytes: DuplexStream,
}

/// Those of one connection. Dropping it ends them.
pub struct Substreams {
    /// The end that dialled gives odd numbers.
    next: u64,
    open: HashMap<u64, Inlet>,
    outbox: Outbox,
}

struct Inlet {
    chunks: mpsc::Sender<Vec<u8>>,
    acks: mpsc::Sender<()>,
}

/// Says that the substream has ended when it is dropped.
struct Outlet(u64, Outbox);

impl Substreams {
    pub fn new(dialled: bool, push: impl Fn(&[u8]) + Send + Sync + 'static) -> Self {
        Self { next: dialled.into(), open: HashMap::new(), outbox: Arc::new(push) }
    }

    pub fn open(&mut self) -> Option<DuplexStream> {
        self.next += 2;
        self.begin(self.next)
    }

    /// Returns the substream, if the other end has just opened it.
    pub fn receive(&mut self, id: u64, part: SubstreamPart) -> Option<DuplexStream> {
        match (part, self.open.get(&id)) {
            (SubstreamPart::Open, None) if id % 2 != self.next % 2 => return self.begin(id),
            (SubstreamPart::Open | SubstreamPart::Ack, Some(inlet)) => _ = inlet.acks.try_send(()),
            (SubstreamPart::Chunk(bytes), Some(inlet)) if bytes.len() <= MAX_CHUNK_BYTES => {
                if inlet.chunks.try_send(bytes).is_err() {
                    self.open.remove(&id);
                }
            }
            _ => drop(self.open.remove(&id)),
        }
        None
    }

    fn begin(&mut self, id: u64) -> Option<DuplexStream> {
        self.open.retain(|_, inlet| !inlet.chunks.is_closed());
        if self.open.keys().filter(|other| *other % 2 == id % 2).count() >= MAX_OPEN {
            return None;
        }
        let ((chunks, unread), (acks, acked)) = (mpsc::channel(1), mpsc::channel(1));
        self.open.insert(id, Inlet { chunks, acks });
        let (near, far) = duplex(MAX_CHUNK_BYTES);
        let is_own = id % 2 == self.next % 2;
        tokio::spawn(carry(far, Outlet(id, self.outbox.clone()), is_own, unread, acked));
        Some(near)
    }
}

impl Outlet {
    fn send(&self, part: SubstreamPart) {
        self.1(&Packet::Editions(EditionsMessage::Substream(self.0, part)).encode());
    }
}

impl Drop for Outlet {
    fn drop(&mut self) {
        self.send(SubstreamPart::Close);
    }
}

/// Each end says `Open`, and then the opener says `Ack`, so that both have timed a bare round trip.
async fn carry(
    stream: DuplexStream,
    outlet: Outlet,
    is_own: bool,
    mut unread: mpsc::Receiver<Vec<u8>>,
    mut acked: mpsc::Receiver<()>,
) -> Option<()> {
    let began = Instant::now();
    outlet.send(SubstreamPart::Open);
    timeout(OPEN_LIMIT, acked.recv()).await.ok()??;
    let mut round_trip = began.elapsed();
    if is_own {
        outlet.send(SubstreamPart::Ack);
    }
    let (mut reader, mut writer) = split(stream);
    let send = async {
        let mut size = 4 * MIN_CHUNK_BYTES;
        loop {
            let mut chunk = Vec::with_capacity(size);
            let Ok(bytes @ 1..) = (&mut reader).take(size as u64).read_buf(&mut chunk).await else { return };
            let sent_at = Instant::now();
            outlet.send(SubstreamPart::Chunk(chunk));
            if acked.recv().await.is_none() {
                // What came before the end is still to be read.
                return std::future::pending().await;
            }
            let took = sent_at.elapsed();
            round_trip = round_trip.min(took);
            if took > round_trip + TARGET_DELAY {
                size = MIN_CHUNK_BYTES.max(size / 2);
            } else if bytes == size {
                size = MAX_CHUNK_BYTES.min(size + size / 2);
            }
        }
    };
    let receive = async {
        while let Some(chunk) = unread.recv().await
            && writer.write_all(&chunk).await.is_ok()
        {
            outlet.send(SubstreamPart::Ack);
        }
    };
    tokio::select! {
        () = send => None,
        () = receive => None,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use tokio::time::{sleep, sleep_until};

    use super::*;
    use crate::framing::{push_frame, read_frame};

    type End = Arc<Mutex<Substreams>>;

    /// Two ends of a line, with the substreams that reach the second and the longest that anything has queued.
    fn joined(bytes_per_s: u32) -> ([End; 2], mpsc::UnboundedReceiver<DuplexStream>, Arc<Mutex<Duration>>) {
        const ONE_WAY: Duration = Duration::from_millis(30);
        let queues: [Arc<Mutex<Vec<u8>>>; 2] = Default::default();
        let push_to =
            |queue: Arc<Mutex<_>>| move |message: &[u8]| push_frame(&mut queue.lock().unwrap(), message);
        let ends =
            [0, 1].map(|end| Arc::new(Mutex::new(Substreams::new(end == 0, push_to(queues[end].clone())))));
        let ((opened, accepted), longest) = (mpsc::unbounded_channel(), Arc::<Mutex<Duration>>::default());
        for (queue, to) in queues.into_iter().zip(ends.iter().rev().map(Arc::downgrade)) {
            let (opened, longest) = (opened.clone(), longest.clone());
            let (flying, mut landing) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
            tokio::spawn(async move {
                loop {
                    let frames = std::mem::take(&mut *queue.lock().unwrap());
                    let busy = Duration::from_secs(frames.len() as u64) / bytes_per_s;
                    longest.lock().map(|mut longest| *longest = busy.max(*longest)).unwrap();
                    sleep(busy.max(Duration::from_millis(1))).await;
                    let _ = flying.send((Instant::now() + ONE_WAY, frames));
                }
            });
            tokio::spawn(async move {
                while let Some((due, frames)) = landing.recv().await {
                    sleep_until(due).await;
                    let mut frames = &frames[..];
                    while let (Ok(bytes), Some(to)) = (read_frame(&mut frames).await, to.upgrade()) {
                        let Some(Ok(EditionsMessage::Substream(id, part))) = Packet::editions_message(&bytes)
                        else {
                            panic!("it is no part of a substream")
                        };
                        to.lock().unwrap().receive(id, part).map(|stream| opened.send(stream));
                    }
                }
            });
        }
        (ends, accepted, longest)
    }

    #[tokio::test(start_paused = true)]
    async fn megabytes_arrive_whole_and_hold_up_nothing_for_long_on_a_slow_line_or_a_fast_one() {
        for (bytes_per_s, bytes, within_s) in [(125_000, 200_000, 30), (12_500_000, 8_000_000, 15)] {
            let (ends, mut accepted, longest) = joined(bytes_per_s);
            let sent = Vec::from_iter((0..bytes).map(|place: u32| (place % 251) as u8));
            let (began, mut near) = (Instant::now(), ends[0].lock().unwrap().open().unwrap());
            let (mut far, mut received) = (accepted.recv().await.unwrap(), Vec::new());
            let text = &sent;
            tokio::try_join!(async move { far.write_all(text).await }, near.read_to_end(&mut received))
                .unwrap();
            assert!(received == sent && began.elapsed().as_secs() < within_s, "{:?}", began.elapsed());
            assert!(*longest.lock().unwrap() < 4 * TARGET_DELAY, "{longest:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_substream_ends_with_its_connection_or_if_nobody_answers() {
        let ([near, far], mut accepted, _) = joined(1 << 20);
        let _opened = near.lock().unwrap().open();
        let mut taken = accepted.recv().await.unwrap();
        sleep(OPEN_LIMIT).await;
        drop(far);
        assert!(taken.read_u8().await.is_err());
        let mut unanswered = near.lock().unwrap().open().unwrap();
        assert!(unanswered.read_u8().await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_can_make_it_hold_only_a_few_chunks() {
        let mut end = Substreams::new(true, |_| ());
        let mut opened = Vec::from_iter((0..100).filter_map(|id| end.receive(id, SubstreamPart::Open)));
        assert!(opened.len() == MAX_OPEN && end.open().is_some());
        end.receive(0, SubstreamPart::Chunk(vec![0; MAX_CHUNK_BYTES + 1]));
        (0..2).for_each(|_| drop(end.receive(2, SubstreamPart::Chunk(vec![0]))));
        for stream in &mut opened[..2] {
            assert!(timeout(OPEN_LIMIT / 2, stream.read_u8()).await.unwrap().is_err());
        }
    }
}
