//! Where the nodes differ from the directory, and the directory from its network file.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use keybraid_config::{Edition, Revision, SharedFile, parse_directory, sha256_hex};
use keybraid_core::{AlarmKind, MachineId};
use keybraid_model::{Network, first_few};
use keybraid_tls::Identity;

use crate::entry::amended;
use crate::{Deployment, Layout, Operator, files};

const NAMES_SHOWN: usize = 8;

/// One line for each difference. `network` defaults to the file that was last applied, if it is there.
pub async fn drift(operator: &Operator, network: Option<&Path>) -> Result<Vec<String>> {
    let layout = &operator.layout;
    let reports = join_all(operator.map.machines().map(|id| operator.machine_status(id))).await;
    // An auditor's folder has only its map to compare with.
    if !layout.is_provisioned() && network.is_none() {
        let outdated = operator.map.machines().zip(reports).find_map(|(machine, report)| {
            let report = report.ok()?;
            check_folder(operator, machine, report.nodes, report.status.machine.has_standby).err()
        });
        return Ok(outdated.iter().map(ToString::to_string).collect());
    }
    let edition = layout.editions()?.in_force;
    let digest = |file| (file, layout.saved_file(edition.as_ref(), file).map(|text| sha256_hex(&text)));
    let directory = layout.saved_file(edition.as_ref(), SharedFile::Directory).unwrap_or_default();
    let directory =
        edition.iter().try_fold(directory, |text, last| amended(last, SharedFile::Directory, text))?;
    let expected = Expected { layout, digests: SharedFile::ALL.map(digest), edition };
    let mut causes: BTreeMap<&str, Vec<String>> = BTreeMap::new();
    let (mut silent, mut away) = (Vec::new(), BTreeMap::<String, usize>::new());
    for (machine, report) in operator.map.machines().zip(reports) {
        silent.extend(report.is_err().then(|| operator.map.nodes[machine.node.index()].name.clone()));
        let name = &operator.map.machine_name(machine);
        let Ok(mut report) = report else { continue };
        // Any further editions are then single operators' revocations, which no directory keeps.
        let has_rivals = report.status.alarms.iter().any(|alarm| alarm.kind == AlarmKind::ConfigConflict);
        if operator.map.approvals.is_some() && !has_rivals {
            report.revision.editions.truncate(1);
        }
        if let Some(cause) = expected.unlike(name, &report.revision) {
            causes.entry(cause).or_default().push(format!("{name:?}"));
        }
    }
    for (_, app) in parse_directory(&directory).flatten() {
        if let Some(home) = app.evacuated_from.clone().filter(|home| !app.revoked && !silent.contains(home)) {
            *away.entry(home).or_default() += 1;
        }
        if let Some(stay) = app.moved_from.iter().find(|stay| !app.revoked && stay.ceiling.is_none()) {
            let cause = if silent.contains(&stay.node) {
                "its move is unfinished, so it gets no key as a master. Its old node does not answer: make sure that it \
                 has stopped, and run `keybraid admin move` or `evacuate` again with --stopped, or `retire-node` if it is gone for good"
            } else {
                "its move is unfinished, so it gets no key as a master; run `keybraid admin sync`"
            };
            causes.entry(cause).or_default().push(format!("{:?}", app.name));
        }
    }
    let line = |(cause, names): (&str, Vec<String>)| format!("{}: {cause}", first_few(&names, NAMES_SHOWN));
    let mut lines: Vec<String> = causes.into_iter().map(line).collect();
    lines.extend(away.iter().filter(|(home, _)| operator.node_id(home).is_ok()).map(|(home, count)| {
        format!("{home:?} answers, and has applications evacuated ({count}); run `keybraid admin evacuate {home} --back`")
    }));

    let applied = files::read_json(&layout.applied_from()).ok().filter(|file: &PathBuf| file.exists());
    if let Some(file) = network.map(PathBuf::from).or(applied) {
        let apply = || {
            let (mut wanted, mut deployment) = (Network::load(&file)?, Deployment::open(layout.root())?);
            deployment.respell_network(&mut wanted);
            deployment.apply(&wanted)
        };
        match apply() {
            Ok(all) => lines.extend(all.iter().map(|one| format!("{} would {}", file.display(), one.text))),
            Err(cause) => lines.push(format!("{} cannot be applied: {cause:#}", file.display())),
        }
    }
    Ok(lines)
}

/// Fails if `machine` knows of more nodes than the folder does, or of a partner that the folder lacks.
pub fn check_folder(operator: &Operator, machine: MachineId, nodes: usize, has_partner: bool) -> Result<()> {
    let lacks_partner = has_partner && operator.machines_of(machine.node).count() == 1;
    ensure!(
        nodes <= operator.map.nodes.len() && !lacks_partner,
        "{:?} knows of machines that are newer than {}. Get a new copy of an auditor's folder, or run \
         `keybraid admin pull` in an operator's",
        operator.map.machine_name(machine),
        operator.layout.root().display()
    );
    Ok(())
}

struct Expected<'a> {
    layout: &'a Layout,
    edition: Option<Edition>,
    digests: [(SharedFile, Option<String>); 4],
}

impl Expected<'_> {
    /// How a node differs, if it does.
    fn unlike(&self, name: &str, has: &Revision) -> Option<&'static str> {
        let is_known =
            |id: &String| self.edition.iter().flat_map(Edition::changes).any(|(known, _)| known == id);
        if !has.editions.iter().all(is_known) {
            return Some("a change was made that this directory lacks; run `keybraid admin pull`");
        }
        let differs =
            |expected: Option<String>, found: &str| expected.is_some_and(|expected| expected != found);
        let is_behind = self.edition.as_ref().is_some_and(|edition| {
            edition.number() != has.edition
                || self.digests.iter().any(|(file, digest)| differs(digest.clone(), has.digest(*file)))
        });
        if is_behind {
            return Some("the directory's last change is not in force; run `keybraid admin sync`");
        }
        let bundle = self.layout.node(name);
        let settings = files::read(&bundle.config()).ok().map(|text| sha256_hex(&text));
        let cert =
            files::parse(&bundle.identity().cert, |text| Ok(Identity::from_pem(text)?.fingerprint)).ok();
        (differs(settings, &has.settings) || differs(cert, &has.certificate))
            .then_some("the settings or certificate are not those in the bundle; run `keybraid admin sync`")
    }
}
