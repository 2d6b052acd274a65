//! What one of our machines asks of another about a pair that crosses a gateway.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use keybraid_etsi::{ClientError, StatusCode};
use keybraid_types::MAX_KEYS_PER_REQUEST;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::book::{Change, Fate, Row, Tenant};
use crate::export::Parcel;
use crate::lines::{Lines, Post};
use crate::messages::{self, MAX_IDS};
use crate::ready::Mark;
use crate::register::{Inquiry, Query, Reading};
use crate::trail::CROSSINGS_IN_AN_ERRAND;
use crate::{Crossing, Failure, Gateway, Machine, Pads, Pair, Revoked, Route, Token, lock};

/// On a machine's `api_listen`, for other machines' certificates.
pub const PATH: &str = "/gateway/v1/errand";

/// Room for as many rows as a call may name, with the longest keys and extensions.
const MAX_REPORT_BYTES: usize = 8 << 20;

pub(crate) type Answers = FuturesUnordered<BoxFuture<'static, (Machine, Result<Report, Failure>)>>;

#[derive(Debug, Serialize, Deserialize)]
pub struct Errand {
    pub(crate) pair: Pair,
    pub(crate) task: Task,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Task {
    Book(Change),
    /// With `may_repeat`, a retry of the master's may bring the same keys again.
    Export {
        ids: Vec<Uuid>,
        may_repeat: bool,
        #[serde(default)]
        token: Option<Token>,
        /// The master's optional extensions, as a JSON object.
        #[serde(default, skip_serializing_if = "String::is_empty")]
        extension: String,
    },
    /// For this machine's trail.
    Record(Vec<Crossing>),
    Mark,
    /// The peer has voided all of the pair's keys, and some may be ready.
    ClearShelf,
    /// Likewise, only these.
    Unshelve(Vec<Uuid>),
    /// Which of these IDs another pair has had.
    Taken(Vec<Uuid>),
    /// Which of these the node holds.
    Pads(Vec<Uuid>),
    /// The peer has voided the keys that these hide. A report with no `pads` is from a machine that could do nothing.
    GiveUp(Vec<Uuid>),
    /// The pair is revoked, and the peer has voided these IDs.
    Bar(Vec<Uuid>),
    /// The pair has been revoked since it had these counts and these keys, which the peer must void.
    Evict {
        peer: String,
        revoked: Revoked,
        ids: Vec<Uuid>,
    },
    Register(Inquiry),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub(crate) rows: Vec<Row>,
    /// The keys' IDs as the peer has them.
    pub(crate) relayed: Vec<Uuid>,
    pub(crate) mark: Mark,
    /// Its book has yet to catch up, so a row that it lacks may exist.
    #[serde(default)]
    pub(crate) is_behind: bool,
    /// The peer has voided the keys that were to be exported, or their token has had others.
    #[serde(default)]
    pub(crate) are_void: bool,
    /// How long the peer keeps those that it has relayed, if it says.
    #[serde(default)]
    pub(crate) lifetime_s: Option<u64>,
    #[serde(default)]
    pub(crate) pads: Option<Pads>,
    /// The peer has yet to acknowledge a void of the pair's.
    #[serde(default)]
    pub(crate) is_owed: bool,
    #[serde(default)]
    pub(crate) taken: Vec<Uuid>,
    /// It is just now taking in one of those IDs for another pair.
    #[serde(default)]
    pub(crate) is_contested: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) reading: Option<Reading>,
}

impl Errand {
    pub fn parse(body: &[u8]) -> Result<Self, Failure> {
        let errand: Self = messages::parse(body)?;
        if let Task::Export { ids, .. } = &errand.task {
            let distinct = std::collections::BTreeSet::from_iter(ids).len();
            if distinct != ids.len() || !(1..=MAX_KEYS_PER_REQUEST as usize).contains(&distinct) {
                return Err(Failure::Invalid(format!(
                    "an export needs 1 to {MAX_KEYS_PER_REQUEST} distinct IDs"
                )));
            }
        }
        match &errand.task {
            Task::Taken(ids)
            | Task::Pads(ids)
            | Task::GiveUp(ids)
            | Task::Unshelve(ids)
            | Task::Bar(ids)
            | Task::Evict { ids, .. }
            | Task::Register(Inquiry { query: Query::Find { ids, .. }, .. })
                if ids.len() > MAX_IDS =>
            {
                Err(Failure::Invalid(format!("an errand may name {MAX_IDS} keys")))
            }
            Task::Record(crossings) if crossings.len() > CROSSINGS_IN_AN_ERRAND => {
                Err(Failure::Invalid(format!("an errand may have {CROSSINGS_IN_AN_ERRAND} crossings")))
            }
            _ => Ok(errand),
        }
    }
}

