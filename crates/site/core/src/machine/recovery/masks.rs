//! A home sends each of its recovery nodes the masks that open the wraps for that node, and asks for any that it has lost.
//! A former recovery node erases them on the home's word, or once that has retired.

use std::collections::BTreeMap;

use crate::machine::identity::peer_table::PeerTable;
use crate::machine::port::Port;
use crate::machine::replication::recorder::repeat_at;
use crate::view::register::View;
use crate::wire::{MachineMessage, RecoveryMessage};
use crate::{Micros, Node, NodeId, SECOND};

/// So a recovery node that has lost its disk soon has the mask again, before a recovery or after.
const SEND_EVERY: Micros = SECOND;

#[derive(Default)]
pub(in crate::machine) struct MaskSender {
    /// For each recovery node: since when calls wait for its answer, and when it was last sent the masks.
    heirs: BTreeMap<NodeId, (Option<Micros>, Option<Micros>)>,
    next_ask: Micros,
}

impl MaskSender {
    pub fn poll(&mut self, port: &mut Port, peer_table: &PeerTable, view: &View, node: &mut Node) {
        let (moves, now) = (port.config.moves.clone(), port.time());
        if now >= self.next_ask {
            self.next_ask = now + SEND_EVERY;
            for (heir, name) in node.lacking_masks() {
                peer_table.tell(port, heir, MachineMessage::Recovery(RecoveryMessage::AskMask(name).into()));
            }
            for home in node.homes_with_masks_here() {
                if port.config.topology.retired.contains(&home) {
                    node.erase_masks_of(home, None);
                } else if moves.refuges.nodes_for(home).all(|heir| heir != port.config.id) {
                    peer_table.tell(
                        port,
                        home,
                        MachineMessage::Recovery(RecoveryMessage::MayEraseMasks.into()),
                    );
                }
            }
        }
        for heir in moves.refuges.nodes_for(port.config.id) {
            let Some(own) = port.config.own_mask.clone() else { return };
            let (awaited_since, sent_at) = self.heirs.entry(heir).or_default();
            let due_at = |last| awaited_since.map_or(last + SEND_EVERY, |since| repeat_at(since, last));
            if !sent_at.is_none_or(|last| port.reached(due_at(last))) {
                continue;
            }
            let epoch = view.mask_epoch.max(own.first());
            let masks =
                (epoch.saturating_sub(1).max(own.first())..=epoch.saturating_add(1)).map(|it| own.at(it));
            let masks = masks.map(|(name, mask)| (name, mask.for_heir(heir))).collect();
            peer_table.tell(
                port,
                heir,
                MachineMessage::Recovery(RecoveryMessage::Masks(view.name, masks).into()),
            );
            *awaited_since = (!node.has_mask_at(heir)).then(|| awaited_since.unwrap_or(now));
            *sent_at = Some(now);
            port.reached(awaited_since.map_or(now + SEND_EVERY, |since| repeat_at(since, now)));
        }
    }
}
