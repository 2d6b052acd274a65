//! A network's configuration as one tar file.
//!
//! It has identities, so it is as secret as the CA's key. It never has key material, nor the storage
//! keys that would open a node's disk: only the files named here go in.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_config::{ASIDE_FILE, DELTAS_FILE, EDITION_FILE, SharedFile};
use zeroize::Zeroizing;

use crate::layout::PAIRS;
use crate::transaction::{self, LOCK, Transaction};
use crate::{Bundle, Deployment, IdentityFiles, Layout, files, kubernetes};

/// Lists the certificates and keys that the directory did not have, so that a restore can tell them
/// from those that the archive has lost.
const HELD_ELSEWHERE: &str = "held-elsewhere.json";
/// Where a backup is unpacked and checked, inside the directory that it is to become.
const RESTORING: &str = "restoring.tmp";

/// Returns how many files it holds.
pub fn back_up(deployment: &Deployment, to: &Path) -> Result<usize> {
    let (root, mut archive) = (deployment.layout.root(), tar::Builder::new(Vec::new()));
    let (mut paths, identities) = configuration_files(deployment)?;
    let (present, elsewhere): (Vec<_>, Vec<_>) = identities.into_iter().partition(|path| path.exists());
    paths.extend(present);
    let applications = deployment.applications.iter().map(|app| deployment.layout.application(&app.name));
    // An application's files may have been moved to its own machine.
    let optional = applications.flat_map(|IdentityFiles { cert, key }| [cert, key]);
    let optional = optional
        .chain([ASIDE_FILE, DELTAS_FILE].map(|name| deployment.layout.edition_folder().join(name)))
        .chain([deployment.layout.losers()]);
    let auditors =
        deployment.inventory.auditors.iter().map(|name| deployment.layout.of_auditor(name).auditor());
    let waiting = [deployment.layout.requests(), root.join("pending")].map(fs::read_dir);
    let waiting = waiting.into_iter().flatten().flatten().flatten().map(|entry| entry.path());
    let optional =
        optional.chain(auditors.flat_map(|IdentityFiles { cert, key }| [cert, key])).chain(waiting);
    // A mask cannot be derived again once the CA has changed, or if that keeps its key.
    let mut of_machines = Vec::new();
    for bundle in deployment.map.machines().map(|it| deployment.bundle(it)) {
        of_machines.extend([bundle.mask_key(), bundle.second_mask_key()]);
        of_machines.extend(gateway_files(&bundle)?);
    }
    of_machines.sort();
    of_machines.dedup();
    of_machines.retain(|path| !paths.contains(path));
    paths.extend(optional.chain(of_machines).filter(|path| path.exists()));
    // An edit or a race that is yet to be signed is taken again from these, though it may leave them out.
    let signed = deployment.last_saved_records()?.into_iter().flatten().map(|(name, _)| root.join(name));
    paths.extend(Vec::from_iter(signed.filter(|path| path.exists() && !paths.contains(path))));
    if !elsewhere.is_empty() {
        let names: Vec<_> = elsewhere.iter().map(|path| path.strip_prefix(root)).collect::<Result<_, _>>()?;
        let (list, mut header) = (serde_json::to_vec(&names)?, tar::Header::new_gnu());
        header.set_size(list.len() as u64);
        header.set_mode(0o600);
        archive.append_data(&mut header, HELD_ELSEWHERE, &list[..])?;
    }
    // Last, so that an archive that is cut short is not taken for a whole one.
    paths.sort_by_key(|path| *path == deployment.layout.inventory());
    for path in &paths {
        archive
            .append_path_with_name(path, path.strip_prefix(root)?)
            .with_context(|| format!("cannot read {}", path.display()))?;
    }
    ensure!(to != Path::new("-"), "a backup goes to a file, and not to standard output");
    let target =
        keybraid_tls::file_to_replace(to).with_context(|| format!("cannot write {}", to.display()))?;
    files::replace(&std::path::absolute(target)?, archive.into_inner()?)?;
    Ok(paths.len())
}

/// Its `gateway.toml`, and the files in the bundle which that names.
fn gateway_files(bundle: &Bundle) -> Result<Vec<PathBuf>> {
    let path = bundle.folder.join("gateway.toml");
    let named = keybraid_gateway::Settings::read(&path)?.peers.into_iter();
    let named = named.flat_map(|peer| [Some(peer.ca), peer.cert, peer.key]).flatten();
    let is_within = |it: &PathBuf| it.strip_prefix(&bundle.folder).is_ok_and(files::descends);
    Ok(named.filter(is_within).chain([path]).collect())
}

