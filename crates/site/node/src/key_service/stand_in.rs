//! The node as its gateway sees it: it finds pairs, calls as their foreign applications, and keeps the trail.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::BoxFuture;
use keybraid_config::Loaded;
use keybraid_core::wire::AFTER_0_4;
use keybraid_core::{Input, KeyId, MachineId, NodeId, Progress, Refusal, Secret, Side};
use keybraid_etsi::{ClientError, Endpoint};
use keybraid_gateway::messages::is_sae_id;
use keybraid_gateway::settings::one_spelling;
use keybraid_gateway::{
    Company, Crossing, Failure, Host, Kind, Machine, Pad, Pads, Pair, Register, Revoked, Route,
};
use keybraid_store::AuditReader;
use keybraid_store::audit::{Caller, Event};
use keybraid_tls::{Identity, Role, api_client, now_unix_s};
use tokio::sync::{mpsc, oneshot};
use uuid::Uuid;

use super::{Answer, Ask, Call, KeyService, Receipt, Rejection};

type Keys = Result<Vec<(Uuid, Secret)>, Failure>;

/// Events on their way to the trail. Each peer's limit on keys in flight bounds them.
pub(super) type TrailQueue = OnceLock<mpsc::UnboundedSender<Entries>>;
type Entries = (Vec<Event>, oneshot::Sender<()>);

impl KeyService {
    /// A key keeps the terms on which it was relayed, so only a route `for_new_keys` must meet the present ones.
    pub(super) fn route_under(
        &self,
        config: &Loaded,
        pair: Pair,
        for_new_keys: bool,
    ) -> Result<Route, Failure> {
        let find = |name: &str| match self.find(config, name) {
            None => Err(Failure::Invalid(format!("no SAE is called {name:?}"))),
            Some(_) if !is_sae_id(name) => Err(Failure::Invalid(format!(
                "{name:?} cannot cross a gateway: a name there is 1 to 64 characters of a URI"
            ))),
            Some(end) if for_new_keys && (end.shielded || end.refuse_single_path) => Err(Failure::Forbidden(
                format!("{name:?} demands shielding or two paths, which no key across a gateway has"),
            )),
            Some(end) => Ok(end),
        };
        let may_pair = config.directory.may_pair(find(&pair.master)?, find(&pair.slave)?);
        self.whereabouts_under(config, pair.clone()).filter(|_| may_pair).ok_or_else(|| {
            Failure::Forbidden(format!("application {:?} may not pair with {:?}", pair.master, pair.slave))
        })
    }

    fn whereabouts_under(&self, config: &Loaded, pair: Pair) -> Option<Route> {
        let (master, slave) = (self.find(config, &pair.master)?, self.find(config, &pair.slave)?);
        let (foreign, own) = if master.is_foreign { (master, slave) } else { (slave, master) };
        let peer = config.directory.behind(foreign).filter(|_| !own.is_foreign)?;
        let machines = |node| machines_of(config, node);
        let first_neighbours = config.core.topology.neighbours(own.node).iter().take(2).map(|it| it.0);
        let keepers = Vec::from_iter(first_neighbours.filter(|_| own.node == foreign.node));
        let (moves, names) = (&config.core.moves, [&pair.master, &pair.slave]);
        let mut former = nodes_with_books(config, &pair, false);
        former.retain(|node| ![own.node, foreign.node].contains(node) && !keepers.contains(node));
        let (gateway, home) = (machines(foreign.node), machines(own.node));
        let keepers = Vec::from_iter(keepers.into_iter().flat_map(machines));
        let former = Vec::from_iter(former.into_iter().flat_map(machines));
        let revoked = config.core.revocations.of(&pair.master, &pair.slave);
        let terms = (
            revoked,
            names.map(|name| moves.of(name).map(|history| history.earlier.len())),
            names.map(|name| moves.refuges.of(name).map(|refuge| refuge.stamp)),
            [&gateway, &home, &keepers, &former],
        );
        Some(Route {
            terms: BuildHasherDefault::<DefaultHasher>::default().hash_one(terms),
            pair,
            peer: one_spelling(peer),
            is_inward: master.is_foreign,
            gateway,
            home,
            keepers,
            former,
            revoked,
            key_lifetime_s: config.core.limits.key_lifetime_s,
            version_4_ids: config.directory.has_version_4_ids(foreign),
        })
    }

    /// What a master's node tells its core once the peer has these keys: how the gateway has read them.
    pub(super) fn reading_abroad(pair: &Pair, ids: Vec<KeyId>, may_repeat: bool) -> Input {
        let call = call_of([pair.slave.clone(), pair.master.clone()], Ask::Collect(ids.clone()), may_repeat);
        Input::Replied { ids, progress: call.retry_token().map_or(Progress::Read, Progress::ReadUnder) }
    }

