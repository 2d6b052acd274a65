//! Keeping the reserves at a channel's two ends alike.

use serde::{Deserialize, Serialize};

use super::spans::Span;

/// Moves key between the working pool and the reserve of a link or a stock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PoolMessage {
    /// Opens a session: what the sender's reserve holds. Each end keeps only what both hold.
    Holdings(Vec<Span>),
    /// Working pool to reserve.
    Shelve(Span),
    /// Reserve to working pool. The leader's erasure is durable and witnessed.
    Grant(Vec<Span>),
    /// The follower's erasure of the oldest unanswered grant is durable.
    Granted,
    /// Drop these, wherever they are.
    Discard(Vec<Span>),
    /// The sender knows that these pieces of the reserve have never been used, so they thaw.
    Unspent(Vec<Span>),
}
