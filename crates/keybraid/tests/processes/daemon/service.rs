//! A node goes on answering, whatever its log, its limit on files or its peers do.

use std::collections::BTreeMap;
use std::io::Write;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use keybraid_bugs::open_bug;
use keybraid_config::{Edition, Editions, SharedFile};
use keybraid_node::framing::CATCH_UP_PROTOCOL;
use keybraid_node::{receive_json, send_json};
use keybraid_tls::Role;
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
async fn name_an_edition(net: &mut Net, holder: &str, caller: &str, id: &str) -> TlsStream<TcpStream> {
    let address = net.cluster.settings(holder).unwrap().peer_listen;
    let mut tls =
        keybraid_tls::peer_server(&load(net.layout().node(holder).identity()), &trust(net)).unwrap();
    Arc::make_mut(&mut tls).alpn_protocols = vec![CATCH_UP_PROTOCOL.into()];
    let machine = map(net).machine_named(caller).unwrap();
    net.cluster.kill(machine).unwrap();
    net.kill(holder);
    let (listener, tls) = (TcpListener::bind(address).await.unwrap(), TlsAcceptor::from(tls));
    net.cluster.restart(machine).unwrap();
    // It is also dialled for keys, and those connections never begin with JSON.
    loop {
        if let Ok(mut stream) = tls.accept(listener.accept().await.unwrap().0).await
            && &*keybraid_tls::Identity::of_peer(stream.get_ref().1).unwrap().name == caller
            && receive_json::<Value>(&mut stream, 1 << 16).await.is_ok()
        {
            send_json(&mut stream, &json!({ "holds": [id] })).await.unwrap();
            return stream;
        }
    }
}

/// Returns once the other end has asked for their files.
async fn send_editions(stream: &mut TlsStream<TcpStream>, editions: &[Edition]) {
    send_json(stream, editions).await.unwrap();
    receive_json::<Value>(stream, u32::MAX).await.unwrap();
}

/// Checks that `alice`'s node refuses her, until the holder turns out to have no more.
async fn refuses_until_the_exchange_ends(
    net: &Net,
    node: &str,
    mut stream: TlsStream<TcpStream>,
    has_sent_editions: bool,
) {
    let (alice, request) = (net.app("alice"), Request::status("bob"));
    let gets = async |status: u16| alice.send(&request).await.is_ok_and(|reply| reply.status == status);
    until("it refuses", async || gets(503).await).await;
    for _ in 0..20 {
        assert!(gets(503).await && !net.status(node).await.ready, "it serves on the old edition");
        tokio::time::sleep(Duration::from_millis(25)).await;
    }

    if !has_sent_editions {
        send_editions(&mut stream, &[]).await;
    }
    send_json(&mut stream, &json!({})).await.unwrap();
    until("it serves", async || gets(200).await).await;
}

#[tokio::test]
async fn a_starting_node_serves_nobody_while_a_later_edition_is_arriving() {
    let mut net = Net::start(NETWORK).await;
    let stream = name_an_edition(&mut net, "east", "west", "a later edition").await;
    refuses_until_the_exchange_ends(&net, "west", stream, false).await;
}

/// Of these, `n0` compares editions only with `n1` and `n4`.
#[tokio::test]
async fn a_starting_node_serves_nobody_while_a_later_edition_is_arriving_at_its_neighbour() {
    let mut net = Net::start(&chain(5, 400.0)).await;
    net.kill("n0");
    let stream = name_an_edition(&mut net, "n2", "n1", "a later edition").await;
    net.restart("n0");
    refuses_until_the_exchange_ends(&net, "n0", stream, false).await;
}

#[tokio::test]
async fn a_starting_node_serves_nobody_while_its_neighbour_fetches_an_editions_files() {
    let mut net = Net::start(&chain(5, 400.0)).await;
    let edition = edition_that_revokes(&net, &[]);
    net.kill("n0");
    let mut stream = name_an_edition(&mut net, "n2", "n1", edition.id()).await;
    send_editions(&mut stream, &[edition]).await;
    net.restart("n0");
    refuses_until_the_exchange_ends(&net, "n0", stream, true).await;
}

