//! Follows the link simulator's record as it grows.

use std::collections::HashMap;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result};
use keybraid_check::Checker;
use keybraid_core::{LinkEnds, NodeId};
use keybraid_links::record::{Entry, Event, PERIOD};
use keybraid_model::Network;

use crate::clock::{Clock, unix_now_s};

pub(crate) struct LinkRecord {
    /// A network without links has no simulator.
    file: Option<File>,
    /// Between calls, the start of a line that was still being written.
    unread: Vec<u8>,
    ids: HashMap<String, NodeId>,
}

impl LinkRecord {
    pub fn open(path: &Path, network: &Network) -> Result<Self> {
        let file = (!network.links.is_empty())
            .then(|| File::open(path))
            .transpose()
            .with_context(|| format!("cannot read {}", path.display()))?;
        let ids = network.node_ids().map(|id| (network.node(id).name.clone(), id)).collect();
        Ok(Self { file, unread: Vec::new(), ids })
    }

    pub fn catch_up(&mut self, clock: Clock, checker: &mut Checker) -> Result<()> {
        let zero_unix_s = unix_now_s() - clock.now_s();
        let Some(file) = &mut self.file else { return Ok(()) };
        file.read_to_end(&mut self.unread)?;
        let whole = self.unread.iter().rposition(|byte| *byte == b'\n').unwrap_or(0);
        for entry in serde_json::Deserializer::from_slice(&self.unread[..whole]).into_iter() {
            let Entry { unix_s, ends, event } = entry.context("the link simulator's record is damaged")?;
            let [a, b] =
                ends.map(|name| self.ids.get(&name).context("the link simulator has an unknown node"));
            let link = LinkEnds::new(*a?, *b?);
            let at_s = unix_s - zero_unix_s - PERIOD.as_secs_f64();
            match event {
                Event::Generated { bytes } => checker.link_generated(at_s, link, bytes),
                Event::Dropped { bytes } => checker.link_dropped(at_s, link, bytes),
                Event::Key { id, bytes, far_bytes } => {
                    checker.link_key(link, id, &bytes, !far_bytes.is_empty())
                }
            }
        }
        self.unread.drain(..whole);
        Ok(())
    }
}
