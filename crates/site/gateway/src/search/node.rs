//! One run of a machine, as its gateway sees it. The tasks of a run that has been killed go on, but reach nothing.

use std::future::pending;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures_util::future::BoxFuture;
use keybraid_etsi::{ClientError, Endpoint, StatusCode};
use keybraid_https::Response;
use keybraid_types::Refusal;
use tokio::time::sleep;
use uuid::Uuid;

use super::core::{Core, Keys};
use super::world::{NODES, PEER, World, ms, node_of};
use crate::errand::Errand;
use crate::lines::{Answer, Post, Wire};
use crate::{Company, Crossing, Failure, Host, Machine, Pads, Pair, Register, Revoked, Route, lock};

pub struct Run {
    pub world: Arc<World>,
    /// Its network's.
    pub number: usize,
    pub name: String,
    pub id: u64,
    pub is_alive: AtomicBool,
    /// Its book takes no job.
    pub has_full_queue: AtomicBool,
}

impl Run {
    /// `None` once it has been killed.
    pub fn sync_time(&self) -> Option<Duration> {
        let usual = self.world.network(self.number).sync_ms;
        self.is_alive.load(SeqCst).then(|| ms(usual + self.world.draw(self.id, usual)))
    }

    pub fn can_serve(&self) -> bool {
        self.is_alive.load(SeqCst) && !self.world.network(self.number).servers[&self.name].is_cut
    }

    fn is_active(&self) -> bool {
        self.world
            .network(self.number)
            .serving(node_of(&self.name))
            .first()
            .is_some_and(|it| it.id == self.id)
    }

    /// It takes a commit, and may be refused although it was done.
    pub async fn call_core<T>(
        &self,
        call: impl FnOnce(&mut Core) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.can_serve().then_some(()).ok_or(Failure::UNSURE)?;
        let outcome = call(&mut self.world.network(self.number).core);
        sleep(self.sync_time().unwrap_or_default()).await;
        if self.can_serve() { outcome } else { Err(Failure::UNSURE) }
    }

    async fn travel(&self, delay: Duration) {
        sleep(delay).await;
        if !self.can_serve() {
            pending().await
        }
    }
}

/// Serves an errand of `caller`'s, or with none a call of the peer's.
pub async fn deliver(
    world: &World,
    (number, name): (usize, &str),
    caller: Option<String>,
    post: &Post,
) -> Result<Answer, ClientError> {
    let (run, is_cut) =
        world.network(number).servers.get(name).map(|it| (it.run.clone(), it.is_cut)).unwrap();
    if is_cut {
        return pending().await;
    }
    let (run, gateway) = run.ok_or(io::Error::from(ErrorKind::ConnectionRefused))?;
    let post = Post::new(&post.path, post.body.expose().to_vec());
    let serving = tokio::spawn(async move {
        let Some(caller) = caller else {
            let response =
                gateway.on_post(&gateway.state.peers[PEER], post).await.unwrap_or_else(Response::from);
            return Answer { status: response.status, body: response.body().to_vec().into() };
        };
        let errand = Errand::parse(post.body.expose()).unwrap();
        let report = gateway.serve_machine(&caller, errand).await;
        Answer { status: StatusCode::OK, body: serde_json::to_vec(&report).unwrap().into() }
    });
    let answer = serving.await.unwrap();
    if !run.is_alive.load(SeqCst) {
        return Err(io::Error::from(ErrorKind::ConnectionReset).into());
    }
    run.travel(Duration::ZERO).await;
    Ok(answer)
}

impl Wire for Run {
    fn post<'a>(&'a self, url: &'a str, post: &'a Post) -> BoxFuture<'a, Result<Answer, ClientError>> {
        Box::pin(async move {
            let draw = |what: &str, limit| self.world.draw((self.id, url, &post.path, what), limit);
            let Some((name, _)) = url.strip_prefix("https://").and_then(|host| host.rsplit_once('.')) else {
                self.travel(ms(1 + draw("out", 4))).await;
                let answer = deliver(&self.world, (self.number, url), Some(self.name.clone()), post).await;
                self.travel(ms(1 + draw("back", 4))).await;
                return answer;
            };
            let (border, abroad) = (*lock(&self.world.border), 1 - self.number);
            self.world.log(format_args!(
                "{} posts to {url}{}: {}",
                self.name,
                post.path,
                String::from_utf8_lossy(post.body.expose())
            ));
            let befalls = |what| draw(what, 100) < border.mishaps;
            self.travel(ms(1 + border.delay_ms)).await;
            if befalls("again") {
                let (world, name, delay) = (self.world.clone(), name.to_string(), ms(draw("later", 15_000)));
                let post = Post::new(&post.path, post.body.expose().to_vec());
                tokio::spawn(async move {
                    sleep(delay).await;
                    _ = deliver(&world, (abroad, &name), None, &post).await;
                });
            }
            if befalls("lost") {
                return pending().await;
            }
            let answer = deliver(&self.world, (abroad, name), None, post).await;
            self.travel(ms(1)).await;
            if befalls("unanswered") { pending().await } else { answer }
        })
    }
}

