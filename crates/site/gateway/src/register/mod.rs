//! An ID belongs to one pair in the whole network, and the gateways' **registers** say which.
//!
//! A gateway's register is kept by a few nodes, whatever its pairs are and wherever they live. Before a key crosses,
//! most of those nodes store its ID. Before a peer's key is taken in, so many nodes of every register are heard that one
//! of them has any earlier ID. Storing comes first, so of two intakes at once, one at least meets the other.
//!
//! A node counts if both of its machines answer, or one that serves alone. It is heard only through a machine whose copy
//! is [whole](copying).

mod copying;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use futures_util::future::{join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use uuid::Uuid;

use crate::book::{Findings, Listing, Owner};
use crate::errand::Task;
use crate::planted::{self, Bug};
use crate::{Failure, Gateway, Machine, Pair, Revoked, Route, lock};
use copying::{Copies, Cursor};

/// Who keeps one gateway's IDs.
#[derive(Clone, Debug)]
pub struct Register {
    /// Its node's name. It may be retired.
    pub gateway: String,
    /// By their names.
    pub nodes: BTreeMap<String, Vec<Machine>>,
    /// The machines of each other node that [may have kept it](Self::candidates).
    former: Vec<Vec<Machine>>,
    /// How many nodes have been linked to the gateway, plus how many have been gateways. It only rises.
    joined: usize,
    /// Likewise [how many of them have retired](Self::retirements).
    retired: usize,
}

/// A register's keepers, and its [retirements](Register::retirements). The keepers of an earlier map can come together
/// again, but never with the same count.
pub type Roster = (Vec<String>, usize);

impl Register {
    /// `neighbours` are all that have been linked to the gateway, retired or not. `node` gives one's name and machines.
    pub fn new<N: Copy + Ord>(
        gateway: N,
        neighbours: &BTreeSet<N>,
        gateways: &BTreeSet<N>,
        is_retired: impl Fn(&N) -> bool,
        node: impl Fn(N) -> (String, Vec<Machine>),
    ) -> Self {
        let near = || neighbours.iter().copied();
        let keepers = Self::keepers(gateway, near(), gateways, &is_retired);
        let former = &Self::candidates(near(), gateways, &is_retired) - &keepers;
        Self {
            gateway: node(gateway).0,
            nodes: keepers.into_iter().map(&node).collect(),
            former: former.into_iter().map(|it| node(it).1).collect(),
            joined: neighbours.len() + gateways.len(),
            retired: Self::retirements(near(), gateways, is_retired),
        }
    }

    /// The nodes that keep one: the gateway's and three that have been linked to it, as far as they are not retired. Other
    /// gateways make up a third, so that retirements pass the IDs on.
    pub fn keepers<N: Copy + Ord>(
        gateway: N,
        neighbours: impl IntoIterator<Item = N>,
        gateways: &BTreeSet<N>,
        is_retired: impl Fn(&N) -> bool,
    ) -> BTreeSet<N> {
        let near = [gateway].into_iter().chain(BTreeSet::from_iter(neighbours));
        let mut keepers = BTreeSet::from_iter(near.filter(|it| !is_retired(it)).take(4));
        let mut others = gateways.iter().filter(|it| !is_retired(it));
        while keepers.len() < 3
            && let Some(other) = others.next()
        {
            keepers.insert(*other);
        }
        keepers
    }

    /// Every node that is not retired, and that keeps one or may have done. No map says which have.
    pub fn candidates<N: Copy + Ord>(
        neighbours: impl IntoIterator<Item = N>,
        gateways: &BTreeSet<N>,
        is_retired: impl Fn(&N) -> bool,
    ) -> BTreeSet<N> {
        neighbours.into_iter().chain(gateways.iter().copied()).filter(|it| !is_retired(it)).collect()
    }

