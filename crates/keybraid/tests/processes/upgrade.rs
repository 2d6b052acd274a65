//! What each release left on disk, as `tests/released/make.sh` recorded it, under today's code.
//! These files can never be made again: if a test fails, the code needs a migration.

mod crossings;
mod rolling;
mod tokens;
mod waiting;

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::path::PathBuf;
use std::process::Command;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use keybraid_cluster::{IdentityFiles, Layout, Operator};
use keybraid_config::admin_api::TAKE_OVER_PATH;
use keybraid_config::admin_api::{HOLDINGS_PATH, Holdings};
use keybraid_core::{Node, Now};
use keybraid_core::{NodeId, Role};
use keybraid_etsi::Request;
use keybraid_model::{Link, Network};
use keybraid_store::{Retention, Store};
use serde_json::Value;

use crate::harness::*;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released");
const NODES: [&str; 4] = ["west", "north", "south", "east"];
const RECORDED_BASE_PORT: u16 = 9400;

/// An unpacked copy, on ports that no other test is using.
struct Released {
    _ports: UdpSocket,
    scratch: Scratch,
    machines: Vec<&'static str>,
    /// Where its status showed the reserves of a node that started alone.
    stored_bytes: &'static str,
}

impl Released {
    fn format_2() -> Self {
        let (scratch, ports) = (unpack("0.1.0"), claim_ports());
        let base = ports.local_addr().unwrap().port();
        for path in files_under(scratch.path()) {
            if path.extension().is_some_and(|extension| extension == "toml" || extension == "json") {
                let moved = (0..PORTS_NEEDED).fold(std::fs::read_to_string(&path).unwrap(), |text, n| {
                    text.replace(&format!(":{}\"", RECORDED_BASE_PORT + n), &format!(":{}\"", base + n))
                });
                std::fs::write(&path, moved).unwrap();
            }
        }
        Self { _ports: ports, scratch, machines: NODES.into(), stored_bytes: "reserve_bytes" }
    }

    /// Its addresses are in signed files, so tests take turns with them.
    async fn signed(name: &str, host: &str) -> Self {
        let _ports = eventually(async || UdpSocket::bind((host, RECORDED_BASE_PORT))).await;
        let machines = NODES.into_iter().chain(["east.standby"]).collect();
        Self { _ports, scratch: unpack(name), machines, stored_bytes: "frozen_bytes" }
    }

    async fn format_4() -> Self {
        Self::signed("format-4", "127.0.44.1").await
    }

    async fn of_0_4_0() -> Self {
        Self::signed("0.4.0", "127.0.140.1").await
    }

    async fn of_0_5_0() -> Self {
        Self::signed("0.5.0", "127.0.150.1").await
    }

    async fn each_before_format_5(test: impl AsyncFn(Self)) {
        test(Self::format_2()).await;
        test(Self::signed("format-3", "127.0.43.1").await).await;
        test(Self::format_4().await).await;
    }

    async fn each(test: impl AsyncFn(Self)) {
        Self::each_before_format_5(&test).await;
        test(Self::signed("format-5", "127.0.45.1").await).await;
        test(Self::signed("format-6", "127.0.46.1").await).await;
        test(Self::of_0_4_0().await).await;
        test(Self::of_0_5_0().await).await;
    }

    fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    fn json(&self, name: &str) -> Vec<Value> {
        values(&std::fs::read_to_string(self.path(name)).unwrap())
    }

    fn start(&self, command: &str, machine: &str) -> Daemon {
        let config = self.path(&format!("machines/{machine}/{command}.toml"));
        let log = config.with_extension("log");
        Daemon::start(&[KEYBRAID, command, "--config", config.to_str().unwrap()], &log)
    }

    /// Returns once none waits for the rest, since a machine ends its connections as it converts.
    async fn start_together(&self, machines: &[&str]) -> Vec<Daemon> {
        let daemons = machines.iter().map(|machine| self.start("node", machine)).collect();
        let operator = Operator::open(&self.path("operator")).unwrap();
        for name in machines {
            eventually(async || operator.machine_status(operator.map.machine_named(name)?).await).await;
        }
        daemons
    }

