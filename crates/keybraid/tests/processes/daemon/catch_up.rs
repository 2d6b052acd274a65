//! A node and a peer that compare editions. The tests play the peer.

use std::sync::Arc;

use keybraid_config::{Edition, Editions, Head, Piece, SharedFile};
use keybraid_node::framing::CATCH_UP_PROTOCOL;
use keybraid_node::{receive_json, send_json};
use keybraid_tls::{Identity, Role};
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::peers::dial_west_for;
use super::*;
use crate::harness::{Scratch, chain, run_in, until};

#[derive(Default, serde::Serialize)]
struct Word<'a> {
    holds: Vec<&'a str>,
    heads: Vec<Option<&'a Head>>,
}

/// The next edition, of which no node has heard.
struct Unheard {
    edition: Edition,
    files: [(SharedFile, String); 4],
}

impl Unheard {
    fn after(net: &Net, change: &str) -> Self {
        let scratch = Scratch::new();
        let (backup, copy) = (scratch.path().join("backup.tar"), scratch.path().join("copy"));
        net.run(&format!("admin backup {}", backup.display())).succeeds();
        run_in(&copy, &format!("admin restore {}", backup.display())).succeeds();
        run_in(&copy, &format!("admin --offline {change}")).succeeds();
        let read = |file: SharedFile| {
            (file, std::fs::read_to_string(copy.join("edition").join(file.name())).unwrap())
        };
        Self { edition: last_edition(&copy), files: SharedFile::ALL.map(read) }
    }

    fn word(&self) -> Word<'_> {
        Word { holds: vec![self.edition.id()], heads: vec![self.edition.head()] }
    }

    /// Answers this many requests for pieces, or all that come.
    async fn give(&self, stream: &mut TlsStream<TcpStream>, most: usize) {
        for _ in 0..most {
            let Some::<String>(name) = receive_json(stream, 128).await.unwrap() else { return };
            let mut of_files = self
                .files
                .iter()
                .filter_map(|(file, text)| Piece::cut(text, &self.edition.pieces(*file), &name));
            send_json(stream, &self.edition.piece(&name).or(of_files.next().map(Into::into))).await.unwrap();
        }
    }
}

fn last_edition(dir: &std::path::Path) -> Edition {
    Editions::read(&dir.join("edition")).unwrap().in_force.unwrap()
}

/// Starts `caller` again, and says `word` to it in the name of `holder`.
async fn play(net: &mut Net, holder: &str, caller: &str, word: &Word<'_>) -> TlsStream<TcpStream> {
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
            && &*Identity::of_peer(stream.get_ref().1).unwrap().name == caller
            && receive_json::<Value>(&mut stream, 1 << 16).await.is_ok()
        {
            send_json(&mut stream, word).await.unwrap();
            assert!(!receive_json::<bool>(&mut stream, 8).await.unwrap(), "it is more than a word");
            return stream;
        }
    }
}

/// Calls `west`, which then waits to be asked for pieces.
async fn say_to_west(
    net: &Net,
    caller: &Credentials,
    word: Word<'_>,
) -> anyhow::Result<impl AsyncRead + AsyncWrite + use<>> {
    let mut stream = dial_west_for(Some(CATCH_UP_PROTOCOL), net, caller).await;
    send_json(&mut stream, &word).await?;
    receive_json::<Value>(&mut stream, u32::MAX).await?;
    send_json(&mut stream, &false).await.map(|()| stream)
}

async fn ask(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    piece: &str,
) -> anyhow::Result<Option<String>> {
    send_json(stream, piece).await?;
    receive_json(stream, u32::MAX).await
}

async fn alice_gets(net: &Net, status: u16) -> bool {
    net.app("alice").send(&Request::status("bob")).await.is_ok_and(|reply| reply.status == status)
}

/// Her node's first answer counts.
async fn assert_alice_waits(net: &Net, node: &str) {
    let alice = net.app("alice");
    for _ in 0..20 {
        let status = once_listening(async || alice.send(&Request::status("bob")).await).await.unwrap().status;
        assert!(status == 503 && !net.status(node).await.ready, "it serves on the old edition");
        tokio::time::sleep(Duration::from_millis(25)).await;
    }
}

#[tokio::test]
async fn a_starting_node_serves_nobody_until_a_later_edition_and_its_files_have_arrived() {
    let mut net = Net::start(NETWORK).await;
    let next = Unheard::after(&net, "drain relay");
    let mut stream = play(&mut net, "east", "west", &next.word()).await;
    for pieces in [1, usize::MAX] {
        assert_alice_waits(&net, "west").await;
        next.give(&mut stream, pieces).await;
    }
    until("it serves", async || alice_gets(&net, 200).await).await;
}

/// Of these, `n0` compares editions only with `n1` and `n4`.
#[tokio::test]
async fn a_starting_node_serves_nobody_while_a_later_edition_or_its_files_arrive_at_its_neighbour() {
    for pieces in [0, 1] {
        let mut net = Net::start(&chain(5, 400.0)).await;
        let next = Unheard::after(&net, "drain n3");
        net.kill("n0");
        let mut stream = play(&mut net, "n2", "n1", &next.word()).await;
        next.give(&mut stream, pieces).await;
        net.restart("n0");
        assert_alice_waits(&net, "n0").await;
        next.give(&mut stream, usize::MAX).await;
        until("it serves", async || alice_gets(&net, 200).await).await;
    }
}

#[tokio::test]
async fn a_starting_node_waits_on_when_the_files_that_it_asks_for_have_been_replaced() {
    let mut net = Net::start(NETWORK).await;
    let next = Unheard::after(&net, "restrict alice anna");
    let mut stream = play(&mut net, "east", "west", &next.word()).await;
    next.give(&mut stream, 1).await;
    while receive_json::<Option<String>>(&mut stream, 128).await.unwrap().is_some() {
        send_json(&mut stream, &Value::Null).await.unwrap();
    }
    assert_alice_waits(&net, "west").await;
}

