//! Carries one connection of an application, in both directions.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use tokio::task::yield_now;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tracing::{debug, warn};

use crate::application::{Application, Piece};
use crate::metrics::Counts;
use crate::record::{
    BadRecord, Binding, Direction, HEADER_BYTES, Header, Kind, MAX_BODY_BYTES, Side, TAG_BYTES,
};
use crate::ring::{Entry, Ring};
use crate::wire::{BATCH_RECORDS, Reader, Writer, until_failed, with_scratch};

/// How often a quiet direction moves to the key in force, so that the other end can erase older ones.
const HEARTBEAT: Duration = Duration::from_secs(5);
/// How long the last bytes get to go ahead of a reset.
const LAST_BYTES: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error("the application's connection has failed: {0}")]
    Application(io::Error),
    #[error("it was cut short: {0}")]
    Wire(#[from] io::Error),
    #[error(transparent)]
    Record(#[from] BadRecord),
}

pub struct Sender {
    wire: Writer,
    records: Direction,
    ring: Arc<Ring>,
}

pub struct Receiver {
    wire: Reader,
    records: Direction,
    ring: Arc<Ring>,
    /// The key of the last record.
    last: Option<Arc<Entry>>,
}

/// The connection to the other proxy.
pub struct Stream {
    pub sender: Sender,
    pub receiver: Receiver,
}

impl Stream {
    pub fn new((reader, writer, binding): (Reader, Writer, Binding), ring: Arc<Ring>, own: Side) -> Self {
        let other = if own == Side::Caller { Side::Called } else { Side::Caller };
        Self {
            sender: Sender {
                wire: writer,
                records: Direction::new(binding.clone(), own),
                ring: ring.clone(),
            },
            receiver: Receiver { wire: reader, records: Direction::new(binding, other), ring, last: None },
        }
    }

    /// Returns once both directions have ended.
    pub async fn carry(mut self, application: Application, counts: &Counts) {
        let (_open, wire, ring) =
            (counts.open(), self.receiver.wire.socket.clone(), self.receiver.ring.clone());
        // The relay may be waiting for a key or for the other socket, and so meet neither failure.
        let failure = async {
            let fault = tokio::select! {
                cause = application.until_cut_short() => Fault::Application(cause),
                cause = until_failed(&wire) => Fault::Wire(cause),
            };
            // If the other proxy has gone, no key will come.
            if matches!(fault, Fault::Application(_)) || ring.in_force().is_some() {
                sleep(LAST_BYTES).await;
            }
            fault
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.relay(&application, counts) => outcome,
            fault = failure => Err(fault),
        };
        drop(application);
        match outcome {
            Ok(()) => self.part().await,
            Err(fault) => {
                counts.resets.add(1);
                counts.note(&fault);
                match fault {
                    Fault::Application(_) => drop(timeout(LAST_BYTES, self.part()).await),
                    Fault::Wire(_) => {}
                    Fault::Record(_) => return warn!("reset a connection of {counts}: {fault}"),
                }
                debug!("reset a connection of {counts}: {fault}");
            }
        }
    }

    /// The socket ends with a reset, which would drop the bytes that it has yet to send.
    pub async fn part(mut self) {
        self.receiver.last = None;
        let _ = tokio::join!(self.sender.wire.close(), self.receiver.wire.until_closed());
    }

    async fn relay(&mut self, application: &Application, counts: &Counts) -> Result<(), Fault> {
        let Self { sender, receiver } = self;
        let was_reset = AtomicBool::new(false);
        let mut sending = pin!(sender.forward(application, &was_reset, counts));
        let delivered = {
            let mut delivering = pin!(receiver.deliver(application, counts));
            tokio::select! {
                biased;
                sent = &mut sending => {
                    sent?;
                    // Whatever becomes of it now, what it has sent must still arrive.
                    return tokio::select! {
                        biased;
                        delivered = delivering => delivered,
                        _ = until_failed(&application.socket) => Ok(()),
                    };
                }
                delivered = &mut delivering => delivered,
            }
        };
        receiver.last = None;
        match delivered {
            Ok(()) => tokio::select! {
                biased;
                sent = sending => sent,
                () = receiver.wire.until_closed() => Err(Fault::Wire(ErrorKind::ConnectionReset.into())),
            },
            Err(Fault::Application(cause)) => {
                // The kernel reports a reset once, and after that a read sees an orderly close. It reports a broken
                // pipe only if such a close did come first.
                was_reset.store(cause.kind() != ErrorKind::BrokenPipe, Ordering::Relaxed);
                let _ = timeout(LAST_BYTES, sending).await;
                Err(Fault::Application(cause))
            }
            Err(fault) => Err(fault),
        }
    }
}

enum Turn {
    /// So many of the application's bytes are queued.
    Sealed(usize),
    Closed,
    Quiet,
    Paused,
}

impl Sender {
    /// It waits for a key.
    pub async fn send(&mut self, kind: Kind, body: &[u8]) -> io::Result<()> {
        let entry = self.ring.until_in_force().await;
        self.wire.queue([&self.records.sealed(&entry.key, kind, body)])?;
        drop(entry);
        self.wire.flush().await
    }

    async fn forward(
        &mut self,
        from: &Application,
        was_reset: &AtomicBool,
        counts: &Counts,
    ) -> Result<(), Fault> {
        let mut heartbeat = interval(HEARTBEAT);
        heartbeat.set_missed_tick_behavior(MissedTickBehavior::Delay);
        heartbeat.reset();
        loop {
            let turn = poll_fn(|cx| {
                let Some(entry) = self.ring.in_force() else { return Poll::Ready(Ok(Turn::Paused)) };
                with_scratch(|room| match from.poll_read(cx, &mut room[..BATCH_RECORDS * MAX_BODY_BYTES]) {
                    Poll::Pending => heartbeat.poll_tick(cx).map(|_| Ok(Turn::Quiet)),
                    Poll::Ready(Err(cause)) => Poll::Ready(Err(Fault::Application(cause))),
                    Poll::Ready(Ok(Piece { bytes: 0, .. })) => Poll::Ready(Ok(Turn::Closed)),
                    Poll::Ready(Ok(Piece { bytes: count, is_urgent })) => {
                        let (urgent, plain) = room[..count].split_at_mut(is_urgent.into());
                        let plain = plain.chunks_mut(MAX_BODY_BYTES).map(|body| (Kind::Data, body));
                        for (kind, body) in
                            is_urgent.then_some((Kind::Urgent, urgent)).into_iter().chain(plain)
                        {
                            let (head, tag) = self.records.seal(&entry.key, kind, body);
                            self.wire.queue([&head, body, tag.as_ref()])?;
                        }
                        Poll::Ready(Ok(Turn::Sealed(count)))
                    }
                })
            });
            match turn.await? {
                Turn::Sealed(count) => {
                    self.wire.flush().await?;
                    counts.sent.add(count as u64);
                    give_way(count).await;
                }
                Turn::Closed if was_reset.load(Ordering::Relaxed) => {
                    return Err(Fault::Application(ErrorKind::ConnectionReset.into()));
                }
                Turn::Closed => return Ok(self.send(Kind::End, &[]).await?),
                Turn::Quiet => self.send(Kind::Data, &[]).await?,
                Turn::Paused => drop(self.ring.until_in_force().await),
            }
        }
    }
}

impl Receiver {
    pub async fn next(&mut self) -> Result<(Kind, &[u8]), Fault> {
        loop {
            match self.open()? {
                Some((kind, body)) => return Ok((kind, &self.wire.bytes[body])),
                None => self.wire.receive().await?,
            }
        }
    }

    /// Opens the next record, if all of it has come, and says where its body is.
    fn open(&mut self) -> Result<Option<(Kind, Range<usize>)>, BadRecord> {
        let Some(header) = Header::of_whole_record(self.wire.unread())? else { return Ok(None) };
        let place = self.wire.consume(header.record_bytes());
        let record = &mut self.wire.bytes[place.clone()];
        if let Some(last) = self.last.as_ref().filter(|last| last.key.mark == header.mark) {
            self.records.open(&last.key, record)?;
        } else {
            let entry = self.ring.find(header.mark, self.last.as_deref()).ok_or(BadRecord::UnknownKey)?;
            self.records.open(&entry.key, record)?;
            self.ring.confirm(&entry);
            self.last = Some(entry);
        }
        Ok(Some((header.kind, place.start + HEADER_BYTES..place.end - TAG_BYTES)))
    }

    async fn deliver(&mut self, to: &Application, counts: &Counts) -> Result<(), Fault> {
        loop {
            // All the records that one read has brought go out in one write.
            let mut bodies = Vec::new();
            let after = loop {
                match self.open() {
                    Ok(Some((Kind::Data, body))) => bodies.extend((!body.is_empty()).then_some(body)),
                    other => break other,
                }
            };
            let mut pieces =
                Vec::from_iter(bodies.into_iter().map(|body| IoSlice::new(&self.wire.bytes[body])));
            let (mut rest, mut count) = (&mut pieces[..], 0);
            while !rest.is_empty() {
                self.ring.until_in_force().await;
                let written = to.write(rest).await.map_err(Fault::Application)?;
                IoSlice::advance_slices(&mut rest, written);
                counts.received.add(written as u64);
                count += written;
            }
            match after? {
                None => {
                    self.wire.tidy();
                    give_way(count).await;
                    self.wire.receive().await?;
                }
                Some((Kind::Urgent, body)) => {
                    self.ring.until_in_force().await;
                    to.write_urgent(self.wire.bytes[body.start]).await.map_err(Fault::Application)?;
                    counts.received.add(1);
                }
                Some((Kind::End, _)) => {
                    self.ring.until_in_force().await;
                    return to.finish().await.map_err(Fault::Application);
                }
                Some((other, _)) => return Err(BadRecord::OutOfPlace(other).into()),
            }
        }
    }
}

/// Tokio would let a busy connection go on for megabytes while others wait.
async fn give_way(body_bytes: usize) {
    if body_bytes > MAX_BODY_BYTES / 2 {
        yield_now().await;
    }
}
