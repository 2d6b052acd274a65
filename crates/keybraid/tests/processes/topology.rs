//! An operator adds, drains, replaces and retires nodes and links while the network runs.

use keybraid_cluster::{ClusterFile, Operator};
use keybraid_core::NodeId;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::*;

/// Rekeys until the newest shipment from `west` satisfies `wanted`, which is given the relays that it took.
async fn rekey_until_relays(dir: &std::path::Path, pair: &mut Pair, wanted: impl Fn(&[&str]) -> bool) {
    let operator = Operator::open(dir).unwrap();
    let name = |id: &NodeId| operator.map.nodes[id.index()].name.as_str();
    eventually(async || {
        pair.rekey().await;
        let stocks = operator.status(operator.node_id("west").unwrap()).await.unwrap().status.stocks;
        let paths = stocks.iter().flat_map(|stock| &stock.paths);
        let mut relays: Vec<&str> =
            paths.flat_map(|(path, _)| path[1..path.len() - 1].iter().map(name)).collect();
        relays.sort();
        if wanted(&relays) { Ok(()) } else { Err(format!("keys pass through {relays:?}")) }
    })
    .await;
}

#[tokio::test]
async fn an_added_link_gives_a_second_path_and_a_retired_one_takes_it_away() {
    let net = Net::start(&chain(3, 20.0)).await;
    let mut pair = net.pair();
    assert!(pair.rekey().await.single_path);
    net.run("admin add-link n2 n0 --kbps 20").succeeds();
    until("keys take two paths", async || !pair.rekey().await.single_path).await;

    net.run("admin retire-link n0 n1").succeeds();
    assert_eq!(net.status("n1").await.links.len(), 1);
    until("keys take one path", async || pair.rekey().await.single_path).await;
    net.run("fault link-cut n0 n1").fails(2, "have no link");
}

#[tokio::test]
async fn an_added_link_may_have_devices_with_their_own_ca_and_names() {
    // Another network's simulator, run alone, stands in for a vendor's devices.
    let vendor = "node = [{ name = 'sa1' }, { name = 'sa2' }]\nlink = [{ ends = ['sa1', 'sa2'], kbps = 20 }]";
    let vendor = Net::prepare(vendor, Default::default());
    let simulator = vendor.layout().simulator("localhost");
    let _devices = Daemon::start(&simulator.start_command(KEYBRAID.as_ref()), &simulator.log());
    let url = vendor.cluster.settings("sa1").unwrap().devices.remove(0).url;
    let end = |id| {
        format!(
            "{{ url = '{url}', sae_id = '{id}', cert = 'nodes/{id}/node.pem', key = 'nodes/{id}/node.key' }}"
        )
    };
    let file = vendor.dir().join("device.toml");
    std::fs::write(&file, format!("ca = 'ca.pem'\nends = [{}, {}]", end("sa1"), end("sa2"))).unwrap();

    let net = Net::start(&chain(3, 20.0)).await;
    net.run(&format!("admin add-link n2 n0 --kbps 20 --device {}", file.display())).succeeds();
    let mut pair = net.pair();
    until("keys take two paths", async || !pair.rekey().await.single_path).await;
    net.run("fault link-cut n0 n2").fails(2, "has real devices");
}

#[tokio::test]
async fn a_new_relay_takes_over_from_one_that_is_drained_and_then_retired() {
    let scratch = Scratch::new();
    let up = Up::start(scratch.path(), SMALL).await;
    let (dir, mut pair) = (&up.dir, Pair::enrolled(&up.dir, "alice", "bob"));
    let is_listed = |node| ClusterFile::read(dir).unwrap().nodes.contains_key(node);
    run_in(dir, "admin add-node centre --relay-only --link west=10 --link east=10").succeeds();
    until("`up` starts it", async || is_listed("centre") && run_in(dir, "admin sync").code == Some(0)).await;

    run_in(dir, "admin drain north").succeeds();
    rekey_until_relays(dir, &mut pair, |relays| relays == ["centre", "south"]).await;
    run_in(dir, "admin undrain north").succeeds();
    rekey_until_relays(dir, &mut pair, |relays| relays.contains(&"north")).await;

    run_in(dir, "admin retire-node north").succeeds();
    until("`up` stops it", async || !is_listed("north")).await;
    rekey_until_relays(dir, &mut pair, |relays| relays == ["centre", "south"]).await;
}

