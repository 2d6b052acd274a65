//! Decides what a running node makes of an [`Update`], and writes it. An operator's call, another
//! node's news and SIGHUP all come this way.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use keybraid_tls::{is_uri, key_id, next_key_path, read_pem};

use super::approvals::check_own_files;
use super::edition::{Edition, FORMAT, SharedFile};
use super::editions::{Editions, MAX_EDITIONS};
use super::folder::{Folder, Replacement, remove_durably};
use super::head::Head;
use super::loaded::Loaded;
use super::map::NetworkMap;
use super::tokens::{check_keys_stay, check_names_no_new_key};
use super::update::Update;
use super::vouched::Vouched;

const CATCH_UP: &str = "run `keybraid admin pull`, and then make the change again";

#[derive(Debug, thiserror::Error)]
pub enum Refused {
    #[error("{0:#}")]
    Invalid(anyhow::Error),
    /// The writer has missed a change.
    #[error("{0:#}")]
    Stale(anyhow::Error),
    /// The update would be taken with these files, given by their digests.
    #[error("the node has no signed copy of {}; run `keybraid admin sync`", names(.0))]
    Lacks(BTreeMap<SharedFile, String>),
    #[error("{0:#}")]
    Disk(anyhow::Error),
}

fn names(files: &BTreeMap<SharedFile, String>) -> String {
    if files.is_empty() {
        return "the edition before".into();
    }
    files.keys().map(|file| file.name()).collect::<Vec<_>>().join(" or ")
}

/// The same files with these editions' revocations in force too, unless they have none that is new. It touches no disk.
pub fn revoked_by(offered: &[Edition], old: &Loaded) -> Result<Option<Loaded>, Refused> {
    let editions = gather(old, &Editions::default(), offered)?;
    let revokes = editions.all().any(|edition| old.lacks_any_of(&edition.revocations));
    revokes.then(|| old.clone().under(editions)).transpose().map_err(Refused::Invalid)
}

/// The same, even if it revokes nothing, so that the edition is kept until its files have come.
pub fn setting_aside(edition: Edition, old: &Loaded) -> Result<Option<Loaded>, Refused> {
    old.clone().under(gather(old, &Editions::default(), &[edition])?).map(Some).map_err(Refused::Invalid)
}

/// The same files, awaiting the editions of those of these heads that are news and are believed. It touches no disk.
pub fn expecting(heads: &[Head], old: &Loaded) -> Result<Option<Loaded>, Refused> {
    let mut editions = old.editions.clone();
    let is_ours = |head: &Head| head.network().zip(editions.network()).is_none_or(|(its, own)| its == own);
    let news = Vec::from_iter(
        heads.iter().filter(|head| editions.is_unheard(head) && is_ours(head) && old.believes(*head)),
    );
    news.iter().for_each(|head| editions.expect(head));
    if news.is_empty() {
        return Ok(None);
    }
    let mut new = old.clone();
    match first_revocations(&news, old).filter(|_| editions.awaited.len() < MAX_EDITIONS) {
        // In a stream of changes this comes often, so its cost must not grow with all that has been revoked.
        Some(counts) => {
            new.directory.revoke(&counts);
            for (name, times) in counts {
                let revocations = Arc::make_mut(&mut new.core.revocations);
                revocations.counts.insert(name.as_str().into(), times);
                revocations.vacant.insert_mut(name.into());
            }
            new.editions = editions;
            Ok(Some(new))
        }
        // The first step keeps what the heads that no longer fit revoke.
        None => new
            .under(old.editions.clone())
            .and_then(|it| it.under(editions))
            .map(Some)
            .map_err(Refused::Invalid),
    }
}

/// What the heads revoke, if that is only names that nothing else has. Then there are no counts to merge.
fn first_revocations(heads: &[&Head], old: &Loaded) -> Option<BTreeMap<String, u32>> {
    let mut counts = BTreeMap::new();
    for head in heads {
        let revoked = Some(&head.delta.as_ref()?.revocations).filter(|it| it.are_of_applications())?;
        for (name, &times) in &revoked.applications {
            let is_first = times == 1 && !old.core.revocations.counts.contains_key(name.as_str());
            (is_first && counts.insert(name.clone(), times).is_none()).then_some(())?;
        }
    }
    Some(counts)
}

