//! The directory as one node holds it: some 20 bytes and the name for each application. It is in shards, which
//! copies share, so that a change copies only one.

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hashbrown::{DefaultHashBuilder, HashTable};
use keybraid_core::{AppName, Grade, History, Moves, NodeId, Priority, Refuge, Stay};

use super::directory::{Application, FormerHome, read_directory};
use super::text::Fingerprint;

const MAX_NAME_BYTES: usize = 1024;
const SHARDS: usize = 1 << u8::BITS;

/// A name's shard, and where it starts among that one's names. No name ever leaves, so this stays the same.
type Place = (u8, u32);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    /// Only another application's restriction names it.
    #[default]
    Unlisted,
    Revoked,
    Free,
    Restricted,
}

#[derive(Clone, Copy, Debug)]
pub struct Enrolment {
    shard: u8,
    name_at: u32,
    name_bytes: u16,
    state: State,
    pub node: NodeId,
    pub priority: Priority,
    pub shielded: bool,
    pub refuse_single_path: bool,
    pub accept_single_path: bool,
    pub short_keys: bool,
    /// It is another operator's, and `node` is the gateway.
    pub is_foreign: bool,
}

impl Enrolment {
    /// Of the keys that this master asks for.
    pub fn grade_with(self, slave: Self) -> Grade {
        Grade { priority: self.priority, shielded: self.shielded || slave.shielded }
    }

    fn name_range(&self) -> Range<usize> {
        self.name_at as usize..self.name_at as usize + usize::from(self.name_bytes)
    }

    fn place(&self) -> Place {
        (self.shard, self.name_at)
    }

    fn is_enrolled(&self) -> bool {
        matches!(self.state, State::Free | State::Restricted)
    }
}

/// The maps go by where a name starts.
#[derive(Clone, Debug, Default)]
struct Shard {
    names: String,
    enrolments: HashTable<Enrolment>,
    /// In order, each with the length of its name. A foreign application keeps them when it is revoked.
    peers: HashMap<u32, Arc<[(Place, u16)]>>,
    /// Of each name whose line says that it ever was.
    times_revoked: HashMap<u32, u32>,
    /// Each foreign application's name, and its peer's.
    behind: HashMap<u32, [AppName; 2]>,
    /// Those of them whose keys have IDs of version 4.
    version_4_ids: HashMap<u32, ()>,
    /// Every home of each name that is foreign, or has been.
    gateways: HashMap<u32, Vec<NodeId>>,
    /// These three only for applications that may call this node. The first has the names of those that are restricted.
    naming: HashMap<u32, AppName>,
    only_certs: HashMap<u32, Arc<[Fingerprint]>>,
    caps: HashMap<u32, NonZeroU32>,
}

#[derive(Clone, Debug)]
pub struct AppIndex {
    shards: Vec<Arc<Shard>>,
    hasher: DefaultHashBuilder,
    here: NodeId,
    /// How many were enrolled at this node when the directory was read.
    pub applications_here: usize,
}

fn set<T>(map: &mut HashMap<u32, T>, key: u32, value: Option<T>) {
    _ = match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    };
}

impl AppIndex {
    /// `amendments` take the place of lines.
    pub fn build(
        text: &str,
        amendments: impl IntoIterator<Item = Application>,
        nodes: &HashMap<String, NodeId>,
        here: NodeId,
    ) -> Result<(Self, Moves)> {
        Self::of_lines(read_directory(text.as_bytes(), false), amendments, nodes, here)
    }

