//! The node: routes each input to the part that handles it.

use crate::*;

pub struct Node;

#[allow(unused_variables)]
impl Node {
    /// Starts from every record in the store. `rng` supplies end-to-end key.
    pub fn new(
        config: Config,
        stored: Vec<(RecordKey, Secret)>,
        rng: Box<dyn rand::CryptoRng + Send>,
        now: Now,
    ) -> Result<Self, DamagedRecord> {
        todo!()
    }

    /// Takes one input. Call [`poll`](Self::poll) after one or several.
    pub fn handle(&mut self, now: Now, input: Input) {
        todo!()
    }

    /// Runs due timers and appends everything that there is to do.
    pub fn poll(&mut self, now: Now, out: &mut Vec<Output>) {
        todo!()
    }

    /// When to call [`poll`](Self::poll) again if no input comes first.
    pub fn wake_at(&self) -> Micros {
        todo!()
    }

    /// Bytes of key in stock for a destination, for ETSI `status`.
    pub fn stock_bytes(&self, destination: NodeId, grade: Grade) -> u64 {
        todo!()
    }

    pub fn status(&self) -> NodeStatus {
        todo!()
    }
}
