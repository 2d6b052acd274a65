//! Nodes move to other machines, and join on them. Each machine is a loopback address.

use keybraid_cluster::Operator;
use rustix::process::Signal;

use crate::harness::*;

fn host_of(deployed: &Deployed, bundle: &str) -> String {
    let [host, ..] = deployed.listed().into_iter().find(|[.., folder]| folder == bundle).unwrap();
    host
}

#[tokio::test]
async fn a_dead_machine_is_replaced_by_one_at_another_address() {
    let deployed = Deployed::bundle();
    let (dir, mut running) = (&deployed.dir, deployed.start_all());
    let mut pair = Pair::enrolled(dir, "alice", "bob");
    let (waiting, _) = pair.issue().await;
    deployed.sync().await;
    running.pop().unwrap().end(Signal::KILL).await;

    run_in(dir, "admin replace east --host 127.0.0.2:80").fails(2, "not a DNS name or an IP address");
    // The dead machine had the link simulator too. Were it to answer, it would not be sent its next key.
    run_in(dir, "admin replace east --host 127.0.0.2").fails(1, "its certificate is revoked");
    running.remove(0).end(Signal::KILL).await;
    let _simulator = deployed.install("links", "links/127.0.0.1");
    assert_eq!(host_of(&deployed, "nodes/east"), "127.0.0.2");
    let _east = deployed.install("node", "nodes/east");

    // The other nodes dial the new address with no restart, and its certificate names that address.
    let at_old_address = std::mem::replace(&mut pair.slave, App::enrolled(dir, "bob"));
    pair.collect(&waiting).await;
    until("keys take two paths", async || !pair.rekey().await.single_path).await;
    assert_eq!(at_old_address.enc_keys_status("alice").await, None);
    run_in(dir, "admin sync").succeeds();
}

#[tokio::test]
async fn a_machine_that_only_the_operator_cannot_reach_is_not_taken_for_dead() {
    let mut fleet = Fleet::start(&SMALL.replacen("apps =", "standby = true, apps =", 1)).await;
    for machine in ["west.standby", "east"] {
        let file = fleet.folder(machine).join("node.toml");
        let mut settings =
            keybraid_config::NodeSettings::parse(&std::fs::read_to_string(&file).unwrap()).unwrap();
        settings.api_listen.set_ip(fleet.new_host().parse().unwrap());
        fleet.kill(&[machine]);
        std::fs::write(file, settings.to_text().unwrap()).unwrap();
        fleet.revive(&[machine]);
    }
    until("the others hear both", async || {
        fleet.report("west").await.status.machine.covered
            && fleet.report("north").await.status.links.iter().all(|link| link.usable)
    })
    .await;
    for removal in ["replace east", "replace west.standby", "remove-standby west"] {
        fleet.admin(removal).fails(2, "hears it");
    }
    fleet.kill(&["east"]);
    let replaced = fleet.admin("replace east");
    assert!(replaced.stdout.contains("No audit trail was exported from \"east\""), "{replaced:?}");
}

#[tokio::test]
async fn a_node_joins_on_a_new_machine_and_later_gets_a_link_simulator_there() {
    let deployed = Deployed::bundle();
    let (dir, _running) = (&deployed.dir, deployed.start_all());
    deployed.sync().await;
    run_in(dir, "admin add-node centre --link west=20").fails(2, "needs a host");
    run_in(dir, "admin add-node centre --link west=20 --host 127.0.0.3").succeeds();
    assert_eq!(host_of(&deployed, "nodes/centre"), "127.0.0.3");
    let map = Operator::open(dir).unwrap().map;
    assert_eq!(map.nodes[4].url, map.nodes[0].url.replace("127.0.0.1", "127.0.0.3"), "ports start afresh");

    let _centre = deployed.install("node", "nodes/centre");
    deployed.sync().await;
    run_in(dir, "admin enrol carol --node centre").succeeds();
    let mut pair = Pair::enrolled(dir, "bob", "carol");
    assert!(pair.rekey().await.single_path);

    let added = run_in(dir, "admin add-link centre east --kbps 20");
    assert!(added.stdout.contains(dir.join("links/127.0.0.3").to_str().unwrap()), "{added:?}");
    added.fails(1, "127.0.0.3");
    let _simulator = deployed.install("links", "links/127.0.0.3");
    deployed.sync().await;
    until("keys take two paths", async || !pair.rekey().await.single_path).await;
}

