//! A removal that has not reached the nodes waits for its checks, whoever finds it, and no revocation waits for it.

use std::path::Path;

use keybraid_config::Editions;
use keybraid_config::admin_api::{CONFIGURATION_PATH, Update};
use keybraid_core::Role;
use keybraid_etsi::{Key, Request};
use keybraid_model::Network;

use crate::certificates::access::{expiring, is_alice};
use crate::certificates::bank::Bank;
use crate::harness::*;

/// `alice`, `carol` and `erin` are at `west`, and `bob` and `dave` at `east`.
fn sites(has_standby: bool) -> String {
    SMALL
        .replace("apps = [\"alice\"]", &format!("standby = {has_standby}, apps = ['alice', 'carol', 'erin']"))
        .replace("apps = [\"bob\"]", "apps = ['bob', 'dave']")
        .replace("link = [", "link = [{ ends = ['north', 'south'], kbps = 30.0 },")
}

/// A key that only `west` has, with the slave that is to collect it there.
struct OnlyCopy(App, Key);

impl OnlyCopy {
    async fn leave(fleet: &Fleet) -> Self {
        let key = client_in(&fleet.dir, "alice").new_key("carol").await.unwrap();
        Self(fleet.app_at("carol", "west"), Key { id: key.id, bytes: key.bytes })
    }

    async fn collect(self) {
        let Self(carol, key) = self;
        carol.collect("alice", &key).await;
    }
}

async fn is_let_in(app: &App) -> bool {
    app.send(&Request::status("alice")).await.is_ok_and(|reply| reply.status != 401)
}

/// Returns what it printed, once nothing is held back any more.
async fn sync_once_west_may_leave(fleet: &Fleet) -> String {
    let sync = async || Some(fleet.admin("sync")).filter(|it| !it.stderr.contains("cannot leave yet"));
    eventually(async || sync().await.ok_or("it is held back")).await.stdout
}

/// As if the copy's command had asked the nodes before the last change, and sent its own after it.
async fn send_too_late(fleet: &Fleet, copy: &Path, to: &str) -> anyhow::Result<()> {
    let (lost, operator) =
        (Editions::read(&copy.join("edition")).unwrap().in_force.unwrap(), fleet.operator());
    let request =
        Request::post(CONFIGURATION_PATH, serde_json::to_vec(&Update::shared(vec![lost], [])).unwrap());
    operator.call_machine(operator.map.machine_named(to).unwrap(), &request).await?;
    Ok(())
}

fn edit_map(dir: &Path, edit: impl FnOnce(&mut keybraid_config::NetworkMap)) {
    let mut map = keybraid_cluster::Operator::open(dir).unwrap().map;
    edit(&mut map);
    std::fs::remove_file(dir.join("map.json")).unwrap();
    std::fs::write(dir.join("map.json"), map.to_text()).unwrap();
}

#[tokio::test]
async fn pull_holds_back_an_unsent_removal_that_lost_a_race_and_keeps_its_bundle_whole() {
    for is_south_silent in [false, true] {
        let mut fleet = Fleet::start(&sites(false)).await;
        let (copy, key) = (fleet.copy(), OnlyCopy::leave(&fleet).await);
        fleet.admin("--offline replace west").succeeds();
        run_in(&copy, "admin cap bob 9000").succeeds();
        fleet.kill(if is_south_silent { &["south"] } else { &[] });
        fleet.admin("pull").fails(1, "the only copy");
        fleet.revive_and_wait(&["south"]).await;
        key.collect().await;

        assert!(sync_once_west_may_leave(&fleet).await.contains("Audit trail: "));
        fleet.install(&fleet.dir.clone(), "west");
        client_in(&fleet.dir, "alice").new_key("bob").await.unwrap();
    }
}

#[tokio::test]
async fn pull_does_not_stop_a_standby_that_serves_alone() {
    let mut fleet = Fleet::start(&sites(true)).await;
    let (copy, standby) = (fleet.copy(), fleet.app_at("alice", "west.standby"));
    fleet.admin("--offline remove-standby west").succeeds();
    run_in(&copy, "admin cap bob 9000").succeeds();
    fleet.kill(&["west"]);
    let operator = keybraid_cluster::Operator::open(&copy).unwrap();
    let machine = operator.map.machine_named("west.standby").unwrap();
    let is_active =
        async || operator.machine_status(machine).await.unwrap().status.machine.role == Role::Active;
    until("it has taken over", is_active).await;
    fleet.admin("pull").fails(1, "\"west\" must run");
    once_recovered(async || standby.enc_keys("bob").await).await.unwrap();
}

