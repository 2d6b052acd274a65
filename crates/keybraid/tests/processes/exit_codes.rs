//! No command exits with 0 when it could not tell, or with 2 after it has changed something.

use std::fs::File;
use std::path::Path;
use std::process::Command;

use keybraid_cluster::{Bundle, Operator};
use keybraid_core::Role;
use keybraid_etsi::{Endpoint, Request};
use keybraid_model::LinkFault;
use keybraid_tls::{Credentials, Trust, api_client, api_server};
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use crate::harness::*;

#[tokio::test]
async fn unprinted_keys_and_a_site_that_could_not_be_seen_give_1() {
    let mut fleet = Fleet::start(&SMALL.replace("apps = [\"alice", "standby = true, apps = [\"alice")).await;
    let mut new_key = Command::new(KEYBRAID);
    new_key.args(["key", "--url", &fleet.operator().map.nodes[3].url, "--ca", "ca.pem"]);
    new_key.args(["--cert", "apps/bob.pem", "--key", "apps/bob.key", "new", "alice", "--timeout", "60"]);
    let unprinted =
        new_key.current_dir(&fleet.dir).stdout(File::create("/dev/full").unwrap()).output().unwrap();
    assert_eq!(unprinted.status.code(), Some(1), "{unprinted:?}");

    // With no voter running, neither machine can come to serve alone.
    fleet.kill(&["north", "south", "east", "west", "west.standby"]);
    fleet.revive_and_wait(&["west"]).await;
    fleet.admin("thaw --discard").fails(1, "\"west\" is waiting");
    fleet.revive_and_wait(&["south", "east"]).await;
    run_in(&fleet.dir, "plan --seconds 1").fails(1, "\"north\" does not answer");
    // Its voters must hear from both of its machines first.
    fleet.revive_and_wait(&["north"]).await;
    assert_eq!(fleet.report("west").await.status.machine.role, Role::Waiting);
    run_in(&fleet.dir, "plan --seconds 1").fails(1, "\"west\" does not answer or has no active machine");
}

/// Stands in for the server at `url`, and passes each request on to it as `caller`. It hangs up in place of answering
/// one that `is_lost`. Returns its own URL.
async fn lose_answers(
    (url, server, role): (&str, Bundle, keybraid_tls::Role),
    (ca, caller): (&Path, Credentials),
    is_lost: fn(&str) -> bool,
) -> String {
    let (trust, own) = (Trust::load([ca]).unwrap(), server.identity().read().unwrap().credentials().unwrap());
    let tls = TlsAcceptor::from(api_server(&own, &trust).unwrap());
    let server = Endpoint::new(url, api_client(&caller, &trust, role).unwrap()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own_url = format!("{}:{}", url.rsplit_once(':').unwrap().0, listener.local_addr().unwrap().port());
    tokio::spawn(async move {
        while let Ok((tcp, _)) = listener.accept().await {
            let (tls, server) = (tls.clone(), server.clone());
            tokio::spawn(async move {
                let (mut stream, mut bytes) = (tls.accept(tcp).await.ok()?, vec![0; 1 << 14]);
                loop {
                    // Our clients write each request in one piece.
                    let length = stream.read(&mut bytes).await.ok()?;
                    let (head, body) = str::from_utf8(&bytes[..length]).ok()?.split_once("\r\n\r\n")?;
                    let path = head.split(' ').nth(1)?;
                    let request = match head.starts_with("GET") {
                        true => Request::get(path),
                        false => Request::post(path, body.as_bytes().to_vec()),
                    };
                    let reply = server.send(&request).await.ok()?;
                    if is_lost(path) {
                        return Some(());
                    }
                    let body = reply.json::<serde_json::Value>().ok()?.to_string();
                    let reply = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len());
                    stream.write_all(reply.as_bytes()).await.ok()?;
                }
            });
        }
    });
    own_url
}

