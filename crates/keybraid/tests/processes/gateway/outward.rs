//! Our masters' keys, and a peer that is slow, silent or says no.

use std::collections::HashSet;
use std::time::Duration;

use keybraid_etsi::{ApiError, ClientError, Request};
use serde_json::json;

use super::at_each_machine;
use super::awkward::{Awkward, Habit, KEYS, VOID, random_key, sending};
use super::inward::assert_gone;
use crate::harness::{Pair, amend_settings, eventually, final_status, once_recovered, until};

pub const SLOW: Habit = Habit::Acknowledges("relayed", 400);

/// Only the master can call.
fn alice_and_zoe(peer: &Awkward) -> Pair {
    let mut pair = Pair::enrolled(peer.net.dir(), "alice", "alice");
    pair.slave.name = "zoe".into();
    pair
}

async fn assert_refused(pair: &mut Pair) {
    let outcome = pair.try_issue().await;
    assert!(matches!(outcome, Err(ClientError::Api(ApiError { reason: Some(_), .. }))), "{outcome:?}");
}

#[tokio::test]
async fn a_master_gets_only_keys_that_the_peer_has_relayed() {
    let peer = Awkward::start(false, "").await;
    let mut pair = alice_and_zoe(&peer);
    for habit in [Habit::Acknowledges("failed", 0), Habit::Silent] {
        *peer.habit.lock().unwrap() = habit;
        let enough = peer.heard(KEYS).len() + 3;
        until("keys are sent", async || {
            assert_refused(&mut pair).await;
            peer.heard(KEYS).len() >= enough
        })
        .await;
    }
    let backwards = |id| json!({ "key_ids": [id], "initiator_sae_id": "alice", "target_sae_ids": ["zoe"] });
    let unanswered = peer.heard(KEYS).pop().unwrap()["keys"][0]["key_id"].clone();
    assert_eq!(peer.outcome(VOID, &backwards(unanswered.clone())).await, "voided");
    until("the gateway voids it too", async || {
        peer.heard(VOID).iter().any(|call| call["key_ids"][0] == unanswered)
    })
    .await;

    *peer.habit.lock().unwrap() = Habit::Acknowledges("relayed", 0);
    let (key, marks) = pair.issue().await;
    assert!(
        peer.was_sent(&key)
            && json!(key.id) != unanswered
            && marks.gateway
            && marks.single_path
            && !marks.shielded
    );
    assert_eq!(peer.outcome(VOID, &backwards(json!(key.id))).await, "failed to void");
}

#[tokio::test]
async fn a_synchronous_peer_can_have_version_4_ids() {
    let peer = Awkward::start(false, "synchronous = true").await;
    peer.net.run("admin revoke zoe").succeeds();
    peer.net.run("admin enrol zoe --node border --behind abroad --peer alice --version-4-ids").succeeds();
    let mut pair = alice_and_zoe(&peer);
    for _ in 0..5 {
        let (key, _) = pair.issue().await;
        assert!(key.id.get_version_num() == 4 && peer.was_sent(&key));
    }
    assert!(peer.heard(KEYS).iter().all(|call| call.get("ack_callback_url").is_none()));
}

#[tokio::test]
async fn a_late_change_to_version_4_ids_lets_no_id_fall() {
    let mut peer = Awkward::start(false, "version_4_ids = false").await;
    let mut pair = alice_and_zoe(&peer);
    let (first, _) = pair.issue().await;
    let file = peer.net.layout().node("border").config().with_file_name("gateway.toml");
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replace("= false", "= true")).unwrap();
    let config = file.with_file_name("node.toml");
    crate::harness::keybraid(&["node", "--check", "--config", config.to_str().unwrap()])
        .fails(2, "enrolled without it");
    super::replace_disk(&mut peer.net, "border");
    let (later, _) = pair.issue().await;
    assert!(later.id > first.id && later.id.get_version_num() == 8 && peer.was_sent(&later));
}

#[tokio::test]
async fn a_peer_that_is_slower_than_a_call_is_served_in_order_by_both_machines() {
    let peer = Awkward::start(true, "").await;
    *peer.habit.lock().unwrap() = SLOW;
    let (mut pair, machines) = (alice_and_zoe(&peer), at_each_machine(&peer.net, "alice"));
    // Each leaves keys ready at its machine, which the other's then overtake.
    for machine in [0, 0, 1, 0, 1, 1, 0] {
        pair.master = machines[machine].clone();
        assert!(peer.was_sent(&pair.issue().await.0));
    }
    let request = Request::enc_keys("zoe", 3, 512).with_idempotency_key("once");
    let first = once_recovered(async || machines[0].send(&request).await?.keys()).await.unwrap().keys;
    assert_eq!(once_recovered(async || machines[1].send(&request).await?.keys()).await.unwrap().keys, first);
    assert!(first.len() == 3 && first.iter().all(|key| key.bytes.len() == 64 && peer.was_sent(key)));
}