    /// How many nodes that may have kept one have retired.
    pub fn retirements<N: Copy + Ord>(
        neighbours: impl IntoIterator<Item = N>,
        gateways: &BTreeSet<N>,
        is_retired: impl Fn(&N) -> bool,
    ) -> usize {
        Self::candidates(neighbours, gateways, |it| !is_retired(it)).len()
    }

    /// How many nodes must store an ID.
    pub fn to_store(nodes: usize) -> usize {
        nodes / 2 + 1
    }

    /// How many nodes are sure to include one of those.
    fn to_hear(&self) -> usize {
        self.nodes.len().div_ceil(2)
    }

    fn machines(&self) -> impl Iterator<Item = &Machine> {
        self.nodes.values().flatten()
    }

    fn former_machines(&self) -> impl Iterator<Item = &Machine> {
        self.former.iter().flatten()
    }

    fn gateways_machines(&self) -> &[Machine] {
        self.nodes.get(&self.gateway).map_or(&[], Vec::as_slice)
    }

    fn is_kept_here(&self) -> bool {
        self.machines().any(|machine| machine.is_this_one)
    }

    /// What two machines must agree on. They need not agree on a node's machines, since those speak for each other.
    fn roster(&self) -> Roster {
        let retired = if planted::has(Bug::KeepersByName) { 0 } else { self.retired };
        (self.nodes.keys().cloned().collect(), retired)
    }
}

/// Every register. A machine answers only one that has the same, so no ID is stored or sought by an earlier map.
#[derive(Default)]
struct Layout {
    registers: Vec<Register>,
    digest: u64,
}

#[derive(Default)]
pub struct Registers {
    layout: Mutex<Arc<Layout>>,
    copies: Copies,
}

impl Registers {
    pub fn set(&self, registers: Vec<Register>) {
        let terms = Vec::from_iter(registers.iter().map(|it| (&it.gateway, it.roster())));
        let digest = Sha256::digest(serde_json::to_vec(&terms).expect("they are plain data"));
        let digest = u64::from_le_bytes(*digest.first_chunk().expect("a digest is longer"));
        self.copies.retain(&registers);
        *lock(&self.layout) = Arc::new(Layout { registers, digest });
        self.review();
    }

    /// This machine's copies may no longer be whole.
    pub fn review(&self) {
        self.copies.news.notify_one();
    }

    /// The machines of every gateway that is not retired, even one whose pairs have all been revoked.
    pub fn gateways(&self) -> Vec<Machine> {
        self.layout().registers.iter().flat_map(Register::gateways_machines).cloned().collect()
    }

