//! `pull` settles a race between two operators without losing a key, lowering an ID or reviving a machine.

use std::path::{Path, PathBuf};

use keybraid_cluster::{Deployment, Operator, pull};
use keybraid_config::admin_api::TESTIMONY_PATH;
use keybraid_config::{MapLink, NodeSettings};
use keybraid_core::{NodeId, Testimony, Unsettled};
use keybraid_etsi::Request;
use keybraid_tls::Identity;

use crate::harness::*;

const NODES: [&str; 5] = ["n0", "n1", "n2", "n3", "n4"];

fn read(path: PathBuf) -> String {
    std::fs::read_to_string(path).unwrap()
}

fn home(dir: &Path, name: &str) -> Option<String> {
    let all = Operator::open(dir).unwrap().applications().unwrap().unwrap();
    all.into_iter().find(|app| app.name == name).map(|app| app.node)
}

/// `alice` is at `n0` and `bob` at `n2`. Returns a second copy of the directory too.
async fn with_two_operators() -> (Fleet, PathBuf) {
    let chords = "[[link]]\nends = ['n0', 'n2']\nkbps = 80.0\n[[link]]\nends = ['n1', 'n3']\nkbps = 80.0\n";
    let fleet = Fleet::start(&(ring(5, 80.0) + chords)).await;
    let copy = fleet.copy();
    (fleet, copy)
}

/// The first `count` nodes get the first operator's changes, and the rest the second's.
async fn split(fleet: &mut Fleet, count: usize, first: &[&str], (copy, second): (&Path, &[&str])) {
    let (ours, theirs) = NODES.split_at(count);
    let dir = fleet.dir.clone();
    for (dir, changes, reached, absent) in [(&*dir, first, ours, theirs), (copy, second, theirs, ours)] {
        fleet.kill(absent);
        fleet.revive_and_wait(reached).await;
        changes.iter().for_each(|change| run_in(dir, &format!("admin {change}")).fails(1, "not updated"));
    }
    fleet.revive_and_wait(ours).await;
}

#[tokio::test]
async fn a_side_counts_every_node_that_has_one_of_its_editions() {
    let (mut fleet, copy) = with_two_operators().await;
    split(&mut fleet, 4, &["drain n1"], (&copy, &["drain n3"])).await;
    fleet.admin("--offline cap bob 100000").succeeds();
    fleet.admin("pull").succeeds();
    assert_eq!(
        Vec::from_iter(fleet.operator().map.nodes.iter().map(|node| node.drained)),
        [false, true, false, false, false]
    );
}

#[tokio::test]
async fn a_race_is_not_settled_while_silent_nodes_could_decide_it() {
    let (mut fleet, copy) = with_two_operators().await;
    split(&mut fleet, 3, &["drain n1"], (&copy, &["drain n3"])).await;
    fleet.kill(&["n0", "n1"]);
    let before = read(fleet.dir.join("edition/edition.json"));
    fleet.admin("pull").fails(2, "could decide it");
    assert_eq!(read(fleet.dir.join("edition/edition.json")), before);
    fleet.admin("pull --force").fails(1, "node \"n0\"");
    assert!(fleet.operator().map.nodes[3].drained);
}

#[tokio::test]
async fn a_lost_move_off_a_retired_node_is_kept_and_nobody_is_revoked() {
    let (fleet, copy) = with_two_operators().await;
    let key = client_in(&fleet.dir, "bob").new_key("alice").await.unwrap();
    for change in ["move alice --node n1", "retire-node n0"] {
        fleet.admin(&format!("--offline {change}")).succeeds();
    }
    run_in(&copy, "admin enrol carol --node n0").succeeds();
    fleet.admin("pull").fails(1, "the second copy");
    fleet.admin("sync --force").fails(1, "\"carol\" is at \"n0\", which is retired");
    assert_eq!(client_in(&fleet.dir, "alice").collect_key("bob", key.id).await.unwrap().bytes, key.bytes);

    fleet.admin("move carol --node n3").succeeds();
    run_in(&copy, "admin pull").succeeds();
    client_in(&copy, "carol").new_key("bob").await.unwrap();
}