    fn run(&self, words: &str) -> Outcome {
        run_in(&self.path("operator"), words)
    }

    fn app(&self, name: &Value) -> App {
        App::enrolled(&self.path("operator"), name.as_str().unwrap())
    }

    /// For a machine that would wait for others. It is told to convert, as by `admin finalise`, with no new edition.
    async fn convert(&self, name: &str) -> Daemon {
        let (daemon, operator) = (self.start("node", name), Operator::open(&self.path("operator")).unwrap());
        let machine = operator.map.machine_named(name).unwrap();
        let order = Request::post(keybraid_config::admin_api::RELEASE_PATH, Vec::new());
        let runs = async || {
            let _ = operator.call_machine(machine, &order).await;
            operator.machine_status(machine).await.is_ok()
        };
        until("it has converted", runs).await;
        daemon
    }

    /// Starts a machine with no other running, and returns its status once it runs the node.
    async fn start_alone(&self, name: &str) -> (Daemon, Value) {
        let (daemon, operator) = (self.convert(name).await, Operator::open(&self.path("operator")).unwrap());
        let machine = operator.map.machine_named(name).unwrap();
        let status = eventually(async || {
            let status = operator.machine_status(machine).await?.status;
            if status.machine.role != Role::Active {
                operator.call_machine(machine, &Request::post(TAKE_OVER_PATH, Vec::new())).await?;
                anyhow::bail!("it is waiting");
            }
            Ok(serde_json::to_value(status)?)
        });
        (daemon, status.await)
    }

    async fn status(&self, node: &str) -> Value {
        let operator = Operator::open(&self.path("operator")).unwrap();
        let id = operator.node_id(node).unwrap();
        serde_json::to_value(eventually(async || operator.status(id).await).await.status).unwrap()
    }

    async fn assert_is_collected(&self, key: &Value) {
        assert_collects(&self.app(&key["slave"]), key).await;
    }

    /// East refuses the certificate that was revoked under this name.
    async fn assert_is_shut_out(&self, name: &str) {
        let dir = self.path("operator");
        let east = &Operator::open(&dir).unwrap().map.nodes[3].url;
        let [cert, key] = ["pem", "key"].map(|extension| self.path(&format!("revoked/{name}.{extension}")));
        let credentials = IdentityFiles { cert, key }.read().unwrap().credentials().unwrap();
        let revoked = App::calling(east, &Layout::new(&dir).unwrap(), credentials);
        assert!(matches!(revoked.enc_keys_status("alice").await, None | Some(401)), "{name} was let in");
    }

    /// Every entry that the release could find is there, with at least the fields that it had.
    fn assert_trail_kept(&self, machine: &str) {
        let (dir, node) = (self.path("operator"), machine.trim_end_matches(".standby"));
        let query = keybraid(&["audit", "query", "--json", "--node", node, "--dir", dir.to_str().unwrap()]);
        // A node's other machine is down here, which the query reports.
        let has_two = self.machines.contains(&format!("{node}.standby").as_str());
        assert!(query.code == Some(0) || has_two && query.code == Some(1), "{query:?}");
        let (then, now) = (self.json(&format!("found/{machine}-trail.jsonl")), values(&query.stdout));
        assert!(now.len() >= then.len(), "{machine} has {} of {} entries", now.len(), then.len());
        for (then, now) in then.iter().zip(&now) {
            then.as_object().unwrap().iter().for_each(|(field, value)| assert_eq!(&now[field], value));
        }
    }
}

/// `key` is a line of `waiting.jsonl`.
async fn assert_collects(slave: &App, key: &Value) {
    let request = Request::dec_keys(key["master"].as_str().unwrap(), &[&key["key_ID"]]);
    let collected = once_recovered(async || slave.send(&request).await?.keys()).await.unwrap();
    assert_eq!(BASE64_STANDARD.encode(collected.keys[0].bytes.expose()), key["key"]);
}

pub fn unpack(name: &str) -> Scratch {
    let (scratch, archive) = (Scratch::new(), format!("{FOLDER}/{name}.tar.gz"));
    assert!(
        Command::new("tar").args(["-xzf", &archive]).current_dir(scratch.path()).status().unwrap().success()
    );
    scratch
}

