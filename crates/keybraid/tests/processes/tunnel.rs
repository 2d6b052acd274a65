//! The tunnel agent's file, and whom it talks to. `examples/wireguard.sh` and `ipsec.sh` run it on real devices.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;

use crate::harness::*;

const PEER: &str = "wireguard = { interface = 'wg0', peer = 'AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=', subnets = ['10.2.0.0/16'], file = '/dev/null' }";

/// Keeps a peer's key in a file, and shows a handshake under any key.
const WG: &str = r#"#!/bin/sh
[ "$1" = set ] && exec cat >"$KEY_FILE"
printf '(none)\t(none)\t51820\toff\n'
printf 'AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=\t%s\t192.0.2.1:1\t(none)\t%s\t0\t0\toff\n' \
    "$(cat "$KEY_FILE")" "$(date +%s)"
"#;

/// `files` holds the identity that it shows.
fn write_config(net: &Net, app: &str, files: &Net, rest: &str) -> PathBuf {
    let ([url, ca, ..], own) = (net.access(app), files.layout().application(app));
    let path = files.dir().join(format!("{app}.toml"));
    let (cert, key) = (own.cert, own.key);
    let text =
        format!("url = {url:?}\nca = {ca:?}\ncert = {cert:?}\nkey = {key:?}\nstate = '{app}.state'\n{rest}");
    std::fs::write(&path, text).unwrap();
    path
}

struct Agent {
    _process: Daemon,
    log: PathBuf,
}

impl Agent {
    fn start(net: &Net, app: &str, files: &Net, rest: &str) -> Self {
        let (config, wg) = (
            write_config(net, app, files, &format!("{rest}\nfirewall = false\n{PEER}")),
            files.dir().join("wg"),
        );
        if !wg.exists() {
            std::fs::write(&wg, WG).unwrap();
            std::fs::set_permissions(&wg, std::fs::Permissions::from_mode(0o700)).unwrap();
        }
        let path = format!("PATH={}:/usr/bin:/bin", files.dir().display());
        let key_file = format!("KEY_FILE={}", config.with_extension("psk").display());
        let log = config.with_extension("log");
        let command = [
            "env",
            &path,
            &key_file,
            KEYBRAID,
            "tunnel",
            "--log=debug",
            "--config",
            config.to_str().unwrap(),
        ];
        Self { _process: Daemon::start(&command, &log), log }
    }

    async fn says(&self, words: &str) {
        until(words, async || std::fs::read_to_string(&self.log).unwrap().contains(words)).await;
    }
}

