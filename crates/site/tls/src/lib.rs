//! Who is who in a Keybraid network: issuing certificates, reading identities from them, and the
//! TLS settings of every connection.
//!
//! An [`Authority`] issues a [`Pem`] pair. Loaded as [`Credentials`], and given the CAs to
//! [`Trust`], a pair makes a rustls configuration. The far end reads an [`Identity`] from it.

mod authority;
mod certificate;
mod config;
mod constraints;
mod crl;
mod der;
mod files;
mod formats;
mod identity;
mod ids;
mod joined;
mod key;
mod knock;
mod path;
mod pkcs11;
mod remember;
mod request;
mod signature;
mod trust;
mod validate;
mod verify;

use std::path::PathBuf;

pub use authority::{Authority, DEFAULT_VALID_DAYS};
pub use certificate::{Certificate, date, now_unix_s};
pub use config::{
    api_client, api_client_of_strangers, api_server, application_client, gateway_client, gateway_server,
    peer_client, peer_server,
};
pub use crl::is_from_a_crl;
pub use files::{Credentials, Pem, file_to_replace, is_linked_elsewhere, next_key_path, replace_file};
pub use formats::{pem_text, read_pem};
pub use identity::{Identity, Role};
pub use ids::Ids;
pub use key::{key_id, read_key};
pub use knock::knock;
pub use pkcs11::{
    Wrapper, beside, close_sessions, handshake, has_loaded_a_module, is_loaded, is_uri, own_the_modules,
    refuse_pin, successor, unwrapped, uri_in,
};
pub use request::{KeyKind, SigningRequest};
pub use rustls::pki_types::ServerName;
pub use rustls::{ClientConfig, ServerConfig};
pub use signature::Signature;
pub use trust::{CaRoles, Pins, Roles, Trust};
pub use verify::accepts_server;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: String },
    #[error("{0}")]
    Invalid(String),
    /// A token could not be used, or did not do what was asked.
    #[error("{0}")]
    Token(String),
    #[error("cannot issue a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
}

impl Error {
    fn invalid(cause: impl ToString) -> Self {
        Self::Invalid(cause.to_string())
    }

    fn file(path: impl Into<PathBuf>, cause: impl ToString) -> Self {
        let path = path.into();
        let refusal = refuse_pin(&path.to_string_lossy()).err();
        refusal.unwrap_or_else(|| Self::File { path, cause: cause.to_string() })
    }
}
