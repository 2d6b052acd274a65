//! The form in which an entry is stored again.
//!
//! A start, a stop, a gap or a word on witnesses says something of the entries beside it. Away from those it is an event
//! of another kind, which a search turns back into what it was.

use super::{Entry, Event};

const STORED_AGAIN: &str = "stored-again";
/// The detail that has its own kind.
const WAS: &str = "was";

impl Entry {
    pub(super) fn to_store_again(&self) -> Self {
        const PLACED: [&str; 4] = [Event::STARTED, Event::STOPPED, Event::UNWITNESSED, Event::WITNESSED];
        let gap = |kind| Event { unix_ms: self.unix_ms(), ..Event::by_the_node(kind) };
        let event = match self {
            Self::Created { .. } => gap("created"),
            Self::Restarted { .. } => gap("restarted"),
            Self::RolledBack { .. } => gap("rolled-back"),
            Self::Event(event) if PLACED.contains(&&*event.kind) => event.clone(),
            Self::Key(_) | Self::Event(_) => return self.clone(),
        };
        let was = event.kind.clone();
        Self::Event(Event { kind: STORED_AGAIN.into(), ..event }.with(WAS, was))
    }

    /// What it was, if it has been stored again as an event of another kind.
    pub(super) fn original(&self) -> Option<Self> {
        let Self::Event(event @ Event { unix_ms, kind, .. }) = self else { return None };
        let mut event = (kind == STORED_AGAIN).then(|| event.clone())?;
        let (kind, unix_ms) = (event.details.remove(WAS)?, *unix_ms);
        Some(match &*kind {
            "created" => Self::Created { unix_ms },
            "restarted" => Self::Restarted { unix_ms },
            "rolled-back" => Self::RolledBack { unix_ms },
            _ => Self::Event(Event { kind, ..event }),
        })
    }
}