fn replace_in(file: &Path, old: &str, new: &str) {
    let text = std::fs::read_to_string(file).unwrap();
    // Bundles share one copy of some files.
    std::fs::remove_file(file).unwrap();
    std::fs::write(file, text.replace(old, new)).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_request_whose_answer_is_lost_gives_1() {
    use keybraid_tls::Role::{Device, Node};
    let net = Net::start(&SMALL.replace("apps = [\"alice", "standby = true, apps = [\"alice")).await;
    let (operator, layout, [url, ca, cert, key]) =
        (net.cluster.operator().unwrap(), net.layout(), net.access("alice"));
    let as_operator = || (Path::new(&ca), layout.operator().read().unwrap().credentials().unwrap());

    let alice = (Path::new(&ca), Credentials::load(cert.as_ref(), key.as_ref()).unwrap());
    let west = lose_answers((&url, layout.node("west"), Node), alice, |_| true).await;
    let caller = ["key", "--url", &west, "--ca", &ca, "--cert", &cert, "--key", &key];
    keybraid(&[&caller[..], &["new", "bob"]].concat()).fails(1, "was asked, but");
    keybraid(&[&caller[..], &["status", "bob", "--timeout", "0.2"]].concat()).fails(2, "no usable answer");

    let (scratch, device) = (Scratch::new(), net.cluster.settings("west").unwrap().devices[0].clone());
    let copy = &scratch.path().join("copy");
    copy_folder(net.dir(), copy);
    let real = Vec::from_iter(device.url.split('/').take(3)).join("/");
    let links = lose_answers((&real, layout.simulator("localhost"), Device), as_operator(), |_| true).await;
    for file in ["inventory.json", "nodes/west/node.toml"] {
        replace_in(&copy.join(file), &real, &links);
    }
    run_in(copy, &format!("fault link-cut west {}", device.peer)).fails(1, "was asked, but");
    assert_eq!(operator.faults(["west", &device.peer]).await.unwrap(), [LinkFault::Cut]);

    net.run("admin hand-over west --to west").succeeds();
    let is_order = |path: &str| path.ends_with("hand-over");
    let west = lose_answers((&url, layout.node("west"), Node), as_operator(), is_order).await;
    replace_in(&Operator::open(copy).unwrap().layout.map(), &url, &west);
    run_in(copy, "admin hand-over west --to west.standby").fails(1, "begun");
}

#[tokio::test]
async fn up_gives_1_once_it_has_started_a_node() {
    let scratch = Scratch::new();
    let Up { process, dir, file } = Up::start(scratch.path(), SMALL).await;
    process.end(Signal::TERM).await;
    std::fs::write(file.nodes["east"].data.join("store.db"), "not a database").unwrap();
    run_in(&dir, &format!("up {}", scratch.path().join("network.toml").display())).fails(1, "east");
}

/// Its 1 stands for a failed disk, and keeps systemd from starting it again.
#[tokio::test]
async fn a_node_that_cannot_start_leaves_its_data_alone() {
    let mut net = Net::start(SMALL).await;
    net.kill("west");
    let (west, settings) = (net.layout().node("west"), net.cluster.settings("west").unwrap());
    let contents = || Vec::from_iter(files_under(&west.data()).iter().map(|it| std::fs::read(it).unwrap()));
    let is_refused = |message| {
        let before = contents();
        keybraid(&["node", "--config", west.config().to_str().unwrap()]).fails(2, message);
        assert!(contents() == before, "its data has changed");
    };
    for address in [settings.api_listen, settings.peer_listen] {
        let _taken = std::net::TcpListener::bind(address).unwrap();
        is_refused("cannot listen");
    }
    std::fs::write(west.data().join("node-number.txt"), "9").unwrap();
    is_refused("is number");
}

#[test]
fn a_plan_that_has_written_its_report_or_a_part_gives_1() {
    let scratch = Scratch::new();
    let (scenario, html) = (scratch.path().join("scenario.toml"), scratch.path().join("plan.html"));
    run_in(scratch.path(), "generate ring").succeeds();
    let plan = ["plan", scenario.to_str().unwrap(), "--html"];
    keybraid(&[&plan[..], &[scratch.path().to_str().unwrap()]].concat()).fails(2, "cannot write");
    keybraid(&[&plan[..], &["/dev/full"]].concat()).fails(1, "cannot write");
    let unprinted =
        Command::new(KEYBRAID).args(plan).arg(&html).stdout(File::create("/dev/full").unwrap()).output();
    assert_eq!((unprinted.unwrap().status.code(), html.exists()), (Some(1), true));
}

#[test]
fn a_request_that_is_refused_leaves_no_key() {
    let scratch = Scratch::new();
    let key = scratch.path().join("new.key");
    assert_eq!(keybraid(&["request", "", "--key", key.to_str().unwrap()]).code, Some(2));
    assert!(!key.exists());
}

#[test]
fn half_of_a_generated_network_is_not_called_no_change() {
    let scratch = Scratch::new();
    std::fs::create_dir(scratch.path().join("scenario.toml")).unwrap();
    run_in(scratch.path(), "generate ring --force").fails(1, "scenario.toml");
}
