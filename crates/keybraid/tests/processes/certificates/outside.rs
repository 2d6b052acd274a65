//! A CA that keeps its key, holders who keep theirs, auditors, and warnings of expiry.

use std::fs::{read_to_string, write};
use std::path::Path;

use keybraid_cluster::{Layout, Operator};
use keybraid_config::admin_api::{CONFIGURATION_PATH, EDITIONS_PATH, STATUS_PATH};
use keybraid_etsi::Request;

use super::access::{at_west, is_alice, is_served};
use super::bank::*;
use crate::harness::*;

/// Has `issuing` sign every request that waits, and returns the words that install the certificates.
fn signed(bank: &Bank, dir: &Path) -> String {
    let mut words = "install-cert".to_owned();
    for request in files_under(&dir.join("requests")) {
        let name = request.file_stem().unwrap().to_str().unwrap();
        bank.sign(request.to_str().unwrap(), name, "issuing", 400);
        words += &format!(" @{name}.pem");
    }
    words
}

fn holds(dir: &Path, secret: &Path) -> bool {
    let line = read_to_string(secret).unwrap().lines().nth(2).unwrap().to_owned();
    files_under(dir).iter().any(|file| String::from_utf8_lossy(&std::fs::read(file).unwrap()).contains(&line))
}

#[tokio::test]
async fn a_network_starts_and_changes_with_rsa_certificates_from_a_ca_that_keeps_its_key() {
    let (bank, scratch) = (Bank::new(), Scratch::new());
    let dir = &scratch.path().join("net");
    bank.issue("issuing", "root", "/DC=org/DC=bank/CN=Issuing", &format!("-newkey rsa:2048 {CA}"), 2000);
    bank.sh("cat issuing.pem root.pem > chain.pem");
    write(bank.path("small.toml"), SMALL).unwrap();
    bank.run(dir, "up @small.toml --ca-cert @chain.pem --rsa").fails(1, "8 signing requests");
    bank.run(dir, "up @small.toml --ca-cert @chain.pem --rsa").fails(2, "8 signing requests");
    assert_eq!(run_in(dir, "admin certs").code, Some(1));
    bank.run(dir, &format!("admin --offline {}", signed(&bank, dir))).succeeds();
    run_in(dir, "admin certs").succeeds();
    assert!(bank.sh("openssl x509 -in node-west.pem -noout -text").contains("rsaEncryption"));

    let _up = Up::start(scratch.path(), SMALL).await;
    Pair::enrolled(dir, "alice", "bob").rekey().await;
    assert!(!is_alice(dir, bank.caller("stray", "sibling", "/CN=alice", "")).await);
    for change in ["drain north", "undrain north", "add-link north south --kbps 9", "enrol carol --node east"]
    {
        run_in(dir, &format!("admin {change}")).succeeds();
    }
    run_in(dir, "admin replace south").succeeds();
    // The new machine has yet to start.
    assert_ne!(bank.run(dir, &format!("admin {}", signed(&bank, dir))).code, Some(2));
    until("all take the change", async || run_in(dir, "admin sync").code == Some(0)).await;
    Pair::enrolled(dir, "alice", "carol").rekey().await;

    let mut pair = Pair::enrolled(dir, "alice", "bob");
    let shown = async |pair: &Pair| pair.master.endpoint.connect().await.unwrap().peer().unwrap().key_id;
    let before = shown(&pair).await;
    run_in(dir, "admin renew --node west --operator").succeeds();
    assert_eq!(shown(&pair).await, before);
    bank.run(dir, &format!("admin {}", signed(&bank, dir))).succeeds();
    assert_ne!(shown(&pair).await, before);
    pair.rekey().await;
    bank.run(dir, "admin backup @net.tar").succeeds();
    bank.run(&scratch.path().join("restored"), "admin restore @net.tar").succeeds();
    assert!(!holds(scratch.path(), &bank.path("issuing.key")));
}

#[tokio::test]
async fn a_running_network_moves_to_an_outside_ca_and_a_node_keeps_its_own_key() {
    let (deployed, bank) = (Deployed::bundle(), Bank::new());
    let (dir, mut running) = (&deployed.dir, deployed.start_all());
    deployed.sync().await;
    bank.run(dir, "admin add-ca --ca-cert @chain.pem").succeeds();
    assert!(!dir.join("authority.key").exists());
    run_in(dir, "admin renew").succeeds();
    run_in(dir, "admin drop-old-cas").fails(2, "renew them all first");
    bank.run(dir, &format!("admin {}", signed(&bank, dir))).succeeds();
    run_in(dir, "admin drop-old-cas").succeeds();

    let machine = deployed.machine("nodes/east");
    for round in ["first", "second"] {
        bank.sh(&format!("{KEYBRAID} request --config {}/node.toml > {round}.csr", machine.display()));
        bank.sign(&format!("{round}.csr"), round, "issuing", 400);
        bank.run(dir, &format!("admin install-cert @{round}.pem")).succeeds();
        assert!(
            read_to_string(machine.join("node.pem")).unwrap().contains(&bank.sh(&format!("cat {round}.pem")))
        );
        assert!(!holds(dir, &machine.join("node.key")) && !dir.join("nodes/east/node.key").exists());
    }
    drop(running.pop());
    let _east = deployed.start("node", "nodes/east");
    Pair::enrolled(dir, "alice", "bob").rekey().await;

    // Replacing the machine revokes a key that the directory never had.
    bank.run(dir, "admin --offline replace east").succeeds();
    bank.run(dir, "admin --offline install-cert @first.pem").fails(2, "is revoked");
}

