//! Handles word of a shipment from its other end.

use super::End;
use crate::stock::context::Context;
use crate::stock::shipping::Purpose;
use crate::wire::{Message, PoolMessage, ShippingMessage};

impl End {
    pub(super) fn on_shipping_message(&mut self, cx: &mut Context, message: ShippingMessage) {
        let ShippingMessage::Arrived(span, receipt) = message;
        let shared = &mut self.shared;
        let Some(shipment) = shared.shipping.on_arrived(cx.carrier, span, receipt) else {
            shared.channel.send(Message::Pool(PoolMessage::Discard(vec![span])));
            if shared.shipping.has(span.block) {
                self.on_bad_frame(cx.env);
            }
            return;
        };
        shared.channel.adopt_secret(shipment.block);
        if let Purpose::Restore(keys) = &shipment.contents.purpose {
            self.ledger_sync.restoring.on_arrived(&cx.common.ledger, shared, &shipment, keys);
        } else if let Some(source) = &mut self.source {
            source.on_arrived(cx.env, shared, shipment);
        }
    }
}
