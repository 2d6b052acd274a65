//! A live view of a network, for a browser or a terminal.
//!
//! It is only a client of the nodes' operator API, and asks them nothing unless someone is looking.

mod access;
mod advice;
mod cities;
mod diagnosis;
mod explain;
mod far;
mod forecast;
mod overview;
mod readings;
mod recovered;
mod routes;
mod server;
mod supply;
mod table;
mod timeline;
mod wants;
mod watcher;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use keybraid_config::admin_api::StatusReport;
use keybraid_config::{Application, NetworkMap};
use keybraid_core::MachineId;
use keybraid_history::{Answer, Span};
use keybraid_model::LinkFault;

pub use advice::Trouble;
pub use diagnosis::{Cause, Finding};
pub use explain::{Explanation, PairSource, explain};
pub use forecast::Forecast;
pub use overview::{AlarmView, MachineView, NodeState, NodeView, Overview, Totals, Waits};
pub use routes::Route;
pub use server::Dashboard;
pub use supply::{LinkView, Trend};
pub use table::{checks_table, printable, status_table, word};
pub use timeline::gather;
pub use wants::{GoingWithout, Place, Want};
pub use watcher::Watcher;

/// The link whose doubling would add most.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Upgrade {
    pub link: [String; 2],
    pub add_kbps: f64,
    /// The share of the demand that the links carry now, and would then.
    pub supply: [f64; 2],
    /// Its lead is within the noise of a reading.
    pub is_close: bool,
}

/// The network being watched.
pub trait Source: Send + Sync + 'static {
    /// Called before each round of [`status`](Self::status), so that changes show.
    fn map(&self) -> Result<NetworkMap>;

    /// For the commands that the advice gives.
    fn directory(&self) -> PathBuf;

    /// Those in service, as of the last call to [`map`](Self::map). An auditor is not given them.
    fn applications(&self) -> Option<Arc<[Application]>>;

    fn status(&self, machine: MachineId) -> impl Future<Output = Result<StatusReport>> + Send;

    fn history(&self, machine: MachineId, period: Span) -> impl Future<Output = Result<Answer>> + Send;

    /// The first that `keybraid plan --dir` names, if the links supply less than is asked for. It takes a while.
    fn best_upgrade(&self) -> impl Future<Output = Result<Option<Upgrade>>> + Send;

    /// Whether any of the links are simulated, and so can be given faults.
    fn is_simulated(&self) -> bool;

    fn faults(&self, ends: &[String; 2]) -> impl Future<Output = Result<Vec<LinkFault>>> + Send;

    /// Adds a fault that lasts until a call with `None` ends all of the link's faults.
    fn set_fault(
        &self,
        ends: &[String; 2],
        fault: Option<LinkFault>,
    ) -> impl Future<Output = Result<()>> + Send;
}
