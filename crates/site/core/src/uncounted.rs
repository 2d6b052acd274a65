//! Keys that are in the trail as handed out, and in no answer yet. Each counts once: a refusal adds none, nor does a retry.

use std::collections::BTreeMap;

use crate::{Given, KeyId, Output, Served};

/// By untagged ID, and whether it is for the slave.
#[derive(Default)]
pub(crate) struct Uncounted(BTreeMap<(KeyId, bool), Given>);

impl Uncounted {
    pub fn add(&mut self, id: KeyId, given: Given) {
        self.0.insert((id.untagged(), given.is_slave), given);
    }

    pub fn on_answer(&mut self, served: &Served, is_slave: bool, out: &mut Vec<Output>) {
        let new = served.keys.iter().filter_map(|(id, _)| self.0.remove(&(id.untagged(), is_slave)));
        out.extend(new.map(Output::Given));
    }

    pub fn forget(&mut self, untagged: KeyId) {
        [false, true].into_iter().for_each(|is_slave| drop(self.0.remove(&(untagged, is_slave))));
    }
}
