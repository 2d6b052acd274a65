//! Moves a lost site's applications to their [recovery nodes](crate::Refuge), with no operator.
//!
//! Such a site's view is **guarded**: a recorder confirms each reply, whether or not there is a standby. So sealing that
//! recorder fences the site, and no promise rests on the timers here.
//!
//! | Part | Is |
//! |---|---|
//! | [`Watches`] | A witness's side. It hails the site, and as its recorder proposes the view that recovers it. |
//! | [`News`] | Every machine's. It learns of recoveries, and turns them into moves. |
//! | [`MaskSender`] | The site's. It sends its recovery nodes the masks of their wraps. |
//! | [`Bequests`] | A recovery node's. It fetches the site's facts from its recorders. |
//! | [`survey`] | Also a recovery node's. It first fetches digests of their tokens, if there are many. |
//! | [`Tokens`] | Any home's. It fetches the tokens of its masters' earlier stays. |

mod bequests;
mod masks;
mod news;
mod survey;
mod tokens;
mod watches;

use bequests::Bequests;
use masks::MaskSender;
use news::News;
pub(super) use survey::digests_for;
use tokens::Tokens;
use watches::Watches;

use super::messages::ToPartner;
use super::port::Port;
use crate::wire::{MachineMessage, RecoveryMessage};
use crate::{Config, DamagedRecord, MachineId, RecordKey, Secret};

pub(super) struct Recoveries {
    pub news: News,
    pub watches: Watches,
    pub bequests: Bequests,
    pub masks: MaskSender,
    pub tokens: Tokens,
}

impl Recoveries {
    /// Takes its own out of the stored records, and adds their moves to `config`.
    pub fn load(stored: &mut Vec<(RecordKey, Secret)>, config: &mut Config) -> Result<Self, DamagedRecord> {
        let (watches, bequests, masks, tokens) = Default::default();
        Ok(Self { news: News::load(stored, config)?, watches, bequests, masks, tokens })
    }
}

pub(super) fn send(port: &mut Port, to: MachineId, line: Option<u64>, message: RecoveryMessage) {
    if to == port.me() {
        port.own_recovery_mail.push(message);
    } else if to == port.me().partner() {
        port.tell_partner(line, &ToPartner::Recovery(message.into()));
    } else {
        port.send(to, line, MachineMessage::Recovery(message.into()));
    }
}
