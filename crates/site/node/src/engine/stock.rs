//! Callers that want to know how much key is in stock. A standby has to ask its partner first.

use keybraid_core::{Grade, MILLISECOND, Machine, Micros, NodeId, Role};
use tokio::sync::oneshot;

/// After this long, the last figure will do. A standby's engine turns at least every heartbeat.
const PATIENCE: Micros = 100 * MILLISECOND;

#[derive(Default)]
pub struct StockQueries(Vec<(NodeId, Grade, Micros, oneshot::Sender<Option<u64>>)>);

impl StockQueries {
    pub fn add(
        &mut self,
        now: Micros,
        destination: NodeId,
        grade: Grade,
        caller: oneshot::Sender<Option<u64>>,
    ) {
        self.0.push((destination, grade, now + PATIENCE, caller));
    }

    pub fn answer(&mut self, now: Micros, machine: &Machine) {
        let is_due = |(destination, grade, deadline, _): &mut _| {
            now >= *deadline || !machine.awaits_stock_bytes(*destination, *grade)
        };
        for (destination, grade, _, caller) in self.0.extract_if(.., is_due) {
            let bytes = machine.stock_bytes(destination, grade);
            let is_unsure = machine.is_stock_in_doubt(destination, grade);
            let _ = caller.send((machine.role() != Role::Waiting && !is_unsure).then_some(bytes));
        }
    }
}
