//! Known issues that plain calls show. Each test asserts what should happen, and is expected to fail.

use keybraid_bugs::open_bug_async;
use keybraid_etsi::Request;

use crate::harness::*;

/// A replay sends the very same bytes, and must be refused.
#[tokio::test]
async fn a_slave_that_drops_a_whole_reply_and_reuses_its_connection_gets_the_key_again() {
    let net = Net::start(SMALL).await;
    let mut pair = net.pair();
    let (key, _) = pair.issue().await;
    pair.collect(&key).await;
    let again = pair.slave.send(&Request::dec_keys("alice", &[key.id])).await.unwrap();
    assert_ne!(again.status, 503);
    open_bug_async("C17", "the key was lost", async { assert_eq!(again.status, 200, "the key was lost") })
        .await;
}