fn values(text: &str) -> Vec<Value> {
    serde_json::Deserializer::from_str(text).into_iter().map(Result::unwrap).collect()
}

fn bytes(status: &Value, of: &str, field: &str) -> Vec<u64> {
    status[of].as_array().unwrap().iter().map(|each| each[field].as_u64().unwrap()).collect()
}

/// Otherwise the tests below would not notice a change to one of them.
#[test]
fn the_data_folders_hold_every_kind_of_record() {
    let (released, mut kinds) = (Released::format_2(), BTreeSet::new());
    for node in NODES {
        let machine = released.path("machines").join(node);
        let config = keybraid_config::Loaded::read(&machine.join("node.toml")).unwrap().core;
        let key = std::fs::read(machine.join("storage.key")).unwrap();
        let (_, records) =
            Store::open_for(Some(&config), &machine.join("data"), &key, Retention::default()).unwrap();
        kinds.extend(records.iter().map(|(name, _)| name[0]));
    }
    // Its stored replies have become keys, its stamp a position, and its stocks have gained terms.
    assert_eq!(Vec::from_iter(kinds), [1, 2, 3, 4, 5, 6, 9, 12]);
}

/// So it has its second copy from the first start, and its shares are erased with it.
#[tokio::test]
async fn a_key_within_one_node_is_wrapped_under_its_shares_of_format_5() {
    let released = Released::signed("format-5", "127.0.45.1").await;
    let machine = released.path("machines/west");
    let config = keybraid_config::Loaded::read(&machine.join("node.toml")).unwrap().core;
    let key = std::fs::read(machine.join("storage.key")).unwrap();
    let (_, records) =
        Store::open_for(Some(&config), &machine.join("data"), &key, Retention::default()).unwrap();
    // The keys, and then the pads, of a node that starts from the records that `keep` accepts.
    let counts = |keep: fn(&[u8]) -> bool| {
        let rng = Box::new(<rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(0));
        let (records, now) =
            (records.iter().filter(|it| keep(&it.0)).cloned(), Now { micros: 0, unix_ms: 0 });
        let held = Node::new(config.clone(), records, rng, now).unwrap().holdings();
        let within = held.iter().filter(|it| it.source == it.destination);
        (within.map(|it| it.issued).sum::<u64>(), held.iter().map(|it| it.pads).sum::<u64>())
    };
    assert_eq!(counts(|_| true), (1, 2));
    // Without its own record or page, the shares make it up, or its deed's seal would be wrong.
    assert_eq!(
        counts(|name| !matches!(name, [5 | 11, source, destination, ..] if source == destination)),
        (1, 2)
    );
}

#[tokio::test]
async fn each_node_alone_finds_the_reserves_keys_and_trail_that_the_release_did() {
    Released::each(start_each_alone).await;
}

async fn start_each_alone(released: Released) {
    for &node in &released.machines {
        // The second start is on the migrated folder, after a crash.
        for _ in 0..2 {
            let (_alone, now) = released.start_alone(node).await;
            let then = &released.json(&format!("found/{node}-status.json"))[0];
            let [links, stocks] = ["links", "stocks"].map(|of| bytes(then, of, released.stored_bytes));
            assert!(links.iter().all(|bytes| *bytes > 0));
            assert_eq!(stocks.iter().any(|bytes| *bytes > 0), node == "west");
            assert_eq!(
                ["links", "stocks"].map(|of| bytes(&now, of, "frozen_bytes")),
                [links, stocks],
                "{node}"
            );
            assert_eq!(now["uncollected_keys"], then["uncollected_keys"], "{node}");
            released.assert_trail_kept(node);
        }
    }
}

#[tokio::test]
async fn the_network_comes_up_with_nothing_lost() {
    Released::each(start_the_network).await;
}

