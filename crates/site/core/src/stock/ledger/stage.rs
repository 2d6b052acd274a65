//! How far a key has got towards its slave, as one node knows it. A key that is finished leaves the ledger.
//!
//! | From         | To           | When                                                          |
//! |--------------|--------------|---------------------------------------------------------------|
//! | `Waiting`    | `InReply`    | This node puts it in a reply                                  |
//! | `InReply`    | `Waiting`    | That reply is dropped unsent. No other step goes back.        |
//! | Either       | `HandedOver` | Some node has written a reply with it                         |
//! | `HandedOver` | `Taken`      | That has been read under a token, or its connection closed    |

use smallvec::SmallVec;

use crate::RetryToken;
use crate::api::{CLOSED, CLOSED_LATE};
use crate::slaves_token::is_same_call;

/// Several replies with one key can be on their way at once, but hardly this many.
const MAX_TOKENS: usize = 16;

#[derive(Clone, Default)]
pub(crate) enum Stage {
    #[default]
    Waiting,
    /// That is stored with the trail's entry, before the reply leaves.
    InReply,
    HandedOver,
    /// There is at least one token. They are only ever added to, so copies agree in whatever order they hear of them.
    Taken(SmallVec<[RetryToken; 1]>),
}

/// Whether this is some call's token, and does not stand for a close.
pub(crate) fn is_of_a_call(token: &RetryToken) -> bool {
    ![CLOSED, CLOSED_LATE].contains(token)
}

/// Whether a key that was taken under this token is finished once its slave has [moved on](super::read).
pub(crate) fn counts_as_read(token: &RetryToken) -> bool {
    *token != CLOSED_LATE
}

impl Stage {
    /// The furthest that any of these says.
    pub fn of(may_be_delivered: bool, is_handed_over: bool, read_under: Vec<RetryToken>) -> Self {
        match (may_be_delivered, is_handed_over) {
            _ if !read_under.is_empty() => Self::Taken(SmallVec::from_slice(&read_under)),
            (_, true) => Self::HandedOver,
            (true, false) => Self::InReply,
            (false, false) => Self::Waiting,
        }
    }

    /// If so, it is not recorded as expired.
    pub fn may_be_delivered(&self) -> bool {
        !matches!(self, Self::Waiting)
    }

    pub fn is_handed_over(&self) -> bool {
        matches!(self, Self::HandedOver | Self::Taken(_))
    }

    /// Whether it is finished once its slave has moved on.
    pub fn is_read(&self) -> bool {
        self.tokens().iter().any(counts_as_read)
    }

    /// Whether a late close is all that is known.
    pub fn is_abandoned(&self) -> bool {
        self.tokens() == [CLOSED_LATE]
    }

    /// Whether only calls with certain tokens can have it.
    pub fn is_reserved(&self) -> bool {
        self.tokens().iter().any(is_of_a_call)
    }

    pub fn tokens(&self) -> &[RetryToken] {
        if let Self::Taken(tokens) = self { tokens } else { &[] }
    }

    /// Whether it has been read, by another call than one with this token.
    pub fn is_closed_to(&self, retry: Option<RetryToken>) -> bool {
        self.is_reserved()
            && retry.is_none_or(|token| !self.tokens().iter().any(|it| is_same_call(it, &token)))
    }

    /// Returns whether that is news, as the next three do.
    pub fn put_in_reply(&mut self) -> bool {
        let is_news = !self.may_be_delivered();
        if is_news {
            *self = Self::InReply;
        }
        is_news
    }

    pub fn hand_over(&mut self) -> bool {
        let is_news = !self.is_handed_over();
        if is_news {
            *self = Self::HandedOver;
        }
        is_news
    }

    pub fn read_under(&mut self, token: RetryToken) -> bool {
        match self {
            Self::Waiting | Self::InReply => panic!("a key is read only once it has been handed over"),
            Self::HandedOver => *self = Self::Taken([token].into()),
            Self::Taken(tokens) if tokens.contains(&token) || tokens.len() >= MAX_TOKENS => return false,
            Self::Taken(tokens) => tokens.push(token),
        }
        true
    }

    pub fn take_back(&mut self) {
        assert!(matches!(self, Self::InReply), "only a key that no node has handed over is taken back");
        *self = Self::Waiting;
    }

    /// Takes what another copy's stage says.
    pub fn catch_up(&mut self, other: &Self) {
        if other.may_be_delivered() {
            self.put_in_reply();
        }
        if other.is_handed_over() {
            self.hand_over();
        }
        other.tokens().iter().for_each(|token| _ = self.read_under(*token));
    }
}
