//! Manifests for the machines that are pods, as a kustomization of the operator's directory.
//!
//! Each Secret is generated from its bundle when it is applied, so no manifest holds a key or an old certificate.
//! Applying one removes whatever it lacks, so a bundle that lacks its machine's keys gets none. Every change to the directory writes the manifests again.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_config::{DELTAS_FILE, NetworkMap, NodeSettings, STANDBY_SUFFIX, SharedFile};
use keybraid_model::Network;
use serde_json::json;
use sha2::{Digest, Sha256};

use crate::transaction::is_set_aside;
use crate::{Layout, files};

const KUSTOMIZATION: &str = "kustomization.yaml";
const FOLDER: &str = "kubernetes";
const HEADER: &str = "# Keybraid writes this at every change. Make your own in an overlay.\n";
/// The headless service that gives each pod its name.
const SERVICE: &str = "keybraid";
const SIMULATOR: &str = "link-simulator";
/// A StatefulSet's name goes into labels of 63 characters, with 11 more.
const LONGEST_NAME: usize = 52;
const ONE_REPLICA: &str = "\n  replicas: 1\n";
const SECRET_BYTES: u64 = 1 << 20;

/// A process that runs in the cluster, which its host's name shows.
struct Pod {
    /// Of its StatefulSet and its Secret.
    name: String,
    namespace: String,
    is_node: bool,
    /// From the directory.
    bundle: PathBuf,
}

fn is_label(text: &str) -> bool {
    let is_plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit();
    text.chars().all(|c| is_plain(c) || c == '-') && text.starts_with(is_plain) && text.ends_with(is_plain)
}

/// The name itself, if Kubernetes allows it.
fn label(name: &str) -> String {
    if is_label(name) && name.len() <= LONGEST_NAME { name.into() } else { marked(name) }
}

/// What Kubernetes allows of the name, and a mark that tells it from the like.
fn marked(name: &str) -> String {
    let words = name.split(|c: char| !c.is_ascii_alphanumeric()).filter(|word| !word.is_empty());
    let mut plain = String::from_iter(words.map(|word| word.to_ascii_lowercase() + "-"));
    plain.truncate(LONGEST_NAME - 8);
    plain + &hex::encode(&Sha256::digest(name)[..4])
}

/// Makes a pod of each machine that has no host, and returns the host of one more for the simulated links.
pub fn place_in_pods(network: &mut Network, namespace: &str) -> Result<String> {
    ensure!(
        is_label(namespace) && namespace.len() <= 63,
        "a namespace has up to 63 lower-case letters, digits and inner hyphens, unlike {namespace:?}"
    );
    let mut taken = BTreeSet::from([SIMULATOR.to_owned()]);
    let host = |pod: &str| format!("{pod}-0.{SERVICE}.{namespace}.svc");
    let mut place = |wanted: String, machine: &str| {
        let name = if taken.contains(&wanted) { marked(machine) } else { wanted };
        taken.insert(name.clone());
        host(&name)
    };
    for node in &mut network.nodes {
        node.host.get_or_insert_with(|| place(label(&node.name), &node.name));
    }
    for node in network.nodes.iter_mut().filter(|node| node.standby) {
        let wanted = label(&format!("{}-standby", node.name));
        node.standby_host.get_or_insert_with(|| place(wanted, &format!("{}{STANDBY_SUFFIX}", node.name)));
    }
    Ok(host(SIMULATOR))
}

/// Its StatefulSet and its namespace.
pub(crate) fn pod_named_by(host: &str) -> Option<[&str; 2]> {
    let [pod, SERVICE, namespace, "svc", ..] = Vec::from_iter(host.split('.'))[..] else { return None };
    Some([pod.strip_suffix("-0")?, namespace])
}

impl Pod {
    /// From a line of `bundles.tsv`.
    fn of(line: &str) -> Option<Self> {
        let [host, command, bundle] = Vec::from_iter(line.split('\t'))[..] else { return None };
        let [name, namespace] = pod_named_by(host)?.map(Into::into);
        Some(Self { name, namespace, is_node: command == "node", bundle: bundle.into() })
    }