async fn start_the_network(released: Released) {
    // No link simulator runs yet, so every new key is relayed under the old reserves.
    let _nodes = Vec::from_iter(released.machines.iter().map(|machine| released.start("node", machine)));
    until("every node takes the thaw", async || released.run("admin thaw").code == Some(0)).await;

    let waiting = released.json("waiting.jsonl");
    for key in &waiting {
        released.assert_is_collected(key).await;
    }

    let earlier = [waiting, released.json("collected.jsonl")].concat();
    let mut pair = Pair::enrolled(&released.path("operator"), "alice", "bob");
    // More than the stock's own reserve holds.
    for _ in 0..40 {
        let (key, _) = pair.issue().await;
        pair.collect(&key).await;
        for old in earlier.iter().filter(|old| old["slave"] == "bob") {
            assert!(key.id.to_string().as_str() > old["key_ID"].as_str().unwrap(), "{} is too low", key.id);
            assert_ne!(BASE64_STANDARD.encode(key.bytes.expose()), old["key"]);
        }
    }
    for node in NODES {
        released.assert_trail_kept(node);
        assert!(!released.status(node).await["alarms"].to_string().contains("rolled-back"));
    }

    // The old export and a new one are one unbroken history.
    let (dir, old, new) =
        (released.path("operator"), released.path("west.jsonl"), released.path("new.jsonl"));
    let export = keybraid(&["audit", "export", "--node", "west", "--dir", dir.to_str().unwrap()]);
    std::fs::write(&new, export.succeeds().stdout).unwrap();
    keybraid(&[
        "audit",
        "verify",
        "--allow-partial",
        "--allow-unsigned",
        old.to_str().unwrap(),
        new.to_str().unwrap(),
    ])
    .succeeds();

    // The directory still governs the network, and what it had revoked stays so.
    let _links = released.start("links", "links");
    until("all are in line", async || released.run("admin sync").code == Some(0)).await;
    released.run("admin enrol erin --node east").succeeds();
    Pair::enrolled(&dir, "alice", "erin").rekey().await;
    keybraid(&["audit", "verify", "--dir", dir.to_str().unwrap()]).succeeds();
    for name in ["mallory", "bob"] {
        released.assert_is_shut_out(name).await;
    }
}

#[test]
fn the_export_verifies_and_can_be_searched() {
    let released = Released::format_2();
    let verdict =
        keybraid(&["audit", "verify", "--allow-unsigned", released.path("west.jsonl").to_str().unwrap()])
            .succeeds();
    let last = released.json("west.jsonl").pop().unwrap();
    assert!(verdict.stdout.contains(last["hash"].as_str().unwrap()), "{verdict:?}");

    // It is not signed, so with a CA it must be asked for.
    let (export, dir) = (released.path("west.jsonl"), released.path("operator"));
    let query = ["audit", "query", "--export", export.to_str().unwrap(), "--dir", dir.to_str().unwrap()];
    keybraid(&query).fails(2, "--allow-unsigned");
    let found = keybraid(&[&query[..], &["--allow-unsigned"]].concat()).succeeds().stdout;
    assert!(found.contains("alice -> bob  256 bits  via west > "), "{found}");
}

#[tokio::test]
async fn two_exports_that_name_no_machine_are_not_taken_for_one_machines() {
    let released = Released::format_2();
    let (_east, dir) = (released.start_alone("east").await, released.path("operator"));
    let export = keybraid(&["audit", "export", "--node", "east", "--dir", dir.to_str().unwrap()]).succeeds();
    // The first blocks are those that the release wrote.
    let as_released = values(&export.stdout).into_iter().take(3).map(|mut block| {
        block.as_object_mut().unwrap().retain(|member, _| member != "node" && member != "attestation");
        format!("{block}\n")
    });
    let [west, east] = ["west.jsonl", "east.jsonl"].map(|name| released.path(name));
    std::fs::write(&east, String::from_iter(as_released)).unwrap();
    keybraid(&["audit", "verify", "--allow-unsigned", west.to_str().unwrap(), east.to_str().unwrap()])
        .succeeds();
}

#[test]
fn a_signed_export_still_verifies() {
    for released in ["format-3", "format-4", "format-5", "format-6", "0.4.0", "0.5.0"].map(unpack) {
        let [ca, export] =
            ["operator/auditors/eve/ca.pem", "west.jsonl"].map(|name| released.path().join(name));
        let verdict = keybraid(&[
            "audit",
            "verify",
            "--allow-partial",
            "--ca",
            ca.to_str().unwrap(),
            export.to_str().unwrap(),
        ]);
        assert!(verdict.succeeds().stdout.contains("signed by node \"west\""));
    }
}

