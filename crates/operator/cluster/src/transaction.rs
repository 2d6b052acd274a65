//! Changes many files of a network's directory, all of them or none, whenever the program or the disk fails.
//!
//! Everything that needs room is first made in a folder of its own. Renaming that folder commits the
//! change. Only renames and appends are then left, and whoever next opens the directory finishes them if we do not.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::files;

pub(crate) const LOCK: &str = "edit.lock";
const QUIET_WAIT: Duration = Duration::from_secs(5);
/// Whatever is in it can be thrown away.
pub(crate) const SCRATCH: &str = "scratch.tmp";
pub(crate) const COMMITTED: &str = "committed.tmp";
const PLAN: &str = "plan.json";

/// A change was committed, but some of its files are not yet in place.
#[derive(Debug, thiserror::Error)]
#[error("the change is saved, and the next command will finish writing it")]
pub struct Unfinished;

/// A later step for a path replaces an earlier one.
#[derive(Default)]
pub(crate) struct Transaction {
    steps: BTreeMap<PathBuf, Step>,
}

enum Step {
    Write(Zeroizing<String>),
    Append(u64, String),
    Link(PathBuf),
    Remove,
}

/// Its place in the plan names its file in the folder.
#[derive(Serialize, Deserialize)]
struct Planned {
    /// Relative, since the directory may be moved before it is next opened.
    path: PathBuf,
    remove: bool,
    /// Its text goes after this many bytes of the file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    append_at: Option<u64>,
}

impl Transaction {
    pub fn write(&mut self, path: PathBuf, text: impl Into<Zeroizing<String>>) {
        self.steps.insert(path, Step::Write(text.into()));
    }

    /// Puts the text in the place of whatever follows the first `at` bytes. Links to the file get it too.
    pub fn append(&mut self, path: PathBuf, at: u64, text: String) {
        self.steps.insert(path, Step::Append(at, text));
    }

    /// Leaves a file alone that already holds the text, and with it the links to that file.
    pub fn update(&mut self, path: PathBuf, text: &str) {
        if self.read(&path).is_none_or(|old| *old != text) {
            self.write(path, text.to_owned());
        }
    }

    /// Makes `path` another name of `original`, so that a thousand bundles hold one copy of a big file.
    pub fn link(&mut self, original: &Path, path: PathBuf) {
        if self.steps.contains_key(original) || !is_same_file(original, &path) {
            self.steps.insert(path, Step::Link(original.into()));
        }
    }

    /// A file or a folder, if it is there.
    pub fn remove(&mut self, path: PathBuf) {
        self.steps.insert(path, Step::Remove);
    }

    /// What a file will hold, if it will be there.
    pub fn read(&self, path: &Path) -> Option<Zeroizing<String>> {
        match self.steps.get(path) {
            Some(Step::Write(text)) => Some(text.clone()),
            Some(Step::Append(at, text)) => {
                Some((fs::read_to_string(path).ok()?.get(..*at as usize)?.to_owned() + text).into())
            }
            Some(Step::Link(original)) => self.read(original),
            Some(Step::Remove) => None,
            None => fs::read_to_string(path).ok().map(Into::into),
        }
    }

    pub fn will_exist(&self, path: &Path) -> bool {
        self.steps.get(path).map_or_else(|| path.exists(), |step| !matches!(step, Step::Remove))
    }

    /// The files that it would delete, or give other contents.
    pub fn destroys(&self) -> impl Iterator<Item = &PathBuf> {
        self.steps.keys().filter(|path| {
            let is_kept = |new: Zeroizing<String>| {
                fs::read(path).is_ok_and(|old| *Zeroizing::new(old) == new.as_bytes())
            };
            path.symlink_metadata().is_ok() && !self.read(path).is_some_and(is_kept)
        })
    }

    /// Keeps a file under a name that ends in `.old1` or the like, which it returns.
    pub fn set_aside(&mut self, path: &Path) -> Option<PathBuf> {
        let aside = names_aside(path).find(|aside| !self.will_exist(aside))?;
        self.write(aside.clone(), self.read(path)?);
        self.remove(path.into());
        Some(aside)
    }

    pub fn copies_set_aside(&self, path: &Path) -> impl Iterator<Item = Zeroizing<String>> {
        names_aside(path).map_while(|aside| self.read(&aside))
    }

