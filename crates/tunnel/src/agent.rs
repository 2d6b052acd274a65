//! Runs each tunnel's [`End`] in a task of its own.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use keybraid_client::{Client, Uuid};
use keybraid_exchange::Fetcher;
use keybraid_https::listen;
use keybraid_tls::{Credentials, Identity, Role, Trust, application_client, peer_server, read_pem};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};
use unicode_normalization::UnicodeNormalization;

use crate::check::Check;
use crate::clock;
use crate::config::{Config, Tunnel};
use crate::devices::charon::Charon;
use crate::devices::firewall::{Firewall, Keys};
use crate::devices::ipsec::{self, Children, Handshakes, Ipsec};
use crate::devices::rules::Verdict;
use crate::devices::wireguard::{Interface, WireGuard};
use crate::devices::{Absent, Device, Unguarded};
use crate::file_keys::{Comparison, FileKeys};
use crate::last_good;
use crate::layout::Layout;
use crate::lines::{self, Delivery, Inboxes, QUEUE};
use crate::metrics::Metrics;
use crate::protocol::{End, Event, Job, Key, Message, Millis, Outcome, Record, Step, Terms};
use crate::records::{Records, WireGuardPeer};

const PROTOCOL: &[u8] = b"keybraid-tunnel/1";
/// Calls to the node at a time, for one peer. Each needs a connection.
const MAX_CALLS: usize = 8;
/// Messages that wait for one tunnel.
const INBOX: usize = 64;
const GIVE_UP_EVERY: Duration = Duration::from_secs(5);
const CHECK_EVERY: Duration = Duration::from_secs(2);

pub struct Agent {
    config: Config,
    own: Credentials,
    peers_trust: Trust,
    client: Client,
    firewall: Arc<Firewall>,
}

struct Shared {
    firewall: Arc<Firewall>,
    client: Client,
    records: Records,
    metrics: Metrics,
    file_keys: Comparison,
}

impl Agent {
    /// Reads the certificates, and changes nothing.
    pub fn new(config: Config) -> Result<Self> {
        let config = last_good::with_left_out(config)?;
        let own = Credentials::load(&config.cert, &config.key)?;
        ensure!(own.identity.role == Role::Application, "`cert` is for {}, not an application", own.identity);
        let client = Client::new(&config.url, &own, &Trust::load([&config.ca])?).context("`url`")?;
        let peers_trust = Trust::load([config.peer_ca.as_ref().unwrap_or(&config.ca)])?;
        for tunnel in &config.tunnels {
            ensure!(
                tunnel.peer.nfc().ne(own.identity.name.nfc()),
                "tunnel {:?}: `peer` is this agent's own name",
                tunnel.name
            );
            if let Some(ipsec) = &tunnel.ipsec {
                ipsec.with_files().with_context(|| format!("tunnel {:?}", tunnel.name))?;
            }
        }
        let firewall = Firewall::new(&config, Some(&own.identity.name), true)?.into();
        Ok(Self { config, own, peers_trust, client, firewall })
    }

    /// Why the tunnels cannot be made safe as they are laid out, and what to use instead.
    pub async fn refusals(&self) -> Result<Vec<String>> {
        let charon = Charon::new(self.config.vici.clone());
        for tunnel in &self.config.tunnels {
            if let Some(ipsec) = &tunnel.ipsec {
                ipsec.rehearse(&charon).await.with_context(|| format!("tunnel {:?}", tunnel.name))?;
            }
        }
        let mut all = last_good::refusals(&self.config)?;
        for mut check in Check::of_each_device(&self.config)? {
            check.look().await?;
            all.extend(check.verdict(&FileKeys::new()).refusals);
        }
        Ok(all)
    }

    /// Has the kernel drop the tunnels' traffic until an agent runs. That matters most when none can start, so it
    /// does without the certificate, and goes by the last good file before it reports a bad one.
    pub async fn guard(file: &Path) -> Result<()> {
        let raise = async |config: Config| {
            let config = last_good::with_left_out(config)?;
            let own = read_pem(&config.cert).and_then(|pem| Identity::from_pem(&pem)).ok();
            Firewall::new(&config, own.as_ref().map(|own| &*own.name), false)?
                .raise(|_| Keys::default())
                .await
        };
        match (Config::read(file), last_good::read(file)) {
            (Ok(config), _) => raise(config).await,
            (Err(slip), Ok(earlier)) => {
                raise(earlier).await?;
                Err(slip.context("the tunnels are guarded as the agent last ran them"))
            }
            (Err(slip), Err(_)) => Err(slip),
        }
    }

