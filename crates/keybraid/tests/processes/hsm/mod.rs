//! Keys in a PKCS#11 token, and changes of storage key. `examples/hsm.sh` has a whole network.

mod editions;
mod outages;
mod storage_key;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use keybraid_config::admin_api::{CONFIGURATION_PATH, Update};
use keybraid_etsi::{Connection, Request};

use crate::harness::*;

const PIN: &str = "918273";

fn compiled(source: &str, folder: &Path) -> PathBuf {
    let library = folder.join(source).with_extension("so");
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/processes/hsm").join(source);
    let made =
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).output().unwrap();
    assert!(made.status.success(), "{made:?}");
    library
}

/// One token, called `bank`, behind `module.c`.
struct Hsm {
    scratch: Scratch,
    module: PathBuf,
}

impl Hsm {
    fn new() -> Self {
        let scratch = Scratch::new();
        let hsm = Self { module: compiled("module.c", scratch.path()), scratch };
        fs::create_dir(hsm.file("tokens")).unwrap();
        fs::write(hsm.file("conf"), format!("directories.tokendir = {}", hsm.file("tokens").display()))
            .unwrap();
        fs::write(hsm.file("pin"), format!("\u{feff}{PIN}\r\n")).unwrap();
        hsm.sh(&format!("softhsm2-util --init-token --free --label bank --pin {PIN} --so-pin 5555"))
            .succeeds();
        hsm
    }