#[tokio::test]
async fn an_unsent_removal_is_checked_when_no_other_machine_answers() {
    let mut fleet = Fleet::start(&sites(false)).await;
    let key = OnlyCopy::leave(&fleet).await;
    fleet.admin("--offline replace west").succeeds();
    fleet.kill(&["north", "south", "east"]);
    fleet.admin("sync").fails(2, "the only copy");
    fleet.revive(&["north", "south", "east"]);
    key.collect().await;
}

#[tokio::test]
async fn revocations_go_ahead_of_a_removal_that_is_held_back() {
    let mut fleet = Fleet::start(&sites(false)).await;
    let (copy, key) = (fleet.copy(), OnlyCopy::leave(&fleet).await);
    let [bob, dave, erin] =
        [("bob", "east"), ("dave", "east"), ("erin", "west")].map(|(name, at)| fleet.app_at(name, at));
    fleet.admin("--offline replace west").succeeds();
    fleet.admin("cap bob 9000").fails(2, "the only copy");
    let revoked = fleet.admin("revoke bob");
    assert!(revoked.stdout.contains("in force on 5 processes"), "{revoked:?}");
    revoked.fails(1, "the only copy");
    assert!(!is_let_in(&bob).await && is_let_in(&dave).await && is_let_in(&erin).await);
    // One at the machine that leaves, by its certificate, and one that was saved behind the removal.
    let cert = fleet.operator().layout.application("erin").cert;
    fleet.admin(&format!("revoke-cert {}", cert.display())).fails(1, "the only copy");
    assert!(!is_let_in(&erin).await);
    fleet.admin("--offline revoke dave").succeeds();
    fleet.admin("sync").fails(1, "the only copy");
    assert!(!is_let_in(&dave).await);

    // Another operator takes them in, although a node is down.
    fleet.kill(&["south"]);
    run_in(&copy, "admin pull").fails(1, "node \"south\"");
    fleet.revive_and_wait(&["south"]).await;
    fleet.admin("pull").fails(1, "the only copy");
    key.collect().await;
    sync_once_west_may_leave(&fleet).await;
    fleet.install(&fleet.dir.clone(), "west");
    for node in ["west", "north", "south", "east"] {
        assert_eq!(fleet.report(node).await.revision.editions.len(), 1, "{node} is still in conflict");
    }
    assert!(!is_let_in(&bob).await && !is_let_in(&dave).await && !is_let_in(&erin).await);
}

#[tokio::test]
async fn a_revocation_goes_ahead_of_a_removal_by_hand_and_outlasts_its_undoing() {
    let mut fleet = Fleet::start(&sites(true)).await;
    let (bob, standby) = (fleet.app_at("bob", "east"), fleet.app_at("alice", "west.standby"));
    let signed = fleet.operator().map;
    fleet.kill(&["west"]);
    edit_map(&fleet.dir, |map| map.nodes[0].standby = None);
    fleet.admin("revoke bob").fails(1, "\"west\" must run");
    assert!(!is_let_in(&bob).await);
    once_recovered(async || standby.enc_keys("dave").await).await.unwrap();

    edit_map(&fleet.dir, |map| *map = signed);
    fleet.revive_and_wait(&["west"]).await;
    fleet.admin("sync").succeeds();
    fleet.settle().await;
    assert!(fleet.operator().applications().unwrap().unwrap().iter().all(|app| app.name != "bob"));
}

#[tokio::test]
async fn a_machine_that_refuses_an_expired_operator_is_not_taken_for_dead() {
    let fleet = Fleet::start(&sites(false)).await;
    let (key, layout) = (OnlyCopy::leave(&fleet).await, fleet.operator().layout);
    let expired =
        expiring(&layout.authority().read().unwrap(), ["keybraid-operator", "operator"], false, -60);
    std::fs::write(layout.operator().cert, expired.cert).unwrap();
    std::fs::write(layout.operator().key, &*expired.key).unwrap();
    fleet.admin("replace west").fails(2, "it is not dead");
    fleet.admin("--offline replace west").succeeds();
    fleet.admin("renew --operator").fails(1, "the only copy");
    key.collect().await;
    assert!(sync_once_west_may_leave(&fleet).await.contains("Audit trail: "));
}

