//! Gives each packet from another node to the link or stock that it is for.

use super::Node;
use crate::wire::{ChannelId, Packet, StockId, Unreadable};
use crate::{LinkEnds, NodeId};

impl Node {
    pub(super) fn on_packet(&mut self, from: NodeId, bytes: &[u8]) {
        let Self { env, carrier, stocks, .. } = self;
        let me = env.me();
        // A node may speak only on the channels of which it is the other end.
        let is_link = |channel| channel == ChannelId::Link(LinkEnds::new(me, from));
        let stock_of = |channel| -> Option<StockId> {
            let ChannelId::Stock(stock) = channel else { return None };
            (stock.peer_of(me) == Some(from)).then_some(stock)
        };
        match Packet::read(bytes).map(|(packet, _)| packet) {
            Ok(Packet::Sealed(envelope)) if is_link(envelope.channel) => {
                carrier.on_envelope(env, from, envelope, bytes)
            }
            Ok(Packet::Sealed(envelope)) if let Some(stock) = stock_of(envelope.channel) => {
                self.service.news.from_peers = true;
                stocks.on_envelope(env, carrier, stock, envelope, bytes)
            }
            Ok(Packet::Hello(hello)) if let Some(stock) = stock_of(hello.channel) => {
                stocks.on_hello(env, stock, &hello)
            }
            Ok(Packet::Booked { ticket, levels }) => stocks.on_booked(env, carrier, ticket, &levels),
            Ok(Packet::Hybrid(message)) => stocks.on_hybrid_message(env, from, message),
            Ok(Packet::Reclaim(message)) => {
                self.service.news.from_peers = true;
                stocks.common.ledger.on_reclaim_message(env, from, message)
            }
            Ok(Packet::Machine(_) | Packet::Editions(_)) | Err(Unreadable::UnknownKind) => {}
            packet => {
                let Some(link) = carrier.link(from) else { return };
                match packet {
                    Ok(packet) => link.on_unsealed(env, packet),
                    // No node sends this, so it was altered on the way.
                    Err(_) => link.quarantine(env),
                }
            }
        }
    }
}
