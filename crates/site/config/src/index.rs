//! The directory as one node holds it: some 20 bytes and the name for each application, and
//! restrictions only where they touch this node.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::BuildHasher;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hashbrown::{DefaultHashBuilder, HashTable};
use keybraid_core::{History, Moves, NodeId, Priority, Stay};

use super::directory::{FormerHome, read_directory};
use super::text::Fingerprint;

const MAX_NAME_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub struct Enrolment {
    /// Where its name starts in [`DirectoryIndex::names`], which also identifies it.
    name_at: u32,
    name_bytes: u16,
    pub node: NodeId,
    pub priority: Priority,
    pub shielded: bool,
    pub refuse_single_path: bool,
    pub accept_single_path: bool,
    pub short_keys: bool,
    restricted: bool,
}

impl Enrolment {
    fn name_range(&self) -> Range<usize> {
        self.name_at as usize..self.name_at as usize + usize::from(self.name_bytes)
    }
}

#[derive(Clone, Debug, Default)]
pub struct DirectoryIndex {
    names: String,
    /// By name, and without revoked applications.
    enrolments: HashTable<Enrolment>,
    hasher: DefaultHashBuilder,
    /// A restricted application and a peer that it allows.
    allowed: HashSet<(u32, u32)>,
    only_certs: HashMap<u32, Vec<Fingerprint>>,
    caps: HashMap<u32, NonZeroU32>,
    /// Of each name that ever was.
    pub(super) times_revoked: BTreeMap<String, u32>,
    pub(super) moves: Arc<Moves>,
    /// How many were enrolled at this node when the directory was read.
    pub applications_here: usize,
}

impl DirectoryIndex {
    pub fn build(text: &str, nodes: &HashMap<String, NodeId>, here: NodeId) -> Result<Self> {
        ensure!(u32::try_from(text.len()).is_ok(), "the directory is over 4 GiB");
        let mut index = Self::default();
        let (mut revoked, mut histories) = (HashSet::new(), Vec::new());
        for line in read_directory(text) {
            let (line, application) = line?;
            let name_bytes = application.name.len();
            ensure!(
                (1..=MAX_NAME_BYTES).contains(&name_bytes),
                "line {line}: a name needs 1 to {MAX_NAME_BYTES} bytes"
            );
            let id_of = |name: &String| {
                nodes.get(name).copied().with_context(|| format!("line {line}: no node is called {name:?}"))
            };
            let enrolment = Enrolment {
                name_at: index.names.len() as u32,
                name_bytes: name_bytes as u16,
                node: id_of(&application.node)?,
                priority: application.priority,
                shielded: application.shielded,
                refuse_single_path: application.refuse_single_path,
                accept_single_path: application.accept_single_path,
                short_keys: application.short_keys,
                restricted: application.peers.is_some(),
            };
            if application.times_revoked() > 0 {
                index.times_revoked.insert(application.name.clone(), application.times_revoked());
            }
            if !application.moved_from.is_empty() {
                let stay = |home: &FormerHome| {
                    Ok(Stay {
                        node: id_of(&home.node)?,
                        ceiling: home.ceiling,
                        is_revoked: home.revoked,
                        debt: home.debt,
                    })
                };
                let earlier = application.moved_from.iter().map(stay).collect::<Result<_>>()?;
                histories.push((application.name.as_str().into(), History { home: enrolment.node, earlier }));
            }
            if application.revoked {
                revoked.insert(enrolment.name_at);
            }
            if let Some(certs) = application.only_certs.filter(|_| enrolment.node == here) {
                index.only_certs.insert(enrolment.name_at, certs);
            }
            if let Some(cap) = application.max_bits_per_s.filter(|_| enrolment.node == here) {
                index.caps.insert(enrolment.name_at, cap);
            }
            ensure!(
                index.find(&application.name).is_none(),
                "line {line}: {:?} is listed twice",
                application.name
            );
            index.names.push_str(&application.name);
            let hash = |entry: &Enrolment| index.hasher.hash_one(&index.names[entry.name_range()]);
            index.enrolments.insert_unique(hash(&enrolment), enrolment, hash);
        }
        index.enrolments.retain(|enrolment| !revoked.contains(&enrolment.name_at));
        index.names.shrink_to_fit();
        index.applications_here = index.enrolments.iter().filter(|enrolment| enrolment.node == here).count();
        index.moves = Arc::new(histories.into_iter().collect());
        if index.enrolments.iter().any(|enrolment| enrolment.restricted) {
            index.read_restrictions(text, here)?;
        }
        Ok(index)
    }

