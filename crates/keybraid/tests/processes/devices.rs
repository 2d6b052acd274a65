//! A cluster on the least helpful devices: one 256-bit key per request, a 100-key store, a status
//! that contradicts itself, and odd error codes.

use keybraid_cluster::Options;

use crate::harness::*;

#[tokio::test]
async fn keys_flow_over_awkward_devices_and_after_a_cut() {
    let mut options = Options::default();
    options.simulation.awkward = true;
    let net = Net::start_with(&ring(4, 40.0), options).await;
    let intake = async || net.status("n0").await.links.iter().map(|link| link.intake_bytes).min().unwrap();
    let store_bytes = 100 * 32;

    let mut pair = net.pair();
    for _ in 0..2 {
        let before = intake().await;
        until("each link has yielded several stores' worth", async || {
            pair.rekey().await;
            intake().await > before + 3 * store_bytes
        })
        .await;
        net.run("fault link-cut n0 n1 --for 1").succeeds();
    }
    assert!(!pair.rekey().await.single_path);
}
