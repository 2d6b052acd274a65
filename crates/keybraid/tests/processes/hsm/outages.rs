//! What a machine still does while its token is away or slow.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use keybraid_config::NodeSettings;
use keybraid_config::admin_api::{METRICS_PATH, READY_PATH, SERVING_PATH, SYNCED_PATH};

use super::editions::{hang, until_shut_out};
use super::*;

/// The whole reply. This listener needs no signature.
fn monitor(fleet: &Fleet, machine: &str, path: &str) -> String {
    let settings = fs::read_to_string(fleet.folder(machine).join("node.toml")).unwrap();
    let address = NodeSettings::parse(&settings).unwrap().monitor_listen.unwrap();
    let (mut socket, mut reply) = (TcpStream::connect(address).unwrap(), String::new());
    write!(socket, "GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n").unwrap();
    socket.read_to_string(&mut reply).unwrap();
    reply
}

fn passes(fleet: &Fleet, machine: &str, path: &str) -> bool {
    monitor(fleet, machine, path).starts_with("HTTP/1.1 200")
}

fn intake(fleet: &Fleet) -> f64 {
    let metrics = monitor(fleet, "west", METRICS_PATH);
    let lines = metrics.lines().filter(|line| line.starts_with("keybraid_link_intake_bytes_total"));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

#[tokio::test]
async fn a_revocation_leaves_a_machine_its_connections_to_devices() {
    let (hsm, mut fleet) = (Hsm::new(), Fleet::start(SMALL).await);
    let open = hang(&hsm, &mut fleet, &["west"]).await;
    let alice = fleet.operator().layout.application("alice").cert;
    fleet.admin(&format!("revoke-cert {}", alice.display())).fails(1, "west");
    until_shut_out(open).await;
    // The first rises may be of draws that were under way.
    for _ in 0..5 {
        let before = intake(&fleet);
        until("west draws more key", async || intake(&fleet) > before).await;
    }
}

#[tokio::test]
async fn a_balancer_is_sent_to_the_partner_only_while_that_can_sign() {
    let network = SMALL.replace("name = \"west\",", "name = \"west\", standby = true,");
    let (own, other, mut fleet) = (Hsm::new(), Hsm::new(), Fleet::start(&network).await);
    other.adopt(&mut fleet, "west.standby").await;
    fleet.settle().await;
    hang(&own, &mut fleet, &["west"]).await;
    until("west fails the check", async || !passes(&fleet, "west", SERVING_PATH)).await;
    until("its partner passes", async || passes(&fleet, "west.standby", SERVING_PATH)).await;
    assert!(!passes(&fleet, "west", SYNCED_PATH), "its partner could be restarted");

    fs::write(other.file("hang"), "").unwrap();
    until("the partner knows", async || !passes(&fleet, "west.standby", SYNCED_PATH)).await;
    let both = ["west", "west.standby"];
    until("both keep their callers", async || both.iter().all(|it| passes(&fleet, it, SERVING_PATH))).await;

    fs::remove_file(own.file("hang")).unwrap();
    until("west is back", async || passes(&fleet, "west", SYNCED_PATH)).await;
    until("its partner fails the check", async || !passes(&fleet, "west.standby", SERVING_PATH)).await;
}

#[tokio::test]
async fn a_machine_whose_token_is_slow_rejoins() {
    let (hsm, mut fleet) = (Hsm::new(), Fleet::start(SMALL).await);
    hsm.adopt(&mut fleet, "east").await;
    fleet.settle().await;
    fs::write(hsm.file("slow"), "").unwrap();
    hsm.restart(&mut fleet, "east", &[]);
    let file = fleet.folder("east").join("node.toml");
    let settings = NodeSettings::parse(&fs::read_to_string(file).unwrap()).unwrap();
    until("it listens", async || TcpStream::connect(settings.monitor_listen.unwrap()).is_ok()).await;
    for path in [READY_PATH, SYNCED_PATH] {
        let rejoins = async {
            while !passes(&fleet, "east", path) {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), rejoins).await.expect("east does not rejoin");
    }
}
