//! Both ends of a tunnel, on models of the devices. Either agent crashes at any step, and their messages are lost,
//! delayed, repeated and replayed. The node gives any key as often as it is asked. `SEEDS=N` runs more.

use std::collections::{BTreeMap, BTreeSet};

use keybraid_client::{Secret, Uuid};
use keybraid_tunnel::protocol::*;
use rand::prelude::*;

const TICK: Millis = 50;
const INTERVAL: Millis = 20 * SECOND;
const MAX_AGE: Millis = 240 * SECOND;
const LONGEST_RESTART: Millis = 3 * SECOND;
const MASTER: usize = 0;
const SLAVE: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// One key at a time, and the master's loading ends the session.
    WireGuard,
    /// Keys and sessions side by side.
    Ipsec,
}

#[derive(Clone, Copy, Default)]
struct Faults {
    crash: f64,
    loss: f64,
    replay: f64,
    /// Of the device, the disk and the node.
    failure: f64,
    no_key: bool,
    no_handshake: bool,
}

const ROUGH: Faults =
    Faults { crash: 0.03, loss: 0.3, replay: 0.02, failure: 0.0, no_key: false, no_handshake: false };

#[derive(Default)]
struct Site {
    agent: Option<End>,
    starts_at: Millis,
    record: Record,
    loaded: BTreeSet<Mark>,
    sessions: BTreeSet<Mark>,
    /// When the newest key that it has been given was issued.
    newest: Millis,
}

struct World {
    kind: Kind,
    rng: StdRng,
    now: Millis,
    faults: Faults,
    sites: [Site; 2],
    issued: BTreeMap<Uuid, (Millis, Secret)>,
    /// When the node issued what each key was derived from.
    born: BTreeMap<Mark, Millis>,
    used: BTreeSet<Uuid>,
    in_flight: Vec<(Millis, usize, Message)>,
    recording: Vec<(usize, Message)>,
    crashes: BTreeSet<(usize, String, bool)>,
    down_for: Millis,
    longest_down: Millis,
}

impl World {
    /// With its first key in use.
    fn new(kind: Kind, seed: u64) -> Self {
        let mut world = Self {
            kind,
            rng: StdRng::seed_from_u64(seed),
            now: SECOND,
            faults: Faults::default(),
            sites: Default::default(),
            issued: BTreeMap::new(),
            born: BTreeMap::new(),
            used: BTreeSet::new(),
            in_flight: Vec::new(),
            recording: Vec::new(),
            crashes: BTreeSet::new(),
            down_for: 0,
            longest_down: 0,
        };
        world.run(3 * SECOND, Faults::default());
        assert!(world.carrying().is_some());
        world.longest_down = 0;
        world
    }

    fn carrying(&self) -> Option<Mark> {
        self.sites[MASTER].sessions.intersection(&self.sites[SLAVE].sessions).next().copied()
    }

    fn run(&mut self, time: Millis, faults: Faults) {
        self.faults = faults;
        for _ in 0..time / TICK {
            self.now += TICK;
            if self.rng.random_bool(faults.replay) {
                let (to, message) = self.recording.choose(&mut self.rng).unwrap().clone();
                self.in_flight.push((self.now, to, message));
            }
            [MASTER, SLAVE].into_iter().for_each(|at| self.turn(at));
            let shared: Vec<Mark> =
                self.sites[MASTER].loaded.intersection(&self.sites[SLAVE].loaded).copied().collect();
            if !faults.no_handshake {
                self.sites.iter_mut().for_each(|site| site.sessions.extend(&shared));
            }
            self.down_for = if self.carrying().is_some() { 0 } else { self.down_for + TICK };
            self.longest_down = self.longest_down.max(self.down_for);
            // A device that fails cannot be stopped, nor one whose agent keeps crashing.
            if let Some(mark) = self.carrying().filter(|_| faults.failure == 0.0) {
                let slack = if faults.crash > 0.0 { 3 * LONGEST_RESTART } else { 0 };
                assert!(self.now <= self.born[&mark] + MAX_AGE + slack, "a key is in use past its age");
            }
        }
    }

