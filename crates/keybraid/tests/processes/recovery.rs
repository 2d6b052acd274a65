//! Nodes are killed, and come back with the same disk, an old one or an empty one.

use std::time::Duration;

use keybraid_core::{AlarmKind, Role};
use keybraid_etsi::{ApiError, ClientError, Key};

use crate::harness::*;

#[tokio::test]
async fn each_node_of_a_path_can_be_killed_and_restarted() {
    let mut net = Net::start(&chain(4, 20.0)).await;
    let mut pair = net.pair();
    for node in ["n0", "n1", "n2", "n3"] {
        pair.rekey().await;
        let (waiting, _) = pair.issue().await;
        net.restart(node);
        pair.collect(&waiting).await;
        rekey_until_all_have_relayed(&net, &mut pair, &["n0", "n1", "n2"]).await;
    }
}

#[tokio::test]
async fn a_key_can_be_collected_once_while_the_masters_node_is_down() {
    let mut net = Net::start(SMALL).await;
    let mut pair = net.pair();
    let (key, _) = pair.issue().await;
    net.kill("west");
    pair.collect(&key).await;
    assert_gone(&pair, &key).await;
}

/// Cuts every link of a ring of four, and waits until its devices have given out what they held.
async fn stop_fresh_key(net: &Net) {
    for link in ["n0 n1", "n1 n2", "n2 n3", "n3 n0"] {
        net.run(&format!("fault link-cut {link}")).succeeds();
    }
    let operator = net.cluster.operator().unwrap();
    let simulator = operator.simulators().next().unwrap();
    let are_empty = async || simulator.report().await.unwrap().iter().all(|link| link.stored_bytes == 0);
    until("the devices are empty", are_empty).await;
}

#[tokio::test]
async fn restarting_every_node_at_once_keeps_the_reserves_for_an_operator_to_thaw() {
    let mut net = Net::start(&ring(4, 200.0)).await;
    let (nodes, mut pair) = (["n0", "n1", "n2", "n3"], net.pair());
    let (waiting, _) = pair.issue().await;
    for node in nodes {
        let has_reserves =
            async || net.status(node).await.links.iter().all(|link| link.reserve_bytes > 50_000);
        until("every link has a reserve", has_reserves).await;
    }
    stop_fresh_key(&net).await;
    nodes.iter().for_each(|node| net.kill(node));
    nodes.iter().for_each(|node| net.restart(node));

    pair.collect(&waiting).await;
    until("`status` says what to do", async || {
        net.run("status --seconds 1").stdout.contains("thaw --discard")
    })
    .await;
    assert!(pair.try_issue().await.is_err(), "there is no key but the frozen");
    // `script` gives it a terminal.
    let thaw =
        format!("echo no | script -qec '{KEYBRAID} admin --dir {} thaw' /dev/null", net.dir().display());
    let asked = std::process::Command::new("sh").args(["-c", &thaw]).output().unwrap();
    assert!(
        asked.status.code() == Some(2) && String::from_utf8_lossy(&asked.stdout).contains("vouch"),
        "{asked:?}"
    );
    assert!(pair.try_issue().await.is_err(), "it was thawed against the operator's word");
    net.run("admin thaw").succeeds();
    rekey_until_all_have_relayed(&net, &mut pair, &["n0", "n1", "n3"]).await;
}

