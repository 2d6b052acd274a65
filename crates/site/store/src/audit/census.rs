//! Who got each key, over the trails of any number of machines, and which keys a crash left in doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hashbrown::HashMap;
use keybraid_core::{AppName, AuditEntry, AuditEvent, KeyId, NodeId};

/// A master and its slave.
pub type Pair = [AppName; 2];

/// Keys go by their untagged IDs, so one that went to two pairs shows although its tags differ.
pub struct Census {
    period_ms: Range<u64>,
    pair_numbers: HashMap<Pair, u32>,
    pairs: Vec<Pair>,
    keys: HashMap<KeyId, Given>,
    /// Every pair but the first, for each key that has several.
    further_pairs: BTreeMap<KeyId, BTreeSet<u32>>,
    listed: BTreeMap<KeyId, Vec<Listed>>,
}

struct Given {
    id: KeyId,
    pair: u32,
    is_delivered: bool,
    is_in_period: bool,
}

/// A node held the key when it came back from a crash.
struct Listed {
    machine: AppName,
    unix_ms: u64,
    is_local: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Doubt {
    /// Untagged, unless the pair is known.
    pub id: KeyId,
    /// If it is known, the doubt is only whether the slave collected the key.
    pub pair: Option<Pair>,
    /// Where the node started after the crash, and when.
    pub machine: AppName,
    pub unix_ms: u64,
}

impl Census {
    pub fn new(period_ms: Range<u64>) -> Self {
        let (pair_numbers, pairs, keys, further_pairs, listed) = Default::default();
        Self { period_ms, pair_numbers, pairs, keys, further_pairs, listed }
    }

    /// Entries from outside the period count only as evidence about keys inside it.
    pub fn add(&mut self, machine: &str, entry: AuditEntry) {
        let AuditEntry { unix_ms, event, id, master, slave, paths, .. } = entry;
        let is_in_period = self.period_ms.contains(&unix_ms);
        match event {
            AuditEvent::Issued | AuditEvent::Delivered | AuditEvent::Expired | AuditEvent::Unknown => {
                let pair = *self.pair_numbers.entry([master, slave]).or_insert_with_key(|pair| {
                    self.pairs.push(pair.clone());
                    self.pairs.len() as u32 - 1
                });
                let first = Given { id, pair, is_delivered: false, is_in_period };
                let given = self.keys.entry(id.untagged()).or_insert(first);
                given.is_delivered |= event == AuditEvent::Delivered;
                given.is_in_period |= is_in_period;
                if given.pair != pair {
                    self.further_pairs.entry(id.untagged()).or_default().insert(pair);
                }
            }
            // A node may come back long after the period in which it crashed.
            AuditEvent::InDoubt if unix_ms >= self.period_ms.start => {
                let listed = Listed { machine: machine.into(), unix_ms, is_local: paths.is_empty() };
                self.listed.entry(id).or_default().push(listed);
            }
            AuditEvent::InDoubt | AuditEvent::Resent | AuditEvent::Lost => {}
            // A copy is sent ahead of its commit, so the key may never have left.
            AuditEvent::IssuedCopy | AuditEvent::DeliveredCopy => {}
        }
    }

    /// How many keys it holds in memory.
    pub fn size(&self) -> usize {
        self.keys.len() + self.listed.len()
    }

    pub fn keys_in_period(&self) -> usize {
        self.keys.values().filter(|given| given.is_in_period).count()
    }

    /// Each key that went to several pairs, with those.
    pub fn shared(&self) -> impl Iterator<Item = (KeyId, Vec<&Pair>)> {
        self.further_pairs.iter().filter_map(|(untagged, further)| {
            let given = self.keys.get(untagged).filter(|given| given.is_in_period)?;
            let numbers = [&given.pair].into_iter().chain(further);
            Some((given.id, numbers.map(|number| &self.pairs[*number as usize]).collect()))
        })
    }

