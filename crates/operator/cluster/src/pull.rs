//! Brings a directory up to date from the nodes, and settles a race between two operators.

use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use keybraid_config::{
    ASIDE_FILE, Change, DELTAS_FILE, EDITION_FILE, Edition, Editions, NetworkMap, Revocations, SharedFile,
    Vouched, deltas_text,
};
use keybraid_core::{MachineId, NodeId};
use keybraid_model::{first_few, first_lines};
use keybraid_tls::{Pem, is_from_a_crl};
use zeroize::Zeroizing;

use crate::deployment::{Loser, Race, Records};
use crate::race::{self, Side};
use crate::snapshot::{Files, Snapshot};
use crate::transaction::Transaction;
use crate::{Begun, Deployment, Layout, Operator, Staged, Survey, files};

const NAMES_SHOWN: usize = 8;

/// Changes come oldest first.
#[derive(Default)]
pub struct Pulled {
    pub taken: Vec<Change>,
    /// They lost a race. Their revocations hold, and what [`Deployment::kept_from_race`] lists.
    pub lost: Vec<Change>,
    /// Their signer is revoked, and nothing of them holds.
    pub overruled: Vec<Change>,
    /// Private keys that were renamed, since another directory has issued a newer certificate.
    pub superseded_keys: Vec<PathBuf>,
    /// Copies of the files that had been edited by hand, and not yet signed.
    pub unsigned_edits: Vec<PathBuf>,
}

/// The operator's word on what an operator who is now revoked has signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// It counts as any other change does.
    Keep,
    /// It counts for nothing, and its revocations are undone.
    Drop,
}