/// Returns the configuration to put in force, and the answer for the sender. A refusal can come with a new
/// configuration, since a signed edition's revocations hold regardless. All else is already on disk.
pub fn change(old: &Loaded, update: Update) -> (Option<Loaded>, Result<(), Refused>) {
    let folder = old.folder.reopen().map_err(Refused::Disk);
    // A damaged copy is written again from memory.
    let on_disk = Editions::read_beside(folder.as_ref().unwrap_or(&old.folder), &old.editions, None)
        .unwrap_or_default();
    let mut editions = match gather(old, &on_disk, &update.editions) {
        Ok(editions) => editions,
        Err(refused) => return (None, Err(refused)),
    };
    let dropping = map_without_machine(old, &editions, &update);
    let has_own_files = update.has_own_files();
    // It is in force already, but only a new configuration is entered in the audit trail.
    let is_one_operators = update.editions.first().is_some_and(Vouched::only_revokes_applications);
    let written = folder.and_then(|folder| {
        let (mut new, files) = advance(&folder, old, editions.clone(), update)?;
        new.folder = folder.replace(files).map_err(Refused::Disk)?;
        if let Some(edition) = new.editions.in_force.as_ref() {
            let all = Vec::from_iter(edition.deltas().cloned());
            folder.save_deltas(edition, &all).map_err(Refused::Disk)?;
        }
        Ok(new)
    });
    let refused = match written {
        Ok(new) => {
            let removed = remove_used_next_key([old, &new]).map_err(Refused::Disk);
            return (Some(new), removed);
        }
        Err(refused) => refused,
    };
    if has_own_files && matches!(refused, Refused::Invalid(_)) {
        // The operator sees the mistake, and the edition still arrives from other nodes. What it revokes is in `old`.
        editions = old.editions.clone();
    }
    let mut saved = save_editions(&old.folder, &editions);
    if editions.ids() == old.revision.editions
        && dropping.is_none()
        && !old.is_dismissed()
        && !is_one_operators
    {
        return (None, Err(saved.map_or_else(Refused::Disk, |()| refused)));
    }
    let mut new = match old.clone().under(editions) {
        Ok(new) => new,
        Err(cause) => return (None, Err(Refused::Invalid(cause))),
    };
    if let Some(map) = dropping {
        // With this map it will not start again.
        let write =
            |folder: Folder| folder.replace(Vec::from_iter(folder.replacement(&old.settings.map, &map)));
        (new.is_dropped, saved) = (true, saved.and(old.folder.reopen().and_then(write).map(drop)));
    }
    // A machine that is dismissed has done all that is asked of it, although it cannot take the files.
    let answer = if new.is_dismissed() { Ok(()) } else { Err(refused) };
    (Some(new), saved.map_err(Refused::Disk).and(answer))
}

/// Adds to the node's files any of these editions that they lack, so that their revocations outlast a restart.
pub fn save_editions(folder: &Folder, editions: &Editions) -> Result<()> {
    let folder = folder.reopen()?;
    let mut on_disk = Editions::read_beside(&folder, editions, editions.in_force.as_ref())
        .unwrap_or_else(|_| editions.clone());
    on_disk.awaited.clear();
    on_disk.add(editions);
    folder.replace(on_disk.replacements(&folder)).map(drop)
}

/// Once a key from `keybraid request` has been the node's own, the next request must not offer it again.
fn remove_used_next_key([old, new]: [&Loaded; 2]) -> Result<()> {
    let path = next_key_path(&new.folder.join(&new.settings.key));
    let Ok(next) = read_pem(&path).and_then(|key| key_id(&key)) else { return Ok(()) };
    let is_used = [old, new].iter().any(|config| config.credentials.identity.key_id == next);
    if is_used && !new.folder.is_read_only() { remove_durably(&path) } else { Ok(()) }
}

/// The update's map, if it is that of a later edition and does not have this machine.
fn map_without_machine(old: &Loaded, editions: &Editions, update: &Update) -> Option<String> {
    let text =
        update.map.as_ref().filter(|text| editions.later().any(|later| later.has(SharedFile::Map, text)))?;
    let map = NetworkMap::parse(text).ok()?;
    map.machines().all(|machine| map.machine_name(machine) != old.settings.name).then(|| text.clone())
}

/// The editions that the node holds, with any news on its disk or on offer set aside.
fn gather(old: &Loaded, on_disk: &Editions, offered: &[Edition]) -> Result<Editions, Refused> {
    let first = offered.first().filter(|first| old.editions.is_news(first));
    first.into_iter().try_for_each(|first| old.check_approved(first)).map_err(Refused::Invalid)?;
    let news = on_disk.all().chain(offered).filter(|edition| old.editions.is_news(edition));
    let news: Vec<&Edition> = news.filter(|edition| old.believes(*edition)).collect();
    let mut editions = old.editions.clone();
    for edition in &news {
        if !news.iter().any(|other| edition.has_signer_in(&other.revocations)) {
            editions.set_aside((*edition).clone());
        }
    }
    match offered.first().filter(|first| editions.is_news(first)) {
        Some(first) if editions.ids() == old.revision.editions => Err(Refused::Invalid(anyhow!(
            "the certificate that signed {first} is revoked, out of date or not from a trusted CA"
        ))),
        _ => Ok(editions),
    }
}

