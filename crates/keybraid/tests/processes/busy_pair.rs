//! A standby can leave while two of its node's applications keep rekeying.

use std::time::Duration;

use crate::harness::*;
use crate::last_copies::unwrapped_at;

/// The client reads under tokens, so its keys are not finished, and must be wrapped.
/// With one keeper, the first is bare for as long as the site has its standby.
#[tokio::test]
async fn an_active_standby_leaves_while_a_pair_is_busy() {
    let network = SMALL
        .replace("apps = [\"alice\"]", "standby = true, apps = ['alice', 'amy']")
        .replace("[\"west\", \"south\"]", "['north', 'south']");
    let fleet = Fleet::start(&network).await;
    fleet.admin("hand-over west --to west.standby").succeeds();
    let [alice, amy] = ["alice", "amy"].map(|it| client_in(&fleet.dir, it));
    let rekey = async || {
        let key = alice.new_key("amy").await.unwrap();
        assert_eq!(amy.collect_key("alice", key.id).await.unwrap().bytes, key.bytes);
    };
    rekey().await;
    assert!(unwrapped_at(&fleet, "west.standby").await + unwrapped_at(&fleet, "west").await > 0);

    let dir = fleet.dir.clone();
    let removal = std::thread::spawn(move || run_in(&dir, "admin remove-standby west"));
    while !removal.is_finished() {
        rekey().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    removal.join().unwrap().succeeds();
}
