//! A network file as the one source of truth: `apply`, `export`, drift, and `plan` on a running network.

use std::path::Path;

use keybraid_cluster::Operator;
use keybraid_etsi::Request;
use keybraid_model::{self as model, Link, Network};
use serde_json::Value;

use crate::harness::*;

fn exported(dir: &Path) -> Network {
    Network::parse(&run_in(dir, "admin export").succeeds().stdout, "exported.toml").unwrap()
}

fn drift(dir: &Path) -> Vec<String> {
    let status: Value = serde_json::from_str(&run_in(dir, "status --json --seconds 1").stdout).unwrap();
    serde_json::from_value(status["drift"].clone()).unwrap()
}

async fn edition(dir: &Path) -> u64 {
    let operator = Operator::open(dir).unwrap();
    operator.status(operator.node_id("west").unwrap()).await.unwrap().revision.edition
}

#[tokio::test]
async fn an_edited_file_becomes_the_running_network_in_one_change() {
    let scratch = Scratch::new();
    let (up, file) = (Up::start(scratch.path(), SMALL).await, scratch.path().join("edited.toml"));
    let (dir, apply) = (&up.dir, format!("admin apply {}", file.display()));
    let mut network = exported(dir);
    assert_eq!(network, Network::parse(SMALL, "small.toml").unwrap());

    let [west, east] = ["west", "east"].map(|name| network.node_id(name).unwrap());
    network.nodes[east.index()].apps.extend((0..500).map(|n| model::App::named(format!("app{n}"))));
    network.nodes[west.index()].apps[0].shielded = true;
    network.links[0].kbps = 300.0;
    network.nodes.push(model::Node { name: "centre".into(), ..Default::default() });
    let centre = network.node_id("centre").unwrap();
    network.links.extend([west, east].map(|end| Link::simulated(end, centre, 40.0, 0.0)));
    std::fs::write(&file, network.to_toml()).unwrap();

    let shown = run_in(dir, &format!("{apply} --dry-run")).succeeds().stdout;
    for line in
        ["enrol application \"app499\"", "shielded default -> true", "-> 300.0", "add node \"centre\""]
    {
        assert!(shown.contains(line), "{line} is not in {shown}");
    }
    assert!(edition(dir).await == 1 && !dir.join("apps/app0.pem").exists());
    run_in(dir, &apply).succeeds();
    assert_eq!((edition(dir).await, exported(dir)), (2, network.clone()));
    assert!(Pair::enrolled(dir, "alice", "app499").rekey().await.shielded);
    assert!(
        std::fs::read_to_string(dir.join("links/localhost/links.toml")).unwrap().contains("kbps = 300.0")
    );
    until("the new node runs", async || run_in(dir, &apply).code == Some(0)).await;
    assert_eq!((edition(dir).await, drift(dir)), (2, vec![]));

    // A change made past the file shows, and the file takes it away only when told to.
    run_in(dir, "admin enrol carol --node east").succeeds();
    assert!(matches!(&drift(dir)[..], [line] if line.ends_with("would revoke application \"carol\"")));
    let carol = App::enrolled(dir, "carol");
    network.nodes.pop();
    network.links.truncate(network.links.len() - 2);
    std::fs::write(&file, network.to_toml()).unwrap();
    run_in(dir, &apply).fails(2, "--yes");
    assert_eq!(carol.send(&Request::status("alice")).await.unwrap().status, 200);
    run_in(dir, &format!("{apply} --yes")).succeeds();
    assert!(matches!(carol.enc_keys_status("alice").await, None | Some(401)));
    assert_eq!((exported(dir), drift(dir)), (network, vec![]));
}

#[tokio::test]
async fn status_names_the_nodes_that_differ_from_the_directory() {
    let deployed = Deployed::bundle();
    let (dir, _running, copy) = (&deployed.dir, deployed.start_all(), deployed.machine("copy"));
    deployed.sync().await;
    copy_folder(dir, &copy);
    let settings = dir.join("nodes/east/node.toml");
    std::fs::write(&settings, std::fs::read_to_string(&settings).unwrap() + "# edited\n").unwrap();
    assert!(matches!(&drift(dir)[..], [line] if line.starts_with("\"east\": the settings")));

    run_in(dir, "admin --offline drain north").succeeds();
    assert!(matches!(&drift(dir)[..], [line] if line.contains("\"west\"") && line.contains("admin sync")));
    deployed.sync().await;
    assert_eq!(drift(dir), [""; 0]);
    assert!(matches!(&drift(&copy)[..], [line] if line.contains("admin pull")));
}