    fn file(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    fn uri(&self, object: &str) -> String {
        let (module, pin) = (self.module.display(), self.file("pin"));
        format!("pkcs11:token=bank;object={object}?module-path={module}&pin-source={}", pin.display())
    }

    /// What runs a program with this token in its reach.
    fn prefix(&self) -> Vec<String> {
        let folder = self.scratch.path().display();
        [
            "env".into(),
            format!("HSM={folder}"),
            format!("SOFTHSM2_CONF={folder}/conf"),
            format!("XDG_STATE_HOME={folder}"),
        ]
        .into()
    }

    /// In the token's own folder. Nothing may print the PIN.
    fn sh(&self, line: &str) -> Outcome {
        let (prefix, script) =
            (self.prefix(), format!("keybraid() {{ {KEYBRAID} \"$@\"; }}; set -e; {line}"));
        let mut command = Command::new(&prefix[0]);
        let output = command
            .args(&prefix[1..])
            .args(["bash", "-c", &script])
            .current_dir(self.file(""))
            .output()
            .unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(!stderr.contains(PIN) && !stdout.contains(PIN), "{stdout}{stderr}");
        Outcome { code: output.status.code(), stdout, stderr }
    }

    fn wrong_pins(&self) -> u64 {
        self.file("wrong").metadata().map_or(0, |file| file.len())
    }

    fn restart(&self, fleet: &mut Fleet, machine: &str, variables: &[String]) {
        let config = fleet.folder(machine).join("node.toml");
        let node = [KEYBRAID, "node", "--config", config.to_str().unwrap()].map(String::from);
        fleet.kill(&[machine]);
        let words = [&self.prefix(), variables, &node].concat();
        fleet.processes.insert(machine.into(), Daemon::start(&words, &config.with_extension("log")));
    }

    /// Gives a running machine a key in this token.
    async fn adopt(&self, fleet: &mut Fleet, machine: &str) {
        self.restart(fleet, machine, &[]);
        fleet.report(machine).await;
        let (config, dir) = (fleet.folder(machine).join("node.toml"), fleet.dir.display());
        self.sh(&format!(
            "keybraid request --config {} --key '{}' >csr; keybraid admin --dir {dir} sign csr --role node --out {machine}.pem",
            config.display(),
            self.uri(machine)
        ))
        .succeeds();
    }
}

fn pair(fleet: &Fleet) -> Pair {
    Pair::enrolled(&fleet.dir, "alice", "bob")
}

#[test]
fn a_wrong_pin_module_or_label_is_named_and_a_refused_pin_is_not_tried_again() {
    let (hsm, deployed) = (Hsm::new(), Deployed::bundle());
    let (config, uri) = (deployed.dir.join("nodes/west/node.toml"), hsm.uri("west"));
    let settings = fs::read_to_string(&config).unwrap();
    let check = |uri: &str| {
        fs::write(&config, settings.replace("\"node.key\"", &format!("{uri:?}"))).unwrap();
        hsm.sh(&format!("keybraid node --check --config {}", config.display()))
    };
    check(&uri).fails(2, "key \"west\" in token \"bank\": the token has no such private key");
    let sign = format!("admin --offline --dir {} sign csr --role node --out pem", deployed.dir.display());
    hsm.sh(&format!("keybraid request --config {} >csr; keybraid {sign}", config.display())).succeeds();
    check(&uri).succeeds();
    check(&uri.replace("=bank", "=bonk"))
        .fails(2, "no such token is present. The module has these: [\"bank\"]");
    check(&uri.replace("module.so", "other.so")).fails(2, "cannot use the PKCS#11 module");
    check(&uri.replace("/pin", "/none")).fails(2, "cannot read the PIN from");
    check(uri.split('&').next().unwrap()).fails(2, "needs `pin-source=`");
    let credential = format!("{}&pin-source=pin", uri.split('&').next().unwrap());
    check(&credential).fails(2, "$CREDENTIALS_DIRECTORY is not set");
    hsm.sh(&format!("CREDENTIALS_DIRECTORY=$PWD keybraid node --check --config {}", config.display()))
        .succeeds();
    assert_eq!(hsm.wrong_pins(), 0);

    fs::write(hsm.file("locks"), "").unwrap();
    fs::write(hsm.file("pin"), format!("{PIN}1")).unwrap();
    check(&uri).fails(2, "holds the wrong PIN");
    for _ in 0..5 {
        check(&uri).fails(2, "the token has refused it");
    }
    // With nowhere to note it, the token's own count decides.
    hsm.sh(&format!("XDG_STATE_HOME=$PWD/conf keybraid node --check --config {}", config.display()))
        .fails(2, "not tried");
    assert_eq!(hsm.wrong_pins(), 1);
    fs::write(hsm.file("pin"), PIN).unwrap();
    check(&uri).succeeds();
    for (guess, words) in [("2222", "holds the wrong PIN"), ("3333", "would lock the token")] {
        fs::write(hsm.file("pin"), guess).unwrap();
        check(&uri).fails(2, words);
    }
    assert_eq!(hsm.wrong_pins(), 2);
}

#[tokio::test]
async fn each_kind_of_key_works_for_an_application_and_an_operator() {
    let (hsm, fleet) = (Hsm::new(), Fleet::start(SMALL).await);
    let (dir, url) = (fleet.dir.display(), &fleet.operator().map.nodes[0].url);
    let imported = |number, how: &str| {
        format!(
            "openssl genpkey -algorithm {how} -out plain; softhsm2-util --import plain --token bank --label k{number} \
             --id 0{number} --pin {PIN} >/dev/null; key='{}'",
            hsm.uri(&format!("k{number}"))
        )
    };
    for (setup, option) in [
        (format!("key='{}'", hsm.uri("rsa")), "--rsa"),
        (imported(1, "EC -pkeyopt ec_paramgen_curve:P-384"), ""),
        (imported(2, "EC -pkeyopt ec_paramgen_curve:P-521"), ""),
        (imported(3, "ED25519"), ""),
        ("key=quantum.key".into(), "--ml-dsa"),
    ] {
        hsm.sh(&format!(
            "{setup}; export KEYBRAID_DIR={dir}; rm -f alice.pem olga.pem
             keybraid request alice --key \"$key\" {option} >csr; keybraid admin sign csr --out alice.pem
             keybraid key --url {url} --ca {dir}/ca.pem --cert alice.pem --key \"$key\" --timeout 60 new bob
             keybraid request olga --role operator --key \"$key\" >csr; keybraid admin sign csr --role operator --out olga.pem
             keybraid admin install-cert olga.pem --key \"$key\"; keybraid admin cap bob $((100000 + RANDOM))"
        ))
        .succeeds();
    }
}

#[test]
fn a_key_with_limits_works_or_is_told_what_it_must_allow() {
    let hsm = Hsm::new();
    fs::write(hsm.file("network.toml"), SMALL).unwrap();
    let with_key = |label: &str, limits: &str, command: &str| {
        hsm.sh(&format!(
            "pkcs11-tool --module $PWD/module.so --token-label bank --login --pin {PIN} --keypairgen \
             --key-type rsa:2048 --label {label} --id {label} {limits} >/dev/null; keybraid {command} '{}'",
            hsm.uri(label)
        ))
    };
    let (request, bundle) = ("request bob --key", "bundle network.toml --dir net --hosts 127.0.0.1 --ca-key");
    with_key("01", "--allowed-mechanisms RSA-PKCS-PSS,RSA-PKCS", request).succeeds();
    with_key("02", "--allowed-mechanisms SHA256-RSA-PKCS", bundle).succeeds();
    with_key("03", "--allowed-mechanisms RSA-X-509", request).fails(2, "it must allow");
    with_key("04", "--always-auth", request).fails(2, "CKA_ALWAYS_AUTHENTICATE");
    with_key("05", "--allowed-mechanisms RSA-PKCS", "request bob >csr --key").succeeds();
    hsm.sh(&format!(
        "keybraid admin --offline --dir net sign csr --out bob.pem
         keybraid key --url https://127.0.0.1:1 --ca net/ca.pem --cert bob.pem --key '{}' new alice",
        hsm.uri("05")
    ))
    .fails(2, "must allow CKM_RSA_PKCS_PSS");
}

async fn rekey_on([master, slave]: &mut [Connection; 2]) {
    let issue = async || master.send(&Request::enc_keys("bob", 1, 256)).await?.keys();
    let key = once_recovered(issue).await.unwrap().keys.remove(0);
    let collect = async || slave.send(&Request::dec_keys("alice", &[key.id])).await?.keys();
    assert_eq!(once_recovered(collect).await.unwrap().keys, [key]);
}

#[tokio::test]
async fn a_token_that_hangs_stops_only_new_handshakes_and_raises_an_alarm() {
    let (hsm, mut fleet) = (Hsm::new(), Fleet::start(SMALL).await);
    hsm.adopt(&mut fleet, "west").await;
    fleet.settle().await;
    let Pair { master, slave, .. } = pair(&fleet);
    let mut open = [master.endpoint.connect().await.unwrap(), slave.endpoint.connect().await.unwrap()];
    rekey_on(&mut open).await;
    let log = |fleet: &Fleet| fs::read_to_string(fleet.folder("west").join("node.log")).unwrap();

    fs::write(hsm.file("hang"), "").unwrap();
    // West dials a neighbour that has restarted, and each attempt waits 3 s for its signature.
    fleet.kill(&["north"]);
    fleet.revive(&["north"]);
    let mut stalls = 0;
    until("the alarm is raised", async || {
        let began = std::time::Instant::now();
        master_hears(&mut open[0]).await;
        stalls += u32::from(began.elapsed().as_secs() >= 2);
        rekey_on(&mut open).await;
        log(&fleet).contains("alarm hsm-down raised")
    })
    .await;
    assert!(master.endpoint.connect().await.is_err());
    rekey_on(&mut open).await;
    assert_eq!(stalls, 0, "a call waited for the token");
    fleet.admin("revoke alice").fails(1, "west");
    let issue = Request::enc_keys("bob", 1, 256);
    until("west hears of it", async || !open[0].send(&issue).await.is_ok_and(|it| it.status != 401)).await;

    fs::remove_file(hsm.file("hang")).unwrap();
    until("the alarm is cleared", async || log(&fleet).contains("alarm hsm-down cleared")).await;
    until("alice is shut out", async || master.enc_keys_status("bob").await == Some(401)).await;
}

async fn master_hears(open: &mut Connection) {
    open.send(&Request::get("/")).await.unwrap();
}

#[tokio::test]
async fn an_operator_can_neither_name_a_token_nor_take_a_key_out_of_one() {
    let (hsm, mut fleet) = (Hsm::new(), Fleet::start(SMALL).await);
    let plain = fleet.operator().layout.node("west").identity().read().unwrap();
    hsm.adopt(&mut fleet, "west").await;
    let (operator, folder) = (fleet.operator(), fleet.folder("west"));
    let west = App::calling(&operator.map.nodes[0].url, &operator.layout, {
        operator.layout.operator().read().unwrap().credentials().unwrap()
    });
    let settings = fs::read_to_string(folder.join("node.toml")).unwrap();
    fs::write(hsm.file("guess"), "4444").unwrap();
    let (uri, none) = (hsm.uri("west").replace("/pin", "/guess"), Update::default);
    let with_device = |name: &str, text: &str| Update {
        settings: Some(settings.replacen(
            "[[device]]",
            &format!("[[device]]\ncert = 'node.pem'\nkey = '{name}'"),
            1,
        )),
        device_files: [(name.into(), text.into())].into(),
        ..none()
    };
    for (update, words) in [
        (Update { key: Some(uri.clone()), ..none() }, "has not used"),
        (Update { second_mask: Some(format!("{uri}\n00\n00")), ..none() }, "has not used"),
        (
            Update { settings: Some(settings.replace("\"node.key\"", &format!("{uri:?}"))), ..none() },
            "has not used",
        ),
        (with_device("client.key", &uri), "has not used"),
        (with_device("storage.key.next", &hsm.uri("west")), "next storage key"),
        (
            Update { cert: Some(plain.cert.clone()), key: Some(plain.key.to_string()), ..none() },
            "is in a token",
        ),
    ] {
        let reply = west
            .send(&Request::post(CONFIGURATION_PATH, serde_json::to_vec(&update).unwrap()))
            .await
            .unwrap();
        let refusal = reply.success().unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
    }

    // A renewal keeps the key, and a replacement does not.
    let key_of = |dir: &Path| {
        keybraid_tls::Identity::from_pem(&fs::read_to_string(dir.join("node.pem")).unwrap()).unwrap()
    };
    let before = key_of(&folder);
    fleet.admin("renew").succeeds();
    let after = key_of(&folder);
    assert!(before.key_id == after.key_id && before.fingerprint != after.fingerprint);
    assert_eq!(fs::read_to_string(folder.join("node.key")).unwrap().trim(), hsm.uri("west"));
}

#[test]
fn a_ca_in_a_token_derives_no_mask_and_is_needed_only_to_sign() {
    let hsm = Hsm::new();
    fs::write(hsm.file("network.toml"), SMALL).unwrap();
    let uri = hsm.uri("ca");
    hsm.sh(&format!("keybraid bundle network.toml --dir net --hosts 127.0.0.1 --ca-key '{uri}'")).succeeds();
    assert_eq!(fs::read_to_string(hsm.file("net/authority.key")).unwrap().trim(), uri);
    // The URI is no secret, so a mask that could be made again from it would be none.
    let mask = hsm.file("net/nodes/west/mask.key");
    let first = fs::read(&mask).unwrap();
    fs::remove_file(&mask).unwrap();
    fs::rename(hsm.file("pin"), hsm.file("away")).unwrap();
    hsm.sh("keybraid admin --offline --dir net revoke alice").succeeds();
    hsm.sh("keybraid admin --offline --dir net add-auditor eve").fails(2, "cannot read the PIN");
    fs::rename(hsm.file("away"), hsm.file("pin")).unwrap();
    hsm.sh("keybraid admin --offline --dir net add-auditor eve").succeeds();
    assert_ne!(fs::read(&mask).unwrap(), first);
}