#[tokio::test]
async fn a_certificate_that_would_not_work_is_not_installed() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    bank.run(net.dir(), "admin trust-ca @chain.pem --role node --role operator").succeeds();
    let (west, hosts) = ("/OU=keybraid-node/CN=west", "-addext subjectAltName=DNS:localhost,IP:127.0.0.1");
    for (ca, subject, options, days, cause) in [
        ("sibling", west, hosts, 9, "not from a trusted CA"),
        ("issuing", west, hosts, -1, "expired on"),
        ("issuing", west, "", 9, "lacks localhost"),
        (
            "issuing",
            west,
            &format!("{hosts} -addext extendedKeyUsage=serverAuth"),
            9,
            "client authentication",
        ),
        ("issuing", "/CN=west", hosts, 9, "OU=keybraid-node"),
        ("issuing", "/OU=keybraid-node/CN=nowhere", hosts, 9, "no node named"),
        ("issuing", "/OU=keybraid-operator/CN=olga", "", 9, "does not have its private key"),
    ] {
        bank.issue("wrong", ca, subject, &format!("{P256} {HOLDER} {options}"), days);
        bank.run(net.dir(), "admin install-cert @wrong.pem").fails(2, cause);
    }
    bank.run(net.dir(), "admin install-cert @wrong.pem --key @root.key").fails(2, "does not belong");
    bank.run(net.dir(), "admin install-cert @wrong.csr").fails(2, "this is a signing request");
    bank.run(net.dir(), "admin install-cert @wrong.pem --key @wrong.key").succeeds();
    net.run("admin revoke bob").succeeds();
}

#[tokio::test]
async fn our_ca_signs_a_request_only_for_the_role_that_the_operator_names() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    bank.sh(&format!("{KEYBRAID} request alice --key alice.key --rsa > alice.csr"));
    bank.sh(&format!("{KEYBRAID} request alice --key olga.key --role operator > olga.csr"));
    bank.run(net.dir(), "admin sign @olga.csr --out @olga.pem").fails(2, "add --role operator");
    bank.run(net.dir(), "admin sign @olga.csr --out @olga.pem --role operator").succeeds();
    assert!(is_served(&at_west(net.dir(), bank.credentials("olga")), Request::get(STATUS_PATH)).await);

    // A name that was revoked accepts only the certificates made or installed since.
    let dead = net.app("alice");
    net.run("admin revoke alice").succeeds();
    net.run("admin enrol alice --node west").succeeds();
    bank.run(net.dir(), "admin sign @alice.csr --out @alice.pem").succeeds();
    assert!(is_alice(net.dir(), bank.credentials("alice")).await);
    assert!(!is_served(&dead, Request::status("bob")).await);
}

#[tokio::test]
async fn an_sae_id_may_be_an_alternative_name() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    bank.run(net.dir(), "admin trust-ca @chain.pem").succeeds();
    net.run("admin enrol urn:sae:carol --node west").succeeds();
    let caller =
        |subject, names| bank.caller("one", "issuing", subject, &format!("-addext subjectAltName={names}"));
    for (own, name) in [
        (caller("/CN=Encryptor 7", "DNS:enc7.example,DNS:alice"), "alice"),
        (caller("/O=Bank", "URI:urn:sae:carol"), "urn:sae:carol"),
        (caller("/CN=alice", "URI:urn:sae:carol"), "alice"),
    ] {
        let mut pair = net.pair();
        pair.master = App { name: name.into(), ..at_west(net.dir(), own) };
        pair.rekey().await;
    }
    assert!(!is_alice(net.dir(), caller("/CN=Both", "DNS:alice,URI:urn:sae:carol")).await);
    assert!(!is_alice(net.dir(), caller("/OU=keybraid-auditor/CN=Eve", "DNS:alice")).await);
    let by_alternative = caller("/CN=Encryptor 7", "DNS:alice");
    net.run("admin revoke alice").succeeds();
    assert!(!is_alice(net.dir(), by_alternative).await);
}

