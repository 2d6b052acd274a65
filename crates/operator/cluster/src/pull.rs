//! Brings a directory up to date from the nodes, and settles a race between two operators.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use keybraid_etsi::Request;
use keybraid_node::admin_api::{CONFIGURATION_PATH, Update};
use keybraid_node::config::{
    ASIDE_FILE, Change, EDITION_FILE, Edition, FORMAT, NetworkMap, Revocations, SharedFile,
};
use keybraid_tls::Pem;

use crate::deployment::Records;
use crate::files;
use crate::transaction::Transaction;
use crate::{Deployment, Layout, Operator, Survey};

type Files = BTreeMap<SharedFile, String>;

/// Changes come oldest first.
#[derive(Default)]
pub struct Pulled {
    pub taken: Vec<Change>,
    /// They lost a race. Only their revocations hold.
    pub lost: Vec<Change>,
    /// Their signer is revoked, so nothing of them holds.
    pub overruled: Vec<Change>,
    /// Private keys that were renamed, since another directory has issued a newer certificate.
    pub superseded_keys: Vec<PathBuf>,
}

/// Takes the edition that most nodes have. If others raced with it, signs one that follows them all.
pub async fn pull(mut deployment: Deployment) -> Result<(Deployment, Pulled)> {
    let operator = Operator::open(deployment.layout.root())?;
    let mut survey = operator.survey(false).await?;
    if survey.silent.len() == operator.map.machines().count() {
        return Err(survey.silent.pop().context("there is no node")?.context("no node answers"));
    }
    let own = deployment.edition().cloned();
    let mut rivals = survey.missed.clone();
    rivals.extend(own.clone().filter(|own| !survey.missed.iter().any(|missed| missed.supersedes(own))));
    let is_own = |edition: &Edition| own.as_ref().is_some_and(|own| own.id() == edition.id());
    let holders = |edition: &Edition| survey.holders.get(edition.id()).map_or(0, Vec::len);
    rivals.sort_by_key(|edition| (holders(edition), is_own(edition), edition.number()));
    let winner = rivals.pop_if(|last| own.is_some() || holders(last) > 0);

    let mut pulled = Pulled {
        taken: changes_beyond(winner.as_slice(), own.as_ref()),
        lost: changes_beyond(&rivals, winner.as_ref()),
        overruled: changes_beyond(&survey.overruled, winner.as_ref()),
        ..Pulled::default()
    };
    let mut rival_maps = Vec::new();
    for rival in rivals.iter().filter(|rival| holders(rival) > 0) {
        rival_maps.push(NetworkMap::parse(&fetch(&operator, &survey, rival).await?[&SharedFile::Map])?);
    }
    let mut change = Transaction::default();
    if let Some(winner) = winner.as_ref().filter(|winner| !is_own(winner)) {
        // Revocations that were never signed, as by release 0.1.0, are kept like those of a rival.
        let listed = Revocations::of(&deployment.map, &deployment.applications);
        if own.is_none() && listed.check_kept_by(&winner.revocations).is_err() {
            let (signer, what) = (deployment.operator_credentials(&change)?, "keep unsigned revocations");
            rivals.push(Edition::sign(&signer, &[], vec![what.into()], &Files::new(), listed)?);
        }
        let files = fetch(&operator, &survey, winner).await?;
        pulled.superseded_keys = adopt(&deployment.layout, winner, &files, &mut change)?;
    }
    rivals.extend(survey.overruled.iter().chain(&deployment.editions.aside).cloned());
    if !rivals.is_empty() {
        change.update(deployment.layout.edition_folder().join(ASIDE_FILE), &serde_json::to_string(&rivals)?);
    }
    change.commit(deployment.layout.root())?;

    deployment = deployment.reopen()?;
    rival_maps.iter().try_for_each(|map| deployment.give_up_numbers_of(map))?;
    deployment.save()?;
    Ok((deployment, pulled))
}

/// The part of [`pull`] that needs no node: puts an edition's files in place of the directory's.
pub fn adopt_edition(deployment: Deployment, edition: &Edition, files: &Files) -> Result<Deployment> {
    let mut change = Transaction::default();
    adopt(&deployment.layout, edition, files, &mut change)?;
    change.commit(deployment.layout.root())?;
    deployment.reopen()
}

/// The changes that led to `editions` but not to `other`.
pub fn changes_beyond(editions: &[Edition], other: Option<&Edition>) -> Vec<Change> {
    let mut seen: HashSet<&str> = other.into_iter().flat_map(Edition::changes).map(|(id, _)| id).collect();
    let beyond = editions.iter().flat_map(Edition::changes).filter(|(id, _)| seen.insert(id));
    let mut changes: Vec<Change> = beyond.map(|(_, change)| change.clone()).collect();
    changes.sort_by_key(|change| change.number);
    changes
}

async fn fetch(operator: &Operator, survey: &Survey, edition: &Edition) -> Result<Files> {
    ensure!(edition.format <= FORMAT, "{edition} needs a later release of Keybraid");
    let mut failure = anyhow!("no node that answers has it in force");
    for &machine in survey.holders.get(edition.id()).into_iter().flatten() {
        let fetched =
            operator.call_machine(machine, &Request::get(CONFIGURATION_PATH)).await.and_then(|reply| {
                let mut held: Update = reply.json()?;
                let signed = |file: SharedFile| {
                    let text = held.file_mut(file).take().filter(|text| edition.has(file, text));
                    Ok((
                        file,
                        text.with_context(|| {
                            format!("{} lacks {}", operator.describe(machine), file.name())
                        })?,
                    ))
                };
                SharedFile::ALL.into_iter().map(signed).collect()
            });
        match fetched {
            Ok(files) => return Ok(files),
            Err(cause) => failure = cause,
        }
    }
    Err(failure.context(format!("cannot fetch {edition}")))
}

/// Stages the edition's files in place of the directory's. Returns the keys that it sets aside.
fn adopt(
    layout: &Layout,
    edition: &Edition,
    files: &Files,
    change: &mut Transaction,
) -> Result<Vec<PathBuf>> {
    NetworkMap::parse_known(&files[&SharedFile::Map]).context("the map needs a later release of Keybraid")?;
    change.update(layout.edition_folder().join(EDITION_FILE), &edition.to_text());
    for (file, text) in files {
        change.update(layout.edition_folder().join(file.name()), text);
        if *file != SharedFile::Records {
            change.update(layout.root().join(file.name()), text);
        }
    }
    let mut superseded = Vec::new();
    for (name, text) in serde_json::from_str::<Records>(&files[&SharedFile::Records])? {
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
        superseded.extend(set_key_aside(&path.with_extension("key"), &cert, change));
        // A key may share the certificate's file.
        let is_more = |old: &str| files::has_private_key(old) || files::only_certificates(old).is_err();
        if change.read(&path).is_some_and(|old| is_more(&old)) {
            superseded.extend(change.set_aside(&path));
        }
        change.update(path, &cert);
    }
    Ok(superseded)
}

/// Never deletes a key: a CA's may be the only copy.
fn set_key_aside(path: &Path, cert: &str, change: &mut Transaction) -> Option<PathBuf> {
    let pem = Pem { cert: cert.into(), key: change.read(path)? };
    pem.credentials().err()?;
    change.set_aside(path)
}
