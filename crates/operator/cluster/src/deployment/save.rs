//! Writing a [`Deployment`]'s edits to its directory.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use anyhow::{Context, Result};
use keybraid_node::config::directory_text;
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::Deployment;
use crate::cluster_file::app_entries;
use crate::files::{self, Durability::*};
use crate::layout::{APPLICATIONS, CA, MAP};
use crate::{Bundle, ClusterFile};

impl Deployment {
    /// Brings every bundle up to date. Running processes hear of it from an [`Operator`](crate::Operator).
    pub fn save(&mut self) -> Result<()> {
        self.map.topology()?;
        // Read before any write: stopping half way would leave the map and the inventory at odds.
        let running = self.layout.cluster_file().exists().then(|| ClusterFile::read(self.layout.root()));
        let running = running.transpose()?;
        let unsaved = std::mem::take(&mut self.unsaved);
        // A file staged twice is written once, as it was staged last.
        let mut staged = BTreeMap::new();
        staged.extend(unsaved.files.into_iter().map(|(path, text, durability)| (path, (text, durability))));
        let mut stage = |path, text: String| staged.insert(path, (text.into(), Synced));
        for (node, settings) in &unsaved.settings {
            stage(self.layout.node(self.name(*node)).config(), settings.to_text()?);
        }
        for (host, settings) in &unsaved.simulators {
            stage(self.layout.simulator(host).config(), settings.to_toml()?);
        }
        stage(self.layout.map(), self.map.to_text());
        stage(self.layout.applications(), directory_text(&self.applications));
        staged
            .par_iter()
            .try_for_each(|(path, (text, durability))| files::replace(path, text, *durability))?;

        unsaved.shut_out.iter().try_for_each(forget_disk)?;
        self.complete_bundles()?;
        if let Some(running) = running {
            let apps = app_entries(&self.layout, &self.applications);
            ClusterFile { apps, ..running }.write(&self.layout)?;
        }
        // Last, since it marks the directory as complete.
        files::replace(
            &self.layout.inventory(),
            serde_json::to_string_pretty(&self.inventory)? + "\n",
            Synced,
        )
    }

    /// Gives each bundle the files that they all share, and each node a storage key if it has none.
    fn complete_bundles(&self) -> Result<()> {
        let (root, nodes) = (self.layout.root(), self.nodes_in_service());
        let share = |names: &[&str], folder: &std::path::Path| {
            names.iter().try_for_each(|name| files::share(&root.join(name), &folder.join(name)))
        };
        nodes.par_iter().try_for_each(|node| {
            let bundle = self.layout.node(self.name(*node));
            share(&[CA, MAP, APPLICATIONS], &bundle.folder)?;
            if bundle.storage_key().exists() {
                return Ok(());
            }
            let key = Zeroizing::new(hex::encode(rand::random::<[u8; 32]>()));
            files::replace(&bundle.storage_key(), &key, Synced)
        })?;
        share(&[CA, MAP], &self.layout.load_kit())?;

        let simulators =
            self.inventory.simulators.keys().map(|host| (host.as_str(), self.layout.simulator(host)));
        simulators.clone().try_for_each(|(_, bundle)| share(&[CA], &bundle.folder))?;
        let nodes = nodes.iter().map(|node| (self.host(*node), self.layout.node(self.name(*node))));
        let mut list = String::new();
        for (host, bundle) in simulators.chain(nodes) {
            list += &format!("{host}\t{}\t{}\n", bundle.command, bundle.folder.strip_prefix(root)?.display());
        }
        files::replace(&self.layout.bundle_list(), list, Cached)
    }
}

fn forget_disk(bundle: &Bundle) -> Result<()> {
    for removal in [std::fs::remove_dir_all(bundle.data()), std::fs::remove_file(bundle.storage_key())] {
        let removal =
            removal.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) });
        removal.with_context(|| format!("cannot clear {}", bundle.folder.display()))?;
    }
    Ok(())
}
