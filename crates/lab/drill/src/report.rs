//! The checker's report, with what only real processes can show.

use std::fmt;

use keybraid_check::Report;
use serde::Serialize;

use crate::{GeneratorReport, Resources};

#[derive(Clone, Debug, Serialize)]
pub struct DrillReport {
    #[serde(flatten)]
    pub report: Report,
    pub generator: GeneratorReport,
    pub restarts: Vec<Restart>,
    pub takeovers: Vec<Takeover>,
    /// `None` if the cluster was not the drill's own.
    pub resources: Option<Resources>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Restart {
    pub node: String,
    pub at_s: f64,
    /// Until a master at this node completed a rekey. `None` if none did.
    pub served_after_s: Option<f64>,
}

/// One of a node's two machines became the active one.
#[derive(Clone, Debug, Serialize)]
pub struct Takeover {
    pub machine: String,
    /// When its status first said so, up to a second later.
    pub seen_s: f64,
}

impl fmt::Display for DrillReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.resources.iter().try_for_each(|resources| write!(f, "{resources}"))?;
        write!(f, "{}", self.generator)?;
        for Restart { node, at_s, served_after_s } in &self.restarts {
            if let Some(after_s) = served_after_s {
                writeln!(f, "Restart       {node} at {at_s:.1} s, serving {after_s:.2} s later")?;
            }
        }
        for Takeover { machine, seen_s } in &self.takeovers {
            writeln!(f, "Takeover      by {machine}, seen at {seen_s:.0} s")?;
        }
        write!(f, "{}", self.report)
    }
}
