//! Release 0.2.0 signed no heads. So while its command could still change some machine, any machine may have missed an
//! edition that nothing proves, and takes its contacts' word for that. The end of the upgrade ends this for good.

use std::collections::{BTreeMap, BTreeSet};

use keybraid_core::MachineId;

use super::{Id, Word};
use crate::editions::Editions;

#[derive(Default)]
pub(super) struct Hearsay {
    /// What each contact last named, and whether it holds that itself.
    named: BTreeMap<MachineId, BTreeMap<Id, bool>>,
    /// Those that have come, whether or not their signers were believed.
    judged: BTreeSet<Id>,
}

impl Hearsay {
    /// Returns whether the contact names an edition that may have been missed.
    pub fn hear(
        &mut self,
        held: &Editions,
        contact: MachineId,
        theirs: &Word,
        may_have_missed: bool,
    ) -> bool {
        let all =
            theirs.hearsay.iter().map(|id| (*id, false)).chain(theirs.holds.iter().map(|id| (*id, true)));
        let is_headless = |id: &Id| theirs.heads.iter().all(|head| head.id != id.as_str());
        let named = BTreeMap::from_iter(
            all.filter(|(id, _)| may_have_missed && is_headless(id) && self.lacks(held, id)),
        );
        let names_any = !named.is_empty();
        self.named.insert(contact, named);
        names_any
    }

    pub fn judged(&mut self, id: &str) {
        self.judged.extend(self.named.values().flat_map(BTreeMap::keys).find(|named| *named == id));
    }

    pub fn awaits_any(&self, held: &Editions) -> bool {
        self.named.values().flatten().any(|(id, _)| self.lacks(held, id))
    }

    /// Only a holder's word is passed on, or two machines could keep each other waiting once it was taken back.
    pub fn first_hand(&self, held: &Editions) -> BTreeSet<Id> {
        let named = self.named.values().flatten();
        named.filter(|(id, is_held)| **is_held && self.lacks(held, id)).map(|(id, _)| *id).collect()
    }

    fn lacks(&self, held: &Editions, id: &Id) -> bool {
        (held.is_upgrading || held.in_force.iter().all(|own| own.head().is_none()))
            && !self.judged.contains(id)
            && !held.has_heard_of(id)
    }
}
