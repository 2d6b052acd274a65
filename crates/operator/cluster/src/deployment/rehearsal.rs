//! Has the node's own code load each bundle that a change touches, so that nothing is signed which a node
//! would refuse.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_config::{
    Loaded, MapLink, MapNode, NetworkMap, NodeSettings, STANDBY_SUFFIX, Update, sha256_hex,
};
use keybraid_core::MachineId;
use keybraid_tls::{Authority, Pem, Role, is_uri, uri_in};
use rayon::prelude::*;

use super::{Deployment, Records};
use crate::transaction::Transaction;
use crate::{Bundle, files};

impl Deployment {
    /// `ca` and `records` are as they will be after `change`.
    pub(super) fn rehearse(&self, change: &Transaction, ca: &str, records: &Records) -> Result<()> {
        let (old_map, old_records) = (self.last_saved_map()?, self.last_saved_records()?.unwrap_or_default());
        self.map.check_follows(&old_map)?;
        let maps = [Surroundings::of(&old_map), Surroundings::of(&self.map)];
        let stand_in = Authority::create("rehearsal")?;
        Vec::from_iter(self.map.machines()).par_iter().try_for_each(|&machine| {
            let (bundle, name) = (self.bundle(machine), self.map.machine_name(machine));
            let (path, root) = (bundle.config(), self.layout.root());
            let (folder, own) = (bundle.folder.strip_prefix(root)?, path.strip_prefix(root)?);
            let settings = NodeSettings::parse(&records[own])?;
            let [old_view, view] = maps.each_ref().map(|map| map.seen_from(&settings));
            // A mistake that is already signed must not hold up a change that has nothing to do with it.
            if old_view == view && within(&old_records, folder).eq(within(records, folder)) {
                return Ok(());
            }
            let check = || {
                ensure!(settings.name == name, "{}: `name` must stay {name:?}", path.display());
                if let Some(old) = old_records.get(own).filter(|old| self.runs_with(machine, old)) {
                    settings.check_follows(&NodeSettings::parse(old)?)?;
                }
                let shared = Update {
                    map: Some(view.to_text()),
                    directory: Some(String::new()),
                    ca: Some(ca.into()),
                    ..own_files(&bundle, settings.clone(), change, &stand_in, ca)?
                };
                Loaded::rehearse(&path, &shared)
            };
            check().with_context(|| format!("node {name:?} would refuse its files"))
        })
    }

    /// Whether the machine has these settings in force, and is to carry on.
    fn runs_with(&self, machine: MachineId, settings: &str) -> bool {
        let folder = self.bundle(machine).folder;
        self.running.get(&machine) == Some(&sha256_hex(settings))
            && self.unsaved.shut_out.iter().all(|bundle| bundle.folder != folder)
            && !self.unsaved.replaced_in_race.contains(&machine)
    }
}

fn within<'a>(records: &'a Records, folder: &'a Path) -> impl Iterator<Item = (&'a PathBuf, &'a String)> {
    records.range(folder.to_path_buf()..).take_while(move |(path, _)| path.starts_with(folder))
}

/// The bundle's files. Stand-ins take the place of those that only its machine has.
fn own_files(
    bundle: &Bundle,
    mut settings: NodeSettings,
    change: &Transaction,
    stand_in: &Authority,
    ca: &str,
) -> Result<Update> {
    // A token is its machine's, and a colleague may have chosen its URI.
    let in_file = |path: &Path| change.read(path).filter(|text| !is_uri(text));
    let read = |path: &Path| in_file(&bundle.folder.join(path)).filter(|_| files::descends(path));
    let mut device_files = BTreeMap::new();
    // By certificate, since a node tells two devices apart by it.
    let mut identities = BTreeMap::<String, [PathBuf; 2]>::new();
    for (device, place) in settings.devices.iter_mut().zip(0..) {
        let mut supply = |path: &mut PathBuf, text: &str| {
            if read(path).is_none_or(|own| *own != text) {
                *path = format!("stand-in-{place}-{}", device_files.len()).into();
            }
            device_files.insert(path.display().to_string(), text.to_owned());
        };
        if let Some(path) = &mut device.ca {
            let text = read(path);
            supply(path, text.as_deref().map_or(ca, String::as_str));
        }
        let (Some(cert), Some(key)) = (&mut device.cert, &mut device.key) else { continue };
        let name = read(cert).and_then(|text| files::only_certificates(&text).ok());
        let name = name.unwrap_or_else(|| cert.display().to_string());
        let pem = match (read(cert), read(key), identities.get(&name)) {
            (.., Some(earlier)) => {
                [*cert, *key] = earlier.clone();
                continue;
            }
            (Some(cert), Some(key), _) => Pem { cert: cert.to_string(), key },
            _ => stand_in.issue(Role::Node, &settings.name, &[])?,
        };
        supply(cert, &pem.cert);
        supply(key, &pem.key);
        identities.insert(name, [cert.clone(), key.clone()]);
    }
    let identity = bundle.identity();
    let own = match change.read(&identity.cert).zip(in_file(&identity.key)) {
        Some((cert, key)) => Pem { cert: cert.to_string(), key },
        None => stand_in.issue(Role::Node, &settings.name, &[])?,
    };
    if uri_in(&settings.key).is_some() {
        settings.key = "stand-in.key".into();
    }
    let (settings, cert, key) = (Some(settings.to_text()?), Some(own.cert), Some(own.key.to_string()));
    Ok(Update { settings, cert, key, device_files, ..Update::default() })
}

/// A map, by node. Each bundle is tried with only the part that it touches, or the work would be quadratic.
struct Surroundings<'a> {
    nodes: BTreeMap<&'a str, &'a MapNode>,
    links: BTreeMap<&'a str, Vec<&'a MapLink>>,
}

impl<'a> Surroundings<'a> {
    fn of(map: &'a NetworkMap) -> Self {
        let mut links = BTreeMap::<&str, Vec<&MapLink>>::new();
        for link in &map.links {
            link.ends.iter().for_each(|end| links.entry(end).or_default().push(link));
        }
        Self { nodes: map.nodes.iter().map(|node| (node.name.as_str(), node)).collect(), links }
    }

    fn seen_from(&self, settings: &NodeSettings) -> NetworkMap {
        let node = |name: &String| {
            let partner = || self.nodes.get(name.strip_suffix(STANDBY_SUFFIX)?);
            self.nodes.get(name.as_str()).or_else(partner).map(|node| node.name.as_str())
        };
        let links = node(&settings.name).and_then(|own| self.links.get(own)).into_iter().flatten().copied();
        let peers = settings.devices.iter().map(|device| &device.peer);
        let named =
            [&settings.name].into_iter().chain(&settings.witnesses).chain(settings.dial.keys()).chain(peers);
        let named =
            BTreeSet::from_iter(named.chain(links.clone().flat_map(|link| &link.ends)).filter_map(node));
        // The lists name nodes beyond this part, and are checked with the whole map.
        let node = |name| MapNode { witness_lists: Vec::new(), ..self.nodes[name].clone() };
        let nodes = named.into_iter().map(node).collect();
        NetworkMap { nodes, links: links.cloned().collect(), ..NetworkMap::default() }
    }
}
