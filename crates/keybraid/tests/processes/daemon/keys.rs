use std::time::Duration;

use keybraid_core::Refusal;
use keybraid_etsi::{ApiError, Request, Status, extension};

use super::*;
use crate::harness::until;

#[tokio::test]
async fn both_ends_get_the_same_keys_in_every_size_and_place() {
    let net = Net::start(NETWORK).await;
    let alice = net.app("alice");
    for slave in ["bob", "CN=Zoë, O=a/b", "anna"] {
        for (count, bits) in [(1, 128), (128, 256), (2, 8192)] {
            let issued = served(&alice, &Request::enc_keys(slave, count, bits)).await;
            assert_eq!(issued.keys.len(), count as usize);
            assert!(issued.keys.iter().all(|key| key.bytes.len() * 8 == bits as usize));
            assert!(issued.keys.is_sorted_by_key(|key| key.id.to_string()));
            let ids: Vec<_> = issued.keys.iter().map(|key| key.id).collect();
            let asked_at = std::time::Instant::now();
            let mut collected = served(&net.app(slave), &Request::dec_keys("alice", &ids)).await;
            // A node marks the keys if others take this long to rule out a copy of it.
            collected.extension.possible_repeat &= asked_at.elapsed() < Duration::from_millis(100);
            assert_eq!(collected, issued);
        }
    }
    let status: Status = send(&alice, &Request::status("bob")).await.json().unwrap();
    let names = [status.source_kme_id, status.target_kme_id, status.master_sae_id, status.slave_sae_id];
    assert_eq!(names, ["west", "east", "alice", "bob"]);
}

#[tokio::test]
async fn a_key_goes_only_to_its_slave_and_only_once() {
    let net = Net::start(NETWORK).await;
    let (alice, bob) = (net.app("alice"), net.app("bob"));
    let id = served(&alice, &Request::enc_keys("bob", 1, 256)).await.keys[0].id;
    let collect = Request::dec_keys("alice", &[id]);

    assert_eq!(send(&net.app("CN=Zoë, O=a/b"), &collect).await.status, 401);
    assert_eq!(send(&bob, &Request::dec_keys("anna", &[id])).await.status, 401);
    assert_eq!(
        status_of(&calling(&net, "west", net.layout().application("bob")), &collect).await,
        401,
        "bob is not enrolled at west"
    );
    assert_eq!(status_of(&operator(&net, "east"), &collect).await, 401);
    assert!(send(&alice, &Request::dec_keys("bob", &[id])).await.status.is_client_error());
    assert_eq!(status_of(&alice, &Request::enc_keys("nobody", 1, 256)).await, 400);

    // On one connection, the node has seen the first reply leave before it reads the repeat.
    let mut connection = bob.endpoint.connect().await.unwrap();
    connection.send(&collect).await.unwrap().keys().unwrap();
    assert_eq!(connection.send(&collect).await.unwrap().success().err(), Some(ApiError::KEYS_NOT_FOUND));
}

#[tokio::test]
async fn slips_in_a_path_are_forgiven_or_named() {
    let net = Net::start(NETWORK).await;
    let alice = net.app("alice");
    assert_eq!(served(&alice, &Request::get("//api/v1//keys/bob/enc_keys")).await.keys.len(), 1);
    assert_eq!(status_of(&alice, &Request::enc_keys("alice", 1, 256)).await, 400);
}

#[tokio::test]
async fn a_size_given_in_bytes_is_refused_unless_short_keys_are_meant() {
    let net = Net::start(NETWORK).await;
    net.run("admin enrol tiny --node west --short-keys").succeeds();
    let (alice, tiny) = (net.app("alice"), net.app("tiny"));
    for bits in [32, 120] {
        let error = send(&alice, &Request::enc_keys("bob", 1, bits)).await.success().unwrap_err();
        assert!(error.status == 400 && error.message.contains("in bits"), "{error}");
    }
    let key = served(&tiny, &Request::enc_keys("bob", 1, 16)).await.keys.remove(0);
    assert_eq!(served(&net.app("bob"), &Request::dec_keys("tiny", &[key.id])).await.keys[0].bytes.len(), 2);
    for (app, least) in [(alice, 128), (tiny, 16)] {
        assert_eq!(send(&app, &Request::status("bob")).await.json::<Status>().unwrap().min_key_size, least);
    }
}

#[tokio::test]
async fn an_operator_caps_an_applications_rate_and_lifts_the_cap() {
    let net = Net::start(NETWORK).await;
    net.run("admin enrol slow --node west --max-bits-per-s 0").fails(2, "zero");
    net.run("admin enrol slow --node west --max-bits-per-s 1").succeeds();
    let (slow, ask) = (net.app("slow"), Request::enc_keys("bob", 1, 256));
    served(&net.app("alice"), &ask).await;
    let is_capped = async || {
        send(&slow, &ask).await;
        send(&slow, &ask).await.success().is_err_and(|error| error.reason == Some(Refusal::RateLimit))
    };
    assert!(is_capped().await);
    let exported = net.run("admin export").succeeds().stdout;
    assert!(exported.contains("max_bits_per_s = 1"), "{exported}");
    net.run("admin uncap slow").succeeds();
    assert!(!is_capped().await);

    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, exported).unwrap();
    net.run(&format!("admin apply {} --yes", file.path().display())).succeeds();
    assert!(is_capped().await);
    net.run("admin cap slow 1000000").succeeds();
    assert!(!is_capped().await);
}