    /// Another operator may have made or renewed the machine, and no backup has a storage key.
    fn has_keys(&self, root: &Path) -> Result<bool> {
        if !self.is_node {
            return Ok(true);
        }
        let folder = root.join(&self.bundle);
        let settings = files::parse(&folder.join("node.toml"), NodeSettings::parse)?;
        Ok(own_files(&settings).iter().all(|path| folder.join(path).exists()))
    }

    /// Its Secret's generator, unless its bundle is too large for that, and its StatefulSet.
    fn manifests(&self, root: &Path) -> Result<(Option<String>, String)> {
        let (folder, mut paths, mut named) = (root.join(&self.bundle), Vec::new(), Vec::new());
        let fields = if self.is_node {
            let settings = files::parse(&folder.join("node.toml"), NodeSettings::parse)?;
            list(&folder, Path::new(""), &settings.data, &mut paths)?;
            named = own_files(&settings);
            let monitor = settings.monitor_listen.filter(|it| it.ip().is_unspecified());
            let monitor = monitor.with_context(|| {
                format!("{}: probes need a `monitor_listen` on [::]", self.bundle.display())
            })?;
            let site = label(settings.name.strip_suffix(STANDBY_SUFFIX).unwrap_or(&settings.name));
            let ports = [("API", settings.api_listen), ("PEERS", settings.peer_listen), ("MONITOR", monitor)];
            ports
                .map(|(field, address)| (field, address.port().to_string()))
                .into_iter()
                .chain([("SITE", site)])
                .collect()
        } else {
            list(&folder, Path::new(""), Path::new("data"), &mut paths)?;
            vec![("API", keybraid_links::Config::load(&folder.join("links.toml"))?.listen.port().to_string())]
        };

        // A node takes what it lacks of the signed files from its neighbours.
        let size = |paths: &[PathBuf]| {
            paths.iter().filter_map(|it| folder.join(it).metadata().ok()).map(|it| it.len()).sum::<u64>()
        };
        let mut literals = Vec::new();
        if size(&paths) > SECRET_BYTES {
            paths.retain(|it| {
                [SharedFile::Records, SharedFile::Directory].iter().all(|file| *it != Path::new(file.name()))
            });
            literals.push(format!("{}=", SharedFile::Directory.name()));
        }
        let fits = size(&paths) <= SECRET_BYTES;

        let key = |path: &Path| {
            let text = path.to_string_lossy();
            let is_key = text.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
            if is_key { text.into_owned() } else { marked(&text) }
        };
        let sources =
            Vec::from_iter(paths.iter().map(|it| format!("{}={}", key(it), self.bundle.join(it).display())));
        let generator =
            json!({ "name": self.name, "namespace": self.namespace, "files": sources, "literals": literals });
        // Another directory may have put these in the Secret, or has yet to.
        paths.extend(named);
        let paths = BTreeSet::from_iter(paths);
        // Only then, since a list would put each new file into the pod's own specification.
        let items = paths.iter().any(|it| Path::new(&key(it)) != it).then(|| {
            let all = paths
                .iter()
                .map(PathBuf::as_path)
                .chain(literals.iter().map(|it| Path::new(it.trim_end_matches('='))));
            format!(
                ", optional: true, items: {}",
                json!(Vec::from_iter(all.map(|it| json!({ "key": key(it), "path": it }))))
            )
        });
        let template = if self.is_node { include_str!("node.yaml") } else { include_str!("links.yaml") };
        let own = [
            ("NAME", self.name.clone()),
            ("NAMESPACE", self.namespace.clone()),
            ("ITEMS", items.unwrap_or_default()),
        ];
        Ok((fits.then(|| generator.to_string()), fill(template, fields.into_iter().chain(own))))
    }
}