    /// The keys that were held in a crash, less those that some entry accounts for. `whole_until_ms` gives
    /// the time up to which all of a node's entries have been added.
    pub fn doubts(
        &self,
        is_machine_of: impl Fn(&str, NodeId) -> bool,
        whole_until_ms: impl Fn(NodeId) -> Option<u64>,
    ) -> Vec<Doubt> {
        let doubt = |(&untagged, listed): (&KeyId, &Vec<Listed>)| {
            let source = untagged.origin().map(|(node, _)| node);
            let is_at_source = |listed: &Listed| source.is_some_and(|it| is_machine_of(&listed.machine, it));
            let given = self.keys.get(&untagged);
            let Listed { machine, unix_ms, .. } = listed.iter().find(|listed| match given {
                Some(given) => !given.is_delivered && (listed.is_local || !is_at_source(listed)),
                // A slave cannot have had a key that its source is known not to have issued.
                None => is_at_source(listed) || source.and_then(&whole_until_ms) < Some(listed.unix_ms),
            })?;
            let (id, pair) = given.map(|given| (given.id, self.pairs[given.pair as usize].clone())).unzip();
            Some(Doubt { id: id.unwrap_or(untagged), pair, machine: machine.clone(), unix_ms: *unix_ms })
        };
        self.listed.iter().filter_map(doubt).collect()
    }
}

#[cfg(test)]
mod tests {
    use AuditEvent::*;

    use super::*;

    /// From node 0, "west".
    fn id(serial: u64, tag: u64) -> KeyId {
        KeyId(uuid::Uuid::from_u64_pair(serial << 16 | 0x8000, 1 << 63 | tag))
    }

    fn census(period_ms: Range<u64>, entries: &[(&str, u64, AuditEvent, KeyId, &str)]) -> Census {
        let mut census = Census::new(period_ms);
        for &(node, unix_ms, event, id, slave) in entries {
            let (master, slave, paths) =
                ("alice".into(), slave.into(), [[NodeId(0), NodeId(1)].into()].into());
            let entry = AuditEntry {
                unix_ms,
                event,
                id,
                master,
                slave,
                key_bits: 8,
                paths,
                path_bits: Default::default(),
                hybrid: true,
                certificate: None,
            };
            census.add(node, entry);
        }
        census
    }

    #[test]
    fn a_key_that_went_to_two_pairs_is_found_whatever_its_tags() {
        let entries = [
            ("west", 5, Issued, id(1, 7), "bob"),
            ("east", 6, Delivered, id(1, 7), "bob"),
            ("west", 7, Issued, id(2, 7), "bob"),
            ("east", 20, Delivered, id(2, 9), "eve"),
        ];
        let shared = |period| {
            let census = census(period, &entries);
            let slaves = |pairs: Vec<&Pair>| pairs.iter().map(|[_, slave]| &**slave).collect::<String>();
            (census.keys_in_period(), Vec::from_iter(census.shared().map(|(id, pairs)| (id, slaves(pairs)))))
        };
        assert_eq!(shared(0..10), (2, vec![(id(2, 7), "bobeve".into())]));
        assert_eq!(shared(10..30), (1, vec![(id(2, 7), "bobeve".into())]));
        assert_eq!(shared(0..7), (1, vec![]));
    }

    #[test]
    fn a_key_is_in_doubt_only_if_no_entry_accounts_for_it() {
        let mut entries = vec![
            ("west", 1, Issued, id(1, 7), "bob"),
            ("east", 1, Delivered, id(2, 7), "bob"),
            ("west", 1, Issued, id(5, 7), "bob"),
        ];
        entries.extend([1, 2, 3].map(|serial| ("west", 10, InDoubt, id(serial, 0), "")));
        entries.extend([2, 4, 5].map(|serial| ("east", 10, InDoubt, id(serial, 0), "")));
        let doubts = |period, west_until_ms| {
            let doubts =
                census(period, &entries).doubts(|machine, _| machine == "west", |_| Some(west_until_ms));
            Vec::from_iter(doubts.into_iter().map(|doubt| doubt.id))
        };
        assert_eq!(doubts(5..20, 20), [id(3, 0), id(5, 7)]);
        assert_eq!(doubts(5..20, 9), [id(3, 0), id(4, 0), id(5, 7)]);
        assert_eq!(doubts(11..20, 20), []);
    }
}
