//! A whole configuration, read, checked and ready for use.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use keybraid_core::{AppName, NodeId};
use keybraid_etsi::Endpoint;
use keybraid_tls::{Credentials, Identity, Pem, Role, ServerConfig, Trust, key_id, next_key_path, pem_text};
use tokio::sync::watch;
use zeroize::Zeroizing;

use super::index::DirectoryIndex;
use super::replace::Replacement;
use super::{DeviceSettings, Fingerprint, MapNode, NetworkMap, NodeSettings, sha256_hex, without_bom};
use crate::admin_api::{Revision, Update};

/// The configuration in force, which an operator may replace at any time.
pub type Current = watch::Receiver<Arc<Loaded>>;

pub struct Loaded {
    pub settings: NodeSettings,
    pub core: keybraid_core::Config,
    pub directory: DirectoryIndex,
    pub revision: Revision,
    pub credentials: Credentials,
    pub trust: Trust,
    pub trust_digest: String,
    pub api_tls: Arc<ServerConfig>,
    pub peer_tls: Arc<ServerConfig>,
    /// By the far node and the device's number.
    pub devices: BTreeMap<(NodeId, u8), Device>,
    nodes: Vec<MapNode>,
    ids: HashMap<String, NodeId>,
    revoked_certs: BTreeSet<Fingerprint>,
}

pub struct Device {
    pub settings: DeviceSettings,
    pub endpoint: Endpoint,
    /// Changes whenever the endpoint's certificate or CA does.
    pub tls_digest: String,
}

impl Loaded {
    /// Reads the files, taking what `update` gives in place of what is on disk. Also returns the
    /// writes that would bring the disk into line.
    pub fn read(settings_path: &Path, update: &Update) -> Result<(Self, Vec<Replacement>)> {
        let folder = settings_path.parent().context("the configuration must be a file")?;
        let mut files = Files { folder, update, replacements: Vec::new(), digests: HashMap::new() };
        let settings = files.parse(settings_path, update.settings.as_deref(), NodeSettings::parse)?;
        let (map, ids, topology, map_digest) = files.parse(&settings.map, update.map.as_deref(), |text| {
            let map = NetworkMap::parse(text)?;
            let (ids, topology) = (map.ids()?, map.topology()?);
            Ok((map, ids, Arc::new(topology), sha256_hex(text)))
        })?;
        let id_of = |name: &String| {
            let id = ids.get(name).copied();
            id.with_context(|| format!("{}: the map has no node called {name:?}", settings_path.display()))
        };
        let id = id_of(&settings.name)?;
        settings.dial.keys().try_for_each(|name| id_of(name).map(drop))?;
        let mut witnesses = settings.witnesses.iter().map(id_of).collect::<Result<Vec<_>>>()?;
        let distinct = BTreeSet::from_iter(witnesses.iter().chain([&id])).len() == witnesses.len() + 1;
        ensure!(distinct, "{}: witnesses must be other nodes, each named once", settings_path.display());
        witnesses.retain(|witness| !map.nodes[witness.index()].retired);

        let (directory, directory_digest) =
            files.parse(&settings.directory, update.directory.as_deref(), |text| {
                Ok((DirectoryIndex::build(text, &ids, id)?, sha256_hex(text)))
            })?;
        let (trust, trust_digest) = files.trust(&settings.ca, update.ca.as_deref())?;
        let trust = trust.without(&map.revoked_certs)?;
        let trust_digest = sha256_hex(&format!("{trust_digest}{:?}", map.revoked_certs));
        let next_key = files.next_key(&settings);
        let key = update.key.as_deref().or(next_key.as_deref().map(String::as_str));
        let own = [(&settings.cert, update.cert.as_deref()), (&settings.key, key)];
        let credentials = files.credentials(own)?;
        let Identity { role, name, fingerprint, .. } = &credentials.identity;
        ensure!(
            *role == Role::Node
                && **name == settings.name
                && !credentials.identity.is_revoked(&map.revoked_certs),
            "{}: this is not a certificate for node {:?}, or it is revoked",
            folder.join(&settings.cert).display(),
            settings.name
        );

        let mut devices = BTreeMap::new();
        for device in &settings.devices {
            let loaded = files.device(device, &credentials, (&trust, &trust_digest));
            let loaded = loaded.with_context(|| format!("the device for {:?}", device.peer))?;
            let is_same = |other: &Device| {
                let name =
                    |device: &DeviceSettings| device.peer_sae_id.clone().unwrap_or(device.peer.clone());
                other.endpoint.to_string() == loaded.endpoint.to_string()
                    && (name(&other.settings), &other.tls_digest) == (name(device), &loaded.tls_digest)
            };
            let (path, peer) = (settings_path.display(), &device.peer);
            ensure!(!devices.values().any(is_same), "{path}: the device at {} is listed twice", device.url);
            let is_new = devices.insert((id_of(peer)?, device.number), loaded).is_none();
            ensure!(is_new, "{path}: {peer:?} has two devices with the same `number`");
        }
        let storage_key = folder.join(&settings.storage_key);
        let is_spared = files.replacements.iter().all(|file| file.path != storage_key);
        ensure!(is_spared, "{}: the change would overwrite the storage key", storage_key.display());
        let loaded = Self {
            core: keybraid_core::Config { id, topology, witnesses, limits: settings.limits },
            revision: Revision {
                map: map_digest,
                directory: directory_digest,
                certificate: fingerprint.clone(),
            },
            api_tls: keybraid_tls::api_server(&credentials, &trust)?,
            peer_tls: keybraid_tls::peer_server(&credentials, &trust)?,
            nodes: map.nodes,
            revoked_certs: map.revoked_certs,
            settings,
            directory,
            credentials,
            trust,
            trust_digest,
            devices,
            ids,
        };
        Ok((loaded, files.replacements))
    }

