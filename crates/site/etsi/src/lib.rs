//! ETSI GS QKD 014 over mutual TLS, from both sides.
//!
//! A key manager reads each request with [`Call::parse`], and answers with a [`response`].
//! A caller sends a [`Request`] over a [`Connection`] and reads the [`Reply`].

mod call;
mod client;
mod error;
pub mod hints;
mod messages;
pub mod response;

pub use call::{Action, Call, KeyLimits, KeyRequest};
pub use client::{ClientError, Connection, Endpoint, Host, KeepAlive, Reply, Request, Site};
pub use error::ApiError;
pub use http::{Method, StatusCode};
pub use messages::{Batch, ContainerExtension, Key, KeyContainer, Status, decode_key, extension};
