//! Two networks. Each has a `gate`, a `city` where its applications begin, and two nodes between them that they may move
//! to. The first has a second gateway, at `south`.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use keybraid_tls::{Authority, Credentials, Role};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rusqlite::Connection;
use tempfile::TempDir;
use tokio::sync::SetOnce;
use tokio::time::Instant;

use super::core::{Core, LIFETIME};
use super::judge::Judge;
use super::node::Run;
use super::stranger::{pair, second_pair};
use crate::book::Book;
use crate::peer::Peer;
use crate::{Gateway, Machine, Pair, Register, Route, Sealing, Settings, State, lock};

pub const PEER: &str = "abroad";
pub const NODES: [&str; 4] = ["gate", "city", "north", "south"];
/// A story may add these, which come before the others in the map.
pub const ANNEXES: [&str; 3] = ["annex-a", "annex-b", "annex-c"];
/// By network. The first also has the [stranger's](super::stranger) `max` behind its gate, and `moe` behind `south`.
pub const OWN: [&[&str]; 2] = [&["alice", "bob"], &["zoe"]];

/// A peer needs them, although no call goes by TLS.
static CERTIFICATES: LazyLock<(String, Credentials)> = LazyLock::new(|| {
    let authority = Authority::create("search").unwrap();
    (authority.pem().cert.clone(), authority.issue(Role::Node, "gate", &[]).unwrap().credentials().unwrap())
});

/// Each with its master's network.
pub fn pairs() -> [(usize, Pair); 3] {
    [(0, "alice", "zoe"), (1, "zoe", "alice"), (1, "zoe", "bob")]
        .map(|(network, master, slave)| (network, Pair { master: master.into(), slave: slave.into() }))
}

pub struct Server {
    pub disk: Arc<Mutex<Connection>>,
    pub run: Option<(Arc<Run>, Gateway)>,
    /// From every other machine. Applications still reach it.
    pub is_cut: bool,
    /// From its next start.
    pub version_4_ids: bool,
    pub absences: u64,
    /// It keeps the registers of the map that it has.
    pub hears_no_change: bool,
}

impl Server {
    pub fn new() -> Self {
        Self {
            disk: empty_disk(),
            run: None,
            is_cut: false,
            version_4_ids: false,
            absences: 0,
            hears_no_change: false,
        }
    }
}

pub struct Network {
    pub core: Core,
    pub servers: BTreeMap<String, Server>,
    /// The nodes where each application has lived, its present one last.
    pub homes: BTreeMap<String, Vec<&'static str>>,
    /// The names that have been revoked, and not enrolled again.
    pub vacant: BTreeSet<String>,
    /// The pairs that a restriction has parted.
    pub parted: BTreeSet<Pair>,
    pub retired: BTreeSet<&'static str>,
    /// The [`ANNEXES`] that have been linked to the first gateway.
    pub linked: BTreeSet<&'static str>,
    pub is_finalised: bool,
    /// Its foreign applications are enrolled so.
    pub version_4_ids: bool,
    /// When a machine of each node last came or went.
    pub regrouped: BTreeMap<&'static str, Instant>,
    pub sync_ms: u64,
}

/// How calls fare between the two gateways.
#[derive(Clone, Copy, Default)]
pub struct Border {
    pub delay_ms: u64,
    /// Of a hundred calls, how many are lost, lose their answers, and come again later.
    pub mishaps: u64,
}

pub struct World {
    seed: u64,
    began: Instant,
    networks: [Mutex<Network>; 2],
    judge: Mutex<Judge>,
    pub border: Mutex<Border>,
    pub calm: SetOnce<()>,
    /// Of every draw so far, in their order.
    pub digest: Mutex<u64>,
    folder: TempDir,
}

pub fn node_of(machine: &str) -> &'static str {
    NODES.into_iter().chain(ANNEXES).find(|node| machine.starts_with(node)).unwrap()
}

pub fn empty_disk() -> Arc<Mutex<Connection>> {
    Arc::new(Mutex::new(Connection::open_in_memory().unwrap()))
}

impl World {
    pub fn start(seed: u64) -> Arc<Self> {
        let network = |number: usize| {
            let has_standby = |node: &&str| draw((seed, number, node), 2) == 0;
            let standbys =
                NODES[..3].iter().copied().filter(has_standby).map(|node| format!("{node}.standby"));
            let server = |name| (name, Server::new());
            let home = |name: &str| match (number, name) {
                (0, "moe") => vec!["south"],
                _ => vec![if OWN[number].contains(&name) { "city" } else { "gate" }],
            };
            let mut core = Core::default();
            core.number = number;
            Mutex::new(Network {
                core,
                servers: NODES.map(String::from).into_iter().chain(standbys).map(server).collect(),
                homes: ["alice", "bob", "zoe", "max", "moe"].map(|name| (name.into(), home(name))).into(),
                vacant: BTreeSet::new(),
                parted: BTreeSet::new(),
                retired: BTreeSet::new(),
                linked: BTreeSet::new(),
                is_finalised: true,
                version_4_ids: false,
                regrouped: BTreeMap::new(),
                sync_ms: 2,
            })
        };
        let (judge, border, calm, folder) =
            (Mutex::default(), Mutex::default(), SetOnce::new(), TempDir::new().unwrap());
        std::fs::write(folder.path().join("ca.pem"), &CERTIFICATES.0).unwrap();
        let world = Arc::new(Self {
            seed,
            began: Instant::now(),
            networks: [0, 1].map(network),
            judge,
            border,
            calm,
            digest: Mutex::default(),
            folder,
        });
        for number in [0, 1] {
            world.names(number).iter().for_each(|name| world.boot(number, name));
        }
        world
    }

