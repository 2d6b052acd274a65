//! Settings that cannot work are refused by `--check`, by a running node and before they are signed.

use std::fs;

use super::*;
use crate::harness::{Outcome, SMALL, keybraid};

type Edit = fn(&mut NodeSettings);

/// Each with a part of its message.
const MISTAKES: [(Edit, &str); 13] = [
    (|it| it.limits.key_lifetime_s = 0, "key_lifetime_s` is 0"),
    (|it| it.limits.quota_keys = 0, "quota_keys` is 0"),
    (|it| it.limits.reserve_age_s = 5, "must be at least 15"),
    (|it| it.server.requests_in_flight = 0, "requests_in_flight` is 0"),
    (|it| it.server.connections = 0, "connections` is 0"),
    (|it| it.server.threads = Some(100_000), "threads` is 100000"),
    (|it| it.audit.days = 0, "days` is 0"),
    (|it| it.audit.megabytes = 0, "megabytes` is 0"),
    (|it| drop(it.dial.insert("north".into(), "not an address".into())), "not a `host:port`"),
    (|it| it.devices.clear(), "has no `[[device]]`"),
    (|it| it.devices[0].max_keys_per_request = Some(0), "max_keys_per_request` is 0"),
    (|it| add_device(it, "west"), "to which this node has no link"),
    (|it| add_device(it, "east"), "to which this node has no link"),
];

fn add_device(settings: &mut NodeSettings, peer: &str) {
    let device = keybraid_config::DeviceSettings { peer: peer.into(), ..settings.devices[0].clone() };
    settings.devices.push(device);
}

fn edited(good: &NodeSettings, edit: Edit) -> String {
    let mut settings = good.clone();
    edit(&mut settings);
    settings.to_text().unwrap()
}

/// Leaves the edit in the operator's directory.
fn check(net: &Net, text: String) -> Outcome {
    let path = net.layout().node("west").config();
    fs::write(&path, text).unwrap();
    keybraid(&["node", "--check", "--config", path.to_str().unwrap()])
}

#[test]
fn neither_a_check_nor_an_operator_passes_them() {
    let net = Net::prepare(SMALL, Default::default());
    let good = net.cluster.settings("west").unwrap();
    let listeners: [(Edit, &str); 2] = [
        (|it| it.peer_listen = it.api_listen, "two listeners share"),
        (
            |it| it.monitor_listen = format!("[::]:{}", it.api_listen.port()).parse().ok(),
            "two listeners share",
        ),
    ];
    for (edit, cause) in MISTAKES.into_iter().chain(listeners) {
        check(&net, edited(&good, edit)).fails(2, cause);
        net.run("admin --offline sync").fails(2, cause);
    }
    check(&net, edited(&good, |it| it.storage_key = "storage.kye".into())).fails(2, "storage.kye");
    check(&net, edited(&good, |_| ())).succeeds();
    fs::write(net.layout().node("west").folder.join(&good.storage_key), "short").unwrap();
    check(&net, edited(&good, |_| ())).fails(2, "needs at least 32");
}

#[tokio::test]
async fn a_running_node_refuses_them_and_serves_on() {
    let net = Net::start(SMALL).await;
    let good = net.cluster.settings("west").unwrap();
    for (edit, cause) in MISTAKES {
        let update = Update { settings: Some(edited(&good, edit)), ..Update::default() };
        let refusal = push(&net, "west", update).await.success().expect_err(cause).to_string();
        assert!(refusal.contains(cause), "{refusal}");
    }
    net.pair().rekey().await;
}

/// L936
#[tokio::test]
async fn a_lifetime_is_raised_only_by_signing_it() {
    let net = Net::start(SMALL).await;
    let good = net.cluster.settings("west").unwrap();
    let (day, longer): (Edit, Edit) =
        (|it| it.limits.key_lifetime_s = 86_400, |it| it.limits.key_lifetime_s = 86_401);
    let set = async |edit| {
        let update = Update { settings: Some(edited(&good, edit)), ..Update::default() };
        push(&net, "west", update).await.success().map(drop).map_err(|it| it.to_string())
    };
    assert!(set(day).await.unwrap_err().contains("the signed map allows this node 3600"));
    check(&net, edited(&good, day)).fails(2, "the signed map allows this node 3600");
    net.run("admin sync").succeeds();
    assert!(set(longer).await.unwrap_err().contains("allows this node 86400"));
    set(|_| ()).await.unwrap();
    net.run("admin sync").succeeds();
    set(day).await.expect("it has had that lifetime");
}

/// A node that catches up from its neighbours gets the map, but not its own settings.
#[test]
fn a_check_passes_the_device_of_a_link_that_was_retired() {
    for change in ["retire-link west north", "retire-node north"] {
        let net = Net::prepare(SMALL, Default::default());
        let earlier = net.cluster.settings("west").unwrap();
        net.run(&format!("admin --offline --force {change}")).succeeds();
        check(&net, edited(&earlier, |_| ())).succeeds();
        check(&net, edited(&earlier, |it| add_device(it, "east"))).fails(2, "to which this node has no link");
    }
}

/// W2876
#[tokio::test]
async fn a_check_beside_the_running_node_refuses_a_storage_key_that_does_not_open_its_data() {
    let net = Net::start(SMALL).await;
    let config = net.layout().node("east").config();
    let check = || keybraid(&["node", "--check", "--config", config.to_str().unwrap()]);
    check().succeeds();
    fs::write(config.with_file_name("storage.key"), "5a".repeat(32)).unwrap();
    check().fails(2, "storage secret has changed");
    net.pair().rekey().await;
}