    /// Checks that a running node can go from `old` to this.
    pub fn check_follows(&self, old: &Self) -> Result<()> {
        let fixed = |s: &NodeSettings| {
            let listeners = (s.api_listen, s.peer_listen, s.monitor_listen);
            (s.name.clone(), listeners, s.data.clone(), s.storage_key.clone())
        };
        ensure!(
            fixed(&self.settings) == fixed(&old.settings),
            "the name, listening addresses, data folder and storage key cannot change while the node runs"
        );
        let kept = |(node, id): (&MapNode, u16)| self.ids.get(&node.name) == Some(&NodeId(id));
        ensure!(
            old.nodes.iter().zip(0..).all(kept),
            "the map may append or retire nodes, but not remove or move them"
        );
        let checked = self.trust.check(&self.credentials.identity);
        checked.context("the node's certificate is out of date, or not from a CA that the node trusts")
    }

    pub fn name(&self, node: NodeId) -> &str {
        self.nodes.get(node.index()).map_or("unknown", |node| &node.name)
    }

    pub fn dial_address(&self, node: NodeId) -> Option<&str> {
        let node = self.nodes.get(node.index()).filter(|node| !node.retired)?;
        Some(self.settings.dial.get(&node.name).unwrap_or(&node.address))
    }

    pub fn admit(&self, identity: &Identity, role: Role) -> Result<()> {
        ensure!(identity.role == role, "{identity} is not allowed here: this needs the {role} role");
        ensure!(!identity.is_revoked(&self.revoked_certs), "the certificate of {identity} is revoked");
        Ok(())
    }

    pub fn admit_node(&self, identity: &Identity) -> Result<NodeId> {
        self.admit(identity, Role::Node)?;
        let id = self.ids.get(&*identity.name).copied();
        id.filter(|id| *id != self.core.id && !self.nodes[id.index()].retired)
            .with_context(|| format!("{identity} is retired, or is not another node in the map"))
    }

    /// An operator, or an auditor.
    pub fn admit_reader(&self, identity: &Identity) -> Result<()> {
        self.admit(identity, if identity.role == Role::Auditor { Role::Auditor } else { Role::Operator })
    }

    /// The SAE ID that a certificate stands for: its common name if that is enrolled, and otherwise
    /// the one alternative name that is.
    pub fn admit_application(&self, identity: &Identity) -> Result<AppName> {
        self.admit(identity, Role::Application)?;
        let enrolled = |name: &AppName| Some((name.clone(), self.directory.find(name)?));
        let mut alternatives = identity.alternative_names.iter().filter_map(enrolled);
        let found = enrolled(&identity.name).or_else(|| {
            alternatives.next().filter(|(first, _)| alternatives.all(|(other, _)| other == *first))
        });
        let (name, enrolment) = found.filter(|(_, found)| found.node == self.core.id).with_context(|| {
            let several = identity.alternative_names.len() > 1;
            let or = if several { ", or its certificate names several applications" } else { "" };
            format!("{identity} is not enrolled at this node{or}")
        })?;
        let accepted = self.directory.accepts_certificate(enrolment, &identity.fingerprint);
        ensure!(accepted, "the certificate of {identity} is revoked");
        Ok(name)
    }
}

