//! Cisco's SKIP, by certificate and, through the documented stunnel recipe, by pre-shared key.

use std::io::Write;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use keybraid_cluster::{Layout, Options};
use keybraid_config::{Formats, NetworkMap};
use keybraid_core::{Batch, Secret};
use keybraid_etsi::Request;
use keybraid_store::{Retention, Store};
use serde_json::{Value, json};

use crate::harness::*;

/// A triangle, and a spur that only one path reaches.
const NETWORK: &str = r#"
node = [
  { name = "west", apps = [
    { name = "alice", refuse_single_path = true },
    { name = "anna", accept_single_path = true, peers = ["sam", "sue"] },
    "amy",
  ] },
  { name = "east", apps = [{ name = "bob", refuse_single_path = true }, { name = "carol", refuse_single_path = true }] },
  { name = "relay" },
  { name = "spur", apps = [
    "sam",
    { name = "sue", accept_single_path = true },
    { name = "sid", refuse_single_path = true },
    "sol",
  ] },
]
link = [
  { ends = ["west", "east"], kbps = 400 },
  { ends = ["west", "relay"], kbps = 400 },
  { ends = ["relay", "east"], kbps = 400 },
  { ends = ["east", "spur"], kbps = 400 },
]
"#;

async fn get(app: &App, target: &str) -> Value {
    app.send(&Request::get(target)).await.unwrap().json().unwrap()
}

async fn status(app: &App, target: &str) -> u16 {
    app.send(&Request::get(target)).await.unwrap().status.as_u16()
}

fn collecting(issued: &Value, master: &str) -> String {
    format!("/key/{}?remoteSystemID={master}", issued["keyId"].as_str().unwrap())
}

fn in_skip_form(key: &keybraid_etsi::Key) -> Value {
    let digits: String = key.bytes.expose().iter().map(|byte| format!("{byte:02x}")).collect();
    json!({ "keyId": key.id.simple().to_string(), "key": digits })
}

#[tokio::test]
async fn a_skip_application_pairs_with_an_etsi_one_either_way() {
    let net = Net::start(NETWORK).await;
    let (alice, bob) = (net.app("alice"), net.app("bob"));
    let issued = in_skip_form(&net.pair().issue().await.0);
    assert_eq!(status(&net.app("carol"), &collecting(&issued, "alice")).await, 401);
    assert_eq!(get(&bob, &collecting(&issued, "alice")).await, issued);

    let issued = get(&alice, "/key?remoteSystemID=bob&size=384").await;
    let collect = Request::dec_keys("alice", &[&issued["keyId"]]);
    let key = bob.send(&collect).await.unwrap().keys().unwrap().keys.remove(0);
    assert_eq!((in_skip_form(&key), key.bytes.len()), (issued, 48));
}

#[tokio::test]
async fn capabilities_and_errors_are_as_the_draft_has_them() {
    let net = Net::start(NETWORK).await;
    let alice = net.app("alice");
    for (name, remotes) in [("alice", json!(["*"])), ("anna", json!(["sam", "sue"]))] {
        let capabilities = get(&net.app(name), "/capabilities").await;
        assert_eq!(
            (&capabilities["localSystemID"], &capabilities["remoteSystemID"]),
            (&json!(name), &remotes)
        );
    }
    let (first, second) = (get(&alice, "/entropy").await, get(&alice, "/entropy").await);
    assert_eq!((first["minentropy"].as_u64(), first["randomStr"].as_str().unwrap().len()), (Some(256), 64));
    assert_ne!(first, second);

    for target in [
        "/key",
        "/key?remoteSystemID=nobody",
        "/key?remoteSystemID=bob&size=32",
        "/key/xyz?remoteSystemID=bob",
    ] {
        assert_eq!(status(&alice, target).await, 400, "{target}");
    }
    assert_eq!(status(&alice, "/key/a/b").await, 404);
    assert_eq!(status(&alice, "/keys").await, 404);
    assert_eq!(alice.send(&Request::post("/key?remoteSystemID=bob", Vec::new())).await.unwrap().status, 405);
}

