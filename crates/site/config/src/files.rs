//! Reads a node's files, each from an [`Update`] if it is there, and otherwise from the disk.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, BufRead, BufReader};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_etsi::Endpoint;
use keybraid_tls::{
    Credentials, Identity, Pem, Role, Trust, key_id, next_key_path, pem_text, read_key, uri_in,
};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use super::folder::{Folder, Replacement};
use super::parts::{Digesting, Text};
use super::settings::{DeviceSettings, NodeSettings};
use super::text::{sha256_hex, without_bom};
use super::update::Update;

#[derive(Clone)]
pub struct Device {
    pub settings: DeviceSettings,
    pub endpoint: Endpoint,
    /// Changes whenever the endpoint's certificate or CA does.
    pub tls_digest: String,
    /// What the node shows it, and the CAs that it trusts it by.
    pub certificates: Vec<keybraid_tls::Certificate>,
}

pub(super) struct Files<'a> {
    folder: &'a Folder,
    update: &'a Update,
    pub replacements: Vec<Replacement>,
    /// Of the text that each path has been taken to hold.
    digests: HashMap<PathBuf, String>,
}

impl<'a> Files<'a> {
    pub fn new(folder: &'a Folder, update: &'a Update) -> Self {
        Self { folder, update, replacements: Vec::new(), digests: HashMap::new() }
    }

    /// Of a file that has been read. Empty for any other.
    pub fn digest(&self, path: &Path) -> String {
        self.digests.get(&self.folder.join(path)).cloned().unwrap_or_default()
    }

    pub fn parse<T>(
        &mut self,
        path: &Path,
        new: Option<&str>,
        parse: impl FnOnce(&str) -> Result<T>,
    ) -> Result<T> {
        self.read(path, new, |folder, path| Ok(folder.text(path)?.into()), parse)
    }

    /// The same for a file that may be too large to hold.
    pub fn scan<T>(
        &mut self,
        path: &Path,
        new: Option<Text>,
        parse: impl FnOnce(&mut dyn BufRead) -> Result<T>,
    ) -> Result<T> {
        let path = self.folder.join(path);
        self.replacements.extend(new.clone().and_then(|text| self.folder.replacement_by(&path, text)));
        let scan = || {
            let bytes =
                new.map_or_else(|| self.folder.reader(&path, 0), |text| Ok(Box::new(text.reader(0))))?;
            let mut reader = BufReader::with_capacity(1 << 16, Digesting(bytes, Sha256::new()));
            let parsed = parse(&mut reader)?;
            io::copy(&mut reader, &mut io::sink())?;
            self.note_digest(&path, hex::encode(reader.into_inner().1.finalize())).map(|()| parsed)
        };
        scan().with_context(|| path.display().to_string())
    }

    /// One file may serve twice, but a change to it for one use must not spoil it for the other.
    fn note_digest(&mut self, path: &Path, digest: String) -> Result<()> {
        let agrees = *self.digests.entry(path.into()).or_insert_with(|| digest.clone()) == digest;
        ensure!(
            agrees,
            "this file is named for two uses, and the change gives it different contents for each"
        );
        Ok(())
    }

    fn pem(&mut self, path: &Path, new: Option<&str>) -> Result<Zeroizing<String>> {
        self.read(path, new, read_pem, |text| Ok(without_bom(text).to_owned().into()))
    }

    fn read<T>(
        &mut self,
        path: &Path,
        new: Option<&str>,
        read: fn(&Folder, &Path) -> Result<Zeroizing<String>>,
        parse: impl FnOnce(&str) -> Result<T>,
    ) -> Result<T> {
        let path = self.folder.join(path);
        self.replacements.extend(new.and_then(|text| self.folder.replacement(&path, text)));
        let folder = self.folder;
        let parse = |text: &str| self.note_digest(&path, sha256_hex(text)).and_then(|()| parse(text));
        let parsed = match new {
            Some(text) => parse(text),
            None => read(folder, &path).and_then(|text| parse(&text)),
        };
        parsed.with_context(|| path.display().to_string())
    }