/// The keys and devices' files that a machine looks for in its bundle. No edition brings them to another directory.
fn own_files(settings: &NodeSettings) -> Vec<PathBuf> {
    let devices =
        settings.devices.iter().flat_map(|device| [&device.ca, &device.cert, &device.key]).flatten();
    let all = [&settings.key, &settings.storage_key].into_iter().chain(devices);
    all.filter(|path| path.is_relative() && keybraid_tls::uri_in(path).is_none()).cloned().collect()
}

/// Adds a bundle's files, but for what its process writes, and the deltas, which change at every enrolment.
fn list(bundle: &Path, within: &Path, data: &Path, paths: &mut Vec<PathBuf>) -> Result<()> {
    let folder = bundle.join(within);
    let entries = fs::read_dir(&folder).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.with_context(|| format!("cannot read {}", folder.display()))?;
    for path in BTreeSet::from_iter(entries.iter().map(|entry| within.join(entry.file_name()))) {
        let is_hidden = path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
        match path {
            _ if is_hidden
                || path == data
                || is_set_aside(&path)
                || path == Path::new(DELTAS_FILE)
                || path.extension().is_some_and(|it| it == "log") => {}
            _ if bundle.join(&path).is_dir() => list(bundle, &path, data, paths)?,
            _ => paths.push(path),
        }
    }
    Ok(())
}

