//! Client programs against a running cluster: ours, and the example stream.

mod firewall;

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use crate::harness::*;

fn options(net: &Net, app: &str) -> Vec<String> {
    ["url", "ca", "cert", "key"]
        .iter()
        .zip(net.access(app))
        .map(|(name, value)| format!("--{name}={value}"))
        .collect()
}

fn key(net: &Net, app: &str, words: &str) -> Outcome {
    keybraid(&[vec!["key".into()], options(net, app), words.split(' ').map(Into::into).collect()].concat())
}

#[tokio::test]
async fn a_shell_script_can_rekey() {
    let mut net = Net::start(SMALL).await;
    let issued =
        key(&net, "alice", "new bob --count 2 --bits 128 --shielded --hex --timeout 60").succeeds().stdout;
    let (ids, keys): (Vec<_>, Vec<_>) = issued.lines().map(|line| line.split_once(' ').unwrap()).unzip();
    assert_eq!(keys.iter().map(|key| key.len()).collect::<Vec<_>>(), [32, 32]);

    let collect = format!("collect alice {} --hex --timeout 60", ids.join(" "));
    assert_eq!(key(&net, "bob", &collect).succeeds().stdout, issued);
    key(&net, "bob", &collect).fails(1, "not found on KME");
    assert!(key(&net, "alice", "status bob").succeeds().stdout.contains(r#""slave_SAE_ID": "bob""#));
    key(&net, "alice", "new bob --bits 17").fails(1, "size shall be a multiple of 8");

    net.kill("west");
    key(&net, "alice", "new bob --timeout 0.2").fails(2, "no usable answer");
}

/// One of the two example programs, which `cargo test` builds unless it is told which tests to build.
fn settlement(net: &Net, program: &str, app: &str, peer: &str) -> Command {
    let path = Path::new(KEYBRAID).with_file_name("examples").join(format!("settlement-{program}"));
    assert!(path.exists(), "run `cargo build --examples` first");
    let mut command = Command::new(path);
    command.args(options(net, app)).args(["--peer", peer]).stdout(Stdio::piped());
    command
}

/// A running example, killed when dropped.
struct Program(std::process::Child, std::io::Lines<BufReader<std::process::ChildStdout>>);

impl Program {
    fn start(command: &mut Command) -> Self {
        let mut child = command.spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self(child, lines)
    }

    fn next_line(&mut self) -> String {
        self.1.next().expect("it ended early").unwrap()
    }

    async fn last_line(mut self) -> String {
        assert!(eventually(async || self.0.try_wait().unwrap().ok_or("still running")).await.success());
        self.1.by_ref().last().unwrap().unwrap()
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn start_stream(net: &Net, keys: &str) -> [Program; 2] {
    let mut receiver =
        Program::start(settlement(net, "receiver", "bob", "alice").args(["--listen", "127.0.0.1:0"]));
    let address = receiver.next_line().replace("listening on ", "");
    [
        Program::start(settlement(net, "sender", "alice", "bob").args(["--to", &address, "--keys", keys])),
        receiver,
    ]
}

#[tokio::test]
async fn the_settlement_stream_runs_through_a_link_failure_without_a_gap() {
    let mut net = Net::start(SMALL).await;
    let [mut sender, mut receiver] = start_stream(&net, "12");
    assert!(receiver.next_line().contains("pay 100 EUR"));
    // A cut link's ends would live on their reserve for the whole test, so its relay dies too.
    net.run("fault link-cut west north").succeeds();
    net.kill("north");
    let through_south =
        async || net.status("south").await.links.iter().map(|link| link.sent_bytes).sum::<u64>();
    let before = through_south().await;
    let mut pair = net.pair();
    until("the stock from before the failure is used up", async || {
        pair.rekey().await;
        through_south().await > before + 1000
    })
    .await;
    assert!(sender.0.try_wait().unwrap().is_none(), "the stream ended before it needed the other path");

    let (sent, received) = (sender.last_line().await, receiver.last_line().await);
    assert!(sent.ends_with("under 12 keys with 0 gaps"), "{sent}");
    assert_eq!(received.replace("received", "sent") + " with 0 gaps", sent);
}

#[tokio::test]
async fn the_settlement_stream_sends_nothing_without_a_key() {
    let mut net = Net::start(SMALL).await;
    let [mut sender, receiver] = start_stream(&net, "5");
    sender.next_line();
    net.kill("west");
    while !sender.next_line().starts_with("no key") {}
    net.restart("west");

    let (sent, received) = (sender.last_line().await, receiver.last_line().await);
    assert!(sent.starts_with(&received.replace("received", "sent")) && !sent.ends_with(" 0 gaps"), "{sent}");
    assert!(received.ends_with("under 5 keys"), "{received}");
}

#[tokio::test]
async fn the_settlement_receiver_waits_for_its_node() {
    let mut net = Net::start(SMALL).await;
    let stream = recorded_stream(&net).await;
    net.kill("east");
    let mut receiver = settlement(&net, "receiver", "bob", "alice");
    let mut receiver = Program::start(receiver.args(["--listen", "127.0.0.1:0"]).stderr(Stdio::piped()));
    let mut socket = std::net::TcpStream::connect(receiver.next_line().replace("listening on ", "")).unwrap();
    socket.write_all(stream[0].as_bytes()).unwrap();
    let complaint = BufReader::new(receiver.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(complaint.starts_with("still no key"), "{complaint}");
}

#[tokio::test]
async fn the_settlement_sender_pays_nothing_while_its_first_key_is_in_doubt() {
    let (net, wire) = (Net::start(SMALL).await, std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let to = wire.local_addr().unwrap().to_string();
    let _sender = Program::start(settlement(&net, "sender", "alice", "bob").args(["--to", &to]));
    let mut socket = wire.accept().unwrap().0;
    let mut lines = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    lines.next().unwrap();
    socket.write_all(b"wait\n").unwrap();
    socket.set_read_timeout(Some(std::time::Duration::from_secs(6))).unwrap();
    assert!(socket.peek(&mut [0]).is_err(), "it went on with no challenge");
    socket.set_read_timeout(None).unwrap();
    socket.write_all(format!("{}\n", uuid::Uuid::max()).as_bytes()).unwrap();
    let next = lines.next().unwrap();
    assert!(next.contains(r#""sequence":1"#), "{next}");
}

/// The lines of a whole stream under one key, which no receiver has seen.
async fn recorded_stream(net: &Net) -> Vec<String> {
    let wire = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let to = wire.local_addr().unwrap().to_string();
    let sender = Program::start(settlement(net, "sender", "alice", "bob").args(["--to", &to, "--keys", "1"]));
    let mut socket = wire.accept().unwrap().0;
    socket.write_all(b"go on\n").unwrap();
    let lines = BufReader::new(socket).lines().map(|line| line.unwrap() + "\n").collect();
    sender.last_line().await;
    lines
}

fn is_accepted(net: &Net, lines: &[String]) -> bool {
    let mut receiver =
        Program::start(settlement(net, "receiver", "bob", "alice").args(["--listen", "127.0.0.1:0"]));
    let mut socket = std::net::TcpStream::connect(receiver.next_line().replace("listening on ", "")).unwrap();
    socket.write_all(lines.concat().as_bytes()).unwrap();
    receiver.0.wait().unwrap().success()
}

#[tokio::test]
async fn a_settlement_stream_cannot_be_replayed_or_spliced() {
    let net = Net::start(SMALL).await;
    let streams = [recorded_stream(&net).await, recorded_stream(&net).await, recorded_stream(&net).await];
    let [whole, first, second] = &streams;
    assert!(is_accepted(&net, whole) && !is_accepted(&net, whole));
    assert!(!is_accepted(&net, &[&first[..2], &second[2..]].concat()));
    // That receiver stopped without telling its node that it had read this one's key.
    assert!(!is_accepted(&net, second));
}

/// Keys that its node loads may have been collected before, even those that have yet to be issued.
#[tokio::test]
async fn a_settlement_stream_can_start_just_after_the_receivers_node_has_crashed() {
    let mut net = Net::start(SMALL).await;
    for _ in 0..20 {
        net.pair().rekey().await;
    }
    net.restart("east");
    let [sender, receiver] = start_stream(&net, "2");
    let (sent, received) = (sender.last_line().await, receiver.last_line().await);
    assert!(sent.starts_with(&received.replace("received", "sent")), "{sent}, {received}");
}

#[tokio::test]
async fn a_key_that_cannot_be_printed_can_be_collected_again() {
    let net = Net::start(SMALL).await;
    for _ in 0..5 {
        let issued = key(&net, "alice", "new bob --timeout 60").succeeds().stdout;
        let collect = format!("collect alice {} --timeout 60", issued.split(' ').next().unwrap());
        let mut failing = Command::new(KEYBRAID);
        failing.arg("key").args(options(&net, "bob")).args(collect.split(' '));
        let full_disk = std::fs::File::create("/dev/full").unwrap();
        assert_eq!(failing.stdout(full_disk).output().unwrap().status.code(), Some(1));
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        assert_eq!(key(&net, "bob", &collect).succeeds().stdout, issued);
    }
}