#[tokio::test]
async fn a_key_within_one_node_from_before_the_upgrade_outlives_its_disk() {
    Released::each(lose_a_disk_after_the_upgrade).await;
}

async fn lose_a_disk_after_the_upgrade(released: Released) {
    let _links = released.start("links", "links");
    let mut nodes = Vec::from_iter(released.machines.iter().map(|machine| released.start("node", machine)));
    until("every node takes the thaw", async || released.run("admin thaw").code == Some(0)).await;
    let alice = released.app(&"alice".into());
    let operator = keybraid_cluster::Operator::open(&released.path("operator")).unwrap();
    let (west, request) = (operator.map.machine_named("west").unwrap(), Request::get(HOLDINGS_PATH));
    until("its keys are wrapped", async || {
        let held: Holdings = operator.call_machine(west, &request).await.unwrap().json().unwrap();
        held.stocks.is_some_and(|stocks| stocks.iter().all(|it| it.unwrapped == 0))
    })
    .await;
    // Its reply waits for the recorder, which is told of things in order.
    eventually(async || alice.enc_keys("carol").await).await;
    drop(nodes.remove(0));
    std::fs::remove_dir_all(released.path("machines/west/data")).unwrap();
    let _west = released.start("node", "west");

    let key = released.json("waiting.jsonl").into_iter().find(|key| key["slave"] == "carol").unwrap();
    released.assert_is_collected(&key).await;
}

/// Its keepers still have the shares and memos that the release gave them.
#[tokio::test]
async fn and_a_disk_that_is_lost_before_its_first_start() {
    let released = Released::signed("format-5", "127.0.45.1").await;
    std::fs::remove_dir_all(released.path("machines/west/data")).unwrap();
    let _links = released.start("links", "links");
    let _nodes = released.start_together(&released.machines).await;

    let waiting = released.json("waiting.jsonl");
    let (alice, retry) = (released.app(&"alice".into()), Request::enc_keys("bob", 2, 512));
    let retry = retry.with_idempotency_key("waiting");
    let again = once_recovered(async || alice.send(&retry).await?.keys()).await.unwrap().keys;
    assert_eq!(again.len(), 2);
    for (again, then) in again.iter().zip(&waiting[3..5]) {
        assert_eq!(again.id.to_string(), then["key_ID"]);
        assert_eq!(BASE64_STANDARD.encode(again.bytes.expose()), then["key"]);
    }
    for key in &waiting {
        released.assert_is_collected(key).await;
    }
}

/// As if it were a copy from just before the key's issue, with no stamp in between.
#[tokio::test]
async fn and_one_that_is_too_recent_for_its_witnesses_to_call_old() {
    let released = Released::signed("format-5", "127.0.45.1").await;
    let machine = released.path("machines/west");
    let config = keybraid_config::Loaded::read(&machine.join("node.toml")).unwrap().core;
    let key = std::fs::read(machine.join("storage.key")).unwrap();
    let (store, records) =
        Store::open_for(Some(&config), &machine.join("data"), &key, Retention::default()).unwrap();
    let is_within_node =
        |name: &[u8]| matches!(name, [5 | 11 | 19, source, destination, ..] if source == destination);
    let writes = records.into_iter().filter(|(name, _)| is_within_node(name)).map(|(name, _)| (name, None));
    store.commit(&keybraid_core::Batch { writes: writes.collect(), audit: Vec::new() }).unwrap();
    drop(store);
    let _links = released.start("links", "links");
    let _nodes = released.start_together(&released.machines).await;

    let key = released.json("waiting.jsonl").into_iter().find(|key| key["slave"] == "carol").unwrap();
    released.assert_is_collected(&key).await;
}

