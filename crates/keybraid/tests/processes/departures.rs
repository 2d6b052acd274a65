//! A machine leaves only once nothing depends on it, and then serves no more.

use std::path::PathBuf;

use keybraid_client::Want;
use keybraid_config::NetworkMap;
use keybraid_config::admin_api::{HOLDINGS_PATH, Holdings};
use keybraid_core::Role;
use keybraid_etsi::Request;
use keybraid_model::Network;
use rustix::process::Signal;

use crate::harness::*;

/// `alice` and `carol` are at `west`, and `bob` at `east`.
fn diamond(has_standby: bool) -> String {
    let with_carol =
        SMALL.replace("apps = [\"alice\"]", &format!("standby = {has_standby}, apps = ['alice', 'carol']"));
    with_carol.replace("link = [", "link = [{ ends = ['north', 'south'], kbps = 30.0 },")
}

async fn is_shut_out(app: &App) {
    assert_ne!(app.enc_keys_status("carol").await, Some(200));
}

/// Collects one of alice's keys with no token, so that it is not kept for a retry.
async fn finish(slave: &App, key: keybraid_client::Key) {
    let key = keybraid_etsi::Key { id: key.id, bytes: key.bytes };
    assert_eq!(slave.dec_keys("alice", &key).await.unwrap().keys, [key]);
}

/// A change may be refused until word of the reading has come, and for nothing else.
async fn once_it_is_finished(change: impl Fn() -> Outcome) -> Outcome {
    let attempt = async || match change() {
        refused if refused.code == Some(2) && refused.stderr.contains("the only copy") => Err(refused),
        outcome => Ok(outcome),
    };
    eventually(attempt).await.succeeds()
}

/// Issues a key that no other node can give out, and returns the check that it can still be collected.
async fn leave_a_key(fleet: &Fleet) -> impl AsyncFnOnce(&Fleet) + use<> {
    leave_a_key_for("carol", fleet).await
}

async fn leave_a_key_for(name: &'static str, fleet: &Fleet) -> impl AsyncFnOnce(&Fleet) + use<> {
    let key = client_in(&fleet.dir, "alice").new_key(name).await.unwrap();
    async move |fleet: &Fleet| {
        let slave = client_in(&fleet.dir, name);
        assert_eq!(slave.collect_key("alice", key.id).await.unwrap().bytes, key.bytes);
        slave.close().await;
        assert!(client_in(&fleet.dir, "alice").new_key(name).await.unwrap().id > key.id);
    }
}

#[tokio::test]
async fn the_partner_of_a_running_machine_holds_the_site_before_that_is_replaced() {
    let mut fleet = Fleet::start(&diamond(true)).await;
    // One at a new address, and one whose change is made first and sent later.
    let at_new_host = format!("replace west --host {}", fleet.new_host());
    for (old, partner, words) in
        [("west", "west.standby", &*at_new_host), ("west.standby", "west", "--offline replace west.standby")]
    {
        fleet.admin(&format!("hand-over west --to {old}")).succeeds();
        let (at_old, collect) = (fleet.app_at("alice", old), leave_a_key(&fleet).await);
        fleet.admin(words).succeeds();
        fleet.admin("sync").fails(1, old);

        let status = fleet.report(partner).await.status.machine;
        assert!(status.role == Role::Active && status.is_alone, "{status:?}");
        is_shut_out(&at_old).await;
        collect(&fleet).await;
        fleet.install(&fleet.dir.clone(), old);
        fleet.settle().await;
    }
}

#[tokio::test]
async fn a_nodes_only_machine_is_replaced_once_it_has_no_only_copy_and_is_told() {
    let fleet = Fleet::start(&diamond(false)).await;
    let (at_old, key) =
        (fleet.app_at("alice", "west"), client_in(&fleet.dir, "alice").new_key("carol").await.unwrap());
    fleet.admin("replace west").fails(2, "the only copy");
    finish(&fleet.app_at("carol", "west"), key).await;
    once_it_is_finished(|| fleet.admin("replace west")).await;
    is_shut_out(&at_old).await;
}

#[tokio::test]
async fn without_the_vote_no_machine_of_a_site_leaves_and_none_is_stopped() {
    let mut fleet =
        Fleet::start(&diamond(true).replace("apps = [\"bob", "standby = true, apps = [\"bob")).await;
    let (file, edition) = (fleet.folder("edited.toml"), fleet.report("west").await.revision.edition);
    let mut network = Network::parse(&fleet.admin("export").succeeds().stdout, "export.toml").unwrap();
    network.nodes.iter_mut().for_each(|node| (node.standby, node.standby_host) = (false, None));
    std::fs::write(&file, network.to_toml()).unwrap();
    fleet.admin("hand-over west --to west").succeeds();

    fleet.kill(&["east"]);
    fleet.admin(&format!("apply --yes {}", file.display())).fails(2, "\"east\" must run");
    fleet.kill(&["north", "south"]);
    fleet.admin("remove-standby west").fails(2, "voters");

    let (first, second) = (fleet.report("west").await, fleet.report("west.standby").await);
    assert_eq!((first.status.machine.role, second.status.machine.role), (Role::Active, Role::Standby));
    assert_eq!(first.revision.edition, edition);
    leave_a_key(&fleet).await(&fleet).await;
}

