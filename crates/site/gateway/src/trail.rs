//! Only a crossing's event joins the ID that the applications know to the core's. So two machines' trails have it.

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::errand::Task;
use crate::{Failure, Gateway, Route};

/// As many as fit in a request to a node.
pub const CROSSINGS_IN_AN_ERRAND: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Kind {
    Exported,
    Imported,
    Voided,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Crossing {
    pub kind: Kind,
    /// As the applications know it.
    pub id: Uuid,
    /// As our nodes' entries about keys have it.
    pub own_id: Option<Uuid>,
}

impl Gateway {
    pub(crate) async fn record(&self, route: &Route, crossings: Vec<Crossing>) -> Result<(), Failure> {
        let copy = |some: &[Crossing]| self.tell_another(route, Task::Record(some.to_vec()));
        let copies = join_all(Vec::from_iter(crossings.chunks(CROSSINGS_IN_AN_ERRAND).map(copy)));
        tokio::join!(self.host.record(route, crossings), copies).0
    }
}
