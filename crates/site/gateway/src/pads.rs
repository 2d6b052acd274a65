//! A peer's key lives exactly as long as its pad, which only the core knows. It is asked wherever it may hold one.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::StreamExt;
use keybraid_types::Secret;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::errand::Task;
use crate::messages::encode_key;
use crate::{Failure, Gateway, Machine, Route};

/// The word of one node's active machine.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Pads {
    pub unfinished: Vec<Pad>,
    /// The slave called release 0.4.0 by SKIP, whose replies cannot mark a key, and is not enrolled to accept that.
    pub is_slave_blind: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Pad {
    pub id: Uuid,
    /// `None` where another node decides that.
    pub time_left: Option<Duration>,
    /// Empty, but between the gateway's own machines, where all key travels under TLS alone.
    #[serde(default, skip_serializing_if = "Secret::is_empty")]
    #[serde(serialize_with = "encode_key", deserialize_with = "keybraid_etsi::decode_key")]
    pub bytes: Secret,
}

impl Gateway {
    /// Those that some node holds. It fails rather than leave one out while the gateway or the slave's node is silent.
    pub(crate) async fn find_pads(
        &self,
        route: &Route,
        ids: Vec<Uuid>,
    ) -> Result<HashMap<Uuid, Pad>, Failure> {
        let own = self.own_pads(route, ids.clone()).await;
        let (has_heard_gateway, mut found) = (own.is_ok(), own.unwrap_or_default());
        let (missing, mut has_heard_home) =
            (Vec::from_iter(ids.into_iter().filter(|id| !found.contains_key(id))), false);
        let others = route.home.iter().chain(&route.former).filter(|_| !missing.is_empty());
        let mut answers =
            self.ask_each(&Vec::from_iter(others.cloned()), route, &Task::Pads(missing.clone()));
        while !missing.iter().all(|id| found.contains_key(id)) {
            let Some((machine, report)) = answers.next().await else {
                return (has_heard_gateway && has_heard_home).then_some(found).ok_or(Failure::UNREACHABLE);
            };
            if let Some(pads) = report.ok().and_then(|report| report.pads) {
                has_heard_home |= route.home.contains(&machine);
                pads.unfinished.into_iter().for_each(|pad| _ = found.entry(pad.id).or_insert(pad));
            }
        }
        Ok(found)
    }

    /// Those that the gateway holds. Only its own machines are told their bytes.
    pub(crate) async fn own_pads(
        &self,
        route: &Route,
        ids: Vec<Uuid>,
    ) -> Result<HashMap<Uuid, Pad>, Failure> {
        if ids.is_empty() {
            return Ok(HashMap::new());
        }
        let own = self.ask_node(route, &route.gateway, Task::Pads(ids)).await?;
        Ok(own.unfinished.into_iter().map(|pad| (pad.id, pad)).collect())
    }

    /// The answer of whichever of a node's machines is active. If that is this one, no other is asked.
    pub(crate) async fn ask_node(
        &self,
        route: &Route,
        machines: &[Machine],
        task: Task,
    ) -> Result<Pads, Failure> {
        let (own, others): (Vec<_>, Vec<_>) =
            machines.iter().cloned().partition(|machine| machine.is_this_one);
        for machines in [own, others] {
            let mut answers = self.ask_each(&machines, route, &task);
            while let Some((_, report)) = answers.next().await {
                if let Some(pads) = report.ok().and_then(|report| report.pads) {
                    return Ok(pads);
                }
            }
        }
        Err(Failure::UNSURE)
    }
}
