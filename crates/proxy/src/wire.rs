//! A TLS connection whose handshake is over, read and written in large pieces.
//!
//! Left to itself, rustls reads 4 KiB for each system call. The buffer here is the thread's, so it stays in the cache,
//! and an idle connection has none.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::ops::Range;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustls::Connection;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::record::{Binding, MAX_RECORD_BYTES};

/// A paused connection is silent, and must still learn that the other machine has gone.
const PROBE_AFTER: Duration = Duration::from_secs(30);
/// The most that one system call moves. Twice as many gained 5%, and a stalled connection holds as much.
pub const BATCH_RECORDS: usize = 4;
const BATCH_BYTES: usize = BATCH_RECORDS * MAX_RECORD_BYTES;

thread_local! {
    static SCRATCH: RefCell<Box<[u8]>> = RefCell::new(vec![0; BATCH_BYTES].into());
}

/// Lends the thread's buffer, which holds a batch.
pub fn with_scratch<T>(work: impl FnOnce(&mut [u8]) -> T) -> T {
    SCRATCH.with_borrow_mut(|scratch| work(scratch))
}

/// Left alone, the kernel queues megabytes for each busy socket. This does not limit the bytes in flight.
pub fn limit_backlog(socket: &TcpStream) -> io::Result<()> {
    SockRef::from(socket).set_tcp_notsent_lowat(BATCH_BYTES as u32)
}

pub fn poll_read(
    socket: impl AsyncRead + Unpin,
    cx: &mut Context,
    room: &mut [u8],
) -> Poll<io::Result<usize>> {
    let (mut socket, mut room) = (socket, ReadBuf::new(room));
    Pin::new(&mut socket).poll_read(cx, &mut room).map_ok(|()| room.filled().len())
}

/// One task has both halves, so the lock is never waited for.
#[derive(Clone)]
struct Tls(Arc<Mutex<Connection>>);

impl Tls {
    fn lock(&self) -> MutexGuard<'_, Connection> {
        self.0.lock().expect("a panic ends the task that has both halves")
    }
}

pub struct Reader {
    socket: OwnedReadHalf,
    tls: Tls,
    /// What has come and has not been consumed begins at `start`.
    pub bytes: Vec<u8>,
    start: usize,
}

pub struct Writer {
    socket: OwnedWriteHalf,
    tls: Tls,
}

pub fn split(socket: TcpStream, mut tls: Connection) -> io::Result<(Reader, Writer, Binding)> {
    SockRef::from(&socket)
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER).with_interval(PROBE_AFTER))?;
    limit_backlog(&socket)?;
    // A reset overtakes any records that wait, so even a paused end learns that this one has gone.
    socket.set_zero_linger()?;
    let binding = match &tls {
        Connection::Client(tls) => Binding::of(tls),
        Connection::Server(tls) => Binding::of(tls),
    };
    // Nothing more is queued until the last record has gone.
    tls.set_buffer_limit(None);
    let mut bytes = Vec::new();
    take_plaintext(&mut tls, &mut bytes);
    let ((reading, writing), tls) = (socket.into_split(), Tls(Arc::new(Mutex::new(tls))));
    let reader = Reader { socket: reading, tls: tls.clone(), bytes, start: 0 };
    Ok((reader, Writer { socket: writing, tls }, binding.map_err(io::Error::other)?))
}

fn take_plaintext(tls: &mut Connection, bytes: &mut Vec<u8>) {
    let mut reader = tls.reader();
    while let Ok(piece @ [_, ..]) = reader.fill_buf() {
        let length = piece.len();
        bytes.extend_from_slice(piece);
        reader.consume(length);
    }
}

impl Reader {
    pub fn unread(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..]
    }

    /// The bytes stay where they are until more are received.
    pub fn consume(&mut self, count: usize) -> Range<usize> {
        self.start += count;
        self.start - count..self.start
    }

    /// Keeps only what is unread, so that the next connection gets memory that is still in the cache.
    pub fn tidy(&mut self) {
        if self.start > 0 {
            self.bytes = self.bytes[std::mem::take(&mut self.start)..].to_vec();
        }
    }

    /// Waits for the socket once. A close of any kind is an error, since only a record can end a stream.
    pub async fn receive(&mut self) -> io::Result<()> {
        self.tidy();
        poll_fn(|cx| {
            with_scratch(|scratch| {
                let count = ready!(poll_read(&mut self.socket, cx, scratch))?;
                Poll::Ready(self.decrypt(&scratch[..count]))
            })
        })
        .await
    }

    fn decrypt(&mut self, mut received: &[u8]) -> io::Result<()> {
        let (mut tls, before) = (self.tls.lock(), received.len());
        self.bytes.reserve(before);
        // It takes nothing after the other end's `close_notify`.
        while !received.is_empty() && tls.read_tls(&mut received)? > 0 {
            tls.process_new_packets().map_err(io::Error::other)?;
            take_plaintext(&mut tls, &mut self.bytes);
        }
        match received.len() == before {
            true => Err(io::Error::new(ErrorKind::UnexpectedEof, "the other proxy has closed it")),
            false => Ok(()),
        }
    }

    /// It reads nothing.
    pub async fn until_failed(&self) -> io::Error {
        self.socket.ready(Interest::ERROR).await.err().unwrap_or(ErrorKind::ConnectionReset.into())
    }

    /// Discards whatever comes until then.
    pub async fn until_closed(&mut self) {
        while self.receive().await.is_ok() {
            self.bytes.clear();
        }
    }
}

impl Writer {
    pub fn queue<const N: usize>(&mut self, pieces: [&[u8]; N]) -> io::Result<()> {
        let count = self.tls.lock().writer().write_vectored(&pieces.map(IoSlice::new))?;
        assert_eq!(count, pieces.iter().map(|piece| piece.len()).sum::<usize>(), "its buffer has no limit");
        Ok(())
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        poll_fn(|cx| {
            let mut tls = self.tls.lock();
            while tls.wants_write() {
                match tls.write_tls(&mut Polled(&mut self.socket, cx)) {
                    Err(cause) if cause.kind() == ErrorKind::WouldBlock => return Poll::Pending,
                    written => written?,
                };
            }
            Poll::Ready(Ok(()))
        })
        .await
    }

    pub async fn close(&mut self) -> io::Result<()> {
        self.tls.lock().send_close_notify();
        self.flush().await?;
        self.socket.shutdown().await
    }
}

struct Polled<'a, 'b>(&'a mut OwnedWriteHalf, &'a mut Context<'b>);

impl Write for Polled<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        match Pin::new(&mut *self.0).poll_write_vectored(self.1, pieces) {
            Poll::Ready(written) => written,
            Poll::Pending => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
