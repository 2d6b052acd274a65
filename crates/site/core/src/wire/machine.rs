//! The messages that decide which process holds a node's identity. Only TLS protects them.

use serde::{Deserialize, Serialize};

use super::recorder::RecorderMessage;
use super::recovery::RecoveryMessage;
use super::views::ViewMessage;
pub use crate::names::{Incarnation, Position, Side};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MachineMessage {
    /// The sender runs this incarnation, or has stopped it if `is_waiting`. It `answers` this challenge, or none if 0.
    Here {
        incarnation: Incarnation,
        is_waiting: bool,
        answers: u64,
    },
    /// Asks for `Here`. `has_copy` adds that a second copy of the receiver is waiting.
    Who {
        has_copy: bool,
        challenge: u64,
    },
    /// A later incarnation than this one is answering, on this machine.
    Replaced {
        incarnation: Incarnation,
        by: Side,
    },
    /// The sender has ended this incarnation.
    Vacated(Incarnation),
    View(Box<ViewMessage>),
    /// Between a voter and the processes of one machine.
    Seat(Seat),
    /// Asks any machine for a `Pong`, whatever its role.
    Ping {
        nonce: u64,
        misses_partner: bool,
    },
    /// `partner_lives` if the receiver's partner has just sent a `Ping` too.
    Pong {
        nonce: u64,
        partner_lives: bool,
    },
    /// The receiver's partner says that it misses the receiver.
    Missed,
    /// Slaves of the receiver's keys are queueing.
    Busy(Busy),
    /// To a voter. The sender misses its partner, and every peer that it has pinged since has answered, after so many repeats.
    ReachedAll {
        repeats: u8,
    },
    /// To a voter, ahead of a claim. The sender's partner must not win, however well it is.
    PartnerRevoked,
    Recorder(Box<RecorderMessage>),
    Recovery(Box<RecoveryMessage>),
}

/// Tells a waiting process that another process of its machine has a role. Each step answers the one before.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Seat {
    /// The sender is waiting, and `session` names that spell of it.
    Wanted {
        session: u64,
    },
    /// To the process that the sender deals with. `asker` is the sender's connection to the waiting one.
    Challenged {
        session: u64,
        asker: u64,
    },
    /// The sender has a role.
    Held {
        session: u64,
        asker: u64,
    },
    Taken {
        session: u64,
    },
}

/// How long calls wait to be read at the sender, and the pressure that this has built up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Busy {
    pub waited_ms: u16,
    pub pressure_percent: u8,
}
