//! A network's configuration as one tar file.
//!
//! It has identities, so it is as secret as the CA's key. It never has key material, nor the storage
//! keys that would open a node's disk: only the files named here go in.

use std::fs::File;
use std::io::Read;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_node::config::NodeSettings;
use zeroize::Zeroizing;

use crate::files::{self, Durability};
use crate::layout::PAIRS;
use crate::{Deployment, IdentityFiles, Layout};

/// Returns how many files it holds.
pub fn back_up(deployment: &Deployment, to: &Path) -> Result<usize> {
    let (paths, mut archive) = (configuration_files(deployment)?, tar::Builder::new(Vec::new()));
    for path in &paths {
        let name = path.strip_prefix(deployment.layout.root())?;
        archive
            .append_path_with_name(path, name)
            .with_context(|| format!("cannot read {}", path.display()))?;
    }
    files::replace(&std::path::absolute(to)?, archive.into_inner()?, Durability::Synced)?;
    Ok(paths.len())
}

fn configuration_files(deployment: &Deployment) -> Result<Vec<PathBuf>> {
    let layout = &deployment.layout;
    let mut paths = vec![layout.ca(), layout.map(), layout.applications(), layout.load_kit().join(PAIRS)];
    let mut identities = vec![layout.authority(), layout.operator()];
    for node in deployment.map.nodes.iter().filter(|node| !node.retired) {
        let bundle = layout.node(&node.name);
        let settings = files::parse(&bundle.config(), NodeSettings::parse)?;
        paths.extend(crate::sync::device_files(&settings).map(|path| bundle.folder.join(path)));
        paths.push(bundle.config());
        identities.push(bundle.identity());
    }
    for bundle in deployment.inventory.simulators.keys().map(|host| layout.simulator(host)) {
        paths.push(bundle.config());
        identities.push(bundle.identity());
    }
    let applications = deployment.applications.iter().map(|app| layout.application(&app.name));
    // An application's files may have been moved to its own machine.
    let applications =
        applications.flat_map(|IdentityFiles { cert, key }| [cert, key]).filter(|path| path.exists());
    paths.extend(
        identities.into_iter().flat_map(|IdentityFiles { cert, key }| [cert, key]).chain(applications),
    );
    paths.push(layout.inventory());
    Ok(paths)
}

/// Recreates a network's directory. Its bundles get new storage keys, so they suit empty disks.
pub fn restore(from: &Path, dir: &Path) -> Result<Deployment> {
    let layout = Layout::new(dir)?;
    let is_empty = std::fs::read_dir(dir).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "{} is not empty", dir.display());
    let backup = File::open(from).with_context(|| format!("cannot read {}", from.display()))?;
    files::create_folder(layout.root())?;
    let restored = unpack(backup, layout.root()).and_then(|()| open_whole(dir));
    let restored = restored.with_context(|| format!("{} is not a whole backup", from.display()));
    let saved = restored.and_then(|mut deployment| deployment.save().map(|()| deployment));
    // Half a network would be in the way of the next attempt, and may hold the CA's key.
    saved.inspect_err(|_| empty(dir))
}

fn open_whole(dir: &Path) -> Result<Deployment> {
    let deployment = Deployment::open(dir)?;
    for path in configuration_files(&deployment)? {
        ensure!(path.is_file(), "it lacks {}", path.strip_prefix(deployment.layout.root())?.display());
    }
    Ok(deployment)
}

fn empty(dir: &Path) {
    for path in std::fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
        let _ = std::fs::remove_file(&path).or_else(|_| std::fs::remove_dir_all(&path));
    }
}

/// Takes only files and folders. A link could send later writes, of private keys, out of the directory.
fn unpack(backup: File, root: &Path) -> Result<()> {
    for member in tar::Archive::new(backup).entries()? {
        let mut member = member?;
        let (name, kind) = (member.path()?.into_owned(), member.header().entry_type());
        let descends = name.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir));
        ensure!(descends && (kind.is_file() || kind.is_dir()), "{name:?} is not a plain file of a network");
        if kind.is_file() {
            let mut contents = Zeroizing::new(Vec::new());
            member.read_to_end(&mut contents)?;
            ensure!(contents.len() as u64 == member.size(), "it ends in the middle of {name:?}");
            files::replace(&root.join(name), &contents, Durability::Cached)?;
        }
    }
    Ok(())
}
