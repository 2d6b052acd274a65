//! Reads a file, and brings what runs into line with it.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use keybraid_exchange::lines::{Address, composed};
use keybraid_exchange::monitor;
use keybraid_exchange::protocol::Millis;
use keybraid_https::{Port, listen};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tracing::info;

use crate::account::{Account, Common};
use crate::config::Config;
use crate::inbound::{Inbound, Offers};
use crate::metrics::Metrics;
use crate::outbound::{self, Pair, Route, Terms};
use crate::room::Room;

/// The caller's name, the peer's, and the peer's address.
type PairName = (Arc<str>, String, String);

/// A file and its certificates, read and checked.
pub struct Settings {
    pairs: HashMap<PairName, (Address, Terms)>,
    routes: Vec<(SocketAddr, PairName, Arc<str>)>,
    offers: Option<(SocketAddr, Offers)>,
    monitor: Option<SocketAddr>,
    max_age: Millis,
}

impl Settings {
    pub fn read(file: &Path) -> Result<Self> {
        Config::read(file).and_then(Self::load).with_context(|| file.display().to_string())
    }

    fn load(config: Config) -> Result<Self> {
        let common = Common::load(&config)?;
        let main = Account::load(&common, &config.cert, &config.key)?;
        let mut accounts = HashMap::from([((&config.cert, &config.key), main.clone())]);
        let (mut pairs, mut routes) = (HashMap::<_, (_, Terms)>::new(), Vec::new());
        for outbound in &config.outbound {
            let files =
                outbound.cert.as_ref().zip(outbound.key.as_ref()).unwrap_or((&config.cert, &config.key));
            let mut add = || {
                let account = match accounts.entry(files) {
                    Entry::Occupied(known) => known.get().clone(),
                    Entry::Vacant(place) => place.insert(Account::load(&common, files.0, files.1)?).clone(),
                };
                account.check_peer(&outbound.peer)?;
                let name = (account.name().clone(), composed(&outbound.peer), outbound.connect.to_string());
                let terms = Terms { tls: account.calling(&outbound.peer)?, account, shielded: false };
                // A pair's services share its keys.
                pairs.entry(name.clone()).or_insert((outbound.connect.clone(), terms)).1.shielded |=
                    outbound.shielded;
                routes.push((outbound.accept, name, outbound.service.as_str().into()));
                anyhow::Ok(())
            };
            add().with_context(|| format!("outbound {:?}", outbound.service))?;
        }
        let mut offers = Offers { tls: main.answering()?, account: main, peers: HashMap::new() };
        for inbound in &config.inbound {
            for peer in &inbound.peers {
                offers.account.check_peer(peer).with_context(|| format!("inbound {:?}", inbound.service))?;
                offers
                    .peers
                    .entry(composed(peer))
                    .or_default()
                    .insert(inbound.service.clone(), inbound.target.clone());
            }
        }
        let offers = config.listen.map(|address| (address, offers));
        Ok(Self { pairs, routes, offers, monitor: config.monitor_listen, max_age: common.times[1] })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Listening {
    Applications,
    Peers,
    Monitor,
}

/// It runs on the current runtime, until it is dropped.
pub struct Proxy {
    room: Arc<Room>,
    pairs: HashMap<PairName, Arc<Pair>>,
    routes: HashMap<SocketAddr, watch::Sender<Route>>,
    inbound: Option<Arc<Inbound>>,
    metrics: Arc<Mutex<Metrics>>,
    /// Dropping one ends its task.
    listeners: HashMap<(Listening, SocketAddr), JoinSet<()>>,
}

impl Proxy {
    /// The streams themselves get threads of their own.
    pub fn start(settings: Settings) -> Result<Self> {
        let mut proxy = Self {
            room: Room::new()?,
            pairs: HashMap::new(),
            routes: HashMap::new(),
            inbound: None,
            metrics: Arc::default(),
            listeners: HashMap::new(),
        };
        proxy.apply(settings)?;
        Ok(proxy)
    }

    /// Changes all or nothing. It resets only the connections that the new settings would not allow.
    pub fn apply(&mut self, Settings { pairs, routes, offers, monitor, max_age }: Settings) -> Result<()> {
        let pair_count = pairs.len() + offers.as_ref().map_or(0, |(_, offers)| offers.peers.len());
        let mut wanted =
            HashSet::<_>::from_iter(routes.iter().map(|route| (Listening::Applications, route.0)));
        wanted.extend(offers.as_ref().map(|(address, _)| (Listening::Peers, *address)));
        wanted.extend(monitor.map(|address| (Listening::Monitor, address)));
        let limit = self.room.limit_for(pair_count, wanted.len());
        ensure!(
            limit > 0,
            "the limit on open files is too low for {pair_count} pairs on {} addresses",
            wanted.len()
        );
        let new = wanted.iter().filter(|place| !self.listeners.contains_key(place));
        let open = |(purpose, address)| match purpose {
            Listening::Applications => Port::bind(address)?.with_zero_linger()?.open(),
            Listening::Peers | Listening::Monitor => listen(address),
        };
        let bound = new.map(|&place| Ok((place, open(place)?))).collect::<Result<Vec<_>>>()?;

        self.room.set_limit(limit, pair_count);
        self.listeners.retain(|place, _| wanted.contains(place));
        self.set_pairs(pairs);
        self.set_routes(routes);
        self.set_offers(offers.map(|(_, offers)| offers));
        let counts = self.pairs.values().map(|pair| pair.counts.clone());
        let pairs = counts.chain(self.inbound.iter().flat_map(|inbound| inbound.counts())).collect();
        *self.metrics.lock().unwrap() = Metrics { pairs, max_age };
        for (place @ (purpose, address), listener) in bound {
            let task = self.listeners.entry(place).or_default();
            match purpose {
                Listening::Applications => task.spawn(outbound::accept(
                    listener,
                    self.routes[&address].subscribe(),
                    self.room.clone(),
                )),
                Listening::Peers => task.spawn(self.inbound.clone().expect("it has offers").answer(listener)),
                Listening::Monitor => {
                    let metrics = self.metrics.clone();
                    let gather = move || metrics.lock().unwrap().gather().expect("the names are constant");
                    task.spawn(monitor::serve(listener, gather))
                }
            };
        }
        info!("serving {pair_count} pairs, with room for {limit} connections");
        Ok(())
    }

    fn set_pairs(&mut self, pairs: HashMap<PairName, (Address, Terms)>) {
        self.pairs.retain(|name, _| pairs.contains_key(name));
        for (name, (address, terms)) in pairs {
            match self.pairs.get(&name) {
                Some(pair) => pair.update(terms),
                None => drop(self.pairs.insert(name.clone(), Pair::start(&name.1, address, terms))),
            }
        }
    }

    fn set_routes(&mut self, routes: Vec<(SocketAddr, PairName, Arc<str>)>) {
        let mut earlier = std::mem::take(&mut self.routes);
        for (address, pair, service) in routes {
            let route = Route { pair: self.pairs[&pair].clone(), service };
            let sender = earlier.remove(&address).unwrap_or_else(|| watch::Sender::new(route.clone()));
            sender.send_if_modified(|old| std::mem::replace(old, route) != *old);
            self.routes.insert(address, sender);
        }
    }

    fn set_offers(&mut self, offers: Option<Offers>) {
        match (&self.inbound, offers) {
            (Some(inbound), Some(offers)) => inbound.update(offers),
            (None, Some(offers)) => self.inbound = Some(Inbound::new(offers, self.room.clone())),
            (_, None) => self.inbound.take().iter().for_each(|inbound| inbound.withdraw()),
        }
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.set_offers(None);
    }
}
