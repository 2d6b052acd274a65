//! Handles the parts of a shipment as they arrive, and word of one from its other end.

use super::End;
use crate::Secret;
use crate::env::Env;
use crate::stock::context::Context;
use crate::stock::supply::bad_paths::BadPaths;
use crate::stock::supply::landing::Spoilt;
use crate::stock::supply::shipping::Purpose;
use crate::wire::{Message, PoolMessage, ShippingMessage, Ticket, Waybill};

impl End {
    pub fn on_lane(&mut self, env: &mut Env, bad_paths: &mut BadPaths, ticket: Ticket, bytes: Secret) {
        let landed = self.landing.on_lane(env, &mut self.shared.channel, ticket, bytes);
        self.report_if_spoilt(env, bad_paths, landed);
    }

    pub fn on_waybill(&mut self, env: &mut Env, bad_paths: &mut BadPaths, waybill: Waybill) {
        let landed = self.landing.on_waybill(env, &mut self.shared.channel, waybill);
        self.report_if_spoilt(env, bad_paths, landed);
    }

    fn report_if_spoilt(&mut self, env: &mut Env, bad_paths: &mut BadPaths, landed: Result<(), Spoilt>) {
        if let Err(Spoilt(paths)) = landed {
            self.on_bad_frame(env);
            bad_paths.raise(env, &paths);
        }
    }

    pub(super) fn on_shipping_message(&mut self, cx: &mut Context, message: ShippingMessage) {
        let ShippingMessage::Arrived(span, receipt) = message;
        let shared = &mut self.shared;
        if self.opened_ahead.take_if(|block| *block == span.block).is_some() {
            return;
        }
        let Some(shipment) = shared.shipping.on_arrived(cx.carrier, span, receipt) else {
            shared.channel.send(Message::Pool(PoolMessage::Discard(vec![span])));
            if shared.shipping.has(span.block) {
                self.on_bad_frame(cx.env);
            }
            return;
        };
        shared.channel.adopt_secret(shipment.block);
        if let Purpose::Restore(keys) = &shipment.contents.purpose {
            self.ledger_sync.restoring.on_arrived(cx.env, &cx.common.ledger, shared, &shipment, keys);
        } else if let Some(source) = &mut self.source {
            source.on_arrived(cx.env, shared, shipment);
        }
    }
}
