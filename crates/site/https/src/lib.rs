//! HTTP/1.1 over mutual TLS, for every interface that a node or a simulated device offers.
//!
//! A [`Server`] gives its handler the caller's identity and a whole [`HttpRequest`], and sends the
//! [`Response`]. A reply that must not be lost carries a [`Receipt`], which is told what became of it.

mod evidence;
mod line;
mod listen;
pub mod response;
mod roster;
mod server;
mod watch;

pub use evidence::Receipt;
pub use http::{Method, StatusCode};
pub use line::Backlog;
pub use listen::listen;
pub use response::{HttpError, Response};
pub use server::{ServeLimits, Server};

/// A request with its whole body read.
pub type HttpRequest = http::Request<bytes::Bytes>;

type TlsStream = tokio_rustls::server::TlsStream<tokio::net::TcpStream>;

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