    fn turn(&mut self, at: usize) {
        let (now, site) = (self.now, &mut self.sites[at]);
        let arrived: Vec<_> =
            self.in_flight.extract_if(.., |(due, to, _)| *to == at && *due <= now).collect();
        if now < site.starts_at {
            return;
        }
        let mut agent = site.agent.take().unwrap_or_else(|| {
            let [name, master, slave] = ["office", "alice", "bob"].map(Into::into);
            let terms = Terms { name, master, slave, interval: INTERVAL, max_age: MAX_AGE };
            End::new(terms, at == MASTER, site.record.clone(), StdRng::from_rng(&mut self.rng))
        });
        let mut arrived = arrived.into_iter();
        for _ in 0..1000 {
            agent.take_turn(now);
            let step = agent.next(now);
            let name = name_of(&step);
            if self.crashes_at(at, name, false) {
                return;
            }
            match step {
                Step::Do(job) => agent.finish(now, self.carry_out(at, job)),
                Step::Send(message) => self.send(1 - at, message),
                Step::Report(Event::InUse(id)) => {
                    assert!(self.sites[at].sessions.contains(&agent.held().unwrap().key.mark()));
                    self.used.insert(id);
                }
                Step::Report(_) => {}
                Step::Wait(time) if time <= now => {}
                Step::Wait(_) => match arrived.next() {
                    Some((.., message)) => {
                        agent.receive(now, message).into_iter().for_each(|it| self.send(1 - at, it))
                    }
                    None => return self.sites[at].agent = Some(agent),
                },
            }
            if self.crashes_at(at, name, true) {
                return;
            }
        }
        panic!("an agent spins");
    }

    fn crashes_at(&mut self, at: usize, step: &str, is_done: bool) -> bool {
        // The commonest steps would take all the crashes.
        let rarity = match step {
            "wait" => 0.002,
            "probe" | "audit" | "try" => 0.05,
            _ => 1.0,
        };
        let crashes = self.rng.random_bool(self.faults.crash * rarity);
        if crashes {
            self.sites[at].starts_at = self.now + self.rng.random_range(0..=LONGEST_RESTART);
            self.crashes.insert((at, step.into(), is_done));
        }
        crashes
    }

    fn send(&mut self, to: usize, message: Message) {
        for chance in [1.0 - self.faults.loss, self.faults.replay] {
            if self.rng.random_bool(chance) {
                self.in_flight.push((self.now + self.rng.random_range(0..200), to, message.clone()));
            }
        }
        if !matches!(message.says, Says::Probe) {
            self.recording.push((to, message));
        }
    }

    fn carry_out(&mut self, at: usize, job: Job) -> Outcome {
        // Half the failures come after the job has had its effect.
        let mut fails = || self.rng.random_bool(self.faults.failure / 2.0);
        let (early, late) = (fails(), fails());
        if early || self.faults.no_key && matches!(job, Job::Fetch { .. }) {
            return Outcome::Failed("it failed".into());
        }
        let outcome = self.effect(at, job);
        if late { Outcome::Failed("it timed out".into()) } else { outcome }
    }

    fn effect(&mut self, at: usize, job: Job) -> Outcome {
        let (site, is_wireguard) = (&mut self.sites[at], self.kind == Kind::WireGuard);
        match job {
            Job::Fetch { id, .. } => {
                let id = id.unwrap_or(Uuid::from_u128(self.issued.len() as u128));
                let new = || (self.now, Secret::copy_of(&self.rng.random::<[u8; 32]>()));
                return Outcome::Fetched(id, self.issued.entry(id).or_insert_with(new).1.clone());
            }
            Job::Save(record) => site.record = record,
            Job::Load { trial: Trial { held, starts_session, .. }, .. } => {
                let (mark, born) = (held.key.mark(), self.issued[&held.id].0);
                assert!(
                    born > site.newest || born == site.newest && self.born.contains_key(&mark),
                    "an old key"
                );
                self.born.insert(mark, born);
                site.newest = born;
                if is_wireguard {
                    site.loaded.clear();
                    site.sessions.retain(|_| !starts_session);
                }
                site.loaded.insert(mark);
            }
            Job::Try(trial) => return Outcome::Seen(site.sessions.contains(&trial.held.key.mark())),
            Job::Settle { keep, .. } => {
                let keep = keep.map(|key| key.mark());
                site.loaded = keep.into_iter().filter(|_| is_wireguard).collect();
                site.sessions.retain(|mark| Some(*mark) == keep);
            }
            Job::IsStalled => {
                return Outcome::Seen(is_wireguard && self.sites[MASTER].loaded != self.sites[SLAVE].loaded);
            }
            Job::Audit(None) => return Outcome::Seen(site.sessions.is_empty()),
            Job::Audit(Some(key)) => {
                return Outcome::Seen(
                    if is_wireguard { &site.loaded } else { &site.sessions }.contains(&key.mark()),
                );
            }
        }
        Outcome::Done
    }

