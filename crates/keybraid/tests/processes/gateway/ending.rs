//! Voids and revocations reach every book, the pad and the other network, and touch no later key.

use std::time::Duration;

use keybraid_etsi::{Key, Request};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::awkward::{ACK, Awkward, Habit, KEYS, VOID, random_key, sending, voiding, with};
use super::drill::Joined;
use super::inward::assert_gone;
use super::machine;
use super::outward::SLOW;
use crate::harness::{App, Net, amend_settings, eventually, final_status, once_recovered, until};

fn ids(keys: &[Key]) -> Value {
    json!({ "key_ids": Vec::from_iter(keys.iter().map(|key| key.id)) })
}

async fn issue(master: &App, request: &Request) -> Key {
    once_recovered(async || master.send(request).await?.keys()).await.unwrap().keys.remove(0)
}

async fn is_owed_an_answer(net: &Net) -> Option<bool> {
    let report = net.cluster.operator().unwrap().machine_status(machine(net, "border")).await.ok()?;
    Some(!report.gateway.peers_owing.is_empty())
}

/// L679.
#[tokio::test]
async fn a_void_of_all_that_a_machine_has_missed_spares_later_keys() {
    let (mut peer, [earlier, later]) = (Awkward::start(true, "").await, [32; 2].map(random_key));
    assert_eq!(peer.outcome(KEYS, &sending([&earlier])).await, "relayed");
    // They push it off the first page.
    for _ in 0..9 {
        assert_eq!(peer.outcome(KEYS, &sending(&[16; 128].map(random_key))).await, "relayed");
    }
    crate::standbys::covered(&peer.net.cluster.operator().unwrap(), "city").await;
    peer.net.cluster.kill(machine(&peer.net, "city.standby")).unwrap();
    let all = json!({ "key_ids": [], "all_confirmation": true, "ack_callback_url": peer.callback });
    assert_eq!(peer.insist_at(0, VOID, &with(voiding(&earlier), all)).await.status, 202);
    assert_eq!(peer.outcome(KEYS, &sending([&later])).await, "relayed");
    until("the void goes on", async || peer.post(KEYS, &sending([&earlier])).await.status != 200).await;
    sleep(Duration::from_secs(3)).await;
    peer.net.app("alice").collect("zoe", &later).await;
    assert_gone(&peer, &earlier).await;
}

/// W670.
#[tokio::test]
async fn a_void_that_was_accepted_is_acknowledged_and_outlives_a_restart() {
    let (mut peer, key) = (Awkward::start(false, "").await, random_key(32));
    assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "relayed");
    peer.net.kill("city");
    peer.net.restart("border");
    let call = with(voiding(&key), json!({ "ack_callback_url": peer.callback }));
    assert_eq!(peer.insist_at(0, VOID, &call).await.status, 202);
    peer.net.restart("border");
    let is_told = async || peer.heard(ACK).iter().any(|acks| acks[0]["ack_status"] == "failed to void");
    until("the peer is told", is_told).await;
    peer.net.restart("city");
    assert_gone(&peer, &key).await;
}

/// W665.
#[tokio::test]
async fn a_void_drops_a_key_that_a_refused_call_had_named() {
    let (peer, [key, unknown]) = (Awkward::start(false, "").await, [32; 2].map(random_key));
    assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "relayed");
    let both = Request::dec_keys("zoe", &[key.id, unknown.id]);
    assert_eq!(final_status(&peer.net.app("alice"), &both).await, 400);
    peer.outcome(VOID, &voiding(&key)).await;
    assert_gone(&peer, &key).await;
}

/// W665 and S675.
#[tokio::test]
async fn a_patient_retry_gets_a_slow_peers_key_until_that_is_voided() {
    let peer = Awkward::start(false, "").await;
    *peer.habit.lock().unwrap() = SLOW;
    let (alice, request) =
        (peer.net.app("alice"), Request::enc_keys("zoe", 1, 256).with_idempotency_key("one"));
    let first = eventually(async || {
        _ = alice.send(&request).await;
        sleep(Duration::from_secs(3)).await;
        let keys = alice.send(&request).await?.keys();
        sleep(Duration::from_secs(if keys.is_ok() { 0 } else { 3 })).await;
        keys
    });
    let first = first.await.keys;
    let backwards = json!({ "initiator_sae_id": "alice", "target_sae_ids": ["zoe"] });
    peer.outcome(VOID, &with(ids(&first), backwards)).await;
    *peer.habit.lock().unwrap() = Habit::Acknowledges("relayed", 0);
    let two = Request::enc_keys("zoe", 1, 256).with_idempotency_key("two");
    let second = issue(&alice, &two).await;
    assert_eq!(issue(&alice, &two).await, second);
    assert!(second.id > first[0].id && peer.was_sent(&second));
    for _ in 0..10 {
        assert_eq!(alice.send(&request).await.unwrap().status, 503);
    }
}