#[tokio::test]
async fn an_idempotency_key_makes_retries_exact() {
    let net = Net::start(NETWORK).await;
    let (alice, bob) = (net.app("alice"), net.app("bob"));
    let ask = |token| Request::enc_keys("bob", 2, 256).with_idempotency_key(token);
    let first = served(&alice, &ask("one")).await.keys;
    assert_eq!(served(&alice, &ask("one")).await.keys, first);
    assert_ne!(served(&alice, &ask("two")).await.keys, first);
    assert_ne!(served(&net.app("anna"), &ask("one")).await.keys, first);

    let collect = Request::dec_keys("alice", &[first[0].id, first[1].id]).with_idempotency_key("one");
    assert_eq!(served(&bob, &collect).await.keys, first);
    assert_eq!(served(&bob, &collect).await.keys, first);
}

#[tokio::test]
async fn weaker_keys_are_marked_or_refused() {
    let net = Net::start(NETWORK).await;
    let alice = net.app("alice");
    let shielded = |slave| Request::enc_keys_with(slave, 1, 256, extension::SHIELDED, true);
    assert!(served(&alice, &shielded("bob")).await.extension.shielded);
    assert!(!served(&alice, &Request::enc_keys("bob", 1, 256)).await.extension.shielded);
    amend_application(&net, "bob", |bob| bob.shielded = true).await;
    assert!(served(&alice, &Request::enc_keys("bob", 1, 256)).await.extension.shielded);

    let to_sam = Request::enc_keys("sam", 1, 256);
    let issued = served(&alice, &to_sam).await;
    assert!(issued.extension.single_path);
    let collect = Request::dec_keys("alice", &[issued.keys[0].id]);
    assert!(served(&net.app("sam"), &collect).await.extension.single_path);
    assert_eq!(status_of(&alice, &shielded("sam")).await, 503);
    amend_application(&net, "sam", |sam| sam.refuse_single_path = true).await;
    assert_eq!(status_of(&alice, &to_sam).await, 503);
}

#[tokio::test]
async fn refusals_give_their_reason_and_a_time_to_retry() {
    let mut net = Net::start(NETWORK).await;
    let refusal = async |net: &Net, slave, count| {
        let reply = send(&net.app("alice"), &Request::enc_keys(slave, count, 256)).await;
        assert_eq!((reply.status.as_u16(), reply.retry_after_s), (503, Some(1)));
        reply.success().err().unwrap().reason.unwrap()
    };
    net.pair().rekey().await;
    net.kill("east");
    assert_eq!(refusal(&net, "bob", 1).await, Refusal::PeerUnreachable);

    amend_settings(&net, "west", |west| west.limits.quota_keys = 5).await;
    assert_eq!(refusal(&net, "anna", 6).await, Refusal::Quota);
    amend_settings(&net, "west", |west| west.server.requests_in_flight = 1).await;
    // Two calls that reach a paused node begin together, and the first waits for a sync.
    let (endpoint, west) = (net.app("alice").endpoint, net.id("west"));
    let (mut one, mut other) = (endpoint.connect().await.unwrap(), endpoint.connect().await.unwrap());
    let (status, request) = (Request::status("anna"), Request::enc_keys("anna", 1, 256));
    one.send(&status).await.and(other.send(&status).await).unwrap();
    net.cluster.pause(west).unwrap();
    let resume = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        net.cluster.resume(west).unwrap();
    };
    let (first, second, ()) = tokio::join!(one.send(&request), other.send(&request), resume);
    let refused = [first, second].map(Result::unwrap).into_iter().find(|reply| !reply.status.is_success());
    let refused = refused.expect("both were served");
    assert_eq!((refused.status.as_u16(), refused.retry_after_s), (503, Some(1)));
    assert_eq!(refused.success().err().unwrap().reason, Some(Refusal::Overloaded));
}

#[tokio::test]
async fn an_uncollected_key_expires() {
    let net = Net::start(NETWORK).await;
    for node in ["west", "east"] {
        amend_settings(&net, node, |settings| settings.limits.key_lifetime_s = 1).await;
    }
    let (key, _) = net.pair().issue().await;
    for node in ["west", "east"] {
        until("the key is gone", async || net.status(node).await.uncollected_keys == 0).await;
    }
    let late = send(&net.app("bob"), &Request::dec_keys("alice", &[key.id])).await;
    assert_eq!(late.success().err(), Some(ApiError::KEYS_NOT_FOUND));
}
