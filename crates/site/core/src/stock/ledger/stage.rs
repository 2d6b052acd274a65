//! How far a key has got towards its slave, as one node knows it. A key that is finished leaves the ledger.
//!
//! | From         | To           | When                                                          |
//! |--------------|--------------|---------------------------------------------------------------|
//! | `Waiting`    | `InReply`    | This node puts it in a reply                                  |
//! | `InReply`    | `Waiting`    | That reply is dropped unsent. No other step goes back.        |
//! | Either       | `HandedOver` | Some node has written a reply with it                         |
//! | `HandedOver` | `Read`       | That has been read under a token                              |

use crate::RetryToken;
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
    /// Only calls with these tokens can have it. There is at least one.
    Read(Vec<RetryToken>),
}

impl Stage {
    /// The furthest that any of these says.
    pub fn of(may_be_delivered: bool, is_handed_over: bool, read_under: Vec<RetryToken>) -> Self {
        match (may_be_delivered, is_handed_over) {
            _ if !read_under.is_empty() => Self::Read(read_under),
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
        matches!(self, Self::HandedOver | Self::Read(_))
    }

    pub fn is_read(&self) -> bool {
        matches!(self, Self::Read(_))
    }

    pub fn tokens(&self) -> &[RetryToken] {
        if let Self::Read(tokens) = self { tokens } else { &[] }
    }

    /// Whether it has been read, by another call than one with this token.
    pub fn is_closed_to(&self, retry: Option<RetryToken>) -> bool {
        self.is_read() && retry.is_none_or(|token| !self.tokens().iter().any(|it| is_same_call(it, &token)))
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
            Self::HandedOver => *self = Self::Read(vec![token]),
            Self::Read(tokens) if tokens.contains(&token) || tokens.len() >= MAX_TOKENS => return false,
            Self::Read(tokens) => tokens.push(token),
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