    /// Returns only if it cannot start. Dropping it leaves the tunnels as they are, for the next run.
    pub async fn run(self) -> Result<std::convert::Infallible> {
        let Self { config, own, peers_trust, client, firewall } = self;
        let layout = Arc::new(Layout::new(&config)?);
        let shared = Arc::new(Shared {
            firewall,
            client,
            records: Records::open(&config.state)?,
            metrics: Metrics::new()?,
            file_keys: Comparison::open(&config.state),
        });
        let (listener, monitor) =
            (config.listen.map(listen).transpose()?, config.monitor_listen.map(listen).transpose()?);
        let (charon, mut interfaces) = (Arc::new(Charon::new(config.vici.clone())), HashMap::new());
        let (mut called, mut callers, mut turns) =
            (HashMap::new(), HashMap::<String, Inboxes>::new(), HashMap::new());
        let (mut tasks, mut handshakes) = (JoinSet::new(), HashMap::new());
        let record = |tunnel: &Tunnel| shared.records.read(&tunnel.name, &tunnel.peer);
        let has_sessions =
            config.tunnels.iter().any(|it| it.ipsec.is_some() && record(it) != Record::default());
        let loaded = if has_sessions { charon.look().await.ok() } else { None };
        let keys_of = |name: &str| {
            let tunnel = config.tunnels.iter().find(|it| it.name == name).expect("it guards only these");
            let record = record(tunnel);
            // The last run may have ended the old key's session, and not have saved that.
            let keys = record.held.iter().chain(record.trial.iter().map(|trial| &trial.held));
            let children = loaded.as_ref().zip(tunnel.ipsec.as_ref()).and_then(|(loaded, settings)| {
                keys.map(|held| loaded.children_up(name, settings, &held.key)).find(|up| !up.is_empty())
            });
            Keys { expiry: record.expiry(config.times(tunnel)[1]), children: children.unwrap_or_default() }
        };
        let mut interface = |name: &str| {
            let new = || Arc::new(Interface::new(name, shared.firewall.clone()));
            interfaces.entry(name.to_owned()).or_insert_with(new).clone()
        };
        // The new table must go on dropping what is barred.
        config.tunnels.iter().for_each(|tunnel| shared.metrics.set_barred(&tunnel.name, false));
        let checks = Check::of_each_device(&config)?.into_iter();
        let first_looks = checks.map(|check| {
            let others_keys = shared.file_keys.others();
            Watch { check, others_keys, last: Verdict::default(), shared: shared.clone() }.look()
        });
        for watch in JoinSet::from_iter(first_looks).join_all().await {
            tasks.spawn(watch.run());
        }
        shared.firewall.raise(keys_of).await?;
        tasks.spawn(shared.firewall.clone().keep_up());
        if let Err(cause) = last_good::keep(&config) {
            warn!("{cause:#}");
        }
        last_good::refusals(&config)?.iter().for_each(|why| warn!("`--check` refuses this: {why}"));
        for (place, keys) in shared.records.wireguard_keys()? {
            if config.tunnels.iter().all(|tunnel| tunnel.wireguard_peer().as_ref() != Some(&place)) {
                let [name, peer] = place;
                tasks.spawn(give_up(WireGuard { interface: interface(&name), peer, is_master: false }, keys));
            }
        }
        for name in shared.records.ipsec_tunnels()? {
            let now = config.tunnels.iter().find(|it| it.name == name);
            if now.is_none_or(|it| it.ipsec.is_none()) {
                tasks.spawn(unload(charon.clone(), name, now.is_none(), shared.clone()));
            }
        }
        // A guard is loaded even if no key ever comes, so a later run must know of it.
        for tunnel in config.tunnels.iter().filter(|it| it.ipsec.is_some() && !shared.records.has(&it.name)) {
            if let Err(cause) =
                shared.records.write(&tunnel.name, &tunnel.peer, None, Record::default()).await
            {
                warn!(tunnel = tunnel.name, "{cause:#}");
            }
        }
        for host in config.called().into_iter().filter(|_| shared.firewall.guards_ipsec()) {
            tasks.spawn(shared.firewall.clone().spare(host));
        }
        for tunnel in &config.tunnels {
            let (name, peer, is_master) =
                (tunnel.name.clone(), tunnel.peer.clone(), tunnel.connect.is_some());
            let (post, inbox) = channel(INBOX);
            let (inboxes, line) = match &tunnel.connect {
                Some(address) => {
                    let new = || (Inboxes::new(), channel(QUEUE));
                    let (inboxes, (line, _)) = called.entry((address, &tunnel.peer)).or_insert_with(new);
                    (inboxes, Some(line.clone()))
                }
                None => (callers.entry(peer.nfc().collect()).or_default(), None),
            };
            inboxes.insert(name.clone(), post);
            let ([interval, max_age], me) = (config.times(tunnel), own.identity.name.to_string());
            let (master, slave) = if is_master { (me, peer.clone()) } else { (peer.clone(), me) };
            let terms = Terms { name: name.clone(), master, slave, interval, max_age };
            let end = End::new(terms, is_master, shared.records.read(&name, &peer), StdRng::from_os_rng());
            shared.metrics.add(&name, max_age);
            let max_rounds = if tunnel.ipsec.is_some() { Ipsec::MAX_ROUNDS } else { WireGuard::MAX_ROUNDS };
            let new =
                || Arc::new(Turns { rounds: Semaphore::new(max_rounds), calls: Semaphore::new(MAX_CALLS) });
            let turns = turns.entry((&tunnel.peer, max_rounds)).or_insert_with(new).clone();
            let keeper = Keeper {
                name: name.clone(),
                fetcher: Fetcher::new(&peer, tunnel.shielded),
                peer,
                wireguard: tunnel.wireguard_peer(),
                turns,
                shared: shared.clone(),
            };
            if let Some(settings) = tunnel.ipsec.clone() {
                let handshakes = handshakes.entry(&tunnel.peer).or_insert_with(Handshakes::new).clone();
                let device = Ipsec {
                    charon: charon.clone(),
                    handshakes,
                    children: Children { in_use: keys_of(&name).children, ..Children::default() }.into(),
                    name,
                    settings,
                    layout: layout.clone(),
                    max_age,
                };
                tasks.spawn(keeper.run(end, device, inbox, line));
            } else if let Some(settings) = &tunnel.wireguard {
                let interface = interface(&settings.interface);
                let device = WireGuard { interface, peer: settings.peer.clone(), is_master };
                tasks.spawn(keeper.run(end, device, inbox, line));
            }
        }
        for ((address, peer), (inboxes, queue)) in called {
            let mut tls = application_client(&own, &peers_trust, peer)?;
            Arc::make_mut(&mut tls).alpn_protocols = vec![PROTOCOL.into()];
            tasks.spawn(lines::dial(address.parse()?, tls, inboxes, queue));
        }
        if let Some(listener) = listener {
            let mut tls = peer_server(&own, &peers_trust)?;
            Arc::make_mut(&mut tls).alpn_protocols = vec![PROTOCOL.into()];
            tasks.spawn(lines::answer(listener, tls, callers));
        }
        if let Some(monitor) = monitor {
            tasks.spawn(shared.metrics.clone().serve(monitor));
        }
        info!("keeping {} tunnels, as {}", config.tunnels.len(), own.identity.name);
        bail!("a task has ended: {:?}", tasks.join_next().await)
    }
}