/// Takes the side that most nodes are on, in one commit. If others raced with it, the directory comes back
/// with them merged in, and its next save signs an edition that follows them all.
///
/// Unless `force`, it refuses to settle a race that silent nodes could decide.
pub async fn pull(
    deployment: Deployment,
    force: bool,
    verdict: Option<Verdict>,
) -> Result<(Deployment, Pulled, Survey)> {
    let mut operator = Operator::open(deployment.layout.root())?;
    let mut survey = operator.survey(false).await?;
    if let Some(wider) = operator.with_new_identities(&survey).await? {
        (survey, operator) = (wider.survey(false).await?, wider);
    }
    if survey.is_unanswered() {
        return Err(survey.silent.pop().context("there is no node")?.context("no node answers"));
    }
    let own = deployment.edition().cloned();
    // One that holds only revocations is no side that a node could be on.
    let (bare, tips): (Vec<_>, Vec<_>) = judge(&deployment, &mut survey, verdict)?
        .into_iter()
        .partition(|it| it.digest(SharedFile::Map).is_empty());
    let is_own = |edition: &Edition| own.as_ref().is_some_and(|own| own.id() == edition.id());
    let mut rivals = race::sides(&tips, own.as_ref(), &survey);
    if force {
        // A side cannot win whose last edition nodes have only heard of.
        rivals.sort_by_key(|side| is_own(&side.tip) || survey.holders.contains_key(side.tip.id()));
    }
    let winner = rivals.pop_if(|last| own.is_some() || !last.nodes.is_empty());

    let mut files = None;
    if let Some(Side { tip, .. }) = winner.as_ref().filter(|winner| !is_own(&winner.tip)) {
        files = Some(
            operator
                .fetch(&survey, tip.id())
                .await
                .with_context(|| format!("cannot fetch {tip}; if its directory is lost, add --force"))?,
        );
    }
    let won = files.as_ref().map(Snapshot::of).transpose()?;
    let mut held = Vec::new();
    for rival in &rivals {
        held.push(match &rival.held {
            _ if is_own(&rival.tip) => deployment.last_saved_snapshot()?,
            Some(id) => Some(operator.fetch_snapshot(&survey, id).await.context("cannot fetch a rival")?),
            None => None,
        });
    }
    let maps = Vec::from_iter(won.iter().chain(held.iter().flatten()).map(|side| &side.map));
    let unheard = silent_machines(&operator, &survey, &maps);
    if let Some((winner, second)) = winner.as_ref().zip(rivals.last()).filter(|_| !force) {
        let has_answered = |node: &NodeId| operator.machines_of(*node).any(|it| survey.has_heard(it));
        let silent = BTreeSet::from_iter(unheard.iter().map(|it| it.node).filter(|it| !has_answered(it)));
        let names =
            first_few(&Vec::from_iter(unheard.iter().map(|it| operator.map.machine_name(*it))), NAMES_SHOWN);
        let remedy = "Bring them back, or if they are dead, add --force";
        ensure!(
            second.nodes.len() + silent.len() <= winner.nodes.len(),
            "nothing was changed, since the race stands at {} nodes to {}, and these could decide it but do not \
             answer: {names}. {remedy}",
            winner.nodes.len(),
            second.nodes.len()
        );
        // Each machine has an edition of its own, and a silent one may have issued keys under a side's last.
        let is_whole = |side: &Side| is_own(&side.tip) || side.held.as_deref() == Some(side.tip.id());
        ensure!(
            unheard.is_empty() || rivals.iter().all(is_whole),
            "nothing was changed, since only machines that do not answer can have all of one side of the race: \
             {names}. {remedy}"
        );
    }
    let Race { mut losers, mut overruled } = deployment.race()?;
    overruled.extend(survey.overruled.iter().map(|edition| edition.id().into()));
    for (rival, held) in rivals.iter().zip(held) {
        let was_in_force = !rival.nodes.is_empty() || !unheard.is_empty();
        losers.extend(held.map(|held| Loser { held, was_in_force, is_own: is_own(&rival.tip) }));
    }

    // Whoever settled an earlier race may not have had this side's files, and so not known of its machines.
    let has_lost = |(own, winner): (&Edition, &Side)| {
        winner.tip.changes().any(|(id, change)| id == own.id() && change.lost)
            && !own.has_signer_in(&winner.tip.revocations)
    };
    if own.as_ref().zip(winner.as_ref()).is_some_and(has_lost) {
        losers.extend(deployment.last_saved_snapshot()?.map(|held| Loser {
            held,
            was_in_force: false,
            is_own: true,
        }));
    }

    let (winner, mut rivals) = (winner.map(|it| it.tip), Vec::from_iter(rivals.into_iter().map(|it| it.tip)));
    let news = changes_beyond(&[&bare, winner.as_slice()].concat(), own.as_ref());
    let mut pulled = Pulled {
        taken: news.iter().filter(|change| !change.lost).cloned().collect(),
        lost: [lost_earlier(winner.as_ref(), own.as_ref()), changes_beyond(&rivals, winner.as_ref())]
            .concat(),
        overruled: changes_beyond(&survey.overruled, winner.as_ref()),
        ..Pulled::default()
    };
    let mut change = Transaction::default();
    let by_others = [changes_beyond(&rivals, own.as_ref()), news].concat();
    deployment.mark_key_if_shared(&mut change, |key| {
        by_others.iter().filter_map(Change::signer).any(|(_, signer)| key.starts_with(signer))
    })?;
    if let (Some(winner), Some(files), Some(won)) = (&winner, &files, &won) {
        // Revocations that were never signed, as by release 0.1.0, are kept like those of a rival.
        let listed = Revocations::of(&deployment.map, &deployment.applications);
        if own.is_none() && listed.check_kept_by(&winner.revocations).is_err() {
            let (signer, what) = (deployment.operator_credentials(&change)?, "keep unsigned revocations");
            rivals.push(Edition::sign(&signer, &[], vec![what.into()], &Files::new(), listed)?);
        }
        let own_machines = losers.iter().filter(|it| it.is_own).flat_map(|it| it.replaces_of(won));
        let kept = Vec::from_iter(
            own_machines.map(|machine| deployment.layout.node(&won.map.machine_name(machine)).identity().key),
        );
        pulled.unsigned_edits = keep_unsigned_edits(&deployment, files, &mut change)?;
        pulled.superseded_keys = adopt(&deployment.layout, winner, files, &kept, &mut change)?;
        pulled.superseded_keys.extend(set_secrets_aside(&deployment, won, &mut change));
    }
    if force && let lost @ [_, ..] = &survey.lost_heads[..] {
        let giving_up = Edition::giving_up(&deployment.operator_credentials(&change)?, lost)?;
        pulled.lost.extend(giving_up.history.iter().map(|(_, change)| change.clone()));
        rivals.push(giving_up);
    }
    rivals.extend(bare.iter().chain(&survey.overruled).chain(&deployment.editions.aside).cloned());
    if !rivals.is_empty() {
        change.update(deployment.layout.edition_folder().join(ASIDE_FILE), &serde_json::to_string(&rivals)?);
    }
    if !rivals.is_empty() || !losers.is_empty() {
        change.update(deployment.layout.losers(), &serde_json::to_string(&Race { losers, overruled })?);
    }
    change.commit(deployment.layout.root())?;
    Ok((deployment.reopen().context(Begun)?, pulled, survey))
}

