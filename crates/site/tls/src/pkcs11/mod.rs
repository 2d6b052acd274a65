//! Keys in a PKCS#11 token, such as an HSM's.
//!
//! A key's text is PEM or a [URI](uri). So a URI can stand in place of a key's file, or be all that the file holds.

mod handshake;
mod key;
mod pin;
mod queue;
mod token;
mod uri;
mod wrap;

pub use handshake::handshake;
pub use key::is_loaded;
pub(crate) use key::{generate, load, reload};
pub use token::{close_sessions, has_loaded_a_module, own_the_modules};
pub use uri::{beside, is_uri, refuse_pin, successor, uri_in};
pub use wrap::{Wrapper, unwrapped};
