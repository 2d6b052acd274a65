//! A second copy of what has been revoked, in the data folder. An earlier bundle replaces the files beside `node.toml`,
//! and an old disk those in the data folder, so neither alone undoes a revocation.

use std::io::ErrorKind;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::delta::Delta;
use super::edition::Edition;
use super::editions::Editions;
use super::folder::{Folder, write_durably};
use super::head::Head;
use super::loaded::Loaded;
use super::revocations::Revocations;
use super::vouched::Vouched;

/// Whole editions, each of which revokes something.
const EDITIONS_FILE: &str = "revoking-editions.json";
/// The head of each edition's last delta that revokes. A machine that lacks that delta serves nobody until it has come.
const HEADS_FILE: &str = "revoking-heads.json";

/// Sets aside and awaits those that the machine has had, and that its files lack.
pub(super) fn recall(folder: &Folder, editions: &mut Editions) -> Result<()> {
    // Files that nobody has signed have no order, and another network's have their own.
    let Some(network) = editions.in_force.as_ref().map(Edition::network) else { return Ok(()) };
    let is_ours = |its: Option<u32>| its.zip(network).is_none_or(|(its, own)| its == own);
    for edition in read::<Edition>(folder, EDITIONS_FILE)?.into_iter().filter(|it| is_ours(it.network())) {
        editions.set_aside(edition);
    }
    for head in read::<Head>(folder, HEADS_FILE)?.iter().filter(|it| is_ours(it.network())) {
        editions.expect(head);
    }
    Ok(())
}

/// Call at the start, and after each change from `old`. It writes only if what is revoked has changed.
pub fn remember_revocations(old: Option<&Loaded>, new: &Loaded) -> Result<()> {
    let (folder, held) = (&new.folder, &new.editions);
    let Some(in_force) = &held.in_force else { return Ok(()) };
    let last = old.filter(|old| new.only_amends(old)).and_then(|old| old.editions.in_force.as_ref());
    let is_only_amended =
        old.is_some_and(|old| old.revision.editions.get(1..) == new.revision.editions.get(1..));
    match last.filter(|_| is_only_amended).and_then(|last| in_force.deltas_after(last.id())) {
        Some(news) if !news.iter().any(Delta::revokes) => return Ok(()),
        Some(_) => {}
        None => {
            let (base, none) = (in_force.base(), Revocations::default());
            let adds = |edition: &Edition, to| edition.revocations.missing_from(to).next().is_some();
            let aside = held.aside.iter().map(Edition::base).filter(|it| adds(it, &base.revocations));
            let all = Vec::from_iter(adds(&base, &none).then(|| base.clone()).into_iter().chain(aside));
            write(folder, EDITIONS_FILE, &all, |a, b| a.revocations == b.revocations)?;
        }
    }
    let deltas = held.all().filter_map(|edition| edition.deltas().rfind(|delta| delta.revokes()));
    let awaited = held.awaited.iter().filter(|head| head.revokes()).cloned().map(Ok);
    let heads: Vec<Head> = deltas.map(Delta::head).chain(awaited).collect::<Result<_>>()?;
    write(folder, HEADS_FILE, &heads, |a, b| a.id == b.id)
}

fn read<T: DeserializeOwned>(folder: &Folder, name: &str) -> Result<Vec<T>> {
    let Some(path) = folder.in_data(name) else { return Ok(Vec::new()) };
    match std::fs::read(&path) {
        Err(error) if [ErrorKind::NotFound, ErrorKind::NotADirectory].contains(&error.kind()) => {
            Ok(Vec::new())
        }
        Err(error) => Err(error).with_context(|| path.display().to_string()),
        Ok(bytes) => serde_json::from_slice(&bytes).with_context(|| {
            format!("{} is damaged; install the latest bundle, and delete it", path.display())
        }),
    }
}

fn write<T: Serialize + DeserializeOwned>(
    folder: &Folder,
    name: &str,
    list: &[T],
    is_same: impl Fn(&T, &T) -> bool,
) -> Result<()> {
    let is_there = read(folder, name).is_ok_and(|stored: Vec<T>| {
        stored.len() == list.len() && stored.iter().zip(list).all(|(a, b)| is_same(a, b))
    });
    match folder.in_data(name) {
        Some(path) if !is_there => write_durably(&path, &serde_json::to_vec(list)?),
        _ => Ok(()),
    }
}
