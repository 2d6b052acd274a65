//! What a node remembers of its service.
//!
//! Each run of a machine's process fills one [`Sheet`] an hour, in a [`Tally`]. Only that run ever changes it, so of two
//! copies the one with the higher version is right, and copying a sheet twice does no harm. A [`Book`] stores sheets,
//! its partner's too. It alone does I/O.

mod book;
mod sheet;
mod tally;
pub mod timings;

pub use book::{Book, Page};
pub use sheet::*;
pub use tally::Tally;

/// `POST` a [`Span`]: an [`Answer`]. An auditor may call it.
pub const HISTORY_PATH: &str = "/admin/v1/history";