    pub fn trust(&mut self, path: &Path, new: Option<&str>) -> Result<(Trust, String)> {
        self.read(path, new, read_pem, |text| Ok((Trust::from_pem(without_bom(text))?, sha256_hex(text))))
    }

    /// The key that `keybraid request` made on this machine, once its certificate has come.
    pub fn next_key(&self, settings: &NodeSettings) -> Option<Zeroizing<String>> {
        let key = read_pem(self.folder, &next_key_path(&self.folder.join(&settings.key))).ok()?;
        let sent = self.update.cert.clone().map(Zeroizing::new);
        let cert = sent.or_else(|| read_pem(self.folder, &settings.cert).ok())?;
        (Identity::from_pem(without_bom(&cert)).ok()?.key_id == key_id(&key).ok()?).then_some(key)
    }

    pub fn credentials(&mut self, [cert, key]: [(&PathBuf, Option<&str>); 2]) -> Result<Credentials> {
        let text = match uri_in(key.0) {
            None => self.pem(key.0, key.1)?,
            Some(uri) if key.1.is_none_or(|sent| sent.trim() == uri.trim()) => read_key(key.0)?,
            Some(_) => anyhow::bail!("`key` is a pkcs11: URI, so no other key can be saved in its place"),
        };
        let pem = Pem { cert: self.pem(cert.0, cert.1)?.to_string(), key: text };
        pem.credentials().with_context(|| format!("{} with {}", cert.0.display(), key.0.display()))
    }

    /// Whether the disk has a later certificate for a device than the one that was `sent`. Every change
    /// sends the operator's copy, and a device's CA often renews on the machine itself.
    fn is_renewed_here(
        &self,
        [cert, key]: [&Path; 2],
        sent: Option<&str>,
        revoked: &BTreeSet<String>,
    ) -> bool {
        let sent = sent.and_then(|text| Identity::from_pem(without_bom(text)).ok());
        let here = || {
            let (cert, key) = (read_pem(self.folder, cert)?.to_string(), read_pem(self.folder, key)?);
            anyhow::Ok(Pem { cert, key }.credentials()?)
        };
        sent.is_some_and(|sent| {
            here().is_ok_and(|here| {
                here.identity.certificate().succeeds(sent.certificate()) && !here.identity.is_revoked(revoked)
            })
        })
    }

    pub fn device(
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
            Some(path) => {
                let (its_own, digest) = self.trust(path, new(path))?;
                let revoked = trust.0.revoked();
                (its_own.refusing(revoked)?, sha256_hex(&format!("{digest}{revoked:?}")))
            }
            None => (trust.0.clone(), trust.1.to_owned()),
        };
        let credentials = match (&settings.cert, &settings.key) {
            (Some(cert), Some(key)) if self.is_renewed_here([cert, key], new(cert), trust.revoked()) => {
                self.credentials([(cert, None), (key, None)])?
            }
            (Some(cert), Some(key)) => self.credentials([(cert, new(cert)), (key, new(key))])?,
            (None, None) => own.clone(),
            _ => anyhow::bail!("`cert` and `key` go together"),
        };
        let mut endpoint =
            Endpoint::new(&settings.url, keybraid_tls::api_client(&credentials, &trust, Role::Device)?)?
                .with_trust(trust.clone(), Role::Device);
        if let Some(name) = &settings.server_name {
            endpoint = endpoint.with_server_name(name)?;
        }
        Ok(Device {
            settings: settings.clone(),
            endpoint,
            certificates: trust
                .latest_certificates()
                .chain([credentials.identity.certificate()])
                .cloned()
                .collect(),
            tls_digest: trust_digest + &credentials.identity.fingerprint,
        })
    }
}

fn read_pem(folder: &Folder, path: &Path) -> Result<Zeroizing<String>> {
    if uri_in(path).is_some() {
        return Ok(read_key(path)?);
    }
    Ok(pem_text(&Zeroizing::new(folder.bytes(path)?))?)
}
