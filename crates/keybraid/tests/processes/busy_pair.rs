//! A standby can leave while two of its node's applications keep rekeying.

use std::time::Duration;

use keybraid_config::admin_api::{HOLDINGS_PATH, Holdings};
use keybraid_etsi::Request;

use crate::harness::*;

/// The client reads under tokens, so its keys are not finished, and must be wrapped.
#[tokio::test]
async fn an_active_standby_leaves_while_a_pair_is_busy() {
    let fleet =
        Fleet::start(&SMALL.replace("apps = [\"alice\"]", "standby = true, apps = ['alice', 'amy']")).await;
    fleet.admin("hand-over west --to west.standby").succeeds();
    let ([alice, amy], operator) = (["alice", "amy"].map(|it| client_in(&fleet.dir, it)), fleet.operator());
    let rekey = async || {
        let key = alice.new_key("amy").await.unwrap();
        assert_eq!(amy.collect_key("alice", key.id).await.unwrap().bytes, key.bytes);
    };
    let (standby, request) =
        (operator.map.machine_named("west.standby").unwrap(), Request::get(HOLDINGS_PATH));
    // Under load a machine may be alone for a moment, and its key is then wrapped.
    until("a key is not wrapped", async || {
        rekey().await;
        let held = operator.call_machine(standby, &request).await.unwrap().json::<Holdings>().unwrap();
        held.stocks.iter().flatten().any(|it| it.unwrapped > 0)
    })
    .await;

    let dir = fleet.dir.clone();
    let removal = std::thread::spawn(move || run_in(&dir, "admin remove-standby west"));
    while !removal.is_finished() {
        rekey().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    removal.join().unwrap().succeeds();
}
