//! Used key leaves the data folders, even for someone who has the node's storage key.

use std::time::Duration;

use keybraid_cluster::Options;
use keybraid_core::Refusal;
use keybraid_etsi::{ClientError, Key, Request};
use keybraid_links::record::{self, Event};
use keybraid_store::carve::Carving;

use crate::harness::*;

const ERASURE_LIMIT: Duration = Duration::from_secs(5);
/// Too long to turn up by chance.
const PIECE_BYTES: usize = 16;

fn carve(net: &Net, node: &str) -> Carving {
    let bundle = net.layout().node(node);
    Carving::of(&bundle.data(), &std::fs::read(bundle.storage_key()).unwrap()).unwrap()
}

#[tokio::test]
async fn a_collected_key_leaves_both_nodes() {
    // Over one path a key's bytes stay side by side, so a copy left in the stock would be found too.
    let net = Net::start(&chain(3, 20.0)).await;
    let mut pair = net.pair();
    let mut keys = Vec::new();
    for _ in 0..20 {
        keys.push(pair.issue().await.0);
    }
    let found_at = |node, keys: &[Key]| {
        let carving = carve(&net, node);
        let pieces = |key: &Key| key.bytes.expose().chunks(PIECE_BYTES).any(|piece| carving.yields(piece));
        keys.iter().filter(|key| pieces(key)).count()
    };
    for end in ["n0", "n2"] {
        until("the search finds keys that are stored", async || found_at(end, &keys) == keys.len()).await;
    }
    assert_eq!(found_at("n1", &keys), 0, "a relay wrote key in transit to its disk");

    // Each request on the connection shows that the reply before it was read.
    let (plain, retriable) = keys.split_at(10);
    let mut connection = pair.slave.endpoint.connect().await.unwrap();
    for key in &keys {
        let mut request = Request::dec_keys(&pair.master.name, &[key.id]);
        if retriable.contains(key) {
            request = request.with_idempotency_key("once");
        }
        assert_eq!(connection.send(&request).await.unwrap().keys().unwrap().keys, std::slice::from_ref(key));
    }
    connection.send(&Request::get("/")).await.unwrap();
    tokio::time::sleep(ERASURE_LIMIT).await;
    assert_eq!(["n0", "n1", "n2"].map(|node| found_at(node, plain)), [0; 3]);
    assert_eq!(["n0", "n1", "n2"].map(|node| found_at(node, retriable)), [10, 0, 10]);

    // The simulator tests the minute after which a slave has moved on. Here the pair holds too many.
    amend_settings(&net, "n2", |n2| n2.limits.quota_keys = 1).await;
    let (later, _) = pair.issue().await;
    let later = Request::dec_keys(&pair.master.name, &[later.id]).with_idempotency_key("once");
    for request in [later, Request::get("/")] {
        connection.send(&request).await.unwrap();
    }
    tokio::time::sleep(ERASURE_LIMIT).await;
    assert_eq!(["n0", "n1", "n2"].map(|node| found_at(node, &keys)), [0; 3]);
}

#[tokio::test]
async fn used_pad_leaves_both_ends_of_the_link() {
    let mut options = Options::default();
    (options.simulation.record, options.simulation.record_keys) = (Some("record.jsonl".into()), true);
    let net = Net::start_with(&chain(2, 40.0), options).await;
    let reserve = async || net.status("n0").await.links[0].reserve_bytes;
    until("the link has a reserve", async || reserve().await > 8000).await;
    net.run("fault link-cut n0 n1").succeeds();
    let link_key = || -> Vec<Vec<u8>> {
        let entries = record::read(&net.layout().simulator("localhost").folder.join("record.jsonl")).unwrap();
        let keys = entries.filter_map(|entry| match entry.unwrap().event {
            Event::Key { bytes, .. } => Some(bytes),
            _ => None,
        });
        keys.collect()
    };
    let stored_at = |node| {
        let (carving, keys) = (carve(&net, node), link_key());
        let pieces = keys.iter().flat_map(|key| key.chunks_exact(PIECE_BYTES));
        (pieces.filter(|piece| carving.yields(piece)).count() * PIECE_BYTES) as u64
    };
    for end in ["n0", "n1"] {
        until("the search finds a reserve that is stored", async || stored_at(end) > 4000).await;
    }

    let (alice, mut served) = (net.app("alice"), 0);
    until("the link is used up", async || {
        loop {
            match alice.send(&Request::enc_keys("bob", 1, 1024)).await.unwrap().keys() {
                Ok(_) => served += 128,
                Err(ClientError::Api(error)) => {
                    break error.reason == Some(Refusal::Shortage) && served > 4000;
                }
                Err(error) => panic!("{error}"),
            }
        }
    })
    .await;
    tokio::time::sleep(ERASURE_LIMIT).await;

    // A link keeps a little unused key, and its current authentication secret, but nothing else.
    let (unused, secrets) = (reserve().await, 64);
    assert!(unused < 2000, "{unused} bytes are unused, too many for this test to mean much");
    for end in ["n0", "n1"] {
        let stored = stored_at(end);
        assert!(stored <= unused + secrets, "{end} holds {stored} bytes of link key, with {unused} unused");
    }
}
