//! Where each file of a network's directory is.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_config::{Edition, SharedFile, sha256_hex};
use keybraid_tls::Pem;

pub(crate) const CA: &str = "ca.pem";
pub(crate) const MAP: &str = "map.json";
pub(crate) const APPLICATIONS: &str = "applications.jsonl";
pub(crate) const PAIRS: &str = "pairs.jsonl";
pub(crate) const NODE_CERT: &str = "node.pem";
pub(crate) const NODE_KEY: &str = "node.key";
pub(crate) const STORAGE_KEY: &str = "storage.key";
pub(crate) const DATA: &str = "data";

/// Leaves room for a digest and an extension within the usual limit of 255 bytes.
const MAX_STEM_CHARS: usize = 64;

#[derive(Clone, Debug)]
pub struct Layout {
    root: PathBuf,
}

/// The folder that holds all that one process needs. Its files name each other by relative paths.
#[derive(Clone, Debug)]
pub struct Bundle {
    pub folder: PathBuf,
    /// The command that runs it, which also names its files.
    pub command: &'static str,
}

/// A certificate and its private key.
#[derive(Clone, Debug)]
pub struct IdentityFiles {
    pub cert: PathBuf,
    pub key: PathBuf,
}

impl Layout {
    pub fn new(dir: &Path) -> Result<Self> {
        let root = std::path::absolute(dir).with_context(|| format!("{dir:?} cannot be a directory"))?;
        Ok(Self { root })
    }

    /// Gives paths within any directory.
    pub(crate) fn relative() -> Self {
        Self { root: PathBuf::new() }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// The trusted CAs.
    pub fn ca(&self) -> PathBuf {
        self.root.join(CA)
    }

    pub fn map(&self) -> PathBuf {
        self.root.join(MAP)
    }

    pub fn applications(&self) -> PathBuf {
        self.root.join(APPLICATIONS)
    }

    /// The last edition and its files, as they were signed. Bundles have links to these, so an edit by
    /// hand to the copies beside this folder reaches no node until it has been checked.
    pub fn edition_folder(&self) -> PathBuf {
        self.root.join("edition")
    }

    /// What the editions that lost a race held, from when `pull` takes the winner until they are merged.
    pub(crate) fn losers(&self) -> PathBuf {
        self.edition_folder().join("losers.json")
    }

    /// The ID of an operator's key that another copy of the directory has too. It stays in this copy.
    pub(crate) fn shared_operator_key(&self) -> PathBuf {
        self.root.join("operator.shared")
    }

    /// A shared file as it was last saved, from whichever copy is sound.
    pub(crate) fn saved_file(&self, edition: Option<&Edition>, file: SharedFile) -> Option<String> {
        let copies = [self.edition_folder(), self.root.clone()].map(|folder| folder.join(file.name()));
        let mut texts = copies.iter().filter_map(|path| std::fs::read_to_string(path).ok());
        texts.find(|text| edition.is_none_or(|edition| edition.has(file, text)))
    }

    /// Holds the path of the network file that was last applied, which means nothing on another machine.
    pub(crate) fn applied_from(&self) -> PathBuf {
        self.root.join("applied-from.json")
    }

    /// The export of a machine's audit trail, made as this edition removed it.
    pub fn trail(&self, machine: &str, edition: u64) -> PathBuf {
        self.root.join(format!("trail-{}-{edition}.jsonl", stem(machine)))
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.root.join("cluster.json")
    }

    /// Holds the address of the dashboard that `up` serves, with its token.
    pub fn dashboard_url(&self) -> PathBuf {
        self.root.join("dashboard.url")
    }

    pub(crate) fn inventory(&self) -> PathBuf {
        self.root.join("inventory.json")
    }

    /// Lists each bundle with its machine, for scripts that copy them.
    pub fn bundle_list(&self) -> PathBuf {
        self.root.join("bundles.tsv")
    }

    /// The folder that a [`LoadKit`](crate::LoadKit) is read from.
    pub fn load_kit(&self) -> PathBuf {
        self.root.join("load")
    }

    /// The CA that issues certificates.
    pub fn authority(&self) -> IdentityFiles {
        IdentityFiles::new(&self.root, "authority")
    }

    pub fn operator(&self) -> IdentityFiles {
        IdentityFiles::new(&self.root, "operator")
    }

    /// The folder that an auditor is given. `status`, `dashboard` and `audit` take it as `--dir`.
    pub fn of_auditor(&self, name: &str) -> Self {
        Self { root: self.root.join("auditors").join(stem(name)) }
    }

    /// In an auditor's folder, where it takes the operator's place.
    pub fn auditor(&self) -> IdentityFiles {
        IdentityFiles::new(&self.root, "auditor")
    }

    /// The signing requests that wait for a CA. It holds nothing secret.
    pub fn requests(&self) -> PathBuf {
        self.root.join("requests")
    }

    /// A signing request, in the place of the certificate, and the key that waits with it.
    pub(crate) fn request(&self, kind: &str, name: &str) -> IdentityFiles {
        let name = format!("{kind}-{}", stem(name));
        let key = self.root.join("pending").join(format!("{name}.key"));
        IdentityFiles { cert: self.requests().join(format!("{name}.csr")), key }
    }

    pub(crate) fn applications_folder(&self) -> PathBuf {
        self.root.join("apps")
    }

    pub fn application(&self, name: &str) -> IdentityFiles {
        IdentityFiles::new(&self.applications_folder(), &stem(name))
    }

    /// `name` is a machine's: a node's own, or `NODE.standby`.
    pub fn node(&self, name: &str) -> Bundle {
        Bundle { folder: self.root.join("nodes").join(stem(name)), command: "node" }
    }

    pub fn simulator(&self, host: &str) -> Bundle {
        Bundle { folder: self.root.join("links").join(stem(host)), command: "links" }
    }

    pub fn is_provisioned(&self) -> bool {
        self.inventory().exists() || self.root.join(crate::transaction::COMMITTED).exists()
    }

    /// When a [`Deployment`](crate::Deployment) was last saved.
    pub fn last_edit(&self) -> Option<std::time::SystemTime> {
        self.inventory().metadata().and_then(|file| file.modified()).ok()
    }

    pub(crate) fn require_provisioned(&self) -> Result<()> {
        let root = self.root.display();
        ensure!(
            self.is_provisioned(),
            "{root} is not a directory made by `keybraid up` or `keybraid bundle`"
        );
        Ok(())
    }
}

impl Bundle {
    pub fn config(&self) -> PathBuf {
        self.folder.join(format!("{}.toml", self.command))
    }