#[tokio::test]
async fn a_dead_machine_is_replaced_and_its_identity_shut_out() {
    let scratch = Scratch::new();
    let up = Up::start(scratch.path(), SMALL).await;
    let (mut pair, old) = (Pair::enrolled(&up.dir, "alice", "bob"), scratch.path().join("old-machine"));
    let (waiting, _) = pair.issue().await;
    kill_process(Pid::from_raw(up.file.nodes["east"].pid as i32).unwrap(), Signal::KILL).unwrap();
    copy_folder(&up.dir.join("nodes/east"), &old);

    run_in(&up.dir, "admin replace east").succeeds();
    pair.collect(&waiting).await;
    pair.rekey().await;
    let read = |path: std::path::PathBuf| std::fs::read_to_string(path).unwrap();
    assert_ne!(read(old.join("storage.key")), read(up.dir.join("nodes/east/storage.key")));

    // The old machine comes back at the same address. It is not sent its successor's private key.
    let successor = ClusterFile::read(&up.dir).unwrap().nodes["east"].pid;
    kill_process(Pid::from_raw(successor as i32).unwrap(), Signal::KILL).unwrap();
    until("the port is free", async || pair.slave.enc_keys_status("alice").await.is_none()).await;
    let (config, key) = (old.join("node.toml"), read(old.join("node.key")));
    let _old =
        Daemon::start(&[KEYBRAID, "node", "--config", config.to_str().unwrap()], &old.join("node.log"));
    until("the old machine answers", async || pair.slave.enc_keys_status("alice").await.is_some()).await;
    run_in(&up.dir, "admin sync").fails(1, "its certificate is revoked");
    assert_eq!(read(old.join("node.key")), key);
    assert_eq!(pair.slave.enc_keys_status("alice").await, Some(503));
}

/// A device table for the network's own simulator, under names that it does not know, so that it yields nothing.
fn dry_device(net: &Net, shown: &str) -> String {
    let (url, dir) = (net.cluster.settings("n0").unwrap().devices.remove(0).url, net.dir().display());
    let own = format!("{dir}/nodes/{shown}/node");
    let end = |id| format!("{{ url = '{url}', sae_id = '{id}', cert = '{own}.pem', key = '{own}.key' }}");
    format!("ca = '{dir}/ca.pem'\nends = [{}, {}]\n", end("near"), end("far"))
}

#[tokio::test]
async fn no_key_is_served_from_devices_that_have_been_replaced() {
    let (net, scratch) = (Net::start(&chain(3, 20.0)).await, Scratch::new());
    let (mut pair, file) = (net.pair(), scratch.path().join("device.toml"));
    until("the stock has key", async || {
        pair.rekey().await;
        net.status("n0").await.stocks.iter().any(|stock| stock.working_bytes >= 64)
    })
    .await;
    let (waiting, _) = pair.issue().await;
    std::fs::write(&file, dry_device(&net, "n0")).unwrap();
    net.run("admin retire-link n1 n2").succeeds();
    net.run(&format!("admin add-link n1 n2 --kbps 20 --device {}", file.display())).succeeds();
    assert!(pair.try_issue().await.is_err());
    pair.collect(&waiting).await;
}

#[tokio::test]
async fn no_key_is_served_that_crossed_a_relay_in_hostile_hands() {
    let mut net = Net::start(&chain(3, 20.0)).await;
    let mut pair = net.pair();
    until("the stock has key", async || {
        pair.rekey().await;
        net.status("n0").await.stocks.iter().any(|stock| stock.working_bytes >= 64)
    })
    .await;
    let (waiting, _) = pair.issue().await;
    net.kill("n1");
    net.run("admin replace n1 --force").succeeds();
    assert!(pair.try_issue().await.is_err());
    pair.collect(&waiting).await;
}

