//! Who votes, and what an operator does when nobody can.

use keybraid_core::{MachineId, Role};

use crate::certificates::access::expiring;
use crate::harness::{Fleet, Net, SMALL, Scratch, chain, eventually, keybraid, ring, run_in, until};
use crate::standbys::{client, covered, paired};

#[tokio::test]
async fn one_command_brings_back_every_site_that_waits_after_a_blackout() {
    let mut net = paired().await;
    let operator = net.cluster.operator().unwrap();
    let [west, east] = [covered(&operator, "west").await.node, covered(&operator, "east").await.node];
    assert!(net.run("admin take-over --all").succeeds().stdout.contains("No machine waits"));
    let (alice, bob) = (client(&net, "alice", "west"), client(&net, "bob", "east"));
    let waiting = alice.new_key("bob").await.unwrap();

    let missing = [MachineId::first(west), MachineId::first(east).partner()];
    let (relays, all) = (["north", "south"], Vec::from_iter(operator.map.machines()));
    relays.iter().for_each(|relay| net.kill(relay));
    all.iter().filter(|it| [west, east].contains(&it.node)).for_each(|it| net.cluster.kill(*it).unwrap());
    all.iter().filter(|it| !missing.contains(it)).for_each(|it| net.cluster.restart(*it).unwrap());
    let advised = async || net.run("status --seconds 1").stdout.contains("take-over --all");
    until("`status` gives the command", advised).await;
    net.run("admin take-over west").fails(2, "run `keybraid admin take-over west.standby`");

    let said = net.run("admin take-over --all").succeeds().stdout;
    assert_eq!(said, "\"west.standby\" is active.\n\"east\" is active.\n");
    for key in [waiting, alice.new_key("bob").await.unwrap()] {
        let collected = bob.collect_key("alice", key.id).await.unwrap();
        assert_eq!((collected.id, &collected.bytes), (key.id, &key.bytes));
    }
}

#[tokio::test]
async fn arbiters_take_the_place_of_voters_with_standbys() {
    let mut net = Net::start(&ring(4, 40.0).replace("name =", "standby = true\nname =")).await;
    let voters = |net: &Net| net.run("status --seconds 1").stdout.split_once("VOTERS").unwrap().1.to_owned();
    assert!(voters(&net).contains("Warning: some voters of n0, n1, n2, n3 have standbys"));

    for name in ["x", "y", "z"] {
        assert!(
            net.run(&format!("admin add-node {name}")).stdout.contains("The witnesses of \"n0\" are now")
        );
        net.cluster.start().unwrap();
    }
    let has_moved = async || !["Warning", "Yet to move"].iter().any(|words| voters(&net).contains(words));
    until("every site has moved to the arbiters", has_moved).await;
    assert!(voters(&net).contains("3 machines to stop one: x, y, and n0 or n0.standby"));

    let (operator, mut active) = (net.cluster.operator().unwrap(), Vec::new());
    for node in ["n0", "n1", "n2", "n3"] {
        active.push(covered(&operator, node).await);
    }
    active.into_iter().for_each(|machine| net.cluster.kill(machine).unwrap());
    let key = client(&net, "alice", "n0").new_key("bob").await.unwrap();
    let collected = client(&net, "bob", "n2").collect_key("alice", key.id).await.unwrap();
    assert_eq!((collected.id, &collected.bytes), (key.id, &key.bytes));
}

#[test]
fn a_list_that_the_operator_set_outlasts_changes_until_it_is_given_up() {
    let net = Net::prepare(&SMALL.replace("apps =", "standby = true, apps ="), Default::default());
    let mut settings = net.cluster.settings("west").unwrap();
    settings.witnesses = vec!["north".into()];
    std::fs::write(net.layout().node("west").config(), settings.to_text().unwrap()).unwrap();
    for change in ["add-link north south --kbps 20", "add-node x"] {
        net.run(&format!("admin --offline {change}")).succeeds();
        assert_eq!(net.cluster.settings("west").unwrap().witnesses, ["north"], "{change}");
    }
    net.run("admin --offline replace-witnesses").succeeds();
    assert_eq!(net.cluster.settings("west").unwrap().witnesses.len(), 3);
}

#[test]
fn a_plan_names_the_fewest_machines_that_stop_a_site() {
    assert!(keybraid(&["plan", "steady"]).succeeds().stdout.contains("No site has a standby"));
    let plan = keybraid(&["plan", "steady", "--standbys"]).succeeds().stdout;
    assert!(plan.contains("it takes 4 machines to stop one: r") && !plan.contains("Warning"), "{plan}");
}