/// Format 4 does not say how often a key's names had been revoked, which is not to say never.
#[tokio::test]
async fn a_name_that_was_revoked_and_enrolled_again_keeps_its_keys_through_two_starts() {
    let released = Released::format_4().await;
    let start = || Vec::from_iter(released.machines.iter().map(|machine| released.start("node", machine)));
    let (first, waiting) = (start(), released.json("waiting.jsonl"));
    until("every node takes the thaw", async || released.run("admin thaw").code == Some(0)).await;
    drop(first);
    let _nodes = start();

    let to_frank = Vec::from_iter(waiting.iter().filter(|key| key["slave"] == "frank"));
    let (alice, retry) = (released.app(&"alice".into()), Request::enc_keys("frank", 2, 256));
    let retry = retry.with_idempotency_key("enrolled-again");
    let again = once_recovered(async || alice.send(&retry).await?.keys()).await.unwrap().keys;
    assert_eq!(
        Vec::from_iter(again.iter().map(|key| Value::from(key.id.to_string()))),
        Vec::from_iter(to_frank.iter().map(|key| key["key_ID"].clone()))
    );
    let franks = waiting.iter().filter(|key| key["master"] == "frank").chain(to_frank);
    assert_eq!(franks.clone().count(), 5);
    for key in franks {
        released.assert_is_collected(key).await;
    }
    released.assert_is_shut_out("frank").await;
}

/// `frank` is revoked at the upgrade, and enrolled again while its site waits. Its first machine then restarts.
/// Returns the statuses with which the revoked holder's keys are answered.
async fn enrol_again_during_the_upgrade() -> Vec<u16> {
    let released = Released::format_4().await;
    released.run("admin --offline revoke frank").succeeds();
    for machine in &released.machines {
        for file in ["applications.jsonl", "edition.json", "map.json", "records.json"] {
            let [from, to] = ["operator/nodes", "machines"].map(|at| format!("{at}/{machine}/{file}"));
            std::fs::copy(released.path(&from), released.path(&to)).unwrap();
        }
    }
    // Until its standby starts, `east` takes changes but does not run its node.
    let _rest = ["west", "north", "south"].map(|machine| released.start("node", machine));
    let east = released.convert("east").await;
    let operator = Operator::open(&released.path("operator")).unwrap();
    let answer = async || operator.statuses().await.iter().filter(|(_, report)| report.is_ok()).count();
    until("they answer", async || answer().await == NODES.len()).await;
    let enrolled = released.run("admin enrol frank --node east");
    assert!(enrolled.stdout.contains("In force on 4 of 6"), "nor the link simulator: {enrolled:?}");
    // It then starts with the name enrolled.
    drop(east);
    // The counts must be in the store itself, whatever else could not be written.
    let beside = files_under(&released.path("machines/east/data")).into_iter();
    beside
        .filter(|path| path.ends_with("revocations-at-upgrade.json"))
        .for_each(|path| std::fs::remove_file(path).unwrap());
    let _east = ["east", "east.standby"].map(|machine| released.start("node", machine));
    until("every node takes the thaw", async || released.run("admin thaw").code == Some(0)).await;

    let waiting = released.json("waiting.jsonl");
    let (franks, others): (Vec<_>, Vec<_>) =
        waiting.iter().partition(|key| key["master"] == "frank" || key["slave"] == "frank");
    assert_eq!(franks.len(), 5);
    for key in others {
        released.assert_is_collected(key).await;
    }
    let mut statuses = Vec::new();
    for key in franks {
        let request = Request::dec_keys(key["master"].as_str().unwrap(), &[&key["key_ID"]]);
        statuses.push(final_status(&released.app(&key["slave"]), &request).await);
    }
    statuses
}

#[tokio::test]
async fn a_name_that_is_revoked_at_the_upgrade_leaves_no_key_to_its_next_holder() {
    assert_eq!(enrol_again_during_the_upgrade().await, [400; 5]);
}

#[tokio::test]
async fn a_search_that_matches_nothing_still_names_the_old_trails_restart() {
    let released = Released::format_2();
    let _west = released.convert("west").await;
    let dir = released.path("operator");
    let query = ["audit", "query", "--node", "west", "--master", "nobody", "--dir", dir.to_str().unwrap()];
    let warnings = keybraid(&query).succeeds().stderr;
    assert!(warnings.contains("2 times"), "the other is this start: {warnings}");
}

#[tokio::test]
async fn the_backup_restores_a_directory_that_can_be_changed() {
    Released::each(restore_the_backup).await;
}

