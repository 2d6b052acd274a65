//! A machine leaves only while another node is seen to have each of its unfinished keys.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use keybraid_client::Want;
use keybraid_cluster::{Departures, Deployment};
use keybraid_config::NodeSettings;
use keybraid_config::admin_api::{
    HOLDINGS_PATH, Holdings, LEAVE_PATH, READY_PATH, SERVING_PATH, STAND_ALONE_PATH,
};
use keybraid_core::Refusal;
use keybraid_etsi::{ClientError, Key, Request};
use keybraid_store::audit::Event;
use keybraid_store::{Retention, Store};
use rustix::process::Signal;

use crate::harness::*;

/// `alice` and `carol` are at `west`, `bob` at `east` and `dave` at `north`.
fn sites() -> String {
    let with_carol = SMALL.replace("apps = [\"alice\"]", "apps = ['alice', 'carol']");
    with_carol.replacen("relay_only = true", "apps = ['dave']", 1)
}

async fn issue(fleet: &Fleet, master: &str, slave: &str) -> Key {
    let key = client_in(&fleet.dir, master).new_key(slave).await.unwrap();
    Key { id: key.id, bytes: key.bytes }
}

async fn collect(fleet: &Fleet, slave: &str, key: &Key) {
    let slave = client_in(&fleet.dir, slave);
    assert_eq!(slave.collect_key("alice", key.id).await.unwrap().bytes, key.bytes);
    slave.close().await;
}

/// With no token, so that the key is not kept for a retry.
async fn finish(carol: &App, key: &Key) {
    carol.collect("alice", key).await;
}

/// How many keys within `west` lack a wrap.
async fn unwrapped(fleet: &Fleet) -> u64 {
    unwrapped_at(fleet, "west").await
}

pub async fn unwrapped_at(fleet: &Fleet, machine: &str) -> u64 {
    let (operator, request) = (fleet.operator(), Request::get(HOLDINGS_PATH));
    let held = operator.call_machine(operator.map.machine_named(machine).unwrap(), &request).await;
    held.unwrap().json::<Holdings>().unwrap().stocks.iter().flatten().map(|it| it.unwrapped).sum()
}

fn kept_trail(said: &str) -> String {
    let path = said.lines().find_map(|line| line.strip_prefix("Audit trail: ")).expect("no trail was kept");
    std::fs::read_to_string(path).unwrap()
}

#[tokio::test]
async fn a_slaves_node_waits_for_a_dead_masters_node_and_for_no_other() {
    let mut fleet = Fleet::start(&sites()).await;
    let key = issue(&fleet, "alice", "bob").await;
    fleet.kill(&["west"]);
    fleet.admin("replace east").fails(2, "shares with \"west\"");
    fleet.revive_and_wait(&["west"]).await;
    fleet.kill(&["north"]);
    fleet.admin("replace west").fails(1, "node \"north\"");
    fleet.revive(&["north"]);
    fleet.install(&fleet.dir.clone(), "west");
    collect(&fleet, "bob", &key).await;
}

/// On a busy machine, `west` may have found `east` slow. It would then shun that for a minute, unless it is restarted.
async fn record_at_east(fleet: &mut Fleet) {
    let east = fleet.report("east").await.id;
    until("its recorder is `east`", async || {
        let status = fleet.report("west").await.status;
        if status.ready && status.machine.recorder.is_some_and(|it| it != east) {
            fleet.kill(&["west"]);
            fleet.revive(&["west"]);
        }
        status.ready && status.machine.recorder == Some(east)
    })
    .await;
}

/// `west`'s is `east`, which it cannot reach.
async fn serve_without_recorder(fleet: &Fleet) {
    until("it waits", async || fleet.report("west").await.status.machine.awaited_recorder.is_some()).await;
    fleet.admin("take-over west").succeeds();
    until("it serves", async || fleet.report("west").await.status.ready).await;
}

