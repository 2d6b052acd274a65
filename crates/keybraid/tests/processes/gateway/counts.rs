//! What `report` says of a foreign slave's keys.

use keybraid_etsi::Request;
use serde_json::Value;

use super::at_each_machine;
use super::awkward::{Awkward, Habit};
use crate::harness::once_recovered;

/// `keys` and `unseen`.
fn counted(peer: &Awkward) -> [u64; 2] {
    let report: Value = serde_json::from_str(&peer.net.run("report --json").succeeds().stdout).unwrap();
    let pairs = report["pairs"].as_array().unwrap();
    ["keys", "unseen"].map(|column| pairs.iter().map(|pair| pair[column].as_u64().unwrap()).sum())
}

/// W1264.
#[tokio::test]
async fn a_retry_at_the_other_machine_adds_no_key() {
    let peer = Awkward::start(true, "").await;
    let request = Request::enc_keys("zoe", 16, 256).with_idempotency_key("once");
    for alice in at_each_machine(&peer.net, "alice") {
        once_recovered(async || alice.send(&request).await?.keys()).await.unwrap();
    }
    assert_eq!(counted(&peer), [16, 0]);
}

/// W1210.
#[tokio::test]
async fn the_keys_that_a_peer_refuses_are_unseen() {
    let peer = Awkward::start(false, "").await;
    *peer.habit.lock().unwrap() = Habit::Refuses;
    let (alice, request) = (peer.net.app("alice"), Request::enc_keys("zoe", 2, 256));
    crate::harness::until("the peer has refused some", async || {
        assert!(alice.send(&request).await.unwrap().keys().is_err());
        peer.heard(super::awkward::KEYS).len() >= 3
    })
    .await;
    let [keys, unseen] = counted(&peer);
    assert!(keys >= 6 && unseen == keys, "{unseen} of {keys}");
}
