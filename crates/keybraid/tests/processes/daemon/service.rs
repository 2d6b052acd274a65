//! A node goes on answering, whatever its log, its limit on files or its peers do.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use keybraid_node::config::Editions;
use keybraid_node::framing::CATCH_UP_PROTOCOL;
use keybraid_node::{receive_json, send_json};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::peers::dial_west_for;
use super::*;
use crate::harness::{KEYBRAID, chain, until};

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
async fn a_peer_cannot_have_a_long_list_or_many_editions_parsed() {
    let mut net = Net::start(NETWORK).await;
    net.kill("spur");
    let spur = load(net.layout().node("spur").identity());
    let edition = Editions::read(&net.dir().join("edition")).unwrap().in_force.unwrap();
    let exchange = async |ids: usize, editions: usize| {
        let mut stream = dial_west_for(Some(CATCH_UP_PROTOCOL), &net, &spur).await;
        send_json(&mut stream, &json!({ "holds": vec![edition.id(); ids] })).await?;
        for _opening_and_then_editions in 0..2 {
            receive_json::<Value>(&mut stream, u32::MAX).await?;
        }
        send_json(&mut stream, &json!({})).await?;
        let _files: Value = receive_json(&mut stream, u32::MAX).await?;
        send_json(&mut stream, &vec![&edition; editions]).await?;
        receive_json::<Value>(&mut stream, u32::MAX).await
    };
    assert!(exchange(64, 64).await.is_ok());
    assert!(exchange(10_000, 1).await.is_err() && exchange(1, 65).await.is_err());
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

/// Starts `caller` again, and plays `holder` to it: names an edition, and takes its time.
async fn name_an_edition(net: &mut Net, holder: &str, caller: &str) -> TlsStream<TcpStream> {
    let address = net.cluster.settings(holder).unwrap().peer_listen;
    let mut tls =
        keybraid_tls::peer_server(&load(net.layout().node(holder).identity()), &trust(net)).unwrap();
    Arc::make_mut(&mut tls).alpn_protocols = vec![CATCH_UP_PROTOCOL.into()];
    [caller, holder].into_iter().for_each(|node| net.kill(node));
    let (listener, tls) = (TcpListener::bind(address).await.unwrap(), TlsAcceptor::from(tls));
    net.restart(caller);
    // It is also dialled for keys, and those connections never begin with JSON.
    loop {
        if let Ok(mut stream) = tls.accept(listener.accept().await.unwrap().0).await
            && &*keybraid_tls::Identity::of_peer(stream.get_ref().1).unwrap().name == caller
            && receive_json::<Value>(&mut stream, 1 << 16).await.is_ok()
        {
            send_json(&mut stream, &json!({ "holds": ["a later edition"] })).await.unwrap();
            return stream;
        }
    }
}

/// Checks that `alice`'s node refuses her, until the holder turns out to have no edition.
async fn refuses_until_the_exchange_ends(net: &Net, node: &str, mut stream: TlsStream<TcpStream>) {
    let (alice, request) = (net.app("alice"), Request::status("bob"));
    let gets = async |status: u16| alice.send(&request).await.is_ok_and(|reply| reply.status == status);
    until("it refuses", async || gets(503).await).await;
    for _ in 0..20 {
        assert!(gets(503).await && !net.status(node).await.ready, "it serves on the old edition");
        tokio::time::sleep(Duration::from_millis(25)).await;
    }

    send_json(&mut stream, &json!([])).await.unwrap();
    receive_json::<Value>(&mut stream, u32::MAX).await.unwrap();
    send_json(&mut stream, &json!({})).await.unwrap();
    until("it serves", async || gets(200).await).await;
}

#[tokio::test]
async fn a_starting_node_serves_nobody_while_a_later_edition_is_arriving() {
    let mut net = Net::start(NETWORK).await;
    let stream = name_an_edition(&mut net, "east", "west").await;
    refuses_until_the_exchange_ends(&net, "west", stream).await;
}

/// Of these, `n0` compares editions only with `n1` and `n4`.
#[tokio::test]
async fn a_starting_node_serves_nobody_while_a_later_edition_is_arriving_at_its_neighbour() {
    let mut net = Net::start(&chain(5, 400.0)).await;
    net.kill("n0");
    let stream = name_an_edition(&mut net, "n2", "n1").await;
    net.restart("n0");
    refuses_until_the_exchange_ends(&net, "n0", stream).await;
}
