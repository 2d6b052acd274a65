//! A change or an order that waits for other operators' signatures. Its file holds no secret.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_config::{
    Act, Edition, FORMAT, Head, Order, Revocations, SharedFile, Terms, Vouched, sha256_hex,
};
use keybraid_tls::{Certificate, Identity, Trust, now_unix_s};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::deployment::Records;
use crate::orders::ORDER_LASTS_S;
use crate::snapshot::{Files, Snapshot};
use crate::transaction::Transaction;
use crate::{Deployment, Layout, Survey, files};

const CLOCKS_DIFFER_S: i64 = 60;

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum Proposal {
    Change { edition: Edition, files: Files },
    Order(Order),
}

impl Proposal {
    pub fn read(path: &Path) -> Result<Self> {
        files::read_json(path)
    }

    /// Saves it in the directory, and returns what to tell the operator.
    pub fn put_forward(&self, layout: &Layout) -> Result<String> {
        let text = serde_json::to_string(self)? + "\n";
        let path: PathBuf = layout.root().join(format!("proposal-{:.8}.json", sha256_hex(&text)));
        files::replace(&path, text)?;
        Ok(format!(
            "Nothing is in force until another operator runs: keybraid admin approve {}",
            path.display()
        ))
    }

    pub fn signers(&self) -> Result<Vec<Identity>> {
        match self {
            Self::Change { edition, .. } => Ok(edition.signers().cloned().collect()),
            Self::Order(order) => Ok(order.open()?.1),
        }
    }

    /// All that it does to a directory that is current. Its author's description comes last, since the trail keeps that.
    pub fn effects(&self, deployment: &Deployment, survey: &Survey) -> Result<Vec<String>> {
        match self {
            Self::Change { edition, files } => {
                check_follows(edition, files, deployment, survey)?;
                let saved = |file| Some((file, deployment.last_saved(file)?));
                let old: Option<Files> = SharedFile::ALL.into_iter().map(saved).collect();
                let (old, new) =
                    (facts(&old.context("the directory's last edition is damaged")?)?, facts(files)?);
                let line = |place: &String| match (old.get(place), new.get(place)) {
                    (Some(was), Some(is)) => (was != is).then(|| format!("~ {place}: {was} -> {is}")),
                    (Some(was), None) => Some(format!("- {place}: {was}")),
                    (None, is) => Some(format!("+ {place}: {}", is?)),
                };
                let changed = BTreeSet::from_iter(old.keys().chain(new.keys())).into_iter().filter_map(line);
                let ended =
                    survey.revoked_alone.iter().chain(&survey.overruled).filter(|it| edition.supersedes(it));
                let undone = ended.flat_map(|it| it.revocations.missing_from(&edition.revocations));
                let undone = undone.map(|it| format!("! undo the revocation of {it}"));
                let lost = given_up(edition, survey).map(|head| {
                    format!(
                        "! give up edition {} by {}, which no node that answers has",
                        head.number,
                        head.signer()
                    )
                });
                let entries = edition
                    .change
                    .what
                    .iter()
                    .map(|it| format!("+ audit trail, in its author's words: {it}"));
                Ok(changed.chain(undone).chain(lost).chain(entries).collect())
            }
            Self::Order(order) => {
                let (Terms { until_unix_s, machines }, _) = order.open()?;
                ensure!(
                    (0..=ORDER_LASTS_S + CLOCKS_DIFFER_S)
                        .contains(&until_unix_s.saturating_sub(now_unix_s())),
                    "an order lasts {} minutes, and this one is not from the last of them; give it again",
                    ORDER_LASTS_S / 60
                );
                let line = |(name, (_, act))| match act {
                    Act::TakeOver => {
                        format!("let {name:?} serve: you vouch that no partner or copy of it runs")
                    }
                    Act::Thaw { discard: true, .. } => format!("discard the frozen key of {name:?}"),
                    Act::Thaw { .. } => format!("thaw {name:?}: you vouch that no disk is a restored copy"),
                };
                Ok(machines.into_iter().map(line).collect())
            }
        }
    }

    /// With the signature of the directory's operator. Also returns how many more it needs.
    pub fn approved_in(&self, deployment: &Deployment) -> Result<(Self, usize)> {
        let (own, map) =
            (deployment.operator_credentials(&Transaction::default())?, deployment.last_saved_map()?);
        let rules = deployment.rules_in_force()?;
        ensure!(!rules.is_empty(), "this network takes no approvals");
        let trusted = map.narrow(&Trust::load([deployment.layout().ca()])?)?.check(&own.identity);
        trusted.with_context(|| format!("nodes would not take the certificate of {}", own.identity))?;
        let approved = match self.clone() {
            Self::Change { edition, files } => {
                let (edition, new) = (edition.approved_by(&own)?, Snapshot::of(&files)?);
                // A node enforces an edition's revocations before it takes the files.
                ensure!(
                    edition.is_signed_under(&new.map.narrow(&Trust::from_pem(&new.ca)?)?),
                    "it must be signed by operators whose certificates it leaves good"
                );
                Self::Change { edition, files }
            }
            Self::Order(order) => Self::Order(order.approved_by(&own)?),
        };
        let [all, before, after] = [Vec::new(), self.signers()?, approved.signers()?].map(|signers| {
            rules.iter().map(|rule| rule.lacking(&signers, &map.revoked_certs)).sum::<usize>()
        });
        ensure!(before < all, "none of the network's `operators` has signed it");
        ensure!(
            after < before,
            "{} has signed it already, or is not among the network's `operators`",
            own.identity
        );
        Ok((approved, after))
    }
}

