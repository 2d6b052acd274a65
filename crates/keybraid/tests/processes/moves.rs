//! An operator moves applications between running nodes. A [`Pair`] fails the test if an ID goes back.

mod evacuation;
mod witness_lists;

use std::path::Path;

use keybraid_cluster::Operator;
use keybraid_etsi::{Key, Request};
use keybraid_model::Network;

use crate::harness::*;

/// Each start takes a new lease, so this node's IDs end up far above the others'.
async fn run_ahead(net: &mut Net, node: &str) {
    for _ in 0..3 {
        net.restart(node);
        net.cluster.wait_ready(PATIENCE).await.unwrap();
    }
}

/// Points both applications at the nodes where they now are.
fn follow(dir: &Path, pair: &mut Pair) {
    (pair.master, pair.slave) = (App::enrolled(dir, &pair.master.name), App::enrolled(dir, &pair.slave.name));
}

#[tokio::test]
async fn both_ends_move_with_their_certificates_their_keys_and_their_order() {
    let mut net = Net::start(&ring(4, 80.0)).await;
    net.run("admin enrol carol --node n0").succeeds();
    let (mut pair, mut stayer) = (net.pair(), Pair::enrolled(net.dir(), "carol", "bob"));
    let files = ["alice", "bob"].map(|name| net.layout().application(name).cert);
    let before = files.each_ref().map(|file| std::fs::read(file).unwrap());
    run_ahead(&mut net, "n0").await;

    for change in ["alice --node n1", "bob --node n3", "bob --node n1", "alice --node n0", "bob --node n2"] {
        let mut waiting = Vec::new();
        for _ in 0..10 {
            waiting.push(pair.issue().await.0);
        }
        let old = if change.starts_with("alice") { pair.master.clone() } else { pair.slave.clone() };
        net.run(&format!("admin move {change}")).succeeds();
        assert_eq!(old.enc_keys_status("carol").await, Some(401));
        follow(net.dir(), &mut pair);
        follow(net.dir(), &mut stayer);
        pair.rekey().await;
        stayer.rekey().await;
        for key in &waiting {
            pair.collect(key).await;
        }
    }
    assert_eq!(files.map(|file| std::fs::read(file).unwrap()), before);
}

#[tokio::test]
async fn a_dead_nodes_applications_move_on_an_operators_word_and_lost_keys_are_reported() {
    let mut net = Net::start(&ring(4, 80.0)).await;
    net.run("admin enrol carol --node n0").succeeds();
    run_ahead(&mut net, "n0").await;
    let (mut out, mut inward) = (net.pair(), Pair::enrolled(net.dir(), "bob", "carol"));
    let mut local = Pair::enrolled(net.dir(), "alice", "carol");
    let [sent, received, lost] = [out.issue().await.0, inward.issue().await.0, local.issue().await.0];
    net.kill("n0");

    net.run("admin move alice --node n1").fails(1, "--stopped");
    follow(net.dir(), &mut out);
    assert_eq!(out.master.enc_keys_status("bob").await, Some(503));
    let status = net.run("status --seconds 1").stdout;
    assert!(status.contains("\"alice\": its move is unfinished"), "{status}");
    out.collect(&sent).await;
    let said = net.run("admin move alice --node n1 --stopped").stdout;
    assert!(said.contains("carry on above") && said.contains("cannot be collected"), "{said}");
    out.rekey().await;

    net.run("admin move carol --node n3 --stopped");
    follow(net.dir(), &mut inward);
    follow(net.dir(), &mut local);
    inward.collect(&received).await;
    inward.rekey().await;
    local.rekey().await;

    let collect = Request::dec_keys("alice", &[lost.id]);
    assert_eq!(local.slave.send(&collect).await.unwrap().status, 503);
    net.run("admin retire-node n0").fails(2, "only it can give out");
    net.run("admin retire-node n0 --force").succeeds();
    assert_eq!(local.slave.send(&collect).await.unwrap().status, 400);
    let id = lost.id.to_string();
    let query = ["audit", "query", "--dir", net.dir().to_str().unwrap(), "--id", &id];
    until("the loss is in the trail", async || keybraid(&query).stdout.contains(" unknown ")).await;
}