#[tokio::test]
async fn pull_keeps_a_lost_removal_of_a_standby_that_no_node_has_in_force() {
    let mut fleet = Fleet::start(&sites(true)).await;
    let copy = fleet.copy();
    fleet.kill(&["west.standby"]);
    until("it serves alone", async || fleet.report("west").await.status.machine.is_alone).await;
    run_in(&copy, "admin --offline remove-standby west").succeeds();
    fleet.admin("cap bob 9000").fails(1, "west.standby");
    send_too_late(&fleet, &copy, "east").await.unwrap_err();
    fleet.admin("pull").fails(2, "west.standby");
    fleet.admin("pull --force").succeeds();
    assert!(fleet.operator().map.nodes[0].standby.is_none());
}

#[tokio::test]
async fn a_replaced_machine_stays_out_although_the_winner_of_a_race_renewed_it() {
    let mut fleet = Fleet::start(&sites(false)).await;
    let (copy, key) = (fleet.copy(), OnlyCopy::leave(&fleet).await);
    let at_old = fleet.app_at("alice", "west");
    run_in(&copy, "admin --offline replace west").succeeds();
    fleet.admin("renew --node west").succeeds();
    send_too_late(&fleet, &copy, "east").await.unwrap_err();
    fleet.admin("pull").fails(1, "the only copy");
    key.collect().await;
    assert!(sync_once_west_may_leave(&fleet).await.contains("Audit trail: "));
    assert_ne!(at_old.enc_keys_status("carol").await, Some(200));

    run_in(&copy, "admin pull").fails(1, "node \"west\"");
    fleet.install(&copy, "west");
    client_in(&copy, "alice").new_key("bob").await.unwrap();
}

#[tokio::test]
async fn nothing_but_a_revocation_gets_past_a_removal_that_is_held_back() {
    let fleet = Fleet::start(&sites(false)).await;
    let (key, file) = (OnlyCopy::leave(&fleet).await, fleet.folder("edited.toml"));
    let mut network = Network::parse(&fleet.admin("export").succeeds().stdout, "export.toml").unwrap();
    network
        .links
        .retain(|link| link.ends.iter().all(|end| end.0 != 3) || link.ends.iter().any(|end| end.0 == 1));
    std::fs::write(&file, network.to_toml()).unwrap();
    fleet.admin("--offline replace west").succeeds();
    for change in [&format!("apply --yes {}", file.display()), "--force cap bob 9000"] {
        fleet.admin(change).fails(2, "the only copy");
    }
    fleet.admin("pull --force").fails(1, "the only copy");
    assert_eq!(fleet.report("east").await.status.links.len(), 2);
    fleet.admin("retire-link south east").fails(1, "the only copy");
    until("that link has gone", async || fleet.report("east").await.status.links.len() == 1).await;
    key.collect().await;
}

#[tokio::test]
async fn whoever_signs_a_revocation_that_went_ahead_ends_the_key_that_was_in_use() {
    let (fleet, bank) = (Fleet::start(&sites(false)).await, Bank::new());
    let leaked = bank.caller("leaked", "issuing", "/CN=alice", "");
    bank.run(&fleet.dir, "admin trust-ca @chain.pem").succeeds();
    let copy = fleet.copy();
    client_in(&fleet.dir, "erin").new_key("carol").await.unwrap();
    assert!(is_alice(&fleet.dir, leaked).await);
    fleet.admin("--offline replace west").succeeds();
    fleet.admin("revoke alice").fails(1, "the only copy");
    for change in ["pull", "enrol alice --node west"] {
        run_in(&copy, &format!("admin {change}")).succeeds();
    }
    bank.run(&copy, "admin install-cert @leaked.pem --yes --force").fails(2, "when it was revoked");
}

#[test]
fn a_backup_with_an_unsigned_retirement_can_be_restored() {
    let (net, scratch) = (Deployed::bundle(), Scratch::new());
    let (file, restored) = (scratch.path().join("net.tar"), scratch.path().join("net"));
    edit_map(&net.dir, |map| map.nodes[1].retired = true);
    run_in(&net.dir, &format!("admin backup {}", file.display())).succeeds();
    run_in(&restored, &format!("admin restore {}", file.display())).succeeds();
    assert!(keybraid_cluster::Operator::open(&restored).unwrap().map.nodes[1].retired);
}