    pub(super) fn of_lines(
        lines: impl Iterator<Item = Result<(usize, Application)>>,
        amendments: impl IntoIterator<Item = Application>,
        nodes: &HashMap<String, NodeId>,
        here: NodeId,
    ) -> Result<(Self, Moves)> {
        let shards = std::iter::repeat_n(Arc::default(), SHARDS).collect();
        let mut index = Self { shards, hasher: DefaultHashBuilder::default(), here, applications_here: 0 };
        let mut moves = Moves::default();
        let mut put = |index: &mut Self, application: Application| {
            let name = AppName::new(&application.name);
            let (history, refuge) = index.put(application, nodes)?;
            if !history.earlier.is_empty() {
                moves.insert(name.clone(), history);
            }
            moves.refuges.set(name, refuge);
            anyhow::Ok(())
        };
        for line in lines {
            let (line, application) = line?;
            let is_new = index.entry(&application.name).is_none_or(|known| known.state == State::Unlisted);
            ensure!(is_new, "line {line}: {:?} is listed twice", application.name);
            put(&mut index, application).with_context(|| format!("line {line}"))?;
        }
        amendments.into_iter().try_for_each(|application| put(&mut index, application))?;
        for shard in index.shards.iter_mut().filter_map(Arc::get_mut) {
            shard.names.shrink_to_fit();
            index.applications_here +=
                shard.enrolments.iter().filter(|it| it.is_enrolled() && it.node == here).count();
        }
        Ok((index, moves))
    }

    /// Adds the application, or replaces the one with its name. Returns where it has lived, and where it may go.
    pub(super) fn put(
        &mut self,
        application: Application,
        nodes: &HashMap<String, NodeId>,
    ) -> Result<(History, Option<Refuge>)> {
        let id_of =
            |name: &String| nodes.get(name).copied().with_context(|| format!("no node is called {name:?}"));
        let stay = |home: &FormerHome| {
            Ok(Stay {
                node: id_of(&home.node)?,
                ceiling: home.ceiling,
                is_revoked: home.revoked,
                debt: home.debt,
                recorders: home.recorders.clone(),
            })
        };
        let (home, earlier): (_, Vec<Stay>) =
            (id_of(&application.node)?, application.moved_from.iter().map(stay).collect::<Result<_>>()?);
        let recovery = application.recovery.as_ref().map(id_of).transpose()?.filter(|node| *node != home);
        let refuge = recovery.map(|node| Refuge { home, node, stamp: application.recovery_since });
        let refuge = refuge.filter(|_| !application.revoked);
        let is_name = |name: &&String| (1..=MAX_NAME_BYTES).contains(&name.len());
        ensure!(is_name(&&application.name), "a name needs 1 to {MAX_NAME_BYTES} bytes");
        let mut peers = Vec::new();
        for peer in application.peers.iter().flatten().filter(is_name) {
            let peer = self.entry(peer).map_or_else(|| self.entry_mut(peer).map(|new| *new), Ok)?;
            peers.push((peer.place(), peer.name_bytes));
        }
        peers.sort_unstable();
        peers.dedup();

        let (is_here, times) =
            (home == self.here || recovery == Some(self.here), application.times_revoked());
        let Application { priority, shielded, refuse_single_path, accept_single_path, short_keys, .. } =
            application;
        let state = match (application.revoked, &application.peers) {
            (true, _) => State::Revoked,
            (false, None) if application.behind.is_none() => State::Free,
            (false, _) => State::Restricted,
        };
        let entry = self.entry_mut(&application.name)?;
        *entry = Enrolment {
            state,
            node: home,
            priority,
            shielded,
            refuse_single_path,
            accept_single_path,
            short_keys,
            is_foreign: application.behind.is_some(),
            ..*entry
        };
        let (shard, at) = entry.place();
        let shard = Arc::make_mut(&mut self.shards[usize::from(shard)]);
        let has_peers = state == State::Restricted || application.behind.is_some();
        set(&mut shard.peers, at, has_peers.then(|| peers.into()));
        let is_naming = home == self.here && state == State::Restricted;
        set(&mut shard.naming, at, is_naming.then(|| application.name.as_str().into()));
        let homes = || earlier.iter().map(|stay| stay.node).chain([home]).collect();
        set(&mut shard.gateways, at, (application.behind.is_some() || application.was_foreign).then(homes));
        set(&mut shard.version_4_ids, at, application.version_4_ids.then_some(()));
        set(&mut shard.times_revoked, at, (times > 0).then_some(times));
        set(&mut shard.only_certs, at, application.only_certs.filter(|_| is_here).map(Into::into));
        set(
            &mut shard.behind,
            at,
            application.behind.map(|peer| [application.name, peer].map(AppName::from)),
        );
        set(&mut shard.caps, at, application.max_bits_per_s.filter(|_| is_here));
        Ok((History { home, earlier }, refuge))
    }