/// Keeps what `--check` would refuse of one device barred.
struct Watch {
    check: Check,
    others_keys: watch::Receiver<FileKeys>,
    last: Verdict,
    shared: Arc<Shared>,
}

impl Watch {
    async fn run(mut self) {
        loop {
            if timeout(CHECK_EVERY, self.others_keys.changed()).await.is_ok() {
                self.shared.file_keys.save();
            }
            self = self.look().await;
        }
    }

    async fn look(mut self) -> Self {
        // Its tunnels report a device that does not answer.
        let _ = self.check.look().await;
        let verdict = self.check.verdict(&self.others_keys.borrow());
        let Shared { firewall, metrics, file_keys, .. } = &*self.shared;
        file_keys.note_own(&verdict.file_keys);
        if let Err(cause) =
            firewall.bar(&self.check.gate, verdict.barred.values().flatten().cloned().collect()).await
        {
            warn!("{cause:#}");
        }
        for why in verdict.refusals.iter().filter(|why| !self.last.refusals.contains(why)) {
            warn!("`--check` refuses this: {why}");
        }
        for tunnel in self.last.barred.keys().filter(|it| !verdict.barred.contains_key(*it)) {
            info!(tunnel, "its layout is safe again");
            metrics.set_barred(tunnel, false);
        }
        for tunnel in verdict.barred.keys().filter(|it| !self.last.barred.contains_key(*it)) {
            warn!(tunnel, "dropping its traffic that could go under another key, until the layout is mended");
            metrics.set_barred(tunnel, true);
        }
        Self { last: verdict, ..self }
    }
}

/// Stops a tunnel that the file no longer has, and again whenever saved settings bring its key back.
async fn give_up(device: WireGuard, keys: Vec<Key>) {
    loop {
        let _ = device.give_up(&keys).await;
        sleep(GIVE_UP_EVERY).await;
    }
}

/// Takes a former IPsec tunnel out of strongSwan. It does so only once, since another agent there may take its name.
async fn unload(charon: Arc<Charon>, tunnel: String, has_left_the_file: bool, shared: Arc<Shared>) {
    while let Err(cause) = ipsec::unload(&charon, &tunnel).await {
        warn!(tunnel, "cannot take it out of strongSwan: {cause:#}");
        sleep(GIVE_UP_EVERY).await;
    }
    if has_left_the_file && let Err(cause) = shared.records.remove(&tunnel) {
        warn!(tunnel, "cannot delete its record: {cause:#}");
    }
    // A task that ends stops the agent.
    std::future::pending().await
}

