//! The node as its gateway sees it: it finds pairs, calls as their foreign applications, and keeps the trail.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, OnceLock};

use futures_util::future::BoxFuture;
use keybraid_config::Loaded;
use keybraid_core::{KeyId, MachineId, NodeId, Refusal, Secret, Side};
use keybraid_etsi::{ClientError, Endpoint};
use keybraid_gateway::messages::is_sae_id;
use keybraid_gateway::{Crossing, Failure, Host, Machine, Pair, Route};
use keybraid_store::AuditReader;
use keybraid_store::audit::{Caller, Event};
use keybraid_tls::{Role, api_client};
use tokio::sync::{mpsc, oneshot};
use uuid::Uuid;

use super::{Answer, Ask, Call, KeyService, Receipt, Rejection};

type Keys = Result<Vec<(Uuid, Secret)>, Failure>;

/// Events on their way to the trail. Each peer's limit on keys in flight bounds them.
pub(super) type TrailQueue = OnceLock<mpsc::UnboundedSender<Entries>>;
type Entries = (Vec<Event>, oneshot::Sender<()>);

impl KeyService {
    pub(super) fn route_under(&self, config: &Loaded, pair: Pair) -> Result<Route, Failure> {
        let find = |name: &str| match self.find(config, name) {
            None => Err(Failure::Invalid(format!("no SAE is called {name:?}"))),
            Some(_) if !is_sae_id(name) => Err(Failure::Invalid(format!(
                "{name:?} cannot cross a gateway: a name there is 1 to 64 characters of a URI"
            ))),
            Some(end) if end.shielded || end.refuse_single_path => Err(Failure::Forbidden(format!(
                "{name:?} demands shielding or two paths, which no key across a gateway has"
            ))),
            Some(end) => Ok(end),
        };
        let (master, slave) = (find(&pair.master)?, find(&pair.slave)?);
        let (foreign, own) = if master.is_foreign { (master, slave) } else { (slave, master) };
        let peer = config
            .directory
            .behind(foreign)
            .filter(|_| !own.is_foreign && config.directory.may_pair(own, foreign));
        let peer = peer.ok_or_else(|| {
            Failure::Forbidden(format!("application {:?} may not pair with {:?}", pair.master, pair.slave))
        })?;
        let machines = |node: NodeId| {
            let machine = |side: Side| {
                let id = MachineId { node, side };
                Some(Machine {
                    url: config.url_of(id)?.into(),
                    name: config.machine_name(id),
                    is_this_one: id == config.me(),
                })
            };
            [Side::First, Side::Second].into_iter().filter_map(machine).collect::<Vec<Machine>>()
        };
        let keepers_of = |node: NodeId| config.core.topology.neighbours(node).iter().take(2).map(|it| it.0);
        let keepers = Vec::from_iter(keepers_of(own.node).filter(|_| own.node == foreign.node));
        let (moves, names) = (&config.core.moves, [&pair.master, &pair.slave]);
        let [masters, slaves] = names.map(|name| {
            let earlier = moves.of(name).into_iter().flat_map(|history| history.former_homes());
            BTreeSet::from_iter(earlier.chain(config.directory.find(name).map(|end| end.node)))
        });
        let mut former = &masters | &slaves;
        former.extend(masters.intersection(&slaves).copied().flat_map(keepers_of));
        former.retain(|node| {
            let is_retired = config.dial_address((*node).into()).is_none();
            !is_retired && ![own.node, foreign.node].contains(node) && !keepers.contains(node)
        });
        let (gateway, home) = (machines(foreign.node), machines(own.node));
        let keepers = Vec::from_iter(keepers.into_iter().flat_map(machines));
        let former = Vec::from_iter(former.into_iter().flat_map(machines));
        let terms = (
            config.core.revocations.of(&pair.master, &pair.slave),
            names.map(|name| moves.of(name).map(|history| history.earlier.len())),
            names.map(|name| moves.refuges.of(name).map(|refuge| refuge.stamp)),
            [&gateway, &home, &keepers, &former],
        );
        Ok(Route {
            terms: BuildHasherDefault::<DefaultHasher>::default().hash_one(terms),
            pair,
            peer: peer.into(),
            is_inward: master.is_foreign,
            gateway,
            home,
            keepers,
            former,
            key_lifetime_s: config.core.limits.key_lifetime_s,
        })
    }

    async fn stand_in(self: Arc<Self>, [caller, peer]: [String; 2], ask: Ask, may_repeat: bool) -> Keys {
        let (config, retry) = (self.config.borrow().clone(), may_repeat.then(|| b"gateway".to_vec()));
        let call = Call {
            caller: caller.into(),
            peer: peer.into(),
            ask,
            retry,
            certificate: None,
            shows_marks: true,
            turn: Default::default(),
        };
        match self.decide(&config, call).await {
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
        self.route_under(&config, pair)
    }

    fn endpoint(&self, machine: &Machine) -> Result<Endpoint, ClientError> {
        let config: Arc<Loaded> = self.config.borrow().clone();
        Endpoint::new(
            &machine.url,
            api_client(&config.credentials, &config.trust, Role::Node).map_err(std::io::Error::other)?,
        )
    }

    fn issue(self: Arc<Self>, pair: Pair, count: u32, key_bytes: u32) -> BoxFuture<'static, Keys> {
        Box::pin(self.stand_in(
            [pair.master, pair.slave],
            Ask::NewKeys { count, key_bytes, shielded: false },
            false,
        ))
    }

    fn collect(self: Arc<Self>, pair: Pair, ids: Vec<Uuid>, may_repeat: bool) -> BoxFuture<'static, Keys> {
        Box::pin(self.stand_in(
            [pair.slave, pair.master],
            Ask::Collect(ids.into_iter().map(KeyId).collect()),
            may_repeat,
        ))
    }

    fn record(&self, route: &Route, crossings: Vec<Crossing>) -> BoxFuture<'static, Result<(), Failure>> {
        let event = |Crossing { kind, id, own_id }| {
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
