//! Changes that would cut someone off, or undo an urgent one.

use std::fs::{read_to_string, write};

use keybraid_etsi::Request;
use keybraid_tls::{Authority, Role};
use rustix::process::Signal;

use super::access::is_served;
use super::bank::*;
use crate::harness::*;

#[tokio::test]
async fn a_file_leaves_alone_what_a_command_has_revoked_limited_moved_or_retired() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    net.run("admin enrol carol --node east").succeeds();
    let export = || net.run("admin export").succeeds().stdout;
    let apply = |text: &str| {
        write(bank.path("net.toml"), text).unwrap();
        bank.run(net.dir(), "admin apply @net.toml --yes").succeeds().stdout
    };
    let before = export();
    for change in [
        "revoke carol",
        "restrict bob alice",
        "cap alice 2560",
        "retire-link west north",
        "move alice --node east",
    ] {
        net.run(&format!("admin {change}")).succeeds();
    }
    let after = export();
    assert_eq!((apply(&before).matches("leave ").count(), export()), (5, after.clone()));
    assert!(!is_served(&net.app("carol"), Request::status("alice")).await);

    // Once the file agrees it is in charge again, but only of those that it revoked itself.
    apply(&after);
    apply(SMALL.replace("[\"bob\"]", "[]").as_str());
    assert_eq!(apply(&before).matches("leave ").count(), 1);
    assert!(export().contains("bob") && !export().contains("carol") && !export().contains("2560"));
}

#[tokio::test]
async fn a_certificate_renewed_on_its_node_outlives_other_changes_and_is_revoked_with_the_machine() {
    let deployed = Deployed::bundle();
    let (dir, running, machine) = (&deployed.dir, deployed.start_all(), deployed.machine("nodes/east"));
    deployed.sync().await;
    let (ca, bob) =
        (Authority::load(&dir.join("authority.pem"), &dir.join("authority.key")), App::enrolled(dir, "bob"));
    let shown = async || bob.endpoint.connect().await.unwrap().peer().unwrap().key_id;
    let renew_in_place = async || {
        let new = ca.as_ref().unwrap().issue(Role::Node, "east", &["127.0.0.1"]).unwrap();
        new.write(&machine.join("node.pem"), &machine.join("node.key")).unwrap();
        running.last().unwrap().signal(Signal::HUP);
        let key_id = new.credentials().unwrap().identity.key_id;
        until("it reloads", async || shown().await == key_id).await;
        key_id
    };

    let first = renew_in_place().await;
    run_in(dir, "admin pull").succeeds();
    assert!(run_in(dir, "admin enrol carol --node west").succeeds().stdout.contains("Kept the certificate"));
    assert_eq!(shown().await, first);
    let second = renew_in_place().await;
    run_in(dir, "admin renew --node east").succeeds();
    assert_ne!(shown().await, second);

    run_in(dir, "admin --offline replace east").succeeds();
    let map = read_to_string(dir.join("map.json")).unwrap();
    assert!(map.contains(&first) && map.contains(&second));
}

#[tokio::test]
async fn a_live_application_is_not_moved_to_a_node_that_does_not_answer() {
    let (deployed, bank) = (Deployed::bundle(), Bank::new());
    let (dir, mut running) = (&deployed.dir, deployed.start_all());
    deployed.sync().await;
    let mut network = keybraid_model::Network::parse(&run_in(dir, "admin export").stdout, "").unwrap();
    let east = network.node_id("east").unwrap();
    let apps = std::mem::take(&mut network.nodes[east.index()].apps);
    let host = Some("127.0.0.1".into());
    network.nodes.push(keybraid_model::Node { name: "new".into(), host, apps, ..Default::default() });
    network.links.push(keybraid_model::Link::simulated(east, network.node_id("new").unwrap(), 9.0, 0.0));
    write(bank.path("net.toml"), network.to_toml()).unwrap();
    for flag in ["--dry-run", "--yes"] {
        bank.run(dir, &format!("admin apply @net.toml {flag}")).fails(2, "\"new\" does not answer");
    }
    Pair::enrolled(dir, "alice", "bob").rekey().await;
    running.pop().unwrap().end(Signal::KILL).await;
    run_in(dir, "admin move alice --node east").fails(2, "\"east\" does not answer");
}

#[tokio::test]
async fn an_old_ca_is_not_dropped_under_a_second_operator() {
    let (deployed, bank) = (Deployed::bundle(), Bank::new());
    let (dir, _running) = (&deployed.dir, deployed.start_all());
    deployed.sync().await;
    let certify_olga = |round| {
        bank.sh(&format!("{KEYBRAID} request olga --role operator --key {round}.key > {round}.csr"));
        bank.run(dir, &format!("admin sign @{round}.csr --role operator --out @{round}.pem")).succeeds();
    };
    certify_olga("first");
    run_in(dir, "admin add-ca").succeeds();
    run_in(dir, "admin renew").succeeds();
    run_in(dir, "admin drop-old-cas").fails(2, "operator \"olga\", who has yet to renew");

    bank.run(dir, "admin revoke-cert @first.pem").succeeds();
    certify_olga("second");
    run_in(dir, "admin drop-old-cas").succeeds();
}

#[tokio::test]
async fn a_certificate_whose_key_nobody_is_known_to_have_is_not_installed() {
    let (deployed, bank) = (Deployed::bundle(), Bank::new());
    let (dir, _running) = (&deployed.dir, deployed.start_all());
    deployed.sync().await;
    bank.run(dir, "admin trust-ca @chain.pem --role node").succeeds();
    bank.caller("east", "issuing", "/OU=keybraid-node/CN=east", "-addext subjectAltName=IP:127.0.0.1");
    bank.caller("bob", "issuing", "/CN=bob", "");
    bank.run(dir, "admin install-cert @east.pem --yes").fails(2, "neither this directory nor node \"east\"");
    bank.run(dir, "admin --offline install-cert @east.pem").fails(2, "node.key");
    bank.run(dir, "admin install-cert @bob.pem").fails(2, "bob.key");
    assert!(dir.join("nodes/east/node.key").exists() && dir.join("apps/bob.key").exists());
    bank.run(dir, "admin install-cert @bob.pem --yes").succeeds();
}

#[tokio::test]
async fn a_certificate_for_a_device_is_replaced_only_by_one_that_is_not_older() {
    let (deployed, bank) = (Deployed::bundle(), Bank::new());
    let (dir, _running, machine) = (&deployed.dir, deployed.start_all(), deployed.machine("nodes/east"));
    let bundle = dir.join("nodes/east");
    let put = |folder: &std::path::Path, days| {
        bank.issue("own", "issuing", "/CN=sae-east", &format!("{P256} {HOLDER}"), days);
        bank.sh(&format!("cp own.pem own.key {}", folder.display()));
        bank.sh("cat own.pem")
    };
    let settings = read_to_string(bundle.join("node.toml")).unwrap();
    write(bundle.join("node.toml"), settings + "cert = 'own.pem'\nkey = 'own.key'\n").unwrap();
    put(&bundle, 10);
    deployed.sync().await;

    let renewed = put(&machine, 20);
    run_in(dir, "admin enrol carol --node west").succeeds();
    assert_eq!(read_to_string(machine.join("own.pem")).unwrap(), renewed);
    let latest = put(&bundle, 30);
    deployed.sync().await;
    assert_eq!(read_to_string(machine.join("own.pem")).unwrap(), latest);
}