    /// The caller holds the directory's lock.
    pub fn commit(self, root: &Path) -> Result<()> {
        let scratch = root.join(SCRATCH);
        let commit = |()| Ok(fs::rename(&scratch, root.join(COMMITTED))?);
        if let Err(cause) = self.prepare(root, &scratch).and_then(commit) {
            let _ = fs::remove_dir_all(&scratch);
            return Err(cause.context("nothing was changed"));
        }
        finish(root).context(Unfinished)?;
        // An enrolment by itself changes no manifest, and must stay cheap.
        if !self.steps.values().any(|step| matches!(step, Step::Append(..))) {
            crate::kubernetes::follow_change(root);
        }
        Ok(())
    }

    fn prepare(&self, root: &Path, scratch: &Path) -> Result<()> {
        files::create_folder(scratch)?;
        let places: BTreeMap<&Path, PathBuf> =
            self.steps.keys().zip(0..).map(|(path, n)| (&**path, scratch.join(format!("{n}")))).collect();
        self.steps.par_iter().try_for_each(|(path, step)| {
            let text = match step {
                Step::Write(text) => &**text,
                Step::Append(_, text) => text,
                Step::Link(_) | Step::Remove => return Ok(()),
            };
            let written = write_new(&places[&**path], text);
            written.with_context(|| format!("cannot write {}", path.display()))
        })?;
        let mut plan = Vec::new();
        for (path, step) in &self.steps {
            if let Step::Link(original) = step {
                let is_new = matches!(self.steps.get(original), Some(Step::Write(..)));
                fs::hard_link(if is_new { &places[&**original] } else { original }, &places[&**path])
                    .with_context(|| format!("cannot link {} to {}", path.display(), original.display()))?;
            }
            let remove = matches!(step, Step::Remove);
            if !remove {
                anyhow::ensure!(!path.is_dir(), "cannot write {}: it is a folder", path.display());
                files::create_folder(&path.with_file_name(""))?;
            }
            let append_at = if let Step::Append(at, _) = step { Some(*at) } else { None };
            plan.push(Planned { path: path.strip_prefix(root)?.into(), remove, append_at });
        }
        write_new(&scratch.join(PLAN), &serde_json::to_string(&plan)?)
            .with_context(|| format!("cannot write in {}", scratch.display()))?;
        for folder in folders(root, &plan) {
            let access = rustix::fs::access(&folder, rustix::fs::Access::WRITE_OK);
            access.with_context(|| format!("cannot write in {}", folder.display()))?;
        }
        Ok(sync_folder(scratch)?)
    }
}

/// Waits for any other edit to end, and finishes one that was cut short.
pub(crate) fn lock(root: &Path) -> Result<File> {
    let file = files::lock_file(&root.join(LOCK))?;
    let (locked, waiting) = mpsc::channel::<()>();
    let folder = root.to_owned();
    // Most waits are for an enrolment, and not worth a word.
    let warn = move || {
        if waiting.recv_timeout(QUIET_WAIT) == Err(RecvTimeoutError::Timeout) {
            tracing::warn!("waiting for another command that is using {}", folder.display());
        }
    };
    if file.try_lock().is_err() {
        std::thread::spawn(warn);
        file.lock().with_context(|| format!("cannot lock {}", root.display()))?;
    }
    drop(locked);
    finish(root).map(|()| file)
}

/// For a reader, which takes no lock unless the files are half way through a change.
pub(crate) fn settle(root: &Path) -> Result<()> {
    if root.join(COMMITTED).exists() { lock(root).map(drop) } else { Ok(()) }
}

/// Completes a committed change, and discards one that was not. The caller holds the directory's lock.
pub(crate) fn finish(root: &Path) -> Result<()> {
    let (scratch, committed) = (root.join(SCRATCH), root.join(COMMITTED));
    let discard = || {
        unless_absent(fs::remove_dir_all(&scratch))
            .with_context(|| format!("cannot clear {}", scratch.display()))
    };
    discard()?;
    if !committed.exists() {
        return Ok(());
    }
    sync_folder(root)?;
    let plan: Vec<Planned> = files::read_json(&committed.join(PLAN))?;
    anyhow::ensure!(
        plan.iter().all(|step| files::descends(&step.path)),
        "{} is damaged",
        committed.display()
    );
    for (Planned { path, remove, append_at }, n) in plan.iter().zip(0..) {
        let (path, place) = (root.join(path), committed.join(format!("{n}")));
        // Whether its place is taken says whether a step is done.
        let moved = match (remove, place.symlink_metadata().is_ok()) {
            (false, true) => {
                append_at.map_or_else(|| fs::rename(&place, &path), |at| append(&place, &path, at))
            }
            (true, false) => unless_absent(fs::rename(&path, place)),
            _ => Ok(()),
        };
        moved.with_context(|| format!("cannot replace {}", path.display()))?;
    }
    folders(root, &plan).par_iter().try_for_each(|folder| sync_folder(folder))?;
    fs::rename(&committed, &scratch)?;
    discard()
}