/// Runs a command that drops `west.standby`, while alice calls both machines until that one has stopped.
/// The IDs must rise, and the machine that stays must have every key.
async fn drop_the_standby_during_calls(
    fleet: &mut Fleet,
    at_standby: App,
    dir: PathBuf,
    words: &'static str,
) {
    let alices = [at_standby, fleet.app_at("alice", "west")];
    let (carol, mut last) = (fleet.app_at("carol", "west"), None);
    let mut check = async |key: &keybraid_etsi::Key| {
        assert!(last.replace(key.id) < Some(key.id), "an ID went back");
        carol.collect("alice", key).await;
    };
    for alice in &alices {
        check(&once_recovered(async || alice.enc_keys("carol").await).await.unwrap().keys[0]).await;
    }
    let change = std::thread::spawn(move || run_in(&dir, words));
    until("it has stopped", async || {
        for alice in &alices {
            if let Ok(issued) = alice.enc_keys("carol").await {
                check(&issued.keys[0]).await;
            }
        }
        change.is_finished() && fleet.processes.get_mut("west.standby").unwrap().has_ended()
    })
    .await;
    change.join().unwrap().succeeds();
    check(&once_recovered(async || alices[1].enc_keys("carol").await).await.unwrap().keys[0]).await;
}

#[tokio::test]
async fn an_active_standby_that_is_edited_out_of_the_map_hands_over_and_is_revoked() {
    let mut fleet = Fleet::start(&diamond(true)).await;
    fleet.admin("hand-over west --to west.standby").succeeds();
    let (collect, mut map) = (leave_a_key_for("bob", &fleet).await, fleet.operator().map);
    let (at_standby, dir) = (fleet.app_at("alice", "west.standby"), fleet.dir.clone());
    map.nodes[0].standby = None;
    std::fs::write(fleet.dir.join("map.json"), map.to_text()).unwrap();
    drop_the_standby_during_calls(&mut fleet, at_standby, dir, "admin sync").await;

    assert_eq!(fleet.operator().map.revoked_certs.len(), 1);
    collect(&fleet).await;
}

#[tokio::test]
async fn a_standby_whose_change_loses_a_race_is_stopped_and_revoked() {
    let mut fleet = Fleet::start(&diamond(false)).await;
    let (copy, host, rest) = (fleet.copy(), fleet.new_host(), ["north", "south", "east"]);
    fleet.kill(&rest);
    fleet.admin(&format!("add-standby west --host {host}")).fails(1, "north");
    fleet.kill(&["west"]);
    fleet.revive(&rest);
    until("the rest have the other change", async || {
        run_in(&copy, "admin drain north").stdout.contains("4 of 5")
    })
    .await;
    fleet.revive(&["west"]);
    fleet.install(&fleet.dir.clone(), "west.standby");
    until("it is in step", async || fleet.report("west.standby").await.status.machine.role == Role::Standby)
        .await;
    let (collect, at_standby) = (leave_a_key(&fleet).await, fleet.app_at("alice", "west.standby"));

    drop_the_standby_during_calls(&mut fleet, at_standby, copy, "admin pull").await;
    fleet.admin("pull").succeeds();
    let NetworkMap { nodes, revoked_certs, .. } = fleet.operator().map;
    assert!(nodes[0].standby.is_none() && revoked_certs.len() == 1);
    collect(&fleet).await;
}

#[tokio::test]
async fn a_standby_is_not_removed_before_a_new_first_machine_has_the_whole_trail() {
    let mut fleet = Fleet::start(&diamond(true)).await;
    let (alice, carol) = (client_in(&fleet.dir, "alice"), client_in(&fleet.dir, "carol"));
    let mut last = Vec::new();
    for _ in 0..60 {
        last = Vec::from_iter(
            alice
                .new_keys("carol", Want { count: 128, ..Want::default() })
                .await
                .unwrap()
                .keys
                .iter()
                .map(|key| key.id),
        );
        carol.collect_keys("alice", &last).await.unwrap();
    }
    // Keys that are kept for a retry would hold the standby back too.
    fleet.admin("revoke carol").succeeds();
    let query = ["audit", "query", "--dir", fleet.dir.to_str().unwrap(), "--id", &last[0].to_string()]
        .map(String::from);
    fleet.admin("hand-over west --to west.standby").succeeds();
    fleet.kill(&["west"]);
    fleet.admin("replace west").succeeds();
    fleet.install(&fleet.dir.clone(), "west");
    until("it is in step", async || fleet.report("west").await.status.machine.role == Role::Standby).await;

    fleet.admin("remove-standby west").succeeds();
    assert!(keybraid(&query).succeeds().stdout.contains("issued"));
}