#[tokio::test]
async fn a_key_that_took_one_path_goes_unmarked_only_to_those_enrolled_for_it() {
    let net = Net::start(NETWORK).await;
    let (anna, sam) = (net.app("anna"), net.app("sam"));
    let issued = get(&anna, "/key?remoteSystemID=sue").await;
    assert_eq!(get(&net.app("sue"), &collecting(&issued, "anna")).await, issued);
    assert_eq!(status(&net.app("alice"), "/key?remoteSystemID=sue").await, 503);

    let issued = get(&anna, "/key?remoteSystemID=sam").await;
    assert_eq!(final_status(&sam, &Request::get(&collecting(&issued, "anna"))).await, 401);
    let collect = Request::dec_keys("anna", &[&issued["keyId"]]);
    assert!(sam.send(&collect).await.unwrap().keys().unwrap().extension.single_path);
}

const PSK: &str = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f";

/// The recipe, in front of `bob`'s node.
struct Stunnel {
    process: Child,
    address: String,
}

impl Stunnel {
    fn start(net: &Net, has_tls_1_3: bool) -> Self {
        let (folder, bob) =
            (net.dir().join(format!("stunnel-{has_tls_1_3}")), net.layout().application("bob"));
        std::fs::create_dir_all(&folder).unwrap();
        for (from, to) in [(net.layout().ca(), "ca.pem"), (bob.cert, "bob.pem"), (bob.key, "bob.key")] {
            std::fs::copy(from, folder.join(to)).unwrap();
        }
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
        let node = &net.cluster.operator().unwrap().map.nodes[net.id("east").index()].url;
        let recipe = include_str!("../../../../examples/stunnel-skip.conf")
            .replace("sslVersionMax", if has_tls_1_3 { "; sslVersionMax" } else { "sslVersionMax" })
            .replace("0.0.0.0:8443", &address);
        std::fs::write(folder.join("stunnel.conf"), recipe).unwrap();
        let to_node = include_str!("../../../../examples/stunnel-to-node.conf")
            .replace("localhost:7443", node.trim_start_matches("https://"));
        std::fs::write(folder.join("stunnel-to-node.conf"), to_node).unwrap();
        std::fs::write(folder.join("bob.psk"), format!("router-7:{PSK}\n")).unwrap();
        let log = std::fs::File::create(folder.join("stunnel.log")).unwrap();
        let process = Command::new("stunnel4").arg("stunnel.conf").current_dir(folder).stderr(log).spawn();
        Self { process: process.unwrap(), address }
    }

    /// Calls as a router does, with OpenSSL's own client.
    fn get(&self, tls: &str, psk: &str, target: &str) -> Result<Value, String> {
        let mut client = Command::new("openssl");
        client.args([
            "s_client",
            "-quiet",
            "-connect",
            &self.address,
            "-psk_identity",
            "router-7",
            "-psk",
            psk,
        ]);
        client.args(tls.split(' ')).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut client = client.spawn().unwrap();
        let request = format!("GET {target} HTTP/1.1\r\nConnection: close\r\n\r\n");
        let _ = client.stdin.take().unwrap().write_all(request.as_bytes());
        let output = client.wait_with_output().unwrap();
        let reply = String::from_utf8_lossy(&output.stdout);
        match reply.split_once("\r\n\r\n") {
            Some((head, body)) if head.starts_with("HTTP/1.1 200") => Ok(serde_json::from_str(body).unwrap()),
            _ => Err(format!("{reply}{}", String::from_utf8_lossy(&output.stderr))),
        }
    }
}

