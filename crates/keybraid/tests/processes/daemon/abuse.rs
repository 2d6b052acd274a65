use keybraid_etsi::{Reply, Request};
use keybraid_tls::{Role, ServerName, api_client};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::*;
use crate::harness::until;

const ENC_KEYS: &str = "/api/v1/keys/bob/enc_keys";
const MEMORY_LIMIT_KB: u64 = 100_000;

async fn mallory_sends(net: &Net, bytes: &str) -> TlsStream<TcpStream> {
    let tls = api_client(&load(net.layout().application("mallory")), &trust(net), Role::Node).unwrap();
    let socket = TcpStream::connect(net.cluster.settings("west").unwrap().api_listen).await.unwrap();
    let name = ServerName::try_from("localhost").unwrap();
    let mut stream = TlsConnector::from(tls).connect(name, socket).await.unwrap();
    stream.write_all(bytes.as_bytes()).await.unwrap();
    stream
}

fn peak_memory_kb(net: &Net) -> u64 {
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", net.cluster.pid(net.id("west")).unwrap()))
            .unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

#[tokio::test]
async fn oversized_and_deeply_nested_requests_are_refused() {
    let net = Net::start(NETWORK).await;
    let promises_a_gigabyte = format!("POST {ENC_KEYS} HTTP/1.1\r\ncontent-length: 1000000000\r\n\r\n");
    assert_eq!(Reply::read(mallory_sends(&net, &promises_a_gigabyte).await).await.unwrap().status, 413);

    let mut endless =
        mallory_sends(&net, &format!("POST {ENC_KEYS} HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n")).await;
    let chunk = format!("10000\r\n{}\r\n", " ".repeat(0x10000));
    timeout(PATIENCE, async { while endless.write_all(chunk.as_bytes()).await.is_ok() {} }).await.unwrap();

    let nested = Request::post(ENC_KEYS, format!("{{\"extension_optional\":{}", "[".repeat(60_000)));
    assert_eq!(status_of(&net.app("mallory"), &nested).await, 400);
    net.pair().rekey().await;
    assert!(peak_memory_kb(&net) < MEMORY_LIMIT_KB);
}

#[tokio::test]
async fn stalled_callers_are_cut_off_while_others_are_served() {
    let net = Net::start(NETWORK).await;
    let settings = net.cluster.settings("west").unwrap();
    let mut silent = Vec::new();
    for address in [settings.api_listen, settings.peer_listen, settings.monitor_listen.unwrap()] {
        for _ in 0..50 {
            silent.push(TcpStream::connect(address).await.unwrap());
        }
    }
    let unfinished_body = format!("POST {ENC_KEYS} HTTP/1.1\r\ncontent-length: 9\r\n\r\n{{");
    let slow = [mallory_sends(&net, "GET /api/v1/ke").await, mallory_sends(&net, &unfinished_body).await];
    net.pair().rekey().await;

    for mut socket in silent {
        assert!(timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.is_ok());
    }
    for mut stream in slow {
        assert!(timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.is_ok());
    }
}

#[tokio::test]
async fn a_flood_hurts_only_its_sender() {
    let mut net = Net::start(NETWORK).await;
    amend_settings(&net, "west", |west| {
        (west.server.connections_per_application, west.limits.quota_keys) = (64, 500)
    })
    .await;
    net.restart("west");
    net.cluster.wait_ready(PATIENCE).await.unwrap();

    let mut flood = JoinSet::new();
    for _ in 0..300 {
        let mallory = net.app("mallory");
        flood.spawn(async move {
            let mut connection = mallory.endpoint.connect().await.unwrap();
            while connection.send(&Request::enc_keys("bob", 1, 256)).await.is_ok() {}
        });
    }
    while flood.len() > 64 {
        timeout(PATIENCE, flood.join_next()).await.unwrap();
    }
    for _ in 0..20 {
        net.pair().rekey().await;
    }
    let status = net.status("west").await;
    assert!(!flood.is_empty());
    assert!(status.uncollected_keys <= 500 + 20, "{} keys are uncollected", status.uncollected_keys);
    assert!(peak_memory_kb(&net) < MEMORY_LIMIT_KB);
    let log = net.layout().node("west").log();
    let named = "the limit is 64 connections for one caller";
    until("the log names the limit", async || std::fs::read_to_string(&log).unwrap().contains(named)).await;
}