    /// A table goes by the lowest and the highest bits of a hash.
    fn locate(&self, name: &str) -> (u8, u64) {
        let hash = self.hasher.hash_one(name);
        ((hash >> 32) as u8, hash)
    }

    fn shard(&self, number: u8) -> &Shard {
        &self.shards[usize::from(number)]
    }

    fn entry(&self, name: &str) -> Option<Enrolment> {
        let (number, hash) = self.locate(name);
        let shard = self.shard(number);
        shard.enrolments.find(hash, |entry| shard.names[entry.name_range()] == *name).copied()
    }

    fn entry_mut(&mut self, name: &str) -> Result<&mut Enrolment> {
        let (shard, hash) = self.locate(name);
        let Shard { names, enrolments, .. } = Arc::make_mut(&mut self.shards[usize::from(shard)]);
        let name_at = u32::try_from(names.len()).context("the directory has too many names")?;
        let rehash = |entry: &Enrolment| self.hasher.hash_one(&names[entry.name_range()]);
        let entry = enrolments.entry(hash, |entry| names[entry.name_range()] == *name, rehash);
        let new = || {
            names.push_str(name);
            let (state, priority, [shielded, refuse_single_path, accept_single_path, short_keys]) =
                Default::default();
            let (name_bytes, node) = (name.len() as u16, self.here);
            Enrolment {
                shard,
                name_at,
                name_bytes,
                state,
                node,
                priority,
                shielded,
                refuse_single_path,
                accept_single_path,
                short_keys,
                is_foreign: false,
            }
        };
        Ok(entry.or_insert_with(new).into_mut())
    }

    /// Where it is enrolled, or was when it was revoked.
    pub fn last_home(&self, name: &str) -> Option<NodeId> {
        self.entry(name).filter(|entry| entry.state != State::Unlisted).map(|entry| entry.node)
    }

    /// By what each name's line says.
    pub(super) fn times_revoked(&self) -> BTreeMap<String, u32> {
        let counts = self.shards.iter().filter(|shard| !shard.times_revoked.is_empty()).flat_map(|shard| {
            let count = |it: &Enrolment| {
                shard
                    .times_revoked
                    .get(&it.name_at)
                    .map(|times| (shard.names[it.name_range()].into(), *times))
            };
            shard.enrolments.iter().filter_map(count)
        });
        counts.collect()
    }

    /// Drops each application that has been revoked more often than its line says.
    pub(super) fn revoke(&mut self, times_revoked: &BTreeMap<String, u32>) {
        for (name, times) in times_revoked {
            if self
                .find(name)
                .is_some_and(|it| Some(times) > self.shard(it.shard).times_revoked.get(&it.name_at))
            {
                self.entry_mut(name).expect("it is there").state = State::Revoked;
            }
        }
    }

    /// Whether it lists nothing, not even a revoked name.
    pub(super) fn is_blank(&self) -> bool {
        self.shards.iter().all(|shard| shard.names.is_empty())
    }

    /// `None` if the name is unknown or revoked.
    pub fn find(&self, name: &str) -> Option<Enrolment> {
        self.entry(name).filter(Enrolment::is_enrolled)
    }

    fn allowed_by(&self, owner: Enrolment) -> Option<&[(Place, u16)]> {
        (owner.state == State::Restricted).then(|| &*self.shard(owner.shard).peers[&owner.name_at])
    }

    fn name_of(&self, &((shard, at), bytes): &(Place, u16)) -> &str {
        &self.shard(shard).names[at as usize..][..bytes.into()]
    }

    fn named_by(&self, owner: Enrolment) -> impl Iterator<Item = &str> {
        let peers = self.shard(owner.shard).peers.get(&owner.name_at);
        peers.into_iter().flat_map(|peers| peers.iter()).map(|peer| self.name_of(peer))
    }

