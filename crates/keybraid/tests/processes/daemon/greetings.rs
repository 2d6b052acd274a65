//! A190. The test speaks as `east.standby`, which is off, and says that it has revoked what `west` has not heard of.

use keybraid_core::wire::{EditionsMessage, Packet};
use keybraid_core::{MachineId, Role};
use keybraid_node::framing::{agree_version, push_frame, read_frame};
use keybraid_tls::{ServerName, peer_client};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::*;
use crate::harness::until;

const PAIRED: &str = r#"
node = [
  { name = "west", standby = true, apps = ["alice", "anna"] },
  { name = "east", standby = true, apps = ["bob"] },
  { name = "north", apps = ["nora"] },
  { name = "south" },
]
link = [
  { ends = ["west", "north"], kbps = 400 },
  { ends = ["north", "east"], kbps = 400 },
  { ends = ["west", "south"], kbps = 400 },
  { ends = ["south", "east"], kbps = 400 },
]
"#;
const WEST: [&str; 2] = ["west", "west.standby"];

type Stream = TlsStream<TcpStream>;

async fn dial(net: &Net, from: &str, to: &str) -> Stream {
    let socket = TcpStream::connect(net.cluster.settings(to).unwrap().peer_listen).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let tls = peer_client(&load(net.layout().node(from).identity()), &trust(net), to).unwrap();
    TlsConnector::from(tls).connect(ServerName::try_from("west").unwrap(), socket).await.unwrap()
}

/// Returns once the machine has taken the message.
async fn say(stream: &mut Stream, message: EditionsMessage) {
    let (mut frames, nonce) = (Vec::new(), rand::random());
    for message in [message, EditionsMessage::Which(nonce)] {
        push_frame(&mut frames, &Packet::Editions(message).encode());
    }
    stream.write_all(&frames).await.unwrap();
    stream.flush().await.unwrap();
    while !matches!(
        Packet::editions_message(&read_frame(stream).await.unwrap()),
        Some(Ok(EditionsMessage::These(of, _))) if of == nonce
    ) {}
}

fn machine(net: &Net, name: &str) -> MachineId {
    map(net).machine_named(name).unwrap()
}

async fn is_active(net: &Net, name: &str) -> bool {
    let status = net.cluster.operator().unwrap().machine_status(machine(net, name)).await;
    status.is_ok_and(|report| report.status.machine.role == Role::Active)
}

fn alice_at(net: &Net, name: &str) -> App {
    let west = &map(net).nodes[net.id("west").index()];
    let url = if name == "west" { &west.url } else { &west.standby.as_ref().unwrap().url };
    App::calling(url, net.layout(), load(net.layout().application("alice")))
}

/// A signal takes effect only once its process has had a turn.
async fn pause(net: &mut Net, machine: MachineId) {
    net.cluster.pause(machine).unwrap();
    let stat = format!("/proc/{}/stat", net.cluster.pid(machine).unwrap());
    while !std::fs::read_to_string(&stat).unwrap().contains(") T ") {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// No key of a new size is bound until `east` has answered, and that is paused until the active machine has heard. So
/// however slow the host is, the call is still unanswered then.
async fn greet_amid_a_call(is_at_standby: bool) {
    let mut net = Net::start(PAIRED).await;
    let [east, ahead] = ["east", "east.standby"].map(|name| machine(&net, name));
    net.cluster.kill(ahead).unwrap();
    let greeting = EditionsMessage::Greeting(ahead, vec!["later".into()], 0);
    // It is given up after its greeting, since it answers nothing. Then any message must bring the doubt back.
    for (message, key_bits) in [(greeting, 264), (EditionsMessage::Which(1), 272)] {
        for name in WEST {
            let alice = alice_at(&net, name);
            eventually(async || alice.enc_keys("bob").await).await;
        }
        let [active, standby] = if is_active(&net, WEST[0]).await { WEST } else { [WEST[1], WEST[0]] };
        let alice = alice_at(&net, if is_at_standby { standby } else { active });
        let mut connection = alice.endpoint.connect().await.unwrap();
        let mut stream = dial(&net, "east.standby", active).await;
        agree_version(&mut stream, &[]).await.unwrap();

        pause(&mut net, east).await;
        let request = Request::enc_keys("bob", 1, key_bits);
        let (reply, ()) = tokio::join!(connection.send(&request), async {
            tokio::time::sleep(Duration::from_millis(20)).await;
            tokio::time::timeout(PATIENCE, say(&mut stream, message)).await.unwrap();
            net.cluster.resume(east).unwrap();
        });
        if !is_active(&net, active).await {
            // A stall has changed the roles, so the greeting may have gone to a machine that had no part in the call.
            return;
        }
        assert_eq!(reply.unwrap().status, 503, "a key of {key_bits} bits left ahead of the revocations");
        eventually(async || alice.enc_keys("anna").await).await;
    }
}

#[tokio::test]
async fn a_greeting_holds_a_call_that_is_under_way() {
    greet_amid_a_call(false).await;
}

#[tokio::test]
async fn a_greeting_holds_a_call_that_the_standby_has_passed_on() {
    greet_amid_a_call(true).await;
}

#[tokio::test]
async fn a_greeting_holds_the_pairs_with_a_node_that_has_yet_to_be_heard() {
    let mut net = Net::start(PAIRED).await;
    let (nora, [north, ahead]) = (net.app("nora"), ["north", "east.standby"].map(|name| machine(&net, name)));
    let key = once_recovered(async || nora.enc_keys("alice").await).await.unwrap().keys.remove(0);
    net.cluster.kill(ahead).unwrap();
    net.kill("north");
    let (operator, west) = (net.cluster.operator().unwrap(), machine(&net, "west"));
    let is_missed =
        async || operator.machine_status(west).await.is_ok_and(|it| it.unconnected.contains(&north));
    until("west has lost its connections", is_missed).await;

    let mut stream = dial(&net, "east.standby", "west").await;
    agree_version(&mut stream, &[]).await.unwrap();
    let (alice, greeted) = (alice_at(&net, "west"), Instant::now());
    say(&mut stream, EditionsMessage::Greeting(ahead, vec!["later".into()], 0)).await;
    let reply = alice.endpoint.send(&Request::dec_keys("nora", &[key.id])).await.unwrap();
    // A silent machine is given up after 5 s, and the key must still be there.
    if greeted.elapsed() < Duration::from_secs(4) {
        assert_eq!(reply.status, 503, "a key left ahead of the revocations");
        alice.collect("nora", &key).await;
    }
}

#[tokio::test]
async fn a_greeting_waits_for_nothing_that_the_other_end_sends() {
    let net = Net::start(NETWORK).await;
    let first = eventually(async || {
        let mut stream = dial(&net, "spur", "west").await;
        stream.read_exact(&mut [0; 12]).await?;
        read_frame(&mut stream).await
    })
    .await;
    assert!(matches!(Packet::editions_message(&first), Some(Ok(EditionsMessage::Greeting(..)))));
}