#[tokio::test]
async fn a_standby_that_awaits_an_edition_is_no_cover() {
    let mut net = Net::start(&NETWORK.replace(r#""west", apps"#, r#""west", standby = true, apps"#)).await;
    let operator = net.cluster.operator().unwrap();
    let (active, standby) = match net.status("west").await.machine.role {
        keybraid_core::Role::Active => ("west", "west.standby"),
        _ => ("west.standby", "west"),
    };
    let status = async |name| {
        let machine = operator.map.machine_named(name).unwrap();
        eventually(async || operator.machine_status(machine).await).await.status.machine
    };
    let _stream = name_an_edition(&mut net, "east", standby, "a later edition").await;
    until("it follows", async || {
        let own = status(standby).await;
        own.role == keybraid_core::Role::Standby && !own.is_serving && status(active).await.covered
    })
    .await;
    let overview: Value = serde_json::from_str(&net.run("status --json --seconds 1").stdout).unwrap();
    assert_eq!(overview["nodes"][0]["covered"], false);
}

/// The next edition, of which no node has heard.
fn edition_that_revokes(net: &Net, names: &[&str]) -> Edition {
    let last = Editions::read(&net.dir().join("edition")).unwrap().in_force.unwrap();
    let (mut revoked, files) = (last.revocations.clone(), SharedFile::ALL.map(|file| (file, String::new())));
    revoked.applications.extend(names.iter().map(|name| (name.to_string(), 1)));
    Edition::sign(&load(net.layout().operator()), &[last], Vec::new(), &files.into(), revoked).unwrap()
}

/// Blanks stand for a large CRL, and pauses for a slow network.
#[tokio::test]
async fn an_edition_that_takes_over_a_minute_arrives() {
    let mut net = Net::start(NETWORK).await;
    let (edition, alice) = (edition_that_revokes(&net, &["alice"]), net.app("alice"));
    let mut stream = name_an_edition(&mut net, "east", "west", edition.id()).await;
    let (json, blanks) = (serde_json::to_vec(&[edition]).unwrap(), vec![b' '; 128 << 10]);
    stream.write_u32_le((json.len() + 13 * blanks.len()) as u32).await.unwrap();
    for _ in 0..13 {
        stream.write_all(&blanks).await.and(stream.flush().await).expect("the node gave up");
        tokio::time::sleep(Duration::from_secs(5)).await;
    }
    let meanwhile = status_of(&alice, &Request::status("bob")).await;
    stream.write_all(&json).await.and(stream.flush().await).expect("the node gave up");
    receive_json::<Value>(&mut stream, u32::MAX).await.expect("the node gave up");
    assert_ne!(status_of(&alice, &Request::status("bob")).await, 200);
    open_bug("A45", "served while", || assert_ne!(meanwhile, 200, "she was served while it arrived"));
}

#[tokio::test]
async fn no_peer_can_stop_a_running_node_by_naming_an_edition_nor_take_one_once_it_is_revoked() {
    let mut net = Net::start(NETWORK).await;
    net.kill("spur");
    let stolen = authority(&net).issue(Role::Node, "spur", &[]).unwrap().credentials().unwrap();
    let open = async |holds: &[&str]| {
        let mut stream = dial_west_for(Some(CATCH_UP_PROTOCOL), &net, &stolen).await;
        send_json(&mut stream, &json!({ "holds": holds })).await.unwrap();
        for _opening_and_then_editions in 0..2 {
            receive_json::<Value>(&mut stream, u32::MAX).await.unwrap();
        }
        stream
    };
    // Only what a machine says first can hold up one that has just started.
    open(&[]).await;
    let mut stream = open(&["a later edition"]).await;
    assert_eq!(status_of(&net.app("alice"), &Request::status("bob")).await, 200);

    let file = net.dir().join("stolen.pem");
    std::fs::write(&file, stolen.identity.to_pem()).unwrap();
    net.run(&format!("admin revoke-cert {}", file.display())).fails(1, "spur");
    send_json(&mut stream, &json!({})).await.unwrap();
    assert!(receive_json::<Value>(&mut stream, u32::MAX).await.is_err());
}

/// A reply would tell a starting peer that it has nothing more to wait for.
#[tokio::test]
async fn a_node_hangs_up_when_asked_for_files_that_it_has_replaced_since_it_offered_them() {
    let mut net = Net::start(NETWORK).await;
    net.kill("spur");
    let spur = load(net.layout().node("spur").identity());
    let offer = async || {
        let mut stream = dial_west_for(Some(CATCH_UP_PROTOCOL), &net, &spur).await;
        send_json(&mut stream, &json!({})).await.unwrap();
        receive_json::<Value>(&mut stream, u32::MAX).await.unwrap();
        let editions: Vec<Edition> = receive_json(&mut stream, u32::MAX).await.unwrap();
        (stream, BTreeMap::from(SharedFile::ALL.map(|file| (file, editions[0].digest(file).to_owned()))))
    };
    let ask = async |mut stream, wanted: &BTreeMap<SharedFile, String>| {
        send_json(&mut stream, wanted).await.unwrap();
        receive_json::<BTreeMap<SharedFile, String>>(&mut stream, u32::MAX).await.map(|files| files.len())
    };
    let (stream, old) = offer().await;
    net.run("admin enrol carol --node west").fails(1, "spur");
    assert!(ask(stream, &old).await.is_err(), "it answered as if it had no more");

    // Files that it did not offer hold nobody up.
    assert!(ask(offer().await.0, &old).await.unwrap() < old.len());
    let (stream, new) = offer().await;
    assert_eq!(ask(stream, &new).await.unwrap(), new.len());
}
