//! What an operator can do with a foreign application.

use serde_json::{Value, json};

use super::operator;

/// W453.
#[test]
fn a_node_that_knows_no_gateways_pairs_a_foreign_application_with_none() {
    let net = operator("alice", "zoe", false);
    let text = std::fs::read_to_string(net.layout().applications()).unwrap();
    let zoe: Value = serde_json::from_str(text.lines().find(|line| line.contains("zoe")).unwrap()).unwrap();
    assert_eq!(zoe["peers"], json!([]));
    assert!(!net.layout().application("zoe").cert.exists());
}

#[test]
fn terms_that_a_gateway_cannot_keep_are_refused() {
    let net = operator("alice", "zoe", false);
    net.run("admin --offline unrestrict zoe").fails(2, "must name its peers");
    type Edit = fn(&mut keybraid_model::App);
    let changes: [(Edit, &str); 4] = [
        (|zoe| zoe.behind = None, "revoke it first"),
        (|zoe| zoe.version_4_ids = true, "a change would give its keys other IDs"),
        (|zoe| zoe.peers = None, "must name its peers"),
        (|zoe| zoe.recovery = Some("north".into()), "is behind a gateway, so it cannot have"),
    ];
    for (change, message) in changes {
        let (mut network, file) = (net.network.clone(), net.dir().join("changed.toml"));
        change(&mut network.nodes[1].apps[0]);
        std::fs::write(&file, network.to_toml()).unwrap();
        net.run(&format!("admin --offline apply {}", file.display())).fails(2, message);
    }
}