#[tokio::test]
async fn a_name_that_is_enrolled_again_elsewhere_keeps_its_order_but_not_its_keys() {
    let mut net = Net::start(&ring(4, 80.0)).await;
    run_ahead(&mut net, "n0").await;
    let mut pair = net.pair();
    let (old_key, _) = pair.issue().await;
    for change in ["revoke bob", "enrol bob --node n3", "revoke alice", "enrol alice --node n1"] {
        net.run(&format!("admin {change}")).succeeds();
    }
    follow(net.dir(), &mut pair);
    pair.rekey().await;
    assert!(pair.slave.dec_keys("alice", &old_key).await.is_err());

    // A revocation needs no further word, even if the node is dead.
    run_ahead(&mut net, "n1").await;
    pair.rekey().await;
    net.kill("n1");
    net.run("admin revoke alice");
    net.run("admin enrol alice --node n2");
    follow(net.dir(), &mut pair);
    pair.rekey().await;
}

#[tokio::test]
async fn a_network_file_moves_applications_between_nodes_with_standbys() {
    let mut network = Network::parse(&ring(4, 80.0), "ring.toml").unwrap();
    network.nodes.iter_mut().for_each(|node| node.standby = true);
    let mut net = Net::start(&network.to_toml()).await;
    for _ in 0..4 {
        net.run("admin hand-over n0").succeeds();
    }
    let mut pair = net.pair();
    let (waiting, _) = pair.issue().await;

    let file = net.dir().join("edited.toml");
    for (from, to) in [(0, 1), (2, 3)] {
        network.nodes[to].apps = std::mem::take(&mut network.nodes[from].apps);
    }
    std::fs::write(&file, network.to_toml()).unwrap();
    let said = net.run(&format!("admin apply {}", file.display())).succeeds().stdout;
    assert!(
        said.contains("move application \"bob\" from \"n2\" to \"n3\"") && !said.contains("revoke"),
        "{said}"
    );

    // The first machines are then the standbys, and pass the calls on.
    for node in ["n1", "n3"] {
        net.run(&format!("admin hand-over {node} --to {node}.standby")).succeeds();
    }
    follow(net.dir(), &mut pair);
    pair.collect(&waiting).await;
    pair.rekey().await;

    // A machine that has not heard of a move could take over, and go on issuing.
    let operator = Operator::open(net.dir()).unwrap();
    net.cluster.kill(operator.map.machine_named("n1.standby").unwrap()).unwrap();
    pair.rekey().await;
    net.run("admin move alice --node n0").fails(1, "may still issue");
    net.cluster.restart(operator.map.machine_named("n1.standby").unwrap()).unwrap();
    until("the move is finished", async || net.run("admin sync").code == Some(0)).await;
    follow(net.dir(), &mut pair);
    pair.rekey().await;
}

#[tokio::test]
async fn a_node_that_is_changed_by_hand_is_a_move_too() {
    let mut net = Net::start(&ring(4, 80.0)).await;
    run_ahead(&mut net, "n0").await;
    let (mut pair, file) = (net.pair(), net.layout().applications());
    let (waiting, _) = pair.issue().await;
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replace("n0", "n1")).unwrap();
    net.run("admin sync").succeeds();
    follow(net.dir(), &mut pair);
    pair.rekey().await;
    pair.collect(&waiting).await;
}

#[test]
fn a_move_that_cannot_be_made_says_why() {
    let net = Net::prepare(SMALL, Default::default());
    net.run("admin --offline revoke bob").succeeds();
    for (change, explanation) in [
        ("nobody --node east", "no application named"),
        ("alice --node nowhere", "no node named"),
        ("alice --node north", "relay_only"),
        ("bob --node west", "is revoked"),
    ] {
        net.run(&format!("admin --offline move {change}")).fails(2, explanation);
    }
    assert!(net.run("admin --offline move alice --node east").succeeds().stdout.contains("admin sync"));
}