    async fn stand_in(self: Arc<Self>, names: [String; 2], ask: Ask, may_repeat: bool) -> Keys {
        let (config, call) = (self.config.borrow().clone(), call_of(names, ask, may_repeat));
        match self.decide(&config, &mut self.new_caller(), call).await {
            Ok((Answer::Keys(served), receipt)) => {
                receipt.into_iter().for_each(Receipt::read);
                Ok(served.keys.into_iter().map(|(id, key)| (id.0, key)).collect())
            }
            Err(Rejection::Refused(reason)) => Err(Failure::Refused(reason)),
            // It has not been confirmed, so it is not final.
            _ => Err(Failure::Refused(Refusal::CatchingUp)),
        }
    }
}

impl Host for KeyService {
    fn route(&self, pair: Pair) -> Result<Route, Failure> {
        let config: Arc<Loaded> = self.config.borrow().clone();
        self.route_under(&config, pair, true)
    }

    fn whereabouts(&self, pair: Pair) -> Option<Route> {
        let config: Arc<Loaded> = self.config.borrow().clone();
        self.whereabouts_under(&config, pair)
    }

    fn haunts(&self, pair: &Pair) -> Vec<Machine> {
        let config: Arc<Loaded> = self.config.borrow().clone();
        machines_in_service(&config, nodes_with_books(&config, pair, true))
    }

    fn registers(&self) -> Vec<Register> {
        let config: Arc<Loaded> = self.config.borrow().clone();
        let (gateways, topology) = (BTreeSet::from_iter(config.directory.gateways()), &config.core.topology);
        let register = |&gateway: &NodeId| {
            let is_retired = |node: &NodeId| topology.retired.contains(node);
            Register::new(gateway, &topology.neighbours_so_far(gateway), &gateways, is_retired, |node| {
                (config.name(node).into(), machines_of(&config, node))
            })
        };
        gateways.iter().map(register).collect()
    }

    fn peer_of_revoked(&self, Pair { master, slave }: &Pair) -> Option<String> {
        let directory = &self.config.borrow().directory;
        let peer = directory.behind_until_revoked(master, slave);
        peer.or_else(|| directory.behind_until_revoked(slave, master)).map(one_spelling)
    }

    fn is_revoked(&self, pair: &Pair, then: Revoked) -> bool {
        self.config.borrow().core.revocations.since(&pair.master, &pair.slave, then)
    }

    fn is_machine(&self, server: &Identity, machine: &Machine) -> bool {
        let config: Arc<Loaded> = self.config.borrow().clone();
        *server.name == machine.name
            && config.admit_node(server).is_ok()
            && !config.trust.has_lapsed(server, server.certificate().not_before_unix_s, now_unix_s())
    }

    fn endpoint(&self, machine: &Machine) -> Result<Endpoint, ClientError> {
        let config: Arc<Loaded> = self.config.borrow().clone();
        Endpoint::new(
            &machine.url,
            api_client(&config.credentials, &config.trust, Role::Node).map_err(std::io::Error::other)?,
        )
    }