    /// Within `time` of the last fault, for a moment at least.
    #[track_caller]
    fn comes_to_one_fresh_key(&mut self, time: Millis) {
        let (began, deadline) = (self.now, self.now + time);
        while !self.agrees() || self.born[&self.carrying().unwrap()] < began {
            assert!(self.now < deadline, "the ends have no new key in common");
            self.run(TICK, Faults::default());
        }
    }

    fn agrees(&self) -> bool {
        let [master, slave] = &self.sites;
        let holds = |site: &Site| site.agent.as_ref().and_then(End::held).map(|held| held.key.mark());
        let are_alike = master.sessions == slave.sessions && master.loaded == slave.loaded;
        are_alike && master.sessions.len() == 1 && [holds(master), holds(slave)] == [self.carrying(); 2]
    }
}

fn name_of(step: &Step) -> &'static str {
    match step {
        Step::Do(Job::Fetch { .. }) => "fetch",
        Step::Do(Job::Save(_)) => "save",
        Step::Do(Job::Load { .. }) => "load",
        Step::Do(Job::Try(_)) => "try",
        Step::Do(Job::Settle { .. }) => "settle",
        Step::Do(Job::Audit(_) | Job::IsStalled) => "audit",
        Step::Send(Message { says: Says::Probe, .. }) => "probe",
        Step::Send(_) => "send",
        Step::Report(_) => "report",
        Step::Wait(_) => "wait",
    }
}

fn for_each_seed(mut test: impl FnMut(&mut World)) {
    for seed in 0..std::env::var("SEEDS").map_or(100, |seeds| seeds.parse().unwrap()) {
        for kind in [Kind::WireGuard, Kind::Ipsec] {
            let passed =
                std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| test(&mut World::new(kind, seed))));
            assert!(passed.is_ok(), "{kind:?}, seed {seed}");
        }
    }
}

#[test]
fn a_calm_tunnel_uses_every_key_and_one_for_each_interval() {
    for_each_seed(|world| {
        world.run(10 * INTERVAL, Faults::default());
        world.comes_to_one_fresh_key(INTERVAL + SECOND);
        assert!((12..=13).contains(&world.issued.len()) && world.used.len() == world.issued.len());
        assert_eq!(world.longest_down, 0);
    });
}

#[test]
fn a_tunnel_stays_up_through_crashes_at_every_step_and_a_hostile_line() {
    let mut crashes = BTreeSet::new();
    for_each_seed(|world| {
        world.run(600 * SECOND, ROUGH);
        assert!(world.used.len() >= 20, "only {} keys", world.used.len());
        world.comes_to_one_fresh_key(INTERVAL + 30 * SECOND);
        assert_eq!(world.longest_down, 0);
        crashes.append(&mut world.crashes);
    });
    // Before and after each of ten kinds of step at both ends, but the slave never probes.
    assert_eq!(crashes.len(), 2 * (2 * 10 - 1), "{crashes:?}");
}