async fn restore_the_backup(released: Released) {
    let restored = released.path("restored");
    run_in(&restored, &format!("admin restore {}", released.path("backup.tar").display())).succeeds();
    let read = |path: PathBuf| std::fs::read_to_string(path).unwrap();
    for name in ["apps/alice.key", "apps/dave.pem", "nodes/west/node.key", "operator.pem", "authority.key"] {
        assert_eq!(read(restored.join(name)), read(released.path("operator").join(name)), "{name}");
    }
    assert_eq!(
        values(&read(restored.join("applications.jsonl"))),
        released.json("operator/applications.jsonl")
    );
    run_in(&restored, "admin --offline enrol erin --node east").succeeds();
    for node in NODES {
        let config = restored.join(format!("nodes/{node}/node.toml"));
        keybraid(&["node", "--check", "--config", config.to_str().unwrap()]).succeeds();
    }
}

/// Each release refuses a map with a member that it does not know, and so leaves the whole directory alone.
#[tokio::test]
async fn the_first_change_gives_the_directory_a_format_and_a_later_one_is_refused() {
    Released::each(async |released| {
        released.run("admin --offline sync").succeeds();
        for (name, from, to, refusal) in [
            ("map.json", "\"format\": 2", "\"format\": 3", "later release"),
            ("inventory.json", "\"valid_days\"", "\"later\": 1, \"valid_days\"", "unknown field"),
        ] {
            let path = released.path("operator").join(name);
            let text = std::fs::read_to_string(&path).unwrap();
            std::fs::write(&path, text.replace(from, to)).unwrap();
            released.run("admin --offline sync").fails(2, refusal);
            std::fs::write(&path, text).unwrap();
        }
    })
    .await;
}

/// The release restricted `carol` by a command, and may have retired any link.
#[tokio::test]
async fn no_file_loosens_an_earlier_releases_directory_until_one_has_agreed_with_it() {
    Released::each_before_format_5(async |released| {
        let (file, exported) = (released.path("network.toml"), released.run("admin --offline export").stdout);
        let apply = |edit: &dyn Fn(&mut Network)| {
            let mut network = Network::parse(&exported, "exported").unwrap();
            edit(&mut network);
            std::fs::write(&file, network.to_toml()).unwrap();
            released.run(&format!("admin --offline apply --yes {}", file.display()))
        };
        let unrestrict = |network: &mut Network| network.nodes[0].apps[1].peers = None;
        let link =
            |network: &mut Network| network.links.push(Link::simulated(NodeId(0), NodeId(3), 9.0, 0.0));
        apply(&unrestrict).fails(2, "the restriction of application \"carol\"");
        apply(&link).fails(2, "the retirement of link \"east\" to \"west\"");
        apply(&|_| {}).succeeds();
        apply(&|network| [unrestrict, link].iter().for_each(|edit| edit(network))).succeeds();
        assert!(!released.run("admin --offline export").stdout.contains("peers"));
    })
    .await;
}

/// Nothing that the release wrote is signed, so only the revocations show which copy is the older.
#[tokio::test]
async fn an_older_copy_of_the_directory_cannot_undo_a_revocation_with_its_first_signature() {
    let released = Released::format_2();
    let (dir, older) = (released.path("operator"), released.path("older"));
    copy_folder(&dir, &older);
    let list = std::fs::read_to_string(older.join("applications.jsonl")).unwrap();
    std::fs::write(older.join("applications.jsonl"), "").unwrap();
    run_in(&older, "admin --offline sync").fails(2, "is empty");
    std::fs::write(older.join("applications.jsonl"), list.replace(",\"revoked\":true", "")).unwrap();
    let _running = (released.start("links", "links"), NODES.map(|node| released.start("node", node)));
    for node in NODES {
        released.status(node).await;
    }

    run_in(&older, "admin sync").fails(1, "undo the revocation of application \"mallory\"");
    let on_east = std::fs::read_to_string(released.path("machines/east/applications.jsonl")).unwrap();
    assert_eq!(on_east, list);
    until("the newer copy takes over", async || released.run("admin pull").code == Some(0)).await;
    run_in(&older, "admin pull").succeeds();
    assert_eq!(std::fs::read_to_string(older.join("applications.jsonl")).unwrap(), list);
}
