//! Keys cross networks of several shapes, and a drained one says so.

use std::path::Path;
use std::time::{Duration, Instant};

use keybraid_cluster::Options;
use keybraid_core::Refusal;
use keybraid_etsi::Request;
use rand::SeedableRng;
use rand::seq::SliceRandom;

use crate::harness::*;

#[tokio::test]
async fn a_chain_of_six_started_in_random_order_serves_keys_both_ways() {
    let net = Net::prepare(&chain(6, 20.0), Options::default());
    let mut bundles: Vec<_> = net.network.nodes.iter().map(|node| net.layout().node(&node.name)).collect();
    bundles.push(net.layout().simulator("localhost"));
    bundles.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let mut running = Vec::new();
    for bundle in bundles {
        running.push(Daemon::start(&bundle.start_command(Path::new(KEYBRAID)), &bundle.log()));
        tokio::time::sleep(Duration::from_millis(300)).await;
    }

    for mut pair in [net.pair(), Pair::enrolled(net.dir(), "bob", "alice")] {
        for _ in 0..10 {
            assert!(pair.rekey().await.single_path, "a chain has one path, and the reply must say so");
        }
    }
}

#[tokio::test]
async fn a_ring_carries_keys_both_ways_round() {
    let net = Net::start(&ring(6, 20.0)).await;
    let mut pair = net.pair();
    for _ in 0..20 {
        assert!(!pair.rekey().await.single_path);
    }
    for relay in ["n1", "n2", "n4", "n5"] {
        let sent: u64 = net.status(relay).await.links.iter().map(|link| link.sent_bytes).sum();
        assert!(sent >= 20, "{relay} relayed {sent} bytes, less than one for each key");
    }
}

#[tokio::test]
async fn a_request_just_after_a_cold_start_is_served_or_refused_explicitly() {
    let mut net = Net::prepare(SMALL, Options::default());
    let mut pair = net.pair();
    net.cluster.start().unwrap();
    pair.rekey().await;
}

#[tokio::test]
async fn a_drained_network_refuses_promptly_and_then_recovers() {
    let net = Net::start(&ring(4, 8.0)).await;
    let mut pair = net.pair();
    pair.rekey().await;
    for link in ["n0 n1", "n0 n3"] {
        net.run(&format!("fault link-cut {link}")).succeeds();
    }

    // Large keys empty the links quickly, and small ones take what is left.
    for bits in [2048, 256] {
        let request = Request::enc_keys("bob", 1, bits);
        until("the links are empty", async || pair.master.send(&request).await.unwrap().status == 503).await;
    }
    let mut connection = pair.master.endpoint.connect().await.unwrap();
    let mut waits = Vec::new();
    for _ in 0..21 {
        let asked = Instant::now();
        let reply = connection.send(&Request::enc_keys("bob", 8, 8192)).await.unwrap();
        waits.push(asked.elapsed());
        assert_eq!(reply.success().unwrap_err().reason, Some(Refusal::Shortage));
        assert!(reply.retry_after_s.is_some());
    }
    // The median, because a busy machine may stall any one call.
    waits.sort();
    assert!(waits[10] < Duration::from_millis(100), "refusals waited for a deadline: {waits:?}");

    for link in ["n0 n1", "n0 n3"] {
        net.run(&format!("fault link-heal {link}")).succeeds();
    }
    until("keys take two paths again", async || !pair.rekey().await.single_path).await;
}