struct Files<'a> {
    folder: &'a Path,
    update: &'a Update,
    replacements: Vec<Replacement>,
    /// Of the text that each path has been taken to hold.
    digests: HashMap<PathBuf, String>,
}

impl Files<'_> {
    fn parse<T>(
        &mut self,
        path: &Path,
        new: Option<&str>,
        parse: impl FnOnce(&str) -> Result<T>,
    ) -> Result<T> {
        self.read(path, new, |path| Ok(std::fs::read_to_string(path)?.into()), parse)
    }

    fn pem(&mut self, path: &Path, new: Option<&str>) -> Result<Zeroizing<String>> {
        self.read(path, new, read_pem, |text| Ok(without_bom(text).to_owned().into()))
    }

    fn read<T>(
        &mut self,
        path: &Path,
        new: Option<&str>,
        read: fn(&Path) -> Result<Zeroizing<String>>,
        parse: impl FnOnce(&str) -> Result<T>,
    ) -> Result<T> {
        let path = self.folder.join(path);
        self.replacements.extend(new.and_then(|text| Replacement::new(path.clone(), text)));
        // One file may serve twice, but a change to it for one use must not spoil it for the other.
        let parse = |text: &str| {
            let digest = sha256_hex(text);
            let agrees = *self.digests.entry(path.clone()).or_insert_with(|| digest.clone()) == digest;
            ensure!(
                agrees,
                "this file is named for two uses, and the change gives it different contents for each"
            );
            parse(text)
        };
        let parsed = match new {
            Some(text) => parse(text),
            None => read(&path).and_then(|text| parse(&text)),
        };
        parsed.with_context(|| path.display().to_string())
    }

    fn trust(&mut self, path: &Path, new: Option<&str>) -> Result<(Trust, String)> {
        self.read(path, new, read_pem, |text| Ok((Trust::from_pem(without_bom(text))?, sha256_hex(text))))
    }

    /// The key that `keybraid request` made on this machine, once its certificate has come.
    fn next_key(&self, settings: &NodeSettings) -> Option<Zeroizing<String>> {
        let key = read_pem(&next_key_path(&self.folder.join(&settings.key))).ok()?;
        let sent = self.update.cert.clone().map(Zeroizing::new);
        let cert = sent.or_else(|| read_pem(&self.folder.join(&settings.cert)).ok())?;
        (Identity::from_pem(without_bom(&cert)).ok()?.key_id == key_id(&key).ok()?).then_some(key)
    }

    fn credentials(&mut self, [cert, key]: [(&PathBuf, Option<&str>); 2]) -> Result<Credentials> {
        let pem = Pem { cert: self.pem(cert.0, cert.1)?.to_string(), key: self.pem(key.0, key.1)? };
        pem.credentials().with_context(|| format!("{} with {}", cert.0.display(), key.0.display()))
    }

    fn device(
        &mut self,
        settings: &DeviceSettings,
        own: &Credentials,
        trust: (&Trust, &str),
    ) -> Result<Device> {
        let update = self.update;
        let descends =
            |path: &String| Path::new(path).components().all(|part| matches!(part, Component::Normal(_)));
        ensure!(update.device_files.keys().all(descends), "a device's file must be inside the node's folder");
        let new =
            |path: &Path| path.to_str().and_then(|path| update.device_files.get(path)).map(String::as_str);

        let (trust, trust_digest) = match &settings.ca {
            Some(path) => self.trust(path, new(path))?,
            None => (trust.0.clone(), trust.1.to_owned()),
        };
        let credentials = match (&settings.cert, &settings.key) {
            (Some(cert), Some(key)) => self.credentials([(cert, new(cert)), (key, new(key))])?,
            (None, None) => own.clone(),
            _ => anyhow::bail!("`cert` and `key` go together"),
        };
        let mut endpoint =
            Endpoint::new(&settings.url, keybraid_tls::api_client(&credentials, &trust, Role::Device)?)?;
        if let Some(name) = &settings.server_name {
            endpoint = endpoint.with_server_name(name)?;
        }
        Ok(Device {
            settings: settings.clone(),
            endpoint,
            tls_digest: trust_digest + &credentials.identity.fingerprint,
        })
    }
}

fn read_pem(path: &Path) -> Result<Zeroizing<String>> {
    Ok(pem_text(&Zeroizing::new(std::fs::read(path)?))?)
}
