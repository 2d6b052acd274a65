//! A TLS connection whose handshake is over, read and written in large pieces.
//!
//! Left to itself, rustls reads 4 KiB for each system call. The buffer here is the thread's, so it stays in the cache,
//! and an idle connection has none.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::net::Shutdown;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustls::Connection;
use socket2::{SockRef, Socket, TcpKeepalive};
use tokio::io::Interest;
use tokio::net::TcpStream;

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

/// What a read has given, and whether the socket may have more already.
pub struct Read<T> {
    pub value: T,
    pub has_more: bool,
}

/// Reads once the socket is ready. If that has emptied it, the next read waits for news, which saves a system call.
pub fn poll_read_with<T>(
    socket: &TcpStream,
    cx: &mut Context,
    mut read: impl FnMut(&Socket) -> io::Result<Read<T>>,
) -> Poll<io::Result<T>> {
    loop {
        ready!(socket.poll_read_ready(cx))?;
        let mut got = None;
        let outcome = socket.try_io(Interest::READABLE, || {
            let Read { value, has_more } = read(&SockRef::from(socket))?;
            got = Some(value);
            if has_more { Ok(()) } else { Err(ErrorKind::WouldBlock.into()) }
        });
        match (got, outcome) {
            (Some(value), _) => return Poll::Ready(Ok(value)),
            (None, Err(cause)) if cause.kind() != ErrorKind::WouldBlock => return Poll::Ready(Err(cause)),
            _ => {}
        }
    }
}

/// It reads nothing.
pub async fn until_failed(socket: &TcpStream) -> io::Error {
    socket.ready(Interest::ERROR).await.err().unwrap_or(ErrorKind::ConnectionReset.into())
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
    pub socket: Arc<TcpStream>,
    tls: Tls,
    /// What has come and has not been consumed begins at `start`.
    pub bytes: Vec<u8>,
    start: usize,
}

pub struct Writer {
    socket: Arc<TcpStream>,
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
    let (socket, tls) = (Arc::new(socket), Tls(Arc::new(Mutex::new(tls))));
    let reader = Reader { socket: socket.clone(), tls: tls.clone(), bytes, start: 0 };
    Ok((reader, Writer { socket, tls }, binding.map_err(io::Error::other)?))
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
                let count = ready!(poll_read_with(&self.socket, cx, |mut socket| {
                    let count = io::Read::read(&mut socket, scratch)?;
                    Ok(Read { value: count, has_more: count == scratch.len() })
                }))?;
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
        while self.tls.lock().wants_write() {
            let write = || self.tls.lock().write_tls(&mut &*SockRef::from(&*self.socket));
            self.socket.async_io(Interest::WRITABLE, write).await?;
        }
        Ok(())
    }

    pub async fn close(&mut self) -> io::Result<()> {
        self.tls.lock().send_close_notify();
        self.flush().await?;
        SockRef::from(&*self.socket).shutdown(Shutdown::Write)
    }
}