/// Those that the plan changes, and those above them, which may be new.
fn folders(root: &Path, plan: &[Planned]) -> BTreeSet<PathBuf> {
    let above: BTreeSet<&Path> = plan.iter().flat_map(|step| step.path.ancestors().skip(1)).collect();
    above.into_iter().map(|folder| root.join(folder)).filter(|folder| folder.is_dir()).collect()
}

/// Whether it has one of the [`names_aside`].
pub(crate) fn is_set_aside(path: &Path) -> bool {
    let number = path.extension().and_then(|it| it.to_str()?.strip_prefix("old"));
    number.is_some_and(|it| it.parse::<u32>().is_ok())
}

fn names_aside(path: &Path) -> impl Iterator<Item = PathBuf> {
    (1..).map(move |n| path.with_added_extension(format!("old{n}")))
}

fn write_new(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()
}

/// Doing it twice does no harm.
fn append(from: &Path, to: &Path, at: u64) -> io::Result<()> {
    let (file, text) =
        (File::options().write(true).create(true).truncate(false).mode(0o600).open(to)?, fs::read(from)?);
    file.write_all_at(&text, at)?;
    file.set_len(at + text.len() as u64)?;
    file.sync_data()
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

pub(crate) fn is_same_file(a: &Path, b: &Path) -> bool {
    let inode = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
    inode(a).is_some_and(|a| Some(a) == inode(b))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A directory as it is just after the commit, and what each file should then come to hold.
    fn prepared() -> (tempfile::TempDir, impl Fn(&Path) -> [Option<String>; 4]) {
        let dir = tempfile::tempdir().unwrap();
        let (root, mut change) = (dir.path(), Transaction::default());
        for name in ["cert", "gone", "key"] {
            fs::write(root.join(name), "old").unwrap();
        }
        change.update(root.join("cert"), "new");
        change.update(root.join("key"), "new");
        change.link(&root.join("cert"), root.join("bundle/cert"));
        change.remove(root.join("gone"));
        change.prepare(root, &root.join(SCRATCH)).unwrap();
        let names = ["bundle/cert", "cert", "gone", "key"];
        (dir, move |root: &Path| names.map(|name| fs::read_to_string(root.join(name)).ok()))
    }

    #[test]
    fn an_append_that_is_torn_or_repeated_is_made_once() {
        for left in ["old", "oldn", "old\0\0\0\0", "oldnew"] {
            let dir = tempfile::tempdir().unwrap();
            let (root, log, mut change) = (dir.path(), dir.path().join("log"), Transaction::default());
            change.append(log.clone(), 3, "new".into());
            change.prepare(root, &root.join(COMMITTED)).unwrap();
            fs::write(&log, left).unwrap();
            finish(root).unwrap();
            assert_eq!(fs::read_to_string(log).unwrap(), "oldnew");
        }
    }

    #[test]
    fn a_change_that_stops_before_its_commit_leaves_no_trace() {
        let (dir, contents) = prepared();
        finish(dir.path()).unwrap();
        assert_eq!(contents(dir.path()), [None, Some("old".into()), Some("old".into()), Some("old".into())]);
        assert!(!dir.path().join(SCRATCH).exists());
    }

    #[test]
    fn a_change_that_stops_at_any_step_after_its_commit_is_finished() {
        for steps_done in 0..=4 {
            let (dir, contents) = prepared();
            let (root, committed) = (dir.path(), dir.path().join(COMMITTED));
            fs::rename(root.join(SCRATCH), &committed).unwrap();
            let plan: Vec<Planned> = files::read_json(&committed.join(PLAN)).unwrap();
            for (step, n) in plan.iter().zip(0..steps_done) {
                let (path, place) = (root.join(&step.path), committed.join(format!("{n}")));
                if step.remove { fs::rename(path, place) } else { fs::rename(place, path) }.unwrap();
            }
            finish(root).unwrap();
            assert_eq!(contents(root), [Some("new".into()), Some("new".into()), None, Some("new".into())]);
            assert!(!committed.exists());
        }
    }
}
