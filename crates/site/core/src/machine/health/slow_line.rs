//! Decides when a node's machines are so slow to reach each other that it does better without one, although neither is
//! silent for long. Each asks the witnesses, and the one that they do not answer promptly is to blame.

use crate::env::REQUEST_DEADLINE;
use crate::machine::election::Election;
use crate::machine::port::Port;
use crate::{MILLISECOND, Micros, SECOND};

/// A rekey may wait for the standby three times.
const TOO_LATE: Micros = REQUEST_DEADLINE / 3;
/// All that one stall has held up comes within this long.
const LASTING: Micros = SECOND / 4;
/// Late answers that are further apart than this belong to different spells.
const APART: Micros = SECOND;
const PROMPT: Micros = 25 * MILLISECOND;
const ASK_EVERY: Micros = 50 * MILLISECOND;

/// The active machine's record of its standby's late answers.
#[derive(Default)]
pub(in crate::machine) struct LateAnswers {
    /// When the first of a spell came, and the last.
    spell: Option<(Micros, Micros)>,
}

impl LateAnswers {
    pub fn note(&mut self, port: &Port, delay: Micros) {
        let now = port.time();
        if delay >= port.patience(TOO_LATE) {
            let first = self.spell.filter(|(_, last)| now < last + APART).map_or(now, |(first, _)| first);
            self.spell = Some((first, now));
        }
    }

    /// Whether they have lasted, and go on.
    pub fn go_on(&self, now: Micros) -> bool {
        self.spell.is_some_and(|(first, last)| last >= first + LASTING && now < last + APART / 2)
    }
}

/// Finds out whether this machine's own line is quick.
#[derive(Default)]
pub(in crate::machine) struct OwnLine {
    /// When the witnesses were last asked, and whether a quorum has answered that promptly.
    question: Option<(Micros, bool)>,
    /// The same for the two questions before it.
    earlier: [Option<bool>; 2],
}

impl OwnLine {
    /// Call on every poll for as long as it matters. Returns nothing until two answers in turn agree.
    pub fn is_quick(&mut self, port: &Port, election: &mut Election) -> Option<bool> {
        let now = port.time();
        if self.question.is_none_or(|(at, _)| now >= at + ASK_EVERY) {
            let last = self.question.replace((now, false)).filter(|(at, _)| now < at + APART);
            self.earlier = last.map_or([None; 2], |(_, was_prompt)| [Some(was_prompt), self.earlier[0]]);
            election.ask_now(port);
        }
        if let Some((at, is_prompt)) = &mut self.question {
            *is_prompt |= now <= *at + PROMPT && election.is_heard_since(*at);
        }
        self.earlier[0].filter(|_| self.earlier[0] == self.earlier[1])
    }
}