impl Gateway {
    /// Only the gateway stores and voids a pair's keys, and only its application's node claims or exports them.
    pub async fn serve_machine(
        &self,
        caller: &str,
        Errand { pair, task }: Errand,
    ) -> Result<Report, Failure> {
        let route = match task {
            Task::Evict { peer, revoked, ids } => {
                return self.serve_eviction(caller, Tenant { pair, peer, revoked }, ids).await;
            }
            Task::Bar(ids) => return self.serve_bar(caller, pair, ids).await,
            Task::Register(inquiry) => {
                let reading = Some(self.serve_register(caller, pair, inquiry).await?);
                return Ok(Report { reading, ..Report::default() });
            }
            Task::Export { .. } => self.host.route(pair)?,
            _ => self.host.whereabouts(pair).ok_or(Failure::UNSURE)?,
        };
        let is_caller = |machine: &Machine| machine.name == caller;
        let (is_home, is_gateway) = (route.home.iter().any(is_caller), route.gateway.iter().any(is_caller));
        let has_book = route.holders().chain(&route.former).any(is_caller);
        let may_ask = match task {
            Task::Export { .. } | Task::Mark => is_home && !route.is_inward,
            Task::ClearShelf | Task::Unshelve(_) => is_gateway && !route.is_inward,
            Task::Evict { .. } | Task::Bar(_) | Task::Register(_) => false,
            Task::Pads(_) => has_book && route.is_inward,
            Task::GiveUp(_) | Task::Taken(_) => is_gateway && route.is_inward,
            Task::Book(Change::Page { .. }) => has_book,
            Task::Book(Change::Claim { .. }) => is_home && route.is_inward,
            Task::Book(Change::Look(_)) if is_home && route.is_inward => true,
            Task::Book(Change::Merge(ref rows)) => {
                let tells_claims = is_home && rows.iter().all(|row| row.fate == Fate::Claimed);
                let withdraws = is_gateway && rows.iter().all(Row::is_withdrawn);
                route.is_inward && route.is_held_here() && (tells_claims || withdraws)
            }
            // So a former home's book gains nothing once it has been copied.
            Task::Book(_) | Task::Record(_) => is_gateway && route.is_held_here(),
        };
        if !may_ask {
            return Err(Failure::Forbidden(format!("{caller:?} has no such errand for this pair")));
        }
        let (mut report, is_within_gateway) = (Report::default(), is_gateway && route.is_served_here());
        match task {
            Task::Book(change) => {
                report = self.serve_book(&route, change).await?;
                report.rows.iter_mut().filter(|_| !is_within_gateway).for_each(Row::drop_print);
            }
            Task::Export { ids, may_repeat, token, extension } => {
                return self.pass_on(route, Parcel::new(ids, may_repeat, &extension)?, token).await;
            }
            Task::Taken(ids) => return self.serve_census(route.pair, ids).await,
            Task::Record(crossings) => self.host.record(&route, crossings).await?,
            Task::Evict { .. } | Task::Bar(_) | Task::Register(_) => {}
            Task::Mark => {
                report.mark = self.state.shelves.mark(&route.pair, self.host.company().map(|it| it.run))
            }
            Task::ClearShelf => self.state.shelves.clear(&route.pair),
            Task::Unshelve(ids) => self.state.shelves.void(&route.pair, ids),
            Task::Pads(ids) => {
                report.pads = self.host.clone().pads(route.pair.clone(), ids).await;
                if !is_within_gateway {
                    let pads = report.pads.iter_mut().flat_map(|pads| &mut pads.unfinished);
                    pads.for_each(|pad| pad.bytes = Default::default());
                }
            }
            Task::GiveUp(ids) => {
                self.host.give_up(route.pair.clone(), ids);
                report.pads = self.host.clone().pads(route.pair, Vec::new()).await;
            }
        }
        Ok(report)
    }

