//! Signed editions at a node: any contents under a good signature, and any order of racing changes.

use std::collections::BTreeMap;
use std::path::Path;

use keybraid_config::{
    Application, Delta, Edition, Loaded, NetworkMap, Revocations, SharedFile, Update, amended, change,
    directory_text,
};
use keybraid_tls::{Credentials, Pem};
use serde_json::json;

use crate::Target;
use crate::cluster::{copy_of, file};

/// Whatever an operator signs, the node can start again with the same editions.
pub const EDITION: Target =
    Target { name: "edition", run: offer_signed, examples: contents, test_inputs: 500 };

/// A revocation that has reached the node holds from then on, and the node never changes sides.
pub const EDITION_ORDER: Target = Target {
    name: "edition_order",
    run: race,
    examples: || vec![(0..48).map(|n: u8| n.wrapping_mul(37)).collect(), (0..48).collect()],
    test_inputs: 100,
};

/// Whatever an operator signs as a delta, a running node comes to what it would read after a restart.
pub const DELTA: Target =
    Target { name: "delta", run: offer_delta, examples: delta_examples, test_inputs: 1000 };

const APPLICATIONS: usize = 6;
const MAX_STEPS: usize = 32;

pub fn text(name: &str) -> String {
    String::from_utf8(file(name)).expect("text")
}

pub fn operator() -> Credentials {
    Pem { cert: text("operator.pem"), key: text("operator.key").into() }.credentials().expect("an identity")
}

pub fn first_edition() -> Edition {
    Edition::parse(&text("nodes/a/edition.json")).expect("the network is signed")
}

/// Gives the node the update, and returns what it then has, which a restart must not change.
pub fn offer(path: &Path, old: Loaded, update: Update) -> Loaded {
    let new = change(&old, update).0.unwrap_or(old);
    let restarted = Loaded::read(path).expect("the node would start");
    assert_eq!(restarted.revision, new.revision);
    restarted
}

fn contents() -> Vec<Vec<u8>> {
    let next = sign(&[first_edition()], &[]).editions.remove(0);
    [first_edition(), next]
        .iter()
        .map(|edition| serde_json::to_vec(&**edition).expect("plain data"))
        .collect()
}

fn offer_signed(input: &[u8]) -> bool {
    let Ok(contents) = str::from_utf8(input) else { return false };
    let signature = json!(operator().sign("edition", input).expect("a signature"));
    let Ok(edition) = Edition::parse(&format!(r#"{{"edition":{contents},"signature":{signature}}}"#)) else {
        return false;
    };
    let bundle = copy_of("nodes/a");
    let path = bundle.path().join("node.toml");
    let new = offer(&path, Loaded::read(&path).expect("a node"), Update::shared(vec![edition], []));
    new.check_whole().expect("its files are those that were signed");
    true
}

fn sign_delta(applications: Vec<Application>) -> Delta {
    let revocations = Revocations::of(&NetworkMap::default(), &applications);
    Delta::sign(&operator(), &first_edition(), Vec::new(), (applications, BTreeMap::new()), revocations)
        .expect("a delta")
}

fn delta_examples() -> Vec<Vec<u8>> {
    let applications = r#"[{"name":"alice","node":"b","peers":["carol"],"moved_from":[{"node":"a","ceiling":9}]},
        {"name":"bob","node":"b","revoked":true},{"name":"carol","node":"a","only_certs":[],"revoked_before":2}]"#;
    vec![
        applications.into(),
        sign_delta(serde_json::from_str(applications).expect("applications")).text().into(),
    ]
}

/// The input is a delta, or the applications for one.
fn offer_delta(input: &[u8]) -> bool {
    let distinct =
        |all: Vec<Application>| BTreeMap::from_iter(all.into_iter().map(|it| (it.name.clone(), it)));
    let signed =
        || serde_json::from_slice(input).map(|all| sign_delta(distinct(all).into_values().collect()));
    let Ok(delta) = serde_json::from_slice::<Delta>(input).or_else(|_| signed()) else { return false };
    let bundle = copy_of("nodes/a");
    let start = || Loaded::read(&bundle.path().join("node.toml")).expect("the node would start");
    let Ok(Some((node, news))) = amended(&start(), &[delta]) else { return false };
    node.folder.save_deltas(node.editions.in_force.as_ref().expect("signed"), &news).expect("room for it");
    let (restarted, changed) = (start(), news[0].body().applications);
    let view = |node: &Loaded| {
        let terms =
            |it: &Application| node.directory.find(&it.name).map(|own| (own.node, node.directory.peers(own)));
        (
            node.revision.clone(),
            node.core.moves.clone(),
            node.core.revocations.clone(),
            Vec::from_iter(changed.iter().map(terms)),
        )
    };
    assert_eq!(view(&node), view(&restarted));
    true
}

pub fn shared_files() -> BTreeMap<SharedFile, String> {
    SharedFile::ALL.map(|shared| (shared, text(&format!("nodes/a/{}", shared.name())))).into()
}

pub fn sign(parents: &[Edition], applications: &[Application]) -> Update {
    let mut files = shared_files();
    files.insert(SharedFile::Directory, directory_text(applications));
    let revocations = Revocations::of(&NetworkMap::default(), applications);
    let edition = Edition::sign(&operator(), parents, Vec::new(), &files, revocations).expect("an edition");
    Update::shared(vec![edition], files)
}

