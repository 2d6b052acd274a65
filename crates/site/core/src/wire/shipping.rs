//! What the two ends of a shipment say to each other.

use serde::{Deserialize, Serialize};

use super::spans::Span;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShippingMessage {
    /// A shipment's key has arrived whole.
    Arrived(Span, Receipt),
}

/// Random bytes in a shielded shipment, which no relay sees. Its destination sends them back to
/// show that the block is the source's.
pub type Receipt = Option<[u8; 8]>;
