use std::sync::Arc;

use keybraid_core::NodeId;
use keybraid_node::framing::{TRAIL_PROTOCOL, agree_version, read_frame};
use keybraid_node::{receive_json, send_json};
use keybraid_tls::{Authority, Credentials, Role, ServerName, peer_client};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::*;
use crate::harness::{chain, until};

async fn dial_west(net: &Net, caller: &Credentials) -> TlsStream<TcpStream> {
    dial_west_for(None, net, caller).await
}

pub async fn dial_west_for(protocol: Option<&[u8]>, net: &Net, caller: &Credentials) -> TlsStream<TcpStream> {
    let socket = TcpStream::connect(net.cluster.settings("west").unwrap().peer_listen).await.unwrap();
    let mut tls = peer_client(caller, &trust(net), "west").unwrap();
    Arc::make_mut(&mut tls).alpn_protocols.extend(protocol.map(Vec::from));
    TlsConnector::from(tls).connect(ServerName::try_from("west").unwrap(), socket).await.unwrap()
}

async fn wait_until_closed(stream: &mut TlsStream<TcpStream>) {
    tokio::time::timeout(PATIENCE, async { while read_frame(stream).await.is_ok() {} }).await.unwrap();
}

#[tokio::test]
async fn a_stranger_is_refused_and_the_log_says_why_once() {
    let net = Net::start(NETWORK).await;
    for (authority, role, name, cause) in [
        (Authority::create("other").unwrap(), Role::Node, "east", "not from a CA that this node trusts"),
        (authority(&net), Role::Application, "east", "this needs the node role"),
        (authority(&net), Role::Node, "north", "is not another node in the map"),
    ] {
        let caller = authority.issue(role, name, &[]).unwrap().credentials().unwrap();
        for _ in 0..3 {
            assert!(agree_version(&mut dial_west(&net, &caller).await, &[]).await.is_err());
        }
        assert_eq!(wait_for_log(&net, "west", cause).await.matches(cause).count(), 1);
    }
    net.pair().rekey().await;
}

#[tokio::test]
async fn a_peer_must_share_a_version_and_keep_to_the_size_limit() {
    let net = Net::start(NETWORK).await;
    let spur = load(net.layout().node("spur").identity());
    let greet = async |oldest: u32, newest: u32| {
        let mut stream = dial_west(&net, &spur).await;
        stream.write_all(&[*b"KBRD", oldest.to_le_bytes(), newest.to_le_bytes()].concat()).await.unwrap();
        stream.read_exact(&mut [0; 12]).await.unwrap();
        stream
    };
    wait_until_closed(&mut greet(900, 901).await).await;
    wait_for_log(&net, "west", "no common protocol version").await;
    wait_until_closed(&mut greet(1, 1).await).await;
    wait_for_log(&net, "west", "upgrade the peer").await;

    // A newer node that still speaks our version gets as far as its first message.
    let mut stream = greet(1, 901).await;
    stream.write_u32_le(u32::MAX).await.unwrap();
    wait_until_closed(&mut stream).await;
    wait_for_log(&net, "west", "bytes is too long").await;
    net.pair().rekey().await;
}

#[tokio::test]
async fn revoking_a_nodes_certificate_ends_its_connection() {
    let net = Net::start(NETWORK).await;
    let stolen = authority(&net).issue(Role::Node, "spur", &[]).unwrap().credentials().unwrap();
    let mut stream = dial_west(&net, &stolen).await;
    agree_version(&mut stream, &[]).await.unwrap();

    let file = net.dir().join("stolen.pem");
    std::fs::write(&file, stolen.identity.to_pem()).unwrap();
    net.run(&format!("admin revoke-cert {}", file.display())).succeeds();
    wait_until_closed(&mut stream).await;
    assert!(agree_version(&mut dial_west(&net, &stolen).await, &[]).await.is_err());
}

#[tokio::test]
async fn a_revoked_standby_can_read_no_more_of_the_trail() {
    let mut net = Net::start(&NETWORK.replace(r#""west", apps"#, r#""west", standby = true, apps"#)).await;
    // Its calls would take the place of ours.
    net.cluster.kill(keybraid_core::MachineId::first(NodeId(0)).partner()).unwrap();
    let stolen = authority(&net).issue(Role::Node, "west.standby", &[]).unwrap().credentials().unwrap();
    let read_page = async |stream: &mut TlsStream<TcpStream>| {
        send_json(stream, &(0..u64::MAX, 0)).await?;
        receive_json::<serde_json::Value>(stream, u32::MAX).await
    };
    let mut stream = eventually(async || {
        let mut stream = dial_west_for(Some(TRAIL_PROTOCOL), &net, &stolen).await;
        read_page(&mut stream).await.map(|_| stream)
    })
    .await;

    let file = net.dir().join("stolen.pem");
    std::fs::write(&file, stolen.identity.to_pem()).unwrap();
    net.run(&format!("admin revoke-cert {}", file.display())).fails(1, "west");
    assert!(read_page(&mut stream).await.is_err());
}

#[tokio::test]
async fn a_node_connects_to_every_other_before_any_request() {
    // The end of the chain has five witnesses, and at most two connections to each.
    let net = Net::start(&chain(14, 40.0)).await;
    let operator = net.cluster.operator().unwrap();
    let connections = async || operator.status(NodeId(0)).await.unwrap().peer_connections;
    until("it has 13 connections", async || connections().await >= 13).await;
}