/// Checks that the edition does nothing but take the directory from its last files to these.
fn check_follows(edition: &Edition, files: &Files, deployment: &Deployment, survey: &Survey) -> Result<()> {
    let own = &deployment.editions;
    // Each `pull --force` signs its own, which no node has.
    let only_gives_up = |held: &Edition| {
        held.digest(SharedFile::Map).is_empty()
            && !held.history.is_empty()
            && held.history.iter().all(|(_, it)| it.lost)
    };
    ensure!(
        own.is_news(edition) && own.all().all(|held| edition.supersedes(held) || only_gives_up(held)),
        "the network has changed since this was proposed. If it is still wanted, `pull` and propose it again"
    );
    ensure!(edition.format <= FORMAT, "{edition} needs a later release of Keybraid");
    for file in SharedFile::ALL {
        let is_signed = files.get(&file).is_some_and(|text| edition.has(file, text));
        ensure!(is_signed, "its {} is not the one that was signed", file.name());
    }
    let new = Snapshot::of(files)?;
    let last = own.all().chain(&survey.revoked_alone).chain(&survey.unapproved).map(Edition::number);
    let last =
        last.chain(given_up(edition, survey).map(|head| head.number.saturating_add(1))).max().unwrap_or(0);
    ensure!(
        edition.revocations == Revocations::of(&new.map, &new.applications()?)
            && edition.number() <= last + 1,
        "{edition} does more than its files show"
    );
    deployment.check_strands_no_revocation(edition, &new, survey)?;
    deployment.check_all_can_take(&new.map, survey)
}

/// The editions that nodes await, and that this one takes the place of.
fn given_up<'a>(edition: &'a Edition, survey: &'a Survey) -> impl Iterator<Item = &'a Head> {
    survey.lost_heads.iter().filter(|head| head.id != edition.id() && edition.covers(head))
}

/// Every value in the files, by its place.
fn facts(files: &Files) -> Result<BTreeMap<String, String>> {
    let mut facts = BTreeMap::new();
    flatten("map.json".into(), &serde_json::from_str(&files[&SharedFile::Map])?, &mut facts)?;
    for app in Snapshot::of(files)?.applications()? {
        flatten(format!("application {:?}", app.name), &serde_json::to_value(&app)?, &mut facts)?;
    }
    flatten("ca.pem".into(), &certificates(&files[&SharedFile::Ca]), &mut facts)?;
    for (path, text) in serde_json::from_str::<Records>(&files[&SharedFile::Records])? {
        let value = match path.extension().and_then(|it| it.to_str()) {
            Some("json") => serde_json::from_str(&text)?,
            Some("toml") => toml::from_str(text.trim_start_matches('\u{feff}'))?,
            _ => certificates(&text),
        };
        flatten(format!("{path:?}"), &value, &mut facts)?;
    }
    Ok(facts)
}

/// Each certificate, with whatever else stands before it, since comments give a CA its roles.
fn certificates(pem: &str) -> Value {
    let describe = |part: &str| {
        let Some((before, _)) = part.rsplit_once("-----BEGIN CERTIFICATE-----") else {
            return part.trim().to_owned();
        };
        match Certificate::all_in(part).as_deref() {
            Ok([it]) => format!("{it}, key {}, certificate {} {}", it.key_id, it.fingerprint, before.trim())
                .trim()
                .into(),
            _ => part.into(),
        }
    };
    pem.split_inclusive("-----END CERTIFICATE-----").map(describe).filter(|it| !it.is_empty()).collect()
}

/// No value can hide another, since two at one place are refused.
fn flatten(place: String, value: &Value, facts: &mut BTreeMap<String, String>) -> Result<()> {
    match value {
        Value::Object(members) if !members.is_empty() => {
            members.iter().try_for_each(|(name, it)| {
                // Or a name with a space could pass for two, and hide the loss of what they hold.
                let is_word =
                    !name.is_empty() && name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
                flatten(
                    if is_word { format!("{place} {name}") } else { format!("{place} {name:?}") },
                    it,
                    facts,
                )
            })
        }
        Value::Array(items) if !items.is_empty() => items
            .iter()
            .zip(1..)
            .try_for_each(|(it, number)| flatten(format!("{place} #{number}"), it, facts)),
        _ => {
            ensure!(facts.insert(place.clone(), value.to_string()).is_none(), "it gives {place:?} twice");
            Ok(())
        }
    }
}