#[tokio::test]
async fn a_running_node_is_retired_only_after_its_applications_and_keys_have_left() {
    let fleet = Fleet::start(&diamond(false).replace("relay_only = true", "relay_only = false")).await;
    let (at_old, file) = (fleet.app_at("alice", "west"), fleet.folder("edited.toml"));
    let key = client_in(&fleet.dir, "alice").new_key("carol").await.unwrap();
    let mut network = Network::parse(&fleet.admin("export").succeeds().stdout, "export.toml").unwrap();
    network.nodes[1].apps = std::mem::take(&mut network.nodes[0].apps);
    let moved = network.to_toml();
    let retired = Vec::from_iter(moved.lines().filter(|line| !line.contains("\"west\""))).join("\n");
    let apply = |text: &str| {
        std::fs::write(&file, text).unwrap();
        fleet.admin(&format!("apply --yes {}", file.display()))
    };
    apply(&retired).fails(2, "has yet to finish moving");
    apply(&moved).succeeds();
    apply(&retired).fails(2, "the only copy");
    finish(&fleet.app_at("carol", "north"), key.clone()).await;

    let said = once_it_is_finished(|| apply(&retired)).await.stdout;
    is_shut_out(&at_old).await;
    let trail = said.lines().find_map(|line| line.strip_prefix("Audit trail: ")).unwrap();
    let found = keybraid(&["audit", "query", "--export", trail, "--id", &key.id.to_string()]);
    assert!(found.stdout.contains("issued"), "{found:?}");
}

#[tokio::test]
async fn the_two_nodes_that_hold_a_key_are_not_both_retired() {
    let fleet = Fleet::start(&diamond(false).replace("relay_only = true", "relay_only = false")).await;
    let key = client_in(&fleet.dir, "alice").new_key("bob").await.unwrap();
    for change in ["move alice --node north", "move carol --node north", "move bob --node south"] {
        fleet.admin(change).succeeds();
    }
    let (file, network) = (fleet.folder("edited.toml"), fleet.admin("export").succeeds().stdout);
    let kept = network.lines().filter(|line| !line.contains("\"west\"") && !line.contains("\"east\""));
    std::fs::write(&file, Vec::from_iter(kept).join("\n")).unwrap();
    fleet.admin(&format!("apply --yes {}", file.display())).fails(2, "one node at a time");
    fleet.admin("retire-node east").fails(2, "the second copy");
    fleet.admin("retire-node east --force").succeeds();
    fleet.admin("retire-node west").fails(2, "the only copy");
    assert_eq!(client_in(&fleet.dir, "bob").collect_key("alice", key.id).await.unwrap().bytes, key.bytes);
}

#[tokio::test]
async fn a_replaced_machine_that_comes_back_is_told_by_the_next_sync() {
    let mut fleet = Fleet::start(&diamond(false)).await;
    let at_old = fleet.app_at("alice", "west");
    fleet.processes["west"].signal(Signal::STOP);
    fleet.admin("replace west").succeeds();
    fleet.kill(&["north", "south", "east"]);
    fleet.processes["west"].signal(Signal::CONT);
    fleet.admin("sync").fails(1, "its certificate is revoked");
    is_shut_out(&at_old).await;
}

#[tokio::test]
async fn neither_node_of_a_key_leaves_while_the_other_awaits_its_new_machine() {
    for (first, second) in [("west", "east"), ("east", "west")] {
        let mut fleet = Fleet::start(&diamond(false)).await;
        let key = client_in(&fleet.dir, "alice").new_key("bob").await.unwrap();
        fleet.admin(&format!("replace {first}")).succeeds();
        fleet.admin(&format!("replace {second}")).fails(2, &format!("shares with {first:?}"));
        fleet.install(&fleet.dir.clone(), first);
        let collected = client_in(&fleet.dir, "bob").collect_key("alice", key.id).await.unwrap();
        assert_eq!(collected.bytes, key.bytes);
    }
}