#[tokio::test]
async fn a_head_outlasts_its_holder_and_a_restart_until_the_operator_gives_its_edition_up() {
    let mut net = Net::start(NETWORK).await;
    let next = Unheard::after(&net, "revoke alice");
    ["relay", "spur"].into_iter().for_each(|node| net.kill(node));
    drop(play(&mut net, "east", "west", &next.word()).await);
    until("it is saved", async || net.layout().node("west").folder.join("awaited.json").exists()).await;
    net.kill("west");
    ["west", "east", "relay", "spur"].into_iter().for_each(|node| net.restart(node));
    assert_alice_waits(&net, "west").await;

    for node in ["east", "relay", "spur"] {
        net.status(node).await;
    }
    assert!(net.run("admin pull --force").succeeds().stdout.contains("only its head is known"));
    until("it serves", async || alice_gets(&net, 200).await).await;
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
    let next = Unheard::after(&net, "drain relay");
    let _stream = play(&mut net, "east", standby, &next.word()).await;
    until("it follows", async || {
        let own = status(standby).await;
        own.role == keybraid_core::Role::Standby && !own.is_serving && status(active).await.covered
    })
    .await;
    let overview: Value = serde_json::from_str(&net.run("status --json --seconds 1").stdout).unwrap();
    assert_eq!(overview["nodes"][0]["covered"], false);
}

#[tokio::test]
async fn a_peer_that_names_an_edition_or_shows_an_old_or_foreign_head_holds_up_no_start() {
    let mut net = Net::start(NETWORK).await;
    let old = last_edition(net.dir());
    net.run("admin drain relay").succeeds();
    let stranger = Authority::create("other").unwrap().issue(Role::Operator, "operator", &[]).unwrap();
    let ca = [(SharedFile::Ca, std::fs::read_to_string(net.layout().ca()).unwrap())].into();
    let [untrusted, of_another_network] = [stranger.credentials().unwrap(), load(net.layout().operator())]
        .map(|signer| Edition::sign(&signer, &[], Vec::new(), &ca, Default::default()).unwrap());
    let editions = [old, untrusted, of_another_network];
    let holds = Vec::from_iter(editions.iter().map(Edition::id).chain(["a later edition"]));
    let word = Word { holds, heads: editions.iter().map(Edition::head).collect() };
    let _stream = play(&mut net, "east", "west", &word).await;
    until("it serves", async || alice_gets(&net, 200).await).await;
}

/// Of these, `n3` is no contact of `west`.
#[tokio::test]
async fn a_node_that_has_just_started_serves_on_while_a_new_change_arrives_but_gives_no_final_answer() {
    let net = Net::start(&chain(5, 400.0).replace("n0", "west")).await;
    net.pair().rekey().await;
    let (next, caller) =
        (Unheard::after(&net, "enrol carol --node west"), load(net.layout().node("n3").identity()));
    let mut stream = say_to_west(&net, &caller, next.word()).await.unwrap();
    ask(&mut stream, "anything").await.unwrap();
    assert!(alice_gets(&net, 200).await);
    assert_eq!(status_of(&net.app("alice"), &Request::status("carol")).await, 503);
}

#[tokio::test]
async fn a_peer_cannot_have_a_long_list_or_many_heads_parsed() {
    let mut net = Net::start(NETWORK).await;
    net.kill("spur");
    let (spur, edition) = (load(net.layout().node("spur").identity()), last_edition(net.dir()));
    let exchange = async |ids: usize, heads: usize| {
        let word = Word { holds: vec![edition.id(); ids], heads: vec![edition.head(); heads] };
        ask(&mut say_to_west(&net, &spur, word).await?, edition.id()).await
    };
    assert!(exchange(64, 128).await.is_ok());
    assert!(exchange(65, 1).await.is_err() && exchange(1, 129).await.is_err());
}

#[tokio::test]
async fn a_peer_is_given_nothing_once_it_is_revoked() {
    let mut net = Net::start(NETWORK).await;
    net.kill("spur");
    let stolen = authority(&net).issue(Role::Node, "spur", &[]).unwrap().credentials().unwrap();
    let mut stream = say_to_west(&net, &stolen, Word::default()).await.unwrap();
    let edition = last_edition(net.dir());
    assert!(ask(&mut stream, edition.digest(SharedFile::Directory)).await.unwrap().is_some());

    let file = net.dir().join("stolen.pem");
    std::fs::write(&file, stolen.identity.to_pem()).unwrap();
    net.run(&format!("admin revoke-cert {}", file.display())).fails(1, "spur");
    assert!(ask(&mut stream, edition.digest(SharedFile::Directory)).await.is_err());
}

/// Of these, `n0` is no contact of `n3`, and cannot dial it.
#[tokio::test]
async fn any_two_machines_that_connect_for_keys_compare_editions() {
    let mut net = Net::start(&chain(5, 400.0)).await;
    let next = Unheard::after(&net, "revoke alice");
    ["n0", "n1", "n2", "n4"].into_iter().for_each(|node| net.kill(node));
    push(&net, "n3", Update::shared(vec![next.edition], next.files)).await.success().unwrap();
    net.kill("n3");
    let path = net.layout().node("n0").config();
    let dial = format!("\n[dial]\nn3 = '{}'\n", net.cluster.settings("n1").unwrap().peer_listen);
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + &dial).unwrap();
    ["n0", "n3"].into_iter().for_each(|node| net.restart(node));
    until("she is shut out", async || alice_gets(&net, 401).await).await;
}
