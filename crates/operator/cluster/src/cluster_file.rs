//! `cluster.json`: how outside scripts find a cluster that `keybraid up` has started.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use keybraid_config::Application;
use serde::{Deserialize, Serialize};

use crate::Layout;
use crate::files;

/// Every path is absolute.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterFile {
    pub ca: PathBuf,
    pub nodes: BTreeMap<String, NodeEntry>,
    /// Leaves out revoked applications, and a scenario's, which are in the load kit.
    pub apps: BTreeMap<String, AppEntry>,
    /// The link simulator, unless every link has real devices.
    pub links: Option<SimulatorEntry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub url: String,
    /// Of the process that `up` started.
    pub pid: u32,
    pub data: PathBuf,
    pub start: Vec<PathBuf>,
    pub log: PathBuf,
    /// Plain HTTP: `/metrics`, `/healthz` and `/readyz`.
    pub monitor: Option<String>,
    /// The node's second machine. The entries stay as they are when the two swap roles.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standby: Option<Box<NodeEntry>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SimulatorEntry {
    pub pid: u32,
    pub start: Vec<PathBuf>,
    pub log: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AppEntry {
    pub node: String,
    pub cert: PathBuf,
    pub key: PathBuf,
}

impl ClusterFile {
    pub fn read(dir: &Path) -> Result<Self> {
        files::read_json(&Layout::new(dir)?.cluster_file())
    }

    pub(crate) fn write(&self, layout: &Layout) -> Result<()> {
        files::replace(&layout.cluster_file(), self.to_text()?)
    }

    pub(crate) fn to_text(&self) -> Result<String> {
        Ok(serde_json::to_string_pretty(self)? + "\n")
    }
}

pub(crate) fn app_entries(
    layout: &Layout,
    applications: &[Application],
    exists: impl Fn(&Path) -> bool,
) -> BTreeMap<String, AppEntry> {
    let entry = |app: &Application| {
        let files = layout.application(&app.name);
        let listed = !app.revoked && exists(&files.cert);
        listed.then(|| {
            (app.name.clone(), AppEntry { node: app.node.clone(), cert: files.cert, key: files.key })
        })
    };
    applications.iter().filter_map(entry).collect()
}