impl Drop for Stunnel {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[tokio::test]
#[ignore = "needs stunnel and openssl"]
async fn a_router_with_a_pre_shared_key_gets_matching_keys() {
    let net = Net::start(NETWORK).await;
    let killed = Stunnel::start(&net, false);
    eventually(async || killed.get("-tls1_2", PSK, "/capabilities")).await;
    // What it leaves in its folder must not keep the next from starting.
    drop(killed);
    let (alice, usual, newer) = (net.app("alice"), Stunnel::start(&net, false), Stunnel::start(&net, true));
    for (tls, stunnel) in [
        ("-tls1_2 -cipher PSK-AES256-GCM-SHA384", &usual),
        ("-ciphersuites TLS_AES_256_GCM_SHA384", &usual),
        ("-tls1_3", &newer),
    ] {
        // Until stunnel listens.
        assert_eq!(eventually(async || stunnel.get(tls, PSK, "/capabilities")).await["localSystemID"], "bob");
        let router = |target: &str| stunnel.get(tls, PSK, target).unwrap();

        let issued = router("/key?remoteSystemID=alice");
        assert_eq!(get(&alice, &collecting(&issued, "bob")).await, issued);
        let issued = get(&alice, "/key?remoteSystemID=bob").await;
        assert_eq!(router(&collecting(&issued, "alice")), issued);

        // The node cannot see whether the router read that reply, so it must not take it as read.
        assert_eq!(router(&collecting(&issued, "alice")), issued);

        assert!(stunnel.get(tls, &PSK.replace("00", "ff"), "/capabilities").is_err());
    }
}

/// L21. Neither slave has ever called.
#[tokio::test]
async fn a_master_is_refused_a_key_that_its_skip_slave_could_not_have() {
    let net = Net::start(NETWORK).await;
    let amy = net.app("amy");
    until("she gets a key over one path", async || amy.enc_keys_status("sue").await == Some(200)).await;
    assert_eq!(amy.enc_keys_status("sid").await, Some(503));
}

/// L21 and L648.
#[tokio::test]
async fn an_application_with_no_terms_for_one_path_is_told_what_it_lacks() {
    let net = Net::start(NETWORK).await;
    let (issued, amy) = (get(&net.app("alice"), "/key?remoteSystemID=amy").await, net.app("amy"));
    for target in ["/capabilities", "/entropy", "/key?remoteSystemID=bob", &collecting(&issued, "alice")] {
        assert_eq!(final_status(&amy, &Request::get(target)).await, 401, "{target}");
    }
    let refusal = eventually(async || {
        let reply = amy.send(&Request::get("/capabilities")).await.unwrap();
        if reply.status == 401 {
            Ok(reply.json::<Value>().unwrap_err().to_string())
        } else {
            Err(reply.status)
        }
    });
    assert!(refusal.await.contains("accept_single_path or refuse_single_path"));
    let collect = Request::dec_keys("alice", &[&issued["keyId"]]);
    assert_eq!(final_status(&amy, &collect).await, 200);
}

/// For a directory whose machines have yet to start.
pub fn undo_finalise(dir: &Path) {
    let path = Layout::new(dir).unwrap().map();
    let map = NetworkMap::parse(&std::fs::read_to_string(&path).unwrap()).unwrap();
    let formats = Formats { protocol: 5, ..map.formats };
    std::fs::write(path, NetworkMap { formats, ..map }.to_text()).unwrap();
    run_in(dir, "admin --offline sync").succeeds();
}

/// Gives a machine that has been killed what release 0.4.0 stored at this application's first SKIP call.
pub async fn plant_skip_call(folder: &Path, name: &str) {
    const BLIND_RECORD: u8 = 16;
    let key = std::fs::read(folder.join("storage.key")).unwrap();
    let (store, _) = eventually(async || Store::open(&folder.join("data"), &key, Retention::default())).await;
    let record = Secret::concat(&[&[name.len() as u8], name.as_bytes(), b"\x00\x01"]);
    store.commit(&Batch { writes: vec![(vec![BLIND_RECORD, 0], Some(record))], audit: Vec::new() }).unwrap();
}

/// A network that is not finalised, in which `sam` has called release 0.4.0 by SKIP.
async fn upgraded_from_0_4() -> Net {
    let mut net = Net::prepare(NETWORK, Options::default());
    undo_finalise(net.dir());
    net.cluster.start().unwrap();
    net.cluster.wait_ready(PATIENCE).await.unwrap();
    net.kill("spur");
    plant_skip_call(&net.layout().node("spur").folder, "sam").await;
    net.restart("spur");
    net.cluster.wait_ready(PATIENCE).await.unwrap();
    net
}

#[tokio::test]
async fn a_router_that_called_0_4_is_served_through_the_upgrade_and_by_an_old_network_file() {
    let net = upgraded_from_0_4().await;
    let (amy, sam, capabilities) = (net.app("amy"), net.app("sam"), Request::get("/capabilities"));
    let old_file = net.dir().join("old.toml");
    std::fs::write(&old_file, net.run("admin export").succeeds().stdout).unwrap();
    until("west has heard", async || net.status("west").await.skip_callers.is_some_and(|it| it.len() == 1))
        .await;
    let is_served_and_spared = async || {
        assert_eq!(final_status(&sam, &capabilities).await, 200);
        until("others get keys", async || amy.enc_keys_status("sol").await == Some(200)).await;
        assert_eq!(amy.enc_keys_status("sam").await, Some(503));
    };
    is_served_and_spared().await;
    assert_eq!(status(&net.app("sol"), "/capabilities").await, 503);

    let said = net.run("admin finalise").succeeds().stdout;
    assert!(said.contains("\"sam\" has called by SKIP") && !said.contains("sol"), "{said}");
    is_served_and_spared().await;
    assert_eq!(final_status(&net.app("sol"), &capabilities).await, 401);

    let said = net.run(&format!("admin apply {}", old_file.display())).succeeds().stdout;
    assert!(said.contains("leave the `refuse_single_path` of SKIP application \"sam\""), "{said}");
    is_served_and_spared().await;
}

#[tokio::test]
async fn a_peer_is_found_by_either_spelling_of_its_name() {
    let net = Net::start(&chain(2, 20.0).replace("bob", "zo\u{eb}")).await;
    let key = net.app("alice").enc_keys("zoe\u{308}").await.unwrap().keys.remove(0);
    Pair::enrolled(net.dir(), "alice", "zo\u{eb}").collect(&key).await;
}

/// Applies the network's own file, with this in place of one application's term.
pub fn apply_with(net: &Net, term: &str, instead: &str) -> String {
    let (file, exported) = (net.dir().join("amended.toml"), net.run("admin export").succeeds().stdout);
    std::fs::write(&file, exported.replace(term, instead)).unwrap();
    net.run(&format!("admin apply {}", file.display())).succeeds().stdout
}

/// L21.
#[tokio::test]
async fn a_key_keeps_the_terms_on_which_it_was_issued() {
    let net = Net::start(&NETWORK.replace("\"anna\", accept_single_path = true", "\"anna\"")).await;
    let (amy, sue, sam) = (net.app("amy"), net.app("sue"), net.app("sam"));
    let sues = eventually(async || amy.enc_keys("sue").await).await.keys.remove(0);
    let sams = eventually(async || amy.enc_keys("sam").await).await.keys.remove(0);
    apply_with(&net, "accept_single_path", "refuse_single_path");
    crate::daemon::amend_application(&net, "sam", |sam| sam.refuse_single_path = true).await;
    assert!(!net.run("admin export").succeeds().stdout.contains("accept_single_path"));
    apply_with(&net, "accept_single_path", "refuse_single_path");
    assert_eq!(amy.enc_keys_status("sue").await, Some(503));

    let sues = in_skip_form(&sues);
    assert_eq!(
        status(&sue, &collecting(&sues, "amy")).await,
        200,
        "her master has a key that she is refused"
    );
    // He could never have had his without its mark, and still can with it.
    assert_eq!(final_status(&sam, &Request::get(&collecting(&in_skip_form(&sams), "amy"))).await, 401);
    let collected = sam.send(&Request::dec_keys("amy", &[sams.id])).await.unwrap().keys().unwrap();
    assert!(collected.extension.single_path);
}