#[test]
fn a_links_rare_bursts_survive_an_export_and_can_be_changed() {
    let (net, scratch) = (Net::prepare(SMALL, Default::default()), Scratch::new());
    let (file, add) = (scratch.path().join("file.toml"), "admin --offline add-link south north --kbps 0.1");
    net.run(&format!("{add} --burst-s 1")).fails(2, "burst_s");
    net.run(&format!("{add} --burst-s 10800")).succeeds();
    net.run(add).fails(2, "the same `burst_s`");
    let text = net.run("admin --offline export").succeeds().stdout;
    let apply = |text: &str| {
        std::fs::write(&file, text).unwrap();
        net.run(&format!("admin --offline apply {}", file.display())).succeeds().stdout
    };
    assert!(text.contains("burst_s = 10800") && apply(&text).starts_with("Changes: 0."), "{text}");
    assert!(apply(&text.replace("10800", "5400")).contains("burst_s 10800.0 -> 5400.0"));
    assert!(net.run("admin --offline export").succeeds().stdout.contains("burst_s = 5400"));
}

#[test]
fn links_with_real_devices_survive_an_export() {
    let (net, scratch) = (Net::prepare(SMALL, Default::default()), Scratch::new());
    let (file, dir) = (scratch.path().join("file.toml"), net.dir().display());
    let end = |name| {
        let own = format!("{dir}/nodes/{name}/node");
        format!(
            "{{ url = 'https://{name}.example', sae_id = 'sae-{name}', cert = '{own}.pem', key = '{own}.key' }}"
        )
    };
    std::fs::write(&file, format!("ca = '{dir}/ca.pem'\nends = [{}, {}]", end("south"), end("north")))
        .unwrap();
    net.run(&format!("admin --offline add-link south north --kbps 9 --device {}", file.display())).succeeds();
    let apply = |text: &str| {
        std::fs::write(&file, text).unwrap();
        net.run(&format!("admin --offline apply --dry-run {}", file.display())).succeeds().stdout
    };
    let text = net.run("admin --offline export").succeeds().stdout;
    assert!(!text.contains("PRIVATE KEY") && apply(&text).starts_with("Changes: 0."), "{text}");
    assert!(apply(&text.replace("sae-north", "other")).starts_with("! replace the devices of link"));
}

#[tokio::test]
async fn a_copy_that_pulls_a_renewed_device_certificate_can_still_reach_a_standby() {
    let fleet = Fleet::start(&SMALL.replace("apps = [\"alice", "standby = true, apps = [\"alice")).await;
    let (file, dir) = (fleet.folder("file.toml"), fleet.dir.display());
    // The device never answers, and any identity will do.
    let device = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = device.local_addr().unwrap();
    let end = |name| {
        let own = format!("{dir}/nodes/{name}/node");
        format!("{{ url = 'https://{address}', sae_id = '{name}', cert = '{own}.pem', key = '{own}.key' }}")
    };
    std::fs::write(&file, format!("ca = '{dir}/ca.pem'\nends = [{}, {}]", end("west"), end("east"))).unwrap();
    fleet.admin(&format!("add-link west east --kbps 9 --device {}", file.display())).succeeds();
    let copy = fleet.copy();
    for kind in ["pem", "key"] {
        let own = fleet.dir.join(format!("nodes/west/devices/east/client.{kind}"));
        std::fs::remove_file(&own).unwrap();
        std::fs::copy(fleet.dir.join(format!("apps/alice.{kind}")), own).unwrap();
    }
    fleet.admin("sync").succeeds();
    run_in(&copy, "admin pull").succeeds();
}

#[tokio::test]
async fn plan_sizes_a_running_network_from_what_it_measures() {
    let net = Net::start(SMALL).await;
    let plan =
        || -> Value { serde_json::from_str(&net.run("plan --seconds 2 --json").succeeds().stdout).unwrap() };
    assert_eq!(plan()["phases"][0]["demand_kbps"], 0.0);
    net.run("fault link-cut west north").succeeds();
    let mut pair = net.pair();
    let measured = eventually(async || {
        for _ in 0..10 {
            pair.rekey().await;
        }
        Some(plan()).filter(|plan| plan["links"] == 3).ok_or("the cut link still yields key")
    })
    .await;
    let phase = &measured["phases"][0];
    assert!(phase["demand_kbps"].as_f64() > Some(0.0) && phase["supply"].as_f64() > Some(0.0), "{phase}");
    assert!(phase["bottleneck"].to_string().contains("south"), "{phase}");
}

#[test]
fn a_node_to_which_an_application_has_moved_cannot_become_a_relay() {
    let deployed = Deployed::bundle();
    let (dir, file) = (&deployed.dir, deployed.machine("relay.toml"));
    run_in(dir, "admin --offline add-node spare --host 127.0.0.1").succeeds();
    let exported = run_in(dir, "admin --offline export").succeeds();
    std::fs::write(&file, exported.stdout.replace("name = \"spare\"", "name = \"spare\", relay_only = true"))
        .unwrap();
    let apply = format!("admin --offline apply {} --dry-run", file.display());
    run_in(dir, &apply).succeeds();
    run_in(dir, "admin --offline move alice --node spare").succeeds();
    run_in(dir, &apply).fails(2, "\"alice\" must move first");
}
