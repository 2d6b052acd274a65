//! [Mixers](crate::hybrid), which go straight to the node that needs them. They need no session, so only TLS protects them.

use serde::{Deserialize, Serialize};

use super::relay::{Manifest, Ticket};
use crate::Path;
use crate::hybrid::Mixer;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HybridMessage {
    /// From a shipment's first node to its last, as the lanes leave.
    Waybill(Waybill),
    /// This lane has arrived, and its waybill has not.
    AskWaybill(Ticket),
}

/// What a shipment's last node needs to open it, and takes no relay's word for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waybill {
    pub manifest: Manifest,
    /// One for each lane.
    pub paths: Vec<Path>,
    /// Drawn for this shipment alone, and never stored.
    pub mixer: Mixer,
}