#[tokio::test]
async fn an_auditor_reads_status_and_the_trail_and_changes_nothing() {
    let (net, scratch) = (Net::start(SMALL).await, Scratch::new());
    let mut pair = net.pair();
    let (key, _) = pair.issue().await;
    net.run("admin add-auditor eve").succeeds();
    let folder = &scratch.path().join("eve");
    copy_folder(net.layout().of_auditor("eve").root(), folder);
    assert_eq!(files_under(folder).len(), 4);

    assert!(run_in(folder, "status --seconds 1").stdout.contains("4 of 4 nodes ready"));
    let query = ["audit", "query", "--dir", folder.to_str().unwrap(), "--id", &key.id.to_string()];
    until("the trail has the key", async || keybraid(&query).succeeds().stdout.contains("alice")).await;
    let own = Layout::new(folder).unwrap().auditor();
    let eve = at_west(net.dir(), own.read().unwrap().credentials().unwrap());
    let change = Request::post(CONFIGURATION_PATH, b"{}".to_vec());
    for request in
        [change, Request::get(CONFIGURATION_PATH), Request::get(EDITIONS_PATH), Request::status("bob")]
    {
        assert_eq!(eve.send(&request).await.unwrap().status, 401);
    }
    let url = net.cluster.settings("west").unwrap().devices.swap_remove(0).url;
    let trust = keybraid_tls::Trust::load([net.layout().ca()]).unwrap();
    let simulator = keybraid_links::Control::new(&url, &own.read().unwrap().credentials().unwrap(), &trust);
    assert!(simulator.unwrap().heal(["west", "north"]).await.is_err());

    net.run(&format!("admin revoke-cert {}", own.cert.display())).succeeds();
    assert!(Operator::open(folder).unwrap().status(net.id("west")).await.is_err());
    net.run("admin renew --auditor eve").fails(2, "no auditor named");
}

#[tokio::test]
async fn status_warns_before_a_callers_or_a_cas_certificate_expires() {
    use rcgen::{CertificateParams, DnType, IsCa, Issuer, KeyPair};
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    let ours = net.layout().authority().read().unwrap();
    let ours = Issuer::from_ca_cert_pem(&ours.cert, KeyPair::from_pem(&ours.key).unwrap()).unwrap();
    let write_ageing = |name: &str, is_ca| {
        let (key, mut params) = (KeyPair::generate().unwrap(), CertificateParams::default());
        params.distinguished_name.push(DnType::CommonName, name);
        (params.is_ca, params.not_after) =
            (is_ca, time::OffsetDateTime::now_utc() + time::Duration::days(29));
        write(bank.path(&format!("{name}.pem")), params.signed_by(&key, &ours).unwrap().pem()).unwrap();
        write(bank.path(&format!("{name}.key")), key.serialize_pem()).unwrap();
    };
    let warns_of = |name: &str| {
        let status = net.run("status --seconds 1");
        let warns = status.stdout.contains(&format!("CN={name}\" expires on"));
        assert_eq!(status.stdout.contains("certificate-expiring"), warns, "{status:?}");
        assert!(!warns || status.code == Some(1));
        warns
    };

    write_ageing("alice", IsCa::ExplicitNoCa);
    assert!(is_alice(net.dir(), bank.credentials("alice")).await && warns_of("alice"));
    net.pair().rekey().await;
    assert!(!warns_of("alice"));

    // One that has not called is known to the directory.
    net.run("admin certs").succeeds();
    write_ageing("bob", IsCa::ExplicitNoCa);
    bank.run(net.dir(), "admin install-cert @bob.pem --yes").succeeds();
    let listed = net.run("admin certs");
    assert!(listed.code == Some(1) && listed.stdout.contains("CN=bob\" expires on"), "{listed:?}");

    write_ageing("Old", IsCa::Ca(rcgen::BasicConstraints::Unconstrained));
    bank.run(net.dir(), "admin trust-ca @Old.pem").succeeds();
    assert!(warns_of("Old"));
}

#[tokio::test]
async fn nobody_is_expected_to_use_a_certificate_that_an_outside_ca_has_yet_to_send() {
    let (mut net, bank) = (Net::start(SMALL).await, Bank::new());
    bank.run(net.dir(), "admin add-ca --ca-cert @chain.pem").succeeds();
    net.kill("south");
    net.run("admin replace south").succeeds();
    let install = format!("admin {}", signed(&bank, net.dir()));
    let installed = bank.run(net.dir(), &install);
    assert!(installed.stdout.contains("Installed the certificate"), "{installed:?}");

    net.run("admin --offline revoke bob").succeeds();
    assert!(!net.run("admin --offline enrol bob --node east").succeeds().stdout.contains("Certificate:"));
}

#[test]
fn a_holder_that_is_revoked_or_retired_leaves_no_request_for_the_ca() {
    let (net, bank) = (Net::prepare(SMALL, Default::default()), Bank::new());
    let admin = |words: &str| bank.run(net.dir(), &format!("admin --offline {words}")).succeeds();
    for change in ["add-auditor eve", "add-ca --ca-cert @chain.pem", "renew", "revoke alice"] {
        admin(change);
    }
    admin("--force retire-node north");
    admin(&format!("revoke-cert {}", net.layout().of_auditor("eve").auditor().cert.display()));
    let installed = admin(&signed(&bank, net.dir())).stdout;
    assert!(installed.contains("\"bob\"") && installed.contains("\"west\""), "{installed}");
    assert!(["requests", "pending"].iter().all(|folder| files_under(&net.dir().join(folder)).is_empty()));
}