/// Shared by the tunnels of one kind to one peer, so that a peer in trouble delays no other.
struct Turns {
    rounds: Semaphore,
    calls: Semaphore,
}

struct Keeper {
    name: String,
    peer: String,
    wireguard: Option<WireGuardPeer>,
    fetcher: Fetcher,
    turns: Arc<Turns>,
    shared: Arc<Shared>,
}

impl Keeper {
    /// A slave's `line` is the one that it last heard on.
    async fn run(
        self,
        mut end: End,
        device: impl Device,
        mut inbox: Receiver<Delivery>,
        mut line: Option<Sender<Message>>,
    ) {
        let (mut last_event, mut turn) = (None, None);
        let mut place_in_line = std::pin::pin!(self.turns.rounds.acquire());
        loop {
            if !end.needs_turn() {
                turn = None;
                place_in_line.set(self.turns.rounds.acquire());
            }
            let now = clock::now();
            self.shared.metrics.set_age(&self.name, end.held().map(|held| now.saturating_sub(held.since)));
            let message = match end.next(now) {
                Step::Send(message) => Some(message),
                Step::Do(job) => {
                    let outcome = self.carry_out(job, &device, end.expiry()).await;
                    end.finish(
                        clock::now(),
                        outcome.unwrap_or_else(|cause| Outcome::Failed(format!("{cause:#}"))),
                    );
                    None
                }
                Step::Report(event) => {
                    self.shared.metrics.count(&self.name, &event);
                    match &event {
                        event if last_event.as_ref() == Some(event) => {}
                        Event::InUse(id) => info!(tunnel = self.name, "key {id} is in use"),
                        Event::Stopped(why) => warn!(tunnel = self.name, "stopped, since {why}"),
                        Event::Failed(cause) => warn!(tunnel = self.name, "{cause}"),
                    }
                    last_event = Some(event);
                    None
                }
                Step::Wait(time) => tokio::select! {
                    Some((message, peer, way_back)) = inbox.recv() => {
                        end.spell_peer(&peer);
                        self.shared.file_keys.note_others(&self.name, message.file_key);
                        line = Some(way_back);
                        end.receive(clock::now(), message)
                    }
                    given = &mut place_in_line, if turn.is_none() && end.needs_turn() => {
                        turn = given.ok();
                        end.take_turn(clock::now());
                        None
                    }
                    () = sleep(clock::until(time)) => None,
                },
            };
            if let Some((line, message)) = line.as_ref().zip(message) {
                let _ = line.try_send(Message { file_key: self.shared.file_keys.own(&self.name), ..message });
            }
        }
    }

    async fn carry_out(&self, job: Job, device: &impl Device, expiry: Option<Millis>) -> Result<Outcome> {
        let allow =
            || self.shared.firewall.allow(&self.name, Keys { expiry, children: device.children_in_use() });
        let (before, done) = (device.children_in_use(), |()| Outcome::Done);
        let seen = async move |is_sound| {
            if device.children_in_use() != before {
                allow().await?;
            }
            Ok(Outcome::Seen(is_sound))
        };
        match job {
            Job::Fetch { id, until } => by(until, self.fetch(id), "no key came in time").await,
            Job::Save(record) => self
                .shared
                .records
                .write(&self.name, &self.peer, self.wireguard.clone(), record)
                .await
                .map(done),
            Job::Load { trial, until } => {
                allow().await?;
                by(until, device.load(&trial), "the key was not loaded in time").await.map(done)
            }
            Job::Try(trial) => seen(device.try_out(&trial).await?).await,
            Job::Settle { keep, withdrawn } => {
                let settled = device.settle(keep.as_ref(), withdrawn.as_ref()).await;
                if settled.as_ref().err().is_none_or(|cause| cause.is::<Absent>() || cause.is::<Unguarded>())
                {
                    allow().await?;
                }
                settled.map(done)
            }
            Job::IsStalled => device.is_stalled().await.map(Outcome::Seen),
            Job::Audit(keep) => seen(device.audit(keep.as_ref()).await?).await,
        }
    }

    async fn fetch(&self, id: Option<Uuid>) -> Result<Outcome> {
        let _turn = self.turns.calls.acquire().await?;
        self.fetcher.fetch(&self.shared.client, id).await
    }
}

async fn by<T>(time: Millis, work: impl Future<Output = Result<T>>, or_else: &'static str) -> Result<T> {
    timeout(clock::until(time), work).await.map_err(|_| anyhow!(or_else))?
}
