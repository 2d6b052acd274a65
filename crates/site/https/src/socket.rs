//! A TCP connection for TLS to write to.

use std::io::{IoSlice, Result};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;

/// Enough for the two records of a reply with one key.
const JOINED_BYTES: usize = 512;

/// rustls gives even one record to `writev`, which the kernel first checks as a write to any file. This `send`s it, or a
/// few small ones together.
pub struct Socket(pub TcpStream);

impl Socket {
    /// Has `runtime` watch it from now on.
    pub fn move_to(&mut self, runtime: &Handle) -> Result<()> {
        let _there = runtime.enter();
        self.0 = TcpStream::from_std(self.0.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, buf)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<Result<usize>> {
        match bufs {
            [one] => self.poll_write(cx, one),
            _ if bufs.iter().map(|buf| buf.len()).sum::<usize>() <= JOINED_BYTES => {
                let (mut joined, mut end) = ([0; JOINED_BYTES], 0);
                for buf in bufs {
                    joined[end..][..buf.len()].copy_from_slice(buf);
                    end += buf.len();
                }
                self.poll_write(cx, &joined[..end])
            }
            _ => Pin::new(&mut self.0).poll_write_vectored(cx, bufs),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
