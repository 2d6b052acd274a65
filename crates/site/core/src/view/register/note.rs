//! A voter's part: what it is asked, and what it remembers.

use serde::{Deserialize, Serialize};

use super::View;
use crate::names::RunId;

/// One try at choosing a view's successor. Round 0 belongs to the run that leads the view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    pub run: RunId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Request {
    /// The last view that the sender knows to be chosen.
    pub after: View,
    pub verb: Verb,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verb {
    /// Asks for the note, and for no promise.
    Ask,
    Prepare(Ballot),
    Accept(Ballot, Box<View>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    /// The voter's.
    pub run: RunId,
    pub note: Note,
}

/// What one voter remembers of one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Note {
    /// The last that it knows to be chosen. The other fields are about its successor.
    pub view: View,
    pub promised: Ballot,
    pub accepted: Option<(Ballot, View)>,
}

impl Note {
    /// Returns whether the note changed. It may leave in an [`Answer`] only once every change is synced.
    #[must_use]
    pub fn apply(&mut self, request: &Request) -> bool {
        let is_news = request.after.name > self.view.name;
        if is_news {
            *self = Self { view: request.after.clone(), ..Self::default() };
        }
        match &request.verb {
            _ if request.after.name != self.view.name => return false,
            Verb::Prepare(ballot) if *ballot > self.promised => self.promised = *ballot,
            Verb::Accept(ballot, next) if *ballot >= self.promised && !self.has_accepted(*ballot) => {
                self.promised = *ballot;
                self.accepted = Some((*ballot, View::clone(next)));
            }
            _ => return is_news,
        }
        true
    }

    pub(super) fn has_accepted(&self, ballot: Ballot) -> bool {
        self.accepted.as_ref().is_some_and(|(accepted, _)| *accepted == ballot)
    }
}
