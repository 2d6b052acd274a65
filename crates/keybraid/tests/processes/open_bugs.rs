//! Known issues that plain calls show. Each test asserts what should happen, and is expected to fail.

use keybraid_bugs::open_bug_async;
use keybraid_etsi::{Reply, Request};

use crate::harness::*;

/// Its first answer that is no refusal.
async fn settled(app: &App, request: &Request) -> Reply {
    eventually(async || match app.send(request).await {
        Ok(reply) if reply.status != 503 => Ok(reply),
        other => Err(other.map(|reply| reply.status)),
    })
    .await
}

fn lose_disk(net: &mut Net, node: &str) {
    net.kill(node);
    std::fs::remove_dir_all(net.layout().node(node).data()).unwrap();
    net.restart(node);
}

/// A replay sends the very same bytes, and must be refused.
#[tokio::test]
async fn a_slave_that_drops_a_whole_reply_and_reuses_its_connection_gets_the_key_again() {
    let net = Net::start(SMALL).await;
    let mut pair = net.pair();
    let (key, _) = pair.issue().await;
    pair.collect(&key).await;
    let again = settled(&pair.slave, &Request::dec_keys("alice", &[key.id])).await;
    open_bug_async("C17", "the key was lost", async { assert_eq!(again.status, 200, "the key was lost") })
        .await;
}

#[tokio::test]
async fn a_key_between_two_applications_of_one_node_survives_its_disk() {
    let mut net = Net::start(SMALL).await;
    net.run("admin enrol anna --node west").succeeds();
    let mut pair = Pair::enrolled(net.dir(), "alice", "anna");
    let (key, _) = pair.issue().await;
    lose_disk(&mut net, "west");
    let reply = settled(&pair.slave, &Request::dec_keys("alice", &[key.id])).await;
    open_bug_async("L33", "the key was lost", async { assert_eq!(reply.status, 200, "the key was lost") })
        .await;
}

#[tokio::test]
async fn a_masters_retry_gets_the_same_key_after_its_node_has_lost_its_disk() {
    let mut net = Net::start(SMALL).await;
    let (alice, call) = (net.app("alice"), Request::enc_keys("bob", 1, 256).with_idempotency_key("once"));
    let first = settled(&alice, &call).await.keys().unwrap().keys;
    lose_disk(&mut net, "west");
    let retried = settled(&alice, &call).await.keys().unwrap().keys;
    open_bug_async("W5", "got a new key", async { assert_eq!(retried, first, "the retry got a new key") })
        .await;
}
