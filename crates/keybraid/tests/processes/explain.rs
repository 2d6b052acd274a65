//! `keybraid explain` names why a pair gets no keys.

use keybraid_etsi::Request;

use crate::harness::*;

/// Its causes, once one has these words.
async fn once_it_names(net: &Net, words: &str) -> String {
    eventually(async || {
        let outcome = net.run("explain alice bob --json --since 10m");
        let found: serde_json::Value = serde_json::from_str(&outcome.stdout).unwrap_or_default();
        let causes = found["causes"].to_string();
        if outcome.code == Some(1) && causes.contains(words) { Ok(causes) } else { Err(outcome) }
    })
    .await
}

/// W2621
#[tokio::test]
async fn refusals_at_a_former_home_are_found() {
    let net = Net::start(&ring(4, 80.0)).await;
    net.run("admin cap alice 256").succeeds();
    let alice = net.app("alice");
    let is_capped = async || {
        let reply = alice.send(&Request::get("/api/v1/keys/bob/enc_keys")).await;
        reply.is_ok_and(|it| String::from_utf8_lossy(it.body()).contains("rate_limit"))
    };
    until("she is over her cap", is_capped).await;
    net.run("admin uncap alice").succeeds();
    net.run("admin move alice --node n1").succeeds();
    once_it_names(&net, "alice asked for more than its cap").await;
}

/// W2760
#[tokio::test]
async fn an_unfinished_move_is_named() {
    let mut net = Net::start(&ring(4, 80.0)).await;
    net.kill("n0");
    net.run("admin move alice --node n1").fails(1, "--stopped");
    assert_eq!(net.app("alice").enc_keys_status("bob").await, Some(503));
    let causes = once_it_names(&net, "alice's move to n1 is unfinished").await;
    assert!(!causes.contains("n1 refused calls while"), "{causes}");
}
