//! What passes between a run and the voters of its node's [views](crate::view). Only TLS protects it.

use serde::{Deserialize, Serialize};

use super::RunId;
use crate::Micros;
use crate::view::register::{Answer, Request};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "each message that holds one boxes it")]
pub enum ViewMessage {
    /// `has_partner` is by the sender's own map.
    Request { question: Question, request: Request, has_partner: bool },
    /// Only an answer that `is_stored` binds its voter. A voter that has just started sends one unasked.
    Answer { question: Question, answer: Answer, is_stored: bool },
}

/// Comes back with each answer, and so shows how fresh that is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Question {
    pub run: RunId,
    /// Rises whenever the run has something new to ask.
    pub number: u64,
    /// By the run's own clock.
    pub asked_at: Micros,
}
