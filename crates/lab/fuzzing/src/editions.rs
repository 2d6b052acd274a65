//! Signed editions at a node: any contents under a good signature, and any order of racing changes.

use std::collections::BTreeMap;
use std::path::Path;

use keybraid_node::config::{
    Application, Edition, Loaded, NetworkMap, Revocations, SharedFile, Update, change, directory_text,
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

const APPLICATIONS: usize = 6;
const MAX_STEPS: usize = 32;

fn text(name: &str) -> String {
    String::from_utf8(file(name)).expect("text")
}

fn operator() -> Credentials {
    Pem { cert: text("operator.pem"), key: text("operator.key").into() }.credentials().expect("an identity")
}

fn first_edition() -> Edition {
    Edition::parse(&text("nodes/a/edition.json")).expect("the network is signed")
}

/// Gives the node the update, and returns what it then has, which a restart must not change.
fn offer(path: &Path, old: Loaded, update: Update) -> Loaded {
    let new = change(path, &old, update).0.unwrap_or(old);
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

fn sign(parents: &[Edition], applications: &[Application]) -> Update {
    let mut files: BTreeMap<_, _> =
        SharedFile::ALL.map(|shared| (shared, text(&format!("nodes/a/{}", shared.name())))).into();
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