/// Each pair of bytes has an operator build on any edition so far, or delivers any of them.
fn race(input: &[u8]) -> bool {
    let bundle = copy_of("nodes/a");
    let path = bundle.path().join("node.toml");
    let app = |n| Application { name: format!("app{n}"), node: "a".into(), ..Default::default() };
    let listed: Vec<Application> = (0..APPLICATIONS).map(app).collect();
    let mut made = vec![(sign(&[first_edition()], &listed), listed.clone())];
    let mut node = offer(&path, Loaded::read(&path).expect("a node"), made[0].0.clone());
    let mut delivered = Revocations::default();
    for &[action, choice] in input.as_chunks().0.iter().take(MAX_STEPS) {
        let (mut update, mut applications) = made[usize::from(choice) % made.len()].clone();
        if action % 2 == 0 {
            let app = &mut applications[usize::from(action / 2) % APPLICATIONS];
            (app.revoked_before, app.revoked) = (app.times_revoked(), !app.revoked);
            made.push((sign(&update.editions, &applications), applications));
            continue;
        }
        if action % 4 == 1 {
            update.directory = None;
        }
        delivered.add(&update.editions[0].revocations);
        let before = node.editions.in_force.clone().expect("signed");
        node = offer(&path, node, update);
        let now = node.editions.in_force.as_ref().expect("signed");
        assert!(now.follows(&before));
        let (_, in_force) = made.iter().find(|(made, _)| made.editions[0].id() == now.id()).expect("ours");
        for app in in_force {
            let is_revoked =
                app.revoked || delivered.applications.get(&app.name) > Some(&app.times_revoked());
            assert_eq!(node.directory.find(&app.name).is_none(), is_revoked, "{}", app.name);
        }
    }

    // One edition that follows them all, and keeps their revocations, ends the race.
    let parents: Vec<Edition> = node.editions.all().cloned().collect();
    let times = |app: &Application| delivered.applications.get(&app.name).copied().unwrap_or(0);
    let settled: Vec<_> =
        listed.iter().map(|app| Application { revoked_before: times(app), ..app.clone() }).collect();
    assert_eq!(offer(&path, node, sign(&parents, &settled)).alarms().count(), 0);
    true
}

#[cfg(test)]
mod tests {
    use keybraid_config::Refused;
    use keybraid_tls::{Authority, Role};

    use super::*;

    /// The edition after the first, and its directory, which has this one application.
    fn enrolling(name: &str, signer: &Credentials, revocations: Revocations) -> (Edition, String) {
        let app = Application { name: name.into(), node: "a".into(), ..Default::default() };
        let (directory, mut files) = (directory_text([&app]), shared_files());
        files.insert(SharedFile::Directory, directory.clone());
        (Edition::sign(signer, &[first_edition()], Vec::new(), &files, revocations).unwrap(), directory)
    }

    /// As in a catch-up, a node hears of the editions first, and is then sent one's files on their own.
    fn catch_up(editions: &[&Edition], directory: String) -> Loaded {
        let bundle = copy_of("nodes/a");
        let path = bundle.path().join("node.toml");
        let mut node = Loaded::read(&path).unwrap();
        for edition in editions {
            let (new, answer) = change(&node, Update::shared(vec![(*edition).clone()], []));
            assert!(matches!(answer, Err(Refused::Lacks(_))), "{answer:?}");
            node = new.unwrap();
        }
        offer(&path, node, Update::shared(Vec::new(), [(SharedFile::Directory, directory)]))
    }

    #[test]
    fn an_edition_that_awaits_its_files_is_not_put_in_force_once_its_signer_is_revoked() {
        let ca = Pem { cert: text("authority.pem"), key: text("authority.key").into() };
        let stolen = Authority::from_pem(ca).unwrap().issue(Role::Operator, "stolen", &[]).unwrap();
        let stolen = stolen.credentials().unwrap();
        let certs = [stolen.identity.key_id.clone()].into();
        let (revoking, _) = enrolling("carol", &operator(), Revocations { certs, ..Default::default() });
        let (mut forged, directory) = enrolling("mallory", &stolen, Revocations::default());
        // Its number is the higher.
        let files = shared_files().into_iter().chain([(SharedFile::Directory, directory.clone())]).collect();
        forged = Edition::sign(&stolen, &[forged], Vec::new(), &files, Revocations::default()).unwrap();

        let node = catch_up(&[&forged, &revoking], directory);
        assert!(node.directory.find("mallory").is_none());
        assert_eq!(node.editions.later().map(Edition::id).collect::<Vec<_>>(), [revoking.id()]);
    }

    #[test]
    fn a_node_that_missed_a_race_takes_whichever_side_it_is_sent_the_files_of() {
        let sides = ["carol", "dave"].map(|name| (name, enrolling(name, &operator(), Default::default())));
        for (name, (_, directory)) in &sides {
            let node = catch_up(&sides.each_ref().map(|(_, (edition, _))| edition), directory.clone());
            assert!(node.directory.find(name).is_some(), "{name}");
        }
    }
}