impl Host for Run {
    fn route(&self, pair: Pair) -> Result<Route, Failure> {
        let route = self.world.network(self.number).route(pair, &self.name);
        route.ok_or(Failure::Invalid("the two are no pair".into()))
    }

    fn whereabouts(&self, pair: Pair) -> Option<Route> {
        self.world.network(self.number).whereabouts(pair, &self.name)
    }

    fn haunts(&self, pair: &Pair) -> Vec<Machine> {
        let network = self.world.network(self.number);
        let has_lived_at =
            |node| [&pair.master, &pair.slave].iter().any(|name| network.homes[*name].contains(&node));
        let has_shared_a_node =
            network.homes[&pair.slave].iter().any(|it| network.homes[&pair.master].contains(it));
        let nodes =
            NODES.into_iter().filter(|node| *node != "gate" || has_lived_at("gate") || has_shared_a_node);
        nodes.flat_map(|node| network.machines(node, &self.name)).collect()
    }

    fn registers(&self) -> Vec<Register> {
        self.world.network(self.number).registers(&self.name)
    }

    fn peer_of_revoked(&self, pair: &Pair) -> Option<String> {
        self.world.network(self.number).is_vacant(pair).then(|| PEER.into())
    }

    fn is_revoked(&self, pair: &Pair, then: Revoked) -> bool {
        self.world.network(self.number).core.counts(pair).into_iter().zip(then).any(|(now, then)| now > then)
    }

    fn is_finalised(&self) -> bool {
        self.world.network(self.number).is_finalised
    }

    fn company(&self) -> Option<Company> {
        let (node, can_serve) = (node_of(&self.name), self.can_serve());
        let network = self.world.network(self.number);
        let partner = network.serving(node).iter().map(|run| run.id).find(|id| *id != self.id);
        let (since, absences) = (network.regrouped[node].into_std(), network.servers[&self.name].absences);
        can_serve.then(|| Company { run: self.id, partner, since, is_alone: partner.is_none(), absences })
    }

    fn endpoint(&self, _: &Machine) -> Result<Endpoint, ClientError> {
        unreachable!("calls go by the wire")
    }

    fn is_machine(&self, _: &keybraid_tls::Identity, _: &Machine) -> bool {
        unreachable!("calls go by the wire")
    }

    fn issue(
        self: Arc<Self>,
        pair: Pair,
        count: u32,
        _: u32,
        _: bool,
    ) -> BoxFuture<'static, Result<Keys, Failure>> {
        let issue = move |core: &mut Core| match core.refuses_pads {
            true => Err(Failure::Refused(Refusal::Quota)),
            false => Ok(core.issue(&pair, count, None)),
        };
        Box::pin(async move { self.call_core(issue).await })
    }

    fn collect(
        self: Arc<Self>,
        pair: Pair,
        ids: Vec<Uuid>,
        may_repeat: bool,
    ) -> BoxFuture<'static, Result<Keys, Failure>> {
        Box::pin(async move {
            let token = may_repeat.then_some(0);
            let (keys, _) =
                self.call_core(|core| core.hand_over(&pair, &ids, token)).await.or(Err(Failure::UNSURE))?;
            self.world.network(self.number).core.on_read(&ids, token);
            Ok(keys)
        })
    }

    fn pads(self: Arc<Self>, pair: Pair, ids: Vec<Uuid>) -> BoxFuture<'static, Option<Pads>> {
        Box::pin(async move {
            self.is_active().then_some(())?;
            Some(Pads {
                unfinished: self.world.network(self.number).core.pads(&pair, ids),
                is_slave_blind: false,
            })
        })
    }

    fn give_up(&self, pair: Pair, pads: Vec<Uuid>) {
        if self.is_active() && node_of(&self.name) == self.world.network(self.number).home(&pair.master) {
            self.world.network(self.number).core.give_up(&pair, &pads);
        }
    }

    fn move_on(&self, pair: &Pair) {
        if self.is_active() {
            self.world.network(self.number).core.move_on(pair);
        }
    }

    fn pass(&self, _: Vec<Uuid>) {}

    fn record(&self, _: &Route, _: Vec<Crossing>) -> BoxFuture<'static, Result<(), Failure>> {
        let time = self.sync_time();
        Box::pin(async move {
            sleep(time.ok_or(Failure::OVERLOADED)?).await;
            Ok(())
        })
    }

    fn note_refused(&self, _: String, _: &str) {}
}
