//! A node goes on answering, whatever its log, its limit on files or its peers do.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use super::*;
use crate::harness::{KEYBRAID, until};

/// Takes over west from the cluster, after this shell command.
fn run_west_after(setup: &str, net: &mut Net, log: Stdio) -> Child {
    net.kill("west");
    let mut command = Command::new("sh");
    command.args(["-c", &format!(r#"{setup}; exec "$0" node --config "$1""#), KEYBRAID]);
    command.arg(net.layout().node("west").config()).stderr(log).kill_on_drop(true).spawn().unwrap()
}

#[tokio::test]
async fn a_log_that_nobody_reads_holds_up_no_call() {
    let (mut net, (_unread, mut log)) = (Net::start(NETWORK).await, UnixStream::pair().unwrap());
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    let _west = run_west_after("true", &mut net, std::os::fd::OwnedFd::from(log).into());
    net.pair().rekey().await;
    net.kill("relay");
    net.pair().rekey().await;
}

#[tokio::test]
async fn callers_cannot_take_the_files_that_the_node_needs() {
    let mut net = Net::start(NETWORK).await;
    let west = run_west_after("ulimit -n 256", &mut net, Stdio::null());
    net.status("west").await;
    let mut operator = operator(&net, "west").endpoint.connect().await.unwrap();
    let (settings, mut callers) = (net.cluster.settings("west").unwrap(), Vec::new());
    for address in [settings.api_listen, settings.monitor_listen.unwrap()] {
        for _ in 0..300 {
            callers.push(TcpStream::connect(address).await.unwrap());
        }
    }
    tokio::time::sleep(Duration::from_millis(200)).await;
    // A reload opens files.
    assert_eq!(operator.send(&Request::post(CONFIGURATION_PATH, "{}")).await.unwrap().status, 200);
    net.pair().rekey().await;
    drop(west);
}

#[tokio::test]
async fn a_starting_node_takes_no_connection_until_it_can_answer() {
    let mut net = Net::start(NETWORK).await;
    let [west, east] = ["west", "east"].map(|node| net.cluster.settings(node).unwrap());
    ["west", "east", "relay", "spur"].into_iter().for_each(|node| net.kill(node));
    // West waits for this one to say what it has missed, for a second at most.
    let silent = TcpListener::bind(east.peer_listen).await.unwrap();
    net.restart("west");
    let _first_contact = silent.accept().await.unwrap();
    if let Ok(mut early) = TcpStream::connect(west.monitor_listen.unwrap()).await {
        early.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").await.unwrap();
        assert!(timeout(Duration::from_millis(700), early.read_u8()).await.is_ok(), "the call was held");
    }
    until("it answers", async || net.app("alice").send(&Request::status("bob")).await.is_ok()).await;
}

#[tokio::test]
async fn health_checks_do_not_crowd_each_other_out() {
    let net = Net::start(NETWORK).await;
    let (address, mut checks) = (net.cluster.settings("west").unwrap().monitor_listen.unwrap(), Vec::new());
    for _ in 0..200 {
        checks.push(TcpStream::connect(address).await.unwrap());
    }
    for mut check in checks {
        let mut reply = String::new();
        check.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").await.unwrap();
        check.read_to_string(&mut reply).await.unwrap();
        assert!(reply.ends_with("running\n"), "{reply:?}");
    }
}

#[tokio::test]
async fn a_starting_node_waits_for_a_slow_contact_although_another_has_answered() {
    let mut net = Net::start(NETWORK).await;
    let east = net.cluster.settings("east").unwrap();
    ["west", "east"].into_iter().for_each(|node| net.kill(node));
    let (_silent, began) = (TcpListener::bind(east.peer_listen).await.unwrap(), std::time::Instant::now());
    net.restart("west");
    until("it answers", async || net.app("alice").endpoint.connect().await.is_ok()).await;
    assert!(began.elapsed() >= Duration::from_secs(1), "it served after {:?}", began.elapsed());
}

#[tokio::test]
async fn a_starting_node_waits_for_a_contact_that_does_not_listen_yet() {
    let mut net = Net::start(NETWORK).await;
    ["west", "east"].into_iter().for_each(|node| net.kill(node));
    let began = Instant::now();
    net.restart("west");
    until("it answers", async || net.app("alice").endpoint.connect().await.is_ok()).await;
    assert!(began.elapsed() >= Duration::from_secs(1), "it served after {:?}", began.elapsed());
}