#[tokio::test]
async fn restoring_every_disk_gives_out_no_key_twice() {
    let mut net = Net::start(&ring(4, 200.0)).await;
    let nodes = ["n0", "n1", "n2", "n3"];
    for node in nodes {
        let has_reserves =
            async || net.status(node).await.links.iter().all(|link| link.reserve_bytes > 50_000);
        until("every link has a reserve", has_reserves).await;
    }
    stop_fresh_key(&net).await;
    let folders = nodes.map(|node| (net.layout().node(node).data(), net.dir().join(format!("copy-{node}"))));
    nodes.iter().for_each(|node| net.cluster.pause(net.id(node)).unwrap());
    tokio::time::sleep(Duration::from_millis(100)).await;
    folders.iter().for_each(|(data, copy)| copy_folder(data, copy));
    nodes.iter().for_each(|node| net.cluster.resume(net.id(node)).unwrap());
    rekey_until_all_have_relayed(&net, &mut net.pair(), &["n0", "n1", "n3"]).await;

    nodes.iter().for_each(|node| net.kill(node));
    for (data, copy) in folders {
        std::fs::remove_dir_all(&data).unwrap();
        std::fs::rename(copy, data).unwrap();
    }
    nodes.iter().for_each(|node| net.restart(node));
    until("the key is frozen", async || {
        net.status("n0").await.alarms.iter().any(|alarm| alarm.kind == AlarmKind::FrozenKey)
    })
    .await;
    assert!(net.pair().try_issue().await.is_err(), "the only pad is what may have been spent");
    assert!(net.run("admin thaw --discard").succeeds().stdout.contains("Discarded"));
    for node in nodes {
        until("the frozen key is gone", async || net.status(node).await.frozen_bytes == 0).await;
        assert!(net.status(node).await.links.iter().all(|link| link.sent_bytes == 0));
    }
}