/// The last edition of each side that counts. Those that do not are left in `survey.overruled`.
///
/// A key may have been revoked long after it signed, or because a thief signed with it. Only the operator knows which.
fn judge(deployment: &Deployment, survey: &mut Survey, verdict: Option<Verdict>) -> Result<Vec<Edition>> {
    let mut tips = Editions { aside: survey.missed.clone(), ..Editions::default() };
    if let Some(own) = deployment.edition().filter(|own| tips.is_news(own)).cloned() {
        if survey.missed.iter().any(|missed| own.has_signer_in(&missed.revocations)) {
            survey.genuine.insert(own.id().into());
            survey.overruled.push(own);
        } else {
            tips.aside.push(own);
        }
    }
    if verdict.is_some() {
        survey.genuine.extend(survey.unapproved.iter().map(|it| it.id().into()));
        survey.overruled.append(&mut survey.unapproved);
    }
    let decided = deployment.race()?.overruled;
    let is_open =
        |edition: &Edition| survey.genuine.contains(edition.id()) && !decided.contains(edition.id());
    let open = Vec::from_iter(survey.overruled.iter().filter(|edition| is_open(edition)).cloned());
    let mut kept = Revocations::of(&deployment.map, &deployment.applications);
    if deployment.edition().is_some_and(is_open) {
        kept = Revocations::default();
    }
    tips.all().for_each(|tip| kept.add(&tip.revocations));
    match verdict {
        Some(Verdict::Drop) => {}
        Some(Verdict::Keep) => {
            let own = deployment.operator_credentials(&Transaction::default())?.identity;
            for edition in open {
                ensure!(
                    !own.is_revoked(&edition.revocations.certs),
                    "{edition} revokes this directory's operator"
                );
                survey.overruled.retain(|other| other.id() != edition.id());
                tips.set_aside(edition);
            }
        }
        None => {
            let undone = BTreeSet::from_iter(open.iter().flat_map(|it| it.revocations.missing_from(&kept)));
            let held = survey.holders.iter().filter(|(id, _)| open.iter().any(|edition| edition.id() == *id));
            let is_widely_held =
                2 * held.map(|(_, all)| all.len()).sum::<usize>() > survey.certificates.len();
            if is_widely_held || !undone.is_empty() || open.iter().any(|it| survey.expired.contains(it.id()))
            {
                let changes = changes_beyond(&open, tips.aside.first());
                let changes = Vec::from_iter(
                    changes.iter().flat_map(|change| &change.what).map(|it| format!("{it:?}")),
                );
                bail!(
                    "nothing was changed, since nodes have changes by an operator who is now revoked, or whose certificate has expired:\n{}\
                     If those were made in good faith, add `--revoked-operator keep`. If not, `--revoked-operator drop` \
                     undoes them, and lets back in: {}",
                    first_lines(&changes, "  "),
                    if undone.is_empty() {
                        "nobody".into()
                    } else {
                        first_few(&Vec::from_iter(undone), NAMES_SHOWN)
                    }
                );
            }
        }
    }
    survey.genuine.clear();
    Ok(tips.aside)
}

/// One that only some sides have added has no say, since the others' are not asked.
fn silent_machines(operator: &Operator, survey: &Survey, maps: &[&NetworkMap]) -> Vec<MachineId> {
    let is_in_all = |&MachineId { node, side }: &MachineId| {
        let name = &operator.map.nodes[node.index()].name;
        let mut all = maps.iter().map(|map| map.nodes.get(node.index()));
        all.all(|it| it.is_some_and(|it| it.name == *name && !it.is_gone() && it.url_of(side).is_some()))
    };
    operator.map.machines().filter(|it| !survey.has_heard(*it)).filter(is_in_all).collect()
}