/// A662.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_masters_keys_end_abroad_whatever_delays_the_void() {
    let mut joined = Joined::start(false).await;
    let ([ours, theirs], request) = (&mut joined.nets, Request::enc_keys("zoe", 1, 256));
    let stolen = issue(&ours.app("alice"), &request).await;
    joined.is_cut.send_replace(true);
    ours.run("admin revoke alice").succeeds();
    until("a void is owed", async || is_owed_an_answer(ours).await == Some(true)).await;
    ours.restart("border");
    until("it is still owed", async || is_owed_an_answer(ours).await == Some(true)).await;
    ours.run("admin enrol alice --node city").succeeds();
    joined.is_cut.send_replace(false);
    let later = issue(&ours.app("alice"), &request).await;
    until("it is acknowledged", async || is_owed_an_answer(ours).await == Some(false)).await;
    assert_eq!(final_status(&theirs.app("zoe"), &Request::dec_keys("alice", &[stolen.id])).await, 400);
    theirs.app("zoe").collect("alice", &later).await;
}

/// A662 and L621.
#[tokio::test]
async fn a_revocation_is_told_to_the_peer_both_ways_although_the_gateway_has_lost_its_disk() {
    let (mut peer, theirs) = (Awkward::start(false, "").await, random_key(32));
    let ours = issue(&peer.net.app("alice"), &Request::enc_keys("zoe", 1, 256)).await;
    assert_eq!(peer.outcome(KEYS, &sending([&theirs])).await, "relayed");
    super::replace_disk(&mut peer.net, "border");
    peer.settle().await;
    peer.net.run("admin revoke alice").succeeds();
    for (master, key) in [("alice", ours), ("zoe", theirs)] {
        let is_its = |call: &Value| {
            call["initiator_sae_id"] == master && call["key_ids"].as_array().unwrap().contains(&json!(key.id))
        };
        until("the peer is told", async || peer.heard(VOID).iter().any(is_its)).await;
    }
}

/// S661. The quota is ten times over, so that the master's own bound would be met too.
#[tokio::test]
async fn voided_keys_leave_the_quota_at_once() {
    let peer = Awkward::start(false, "").await;
    amend_settings(&peer.net, "border", |border| border.limits.quota_keys = 32).await;
    for _ in 0..12 {
        let keys = [16; 32].map(random_key);
        assert_eq!(peer.outcome(KEYS, &sending(&keys)).await, "relayed");
        assert_eq!(peer.outcome(VOID, &with(voiding(&keys[0]), ids(&keys))).await, "voided");
    }
}

/// S661. The cap lets each try have only one of the three sizes.
#[tokio::test]
async fn a_call_that_is_refused_half_way_goes_on_from_there() {
    let (peer, keys) = (Awkward::start(false, "").await, [64, 65, 66].map(random_key));
    peer.net.run("admin cap zoe 256").succeeds();
    let is_relayed = async || {
        sleep(Duration::from_secs(4)).await;
        peer.post(KEYS, &sending(&keys)).await.status == 200
    };
    until("the call succeeds", is_relayed).await;
    for key in &keys {
        peer.net.app("alice").collect("zoe", key).await;
    }
}

/// S627.
#[tokio::test]
async fn keys_that_no_master_has_had_do_not_stop_their_pair() {
    let (peer, unseen, later) = (Awkward::start(false, "").await, [16; 32].map(random_key), random_key(32));
    amend_settings(&peer.net, "border", |border| border.limits.quota_keys = 32).await;
    assert_eq!(peer.outcome(KEYS, &sending(&unseen)).await, "relayed");
    assert_eq!(peer.post(KEYS, &sending([&later])).await.status, 503);
    assert_eq!(peer.outcome(KEYS, &sending([&later])).await, "relayed");
    for key in [&later, &unseen[31]] {
        peer.net.app("alice").collect("zoe", key).await;
    }
}

/// S668.
#[tokio::test]
async fn a_call_that_is_refused_spends_none_of_the_peers_rate() {
    let peer = Awkward::start(false, "max_keys_per_s = 1").await;
    amend_settings(&peer.net, "border", |border| border.limits.quota_keys = 32).await;
    assert_eq!(peer.post(KEYS, &sending(&[16; 128].map(random_key))).await.status, 503);
    assert_eq!(peer.outcome(KEYS, &sending([&random_key(32)])).await, "relayed");
}