    fn layout(&self) -> Arc<Layout> {
        lock(&self.layout).clone()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquiry {
    layout: u64,
    gateway: String,
    pub(crate) query: Query,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Query {
    /// What is known of these IDs. With `keep_s`, they are then stored as the pair's.
    Find {
        ids: Vec<Uuid>,
        revoked: Revoked,
        keep_s: Option<u32>,
    },
    Page(Cursor),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    /// `None` if the machine had no role, or that changed meanwhile.
    standing: Option<Standing>,
    findings: Findings,
    page: Vec<Listing>,
    next: Cursor,
    /// With a page: its book [has been whole](crate::book::Table::note_keepers) among the present keepers.
    was_whole: bool,
}

/// How far a machine's word goes for its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Standing {
    run: u64,
    partner: Option<u64>,
    /// Its partner cannot serve before the two have had a new session, in which that one copies from it.
    is_alone: bool,
    /// It has every ID that its node has stored for this register.
    is_intact: bool,
    /// And it has caught up since the register's nodes last changed.
    is_whole: bool,
}

/// The machines of a register that have answered.
#[derive(Default)]
struct Heard(Vec<(Machine, Option<Standing>)>);

impl Heard {
    fn has(&self, machine: &Machine) -> bool {
        self.0.iter().any(|(heard, _)| heard == machine)
    }

    /// Whether a machine that `is_fit` has answered, and so has the partner that could serve in its place.
    fn counts(&self, node: &[Machine], is_fit: fn(&Standing) -> bool) -> bool {
        let own = || self.0.iter().filter(|(machine, _)| node.contains(machine)).filter_map(|(_, it)| *it);
        own().filter(is_fit).any(|it| it.is_alone || own().any(|other| Some(other.run) == it.partner))
    }

    fn count(&self, register: &Register, is_fit: fn(&Standing) -> bool) -> usize {
        register.nodes.values().filter(|node| self.counts(node, is_fit)).count()
    }

    /// This machine's node is among them, so that it has every ID whichever others come to keep the register.
    fn has_stored(&self, register: &Register) -> bool {
        self.0.iter().any(|(machine, _)| machine.is_this_one)
            && self.counts(register.gateways_machines(), |_| true)
            && self.count(register, |_| true) >= Register::to_store(register.nodes.len())
    }

    fn knows_all(&self, register: &Register) -> bool {
        let is_fit = |it: &Standing| it.is_whole || planted::has(Bug::TrustEmptyRegister);
        self.count(register, is_fit) >= register.to_hear()
    }
}

impl Gateway {
    /// Until `finalise`, a register's keepers may run release 0.4.0. They are then asked, so that those which can are ready
    /// for it, but nothing waits for them.
    pub(crate) async fn once_finalised<T>(
        &self,
        asking: impl Future<Output = Result<T, Failure>>,
    ) -> Result<Option<T>, Failure> {
        if self.host.is_finalised() {
            return asking.await.map(Some);
        }
        // An errand goes on if it is dropped.
        asking.now_or_never();
        Ok(None)
    }

    /// For keys of ours, whose IDs no other pair can have had.
    pub(crate) async fn register_own(
        &self,
        route: &Route,
        ids: Vec<Uuid>,
        keep_s: u32,
    ) -> Result<(), Failure> {
        let layout = self.state.registers.layout();
        let query = Query::Find { ids, revoked: route.revoked, keep_s: Some(keep_s) };
        self.canvass(&layout, own_register(&layout)?, route.names(), query, Heard::has_stored).await.map(drop)
    }

    /// For a peer's keys. It fails unless the findings hold for the whole network.
    pub(crate) async fn register(&self, route: &Route, ids: Vec<Uuid>) -> Result<Findings, Failure> {
        let (layout, names) = (self.state.registers.layout(), route.names());
        let (own, find) = (own_register(&layout)?, |keep_s| Query::Find {
            ids: ids.clone(),
            revoked: route.revoked,
            keep_s,
        });
        let is_done = |heard: &Heard, own: &Register| heard.has_stored(own) && heard.knows_all(own);
        let mut findings = self.canvass(&layout, own, names, find(Some(route.keep_s())), is_done).await?;
        let others = layout.registers.iter().filter(|it| it.gateway != own.gateway);
        let others = others.filter(|_| !planted::has(Bug::OwnRegisterOnly));
        let asking = others.map(|it| self.canvass(&layout, it, names, find(None), Heard::knows_all));
        try_join_all(Vec::from_iter(asking)).await?.into_iter().for_each(|it| findings.add(it));
        Ok(findings)
    }

    /// Whether some key of these holders of the two names is remembered, by any gateway.
    pub(crate) async fn has_had_keys(&self, names: (&Pair, &str), revoked: Revoked) -> Result<bool, Failure> {
        let (layout, query) =
            (self.state.registers.layout(), Query::Find { ids: Vec::new(), revoked, keep_s: None });
        let asking = layout
            .registers
            .iter()
            .map(|it| self.canvass(&layout, it, names, query.clone(), Heard::knows_all));
        let mut outcome = Ok(false);
        for findings in join_all(Vec::from_iter(asking)).await {
            match findings {
                Ok(Findings { has_any: true, .. }) => return Ok(true),
                findings => outcome = findings.and(outcome),
            }
        }
        outcome
    }

    /// Asks all of the register's machines, and waits until enough have answered.
    async fn canvass(
        &self,
        layout: &Layout,
        register: &Register,
        names: (&Pair, &str),
        query: Query,
        is_enough: fn(&Heard, &Register) -> bool,
    ) -> Result<Findings, Failure> {
        let (own, mut answers) = (own_register(layout)?, FuturesUnordered::new());
        for machine in register.machines().cloned() {
            let asking = self.inquire(layout, register, &machine, names, query.clone());
            answers.push(async { (machine, asking.await) });
        }
        let (mut heard, mut findings) = (Heard::default(), Findings::default());
        while !is_enough(&heard, register) {
            if let (machine, Ok(mut reading)) = answers.next().await.ok_or(Failure::UNSURE)? {
                // A keeper of both registers has just been sent these IDs, and said then whether it had them.
                if register.gateway != own.gateway && own.machines().any(|it| *it == machine) {
                    reading.findings.seen.clear();
                }
                heard.0.push((machine, reading.standing));
                findings.add(reading.findings);
            }
        }
        Ok(findings)
    }

    fn inquire(
        &self,
        layout: &Layout,
        register: &Register,
        machine: &Machine,
        names: (&Pair, &str),
        query: Query,
    ) -> impl Future<Output = Result<Reading, Failure>> + use<> {
        let task =
            Task::Register(Inquiry { layout: layout.digest, gateway: register.gateway.clone(), query });
        let asking = self.ask_first_running(vec![machine.clone()], names, task);
        async { asking.await?.reading.ok_or(Failure::UNSURE) }
    }

    /// Any gateway may look an ID up. Only the register's own stores one, and only its keepers copy it.
    pub(crate) async fn serve_register(
        &self,
        caller: &str,
        pair: Pair,
        Inquiry { layout: digest, gateway, query }: Inquiry,
    ) -> Result<Reading, Failure> {
        let layout =
            Some(self.state.registers.layout()).filter(|it| it.digest == digest).ok_or(Failure::UNSURE)?;
        let may_answer = |it: &&Register| {
            it.is_kept_here()
                || matches!(query, Query::Page(_)) && it.former_machines().any(|it| it.is_this_one)
        };
        let register = layout.registers.iter().find(|it| it.gateway == gateway).filter(may_answer);
        let (register, is_caller) = (register.ok_or(Failure::UNSURE)?, |it: &Machine| it.name == caller);
        let may_ask = match query {
            Query::Find { keep_s: Some(_), .. } => register.gateways_machines().iter().any(is_caller),
            Query::Find { .. } => {
                layout.registers.iter().flat_map(Register::gateways_machines).any(is_caller)
            }
            Query::Page(_) => register.machines().any(is_caller),
        };
        if !may_ask {
            return Err(Failure::Forbidden(format!("{caller:?} has no such errand for this register")));
        }
        let before = self.standing(register);
        let reading = match query {
            Query::Page(cursor) => self.serve_page(register, cursor).await?,
            Query::Find { ids, revoked, keep_s } => {
                let finding = self.state.book.run(move |table| {
                    let (findings, owner) =
                        (table.find_ids(&pair, revoked, &ids)?, Owner::of(&pair, Some(revoked)));
                    if let Some(keep_s) = keep_s {
                        ids.into_iter().try_for_each(|id| table.list_id(Listing(id, owner, keep_s)))?;
                    }
                    Ok(findings)
                });
                Reading { findings: finding.await?, ..Reading::default() }
            }
        };
        // Otherwise the register's new keepers may have copied this book before it had these IDs.
        (self.state.registers.layout().digest == digest).then_some(()).ok_or(Failure::UNSURE)?;
        Ok(Reading { standing: before.filter(|_| before == self.standing(register)), ..reading })
    }
}

fn own_register(layout: &Layout) -> Result<&Register, Failure> {
    let is_own = |it: &&Register| it.gateways_machines().iter().any(|machine| machine.is_this_one);
    layout.registers.iter().find(is_own).ok_or(Failure::UNSURE)
}