/// Those of the machines that another directory has added or replaced. An old storage key would lock the new one's disk.
fn set_secrets_aside(deployment: &Deployment, won: &Snapshot, change: &mut Transaction) -> Vec<PathBuf> {
    let theirs = BTreeSet::from_iter(won.map.machines());
    let replaced = deployment.map.machines().filter(|machine| {
        let ours = deployment.inventory.machine(*machine);
        theirs.contains(machine)
            && won.inventory.machine(*machine).replacements > ours.replacements
            && ours.keys().any(|key| won.map.revoked_certs.contains(key))
    });
    let outdated =
        replaced.map(|machine| deployment.bundle(machine).storage_key()).chain(deployment.stray_masks(won));
    outdated.filter_map(|path| change.set_aside(&path)).collect()
}

/// Copies each file that has been edited by hand, and that the edition with these `files` is about to overwrite.
fn keep_unsigned_edits(
    deployment: &Deployment,
    files: &Files,
    change: &mut Transaction,
) -> Result<Vec<PathBuf>> {
    let layout = &deployment.layout;
    let (mut signed, mut new) = (
        deployment.last_saved_records()?.unwrap_or_default(),
        serde_json::from_str::<Records>(&files[&SharedFile::Records])?,
    );
    new.retain(|name, _| name.file_name() == Layout::relative().node("any").config().file_name());
    for file in [SharedFile::Map, SharedFile::Directory, SharedFile::Ca] {
        signed.extend(layout.saved_file(deployment.edition(), file).map(|text| (file.name().into(), text)));
        new.insert(file.name().into(), files[&file].clone());
    }
    let mut copies = Vec::new();
    for (name, old) in signed {
        let path = layout.root().join(&name);
        let Some((text, new)) = change.read(&path).zip(new.get(&name)) else { continue };
        if *text != old && *text != *new {
            copies.extend(change.set_aside(&path));
        }
    }
    Ok(copies)
}

/// The part of [`pull`] that needs no node: puts an edition's files in place of the directory's.
pub fn adopt_edition(deployment: Deployment, edition: &Edition, files: &Files) -> Result<Deployment> {
    let mut change = Transaction::default();
    adopt(&deployment.layout, edition, files, &[], &mut change)?;
    change.commit(deployment.layout.root())?;
    deployment.reopen()
}

/// Stages one that has just been approved, and that follows all of the directory's, as an edit would be.
pub fn stage_approved(
    deployment: &mut Deployment,
    edition: Edition,
    files: &Files,
) -> Result<(Staged, Pulled)> {
    let (layout, mut change, new) = (&deployment.layout, Transaction::default(), Snapshot::of(files)?);
    let unsigned_edits = keep_unsigned_edits(deployment, files, &mut change)?;
    let mut superseded_keys = adopt(layout, &edition, files, &[], &mut change)?;
    superseded_keys.extend(set_secrets_aside(deployment, &new, &mut change));
    change.remove(layout.edition_folder().join(ASIDE_FILE));
    change.remove(layout.losers());
    let staged = deployment.stage_signed(change, edition, new)?;
    Ok((staged, Pulled { unsigned_edits, superseded_keys, ..Pulled::default() }))
}

/// The changes that led to `editions` but not to `other`.
pub fn changes_beyond(editions: &[Edition], other: Option<&Edition>) -> Vec<Change> {
    let mut seen: HashSet<&str> = other.into_iter().flat_map(Edition::changes).map(|(id, _)| id).collect();
    let beyond = editions.iter().flat_map(Edition::changes).filter(|(id, _)| seen.insert(id));
    let beyond = beyond.filter(|(id, change)| other.is_none_or(|other| !other.has_made(id, change)));
    let mut changes: Vec<Change> = beyond.map(|(_, change)| change.clone()).collect();
    changes.sort_by_key(|change| change.number);
    changes
}