    /// A second pass, since a line may name applications that come after it.
    fn read_restrictions(&mut self, text: &str, here: NodeId) -> Result<()> {
        for line in read_directory(text) {
            let (_, application) = line?;
            let (Some(peers), Some(owner)) = (application.peers, self.find(&application.name)) else {
                continue;
            };
            for peer in peers {
                if let Some(peer) = self.find(&peer).filter(|peer| peer.node == here || owner.node == here) {
                    self.allowed.insert((owner.name_at, peer.name_at));
                }
            }
        }
        Ok(())
    }

    /// Drops each application that has been revoked more often than its line says.
    pub(super) fn revoke(&mut self, times_revoked: &BTreeMap<String, u32>) {
        self.enrolments.retain(|enrolment| {
            let name = &self.names[enrolment.name_range()];
            times_revoked.get(name) <= self.times_revoked.get(name)
        });
    }

    /// Whether it lists nothing, not even a revoked name.
    pub(super) fn is_blank(&self) -> bool {
        self.names.is_empty()
    }

    /// `None` if the name is unknown or revoked.
    pub fn find(&self, name: &str) -> Option<Enrolment> {
        self.enrolments
            .find(self.hasher.hash_one(name), |entry| self.names[entry.name_range()] == *name)
            .copied()
    }

    /// The names, in order, that an application at this node may pair with. `None` if it is not restricted.
    pub fn peers(&self, application: Enrolment) -> Option<Vec<String>> {
        application.restricted.then(|| {
            let allowed = self.enrolments.iter().filter(|peer| self.may_pair(application, **peer));
            let mut names: Vec<_> = allowed.map(|peer| self.names[peer.name_range()].to_owned()).collect();
            names.sort();
            names
        })
    }

    /// Whether each allows the other. One of them must be at this node.
    pub fn may_pair(&self, a: Enrolment, b: Enrolment) -> bool {
        let allows = |owner: Enrolment, peer: Enrolment| {
            !owner.restricted || self.allowed.contains(&(owner.name_at, peer.name_at))
        };
        allows(a, b) && allows(b, a)
    }

    /// For an application at this node.
    pub fn max_bits_per_s(&self, application: Enrolment) -> Option<NonZeroU32> {
        self.caps.get(&application.name_at).copied()
    }

    /// Likewise.
    pub fn accepts_certificate(&self, application: Enrolment, fingerprint: &Fingerprint) -> bool {
        self.only_certs.get(&application.name_at).is_none_or(|certs| certs.contains(fingerprint))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build(text: &str) -> Result<DirectoryIndex> {
        let nodes = HashMap::from([("a".into(), NodeId(0)), ("b".into(), NodeId(1))]);
        DirectoryIndex::build(text, &nodes, NodeId(0))
    }

    #[test]
    fn either_side_of_a_pair_can_forbid_it() {
        let index = build(
            r#"{"name":"bob","node":"b","peers":["alice","gone"]}
               {"name":"alice","node":"a"}
               {"name":"carol","node":"a"}
               {"name":"hermit","node":"a","peers":[]}"#,
        )
        .unwrap();
        let may_pair = |a, b| index.may_pair(index.find(a).unwrap(), index.find(b).unwrap());
        assert!(may_pair("alice", "bob") && may_pair("bob", "alice") && may_pair("alice", "carol"));
        assert!(!may_pair("carol", "bob") && !may_pair("bob", "carol") && !may_pair("hermit", "alice"));
    }

    #[test]
    fn windows_line_ends_a_byte_order_mark_and_accents_are_read() {
        let index = build("\u{feff}{\"name\":\"zoë\",\"node\":\"b\"}\r\n\r\n").unwrap();
        assert_eq!(index.find("zoë").unwrap().node, NodeId(1));
    }

    #[test]
    fn mistakes_name_their_place_and_cause() {
        let error = |text| format!("{:#}", build(text).unwrap_err());
        assert!(error("\n{\"name\":\"x\",\"node\":\"c\"}").starts_with("line 2: no node is called \"c\""));
        let slip = crate::parse_directory(r#"{"name":"x","node":"a","revokd":true}"#).next().unwrap();
        assert_eq!(format!("{:#}", slip.unwrap_err()), "line 1: unknown field `revokd`");
        // A revocation appended to the file must not be silently outvoted by the earlier line.
        let twice = "{\"name\":\"x\",\"node\":\"a\"}\n{\"name\":\"x\",\"node\":\"a\",\"revoked\":true}";
        assert!(error(twice).contains("listed twice"));
    }

    #[test]
    fn a_hundred_thousand_names_take_under_four_megabytes() {
        let line = |n| format!("{{\"name\":\"pair-{n}-master\",\"node\":\"b\"}}\n");
        let index = build(&(0..100_000).map(line).collect::<String>()).unwrap();
        assert!((0..100_000).all(|n| index.find(&format!("pair-{n}-master")).is_some()));
        assert!(index.find("pair-100000-master").is_none());
        assert!(index.names.capacity() + index.enrolments.allocation_size() < 4_000_000);
    }
}