    async fn serve_book(&self, route: &Route, change: Change) -> Result<Report, Failure> {
        let change = match change {
            Change::Claim { ids, .. } if !route.is_held_here() => Change::Look(ids),
            change => change,
        };
        // A void takes effect all the same. Only the verdict needs the pair's past. An export goes by what is found.
        let needs_past =
            matches!(change, Change::Void { .. }) || matches!(change, Change::Look(_)) && route.is_inward;
        let has_caught_up = self.has_caught_up(route);
        let is_void = matches!(change, Change::Void { .. });
        let mut rows = self.state.book.apply(route, change, has_caught_up).await?;
        // A verdict needs no bytes, and those of a whole void would not fit in a reply.
        rows.iter_mut()
            .flat_map(|row| &mut row.entry)
            .filter(|_| is_void)
            .for_each(|it| it.hidden = Default::default());
        // It may have dropped a damaged row meanwhile.
        let has_caught_up = has_caught_up && self.has_caught_up(route);
        match needs_past && !has_caught_up && route.is_held_here() {
            true => Err(Failure::UNSURE),
            false => Ok(Report { rows, is_behind: !has_caught_up, ..Report::default() }),
        }
    }

    /// It goes on if it is dropped, so that a caller's deadline costs no connection. Only refusals come back: any other
    /// failure means that the two machines' directories differ.
    pub(crate) fn ask(
        &self,
        machine: &Machine,
        route: &Route,
        mut task: Task,
    ) -> impl Future<Output = Result<Report, Failure>> + use<> {
        if let Task::Book(change) = &mut task
            && !(route.is_served_here() && route.gateway.contains(machine))
        {
            change.drop_prints();
        }
        self.ask_first_running(vec![machine.clone()], route.names(), task)
    }

    /// Only one of them is sent the errand and still runs.
    pub(crate) fn ask_first_running(
        &self,
        machines: Vec<Machine>,
        (pair, peer): (&Pair, &str),
        task: Task,
    ) -> impl Future<Output = Result<Report, Failure>> + use<> {
        let (gateway, peer, errand) = (self.clone(), peer.to_string(), Errand { pair: pair.clone(), task });
        let asking = tokio::spawn(async move {
            for machine in machines {
                if machine.is_this_one {
                    return gateway.serve_self(machine, errand).await;
                }
                match gateway.send_errand(&machine, &peer, &errand).await {
                    Ok(outcome) => return outcome,
                    Err(ClientError::Io(cause)) if cause.kind() == std::io::ErrorKind::ConnectionRefused => {}
                    Err(cause) => {
                        tracing::debug!("cannot ask {:?} about a gateway's keys: {cause}", machine.name);
                        break;
                    }
                }
            }
            Err(Failure::UNREACHABLE)
        });
        async move {
            match asking.await {
                Ok(outcome @ (Ok(_) | Err(Failure::Refused(_)))) => outcome,
                _ => Err(Failure::UNSURE),
            }
        }
    }

    /// Boxed, since one errand can lead to another.
    fn serve_self(self, machine: Machine, errand: Errand) -> BoxFuture<'static, Result<Report, Failure>> {
        Box::pin(async move { self.serve_machine(&machine.name, errand).await })
    }

    async fn send_errand(
        &self,
        machine: &Machine,
        peer: &str,
        errand: &Errand,
    ) -> Result<Result<Report, Failure>, ClientError> {
        let request = Post::new(PATH, serde_json::to_vec(errand).expect("an errand is plain data"));
        let (lines, endpoint) = (self.lines_to(machine, peer), || self.host.endpoint(machine));
        let answer = lines.send(endpoint, |server| self.host.is_machine(server, machine), &request).await?;
        let outcome = (answer.status == StatusCode::OK).then(|| serde_json::from_slice(answer.body.expose()));
        let outcome = outcome.transpose().map_err(std::io::Error::from)?;
        outcome.ok_or_else(|| std::io::Error::other(format!("status {}", answer.status)).into())
    }

    pub(crate) fn lines_to(&self, machine: &Machine, peer: &str) -> Arc<Lines> {
        let new = || Arc::new(Lines::new(&machine.url, MAX_REPORT_BYTES, self.state.wire.clone()));
        lock(&self.state.lines).entry((machine.clone(), peer.into())).or_insert_with(new).clone()
    }

    /// Each answer as it comes.
    pub(crate) fn ask_each(&self, machines: &[Machine], route: &Route, task: &Task) -> Answers {
        let ask = |machine: &Machine| -> BoxFuture<'static, _> {
            let (machine, report) = (machine.clone(), self.ask(machine, route, task.clone()));
            Box::pin(async move { (machine, report.await) })
        };
        machines.iter().map(ask).collect()
    }
}