#[tokio::test]
async fn a_site_that_answers_but_has_no_active_machine_is_not_retired() {
    let mut fleet = Fleet::start(&diamond(true).replace("relay_only = true", "relay_only = false")).await;
    let collect = leave_a_key(&fleet).await;
    for change in ["move alice --node north", "move carol --node north"] {
        fleet.admin(change).succeeds();
    }
    fleet.kill(&["west", "west.standby"]);
    fleet.revive(&["west"]);
    let (operator, west) = (fleet.operator(), keybraid_core::MachineId::first(keybraid_core::NodeId(0)));
    until("it waits", async || {
        operator.machine_status(west).await.is_ok_and(|it| it.status.machine.role == Role::Waiting)
    })
    .await;
    fleet.admin("retire-node west").fails(2, "no active machine");
    fleet.revive(&["west.standby"]);
    fleet.settle().await;
    collect(&fleet).await;
}

#[tokio::test]
async fn the_kept_trail_has_the_keys_that_a_machine_issued_while_it_was_being_replaced() {
    replace_west_while_it_issues(&Fleet::start(&diamond(false)).await).await;
}

#[tokio::test]
#[ignore = "needs strace"]
async fn the_kept_trail_has_the_last_keys_of_a_machine_with_a_slow_disk() {
    let fleet = Fleet::start(&diamond(false)).await;
    let (west, log) = (fleet.processes["west"].id().to_string(), fleet.folder("strace.log"));
    let delay = "inject=fdatasync:delay_enter=60ms";
    let _slow = Daemon::start(&["strace", "-f", "-e", "trace=fdatasync", "-e", delay, "-p", &west], &log);
    until("syncs are slow", async || std::fs::read_to_string(&log).unwrap().contains("DELAYED")).await;
    replace_west_while_it_issues(&fleet).await;
}

async fn replace_west_while_it_issues(fleet: &Fleet) {
    let (alice, dir) = (fleet.app_at("alice", "west"), fleet.dir.clone());
    // The first key has no stock to come from, so a slow disk may be too late with it.
    let mut issued = vec![once_recovered(async || alice.enc_keys("bob").await).await.unwrap().keys[0].id];
    let replace = std::thread::spawn(move || run_in(&dir, "admin replace west"));
    while !replace.is_finished() {
        issued.extend(alice.enc_keys("bob").await.map(|reply| reply.keys[0].id));
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
    let said = replace.join().unwrap().succeeds().stdout;
    let trail = said.lines().find_map(|line| line.strip_prefix("Audit trail: ")).unwrap();
    let trail = std::fs::read_to_string(trail).unwrap();
    issued.retain(|id| !trail.contains(&id.to_string()));
    assert!(issued.is_empty(), "not in the trail: {issued:?}");
}

#[tokio::test]
async fn only_keys_that_a_retired_node_had_issued_keep_their_slaves_node() {
    for is_collected in [true, false] {
        let fleet = Fleet::start(&diamond(false).replace("relay_only = true", "relay_only = false")).await;
        let (alice, bob) = (client_in(&fleet.dir, "alice"), fleet.app_at("bob", "east"));
        // Steady demand has `west` bind keys ahead of it.
        for _ in 0..20 {
            finish(&bob, alice.new_key("bob").await.unwrap()).await;
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        let key = alice.new_key("bob").await.unwrap();
        alice.close().await;
        if is_collected {
            finish(&bob, key).await;
            until("it is finished", async || fleet.report("west").await.status.uncollected_keys == 0).await;
        }
        for change in ["move alice --node north", "move carol --node north"] {
            fleet.admin(change).succeeds();
        }
        if !is_collected {
            fleet.admin("retire-node west").fails(2, "the second copy");
        }
        fleet.admin(if is_collected { "retire-node west" } else { "retire-node west --force" }).succeeds();
        match is_collected {
            true => drop(fleet.admin("replace east").succeeds()),
            false => fleet.admin("replace east").fails(2, "the only copy"),
        }
    }
}

/// A new run would give that key a whole lifetime again.
#[tokio::test]
async fn a_removal_that_is_refused_for_a_waiting_key_does_not_hand_back() {
    let fleet = Fleet::start(&diamond(true)).await;
    // A shielded key cannot be wrapped with one neighbour.
    fleet.admin("retire-link west north").succeeds();
    fleet.admin("hand-over west --to west.standby").succeeds();
    let (operator, request) = (fleet.operator(), Request::get(HOLDINGS_PATH));
    let has_unwrapped_key = async || {
        let held = operator.call_machine(operator.map.machine_named("west.standby").unwrap(), &request).await;
        held.unwrap().json::<Holdings>().unwrap().stocks.iter().flatten().any(|it| it.unwrapped > 0)
    };
    let want = keybraid_client::Want { shielded: true, ..Default::default() };
    eventually(async || client_in(&fleet.dir, "alice").new_keys("carol", want).await).await;
    assert!(has_unwrapped_key().await);
    fleet.admin("remove-standby west").fails(1, "keeps its new roles");
    assert_eq!(fleet.report("west").await.status.machine.role, Role::Active);
}
