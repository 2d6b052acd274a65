//! S1483: between `add-ca` and `renew`, applications may still have the old `ca.pem`.

use crate::harness::*;

#[tokio::test]
async fn only_a_renewal_changes_the_ca_of_a_site() {
    let (net, scratch) = (Net::start(SMALL).await, Scratch::new());
    let mut with_old_ca = net.pair();
    net.run("admin add-ca").succeeds();
    let file = scratch.path().join("network.toml");
    let exported = net.run("admin export").succeeds().stdout;
    let mut network = keybraid_model::Network::parse(&exported, "exported.toml").unwrap();
    network.nodes.iter_mut().find(|node| node.name == "west").unwrap().balancer_host =
        Some("kms.example".into());
    std::fs::write(&file, network.to_toml()).unwrap();

    let apply = format!("admin apply {} --yes", file.display());
    for change in ["admin set-balancer west kms.example", "admin add-standby west", &apply] {
        net.run(change).fails(2, "renew --node west");
    }
    with_old_ca.rekey().await;

    net.run("admin renew --node west").succeeds();
    net.run(&apply).succeeds();
    net.pair().rekey().await;
}

#[test]
fn a_replacement_goes_ahead_and_says_that_it_has_the_new_ca() {
    let deployed = Deployed::bundle();
    let replace = || run_in(&deployed.dir, "admin --offline replace west").succeeds().stdout;
    assert!(!replace().contains("ca.pem"));
    run_in(&deployed.dir, "admin --offline add-ca").succeeds();
    assert!(replace().contains("need the new ca.pem"));
}