#[tokio::test]
async fn a_node_waits_for_a_new_disk_that_serves_but_has_not_met_it() {
    let mut fleet = Fleet::start(&sites()).await;
    let key = issue(&fleet, "alice", "bob").await;
    // As with a firewall that does not know the new host: the two dial each other in vain.
    let (host, hole) = (fleet.new_host(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let dial = |fleet: &Fleet, from: &str, to: &str, is_cut: bool| {
        let path = fleet.dir.join("nodes").join(from).join("node.toml");
        let text = std::fs::read_to_string(&path).unwrap();
        let mut settings = NodeSettings::parse(&text).unwrap();
        settings.dial =
            is_cut.then(|| (to.into(), hole.local_addr().unwrap().to_string())).into_iter().collect();
        std::fs::write(path, settings.to_text().unwrap()).unwrap();
    };
    record_at_east(&mut fleet).await;
    fleet.kill(&["west"]);
    fleet.admin(&format!("replace west --host {host}")).succeeds();
    [("west", "east"), ("east", "west")].into_iter().for_each(|(from, to)| dial(&fleet, from, to, true));
    fleet.admin("sync").fails(1, "node \"west\"");
    fleet.install(&fleet.dir.clone(), "west");
    serve_without_recorder(&fleet).await;
    fleet.admin("replace east").fails(2, "that \"west\" has lost");

    [("west", "east"), ("east", "west")].into_iter().for_each(|(from, to)| dial(&fleet, from, to, false));
    fleet.admin("sync").succeeds();
    collect(&fleet, "bob", &key).await;
}

#[tokio::test]
async fn a_keeper_is_not_retired_while_it_has_a_pad_of_a_waiting_key() {
    let fleet = Fleet::start(&SMALL.replace("apps = [\"alice\"]", "apps = ['alice', 'carol']")).await;
    // A shielded key has a pad at both of its node's neighbours.
    let (alice, want) = (client_in(&fleet.dir, "alice"), Want { shielded: true, ..Want::default() });
    let key = alice.new_keys("carol", want).await.unwrap().keys.remove(0);
    fleet.admin("retire-node north").fails(2, "between applications of \"west\"");
    finish(&fleet.app_at("carol", "west"), &Key { id: key.id, bytes: key.bytes }).await;
    fleet.admin("retire-node north").succeeds();
}

#[tokio::test]
async fn nor_is_it_while_a_key_that_was_read_is_kept_for_a_retry() {
    let fleet = Fleet::start(&SMALL.replace("apps = [\"alice\"]", "apps = ['alice', 'carol']")).await;
    let (alice, want) = (client_in(&fleet.dir, "alice"), Want { shielded: true, ..Want::default() });
    let keys = alice.new_keys("carol", Want { count: 2, ..want }).await.unwrap().keys;
    let [waiting, read] = [0, 1].map(|at| Key { id: keys[at].id, bytes: keys[at].bytes.clone() });
    // A retry under the client's token would still get this one.
    collect(&fleet, "carol", &read).await;
    fleet.admin("retire-node north").fails(2, "2 keys between applications of \"west\"");
    finish(&fleet.app_at("carol", "west"), &waiting).await;
    fleet.admin("retire-node north").fails(2, "between applications of \"west\"");
    fleet.admin("revoke carol").succeeds();
    fleet.admin("retire-node north").succeeds();
}

#[tokio::test]
async fn a_standby_leaves_only_once_each_key_within_its_node_is_wrapped() {
    let mut fleet = Fleet::start(&with_standby()).await;
    fleet.admin("hand-over west --to west").succeeds();
    let (alice, want) = (client_in(&fleet.dir, "alice"), Want { shielded: true, ..Want::default() });
    let mut keys = Vec::new();
    // A shielded key needs two keepers.
    fleet.admin("retire-link west north").succeeds();
    while unwrapped(&fleet).await == 0 {
        keys.extend(eventually(async || alice.new_keys("carol", want).await).await.keys);
    }
    fleet.admin("remove-standby west").fails(2, "the second copy of");
    until("it is covered again", async || fleet.report("west").await.status.machine.covered).await;

    fleet.admin("add-link west north --kbps 30").succeeds();
    fleet.admin("remove-standby west").succeeds();
    fleet.install(&fleet.dir.clone(), "west");
    for key in keys {
        collect(&fleet, "carol", &Key { id: key.id, bytes: key.bytes }).await;
    }
}

#[tokio::test]
async fn a_key_that_was_sent_but_not_read_keeps_its_only_machine() {
    let fleet = Fleet::start(&sites()).await;
    let (key, carol) = (issue(&fleet, "alice", "carol").await, fleet.app_at("carol", "west"));
    // With no further request on the connection, nothing shows that the reply was read.
    let mut connection = carol.endpoint.connect().await.unwrap();
    let request = Request::dec_keys("alice", &[key.id]);
    once_recovered(async || connection.send(&request).await?.keys()).await.unwrap();
    until("it is noted", async || fleet.report("west").await.status.uncollected_keys == 0).await;
    fleet.admin("replace west").fails(2, "the only copy");
}

#[tokio::test]
async fn a_key_that_was_read_under_a_token_keeps_its_last_machine() {
    let mut fleet = Fleet::start(&sites()).await;
    // The client's calls have tokens, and a retry under one would still get its key.
    collect(&fleet, "bob", &issue(&fleet, "alice", "bob").await).await;
    collect(&fleet, "carol", &issue(&fleet, "alice", "carol").await).await;
    // By then both nodes know that the keys were read.
    tokio::time::sleep(Duration::from_secs(2)).await;
    fleet.admin("replace west").fails(2, "the only copy");
    fleet.kill(&["west"]);
    fleet.admin("replace east").fails(2, "shares with \"west\"");
}

#[tokio::test]
async fn no_key_between_its_own_applications_is_issued_once_a_machine_has_been_checked() {
    let fleet = Fleet::start(&sites()).await;
    let (alice, dir) = (fleet.app_at("alice", "west"), fleet.dir.clone());
    let replace = std::thread::spawn(move || run_in(&dir, "admin replace west"));
    // The export comes after the checks, into a file whose name is yet to come.
    let is_checked = || {
        let mut names = std::fs::read_dir(&fleet.dir).unwrap().flatten().map(|entry| entry.file_name());
        names.any(|name| [".tmp", "trail-"].iter().any(|start| name.to_string_lossy().starts_with(start)))
    };
    while !is_checked() && !replace.is_finished() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert_ne!(alice.enc_keys_status("carol").await, Some(200));
    replace.join().unwrap().succeeds();
}

#[tokio::test]
async fn a_node_waits_for_one_that_another_operator_is_removing_and_both_then_serve() {
    let fleet = Fleet::start(&sites()).await;
    let (key, operator) = (issue(&fleet, "alice", "bob").await, fleet.operator());
    let east = operator.map.machine_named("east").unwrap();
    let leave =
        async || operator.call_machine(east, &Request::post(LEAVE_PATH, b"true".to_vec())).await.unwrap();
    leave().await;
    let Err(ClientError::Api(refusal)) = fleet.app_at("bob", "east").dec_keys("alice", &key).await else {
        panic!("it was not refused");
    };
    assert_eq!(refusal.reason, Some(Refusal::CatchingUp));
    for path in [READY_PATH, SERVING_PATH] {
        leave().await;
        assert!(operator.call_machine(east, &Request::get(path)).await.is_err(), "{path} gave 200");
    }
    let dir = fleet.dir.clone();
    let replace = std::thread::spawn(move || run_in(&dir, "admin replace west"));
    while !replace.is_finished() {
        leave().await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    replace.join().unwrap().fails(2, "one node at a time");
    // The other command was killed, so its order lapses.
    collect(&fleet, "bob", &key).await;
}

#[tokio::test]
async fn the_kept_trail_is_not_that_of_a_new_machine_which_starts_at_once() {
    let mut fleet = Fleet::start(&sites()).await;
    let key = issue(&fleet, "alice", "bob").await;
    let mut replace = Command::new(KEYBRAID);
    replace.args(["admin", "replace", "west", "--dir"]).arg(&fleet.dir);
    // The command then waits for this after it has named the bundle.
    fleet.processes[SIMULATOR].signal(Signal::STOP);
    let mut replace = replace.stdout(Stdio::piped()).spawn().unwrap();
    let mut said = String::new();
    for line in BufReader::new(replace.stdout.take().unwrap()).lines().map(Result::unwrap) {
        if line.starts_with("Bundle: ") {
            fleet.install(&fleet.dir.clone(), "west");
            fleet.report("west").await;
            fleet.processes[SIMULATOR].signal(Signal::CONT);
        }
        said += &(line + "\n");
    }
    replace.wait().unwrap();
    assert!(kept_trail(&said).contains(&key.id.to_string()));
}

#[tokio::test]
async fn the_trail_of_a_machine_with_a_partner_is_kept_for_its_events() {
    let fleet = Fleet::start(&SMALL.replace("apps = [\"alice", "standby = true, apps = [\"alice")).await;
    for machine in ["west.standby", "west"] {
        fleet.admin(&format!("hand-over west --to {machine}")).succeeds();
    }
    assert!(kept_trail(&fleet.admin("remove-standby west").succeeds().stdout).contains("hand-over"));
}

#[tokio::test]
async fn a_node_that_retired_in_silence_keeps_only_the_nodes_that_hold_its_keys() {
    let mut fleet = Fleet::start(&sites().replace("relay_only = true", "apps = ['erin']")).await;
    let (alice, bob) = (client_in(&fleet.dir, "alice"), client_in(&fleet.dir, "bob"));
    // Steady demand has `west` bind keys ahead of it.
    for _ in 0..20 {
        bob.collect_key("alice", alice.new_key("bob").await.unwrap().id).await.unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    alice.close().await;
    bob.close().await;
    until("all are finished", async || fleet.report("west").await.status.uncollected_keys == 0).await;
    for change in ["revoke alice", "revoke carol", "revoke erin", "retire-node west"] {
        fleet.admin(change).succeeds();
    }
    fleet.kill(&["south"]);
    for change in ["retire-node south", "replace east"] {
        fleet.admin(change).succeeds();
    }
}

#[tokio::test]
async fn a_node_that_has_lost_its_disk_does_not_retire_as_having_left_no_keys() {
    let mut fleet = Fleet::start(&sites()).await;
    let key = issue(&fleet, "alice", "bob").await;
    for change in ["move alice --node north", "revoke carol"] {
        fleet.admin(change).succeeds();
    }
    record_at_east(&mut fleet).await;
    fleet.kill(&["west", "east"]);
    fleet.install(&fleet.dir.clone(), "west");
    serve_without_recorder(&fleet).await;
    // A restart ends the alarm about its disk, as a minute would.
    fleet.kill(&["west"]);
    fleet.revive(&["west"]);
    until("it serves again", async || fleet.report("west").await.status.ready).await;
    fleet.admin("retire-node west").fails(1, "node \"east\"");
    fleet.kill(&["west"]);
    fleet.revive_and_wait(&["east"]).await;
    fleet.admin("sync").succeeds();
    fleet.admin("replace east").fails(2, "the only copy");
    collect(&fleet, "bob", &key).await;
}

#[tokio::test]
async fn a_node_that_has_lost_its_disk_does_not_retire_before_its_keepers_have_answered() {
    // As a witness, `north` might be the recorder, and `west` would then wait for it (W2020).
    let without_north = |dir: &std::path::Path| {
        let path = dir.join("nodes/west/node.toml");
        let mut settings = NodeSettings::parse(&std::fs::read_to_string(&path).unwrap()).unwrap();
        settings.witnesses.retain(|it| it != "north");
        std::fs::write(path, settings.to_text().unwrap()).unwrap();
    };
    let mut fleet = Fleet::start_after(&sites(), without_north).await;
    // A shielded key has a pad at both of its node's neighbours.
    let (alice, want) = (client_in(&fleet.dir, "alice"), Want { shielded: true, ..Want::default() });
    let key = alice.new_keys("carol", want).await.unwrap().keys.remove(0);
    for name in ["alice", "carol"] {
        fleet.admin(&format!("move {name} --node east")).succeeds();
    }
    fleet.kill(&["north"]);
    fleet.install(&fleet.dir.clone(), "west");
    until("it is active", async || fleet.report("west").await.status.machine.is_serving).await;
    fleet.admin("retire-node west").fails(2, "the only copy of up to 1 keys");
    fleet.revive(&["north"]);
    collect(&fleet, "carol", &Key { id: key.id, bytes: key.bytes }).await;
}

#[tokio::test]
async fn a_node_that_waits_for_its_recorder_does_not_retire() {
    let mut fleet = Fleet::start(&sites()).await;
    issue(&fleet, "alice", "carol").await;
    for name in ["alice", "carol"] {
        fleet.admin(&format!("move {name} --node north")).succeeds();
    }
    record_at_east(&mut fleet).await;
    fleet.kill(&["west", "east"]);
    fleet.install(&fleet.dir.clone(), "west");
    until("it waits", async || fleet.report("west").await.status.machine.awaited_recorder.is_some()).await;
    fleet.admin("retire-node west").fails(2, "cannot tell which keys it alone has");
}

#[tokio::test]
async fn a_node_that_has_lost_its_disk_does_not_retire_while_a_former_neighbour_keeps_a_pad() {
    let mut fleet = Fleet::start(&sites()).await;
    let (alice, want) = (client_in(&fleet.dir, "alice"), Want { shielded: true, ..Want::default() });
    let key = alice.new_keys("carol", want).await.unwrap().keys.remove(0);
    for change in ["move alice --node east", "move carol --node east"] {
        fleet.admin(change).succeeds();
    }
    for change in ["retire-link west north", "retire-link west south"] {
        fleet.admin(change).succeeds();
    }
    fleet.install(&fleet.dir.clone(), "west");
    until("it is active", async || fleet.report("west").await.status.machine.is_serving).await;
    fleet.admin("retire-node west").fails(2, "the only copy of up to 1 keys");
    for change in ["add-link west north --kbps 30", "add-link west south --kbps 30"] {
        fleet.admin(change).succeeds();
    }
    collect(&fleet, "carol", &Key { id: key.id, bytes: key.bytes }).await;
}

fn with_standby() -> String {
    sites().replace("apps = ['alice", "standby = true, apps = ['alice")
}

/// Takes a removal's steps up to the save, with `meanwhile` in place of the export. Returns why it is refused, if it is.
async fn refusal_of(
    fleet: &mut Fleet,
    remove: impl FnOnce(&mut Deployment),
    meanwhile: impl AsyncFnOnce(&mut Fleet),
) -> Option<String> {
    let mut deployment = Deployment::open(&fleet.dir).unwrap();
    let survey = fleet.operator().survey(false).await.unwrap();
    remove(&mut deployment);
    let staged = deployment.stage().unwrap();
    let departures = Departures::find(&deployment, Some(&staged), &survey).await.unwrap();
    departures.make_safe(&deployment, false).await.unwrap();
    let export = async {
        meanwhile(fleet).await;
        Ok(())
    };
    departures.while_still(&deployment, export).await.err().map(|cause| cause.to_string())
}

fn remove_standby(deployment: &mut Deployment) {
    deployment.remove_standby(deployment.node_id("west").unwrap()).unwrap();
}

fn replace(machine: &str) -> impl FnOnce(&mut Deployment) {
    |it| drop(it.replace_machine(it.machine_id(machine).unwrap(), None).unwrap())
}

#[tokio::test]
async fn a_machine_does_not_leave_if_its_partner_has_stopped_during_the_export() {
    let mut fleet = Fleet::start(&with_standby()).await;
    let refusal =
        refusal_of(&mut fleet, replace("west.standby"), async |fleet| fleet.kill(&["west"])).await.unwrap();
    assert!(refusal.contains("\"west.standby\" cannot leave yet"), "{refusal}");
}

#[tokio::test]
async fn a_last_machine_does_not_leave_if_it_has_restarted_during_the_export() {
    let mut fleet = Fleet::start(&sites()).await;
    let restart = async |fleet: &mut Fleet| {
        fleet.kill(&["east"]);
        fleet.revive_and_wait(&["east"]).await;
    };
    let refusal = refusal_of(&mut fleet, replace("east"), restart).await.unwrap();
    // The order may be due to be repeated while it is down.
    assert!(refusal.contains("has restarted") || refusal.contains("cannot leave yet"), "{refusal}");
}

/// Ends the order to stand alone, as a minute would. Returns a key that is not wrapped.
async fn issue_after_a_lapse(fleet: &Fleet) -> Key {
    let (operator, stand_down) = (fleet.operator(), Request::post(STAND_ALONE_PATH, b"false".to_vec()));
    let (alice, mut bits) = (fleet.app_at("alice", "west"), (264..1024).step_by(8).cycle());
    let tell_keepers = |signal| ["north", "south"].map(|keeper| fleet.processes[keeper].signal(signal));
    eventually(async || {
        operator.call_machine(operator.map.machine_named("west").unwrap(), &stand_down).await.unwrap();
        if fleet.report("west").await.status.machine.is_alone {
            return Err("it is still alone");
        }
        // No pad of a new size is ready, so each needs its keeper.
        tell_keepers(Signal::STOP);
        let reply = alice.send(&Request::enc_keys("carol", 1, bits.next().unwrap())).await;
        tell_keepers(Signal::CONT);
        let key = reply.and_then(|it| it.keys()).map_err(|_| "it is refused")?.keys.remove(0);
        if unwrapped(fleet).await > 0 { Ok(key) } else { Err("each key is wrapped") }
    })
    .await
}

/// Whether `carol` gets the key if `west` loses its disk, once it has made up for the loss of its standby.
async fn outlives_the_disk(fleet: &mut Fleet, key: &Key) -> bool {
    until("its keys are wrapped", async || unwrapped(fleet).await == 0).await;
    // Its reply waits for the recorder, which is told of things in order.
    issue(fleet, "alice", "carol").await;
    fleet.install(&fleet.dir.clone(), "west");
    let (carol, request) = (fleet.app_at("carol", "west"), Request::dec_keys("alice", &[key.id]));
    let answer = async || carol.send(&request).await.ok().filter(|it| it.status != 503).ok_or("no answer");
    let status = eventually(answer).await.status;
    assert!([200, 400].contains(&status.as_u16()), "the slave got {status}");
    status == 200
}

/// Nothing reads the command's output, so it stops at its first line, which follows the last check.
#[tokio::test]
async fn a_removal_that_is_suspended_after_its_last_check_loses_no_key() {
    let mut fleet = Fleet::start(&with_standby()).await;
    let (mut output, mut terminal) = UnixStream::pair().unwrap();
    output.set_nonblocking(true).unwrap();
    while output.write(b"\n").is_ok() {}
    output.set_nonblocking(false).unwrap();
    let mut remove = Command::new(KEYBRAID)
        .args(["admin", "remove-standby", "west", "--dir"])
        .arg(&fleet.dir)
        .stdout(OwnedFd::from(output))
        .spawn()
        .unwrap();
    let is_kept = |entry: std::fs::DirEntry| entry.file_name().to_string_lossy().starts_with("trail-");
    until("it has saved", async || std::fs::read_dir(&fleet.dir).unwrap().flatten().any(is_kept)).await;
    let key = issue_after_a_lapse(&fleet).await;
    std::io::copy(&mut terminal, &mut std::io::sink()).unwrap();
    remove.wait().unwrap();
    assert!(outlives_the_disk(&mut fleet, &key).await, "the key is gone");
}

#[tokio::test]
async fn a_site_with_no_voters_loses_no_key_that_it_issues_while_its_standby_is_removed() {
    let mut fleet = Fleet::start(&with_standby()).await;
    for machine in ["west", "west.standby"] {
        let path = fleet.dir.join("nodes").join(machine).join("node.toml");
        let mut settings = NodeSettings::parse(&std::fs::read_to_string(&path).unwrap()).unwrap();
        settings.witnesses.clear();
        std::fs::write(path, settings.to_text().unwrap()).unwrap();
    }
    fleet.admin("sync").succeeds();
    let has_none =
        async |machine| fleet.report(machine).await.status.voters.is_some_and(|it| it.in_force.is_empty());
    until("it has no voters", async || has_none("west").await && has_none("west.standby").await).await;

    assert_eq!(refusal_of(&mut fleet, remove_standby, async |_| {}).await, None);
    // No check follows.
    let key = issue(&fleet, "alice", "carol").await;
    fleet.admin("remove-standby west --force").succeeds();
    assert!(outlives_the_disk(&mut fleet, &key).await, "the key is gone");
}

#[tokio::test]
async fn a_key_that_a_standby_stored_during_the_export_is_wrapped_before_that_leaves() {
    let mut fleet = Fleet::start(&with_standby()).await;
    let lapse = async |fleet: &mut Fleet| _ = issue_after_a_lapse(fleet).await;
    assert_eq!(refusal_of(&mut fleet, remove_standby, lapse).await, None);
    assert_eq!(unwrapped(&fleet).await, 0);
}

#[tokio::test]
async fn a_slaves_node_is_not_retired_in_one_change_with_a_dead_masters_node() {
    let mut fleet =
        Fleet::start(&sites().replace("link = [", "link = [{ ends = ['north', 'south'], kbps = 30.0 },"))
            .await;
    let key = issue(&fleet, "alice", "bob").await;
    for name in ["alice", "carol", "bob"] {
        fleet.admin(&format!("move {name} --node north")).succeeds();
    }
    let (file, network) = (fleet.folder("edited.toml"), fleet.admin("export").succeeds().stdout);
    let kept = network.lines().filter(|line| !line.contains("\"west\"") && !line.contains("\"east\""));
    std::fs::write(&file, Vec::from_iter(kept).join("\n")).unwrap();
    fleet.kill(&["west"]);
    fleet.admin(&format!("apply --yes {}", file.display())).fails(2, "the only copy");
    collect(&fleet, "bob", &key).await;
}

#[tokio::test]
async fn a_standby_whose_change_lost_a_race_leaves_no_key_with_one_copy() {
    let mut fleet = Fleet::start(&sites()).await;
    let (copy, host, rest) = (fleet.copy(), fleet.new_host(), ["north", "south", "east"]);
    fleet.kill(&rest);
    fleet.admin(&format!("add-standby west --host {host}")).fails(1, "north");
    fleet.kill(&["west"]);
    fleet.revive(&rest);
    let has_spread = async || run_in(&copy, "admin drain north").stdout.contains("4 of 5");
    until("the rest have the other change", has_spread).await;
    fleet.revive(&["west"]);
    fleet.install(&fleet.dir.clone(), "west.standby");
    fleet.report("west").await;
    let key = issue_after_a_lapse(&fleet).await;
    run_in(&copy, "admin pull").succeeds();
    fleet.admin("pull").succeeds();
    assert!(outlives_the_disk(&mut fleet, &key).await, "the key is gone");
}

/// L936. Only the trail could show that `east` has lost a disk while a key of the silent node's was alive.
#[tokio::test]
async fn a_silent_node_is_not_retired_on_the_word_of_a_trail_that_is_shorter_than_a_keys_life() {
    let mut fleet = Fleet::start(&sites()).await;
    finish(&fleet.app_at("bob", "east"), &issue(&fleet, "alice", "bob").await).await;
    fleet.processes.remove("east").unwrap().end(Signal::TERM).await;
    let (folder, keep) = (fleet.folder("east"), Retention { megabytes: 1, ..Retention::default() });
    let key = std::fs::read(folder.join("storage.key")).unwrap();
    let (store, _) = Store::open(&folder.join("data"), key.trim_ascii(), keep).unwrap();
    while store.audit().export(&Default::default()).unwrap().blocks[0].first == 0 {
        let noise = |_| String::from_iter((0..1000).map(|_| rand::random_range('!'..='~')));
        store.audit().record((0..200).map(noise).map(|by| Event::new("refused", by))).unwrap();
    }
    drop(store);
    fleet.revive(&["east"]);
    fleet.settle().await;
    fleet.processes.remove("west").unwrap().end(Signal::TERM).await;
    fleet.admin("evacuate west --to north --stopped");
    fleet.admin("retire-node west").fails(2, "the trail of \"east\" goes back less than 3600 s");
}

/// L2856. The recorder's disk may be a copy from before a key, too recent for its witnesses to notice.
#[tokio::test]
async fn nor_on_that_of_a_recorder_that_has_restarted() {
    let mut fleet = Fleet::start(&sites()).await;
    finish(&fleet.app_at("bob", "east"), &issue(&fleet, "alice", "bob").await).await;
    let others = ["north", "south", "east"];
    fleet.kill(&["west"]);
    fleet.kill(&others);
    fleet.revive(&others);
    let answer =
        async || fleet.operator().statuses().await.iter().filter(|(_, report)| report.is_ok()).count();
    until("they answer", async || answer().await == others.len()).await;
    until("its applications have left", async || {
        fleet.admin("evacuate west --to north --stopped").code == Some(0)
    })
    .await;
    until("it names the recorder", async || {
        let refusal = fleet.admin("retire-node west");
        assert_eq!(refusal.code, Some(2), "{refusal:?}");
        refusal.stderr.contains("is silent or has restarted")
    })
    .await;
}