#[test]
fn a_link_gets_a_new_generation_whenever_a_device_leaves_it_and_only_then() {
    let (net, scratch) = (Net::prepare(&chain(2, 20.0), Default::default()), Scratch::new());
    let (device, renewed) = (dry_device(&net, "n0"), dry_device(&net, "n1"));
    let other = device.replace("'far'", "'other'");
    let file = scratch.path().join("network.toml");
    let nodes = chain(2, 20.0).split("[[link]]").next().unwrap().to_owned();
    let mut last = 0;
    let mut has_changed = || {
        let generation = Operator::open(net.dir()).unwrap().map.links[0].generation;
        for node in ["n0", "n1"] {
            assert!(net.cluster.settings(node).unwrap().devices.iter().all(|it| it.generation == generation));
        }
        std::mem::replace(&mut last, generation) != generation
    };
    for (devices, has_left) in [
        (vec![&device], true),
        (vec![&renewed], false),
        (vec![&renewed, &other], false),
        (vec![&other, &renewed], true),
        (vec![&other], true),
    ] {
        let link = |device| format!("[[link]]\nends = ['n0', 'n1']\nkbps = 20\n[link.device]\n{device}");
        std::fs::write(&file, nodes.clone() + &String::from_iter(devices.iter().map(link))).unwrap();
        net.run(&format!("admin --offline apply --yes {}", file.display())).succeeds();
        assert_eq!(has_changed(), has_left, "{devices:?}");
    }

    let settings = net.layout().node("n1").config();
    for (from, to, has_left) in [
        ("[[device]]", "[[device]]\nstore_keys = 9", false),
        ("https://127.0.0.1:", "https://localhost:", true),
    ] {
        let text = std::fs::read_to_string(&settings).unwrap();
        assert!(text.contains(from), "{text}");
        std::fs::write(&settings, text.replace(from, to)).unwrap();
        net.run("admin --offline sync").succeeds();
        assert_eq!(has_changed(), has_left, "{to}");
    }

    let ca = net.cluster.settings("n1").unwrap().devices.remove(0).ca.unwrap();
    let [second, third, fourth] = ["second", "third", "fourth"]
        .map(|vendor| keybraid_tls::Authority::create(vendor).unwrap().pem().cert.clone());
    let both = std::fs::read_to_string(settings.with_file_name(&ca)).unwrap() + &second;
    for (certificates, has_left) in [(both, false), (second, false), (third, true)] {
        std::fs::write(settings.with_file_name(&ca), certificates).unwrap();
        net.run("admin --offline sync").succeeds();
        assert_eq!(has_changed(), has_left, "after its CA's file was overwritten");
    }
    std::fs::write(settings.with_file_name("vendor.pem"), fourth).unwrap();
    let text = std::fs::read_to_string(&settings).unwrap();
    std::fs::write(&settings, text.replace(ca.to_str().unwrap(), "vendor.pem")).unwrap();
    for has_left in [true, false] {
        net.run("admin --offline sync").succeeds();
        assert_eq!(has_changed(), has_left, "after another CA's file was named");
    }

    let text = std::fs::read_to_string(&settings).unwrap();
    let named = "ca = \"vendor.pem\"";
    for (line, has_left) in [("", true), ("ca = 'ca.pem'", false), (named, true)] {
        std::fs::write(&settings, text.replace(named, line)).unwrap();
        net.run("admin --offline sync").succeeds();
        assert_eq!(has_changed(), has_left, "with {line:?}");
    }
    for unrecorded in [settings.with_file_name("vendor.pem"), "../n0/ca.pem".into(), "absent.pem".into()] {
        std::fs::write(&settings, text.replace(named, &format!("ca = {unrecorded:?}"))).unwrap();
        net.run("admin --offline sync").fails(2, "must be a file within its bundle");
    }
}

#[test]
fn a_device_keeps_its_series_until_its_link_is_retired() {
    let (net, scratch) = (Net::prepare(&chain(2, 20.0), Default::default()), Scratch::new());
    let file = scratch.path().join("network.toml");
    let apply = |series: &str| {
        let network = format!("{}[link.device]\n{}{series}\n", chain(2, 20.0), dry_device(&net, "n0"));
        std::fs::write(&file, network).unwrap();
        net.run(&format!("admin --offline apply --yes {}", file.display()))
    };
    apply("").succeeds();
    apply("id_series = 'first'").succeeds();
    for series in ["id_series = 'second'", ""] {
        apply(series).fails(2, "must keep its id_series");
    }

    let settings = net.layout().node("n1").config();
    let text = std::fs::read_to_string(&settings).unwrap();
    std::fs::write(&settings, text.replace("\"first\"", "\"second\"")).unwrap();
    net.run("admin --offline sync").fails(2, "must keep its id_series");
    std::fs::write(&settings, text).unwrap();

    let renamed = std::fs::read_to_string(&file).unwrap() + "id_series = 'second'\n";
    for network in [renamed.split("[[link]]").next().unwrap(), &renamed] {
        std::fs::write(&file, network).unwrap();
        net.run(&format!("admin --offline apply --yes {}", file.display())).succeeds();
    }
    assert_eq!(net.cluster.settings("n1").unwrap().devices[0].id_series.as_deref(), Some("second"));
}

#[test]
fn two_devices_at_one_address_may_each_have_a_series_but_not_swap_them() {
    let (net, scratch) = (Net::prepare(&chain(2, 20.0), Default::default()), Scratch::new());
    let tables = [("n0", 'a'), ("n1", 'b')]
        .map(|(shown, series)| format!("{}id_series = '{series}'", dry_device(&net, shown)));
    let (file, settings) = (scratch.path().join("device.toml"), net.layout().node("n1").config());
    net.run("admin --offline retire-link n0 n1").succeeds();
    for table in tables {
        std::fs::write(&file, table).unwrap();
        net.run(&format!("admin --offline add-link n0 n1 --kbps 20 --device {}", file.display())).succeeds();
    }
    net.run("admin --offline drain n0").succeeds();

    let text = std::fs::read_to_string(&settings).unwrap();
    let swapped = text.replace("\"a\"", "'b'").replace("\"b\"", "'a'");
    std::fs::write(&settings, swapped).unwrap();
    net.run("admin --offline sync").fails(2, "must keep its id_series");
}