/// The files that every directory has, and the certificates and keys that it may have.
fn configuration_files(deployment: &Deployment) -> Result<(Vec<PathBuf>, Vec<PathBuf>)> {
    let (layout, listing) = (&deployment.layout, deployment.listing(&Transaction::default())?);
    let mut paths = vec![layout.ca(), layout.map(), layout.applications(), layout.load_kit().join(PAIRS)];
    if deployment.edition().is_some() {
        let signed = SharedFile::ALL.map(SharedFile::name).into_iter().chain([EDITION_FILE]);
        paths.extend(signed.map(|name| layout.edition_folder().join(name)));
    }
    paths.extend(listing.settings);
    let IdentityFiles { cert, key } = layout.operator();
    Ok((paths, [listing.certificates, listing.keys, vec![cert, key]].concat()))
}

fn has_only_folders(path: &Path) -> bool {
    !path.is_symlink()
        && fs::read_dir(path).is_ok_and(|mut entries| {
            entries.all(|entry| entry.is_ok_and(|entry| has_only_folders(&entry.path())))
        })
}

/// Recreates a network's directory, and signs nothing. Its bundles get new storage keys, so they suit empty disks.
/// A pod's gets none.
pub fn restore(from: &Path, dir: &Path) -> Result<Deployment> {
    let layout = Layout::new(dir)?;
    let (root, restoring) = (layout.root(), layout.root().join(RESTORING));
    // A restore that was cut short may also have made the folders for its files.
    let is_left_over = |entry: fs::DirEntry| {
        [RESTORING, transaction::SCRATCH].iter().any(|name| entry.file_name() == *name)
            || has_only_folders(&entry.path())
    };
    ensure!(
        fs::read_dir(dir).into_iter().flatten().flatten().all(is_left_over),
        "{} is not empty",
        dir.display()
    );
    let backup = File::open(from).with_context(|| format!("cannot read {}", from.display()))?;
    files::create_folder(root)?;
    let _ = fs::remove_dir_all(&restoring);
    transaction::finish(root)?;

    let restored = unpack(backup, &restoring).and_then(|()| open_whole(&restoring));
    let restored = restored.with_context(|| format!("{} is not a whole backup", from.display()));
    let moved = restored.and_then(|mut deployment| {
        deployment.expect_empty_disks()?;
        deployment.complete()?;
        // The directory that was backed up may still be in use.
        let mut mark = Transaction::default();
        deployment.mark_key_if_shared(&mut mark, |_| true)?;
        mark.commit(deployment.layout.root())?;
        if kubernetes::has_pods(&restoring)? {
            kubernetes::follow(&restoring);
        }
        let mut change = Transaction::default();
        link_all(&restoring, root, &mut change)?;
        change.remove(restoring.clone());
        change.commit(root)
    });
    // Half a network may hold the CA's key.
    let _ = fs::remove_dir_all(&restoring);
    moved.and_then(|()| Deployment::open(dir))
}

fn open_whole(dir: &Path) -> Result<Deployment> {
    let list = dir.join(HELD_ELSEWHERE);
    let elsewhere: Vec<PathBuf> = if list.exists() { files::read_json(&list)? } else { Vec::new() };
    let deployment = Deployment::open(dir)?;
    let (paths, identities) = configuration_files(&deployment)?;
    for path in paths.iter().chain(&identities) {
        let name = path.strip_prefix(dir)?;
        ensure!(path.is_file() || elsewhere.iter().any(|held| held == name), "it lacks {}", name.display());
    }
    Ok(deployment)
}

fn link_all(from: &Path, to: &Path, change: &mut Transaction) -> Result<()> {
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            link_all(&entry.path(), &to.join(entry.file_name()), change)?;
        } else if ![LOCK, HELD_ELSEWHERE].iter().any(|name| entry.file_name() == *name) {
            change.link(&entry.path(), to.join(entry.file_name()));
        }
    }
    Ok(())
}

/// Takes only files and folders. A link could send later writes, of private keys, out of the directory.
fn unpack(backup: File, root: &Path) -> Result<()> {
    for member in tar::Archive::new(backup).entries()? {
        let mut member = member?;
        let (name, kind) = (member.path()?.into_owned(), member.header().entry_type());
        // What an interrupted change leaves behind would be acted on.
        let descends = files::descends(&name) && !name.iter().any(|part| part == transaction::COMMITTED);
        ensure!(descends && (kind.is_file() || kind.is_dir()), "{name:?} is not a plain file of a network");
        if kind.is_file() {
            let mut contents = Zeroizing::new(Vec::new());
            member.read_to_end(&mut contents)?;
            ensure!(contents.len() as u64 == member.size(), "it ends in the middle of {name:?}");
            files::replace(&root.join(name), &contents)?;
        }
    }
    Ok(())
}