fn fill(template: &str, fields: impl IntoIterator<Item = (&'static str, String)>) -> String {
    fields
        .into_iter()
        .fold(template.into(), |text, (field, value)| text.replace(&format!("${{{field}}}"), &value))
}

/// Fails if a new network's manifests would take the place of anything.
pub fn check_room_for_manifests(root: &Path) -> Result<()> {
    [KUSTOMIZATION, FOLDER].map(|name| root.join(name)).iter().try_for_each(|path| {
        ensure!(
            !path.exists(),
            "nothing was changed, since a new network would overwrite {}",
            path.display()
        );
        Ok(())
    })
}

/// Returns how many pods there are. A bundle that is too large fails it only once all else is written.
pub fn write_manifests(root: &Path) -> Result<usize> {
    let (layout, pods) = (Layout::new(root)?, pods_in(root)?);
    let (mut resources, mut generators, mut written) = (String::new(), String::new(), BTreeSet::new());
    let mut put = |name: String, text: String| {
        let path = root.join(FOLDER).join(&name);
        ensure!(written.insert(path.clone()), "two processes have the pod of {name} as their host");
        resources += &format!("  - {FOLDER}/{name}\n");
        update(&path, &text)
    };
    files::create_folder(&root.join(FOLDER))?;
    for namespace in BTreeSet::from_iter(pods.iter().map(|pod| &pod.namespace)) {
        let machines = pods.iter().filter(|pod| pod.is_node && pod.namespace == *namespace).count();
        let fields =
            [("NAMESPACE", namespace.clone()), ("MIN_AVAILABLE", machines.saturating_sub(1).to_string())];
        put(format!("{namespace}.yaml"), fill(include_str!("shared.yaml"), fields))?;
    }
    // Under approvals no directory has a machine's keys, and an overlay adds them.
    let needs_approval =
        LazyCell::new(|| files::read_json(&layout.map()).is_ok_and(|it: NetworkMap| it.approvals.is_some()));
    let (earlier, mut newly_keyless) =
        (fs::read_to_string(root.join(KUSTOMIZATION)).unwrap_or_default(), Vec::new());
    let mut too_large = Vec::new();
    for pod in &pods {
        let (generator, stateful_set) = pod.manifests(root)?;
        let none = |why| format!("  # None for {}, since {} {why}.\n", pod.name, pod.bundle.display());
        generators += &match generator {
            _ if !pod.has_keys(root)? && !*needs_approval => {
                let note = none("lacks its keys");
                newly_keyless.extend((!earlier.contains(&note)).then_some(&*pod.name));
                note
            }
            Some(generator) => format!("  - {generator}\n"),
            None => {
                too_large.push(&*pod.name);
                none("is too large")
            }
        };
        put(format!("{}.{}.yaml", pod.namespace, pod.name), stateful_set)?;
    }
    let present: Vec<_> = fs::read_dir(root.join(FOLDER))?.map(|it| Ok(it?.path())).collect::<Result<_>>()?;
    for path in BTreeSet::from_iter(present).difference(&written).filter(|path| is_ours(path)) {
        if let Some(name) = scale_to_nothing(path)? {
            resources += &format!("  - {FOLDER}/{name}\n");
        }
    }
    let fields = [("RESOURCES", resources), ("GENERATORS", generators)];
    update(&root.join(KUSTOMIZATION), &fill(include_str!("kustomization.yaml"), fields))?;
    if !newly_keyless.is_empty() {
        tracing::warn!(
            "this directory lacks the keys of {}, so its manifests leave each one's Secret as it is",
            newly_keyless.join(", ")
        );
    }
    ensure!(
        too_large.is_empty(),
        "{} get no new Secret, since their bundles are more than the 1 MiB that one holds. After a large change, \
         run `sync` once the machines have that",
        too_large.join(", ")
    );
    Ok(pods.len())
}

pub(crate) fn has_pods(root: &Path) -> Result<bool> {
    Ok(!pods_in(root)?.is_empty())
}

fn pods_in(root: &Path) -> Result<Vec<Pod>> {
    Ok(files::read(&Layout::new(root)?.bundle_list())?.lines().filter_map(Pod::of).collect())
}

/// `kubectl apply` removes nothing, so a process that has left keeps its manifest, with no replica. Returns the file's
/// name, unless it was a namespace's, which is removed.
fn scale_to_nothing(path: &Path) -> Result<Option<String>> {
    let (text, name) = (files::read(path)?, path.file_name().unwrap_or_default().to_string_lossy());
    let [namespace, pod, "yaml"] = Vec::from_iter(name.split('.'))[..] else {
        return Ok(fs::remove_file(path).map(|()| None)?);
    };
    if text.contains(ONE_REPLICA) {
        files::replace(path, text.replace(ONE_REPLICA, "\n  replicas: 0\n"))?;
        tracing::warn!(
            "{pod} has left, so the next apply stops its pod. Then erase its keys: \
             kubectl delete --namespace {namespace} secret/{pod} pvc/data-{pod}-0"
        );
    }
    Ok(Some(name.into_owned()))
}

/// After a change to a directory that has manifests.
pub(crate) fn follow_change(root: &Path) {
    if is_ours(&root.join(KUSTOMIZATION)) {
        follow(root);
    }
}

/// A change or a restore stands even if the manifests cannot follow it.
pub(crate) fn follow(root: &Path) {
    if let Err(cause) = write_manifests(root) {
        tracing::warn!("the Kubernetes manifests are out of date: {cause:#}");
    }
}

fn is_ours(path: &Path) -> bool {
    fs::read_to_string(path).is_ok_and(|text| text.starts_with(HEADER))
}

fn update(path: &Path, text: &str) -> Result<()> {
    let text = [HEADER, text].concat();
    if fs::read_to_string(path).is_ok_and(|old| old == text) { Ok(()) } else { files::replace(path, text) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_name_becomes_a_label_of_its_own() {
        let long = "x".repeat(200);
        let names =
            ["west", "West", "west.", "wést", "-", "東京", "west standby", "west-standby", &long, &long[1..]];
        let labels = BTreeSet::from(names.map(label));
        assert!(labels.len() == names.len() && labels.contains("west"));
        assert!(labels.iter().all(|it| is_label(it) && it.len() <= LONGEST_NAME), "{labels:?}");
    }

    #[test]
    fn only_a_host_that_names_a_pod_gets_manifests() {
        let pod = |host| Pod::of(&format!("{host}\tnode\tnodes/a")).map(|it| [it.name, it.namespace]);
        assert_eq!(pod("a-0.keybraid.keys.svc.cluster.local"), Some(["a".into(), "keys".into()]));
        assert_eq!(["a.keybraid.keys.svc", "a-0.other.keys.svc", "10.0.0.1"].map(pod), [None, None, None]);
    }
}