#[tokio::test]
async fn what_the_losing_side_has_issued_keys_under_is_kept() {
    let (mut fleet, copy) = with_two_operators().await;
    // A move needs most of its old node's witnesses.
    let path = fleet.dir.join("nodes/n0/node.toml");
    let settings =
        NodeSettings { witnesses: vec!["n1".into()], ..NodeSettings::parse(&read(path.clone())).unwrap() };
    std::fs::write(path, settings.to_text().unwrap()).unwrap();
    fleet.admin("sync").succeeds();
    let (operator, question) =
        (fleet.operator(), Request::post(TESTIMONY_PATH, br#"[["alice", 0]]"#.to_vec()));
    let has_one_witness = async || {
        let said: Vec<Testimony> =
            operator.call_machine(NodeId(0).into(), &question).await.unwrap().json().unwrap();
        said[0].witnesses.as_ref().is_some_and(|(_, list)| list.len() == 1)
    };
    until("n0 has changed its list", has_one_witness).await;
    std::fs::remove_dir_all(copy).unwrap();
    let copy = fleet.copy();
    split(&mut fleet, 2, &["enrol dave --node n1", "move alice --node n1"], (&copy, &["drain n3"])).await;
    let key = client_in(&fleet.dir, "alice").new_key("dave").await.unwrap();

    assert!(run_in(&copy, "admin pull").stdout.contains("these are kept"));
    until("the move is finished", async || run_in(&copy, "admin sync").code == Some(0)).await;
    fleet.admin("pull").succeeds();
    assert_eq!(home(&fleet.dir, "alice").as_deref(), Some("n1"));
    assert_eq!(client_in(&fleet.dir, "dave").collect_key("alice", key.id).await.unwrap().bytes, key.bytes);
    assert!(client_in(&fleet.dir, "alice").new_key("dave").await.unwrap().id > key.id);
}

#[tokio::test]
async fn of_two_moves_of_one_master_only_that_which_its_old_node_took_gets_a_ceiling() {
    let (fleet, copy) = with_two_operators().await;
    run_in(&copy, "admin --offline move alice --node n3");
    let stays = Deployment::open(&copy).unwrap().open_stays();
    fleet.admin("move alice --node n1").succeeds();
    let key = client_in(&fleet.dir, "alice").new_key("bob").await.unwrap();

    let findings = Operator::open(&copy).unwrap().inquire(&stays, |_| false, &[], true).await.unwrap();
    assert_eq!(Vec::from_iter(findings.iter().map(|it| it.ceiling.clone())), [Err(Unsettled::MayBeIssuing)]);
    run_in(&copy, "admin pull");
    until("the race is settled", async || run_in(&copy, "admin sync").code == Some(0)).await;
    assert!(client_in(&copy, "alice").new_key("bob").await.unwrap().id > key.id);
}

#[tokio::test]
async fn a_forced_removal_that_loses_a_race_costs_its_links_their_pad_and_no_more() {
    let (mut fleet, copy) = with_two_operators().await;
    let before = fleet.operator().map.links;
    fleet.kill(&["n4"]);
    for change in ["replace n4 --force", "retire-link n3 n4"] {
        run_in(&copy, &format!("admin --offline {change}")).succeeds();
    }
    fleet.admin("cap bob 100000");
    run_in(&copy, "admin pull");

    let after = Operator::open(&copy).unwrap().map.links;
    let fate = |old: &MapLink| match after.iter().find(|new| new.ends == old.ends) {
        Some(new) if new.generation == old.generation => None,
        Some(_) => Some(format!("{} renewed", old.ends.join("-"))),
        None => Some(format!("{} retired", old.ends.join("-"))),
    };
    assert_eq!(Vec::from_iter(before.iter().filter_map(fate)), ["n3-n4 retired", "n4-n0 renewed"]);
}

#[tokio::test]
async fn a_pull_that_is_cut_short_is_finished_by_the_next_command() {
    let (mut fleet, copy) = with_two_operators().await;
    let add = format!("add-node centre --host {}", fleet.new_host());
    split(&mut fleet, 2, &[&add], (&copy, &["drain n3"])).await;
    drop(pull(Deployment::open(&fleet.dir).unwrap(), false, None).await.unwrap());
    fleet.admin("sync").succeeds();
    assert!(fleet.operator().map.nodes[NODES.len()].retired);
}

#[tokio::test]
async fn a_node_that_is_down_during_a_pull_can_follow_it_from_the_losing_side() {
    let (mut fleet, copy) = with_two_operators().await;
    let add = format!("add-node centre --host {}", fleet.new_host());
    split(&mut fleet, 1, &[&add], (&copy, &["drain n3"])).await;
    fleet.kill(&["n0"]);
    fleet.admin("pull").fails(1, "node \"n0\"");
    fleet.revive_and_wait(&["n0"]).await;
    fleet.admin("sync").succeeds();
}

#[tokio::test]
async fn a_certificate_from_a_lost_renewal_is_revoked_with_its_machine() {
    let (mut fleet, copy) = with_two_operators().await;
    split(&mut fleet, 1, &["renew --node n0"], (&copy, &["drain n3"])).await;
    let shown = Identity::from_pem(&read(fleet.folder("n0").join("node.pem"))).unwrap();
    run_in(&copy, "admin pull").succeeds();
    fleet.kill(&["n0"]);
    run_in(&copy, "admin replace n0").succeeds();
    assert!(shown.is_revoked(&Operator::open(&copy).unwrap().map.revoked_certs));
}

#[tokio::test]
async fn a_pulled_bundle_has_no_storage_key_but_its_machines_own() {
    let (mut fleet, copy) = with_two_operators().await;
    let (add, dir) = (format!("add-node centre --host {}", fleet.new_host()), fleet.dir.clone());
    fleet.kill(&["n1"]);
    for (change, machine) in [("replace n1", "n1"), (&*add, "centre")] {
        fleet.admin(change);
        fleet.install(&dir, machine);
        fleet.report(machine).await;
    }
    for change in ["pull", "renew"] {
        run_in(&copy, &format!("admin {change}")).succeeds();
    }
    let key = |machine: &str| copy.join("nodes").join(machine).join("storage.key");
    assert!(!key("n1").exists() && !key("centre").exists());
    assert_eq!(read(key("n0")), read(fleet.folder("n0").join("storage.key")));
}

#[tokio::test]
async fn a_copy_that_cannot_tell_whether_it_is_current_leaves_the_link_simulator_alone() {
    let (mut fleet, copy) = with_two_operators().await;
    fleet.admin("add-link n2 n4 --kbps 20").succeeds();
    let config = fleet.folder(SIMULATOR).join("links.toml");
    let before = read(config.clone());
    fleet.kill(&NODES);
    run_in(&copy, "admin sync").fails(1, "link simulator");
    assert_eq!(read(config), before);
    run_in(&copy, "admin export").fails(1, "no node answers");
}

#[tokio::test]
async fn a_copy_without_the_link_simulators_key_can_change_the_ca() {
    let (fleet, copy) = with_two_operators().await;
    fleet.admin("renew").succeeds();
    for change in ["pull", "add-ca", "renew", "drop-old-cas --yes"] {
        run_in(&copy, &format!("admin {change}")).succeeds();
    }
}

#[tokio::test]
async fn a_machine_that_only_the_losers_directory_knows_is_revoked_when_that_pulls() {
    let (mut fleet, copy) = with_two_operators().await;
    let add = format!("add-standby n0 --host {}", fleet.new_host());
    split(&mut fleet, 1, &[&add], (&copy, &["drain n3"])).await;
    let standby = Identity::from_pem(&read(fleet.dir.join("nodes/n0.standby/node.pem"))).unwrap();
    until("the race is known", async || fleet.report("n1").await.revision.editions.len() == 2).await;
    fleet.kill(&["n0"]);
    run_in(&copy, "admin pull").fails(2, "only machines that do not answer");
    run_in(&copy, "admin pull --force").fails(1, "node \"n0\"");
    fleet.admin("pull").fails(1, "node \"n0\"");
    assert!(standby.is_revoked(&fleet.operator().map.revoked_certs));
}

#[tokio::test]
async fn a_node_whose_certificate_is_from_a_ca_that_lost_a_race_stays_in_reach() {
    let (mut fleet, copy) = with_two_operators().await;
    for change in ["add-ca", "renew --node n1"] {
        fleet.admin(&format!("--offline {change}")).succeeds();
    }
    split(&mut fleet, 2, &["sync"], (&copy, &["drain n3"])).await;
    assert!(fleet.admin("pull").succeeds().stdout.contains("for the node role"));
    for change in ["pull", "renew --node n1", "drop-old-cas"] {
        run_in(&copy, &format!("admin {change}")).succeeds();
    }
    assert_eq!(keybraid_tls::Trust::load([copy.join("ca.pem")]).unwrap().authorities().len(), 1);
}

#[tokio::test]
async fn the_directory_whose_new_ca_lost_a_race_issues_with_the_old_one_again() {
    let (mut fleet, copy) = with_two_operators().await;
    fleet.admin("--offline add-ca").succeeds();
    let lost = read(fleet.dir.join("authority.key"));
    split(&mut fleet, 2, &["sync"], (&copy, &["drain n3"])).await;
    fleet.admin("pull").succeeds();
    assert_eq!(read(fleet.dir.join("authority.key.old2")), lost);
    let before = fleet.report("n1").await.revision.certificate;
    fleet.admin("renew --node n1").succeeds();
    assert_ne!(fleet.report("n1").await.revision.certificate, before);
}

#[tokio::test]
async fn an_application_is_revoked_while_a_race_cannot_be_settled() {
    let (mut fleet, copy) = with_two_operators().await;
    split(&mut fleet, 3, &["drain n1"], (&copy, &["drain n3"])).await;
    fleet.kill(&["n0", "n1"]);
    fleet.admin("pull").fails(2, "could decide it");
    let bob = App::enrolled(&fleet.dir, "bob");
    fleet.admin("revoke bob").fails(1, "has missed changes");
    assert_eq!(final_status(&bob, &Request::status("alice")).await, 401);
    fleet.revive_and_wait(&["n0", "n1"]).await;
    run_in(&copy, "admin pull").succeeds();
    assert_eq!(home(&copy, "bob"), None);
}

/// K1114. A key or a token belongs to the count of revocations that its names had.
#[tokio::test]
async fn two_enrolments_of_a_foreign_name_with_different_forms_never_share_a_count() {
    let forms = ["", " --version-4-ids"];
    let enrolments = forms.map(|form| format!("enrol zoe --node n1 --behind abroad --peer alice{form}"));
    for [loser, winner] in [[0, 1], [1, 0]] {
        let (mut fleet, copy) = with_two_operators().await;
        let zoe = |dir: &Path| {
            let all = Operator::open(dir).unwrap().applications().unwrap().unwrap();
            let zoe = all.into_iter().find(|app| app.name == "zoe").unwrap();
            (zoe.times_revoked(), zoe.version_4_ids, zoe.revoked)
        };
        split(&mut fleet, 2, &[&enrolments[loser]], (&copy, &[&enrolments[winner]])).await;
        let raced = [zoe(&fleet.dir), zoe(&copy)];
        assert_ne!(raced[0].0, raced[1].0, "one count has both forms");
        run_in(&copy, "admin pull");
        until("the race is settled", async || run_in(&copy, "admin sync").code == Some(0)).await;
        assert_eq!(zoe(&copy), (1, true, false));
    }
}