    pub fn identity(&self) -> IdentityFiles {
        IdentityFiles::new(&self.folder, self.command)
    }

    /// Where a [`Cluster`](crate::Cluster) sends the process's output.
    pub fn log(&self) -> PathBuf {
        self.folder.join(format!("{}.log", self.command))
    }

    /// A node's data folder.
    pub fn data(&self) -> PathBuf {
        self.folder.join(DATA)
    }

    pub fn storage_key(&self) -> PathBuf {
        self.folder.join(STORAGE_KEY)
    }

    pub fn mask_key(&self) -> PathBuf {
        self.folder.join(keybraid_config::MASK_FILE)
    }

    pub fn second_mask_key(&self) -> PathBuf {
        self.folder.join(keybraid_config::SECOND_MASK_FILE)
    }

    /// The program and arguments that start it.
    pub fn start_command(&self, program: &Path) -> Vec<PathBuf> {
        vec![program.into(), self.command.into(), "--config".into(), self.config()]
    }
}

impl IdentityFiles {
    pub(crate) fn new(folder: &Path, stem: &str) -> Self {
        Self { cert: folder.join(format!("{stem}.pem")), key: folder.join(format!("{stem}.key")) }
    }

    pub fn read(&self) -> Result<Pem> {
        Ok(Pem::read(&self.cert, &self.key)?)
    }
}

/// A file name for any name. Plain names stay as they are. The rest gain a digest, so that no two
/// share a file, even where the file system ignores case.
pub(crate) fn stem(name: &str) -> String {
    let plain = |(at, c): (usize, char)| match c {
        '-' | '.' if at > 0 => c,
        _ if c.is_ascii_alphanumeric() => c.to_ascii_lowercase(),
        _ => '_',
    };
    let stem: String = name.chars().take(MAX_STEM_CHARS).enumerate().map(plain).collect();
    if stem == name && !name.is_empty() { stem } else { format!("{stem}+{}", &sha256_hex(name)[..32]) }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::path::Component;

    use super::*;

    #[test]
    fn every_name_gets_a_file_of_its_own_inside_the_folder() {
        let (long, longer) = ("x".repeat(255), "x".repeat(256));
        let names =
            ["a", "A", "", ".", "..", "../a", "/a", "_a", "-rf", "a b", "a_b", "é", "è", &long, &longer];
        let stems: HashSet<String> = names.iter().map(|name| stem(name).to_lowercase()).collect();
        assert_eq!(stems.len(), names.len());
        for stem in &stems {
            assert!(matches!(Path::new(stem).components().collect::<Vec<_>>()[..], [Component::Normal(_)]));
            assert!(stem.len() < 200 && !stem.starts_with(['-', '.']), "{stem}");
        }
        assert_eq!(stem("pair-1.example_org"), "pair-1.example_org");
    }
}