    /// Each run refers to the world.
    pub fn stop(&self) {
        self.networks
            .iter()
            .for_each(|network| lock(network).servers.values_mut().for_each(|it| it.run = None));
    }

    pub fn network(&self, number: usize) -> MutexGuard<'_, Network> {
        lock(&self.networks[number])
    }

    pub fn judge(&self) -> MutexGuard<'_, Judge> {
        lock(&self.judge)
    }

    pub fn names(&self, number: usize) -> Vec<String> {
        self.network(number).servers.keys().cloned().collect()
    }

    pub fn rng(&self, user: impl Hash) -> StdRng {
        StdRng::seed_from_u64(draw((self.seed, user), u64::MAX))
    }

    /// Below `limit`. It goes by the time, so that the order of tasks matters little.
    pub fn draw(&self, what: impl Hash, limit: u64) -> u64 {
        let (occasion, mut digest) = ((self.seed, self.began.elapsed(), what), lock(&self.digest));
        *digest = draw((*digest, &occasion), u64::MAX);
        draw(occasion, limit)
    }

    /// With `KEYBRAID_GATEWAY_LOG` set, it is printed.
    pub fn log(&self, what: std::fmt::Arguments) {
        if std::env::var_os("KEYBRAID_GATEWAY_LOG").is_some() {
            println!("{:8.3} {what}", self.began.elapsed().as_secs_f64());
        }
    }

    pub fn is_synchronous(&self, number: usize) -> bool {
        draw((self.seed, number), 4) == 0
    }

    pub fn boot(self: &Arc<Self>, number: usize, name: &str) {
        let (id, is_alive) = (self.draw((number, name), u64::MAX), AtomicBool::new(true));
        let run = Arc::new(Run {
            world: self.clone(),
            number,
            name: name.into(),
            id,
            is_alive,
            has_full_queue: false.into(),
        });
        let urls =
            Vec::from_iter(self.network(1 - number).machines("gate", "").into_iter().map(|it| it.name));
        let urls = Vec::from_iter(
            urls.iter().map(|name| format!("https://{name}.{}", ["west", "east"][1 - number])),
        );
        let version_4_ids = self.network(number).servers[name].version_4_ids;
        let settings = format!(
            "[[peer]]\nname = '{PEER}'\nlisten = '127.0.0.1:0'\nown_url = 'https://{name}.{}'\nurls = {urls:?}\n\
             ca = 'ca.pem'\nmachines = ['gate']\nsynchronous = {}\nversion_4_ids = {version_4_ids}",
            ["west", "east"][number],
            self.is_synchronous(number)
        );
        let settings = Settings::parse(&settings, self.folder.path()).unwrap().peers;
        let peer =
            |it| (PEER.to_string(), Arc::new(Peer::new(it, &CERTIFICATES.1, Some(run.clone())).unwrap()));
        let is_gateway = self.network(number).gateways().contains(node_of(name));
        let peers = settings.into_iter().filter(|_| is_gateway).map(peer).collect();
        let (disk, own) = (self.network(number).servers[name].disk.clone(), run.clone());
        let queued = run.clone();
        let book = Book::simulated(
            disk,
            Sealing::new(name.as_bytes(), self.network(number).is_finalised),
            move || own.sync_time(),
            move || !queued.has_full_queue.load(SeqCst),
        );
        let gateway =
            Gateway { state: Arc::new(State::with(peers, book, Some(run.clone()))), host: run.clone() };
        self.regroup(number, name, |server| server.run = Some((run, gateway.clone())));
        tokio::spawn(gateway.clone().do_chores());
        let pairs = self.network(number).listed();
        gateway.catch_up(pairs);
    }

    pub fn kill(&self, number: usize, name: &str) {
        self.regroup(number, name, |server| {
            server.run.take().iter().for_each(|it| it.0.is_alive.store(false, SeqCst))
        });
    }

    pub fn regroup(&self, number: usize, name: &str, change: impl FnOnce(&mut Server)) {
        let mut network = self.network(number);
        let has_partner = network.machines(node_of(name), "").len() == 2;
        let server = network.servers.get_mut(name).unwrap();
        change(server);
        server.absences += u64::from(has_partner);
        server.run.iter().for_each(|(_, gateway)| gateway.state.review_registers());
        network.regrouped.insert(node_of(name), Instant::now());
    }

    /// Every running machine has it at once.
    pub fn amend(&self, number: usize, change: impl FnOnce(&mut Network)) {
        change(&mut self.network(number));
        let pairs = self.network(number).listed();
        let hearing = |it: &Server| it.run.clone().filter(|_| !it.hears_no_change);
        let runs = Vec::from_iter(self.network(number).servers.values().filter_map(hearing));
        runs.iter().for_each(|(_, gateway)| gateway.catch_up(pairs.clone()));
    }

    pub fn gateways(&self, number: usize) -> Vec<Gateway> {
        self.network(number).servers.values().filter_map(|it| Some(it.run.as_ref()?.1.clone())).collect()
    }
}