    fn issue(
        self: Arc<Self>,
        pair: Pair,
        count: u32,
        key_bytes: u32,
        is_continued: bool,
    ) -> BoxFuture<'static, Keys> {
        Box::pin(self.stand_in(
            [pair.master, pair.slave],
            Ask::NewKeys { count, key_bytes, shielded: false, is_continued },
            false,
        ))
    }

    fn collect(self: Arc<Self>, pair: Pair, ids: Vec<Uuid>, may_repeat: bool) -> BoxFuture<'static, Keys> {
        Box::pin(self.stand_in([pair.slave, pair.master], Ask::Collect(key_ids(ids)), may_repeat))
    }

    fn pads(self: Arc<Self>, pair: Pair, ids: Vec<Uuid>) -> BoxFuture<'static, Option<Pads>> {
        let accepts =
            self.config.borrow().directory.find(&pair.slave).is_some_and(|it| it.accept_single_path);
        Box::pin(async move {
            let glance = self.engine.glance([pair.master.into(), pair.slave.into()], key_ids(ids)).await?;
            let unfinished = glance.keys.into_iter().map(|key| Pad {
                id: key.id.0,
                time_left: key.time_left.map(Duration::from_micros),
                bytes: key.bytes.unwrap_or_default(),
            });
            Some(Pads { unfinished: unfinished.collect(), is_slave_blind: glance.is_slave_blind && !accepts })
        })
    }

    fn give_up(&self, pair: Pair, pads: Vec<Uuid>) {
        self.engine
            .input(Input::GiveUp { pair: [pair.master.into(), pair.slave.into()], ids: key_ids(pads) });
    }

    fn move_on(&self, Pair { master, slave }: &Pair) {
        self.engine.input(Input::MoveOn { pair: [master.into(), slave.into()] });
    }

    fn is_finalised(&self) -> bool {
        self.config.borrow().formats.allows(AFTER_0_4)
    }

    fn company(&self) -> Option<Company> {
        let (company, since) = (*self.engine.company.borrow())?;
        let keybraid_core::Company { run, partner, is_alone, absences, .. } = company;
        Some(Company { run, partner, since, is_alone, absences })
    }

    fn pass(&self, pads: Vec<Uuid>) {
        self.engine.input(Input::Replied { ids: key_ids(pads), progress: Progress::Unknown });
    }

    fn record(&self, route: &Route, crossings: Vec<Crossing>) -> BoxFuture<'static, Result<(), Failure>> {
        let event = |Crossing { kind, id, own_id }| {
            let kind = match kind {
                Kind::Exported => "exported",
                Kind::Imported => "imported",
                Kind::Voided => "voided",
            };
            let event = Event::new(kind, format_args!("the gateway to {:?}", route.peer)).with("id", id);
            let event = event.with("master", &route.pair.master).with("slave", &route.pair.slave);
            own_id.into_iter().fold(event, |event, own_id| event.with("own_id", own_id))
        };
        let (done, durable) = oneshot::channel();
        let queue = self.trail.get_or_init(|| keep_recording(self.audit.clone()));
        _ = queue.send((crossings.into_iter().map(event).collect(), done));
        Box::pin(async { durable.await.or(Err(Failure::Refused(Refusal::Overloaded))) })
    }

    fn note_refused(&self, caller: String, why: &str) {
        self.audit.refused(Caller::Known(caller), why);
    }
}

/// As a foreign application would make it.
fn call_of([caller, peer]: [String; 2], ask: Ask, may_repeat: bool) -> Call {
    Call {
        caller: caller.into(),
        peer: peer.into(),
        ask,
        retry: may_repeat.then(|| b"gateway".to_vec()),
        certificate: None,
        shows_marks: true,
        extensions: Default::default(),
        turn: Default::default(),
    }
}

fn machines_of(config: &Loaded, node: NodeId) -> Vec<Machine> {
    let machine = |side: Side| {
        let id = MachineId { node, side };
        Some(Machine {
            url: config.url_of(id)?.into(),
            name: config.machine_name(id),
            is_this_one: id == config.me(),
        })
    };
    [Side::First, Side::Second].into_iter().filter_map(machine).collect()
}

fn machines_in_service(config: &Loaded, mut nodes: BTreeSet<NodeId>) -> Vec<Machine> {
    nodes.retain(|node| config.dial_address((*node).into()).is_some());
    nodes.into_iter().flat_map(|node| machines_of(config, node)).collect()
}

fn homes_of(config: &Loaded, name: &str, with_revoked_holders: bool) -> BTreeSet<NodeId> {
    let stays = config.core.moves.of(name).into_iter().flat_map(|history| &history.earlier);
    let earlier = stays.filter(|stay| with_revoked_holders || !stay.is_revoked).map(|stay| stay.node);
    let latest = [config.core.moves.of(name).map(|history| history.home), config.directory.last_home(name)];
    earlier.chain(latest.into_iter().flatten()).collect()
}

/// Where either name has lived, and the neighbours of a node where both have. None is retired.
fn nodes_with_books(config: &Loaded, pair: &Pair, with_revoked_holders: bool) -> BTreeSet<NodeId> {
    let [masters, slaves] =
        [&pair.master, &pair.slave].map(|name| homes_of(config, name, with_revoked_holders));
    let mut nodes = &masters | &slaves;
    nodes.extend(masters.intersection(&slaves).flat_map(|node| config.core.topology.ever_linked_to(*node)));
    nodes.retain(|node| config.dial_address((*node).into()).is_some());
    nodes
}

fn key_ids(ids: Vec<Uuid>) -> Vec<KeyId> {
    ids.into_iter().map(KeyId).collect()
}

/// One commit serves all that are waiting.
fn keep_recording(audit: AuditReader) -> mpsc::UnboundedSender<Entries> {
    let (sender, mut queue) = mpsc::unbounded_channel::<Entries>();
    tokio::spawn(async move {
        let mut waiting = Vec::new();
        while queue.recv_many(&mut waiting, 1024).await > 0 {
            let ((events, callers), audit): ((Vec<_>, Vec<_>), _) =
                (waiting.drain(..).unzip(), audit.clone());
            if let Ok(Ok(())) =
                tokio::task::spawn_blocking(move || audit.record(events.into_iter().flatten())).await
            {
                callers.into_iter().for_each(|caller| _ = caller.send(()));
            }
        }
    });
    sender
}
