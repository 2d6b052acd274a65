//! [Mixers](crate::hybrid), which go straight to the node that needs them. They need no session, so only TLS protects them.

use serde::{Deserialize, Serialize};

use super::relay::{Manifest, Ticket};
use super::spans::BlockId;
use crate::hybrid::Mixer;
use crate::{Path, encoding};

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

impl Waybill {
    /// The shipment's name. Lanes carry that under each link's HMAC, so a waybill that has been altered matches none.
    pub fn block(&self) -> BlockId {
        BlockId::from_le_bytes(self.mixer.name(&encoding::encode(&(&self.manifest, &self.paths))))
    }

    /// XORs the stream into all that follows the check value. Doing it again undoes it.
    pub fn mix(&self, block: BlockId, text: &mut [u8]) {
        self.mixer.mix_shipment(&block.to_le_bytes(), text);
    }

    /// Of the manifest, and the mixed text. A shipment carries its first bytes.
    pub(crate) fn check_value(&self, block: BlockId, mixed: &[u8]) -> impl AsRef<[u8]> + use<> {
        self.mixer.check_value(&block.to_le_bytes(), &[&encoding::encode(&self.manifest), mixed])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Grade, KeyId, NodeId, StockId};

    /// The expected values were computed with OpenSSL, through Python's `cryptography`.
    #[test]
    fn names_streams_and_check_values_match_another_implementation() {
        let stock = StockId { source: NodeId(1), destination: NodeId(2), grade: Grade::default() };
        let waybill = Waybill {
            manifest: Manifest { stock, run: 3, lanes: 1, check_bytes: 4, has_secret: false },
            paths: vec![[NodeId(1), NodeId(2)].into()],
            mixer: Mixer(Box::new(std::array::from_fn(|at| at as u8))),
        };
        let (block, mut text, mut key) = (waybill.block(), [0; 20], [0; 20]);
        waybill.mix(block, &mut text);
        waybill.mixer.key_streams().mix(KeyId(uuid::Uuid::from_u128(5 << 64 | 77)), &mut key);
        assert_eq!(hex::encode(block.to_le_bytes()), "2bb0183c25ac11b5");
        assert_eq!(hex::encode(text), "43448e98194adee382ed6f6d78c7888b2b0229cc");
        assert_eq!(hex::encode(&waybill.check_value(block, &text).as_ref()[..8]), "b2b69ef3fb802e50");
        assert_eq!(hex::encode(key), "0a420ce9b981693b379a738a84daeb004a19b59a");
    }
}