fn issued_keys(net: &Net) -> usize {
    let query = keybraid(&["audit", "query", "--json", "--dir", net.dir().to_str().unwrap()]);
    query.succeeds().stdout.matches(r#""issued""#).count()
}

#[tokio::test]
async fn no_key_is_fetched_until_each_agent_has_shown_the_other_who_it_is() {
    let network = SMALL.replace(r#"["bob"]"#, r#"["bob", "carol"]"#);
    let (net, foreign) = (Net::start(&network).await, Net::prepare(&network, Default::default()));
    let claim = claim_ports();
    let port = claim.local_addr().unwrap().port();
    let calls = |peer: &str, name: &str| {
        format!("[[tunnel]]\nname = '{name}'\npeer = '{peer}'\nconnect = '127.0.0.1:{port}'")
    };
    let waits_for =
        |peer: &str| format!("listen = '127.0.0.1:{port}'\n[[tunnel]]\nname = 'office'\npeer = '{peer}'");

    let alice = Agent::start(&net, "alice", &net, &calls("bob", "office"));
    let carol = Agent::start(&net, "carol", &net, &waits_for("alice"));
    alice.says("it belongs to application").await;
    drop(carol);
    let false_bob = Agent::start(&net, "bob", &foreign, &waits_for("alice"));
    alice.says("UnknownIssuer").await;
    drop(false_bob);
    let bob = Agent::start(&net, "bob", &net, &waits_for("carol"));
    bob.says("is the `peer` of no tunnel").await;
    drop((alice, bob));

    let bob = Agent::start(&net, "bob", &net, &waits_for("alice"));
    let false_alice = Agent::start(&net, "alice", &foreign, &calls("bob", "office"));
    bob.says("UnknownIssuer").await;
    drop(false_alice);
    let alice = Agent::start(&net, "alice", &net, &calls("bob", "plant"));
    alice.says("about a tunnel of this name").await;
    drop(alice);
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(issued_keys(&net), 0);

    let alice = Agent::start(&net, "alice", &net, &calls("bob", "office"));
    alice.says("is in use").await;
    bob.says("is in use").await;
    let [ours, theirs] =
        ["alice", "bob"].map(|app| std::fs::read(net.dir().join(format!("{app}.psk"))).unwrap());
    assert!(ours.len() == 44 && ours == theirs && issued_keys(&net) > 0);
    let config = net.dir().join("alice.toml");
    keybraid(&["tunnel", "--config", config.to_str().unwrap()]).fails(2, "another agent is using it");
}

#[test]
fn a_wrong_file_is_refused_with_its_cause() {
    let net = Net::prepare(SMALL, Default::default());
    let check = |rest: &str| {
        let path = write_config(&net, "alice", &net, rest);
        let as_from_notepad =
            format!("\u{feff}{}", std::fs::read_to_string(&path).unwrap().replace('\n', "\r\n"));
        std::fs::write(&path, as_from_notepad).unwrap();
        keybraid(&["tunnel", "--check", "--config", path.to_str().unwrap()])
    };
    let head = "[[tunnel]]\nname = 'office'\npeer = 'bob'\nconnect = 'east.example:7400'";
    let wireguard = format!("{head}\n{PEER}\n");
    let ipsec = format!(
        "{head}\nipsec.children.net = {{ local_ts = ['10.1.0.0/16'], remote_ts = ['10.2.0.0/16'] }}\n"
    );
    let keyless = "[Peer]\nPublicKey = AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=";
    std::fs::write(net.dir().join("keyless.conf"), keyless).unwrap();
    let with_plant = |office: &str| {
        office.replace("office", "plant").replace("10.2.0.0/16", "10.2.0.0/17").replace("'AA", "'BB") + office
    };
    check(&wireguard).succeeds();
    check(&ipsec).succeeds();
    for (text, cause) in [
        (head.into(), "either `wireguard` or `ipsec`"),
        (format!("interval = 5\n{wireguard}"), "unknown field `interval`"),
        (format!("interval_s = 600\n{wireguard}"), "`max_age_s`, 600, must be at least 3 more"),
        (wireguard.repeat(2), "another tunnel has that name"),
        (wireguard.replace("office", "plant") + &wireguard, "another tunnel has that WireGuard peer"),
        (wireguard.replace("office", "../office"), "a name is 1 to 64"),
        (wireguard.replace("'bob'", "'alice'"), "this agent's own name"),
        (wireguard.replace(":7400", ""), "HOST:PORT"),
        (wireguard.replace("connect", "#"), "needs `listen`"),
        (wireguard.replace("AA=", "="), "public key"),
        (wireguard.replace("'10.2.0.0/16'", ""), "needs `subnets`"),
        (wireguard.replace("10.2.0.0/16", "0.0.0.0/0"), "would cut this machine off"),
        (wireguard.replace("/dev/null", "missing.conf"), "Name WireGuard's own file"),
        (wireguard.replace("/dev/null", "keyless.conf"), "needs a `PresharedKey`"),
        (with_plant(&wireguard), r#"subnets = ["10.2.128.0/17"]"#),
        (with_plant(&ipsec), r#"and remote_ts = ["10.2.128.0/17"]"#),
        (format!("{ipsec}ipsec.ppk_required = false"), "sets `ppk_required` itself"),
        (ipsec.replace(" }", ", dpd_action = 'restart' }"), "`dpd_action` cannot be set"),
        (ipsec.replace("['10.2.0.0/16']", "'10.2.0.0/16'"), "needs `remote_ts`, a list"),
    ] {
        check(&text).fails(2, cause);
    }
}