#[test]
fn a_network_on_one_machine_takes_no_other_host() {
    let net = Net::prepare(SMALL, Default::default());
    for change in ["replace east", "add-node centre --link west=20"] {
        net.run(&format!("admin --offline {change} --host 127.0.0.2")).fails(2, "runs on localhost");
    }
}

#[test]
fn links_get_new_generations_when_a_simulator_leaves_or_a_machine_is_forced_out() {
    let deployed = Deployed::bundle();
    let renewed_by = |change: &str| {
        let links = || Operator::open(&deployed.dir).unwrap().map.links;
        let before = links();
        run_in(&deployed.dir, &format!("admin --offline {change}")).succeeds();
        let renewed = before.into_iter().zip(links()).filter(|(old, new)| old.generation != new.generation);
        Vec::from_iter(renewed.map(|(link, _)| link.ends.join("-")))
    };
    for change in [
        "add-node centre --link west=20 --host 127.0.0.3",
        "add-link centre east --kbps 20",
        "add-standby centre --host 127.0.0.5",
        "replace centre.standby --host 127.0.0.6",
    ] {
        assert_eq!(renewed_by(change), [""; 0], "{change}");
    }
    assert_eq!(renewed_by("remove-standby centre --force"), ["west-centre", "centre-east"]);
    assert_eq!(renewed_by("replace centre --host 127.0.0.4"), ["centre-east"]);
    assert_eq!(renewed_by("replace centre --force"), ["west-centre", "centre-east"]);
}

/// With `centre`, and a link simulator for its link to `east`, on a machine that has died.
async fn with_a_dead_machine() -> (Deployed, Vec<Daemon>) {
    let deployed = Deployed::bundle();
    for change in ["add-node centre --link west=20 --host 127.0.0.3", "add-link centre east --kbps 20"] {
        run_in(&deployed.dir, &format!("admin --offline {change}")).succeeds();
    }
    let alive = deployed.listed().into_iter().filter(|[host, ..]| host != "127.0.0.3");
    let running = alive.map(|[_, command, folder]| deployed.install(&command, &folder)).collect();
    let only_it_is_silent = async || run_in(&deployed.dir, "admin sync").stdout.contains("5 of 7 processes");
    until("the others run", only_it_is_silent).await;
    (deployed, running)
}

#[tokio::test]
async fn a_retired_nodes_link_simulator_is_forgotten_and_does_not_block_a_change_of_ca() {
    let (deployed, _running) = with_a_dead_machine().await;
    for change in ["retire-node centre", "add-ca", "renew", "drop-old-cas"] {
        run_in(&deployed.dir, &format!("admin {change}")).succeeds();
    }
    assert!(!deployed.dir.join("links/127.0.0.3").exists());
}

#[tokio::test]
async fn a_replaced_machines_links_move_with_its_node() {
    let (deployed, _running) = with_a_dead_machine().await;
    run_in(&deployed.dir, "admin retire-simulator 127.0.0.3").fails(2, "`replace` it");
    run_in(&deployed.dir, "admin replace centre --host 127.0.0.4").fails(1, "127.0.0.4");
    assert!(deployed.listed().iter().all(|[host, ..]| host != "127.0.0.3"));
    let _new = [deployed.install("links", "links/127.0.0.4"), deployed.install("node", "nodes/centre")];
    deployed.sync().await;
    run_in(&deployed.dir, "admin enrol carol --node centre").succeeds();
    let mut pair = Pair::enrolled(&deployed.dir, "bob", "carol");
    until("keys take two paths", async || !pair.rekey().await.single_path).await;
}

#[tokio::test]
async fn old_cas_are_not_dropped_while_a_node_is_down() {
    let deployed = Deployed::bundle();
    let (dir, mut running) = (&deployed.dir, deployed.start_all());
    deployed.sync().await;
    for change in ["add-ca", "renew"] {
        run_in(dir, &format!("admin {change}")).succeeds();
    }
    running.pop().unwrap().end(Signal::KILL).await;
    let trusted = std::fs::read(dir.join("ca.pem")).unwrap();
    run_in(dir, "admin drop-old-cas").fails(2, "must reach every node");
    assert_eq!(std::fs::read(dir.join("ca.pem")).unwrap(), trusted);
}
