//! The messages that wait for one connection, and their writing.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};

use keybraid_core::MAX_MESSAGE_BYTES;
use tokio::io::AsyncWrite;
use tokio::sync::Notify;

use super::stamps::Stamps;
use crate::framing::{Stamp, push_frame};

const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// A buffer that a burst made larger than this is freed.
const KEPT_BUFFER_BYTES: usize = 16 << 10;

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
    /// While the connection is open. It is locked before the frames are.
    writer: Mutex<Option<Writer>>,
}

/// Where the engine leaves messages. All that it leaves in one turn goes out in one write.
#[derive(Clone)]
pub struct Outbox(Arc<Queue>);

pub struct Drain(Arc<Queue>);

impl Drain {
    pub fn new(holds_key: bool) -> Self {
        Self(Arc::new(Queue {
            frames: Frames::new(holds_key).into(),
            filled: Notify::new(),
            writer: None.into(),
        }))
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

    /// Writes whatever is queued, until the stream fails. That is dropped with this future, although outboxes may be left.
    pub async fn write_to(
        self,
        stream: impl AsyncWrite + Send + 'static,
        stamps: Arc<Stamps>,
        used: &AtomicBool,
    ) -> io::Result<Infallible> {
        let Queue { frames: queued, filled, writer } = &*self.0;
        let frames = Frames::new(queued.lock().expect("never poisoned").hold_key);
        *writer.lock().expect("never poisoned") =
            Some(Writer { stream: Box::pin(stream), stamps, frames, written: None, failure: None });
        loop {
            filled.notified().await;
            used.store(true, Ordering::Relaxed);
            poll_fn(|context| {
                let mut writer = writer.lock().expect("never poisoned");
                let writer = writer.as_mut().expect("only a drop takes it");
                // Another thread may have left a write unfinished, and more may have been queued behind it.
                if writer.written.is_some() {
                    filled.notify_one();
                }
                writer.poll_write(context, queued)
            })
            .await?;
        }
    }
}

impl Drop for Drain {
    fn drop(&mut self) {
        self.0.writer.lock().expect("never poisoned").take();
    }
}

impl Outbox {
    /// Drops the message if the queue is full. The core sends again what matters.
    pub fn push(&self, message: &[u8]) {
        self.hold(message);
        self.0.filled.notify_one();
    }

    /// The same, but it is left for [`write_now`](Self::write_now).
    pub fn hold(&self, message: &[u8]) {
        let mut frames = self.0.frames.lock().expect("never poisoned");
        if frames.bytes.len() + message.len() <= MAX_QUEUED_BYTES {
            push_frame(frames.with_room_for(size_of::<u32>() + message.len()), message);
        }
    }

    /// Writes on this thread, and leaves to the connection's task only what would have to wait.
    pub fn write_now(&self) {
        let Queue { frames, filled, writer } = &*self.0;
        // A write that is under way may be waiting, and must keep the task's waker.
        if let Ok(mut writer) = writer.try_lock()
            && let Some(writer) = writer.as_mut().filter(|it| it.written.is_none())
        {
            match writer.poll_write(&mut Context::from_waker(Waker::noop()), frames) {
                Poll::Ready(Ok(())) => return,
                Poll::Ready(Err(failure)) => writer.failure = Some(failure),
                Poll::Pending => {}
            }
        }
        filled.notify_one();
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

/// An open connection's sending half. Its task writes to it, and so may a thread that would otherwise have to wake that.
struct Writer {
    stream: Pin<Box<dyn AsyncWrite + Send>>,
    stamps: Arc<Stamps>,
    frames: Frames,
    /// How much of those has been written, until all has been flushed.
    written: Option<usize>,
    /// Another thread has met it, and the task has yet to hear.
    failure: Option<io::Error>,
}

impl Writer {
    /// Ends the write that is under way, or else makes one of all that is queued.
    fn poll_write(&mut self, context: &mut Context, queued: &Mutex<Frames>) -> Poll<io::Result<()>> {
        let Self { stream, stamps, frames, written, failure } = self;
        failure.take().map_or(Ok(()), Err)?;
        let done = written.get_or_insert_with(|| {
            std::mem::swap(frames, &mut queued.lock().expect("never poisoned"));
            if !frames.bytes.is_empty()
                && let Some(stamp) = stamps.next().map(Stamp::encode)
            {
                push_frame(frames.with_room_for(size_of::<u32>() + stamp.len()), &stamp);
            }
            0
        });
        while *done < frames.bytes.len() {
            match ready!(stream.as_mut().poll_write(context, &frames.bytes[*done..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => *done += count,
            }
        }
        ready!(stream.as_mut().poll_flush(context))?;
        frames.clear();
        *written = None;
        Poll::Ready(Ok(()))
    }
}
