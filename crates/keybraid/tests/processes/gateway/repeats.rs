//! A key that a peer sends again: for another pair, with other bytes, or after its pad's terms have changed.

use std::time::Duration;

use keybraid_etsi::{Key, Request};
use serde_json::json;

use super::awkward::{Awkward, KEYS, random_key, sending, with};
use super::inward::assert_gone;
use crate::daemon::amend_application;
use crate::harness::{amend_settings, final_status, once_recovered};
use crate::skip::{apply_with, plant_skip_call, undo_finalise};

/// K664.
#[tokio::test]
async fn an_id_that_one_pair_has_had_fails_for_any_other() {
    let (peer, key) = (Awkward::start(false, "").await, random_key(32));
    peer.net.run("admin enrol bob --node north").succeeds();
    peer.net.run("admin restrict zoe alice bob").succeeds();
    assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "relayed");
    let again = with(sending([&key]), json!({ "target_sae_ids": ["bob"] }));
    assert_eq!(peer.outcome(KEYS, &again).await, "failed");
    assert_eq!(final_status(&peer.net.app("bob"), &Request::dec_keys("zoe", &[key.id])).await, 400);
    let alice = peer.net.app("alice");
    alice.collect("zoe", &key).await;

    let exported = once_recovered(async || alice.enc_keys("zoe").await).await.unwrap().keys;
    assert_eq!(peer.outcome(KEYS, &sending(&exported)).await, "failed");
}

/// K664.
#[tokio::test]
async fn an_id_is_refused_to_another_pair_while_no_running_machine_is_sure_of_it() {
    let (mut peer, key) = (Awkward::start(false, "").await, random_key(32));
    peer.net.run("admin enrol bob --node north").succeeds();
    peer.net.run("admin restrict zoe alice bob").succeeds();
    let first = with(sending([&key]), json!({ "target_sae_ids": ["bob"] }));
    assert_eq!(peer.outcome(KEYS, &first).await, "relayed");
    peer.net.kill("north");
    super::catching_up::lose_books(&mut peer.net, ["border"]);
    assert_eq!(peer.first_status(KEYS, &sending([&key])).await, 503, "one ID went to two pairs");
    peer.net.restart("north");
    assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "failed", "one ID went to two pairs");
    assert_gone(&peer, &key).await;
}

/// W663.
#[tokio::test]
async fn a_key_from_before_a_revocation_is_not_called_relayed() {
    let (peer, key) = (Awkward::start(false, "").await, random_key(32));
    assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "relayed");
    peer.net.run("admin revoke alice").succeeds();
    peer.net.run("admin enrol alice --node city").succeeds();
    assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "failed");
    assert_gone(&peer, &key).await;
}

/// L784.
#[tokio::test]
async fn a_raised_lifetime_holds_for_a_peers_key() {
    const LIFETIME_S: u64 = 6;
    let (peer, key) = (Awkward::start(false, "").await, random_key(32));
    amend_settings(&peer.net, "border", |border| border.limits.key_lifetime_s = LIFETIME_S).await;
    assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "relayed");
    amend_settings(&peer.net, "border", |border| border.limits.key_lifetime_s = 3600).await;
    tokio::time::sleep(Duration::from_secs(LIFETIME_S + 1)).await;
    assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "relayed");
    peer.net.app("alice").collect("zoe", &key).await;
}

/// K677.
#[tokio::test]
async fn an_id_is_remembered_long_after_a_short_lifetime() {
    let (peer, key) = (Awkward::start(false, "").await, random_key(32));
    amend_settings(&peer.net, "border", |border| border.limits.key_lifetime_s = 1).await;
    peer.outcome(KEYS, &sending([&key])).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "failed");
}

/// W790.
#[tokio::test]
async fn other_bytes_are_refused_by_either_machine_and_after_a_restart() {
    let (mut peer, key) = (Awkward::start(true, "").await, random_key(32));
    assert_eq!(peer.outcome(KEYS, &sending([&key])).await, "relayed");
    peer.net.restart("border");
    peer.settle().await;
    for machine in [0, 1] {
        let other = Key { id: key.id, ..random_key(32) };
        assert_eq!(peer.insist_at(machine, KEYS, &sending([&other])).await.status, 400);
        assert_eq!(peer.insist_at(machine, KEYS, &sending([&key])).await.status, 200);
    }
    peer.net.app("alice").collect("zoe", &key).await;
}

/// L673.
#[tokio::test]
async fn no_key_is_taken_for_a_slave_that_could_not_be_given_it() {
    let peer = Awkward::start(true, "").await;
    let (alice, capabilities) = (peer.net.app("alice"), Request::get("/capabilities"));
    assert_eq!(final_status(&alice, &capabilities).await, 401);
    amend_application(&peer.net, "alice", |alice| alice.refuse_single_path = true).await;
    for machine in [0, 1] {
        assert_eq!(peer.insist_at(machine, KEYS, &sending([&random_key(32)])).await.status, 401);
    }
    assert_eq!(final_status(&alice, &capabilities).await, 200);
}

/// L673.
#[tokio::test]
async fn a_key_that_was_relayed_outlasts_a_narrowing_of_its_slaves_terms() {
    let (peer, keys) = (Awkward::start(false, "").await, [(); 3].map(|()| random_key(32)));
    let alice = peer.net.app("alice");
    amend_application(&peer.net, "alice", |alice| alice.accept_single_path = true).await;
    assert_eq!(peer.outcome(KEYS, &sending(&keys)).await, "relayed");
    apply_with(&peer.net, "accept_single_path", "refuse_single_path");
    assert_eq!(peer.insist_at(0, KEYS, &sending([&random_key(32)])).await.status, 401);
    let by_skip = Request::get(&format!("/key/{}?remoteSystemID=zoe", keys[0].id.simple()));
    assert_eq!(final_status(&alice, &by_skip).await, 200, "a relayed key is refused");
    alice.collect("zoe", &keys[1]).await;
    amend_application(&peer.net, "alice", |alice| alice.shielded = true).await;
    alice.collect("zoe", &keys[2]).await;
    assert_eq!(final_status(&alice, &Request::enc_keys("zoe", 1, 256)).await, 401);
}

/// L673. Only the gateway's active machine knows who has called release 0.4.0 by SKIP.
#[tokio::test]
async fn before_finalise_no_key_is_taken_for_a_router_or_while_nobody_can_say_whether_it_is_one() {
    let mut peer = Awkward::start_after(true, "", undo_finalise).await;
    let offer = || sending([&random_key(32)]);
    assert_eq!(peer.outcome(KEYS, &offer()).await, "relayed");

    // Every node hears of such a call from any other.
    peer.net.kill("north");
    plant_skip_call(&peer.net.layout().node("north").folder, "alice").await;
    peer.net.restart("north");
    let is_refused = async || peer.insist_at(0, KEYS, &offer()).await.status == 401;
    crate::harness::until("the gateway has heard", is_refused).await;
    assert_eq!(peer.insist_at(1, KEYS, &offer()).await.status, 401);

    let all = Vec::from_iter(peer.net.cluster.operator().unwrap().map.machines());
    all.iter().for_each(|machine| peer.net.cluster.kill(*machine).unwrap());
    let border = super::machine(&peer.net, "border");
    peer.net.cluster.restart(border).unwrap();
    assert_eq!(peer.first_status(KEYS, &offer()).await, 503);
    all.iter().filter(|it| **it != border).for_each(|machine| peer.net.cluster.restart(*machine).unwrap());
    assert_eq!(peer.insist_at(0, KEYS, &offer()).await.status, 401);
}
