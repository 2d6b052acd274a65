//! An operator enrols, revokes and restricts applications while the network runs.

use keybraid_cluster::ClusterFile;
use keybraid_config::admin_api::CONFIGURATION_PATH;
use keybraid_etsi::Request;

use crate::harness::*;

#[tokio::test]
async fn an_enrolled_application_gets_keys_at_once() {
    let scratch = Scratch::new();
    let up = Up::start(scratch.path(), SMALL).await;
    let enrolled = run_in(&up.dir, "admin enrol carol --node east --priority critical --shielded").succeeds();
    let listed = &ClusterFile::read(&up.dir).unwrap().apps["carol"];
    assert!(enrolled.stdout.contains(listed.cert.to_str().unwrap()));
    assert!(Pair::enrolled(&up.dir, "carol", "alice").rekey().await.shielded);
}

#[tokio::test]
async fn revocation_closes_connections_and_outlasts_a_lost_disk_and_a_new_enrolment() {
    let mut net = Net::start(SMALL).await;
    let (old_alice, bob, status) = (net.app("alice"), net.app("bob"), Request::status("bob"));
    let mut connection = old_alice.endpoint.connect().await.unwrap();
    assert_eq!(connection.send(&status).await.unwrap().status, 200);

    net.run("admin revoke alice").succeeds();
    until("the connection is closed", async || match connection.send(&status).await {
        Ok(reply) if reply.status == 200 => panic!("a revoked application was served"),
        outcome => outcome.is_err(),
    })
    .await;
    assert_eq!(bob.enc_keys_status("alice").await, Some(400));

    net.kill("west");
    std::fs::remove_dir_all(net.layout().node("west").data()).unwrap();
    net.restart("west");
    net.cluster.wait_ready(PATIENCE).await.unwrap();
    assert!(matches!(old_alice.enc_keys_status("bob").await, None | Some(401)));

    net.run("admin enrol alice --node west").succeeds();
    net.pair().rekey().await;
    net.run("admin renew --app alice").succeeds();
    net.pair().rekey().await;
    assert!(matches!(old_alice.enc_keys_status("bob").await, None | Some(401)));
}

/// East stands for a rogue node: it issued a key in the name of an application that is not its own.
#[tokio::test]
async fn a_key_is_collected_only_if_the_masters_own_node_issued_it() {
    let net = Net::start(SMALL).await;
    net.run("admin enrol carol --node east").succeeds();
    let (issued, _) = Pair::enrolled(net.dir(), "carol", "alice").issue().await;
    net.run("admin revoke carol").succeeds();
    net.run("admin enrol carol --node west").succeeds();
    net.run("admin enrol dave --node west").succeeds();
    // An earlier carol lived at east, so her keys are gone. No dave ever did.
    for (master, status) in [("carol", 400), ("dave", 401)] {
        let collect = Request::dec_keys(master, &[issued.id]);
        assert_eq!(net.app("alice").send(&collect).await.unwrap().status, status);
    }
}

#[tokio::test]
async fn a_restricted_application_pairs_only_with_its_peers() {
    let net = Net::start(SMALL).await;
    net.run("admin enrol carol --node east").succeeds();
    net.run("admin restrict alice bob").succeeds();
    net.pair().rekey().await;
    assert_eq!(net.app("alice").enc_keys_status("carol").await, Some(401));
    assert_eq!(net.app("carol").enc_keys_status("alice").await, Some(401));

    net.run("admin unrestrict alice").succeeds();
    Pair::enrolled(net.dir(), "carol", "alice").rekey().await;
}

#[tokio::test]
async fn only_an_operator_can_change_a_node() {
    let net = Net::start(SMALL).await;
    let (layout, reload) = (net.layout(), Request::post(CONFIGURATION_PATH, "{}"));
    let url = net.cluster.operator().unwrap().map.nodes.swap_remove(0).url;
    let callers = [
        (layout.operator(), true),
        (layout.application("alice"), false),
        (layout.node("north").identity(), false),
        (layout.simulator("localhost").identity(), false),
    ];
    for (files, allowed) in callers {
        let caller = App::calling(&url, layout, files.read().unwrap().credentials().unwrap());
        assert_eq!(caller.send(&reload).await.is_ok_and(|reply| reply.status == 200), allowed, "{files:?}");
    }
}

#[test]
fn a_refused_change_is_explained_and_changes_nothing() {
    let net = Net::prepare(SMALL, Default::default());
    let contents = || -> std::collections::BTreeMap<_, _> {
        files_under(net.dir()).into_iter().map(|file| (file.clone(), std::fs::read(file).unwrap())).collect()
    };
    let before = contents();
    for (change, explanation) in [
        ("enrol alice --node east", "already enrolled"),
        ("enrol carol --node north", "relay_only"),
        ("enrol carol --node nowhere", "no node named"),
        ("enrol carol --node east --peer nobody", "no application named \"nobody\""),
        ("enrol line\nbreak --node east", "control characters"),
        ("revoke nobody", "no application named"),
        ("restrict alice nobody", "no application named"),
        ("add-link west west --kbps 10", "itself"),
        ("add-link west east --kbps NaN", "kbps"),
        ("retire-link west east", "have no link"),
        ("add-node west", "never used again"),
        ("retire-node west", "revoke its applications first"),
        ("replace west --host elsewhere", "localhost"),
        ("renew --node nowhere", "no node named"),
    ] {
        net.run(&format!("admin {change}")).fails(2, explanation);
        assert!(contents() == before, "{change} changed the directory");
    }
}