#[tokio::test]
async fn a_dry_run_is_refused_where_apply_would_be() {
    let fleet = Fleet::start(&sites(false).replace("relay_only = true", "relay_only = false")).await;
    let mut network = Network::parse(&fleet.admin("export").succeeds().stdout, "export.toml").unwrap();
    network.nodes[1].apps = std::mem::take(&mut network.nodes[0].apps);
    let (moved, file) = (network.to_toml(), fleet.folder("edited.toml"));
    std::fs::write(&file, Vec::from_iter(moved.lines().filter(|it| !it.contains("\"west\""))).join("\n"))
        .unwrap();
    fleet.admin(&format!("apply --dry-run {}", file.display())).fails(2, "has yet to finish moving");
}

#[tokio::test]
async fn a_node_at_which_pull_keeps_an_application_is_not_relay_only() {
    let mut fleet = Fleet::start(&sites(false).replace("relay_only = true", "relay_only = false")).await;
    let (copy, file, rest) = (fleet.copy(), fleet.folder("edited.toml"), ["west", "south", "east"]);
    let mut network = Network::parse(&fleet.admin("export").succeeds().stdout, "export.toml").unwrap();
    network.nodes[1].relay_only = true;
    std::fs::write(&file, network.to_toml()).unwrap();
    fleet.kill(&rest);
    fleet.admin("enrol frank --node north").fails(1, "not updated");
    fleet.kill(&["north"]);
    fleet.revive_and_wait(&rest).await;
    run_in(&copy, &format!("admin apply --yes {}", file.display())).fails(1, "not updated");
    fleet.revive_and_wait(&["north"]).await;

    fleet.admin("pull").succeeds();
    let north = &Network::parse(&fleet.admin("export").succeeds().stdout, "export.toml").unwrap().nodes[1];
    assert!(!north.relay_only && north.apps.len() == 1);
}

#[tokio::test]
async fn a_retirement_that_loses_to_a_renewal_holds_up_no_later_change() {
    let fleet = Fleet::start(&sites(false)).await;
    let copy = fleet.copy();
    run_in(&copy, "admin --offline retire-node north").succeeds();
    fleet.admin("renew --node north").succeeds();
    send_too_late(&fleet, &copy, "north").await.unwrap();
    until("it has heard", async || fleet.report("north").await.status.machine.role != Role::Active).await;
    fleet.admin("pull");
    fleet.admin("enrol frank --node west").succeeds();
    assert!(fleet.operator().map.nodes.iter().any(|node| node.name == "north" && node.retired));
}

#[tokio::test]
async fn a_directory_that_has_missed_a_change_vouches_for_no_disk_and_no_stopped_machine() {
    let fleet = Fleet::start(&sites(true)).await;
    let copy = fleet.copy();
    fleet.admin("cap bob 9000").succeeds();
    for order in ["thaw", "take-over west", "take-over --all"] {
        run_in(&copy, &format!("admin {order}")).fails(2, "has missed changes");
    }
    for order in ["pull", "thaw", "take-over --all"] {
        run_in(&copy, &format!("admin {order}")).succeeds();
    }
}

#[tokio::test]
async fn a_lost_replacement_at_a_new_host_holds_up_neither_a_revocation_nor_its_own_forcing() {
    let mut fleet = Fleet::start(&sites(false)).await;
    let (copy, bob, host) = (fleet.copy(), fleet.app_at("bob", "east"), fleet.new_host());
    OnlyCopy::leave(&fleet).await;
    fleet.admin(&format!("--offline replace west --host {host}")).succeeds();
    run_in(&copy, "admin cap bob 9000").succeeds();
    for change in ["pull", "revoke bob"] {
        fleet.admin(change).fails(1, "the only copy");
    }
    assert!(!is_let_in(&bob).await);
    fleet.admin("sync --force").fails(1, "leaves although");
}

#[tokio::test]
async fn pull_keeps_a_copy_of_each_file_whose_edit_by_hand_it_undoes() {
    let fleet = Fleet::start(&sites(false)).await;
    run_in(&fleet.copy(), "admin cap bob 9000").succeeds();
    edit_map(&fleet.dir, |map| map.nodes[1].retired = true);
    let settings = fleet.operator().layout.node("east").config();
    std::fs::write(&settings, std::fs::read_to_string(&settings).unwrap() + "# edited\n").unwrap();
    let edited = [fleet.dir.join("map.json"), settings].map(|path| (std::fs::read(&path).unwrap(), path));

    assert_eq!(fleet.admin("pull").succeeds().stdout.matches("was not signed yet").count(), 2);
    for (text, path) in edited {
        assert_eq!(std::fs::read(path.with_added_extension("old1")).unwrap(), text);
    }
    assert!(!fleet.operator().map.nodes[1].retired);
}
