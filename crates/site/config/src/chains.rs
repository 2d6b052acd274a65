//! How an edition knows which others it follows, once they have left its history.
//!
//! The editions that one command signs, each straight after the last, are a **chain**. So an edition that follows one of them
//! follows all before that, and one number stands for a whole stream of changes. A chain is named after its first edition.

use std::collections::BTreeMap;
use std::sync::Mutex;

use serde::{Deserialize, Serialize};

const NAME_DIGITS: usize = 12;

/// The ID and the chain of the edition that this process signed last, until another has followed it.
static LAST_SIGNED: Mutex<Option<(String, String)>> = Mutex::new(None);

/// The chain of the edition that is about to follow this one. `None` if it begins a new one, as any second to do so does.
pub(super) fn chain_after(id: &str) -> Option<String> {
    LAST_SIGNED.lock().expect("no holder panics").take_if(|(last, _)| last == id).map(|(_, chain)| chain)
}

pub(super) fn note_signed(id: &str, chain: Option<&str>) {
    *LAST_SIGNED.lock().expect("no holder panics") = Some((id.into(), chain.unwrap_or(begun_by(id)).into()));
}

fn begun_by(id: &str) -> &str {
    id.get(..NAME_DIGITS).unwrap_or(id)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Chains {
    /// Earlier releases kept nothing of the editions up to this number, so any of them counts.
    untold: u64,
    /// By chain, the highest number.
    highest: BTreeMap<String, u64>,
}

impl Chains {
    pub fn untold(up_to: u64) -> Self {
        Self { untold: up_to, ..Self::default() }
    }

    pub fn has(&self, id: &str, number: u64, chain: Option<&str>) -> bool {
        number <= self.untold
            || chain.into_iter().chain([begun_by(id)]).any(|name| self.highest.get(name) >= Some(&number))
    }

    pub fn insert(&mut self, id: &str, number: u64, chain: Option<&str>) {
        self.raise(chain.unwrap_or(begun_by(id)), number);
    }

    pub fn add(&mut self, other: &Self) {
        self.untold = self.untold.max(other.untold);
        other.highest.iter().for_each(|(name, number)| self.raise(name, *number));
    }

    fn raise(&mut self, name: &str, number: u64) {
        let known = self.highest.entry(name.into()).or_default();
        *known = number.max(*known);
    }
}
