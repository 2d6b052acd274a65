//! The messages that decide which process holds a node's identity. Only TLS protects them.

use serde::{Deserialize, Serialize};

/// One of a node's two machines. A node without a standby has only the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Side {
    #[default]
    First,
    Second,
}

impl Side {
    pub fn other(self) -> Self {
        match self {
            Self::First => Self::Second,
            Self::Second => Self::First,
        }
    }
}

/// One start of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// Above every one that its machine knew of.
    pub number: u64,
    pub nonce: u64,
}

/// How far a disk has come. Of two, the greater is the more recent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The last to write to it.
    pub incarnation: Incarnation,
    pub commits: u64,
}

impl Ord for Position {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let rank = |it: &Self| (it.incarnation.number, it.commits, it.incarnation.nonce);
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Position {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum MachineMessage {
    /// The sender runs this incarnation, or has stopped it if `is_waiting`. It `answers` this challenge, or none if 0.
    Here { incarnation: Incarnation, is_waiting: bool, answers: u64 },
    /// Asks for `Here`. `has_copy` adds that a second copy of the receiver is waiting.
    Who { has_copy: bool, challenge: u64 },
    /// A later incarnation than this one is answering, on this machine.
    Replaced { incarnation: Incarnation, by: Side },
    /// The sender has ended this incarnation.
    Vacated(Incarnation),
    /// To a witness's first machine. `roll` names the sender's list of witnesses. The node has acted on the
    /// commits up to `reached`, and the sender has those up to `disk`. Both machines count on this `run` of the voter.
    Motion { roll: u64, motion: Motion, reached: Position, disk: Position, run: Option<u64> },
    /// Answers each `Motion`. `reached` is the furthest that the voter has heard of, and `run` names its process.
    Tally { roll: u64, tally: Tally, reached: Position, run: u64 },
    /// Between a voter and the processes of one machine.
    Seat(Seat),
    /// Asks any machine for a `Pong`, whatever its role.
    Ping { nonce: u64, misses_partner: bool },
    /// `partner_lives` if the receiver's partner has just sent a `Ping` too.
    Pong { nonce: u64, partner_lives: bool },
    /// The receiver's partner says that it misses the receiver.
    Missed,
    /// Slaves of the receiver's keys are queueing.
    Busy(Busy),
    /// The sender has begun this incarnation with no vote, since its map gives it no partner. A receiver whose own map
    /// does answers `Replaced`.
    Unpaired(Incarnation),
    /// To a voter. The sender misses its partner, and every peer that it has pinged since has answered, after so many repeats.
    ReachedAll { repeats: u8 },
    /// To a voter, ahead of a claim. The sender's partner must not win, however well it is.
    PartnerRevoked,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Motion {
    Ask,
    /// Grant the sender, unless its partner is granted. With `only_if_held`, only if it already is.
    Claim {
        claim: u64,
        only_if_held: bool,
    },
    /// Take back a grant that only this claim has had.
    Withdraw {
        claim: u64,
    },
    /// The sender does not rely on this witness. Void if the witness has moved on from `token`.
    Release {
        token: u64,
    },
    /// The sender is alone, so its partner does not rely on this witness. Void likewise.
    Hold {
        token: u64,
    },
    /// Count both machines as granted, as after a restart.
    Close {
        nonce: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tally {
    pub token: u64,
    /// By side.
    pub granted: [bool; 2],
    /// The claim that has just been granted, or the nonce of a `Close`.
    pub claim: Option<u64>,
}