    /// The names, in order, that an application may pair with. `None` if it is not restricted.
    pub fn peers(&self, application: Enrolment) -> Option<Vec<String>> {
        let name = |peer| self.name_of(peer);
        let is_mutual = |name: &&str| self.find(name).is_some_and(|peer| self.may_pair(application, peer));
        let mut names = Vec::from_iter(
            self.allowed_by(application)?.iter().map(name).filter(is_mutual).map(String::from),
        );
        names.sort();
        Some(names)
    }

    /// Each application at this node that names its peers, with each of those.
    pub fn named_pairs(&self) -> impl Iterator<Item = [AppName; 2]> {
        self.shards.iter().flat_map(|shard| shard.naming.values()).flat_map(|name| {
            let peers = self.find(name).and_then(|own| self.peers(own)).unwrap_or_default();
            peers.into_iter().map(|peer| [name.clone(), peer.into()])
        })
    }

    /// The peer that a foreign application lives behind.
    pub fn behind(&self, application: Enrolment) -> Option<&str> {
        self.shard(application.shard).behind.get(&application.name_at).map(|[_, peer]| peer.as_str())
    }

    pub fn has_version_4_ids(&self, foreign: Enrolment) -> bool {
        self.shard(foreign.shard).version_4_ids.contains_key(&foreign.name_at)
    }

    /// The nodes where a foreign application has ever lived, retired ones too.
    pub fn gateways(&self) -> impl Iterator<Item = NodeId> {
        self.shards.iter().flat_map(|shard| shard.gateways.values()).flatten().copied()
    }

    /// Each foreign application at this node, with its peer.
    pub fn foreign_here(&self) -> impl Iterator<Item = (&str, Enrolment, &str)> {
        self.shards.iter().flat_map(|shard| shard.behind.values()).filter_map(|[name, peer]| {
            Some((name.as_str(), self.find(name).filter(|it| it.node == self.here)?, peer.as_str()))
        })
    }

    /// Each foreign application, with each of those that it may pair with.
    pub fn foreign_pairs(&self) -> impl Iterator<Item = [String; 2]> {
        self.shards.iter().flat_map(|shard| shard.behind.values()).flat_map(|[name, _]| {
            let peers = self.find(name).and_then(|own| self.peers(own)).unwrap_or_default();
            peers.into_iter().map(|peer| [name.to_string(), peer])
        })
    }

    /// The peer that `foreign` lives or lived behind, if a revocation has parted it from `own`. A revoked name need not be
    /// among its peers, since a network file drops that.
    pub fn behind_until_revoked(&self, foreign: &str, own: &str) -> Option<&str> {
        let (entry, partner) = (self.entry(foreign)?, self.entry(own).filter(|it| !it.is_foreign)?);
        let are_parted = partner.state == State::Revoked
            || entry.state == State::Revoked && self.named_by(entry).any(|name| name == own);
        self.behind(entry).filter(|_| are_parted)
    }

    /// Whether each allows the other. A foreign application allows only those that it names.
    pub fn may_pair(&self, a: Enrolment, b: Enrolment) -> bool {
        let allows = |owner: Enrolment, peer: Enrolment| {
            self.allowed_by(owner)
                .is_none_or(|peers| peers.binary_search(&(peer.place(), peer.name_bytes)).is_ok())
        };
        allows(a, b) && allows(b, a)
    }

    /// For an application at this node.
    pub fn max_bits_per_s(&self, application: Enrolment) -> Option<NonZeroU32> {
        self.shard(application.shard).caps.get(&application.name_at).copied()
    }

    /// Likewise.
    pub fn accepts_certificate(&self, application: Enrolment, fingerprint: &Fingerprint) -> bool {
        let only = self.shard(application.shard).only_certs.get(&application.name_at);
        only.is_none_or(|certs| certs.contains(fingerprint))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build(text: &str) -> Result<AppIndex> {
        let nodes = HashMap::from([("a".into(), NodeId(0)), ("b".into(), NodeId(1))]);
        Ok(AppIndex::build(text, [], &nodes, NodeId(0))?.0)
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
        let bytes =
            index.shards.iter().map(|shard| shard.names.capacity() + shard.enrolments.allocation_size());
        assert!(bytes.sum::<usize>() < 4_000_000);
    }
}
