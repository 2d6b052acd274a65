//! What the driver sends for the core as a commit ends, with no poll.

use super::api::{Action, Line};
use super::messages::{Follow, ToPartner};
use crate::Micros;
use crate::encoding::encode_secret;
use crate::wire::{MachineMessage, Packet, RecorderMessage};

/// Word that a commit is durable. It is made ready beforehand, and is true only once that commit has ended.
#[derive(Debug)]
pub struct SyncAnswer {
    pub line: Line,
    pub(super) word: Word,
}

#[derive(Debug)]
pub(super) enum Word {
    Recorded(RecorderMessage),
    Follow(Follow),
}

impl SyncAnswer {
    /// An [`Action::Send`] or an [`Action::ToPartner`], for a commit that ended at this time.
    pub fn into_action(self, ended_at: Micros) -> Action {
        let (to, line) = (self.line.machine, Some(self.line.serial));
        match self.word {
            Word::Recorded(message) => {
                let bytes = Packet::Machine(MachineMessage::Recorder(message.into())).encode();
                Action::Send { to, line, bytes }
            }
            Word::Follow(follow) => {
                let follow = ToPartner::Follow(Follow { sent_at: ended_at, ..follow });
                Action::ToPartner { line, bytes: encode_secret(&follow) }
            }
        }
    }
}