fn neighbours(node: &str) -> [&'static str; 2] {
    if ["gate", "city"].contains(&node) { ["north", "south"] } else { ["city", "gate"] }
}

fn draw(what: impl Hash, limit: u64) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(what) % limit
}

impl Network {
    pub fn machines(&self, node: &str, asker: &str) -> Vec<Machine> {
        let machine =
            |name: &String| Machine { name: name.clone(), url: name.clone(), is_this_one: name == asker };
        let own = self.servers.keys().filter(|name| node_of(name) == node && !self.retired.contains(node));
        own.map(machine).collect()
    }

    /// The runs of a node that can serve. The first is active.
    pub fn serving(&self, node: &str) -> Vec<Arc<Run>> {
        let own = self.servers.iter().filter(|(name, server)| node_of(name) == node && !server.is_cut);
        own.filter_map(|(_, server)| Some(server.run.as_ref()?.0.clone())).collect()
    }

    pub fn home(&self, name: &str) -> &'static str {
        self.homes[name].last().unwrap()
    }

    pub fn gateways(&self) -> BTreeSet<&'static str> {
        ["max", "moe"].map(|name| self.home(name)).into()
    }

    pub fn registers(&self, asker: &str) -> Vec<Register> {
        let gateways = self.gateways();
        let register = |&gateway: &&'static str| {
            let is_retired = |it: &&str| self.retired.contains(it);
            let near = self.linked.iter().copied().filter(|_| gateway == "gate").chain(neighbours(gateway));
            Register::new(gateway, &near.collect(), &gateways, is_retired, |node| {
                (node.into(), self.machines(node, asker))
            })
        };
        gateways.iter().map(register).collect()
    }

    fn named(&self) -> impl Iterator<Item = Pair> {
        let strangers = ["alice", "bob"].into_iter().flat_map(|slave| [pair(slave), second_pair(slave)]);
        let strangers = strangers.filter(|_| self.core.number == 0);
        pairs().map(|(_, pair)| pair).into_iter().chain(strangers)
    }

    fn listed(&self) -> HashSet<Pair> {
        self.named().filter(|pair| !self.is_vacant(pair) && !self.parted.contains(pair)).collect()
    }

    pub fn is_vacant(&self, pair: &Pair) -> bool {
        self.vacant.contains(&pair.master) || self.vacant.contains(&pair.slave)
    }

    pub fn route(&self, pair: Pair, asker: &str) -> Option<Route> {
        self.whereabouts(pair, asker).filter(|route| !self.parted.contains(&route.pair))
    }

    /// As a node makes it.
    pub fn whereabouts(&self, pair: Pair, asker: &str) -> Option<Route> {
        (!self.is_vacant(&pair)).then_some(())?;
        let is_inward = !OWN[self.core.number].contains(&&*pair.master);
        let (own, foreign) =
            if is_inward { (&pair.slave, &pair.master) } else { (&pair.master, &pair.slave) };
        let (homes, gateway) = (&self.homes[own], self.home(foreign));
        let (home, neighbours) = (*homes.last()?, neighbours(gateway));
        let keepers = Vec::from_iter(neighbours.into_iter().filter(|_| home == gateway));
        let mut former = BTreeSet::from_iter(homes.iter().copied());
        former.extend(neighbours.into_iter().filter(|_| homes.contains(&gateway)));
        former.retain(|node| ![home, gateway].contains(node) && !keepers.contains(node));
        let revoked = self.core.counts(&pair);
        Some(Route {
            terms: draw((revoked, homes), u64::MAX),
            pair,
            peer: PEER.into(),
            is_inward,
            gateway: self.machines(gateway, asker),
            home: self.machines(home, asker),
            keepers: keepers.into_iter().flat_map(|node| self.machines(node, asker)).collect(),
            former: former.into_iter().flat_map(|node| self.machines(node, asker)).collect(),
            revoked,
            key_lifetime_s: LIFETIME.as_secs(),
            version_4_ids: self.version_4_ids,
        })
    }
}

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}
