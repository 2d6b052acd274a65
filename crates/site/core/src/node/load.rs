//! Gives each stored record to the part of the node that wrote it.

use super::Node;
use crate::NodeId;
use crate::journal::{self, Record};
use crate::site::Site;
use crate::wire::ChannelId;

impl Node {
    /// Returns `None` if the record is damaged.
    pub(super) fn load(&mut self, record: Record, value: &[u8]) -> Option<()> {
        let Site { env, ledger, witnesses, .. } = &mut self.site;
        match record {
            Record::OwnNote => witnesses.load(journal::decode(value)?),
            Record::WitnessNote(node) => self.notary.load(node, journal::decode(value)?),
            Record::Watermark(stock) => ledger.account(stock).load_watermark(journal::decode(value)?),
            Record::Key(stock, slot) => {
                if stock.peer_of(env.me()).is_some() {
                    self.stocks.stir(env, stock);
                }
                ledger.load(env, stock, slot, journal::decode(value)?);
            }
            Record::Secrets(channel) | Record::Reserve(channel, _) => match channel {
                ChannelId::Stock(stock) => self.stocks.stir(env, stock).load(record, value)?,
                ChannelId::Link(ends) => {
                    let peer = if ends.leader == env.me() { ends.follower } else { ends.leader };
                    self.load_into_link(peer, record, value)?;
                }
            },
            Record::Delivered(token) => self.collections.load(env.now, token, journal::decode(value)?),
            Record::Intake { peer, .. } => self.load_into_link(peer, record, value)?,
        }
        Some(())
    }

    fn load_into_link(&mut self, peer: NodeId, record: Record, value: &[u8]) -> Option<()> {
        match self.site.relay.link(peer) {
            Some(link) => link.load(record, value)?,
            // The link was retired while this node was down.
            None => self.site.env.journal.delete(record),
        }
        Some(())
    }
}