#[tokio::test]
async fn a_key_that_a_retired_node_delivered_is_not_listed_as_lost() {
    let net = Net::start(&(ring(4, 80.0) + "[[link]]\nends = ['n1', 'n3']\nkbps = 80.0\n")).await;
    let mut pair = net.pair();
    let (key, _) = pair.issue().await;
    pair.collect(&key).await;
    pair.rekey().await;
    net.run("admin move bob --node n1").succeeds();
    net.run("admin move alice --node n3").succeeds();
    follow(net.dir(), &mut pair);
    for node in ["n0", "n2"] {
        net.run(&format!("admin retire-node {node}")).succeeds();
    }
    let (dir, id) = (net.dir().to_str().unwrap(), key.id.to_string());
    let listed = || keybraid(&["audit", "query", "--dir", dir, "--id", &id]).stdout;
    // Either retired node may have chosen a recorder that is still there.
    let copies = listed();
    assert!(copies.lines().all(|line| line.contains("-copy ")), "{copies}");
    assert_eq!(final_status(&pair.slave, &Request::dec_keys("alice", &[key.id])).await, 400);
    // The 400 does not wait for its entry to be stored, but this key's delivery does.
    pair.rekey().await;
    let is_unknown = !copies.contains(" delivered-copy ");
    assert!(listed().contains(" unknown ") == is_unknown && !listed().contains(" lost "), "{}", listed());

    // Every machine's trail settles it.
    let mut exports = files_under(net.dir());
    exports.retain(|path| path.file_name().unwrap().to_string_lossy().starts_with("trail-"));
    for node in ["n1", "n3"] {
        exports.push(net.dir().join(format!("{node}.jsonl")));
        std::fs::write(
            exports.last().unwrap(),
            keybraid(&["audit", "export", "--dir", dir, "--node", node]).stdout,
        )
        .unwrap();
    }
    let ca = net.layout().ca();
    let query = ["audit", "query", "--id", &id, "--ca", ca.to_str().unwrap(), "--export"].map(Into::into);
    let all = keybraid(&[&query[..], &exports].concat()).succeeds().stdout;
    assert!(all.contains(" delivered ") && !all.contains(" unknown ") && !all.contains(" lost "), "{all}");
}

#[tokio::test]
async fn a_key_that_is_gone_is_neither_another_pairs_nor_lost() {
    let net = Net::start(&(ring(4, 80.0) + "[[link]]\nends = ['n1', 'n3']\nkbps = 80.0\n")).await;
    let mut pair = net.pair();
    let is_gone = async |pair: &Pair, key: &Key| {
        let collect = Request::dec_keys("alice", &[key.id]);
        assert_eq!(final_status(&pair.slave, &collect).await, 400);
    };
    let (at_old_home, _) = pair.issue().await;
    pair.collect(&at_old_home).await;
    pair.rekey().await;
    net.run("admin move bob --node n1").succeeds();
    follow(net.dir(), &mut pair);
    let (delivered, _) = pair.issue().await;
    pair.collect(&delivered).await;
    pair.rekey().await;
    net.run("admin move alice --node n3").succeeds();
    for node in ["n0", "n2"] {
        net.run(&format!("admin retire-node {node}")).succeeds();
    }
    let asked_at = humantime::format_rfc3339_millis(std::time::SystemTime::now()).to_string();
    is_gone(&pair, &delivered).await;
    is_gone(&pair, &at_old_home).await;

    follow(net.dir(), &mut pair);
    let (revoked, _) = pair.issue().await;
    net.run("admin revoke alice").succeeds();
    net.run("admin enrol alice --node n1").succeeds();
    is_gone(&pair, &revoked).await;

    let (dir, id) = (net.dir().to_str().unwrap(), delivered.id.to_string());
    let trail = keybraid(&["audit", "query", "--dir", dir, "--id", &id]).stdout;
    assert!(
        trail.contains(" delivered ") && !trail.contains(" lost ") && !trail.contains(" unknown "),
        "{trail}"
    );

    let lost = |words: &[&str]| {
        let trail = keybraid(&[&["audit", "query", "--dir", dir], words].concat()).succeeds().stdout;
        let lines = trail.lines().map(|line| Vec::from_iter(line.split_whitespace()));
        Vec::from_iter(
            lines.filter(|words| ["lost", "unknown"].contains(&words[2])).map(|words| words[3].to_owned()),
        )
    };
    let export = net.dir().join("n1.jsonl");
    std::fs::write(&export, keybraid(&["audit", "export", "--dir", dir, "--node", "n1"]).stdout).unwrap();
    let export = export.to_str().unwrap();
    // Only the retired node's trail shows what became of the first key.
    for words in
        [&["--slave", "bob"][..], &["--since", &asked_at], &["--since", &asked_at, "--export", export]]
    {
        assert_eq!(lost(words), [at_old_home.id.to_string()], "{words:?}");
    }
    let kept = (1..20).map(|edition| net.layout().trail("n2", edition)).find(|path| path.exists()).unwrap();
    let ca = net.layout().ca();
    assert_eq!(lost(&["--ca", ca.to_str().unwrap(), "--export", export, kept.to_str().unwrap()]), [""; 0]);
}
