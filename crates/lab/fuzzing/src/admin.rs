//! The bodies of an operator's calls to a node. Queries of the audit trail are in `storage`.

use std::path::{Component, PathBuf};

use keybraid_cluster::Deployment;
use keybraid_config::admin_api::{Thaw, Update};
use keybraid_config::{Edition, Editions, Loaded, NodeSettings, Vouched, change};
use keybraid_core::{Action, AppName, Event, Input, Machine, MachineId, NodeId, Now, Output, Role};

use crate::cluster::{copy_of, file};
use crate::{Target, machines, texts};

/// A node that takes a change must be able to start again, with the same configuration and storage key.
pub const ADMIN_UPDATE: Target =
    Target { name: "admin_update", run: reconfigure, examples, test_inputs: 2000 };

/// A node with nothing frozen carries on, and has nothing to write, whichever run is named.
pub const THAW: Target = Target {
    name: "thaw",
    run: |input| {
        let Ok(Thaw { run, discard }) = serde_json::from_slice(input) else { return false };
        let (mut machine, mut actions) = (lone_machine(), Vec::new());
        for run in [run, machine.status().run] {
            machine.handle(START, Event::Node(Input::Thaw { run, discard }));
            machine.poll(START, &mut actions);
        }
        assert!(!actions.iter().any(|action| matches!(action, Action::Node(Output::Commit(_)))));
        assert_eq!(machine.role(), Role::Active);
        true
    },
    examples: || {
        texts(&[r#"{"run": 7, "discard": false}"#, r#"{"discard":true,"run":18446744073709551615}"#])
    },
    test_inputs: 3000,
};

/// A new node knows nothing of any application's stay at any node.
pub const TESTIMONY: Target = Target {
    name: "testimony",
    run: |input| {
        let Ok(stays) = serde_json::from_slice::<Vec<(AppName, NodeId)>>(input) else { return false };
        let machine = lone_machine();
        for said in stays.iter().map(|(application, home)| machine.testimony(application, *home)) {
            assert_eq!((said.next_homes.len(), said.ceiling, said.sole_copies), (0, Some(0), 0));
        }
        true
    },
    examples: || texts(&[r#"[["alice", 0], ["Zoë", 1], ["", 65535]]"#]),
    test_inputs: 3000,
};

const START: Now = Now { micros: 0, unix_ms: 0 };

fn lone_machine() -> Machine {
    let mut machine = machines::start(MachineId::first(NodeId(1)));
    machine.poll(START, &mut Vec::new());
    machine
}

fn reconfigure(input: &[u8]) -> bool {
    let Ok(update) = serde_json::from_slice::<Update>(input) else { return false };
    let settings = update.settings.as_deref().and_then(|text| NodeSettings::parse(text).ok());
    if settings.is_some_and(|settings| !keeps_to_its_folder(&settings)) {
        return false;
    }
    let bundle = copy_of("nodes/a");
    let path = bundle.path().join("node.toml");
    let start = || Loaded::read(&path).expect("the node would start");
    let old = start();
    let (new, answer) = change(&old, update);
    let (new, restarted) = (new.unwrap_or_else(|| old.clone()), start());
    assert_eq!((restarted.settings, &restarted.revision), (new.settings, &new.revision));
    restarted.editions.all().for_each(|held| assert!(held.is_signed_under(&old.trust)));
    assert!(answer.is_ok() || new.revision.edition == old.revision.edition);
    assert_eq!(start().check_whole().ok(), Some(()), "it took a file that no operator signed");
    assert_eq!(std::fs::read(bundle.path().join("storage.key")).ok(), Some(file("nodes/a/storage.key")));
    answer.is_ok()
}

/// The node would read and write whatever path the fuzzer made up.
fn keeps_to_its_folder(settings: &NodeSettings) -> bool {
    let descends = |path: &PathBuf| path.components().all(|part| matches!(part, Component::Normal(_)));
    let of_devices = settings.devices.iter().flat_map(|device| [&device.ca, &device.cert, &device.key]);
    let own = [&settings.map, &settings.directory, &settings.ca, &settings.cert, &settings.key];
    own.into_iter().chain(of_devices.flatten()).all(descends)
}

fn examples() -> Vec<Vec<u8>> {
    let text = |name: &str| String::from_utf8(file(&format!("nodes/a/{name}"))).ok();
    let [settings, map, directory, ca, cert, key] =
        ["node.toml", "map.json", "applications.jsonl", "ca.pem", "node.pem", "node.key"].map(text);
    let with_device = Update {
        // The last table of the file is a device's.
        settings: settings.clone().map(|text| text + "ca = 'device.pem'\n"),
        device_files: ca.iter().map(|ca| ("device.pem".into(), ca.clone())).collect(),
        ..Update::default()
    };
    let dir = copy_of("");
    let mut deployment = Deployment::open(dir.path()).expect("the network");
    deployment.revoke("alice").and_then(|()| deployment.save()).expect("a change");
    let editions: Vec<Edition> =
        Editions::read(&dir.path().join("nodes/a")).expect("signed").all().cloned().collect();
    let [marked, revoked] = [deployment.layout().map(), deployment.layout().applications()]
        .map(|path| std::fs::read_to_string(path).ok());
    let records = std::fs::read_to_string(dir.path().join("nodes/a/records.json")).ok();
    let updates = [
        Update { editions, map: marked, directory: revoked, records, ..Update::default() },
        Update { settings: settings.clone(), map, directory, ..Update::default() },
        Update { settings, ca, cert, key, ..Update::default() },
        with_device,
    ];
    updates.iter().map(|update| serde_json::to_vec(update).expect("plain data")).collect()
}