#[tokio::test]
async fn a_ready_key_that_the_peer_voids_is_not_given_out() {
    let peer = Awkward::start(false, "").await;
    *peer.habit.lock().unwrap() = SLOW;
    let mut pair = alice_and_zoe(&peer);
    pair.issue().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let sent = Vec::from_iter(peer.heard(KEYS).iter().map(|call| call["keys"][0]["key_id"].clone()));
    peer.insist_at(
        0,
        VOID,
        &json!({ "key_ids": sent, "initiator_sae_id": "alice", "target_sae_ids": ["zoe"] }),
    )
    .await;
    assert!(!sent.contains(&json!(pair.issue().await.0.id)));
}

/// W4141. The second batch fills the quota of keys that are kept for retries, and so ends a part of the first.
#[tokio::test]
async fn a_retry_whose_keys_are_partly_forgotten_gets_no_final_answer() {
    let peer = Awkward::start(false, "").await;
    for node in ["city", "border"] {
        amend_settings(&peer.net, node, |it| it.limits.quota_keys = 16).await;
    }
    let alice = peer.net.app("alice");
    let status = async |token: &str| {
        alice.send(&Request::enc_keys("zoe", 10, 256).with_idempotency_key(token)).await.unwrap().status
    };
    for token in ["first", "second"] {
        until("it is served", async || status(token).await == 200).await;
    }
    until("the first is refused", async || {
        tokio::time::sleep(Duration::from_secs(6)).await;
        let status = status("first").await;
        assert!(status == 200 || status == 503, "the retry got {status}");
        status == 503
    })
    .await;
}

/// L673.
#[tokio::test]
async fn no_ready_key_is_given_out_once_the_peer_has_refused_its_pair_for_good() {
    let peer = Awkward::start(false, "").await;
    *peer.habit.lock().unwrap() = SLOW;
    let mut pair = alice_and_zoe(&peer);
    pair.issue().await;
    tokio::time::sleep(Duration::from_secs(1)).await;

    *peer.habit.lock().unwrap() = Habit::Refuses;
    let before = peer.heard(KEYS);
    // A call under a token takes no other's ready key, however slowly it is refused.
    let request = Request::enc_keys("zoe", 1, 256).with_idempotency_key("refused");
    until("the peer has refused a key", async || {
        assert!(pair.master.send(&request).await.unwrap().keys().is_err());
        peer.heard(KEYS).len() > before.len()
    })
    .await;
    tokio::time::sleep(Duration::from_secs(1)).await;

    *peer.habit.lock().unwrap() = SLOW;
    let id = json!(pair.issue().await.0.id);
    assert!(before.iter().all(|call| call["keys"][0]["key_id"] != id), "it is from before the refusal");
}

#[tokio::test]
async fn a_failing_peer_costs_little_key() {
    let peer = Awkward::start(false, "").await;
    *peer.habit.lock().unwrap() = Habit::Acknowledges("failed", 0);
    let mut pair = alice_and_zoe(&peer);
    let spent =
        || HashSet::<String>::from_iter(peer.heard(KEYS).iter().map(|call| call["keys"].to_string())).len();
    eventually(async || {
        assert_refused(&mut pair).await;
        (spent() >= 20).then_some(()).ok_or("keys are sent")
    })
    .await;
    until("all of those have failed", async || peer.heard(VOID).len() >= spent()).await;
    let (before, began) = (spent(), std::time::Instant::now());
    for _ in 0..100 {
        assert_refused(&mut pair).await;
    }
    assert!((spent() - before) as f64 <= 2.0 + 4.0 * began.elapsed().as_secs_f64());
}

#[tokio::test]
async fn a_pair_that_wants_more_than_a_gateway_gives_is_refused() {
    let peer = Awkward::start(false, "").await;
    let ask = async |master: &str, request: Request| final_status(&peer.net.app(master), &request).await;
    for master in ["unnamed", "wary", "shy"] {
        assert_eq!(ask(master, Request::enc_keys("zoe", 1, 256)).await, 401, "{master}");
    }
    assert_eq!(ask("alice", Request::enc_keys_with("zoe", 1, 256, "keybraid_shielded", true)).await, 400);
    assert_eq!(ask("alice", Request::get("/key?remoteSystemID=zoe")).await, 401);
    assert!(peer.heard(KEYS).is_empty());
}

#[tokio::test]
async fn a_revocation_ends_the_keys_that_wait_in_both_directions() {
    let (peer, theirs) = (Awkward::start(false, "").await, random_key(32));
    *peer.habit.lock().unwrap() = SLOW;
    let mut pair = alice_and_zoe(&peer);
    assert_eq!(peer.outcome(KEYS, &sending([&theirs])).await, "relayed");
    pair.issue().await;
    peer.net.run("admin revoke zoe").succeeds();
    let sent = Vec::from_iter(peer.heard(KEYS).iter().map(|call| call["keys"][0]["key_id"].clone()));
    assert_eq!(final_status(&pair.master, &Request::enc_keys("zoe", 1, 256)).await, 400);
    assert_eq!(peer.post(KEYS, &sending([&random_key(32)])).await.status, 401);
    peer.net.run("admin enrol zoe --node border --behind abroad --peer alice").succeeds();
    assert!(!sent.contains(&json!(pair.issue().await.0.id)));
    assert_gone(&peer, &theirs).await;
}