#[tokio::test]
async fn a_machine_whose_certificate_runs_out_hands_over_and_is_not_ready() {
    const LIFE_S: i64 = 20;
    let mut net = Net::prepare(&SMALL.replace("apps =", "standby = true, apps ="), Default::default());
    let (folder, ca) = (net.layout().node("west").folder, net.layout().authority().read().unwrap());
    let brief = expiring(&ca, ["keybraid-node", "west"], false, LIFE_S);
    brief.write(&folder.join("node.pem"), &folder.join("node.key")).unwrap();
    net.cluster.start().unwrap();

    let (operator, standby) = (net.cluster.operator().unwrap(), MachineId::first(net.id("west")).partner());
    let status = async || eventually(async || operator.machine_status(standby).await).await.status;
    until("the standby is active", async || status().await.machine.role == Role::Active).await;
    let monitor = net.cluster.publish().unwrap().nodes["west"].monitor.clone().unwrap();
    let mut curl = tokio::process::Command::new("curl");
    curl.args(["--noproxy", "*", "-sf", &format!("{monitor}/readyz")]);
    let mut is_ready = async || curl.output().await.unwrap().status.success();
    until("it follows", &mut is_ready).await;
    until("it is not ready", async || !is_ready().await).await;
    assert!(status().await.ready && status().await.machine.takeovers == 1);
    client(&net, "alice", "west").new_key("bob").await.unwrap();
}

fn witnesses(net: &Net, node: &str) -> Vec<String> {
    net.cluster.settings(node).unwrap().witnesses
}

#[test]
fn every_arbiter_votes_and_a_retired_witness_is_replaced() {
    let net = Net::prepare(&chain(2, 20.0).replace("name =", "standby = true\nname ="), Default::default());
    for name in ["x", "y", "z"] {
        net.run(&format!("admin --offline add-node {name}")).succeeds();
    }
    assert_eq!(witnesses(&net, "n0"), ["x", "y", "z"]);
    net.run("admin --offline retire-node x").succeeds();
    assert_eq!(witnesses(&net, "n0"), ["y", "z", "n1"]);

    let net = Net::prepare(&ring(7, 20.0), Default::default());
    net.run("admin --offline retire-node n1").succeeds();
    assert_eq!(witnesses(&net, "n0"), ["n6", "n5", "n4", "n3", "n2"]);
}

#[test]
fn a_node_gets_witnesses_with_its_first_link() {
    let net = Net::prepare(SMALL, Default::default());
    for change in ["add-node centre", "add-link centre north --kbps 20"] {
        net.run(&format!("admin --offline {change}")).succeeds();
    }
    assert_eq!(witnesses(&net, "centre"), ["north", "west", "east"]);
}

#[test]
fn voters_are_chosen_apart_from_a_sites_hosts_or_bundle_warns() {
    let scratch = Scratch::new();
    let file = scratch.path().join("network.toml");
    std::fs::write(&file, SMALL).unwrap();
    let bundle = |hosts: &str| {
        let words = format!("bundle {} --standbys --hosts {hosts}", file.display());
        run_in(&scratch.path().join(hosts), &words).succeeds().stdout
    };
    assert!(bundle("a,b").contains("it takes 1 machine to stop one"));
    assert!(!bundle("a,b,c").contains("1 machine"));
    let east = std::fs::read_to_string(scratch.path().join("a,b,c/nodes/east/node.toml")).unwrap();
    assert!(east.contains("witnesses = [\"south\"]"), "{east}");
}

#[tokio::test]
async fn a_voter_is_not_retired_from_under_a_lone_machine() {
    let paired = SMALL.replace("apps = [\"alice", "standby = true, apps = [\"alice");
    let mut fleet =
        Fleet::start(&paired.replace("link = [", "link = [{ ends = ['west', 'east'], kbps = 30.0 },")).await;
    fleet.kill(&["west.standby"]);
    until("it serves alone", async || fleet.report("west").await.status.machine.is_alone).await;
    fleet.admin("retire-node north").fails(1, "node \"west.standby\"");
    fleet.admin("retire-node south").fails(2, "needs its vote");
    let said = run_in(&fleet.dir, "status --seconds 1").stdout;
    assert!(!said.split_once("VOTERS").unwrap().1.contains("north"), "{said}");
}