#[tokio::test]
async fn a_node_whose_witnesses_are_gone_serves_again_with_new_ones() {
    // On this ring, n0's witnesses are n1, n2, n3, n6 and n7.
    let mut net = Net::start(&ring(8, 40.0)).await;
    ["n2", "n3", "n6"].iter().for_each(|node| net.kill(node));
    net.restart("n0");
    let advised = async || net.run("status --seconds 1").stdout.contains("replace-witnesses");
    until("`status` says what to do", advised).await;
    assert!(!net.status("n0").await.ready);

    assert!(net.run("admin replace-witnesses n2 n3 n6").stdout.contains(r#""n0" are now"#));
    until("n0 is ready", async || net.status("n0").await.ready).await;
}

#[tokio::test]
async fn a_node_with_an_empty_disk_recovers_acknowledged_keys_from_its_peer() {
    let mut net = Net::start(SMALL).await;
    let mut pair = net.pair();
    for node in ["east", "west", "north"] {
        pair.rekey().await;
        let (waiting, _) = pair.issue().await;
        net.kill(node);
        std::fs::remove_dir_all(net.layout().node(node).data()).unwrap();
        net.restart(node);
        pair.collect(&waiting).await;
        rekey_until_all_have_relayed(&net, &mut pair, &["west", "north", "south"]).await;
    }
}

#[tokio::test]
async fn a_node_with_an_old_disk_repeats_no_key_and_loses_none() {
    for node in ["west", "east", "north"] {
        let mut net = Net::start(SMALL).await;
        let mut pair = net.pair();
        let (collected_since, _) = pair.issue().await;
        let (data, copy) = (net.layout().node(node).data(), net.dir().join("old-disk"));
        net.cluster.pause(net.id(node)).unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
        copy_folder(&data, &copy);
        net.cluster.resume(net.id(node)).unwrap();

        pair.collect(&collected_since).await;
        for _ in 0..40 {
            pair.rekey().await;
            tokio::time::sleep(Duration::from_millis(75)).await;
        }
        let (waiting, _) = pair.issue().await;
        net.kill(node);
        std::fs::remove_dir_all(&data).unwrap();
        std::fs::rename(&copy, &data).unwrap();
        net.restart(node);

        let noticed =
            async || net.status(node).await.alarms.iter().any(|alarm| alarm.kind == AlarmKind::RolledBack);
        until("the node notices that its disk is old", noticed).await;
        pair.collect(&waiting).await;
        rekey_until_all_have_relayed(&net, &mut pair, &["west", "north", "south"]).await;
        assert_gone(&pair, &collected_since).await;
    }
}

#[tokio::test]
async fn keys_flow_again_after_the_link_simulator_restarts() {
    let mut net = Net::start(SMALL).await;
    let intake = async |net: &Net| net.status("west").await.links[0].intake_bytes;
    net.cluster.restart_simulator().unwrap();
    let before = intake(&net).await;
    until("link key arrives again", async || intake(&net).await > before + 4000).await;
    rekey_until_all_have_relayed(&net, &mut net.pair(), &["west", "north", "south"]).await;
}

/// Stock could hide a broken path, so this goes on until fresh key has crossed each of the nodes,
/// and then takes more than was in stock at the time.
async fn rekey_until_all_have_relayed(net: &Net, pair: &mut Pair, nodes: &[&str]) {
    let sent = async |node| net.status(node).await.links.iter().map(|link| link.sent_bytes).sum::<u64>();
    for node in nodes {
        let before = sent(node).await;
        until("fresh key is relayed", async || {
            pair.rekey().await;
            sent(node).await > before
        })
        .await;
    }
    let stocks = net.status(nodes[0]).await.stocks;
    let in_stock: u64 = stocks.iter().map(|stock| stock.reserve_bytes + stock.working_bytes).sum();
    for _ in 0..=in_stock / 32 {
        pair.rekey().await;
    }
}

async fn assert_gone(pair: &Pair, key: &Key) {
    match once_recovered(async || pair.slave.dec_keys(&pair.master.name, key).await).await {
        Ok(_) => panic!("{} was delivered twice", key.id),
        Err(ClientError::Api(error)) => assert_eq!(error, ApiError::KEYS_NOT_FOUND),
        Err(error) => panic!("{error}"),
    }
}

#[tokio::test]
async fn a_node_that_lost_to_a_second_copy_in_a_pause_serves_again_once_it_is_restarted() {
    let mut net = Net::start(SMALL).await;
    let mut pair = net.pair();
    let (waiting, _) = pair.issue().await;
    let (original, copy) =
        (net.layout().node("west").config(), net.layout().node("west").config().with_file_name("copy.toml"));
    let settings = std::fs::read_to_string(original).unwrap();
    let kept = settings.lines().filter(|line| !line.contains("_listen") && !line.starts_with("data "));
    let moved = ["api_listen = '127.0.0.1:0'", "peer_listen = '127.0.0.1:0'", "data = 'copy-data'"];
    std::fs::write(&copy, Vec::from_iter(moved.into_iter().chain(kept)).join("\n")).unwrap();
    net.cluster.pause(net.id("west")).unwrap();
    copy_folder(&net.layout().node("west").data(), &copy.with_file_name("copy-data"));

    let copy =
        Daemon::start(&[KEYBRAID, "node", "--config", copy.to_str().unwrap()], &net.dir().join("copy.log"));
    for neighbour in ["north", "south"] {
        let intake = async || {
            let links = net.status(neighbour).await.links;
            links.iter().find(|link| link.peer == net.id("west")).unwrap().intake_bytes
        };
        let before = intake().await;
        until("the copy takes in link key", async || intake().await > before + 4000).await;
    }
    net.cluster.resume(net.id("west")).unwrap();
    until("the original stops", async || net.status("west").await.machine.role == Role::Replaced).await;
    let status = net.status("west").await;
    assert!(!status.ready && status.alarms.iter().any(|alarm| alarm.kind == AlarmKind::SecondCopy));
    assert_eq!(pair.master.enc_keys_status("bob").await, Some(503));

    drop(copy);
    assert_eq!(net.status("west").await.machine.role, Role::Replaced);
    net.kill("west");
    net.restart("west");
    let takes_in_key = async || {
        let links = net.status("west").await.links;
        !links.is_empty() && links.iter().all(|link| link.usable && link.intake_bytes > 4000)
    };
    until("the original takes in link key again", takes_in_key).await;
    pair.collect(&waiting).await;
    rekey_until_all_have_relayed(&net, &mut pair, &["west", "north", "south"]).await;
}

#[tokio::test]
async fn a_node_is_kept_while_it_has_the_only_copy_of_keys_that_another_has_lost() {
    let mut net = Net::start(&ring(4, 200.0)).await;
    let mut pair = net.pair();
    pair.issue().await;
    stop_fresh_key(&net).await;
    net.kill("n2");
    std::fs::remove_dir_all(net.layout().node("n2").data()).unwrap();
    net.restart("n2");
    let is_shown = async || net.run("status --seconds 1").stdout.contains("one-copy");
    until("`status` shows that keys have one copy", is_shown).await;
    net.run("admin replace n0").fails(2, "the only copy of keys that \"n2\" has lost");
}
