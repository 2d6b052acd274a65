//! What one of our machines asks of another about a pair that crosses a gateway.

use keybraid_etsi::Request;
use keybraid_types::MAX_KEYS_PER_REQUEST;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::book::{Change, Row};
use crate::ready::Mark;
use crate::{Failure, Gateway, Machine, Pair, Route, lock, messages};

/// On a machine's `api_listen`, for other machines' certificates.
pub const PATH: &str = "/gateway/v1/errand";

#[derive(Debug, Serialize, Deserialize)]
pub struct Errand {
    pair: Pair,
    task: Task,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Task {
    Book(Change),
    /// With `may_repeat`, a retry of the master's may bring the same keys again.
    Export {
        ids: Vec<Uuid>,
        may_repeat: bool,
    },
    Mark,
    /// The peer has voided keys of the pair, and some may be ready.
    ClearShelf,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub(crate) rows: Vec<Row>,
    /// The keys' IDs as the peer has them.
    pub(crate) relayed: Vec<Uuid>,
    pub(crate) mark: Mark,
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
        Ok(errand)
    }
}

impl Gateway {
    /// Only the gateway stores and voids a pair's keys, and only its application's node claims or exports them.
    pub async fn serve_machine(
        &self,
        caller: &str,
        Errand { pair, task }: Errand,
    ) -> Result<Report, Failure> {
        let route = self.host.route(pair)?;
        let is_caller = |machine: &Machine| machine.name == caller;
        let may_ask = match task {
            Task::Export { .. } | Task::Mark => route.home.iter().any(is_caller),
            Task::ClearShelf => route.gateway.iter().any(is_caller),
            Task::Book(Change::Page { .. }) => route.holders().any(is_caller),
            // So a former home's book gains nothing once it has been copied.
            Task::Book(_) if !route.is_held_here() => false,
            Task::Book(Change::Claim { .. }) => route.home.iter().any(is_caller),
            Task::Book(_) => route.gateway.iter().any(is_caller),
        };
        if !may_ask || route.is_inward != matches!(task, Task::Book(_)) {
            return Err(Failure::Forbidden(format!("{caller:?} may not ask that about this pair")));
        }
        let mut report = Report::default();
        match task {
            Task::Book(Change::Look(_) | Change::Void { .. } | Change::VoidAll)
                if !self.has_caught_up(&route) =>
            {
                return Err(Failure::UNSURE);
            }
            Task::Book(change) => report.rows = self.state.book.apply(&route.pair, change).await?,
            Task::Export { ids, may_repeat } => report.relayed = self.pass_on(route, ids, may_repeat).await?,
            Task::Mark => report.mark = self.state.shelves.mark(&route.pair),
            Task::ClearShelf => self.state.shelves.clear(&route.pair),
        }
        Ok(report)
    }

    /// It goes on if it is dropped, so that a caller's deadline costs no connection. Only refusals come back: any other
    /// failure means that the two machines' directories differ.
    pub(crate) fn ask(
        &self,
        machine: &Machine,
        route: &Route,
        task: Task,
    ) -> impl Future<Output = Result<Report, Failure>> + use<> {
        let (gateway, machine, errand) =
            (self.clone(), machine.clone(), Errand { pair: route.pair.clone(), task });
        let names = [machine.name.clone(), route.peer.clone()];
        let asking = tokio::spawn(async move {
            if machine.is_this_one {
                return gateway.serve_machine(&machine.name, errand).await;
            }
            let request = Request::post(PATH, serde_json::to_vec(&errand).expect("an errand is plain data"));
            let lines = lock(&gateway.state.lines).entry(names).or_default().clone();
            let is_expected = |server: &keybraid_tls::Identity| {
                server.role == keybraid_tls::Role::Node && *server.name == machine.name
            };
            let reply = lines.send(|| gateway.host.endpoint(&machine), is_expected, &request).await;
            reply.and_then(|reply| reply.json()).unwrap_or_else(|cause| {
                tracing::debug!("cannot ask {:?} about a gateway's keys: {cause}", machine.name);
                Err(Failure::UNREACHABLE)
            })
        });
        async move {
            match asking.await {
                Ok(outcome @ (Ok(_) | Err(Failure::Refused(_)))) => outcome,
                _ => Err(Failure::UNSURE),
            }
        }
    }
}
