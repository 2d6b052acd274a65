//! Slaves that do not read their replies, slaves that never collect, and masters whose node loses its disk.

use std::process::Command;
use std::time::Duration;

use keybraid_core::{AlarmKind, Refusal};
use keybraid_etsi::Connection;

use super::*;
use crate::harness::until;

/// Sends the request, and closes the connection without looking at what comes back.
async fn ask_and_hang_up(mut connection: Connection, request: &Request) {
    tokio::select! {
        biased;
        _ = connection.send(request) => {}
        () = std::future::ready(()) => {}
    }
}

#[tokio::test]
async fn a_slave_that_hangs_up_or_gives_up_on_a_paused_node_loses_no_key() {
    let mut net = Net::start(NETWORK).await;
    let (mut pair, east) = (net.pair(), net.id("east"));
    for round in 0..20 {
        let (key, _) = pair.issue().await;
        let mut connection = pair.slave.endpoint.connect().await.unwrap();
        connection.send(&Request::status("alice")).await.unwrap();
        net.cluster.pause(east).unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
        ask_and_hang_up(connection, &Request::dec_keys("alice", &[key.id])).await;
        // Neither a long pause nor a late retry may finish the key.
        if round == 0 {
            tokio::time::sleep(Duration::from_secs(4)).await;
        }
        net.cluster.resume(east).unwrap();
        if round == 1 {
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
        pair.collect(&key).await;
    }
}

#[tokio::test]
async fn a_reply_that_is_closed_on_unread_comes_again_marked() {
    let net = Net::start(NETWORK).await;
    let mut pair = net.pair();
    let (key, _) = pair.issue().await;
    let collect = Request::dec_keys("alice", &[key.id]);
    let mut connection = pair.slave.endpoint.connect().await.unwrap();
    {
        let mut sent = std::pin::pin!(connection.send(&collect));
        let begun = std::future::poll_fn(|cx| std::task::Poll::Ready(sent.as_mut().poll(cx).is_pending()));
        assert!(begun.await);
    }
    until("it is sent", async || net.status("east").await.counters.keys_delivered == 1).await;
    drop(connection);
    let again = served(&pair.slave, &collect).await;
    assert_eq!((again.keys, again.extension.possible_repeat), (vec![key], true));
}

/// As when a proxy has taken the reply, or the slave's library has while its event loop was stalled.
#[tokio::test]
async fn a_reply_that_is_taken_and_closed_on_late_comes_again_seconds_later() {
    let net = Net::start(NETWORK).await;
    let mut pair = net.pair();
    let (key, _) = pair.issue().await;
    let collect = Request::dec_keys("alice", &[key.id]);
    let mut connection = pair.slave.endpoint.connect().await.unwrap();
    connection.send(&collect).await.unwrap().keys().unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    drop(connection);
    tokio::time::sleep(Duration::from_secs(5)).await;
    let again = served(&pair.slave, &collect).await;
    assert_eq!((again.keys, again.extension.possible_repeat), (vec![key], true));
}

/// L1490 and L1482. The node sees the same if a library or a proxy has taken the reply, and the slave has not.
#[tokio::test]
async fn a_reply_that_is_taken_and_closed_on_at_once_comes_again_until_it_is_seen_to_be_read() {
    let net = Net::start(NETWORK).await;
    let mut pair = net.pair();
    for token in [None, Some("the first try")] {
        let (key, _) = pair.issue().await;
        let collect = Request::dec_keys("alice", &[key.id]);
        let first = token.into_iter().fold(collect.clone(), Request::with_idempotency_key);
        served(&pair.slave, &first).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        let again = once_recovered(async || pair.slave.dec_keys("alice", &key).await).await.unwrap();
        assert_eq!((again.keys, again.extension.possible_repeat), (vec![key], true));
        assert_eq!(send(&pair.slave, &collect).await.status, 400);
    }
}

/// Both go over one connection.
#[tokio::test]
#[ignore = "needs curl"]
async fn a_second_fetch_by_curl_is_refused() {
    let net = Net::start(NETWORK).await;
    let (key, _) = net.pair().issue().await;
    let (bob, east) = (net.layout().application("bob"), &map(&net).nodes[net.id("east").index()]);
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--write-out", "%{stderr}%{http_code} "]);
    curl.arg("--cacert").arg(net.layout().ca()).arg("--cert").arg(bob.cert).arg("--key").arg(bob.key);
    let url = format!("{}/api/v1/keys/alice/dec_keys?key_ID={}", east.url, key.id);
    let output = curl.args([&url, &url]).output().unwrap();
    assert_eq!(output.stderr, b"200 400 ", "{output:?}");
    assert!(
        String::from_utf8_lossy(&output.stdout).contains("one or more keys specified are not found on KME")
    );
}

#[tokio::test]
async fn a_dead_slave_costs_only_its_own_pair_and_nothing_once_revoked() {
    let net = Net::start(NETWORK).await;
    amend_settings(&net, "west", |west| west.limits.quota_keys = 10).await;
    let (alice, to_sam) = (net.app("alice"), Request::enc_keys("sam", 10, 256));
    served(&alice, &to_sam).await;
    assert_eq!(send(&alice, &to_sam).await.success().unwrap_err().reason, Some(Refusal::Quota));
    net.pair().rekey().await;
    let status = net.run("status").stdout;
    assert!(status.contains("quota") && status.contains("sam"), "{status}");

    net.run("admin revoke sam").succeeds();
    until("its keys and the alarm are gone", async || {
        let west = net.status("west").await;
        west.uncollected_keys == 0 && west.alarms.iter().all(|alarm| alarm.kind != AlarmKind::Quota)
    })
    .await;
}

fn lose_disk(net: &mut Net, node: &str) {
    net.kill(node);
    std::fs::remove_dir_all(net.layout().node(node).data()).unwrap();
    net.restart(node);
}

#[tokio::test]
async fn a_lost_disk_loses_no_key_within_its_node_and_no_masters_token() {
    let mut net = Net::start(NETWORK).await;
    let (alice, mut issued) = (net.app("alice"), Vec::new());
    for slave in ["anna", "bob"] {
        let call = Request::enc_keys(slave, 1, 256).with_idempotency_key("once");
        issued.push((served(&alice, &call).await.keys, call, slave));
    }
    lose_disk(&mut net, "west");
    once_listening(async || alice.endpoint.connect().await).await.unwrap();
    for (keys, call, slave) in issued {
        assert_eq!(served_after_a_crash(&alice, &call).await.keys, keys, "the retry got a new key");
        assert_eq!(
            served_after_a_crash(&net.app(slave), &Request::dec_keys("alice", &[keys[0].id])).await.keys,
            keys
        );
    }
}

#[tokio::test]
async fn a_lost_disk_does_not_forget_a_keeper_whose_link_was_retired() {
    let mut net = Net::start(NETWORK).await;
    let (alice, anna) = (net.app("alice"), net.app("anna"));
    // A key that took two paths has a pad at both neighbours.
    let keys = eventually(async || {
        let reply = once_recovered(async || alice.enc_keys("anna").await).await.unwrap();
        if reply.extension.single_path { Err(()) } else { Ok(reply.keys) }
    })
    .await;
    net.run("admin retire-link west relay").succeeds();
    net.kill("relay");
    lose_disk(&mut net, "west");
    once_recovered(async || alice.enc_keys("bob").await).await.unwrap();
    let call = Request::dec_keys("alice", &[keys[0].id]);
    for _ in 0..3 {
        // A stall of this machine is a reason of its own.
        let reason = eventually(async || match send(&anna, &call).await.success().unwrap_err().reason {
            stall @ Some(Refusal::Overloaded) => Err(stall),
            reason => Ok(reason),
        });
        assert_eq!(reason.await, Some(Refusal::CatchingUp));
    }
    net.restart("relay");
    assert_eq!(served_after_a_crash(&anna, &call).await.keys, keys);
}