/// The changes that lost a race which another directory has settled since `own`.
fn lost_earlier(winner: Option<&Edition>, own: Option<&Edition>) -> Vec<Change> {
    let [all, known] =
        [winner, own].map(|it| it.into_iter().flat_map(Edition::changes).filter(|it| it.1.lost));
    let known = HashSet::<&str>::from_iter(known.map(|(id, _)| id));
    let mut lost = Vec::from_iter(all.filter(|(id, _)| !known.contains(id)).map(|(_, it)| it.clone()));
    lost.reverse();
    lost
}

/// Stages the edition's files in place of the directory's. Returns the keys that it sets aside. Those in `kept`
/// stay, since the merge brings their certificates back.
fn adopt(
    layout: &Layout,
    edition: &Edition,
    files: &Files,
    kept: &[PathBuf],
    change: &mut Transaction,
) -> Result<Vec<PathBuf>> {
    let map = NetworkMap::parse_known(&files[&SharedFile::Map])
        .context("the map needs a later release of Keybraid")?;
    let mut records: Records = serde_json::from_str(&files[&SharedFile::Records])?;
    if map.revoked_certs.iter().any(|name| is_from_a_crl(name)) {
        for host in Snapshot::of(files)?.inventory.simulators.keys() {
            let text = records.get_mut(&Layout::relative().simulator(host).config());
            let text = text.with_context(|| format!("{edition} lacks the link simulator on {host:?}"))?;
            let settings = keybraid_links::Config::from_toml(text)?;
            *text =
                keybraid_links::Config { revoked_certs: map.revoked_certs.clone(), ..settings }.to_toml()?;
        }
    }
    change.update(layout.edition_folder().join(EDITION_FILE), &edition.base().to_text());
    match deltas_text(edition.deltas()) {
        deltas if deltas.is_empty() => change.remove(layout.edition_folder().join(DELTAS_FILE)),
        deltas => change.write(layout.edition_folder().join(DELTAS_FILE), deltas),
    }
    for (file, text) in files {
        change.update(layout.edition_folder().join(file.name()), text);
        if *file != SharedFile::Records {
            change.update(layout.root().join(file.name()), text);
        }
    }
    let mut superseded = Vec::new();
    for (name, text) in records {
        ensure!(files::descends(&name), "{edition} has a file outside the directory, {name:?}");
        let path = layout.root().join(name);
        let Ok(cert) = files::only_certificates(&text) else {
            let is_settings = path.extension().is_some_and(|kind| kind == "toml" || kind == "json");
            ensure!(is_settings, "{edition} has a file of an unknown kind, {path:?}");
            change.update(path, &text);
            continue;
        };
        if files::read_certificates(&path).is_ok_and(|old| old == cert) {
            continue;
        }
        let key = Some(path.with_extension("key")).filter(|key| !kept.contains(key));
        superseded.extend(key.and_then(|key| set_key_aside(&key, &cert, change)));
        if path == layout.authority().cert {
            bring_key_back(&layout.authority().key, &cert, change);
        }
        // A key may share the certificate's file.
        let is_more = |old: &str| files::has_private_key(old) || files::only_certificates(old).is_err();
        if change.read(&path).is_some_and(|old| is_more(&old)) {
            superseded.extend(change.set_aside(&path));
        }
        change.update(path, &cert);
    }
    Ok(superseded)
}

/// An `add-ca` that lost a race has set aside the key of the CA that still issues.
fn bring_key_back(path: &Path, cert: &str, change: &mut Transaction) {
    let fits = |key: &Zeroizing<String>| Pem { cert: cert.into(), key: key.clone() }.credentials().is_ok();
    let key = change.copies_set_aside(path).find(fits);
    if let Some(key) = key.filter(|_| !change.will_exist(path)) {
        change.write(path.into(), key);
    }
}

/// Never deletes a key: a CA's may be the only copy.
fn set_key_aside(path: &Path, cert: &str, change: &mut Transaction) -> Option<PathBuf> {
    let pem = Pem { cert: cert.into(), key: change.read(path)? };
    // A token that is away says nothing of its key.
    pem.credentials().err().filter(|cause| !matches!(cause, keybraid_tls::Error::Token(_)))?;
    change.set_aside(path)
}