/// Moves forward along the history of the edition in force. A node never changes sides in a race.
fn advance(
    folder: &Folder,
    old: &Loaded,
    mut editions: Editions,
    mut update: Update,
) -> Result<(Loaded, Vec<Replacement>), Refused> {
    let offered = update.editions.first().cloned();
    let is_offered = |edition: &Edition| offered.as_ref().is_some_and(|offered| offered.id() == edition.id());
    // Another node sends the files after their edition, and a signer's CA may be revoked in between.
    let believed = editions.later().filter(|edition| old.still_believes(*edition));
    let next =
        believed.max_by_key(|edition| (is_offered(edition), update.fits(edition), edition.number())).cloned();
    next.into_iter().for_each(|next| editions.put_in_force(next));

    match &editions.in_force {
        Some(edition) => check_against(edition, old, &update)?,
        None if offered.is_some() => return Err(Refused::Invalid(anyhow!("its signer is not believed"))),
        None => {}
    }
    if old.approvals.is_some() {
        // Whoever chose a mask would know it.
        update.mask = None;
        check_is_recorded(&update, editions.in_force.as_ref(), old).map_err(Refused::Invalid)?;
    }
    let is_reload = editions.in_force.is_none() && update.map.is_none() && update.directory.is_none();
    // A machine keeps the masks that it has, so a wrapped copy of one brings in no key.
    if let Some(masks) = &old.core.own_mask {
        update.mask.take_if(|it| is_uri(it));
        update.second_mask.take_if(|it| is_uri(it) && masks.has_second());
    }
    check_names_no_new_key(&update, folder).map_err(Refused::Invalid)?;
    let (new, mut files) = Loaded::read_under(folder, &update, editions).map_err(Refused::Invalid)?;
    check_keys_stay(&update, [old, &new], &files).map_err(Refused::Invalid)?;
    check_follows(&new, old).map_err(Refused::Invalid)?;
    // Unsigned files have no order, so what they revoke is the only sign of which are newer.
    if old.editions.in_force.is_none() && !is_reload {
        let remedy = "use the directory that made the node's last change, or revoke these again";
        old.listed
            .check_kept_by(&new.listed)
            .map_err(|cause| Refused::Stale(anyhow!("{cause}; {remedy}")))?;
    }
    files.extend(new.editions.replacements(folder));
    Ok((new, files))
}

/// Checks that the update is for this edition, and that between it and the disk the node has the files.
fn check_against(edition: &Edition, old: &Loaded, update: &Update) -> Result<(), Refused> {
    if edition.format > FORMAT {
        return Err(Refused::Invalid(anyhow!("{edition} needs a later release of Keybraid on this node")));
    }
    if let Some(offered) = update.editions.first().filter(|offered| offered.id() != edition.id()) {
        return Err(Refused::Stale(anyhow!(
            "the node has {edition}, which {offered} does not follow; {CATCH_UP}"
        )));
    }
    let mut lacking = BTreeMap::new();
    for file in SharedFile::ALL {
        match update.digest(file) {
            Some(digest) if digest == edition.digest(file) => {}
            Some(_) => {
                return Err(Refused::Stale(anyhow!(
                    "this is not the {} of {edition}; {CATCH_UP}",
                    file.name()
                )));
            }
            None if old.has_file(file, edition.digest(file)) => {}
            None => drop(lacking.insert(file, edition.digest(file).to_owned())),
        }
    }
    if lacking.is_empty() { Ok(()) } else { Err(Refused::Lacks(lacking)) }
}

fn check_is_recorded(update: &Update, edition: Option<&Edition>, old: &Loaded) -> Result<()> {
    let digest = edition.context("this network needs approvals")?.digest(SharedFile::Records);
    if !update.has_own_files() {
        return Ok(());
    }
    let records = update.text(SharedFile::Records).and_then(|text| text.load().ok());
    let records = records.or_else(|| old.shared_file(SharedFile::Records, digest));
    check_own_files(update, &old.settings.name, &records.context("records.json is damaged")?)
}

fn check_follows(new: &Loaded, old: &Loaded) -> Result<()> {
    new.check_follows(old)?;
    new.formats.check_known()?;
    ensure!(
        new.formats <= old.formats
            || new.formats.can_be_finalised_by(new.finalised_by)
            || new.editions.in_force.is_none(),
        "it raises the formats without the steps of an upgrade. Run `keybraid admin finalise` with the new release's command"
    );
    new.check_whole().context("the files changed while they were read, or `node.toml` names others")?;
    let is_emptied = new.directory.is_blank() && !old.directory.is_blank();
    ensure!(
        !is_emptied || new.editions.in_force.is_some(),
        "{} is empty, which would remove every application",
        new.settings.directory.display()
    );
    Ok(())
}

impl From<tokio::task::JoinError> for Refused {
    fn from(stopping: tokio::task::JoinError) -> Self {
        Self::Disk(stopping.into())
    }
}