#[test]
fn ends_that_never_speak_again_agree_on_a_key_and_stop_at_its_age() {
    for_each_seed(|world| {
        // In the middle of a round.
        while world.issued.len() < 3 {
            world.run(TICK, ROUGH);
        }
        let time = world.rng.random_range(0..SECOND);
        world.run(time, ROUGH);
        let silence = Faults { loss: 1.0, ..Faults::default() };
        world.run(35 * SECOND, silence);
        assert!(world.agrees() && world.longest_down == 0);
        world.run(MAX_AGE, silence);
        assert!(world.sites.iter().all(|site| site.sessions.is_empty() && site.loaded.is_empty()));
        world.comes_to_one_fresh_key(3 * SECOND);
    });
}

#[test]
fn neither_restarts_nor_replays_make_a_key_younger() {
    for_each_seed(|world| {
        world.run(3 * INTERVAL, ROUGH);
        world.run(MAX_AGE + 15 * SECOND, Faults { no_key: true, replay: 0.5, ..ROUGH });
        assert!(world.carrying().is_none());
        world.comes_to_one_fresh_key(15 * SECOND);
    });
}

#[test]
fn either_agent_alone_stops_the_tunnel() {
    for_each_seed(|world| {
        let dead = world.rng.random_range(0..2);
        (world.sites[dead].agent, world.sites[dead].starts_at) = (None, world.now + MAX_AGE + SECOND);
        world.run(MAX_AGE, Faults::default());
        assert!(world.carrying().is_none() && world.issued.len() == 1, "no key is fetched for a silent peer");
        world.comes_to_one_fresh_key(5 * SECOND);
    });
}

#[test]
fn a_key_that_is_only_loaded_does_not_count() {
    for_each_seed(|world| {
        world.run(MAX_AGE, Faults { no_handshake: true, ..Faults::default() });
        assert!(world.used.len() == 1 && world.sites.iter().all(|site| site.record.held.is_none()));
        assert!(world.issued.len() < 15, "{} keys were spent in vain", world.issued.len());
        world.comes_to_one_fresh_key(45 * SECOND);
    });
}

/// S180
#[test]
fn a_key_that_works_ends_the_pause_that_failures_brought() {
    for_each_seed(|world| {
        world.run(MAX_AGE, Faults { no_handshake: true, ..Faults::default() });
        world.comes_to_one_fresh_key(45 * SECOND);
        world.run(TICK, Faults::default());
        world.comes_to_one_fresh_key(INTERVAL + 2 * SECOND);
    });
}

#[test]
fn a_wireguard_slave_that_dies_in_a_rekey_leaves_one_key_in_both_devices() {
    let mut world = World::new(Kind::WireGuard, 0);
    while world.born.len() < 2 {
        world.run(TICK, Faults::default());
    }
    // It has loaded the key, and its answer dies with it.
    world.in_flight.clear();
    (world.sites[SLAVE].agent, world.sites[SLAVE].starts_at) = (None, Millis::MAX);
    world.run(60 * SECOND, Faults::default());
    assert!(world.sites[MASTER].loaded == world.sites[SLAVE].loaded, "the next handshake would fail");
    assert_eq!(world.longest_down, 0);
}

#[test]
fn the_ends_agree_again_after_failing_devices_disks_and_nodes() {
    for_each_seed(|world| {
        world.run(200 * SECOND, Faults { failure: 0.2, ..ROUGH });
        world.comes_to_one_fresh_key(60 * SECOND);
    });
}

#[test]
fn a_device_that_restarts_gets_a_new_key_at_once() {
    for_each_seed(|world| {
        let site = &mut world.sites[world.rng.random_range(0..2)];
        (site.loaded, site.sessions) = Default::default();
        world.comes_to_one_fresh_key(5 * SECOND);
    });
}

#[test]
fn nothing_is_loaded_if_the_ends_get_different_keys() {
    let mut world = World::new(Kind::WireGuard, 0);
    while world.issued.len() < 2 {
        world.run(TICK, Faults::default());
    }
    // An offer takes a tick or more to arrive, or else the slave has the key already.
    assert_eq!(world.born.len(), 1);
    world.issued.get_mut(&Uuid::from_u128(1)).unwrap().1 = Secret::zeroed(32);
    world.comes_to_one_fresh_key(3 * SECOND);
    assert!(world.born.len() == 2 && world.issued.len() == 3 && world.longest_down == 0);
}
