//! Clusters on the least helpful devices, and on links that have several.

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

#[tokio::test]
async fn keys_flow_over_devices_of_a_real_size_whose_bursts_take_several_draws() {
    let mut options = Options::default();
    (options.simulation.devices, options.simulation.burst_s) =
        (Some(keybraid_model::DeviceSizes::USUAL), 2.0);
    let net = Net::start_with(&chain(2, 400.0), options).await;
    until("two bursts are in", async || net.status("n1").await.links[0].intake_bytes > 200_000).await;
    net.pair().rekey().await;
}

#[tokio::test]
async fn a_second_pair_of_devices_feeds_a_running_link() {
    let net = Net::start(&(chain(2, 8.0) + "[[link]]\nends = ['n1', 'n0']\nkbps = 8\n")).await;
    net.run("admin add-link n0 n1 --kbps 400").succeeds();
    let operator = net.cluster.operator().unwrap();
    assert_eq!(operator.map.links.iter().map(|link| link.kbps).collect::<Vec<_>>(), [416.0]);
    let simulator = operator.simulators().next().unwrap();
    until("both nodes have taken in most of what each of the three made", async || {
        let made = simulator.report().await.unwrap();
        let is_drawn = |device: &keybraid_links::LinkReport| 2 * device.stored_bytes < device.generated_bytes;
        let taken = net.status("n1").await.links[0].intake_bytes;
        made.len() == 3
            && made.iter().all(is_drawn)
            && taken > made[0].generated_bytes + made[1].generated_bytes
    })
    .await;
    net.pair().rekey().await;
}

#[tokio::test]
async fn a_link_comes_up_on_devices_that_take_seconds_over_every_answer() {
    let mut options = Options::default();
    options.simulation.delay_s = 3.5;
    Net::start_with(&chain(2, 40.0), options).await.pair().rekey().await;
}
