//! Ways past a revocation, an expiry or the choice of CA, and slips that would lock everyone out.

use std::fs::{read_to_string, write};
use std::path::Path;

use keybraid_config::admin_api::{METRICS_PATH, STATUS_PATH};
use keybraid_etsi::{Endpoint, Request};
use keybraid_tls::{Credentials, Pem, Role, ServerName, Trust, api_client, peer_client};
use rustix::process::Signal;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::bank::*;
use crate::harness::*;

pub fn at_west(dir: &Path, own: Credentials) -> App {
    let operator = keybraid_cluster::Operator::open(dir).unwrap();
    App::calling(&operator.map.nodes[0].url, &operator.layout, own)
}

pub async fn is_served(caller: &App, request: Request) -> bool {
    caller.send(&request).await.is_ok_and(|reply| reply.status == 200)
}

pub async fn is_alice(dir: &Path, own: Credentials) -> bool {
    is_served(&at_west(dir, own), Request::status("bob")).await
}

fn twin_of(pem: &Pem) -> Credentials {
    Pem { cert: twin(&pem.cert), key: pem.key.clone() }.credentials().unwrap()
}

/// A connection to `west` as another node, if `west` greets it.
pub async fn greeted(net: &Net, own: &Credentials) -> Option<impl AsyncReadExt + Unpin + use<>> {
    let tls = peer_client(own, &Trust::load([net.layout().ca()]).unwrap(), "west").unwrap();
    let socket = TcpStream::connect(&net.cluster.operator().unwrap().map.nodes[0].address).await.unwrap();
    let host = ServerName::try_from("localhost").unwrap();
    let mut stream = TlsConnector::from(tls).connect(host, socket).await.ok()?;
    stream.read_u8().await.ok().map(|_| stream)
}

#[tokio::test]
async fn a_revoked_operators_twin_is_refused_by_nodes_and_the_link_simulator() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    let leaked = net.layout().operator().read().unwrap();
    write(bank.path("leaked.pem"), &leaked.cert).unwrap();
    let (thief, trust) = (at_west(net.dir(), twin_of(&leaked)), Trust::load([net.layout().ca()]).unwrap());
    let url = net.cluster.settings("west").unwrap().devices.swap_remove(0).url;
    let simulator = keybraid_links::Control::new(&url, &twin_of(&leaked), &trust).unwrap();
    net.run("admin renew --operator").succeeds();
    assert!(is_served(&thief, Request::get(STATUS_PATH)).await && simulator.report().await.is_ok());

    bank.run(net.dir(), "admin revoke-cert @leaked.pem").succeeds();
    assert!(!is_served(&thief, Request::get(STATUS_PATH)).await);
    assert!(simulator.report().await.is_err());
}

#[tokio::test]
async fn a_replaced_machines_twin_cannot_rejoin_or_draw_link_key() {
    let mut net = Net::start(SMALL).await;
    let twin = twin_of(&net.layout().node("north").identity().read().unwrap());
    let url = net.cluster.settings("north").unwrap().devices.swap_remove(0).url;
    let tls = api_client(&twin, &Trust::load([net.layout().ca()]).unwrap(), Role::Device).unwrap();
    let device = App { name: "north".into(), endpoint: Endpoint::new(&url, tls).unwrap() };
    net.kill("north");
    assert!(greeted(&net, &twin).await.is_some() && is_served(&device, Request::status("west")).await);

    net.run("admin replace north").succeeds();
    assert!(greeted(&net, &twin).await.is_none());
    assert!(!is_served(&device, Request::status("west")).await);
}

#[tokio::test]
async fn a_revoked_intermediate_takes_its_certificates_with_it() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    let [issuing, sibling] =
        ["issuing", "sibling"].map(|ca| bank.caller(&format!("by-{ca}"), ca, "/CN=alice", ""));
    // Trusted by name too, so that a caller need not show it.
    bank.sh("openssl x509 -in by-issuing.pem -out alone.pem; cp by-issuing.key alone.key");
    bank.run(net.dir(), "admin trust-ca @root.pem").succeeds();
    bank.run(net.dir(), "admin trust-ca @issuing.pem").succeeds();
    let mut open = at_west(net.dir(), bank.credentials("alone")).endpoint.connect().await.unwrap();
    assert_eq!(open.send(&Request::status("bob")).await.unwrap().status, 200);

    bank.run(net.dir(), "admin revoke-cert @issuing.pem").succeeds();
    assert!(open.send(&Request::status("bob")).await.is_err());
    assert!(!is_alice(net.dir(), issuing).await && !is_alice(net.dir(), bank.credentials("alone")).await);
    assert!(is_alice(net.dir(), sibling.clone()).await);

    bank.run(net.dir(), "admin revoke-cert @sibling.pem").succeeds();
    assert!(!is_alice(net.dir(), sibling).await);
    net.run(&format!("admin revoke-cert {}", net.layout().authority().cert.display()))
        .fails(2, "another CA first");
}

#[tokio::test]
async fn a_replaced_machines_link_simulator_is_shut_out() {
    let deployed = Deployed::bundle();
    let (dir, mut running) = (&deployed.dir, deployed.start_all());
    deployed.sync().await;
    // The machine has had two certificates, and its thief runs the older.
    let (machine, stolen) = (deployed.machine("links/127.0.0.1"), deployed.machine("stolen"));
    copy_folder(&machine, &stolen);
    run_in(dir, "admin renew").succeeds();
    running.remove(0).end(Signal::KILL).await;
    running.pop().unwrap().end(Signal::KILL).await;
    let _impostor = deployed.start("links", "stolen");
    let key = read_to_string(stolen.join("links.key")).unwrap();
    let operator = keybraid_cluster::Operator::open(dir).unwrap();
    until("it answers", async || operator.simulators().next().unwrap().report().await.is_ok()).await;

    run_in(dir, "admin replace east").fails(1, "its certificate is revoked");
    assert_eq!(read_to_string(stolen.join("links.key")).unwrap(), key);
    let log = deployed.machine("nodes/west").join("node.log");
    until("nodes refuse it", async || read_to_string(&log).unwrap().contains("its certificate is revoked"))
        .await;
}

/// OpenSSL counts in days.
pub fn expiring(issuer: &Pem, subject: [&str; 2], is_ca: bool, in_s: i64) -> Pem {
    use rcgen::*;
    let (key, mut params) = (KeyPair::generate().unwrap(), CertificateParams::default());
    params.distinguished_name.push(DnType::OrganizationalUnitName, subject[0]);
    params.distinguished_name.push(DnType::CommonName, subject[1]);
    params.is_ca = if is_ca { IsCa::Ca(BasicConstraints::Unconstrained) } else { IsCa::ExplicitNoCa };
    params.not_after = time::OffsetDateTime::now_utc() + time::Duration::seconds(in_s);
    let issuer = Issuer::from_ca_cert_pem(&issuer.cert, KeyPair::from_pem(&issuer.key).unwrap()).unwrap();
    Pem { cert: params.signed_by(&key, &issuer).unwrap().pem(), key: key.serialize_pem().into() }
}

#[tokio::test]
async fn expiry_closes_open_connections() {
    const LIFE_S: i64 = 15;
    let (mut net, bank) = (Net::start(SMALL).await, Bank::new());
    net.kill("north");
    let (ours, root) =
        (net.layout().authority().read().unwrap(), Pem::read(&bank.path("root.pem"), &bank.path("root.key")));
    let brief_ca = expiring(&root.unwrap(), ["bank", "Brief"], true, LIFE_S);
    write(bank.path("brief.pem"), &brief_ca.cert).unwrap();
    assert_eq!(bank.run(net.dir(), "admin trust-ca @brief.pem").code, Some(1), "north is down");

    let by_own_date = expiring(&ours, ["keybraid-application", "alice"], false, LIFE_S);
    let by_its_cas = expiring(&brief_ca, ["keybraid-application", "alice"], false, 86_400);
    let north = expiring(&ours, ["keybraid-node", "north"], false, LIFE_S).credentials().unwrap();
    let mut lasting = net.app("alice").endpoint.connect().await.unwrap();
    let mut open = Vec::new();
    for own in [&by_own_date, &by_its_cas] {
        let mut connection = at_west(net.dir(), own.credentials().unwrap()).endpoint.connect().await.unwrap();
        assert_eq!(connection.send(&Request::status("bob")).await.unwrap().status, 200);
        open.push(connection);
    }
    let mut peer = greeted(&net, &north).await.unwrap();

    for connection in &mut open {
        until("it is closed", async || connection.send(&Request::status("bob")).await.is_err()).await;
    }
    assert!(tokio::time::timeout(PATIENCE, peer.read_to_end(&mut Vec::new())).await.is_ok());
    assert!(!is_alice(net.dir(), by_its_cas.credentials().unwrap()).await);
    assert_eq!(lasting.send(&Request::status("bob")).await.unwrap().status, 200);
}

#[tokio::test]
async fn only_the_ca_that_was_named_is_trusted_and_openssl_verifies_the_chain() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    bank.run(net.dir(), "admin add-ca --ca-cert @chain.pem --ca-key @issuing.key").succeeds();
    net.run("admin renew").succeeds();
    net.run("admin drop-old-cas").succeeds();
    net.pair().rekey().await;
    for (ca, is_trusted) in [("issuing", true), ("sibling", false), ("root", false)] {
        assert_eq!(is_alice(net.dir(), bank.caller("alice", ca, "/CN=alice", "")).await, is_trusted, "{ca}");
    }

    let (alice, url) = (net.layout().application("alice"), net.app("alice").endpoint.to_string());
    let (address, cert, key) =
        (url.trim_start_matches("https://"), alice.cert.display(), alice.key.display());
    for cas in [net.layout().ca(), bank.path("root.pem")] {
        let options = format!("-cert {cert} -key {key} -CAfile {} -verify_return_error", cas.display());
        let said = bank.sh(&format!("openssl s_client -connect {address} {options} </dev/null"));
        assert!(said.contains("Verification: OK"), "{said}");
    }
}

#[tokio::test]
async fn a_ca_with_a_repeated_name_part_issues_nothing_that_outlasts_it() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    bank.issue("bank", "root", "/DC=org/DC=bank/OU=a+OU=b/CN=Bank", &format!("-newkey rsa:2048 {CA}"), 30);
    bank.run(net.dir(), "admin add-ca --ca-cert @bank.pem --ca-key @bank.key").succeeds();
    net.run("admin renew").succeeds();
    net.run("admin drop-old-cas").succeeds();
    net.pair().rekey().await;

    let operator = net.layout().operator();
    bank.sh(&format!(
        "openssl verify -x509_strict -partial_chain -CAfile bank.pem {}",
        operator.cert.display()
    ));
    let operator = at_west(net.dir(), operator.read().unwrap().credentials().unwrap());
    let metrics =
        String::from_utf8(operator.send(&Request::get(METRICS_PATH)).await.unwrap().body().into()).unwrap();
    let ends = bank.sh("date -d \"$(openssl x509 -in bank.pem -noout -enddate | cut -d= -f2)\" +%s");
    assert!(metrics.contains(&format!("\nkeybraid_certificate_expiry_seconds {ends}")), "{metrics}");
}

#[test]
fn a_ca_that_cannot_serve_is_refused_before_anything_is_replaced() {
    let (deployed, bank) = (Deployed::bundle(), Bank::new());
    bank.issue("expired", "root", "/CN=Expired", &format!("{P256} {CA}"), -1);
    bank.issue("holder", "root", "/CN=Holder", &format!("{P256} {HOLDER}"), 100);
    bank.issue(
        "web",
        "root",
        "/CN=Web",
        &format!("{P256} {CA} -addext 'nameConstraints=permitted;IP:10.0.0.0/255.0.0.0'"),
        100,
    );
    let contents = || -> Vec<_> {
        let mut files = files_under(&deployed.dir);
        files.sort();
        files.into_iter().map(|file| std::fs::read(file).unwrap()).collect()
    };
    let refused = |words: &str, cause| {
        let before = contents();
        bank.run(&deployed.dir, &format!("admin --offline {words}")).fails(2, cause);
        assert!(contents() == before, "{words} changed the directory");
    };
    refused("add-ca --ca-cert @expired.pem --ca-key @expired.key", "expired on");
    refused("trust-ca @expired.pem", "expired on");
    refused("trust-ca @holder.pem", "is not a CA");
    bank.run(&deployed.dir, "admin --offline add-ca --ca-cert @web.pem --ca-key @web.key").succeeds();
    refused("renew", "the CA cannot certify");
}

#[test]
fn names_that_read_alike_cannot_both_be_enrolled() {
    let dir = Deployed::bundle();
    let admin = |words: &[&str]| {
        keybraid(&[&["admin", "--offline", "--dir", dir.dir.to_str().unwrap()], words].concat())
    };
    let enrol = |name| admin(&["enrol", name, "--node", "east"]);
    enrol("alice ").fails(2, "ends with a space");
    enrol("ali\u{200b}ce").fails(2, "reads the same as");
    for (first, second) in [("zo\u{eb}", "zoe\u{308}"), ("rene\u{301}", "ren\u{e9}")] {
        enrol(first).succeeds();
        enrol(second).fails(2, "reads the same as");
    }
    admin(&["add-node", "we\u{ad}st", "--host", "127.0.0.1"]).fails(2, "reads the same as");

    let file = dir.machine("twice.toml");
    write(&file, SMALL.replace("[\"bob\"]", "[\"zo\u{eb}\", \"zoe\u{308}\"]")).unwrap();
    run_in(&dir.machine("new"), &format!("bundle {} --hosts 127.0.0.1", file.display()))
        .fails(2, "already named");
}

#[test]
fn no_name_reaches_a_csv_file_as_a_formula() {
    let bank = Bank::new();
    write(bank.path("net.toml"), SMALL.replace("west", "=1+1").replace("east", "@east")).unwrap();
    let traffic = "traffic = [{ from = '=1+1', to = '@east', pairs = 1 }]";
    write(
        bank.path("run.toml"),
        format!("network = 'net.toml'\nhead_start_s = 5\nduration_s = 3\n{traffic}"),
    )
    .unwrap();
    bank.sh(&format!("{KEYBRAID} simulate run.toml --history a.csv --traffic b.csv --levels c.csv"));
    for file in ["a.csv", "b.csv", "c.csv"] {
        let text = read_to_string(bank.path(file)).unwrap();
        assert!(
            text.contains("=1+1") && !text.split([',', '\n']).any(|cell| cell.starts_with(['=', '@'])),
            "{text}"
        );
    }
    bank.sh(&format!("{KEYBRAID} check run.toml a.csv"));
}

#[tokio::test]
async fn a_whole_chain_and_a_fingerprint_as_the_first_release_stored_them() {
    let bank = Bank::new();
    let own = keybraid_cluster::IdentityFiles { cert: bank.path("chain.pem"), key: bank.path("issuing.key") };
    let options =
        keybraid_cluster::Options { issuer: keybraid_cluster::Issuer::Own(own), ..Default::default() };
    let net = Net::start_with(SMALL, options).await;
    let leaked = net.layout().application("alice").read().unwrap();
    let mut map = net.cluster.operator().unwrap().map;
    map.revoked_certs.insert(leaked.credentials().unwrap().identity.fingerprint);
    keybraid_tls::replace_file(&net.layout().map(), &map.to_text()).unwrap();
    keybraid_tls::replace_file(&net.layout().ca(), &bank.sh("cat chain.pem")).unwrap();
    assert!(is_alice(net.dir(), twin_of(&leaked)).await);
    net.run("admin renew --app alice").succeeds();
    assert!(!is_alice(net.dir(), twin_of(&leaked)).await);

    let stray = bank.caller("stray", "sibling", "/CN=alice", "");
    assert!(is_alice(net.dir(), stray.clone()).await);
    assert!(net.run("admin certs").stdout.contains("run `drop-old-cas`"));
    net.run("admin drop-old-cas --yes").succeeds();
    net.run("admin certs").succeeds();
    assert!(!is_alice(net.dir(), stray).await);
}

#[tokio::test]
async fn a_change_whose_signer_has_expired_is_not_passed_on_until_another_operator_signs_it() {
    let deployed = Deployed::bundle();
    let (dir, copy) = (&deployed.dir, deployed.machine("copy"));
    copy_folder(dir, &copy);
    let _east = deployed.install("node", "nodes/east");
    let layout = keybraid_cluster::Layout::new(&copy).unwrap();
    let expired = expiring(&layout.authority().read().unwrap(), ["keybraid-operator", "ann"], false, -60);
    expired.write(&layout.operator().cert, &layout.operator().key).unwrap();
    run_in(&copy, "admin --offline revoke bob").succeeds();
    // Three nodes have it from their bundles, as if they had taken it in time.
    let _others = ["west", "north", "south"].map(|node| {
        let folder = format!("nodes/{node}");
        copy_folder(&copy.join(&folder), &deployed.machine(&folder));
        deployed.start("node", &folder)
    });
    let _links = deployed.install("links", "links/127.0.0.1");
    let log = deployed.machine("nodes/east").join("node.log");
    until("east refuses it", async || read_to_string(&log).unwrap().contains("out of date")).await;
    let (bob, operator) = (App::enrolled(dir, "bob"), keybraid_cluster::Operator::open(dir).unwrap());
    until("all answer", async || operator.survey(false).await.unwrap().silent.is_empty()).await;
    assert!(is_served(&bob, Request::status("alice")).await);

    run_in(dir, "admin drain north").fails(2, "pull");
    until("it is pulled", async || run_in(dir, "admin pull").code == Some(0)).await;
    assert!(!is_served(&bob, Request::status("alice")).await);
}

/// Whether a CA that is trusted for applications alone, and is permitted these names, may certify this ID.
fn may_certify(permitted: &str, id: &str) -> bool {
    let bank = Bank::new();
    bank.sh(&format!(
        "printf '[req]\\ndistinguished_name=own\\n[own]\\nO=Partner\\n' > own.cnf
         openssl req -config own.cnf -x509 {P256} -noenc -subj /CN=Partner {CA} -addext 'nameConstraints=permitted;{permitted}' \
           -keyout partner.key -out partner.pem"
    ));
    bank.issue("holder", "partner", &format!("/O=Partner/CN={id}"), &format!("{P256} {HOLDER}"), 9);
    let trust = Trust::load([bank.path("partner.pem")]).unwrap();
    let trust =
        trust.with_ca_roles(&[(trust.authorities()[0].key_id.clone(), Role::Application)].into()).unwrap();
    let holder = Credentials::load(&bank.path("holder.pem"), &bank.path("holder.key")).unwrap().identity;
    trust.accepts(&holder) && trust.check_id(&holder, id).is_ok()
}

#[test]
fn a_ca_that_is_permitted_only_addresses_or_subjects_certifies_no_host_name() {
    assert!(may_certify("DNS:partner.example", "pay.partner.example"));
    assert!(!may_certify("IP:10.0.0.0/255.0.0.0", "alice"));
    for permitted in ["IP:10.0.0.0/255.0.0.0", "dirName:own"] {
        assert!(!may_certify(permitted, "pay.bank.example"), "{permitted}");
    }
}

#[test]
fn a_ca_that_is_permitted_only_subjects_cannot_pose_as_any_application() {
    assert!(!may_certify("dirName:own", "alice"), "it may certify alice");
}

/// W2622
#[tokio::test]
async fn an_application_that_goes_on_calling_after_its_certificate_has_expired_is_named() {
    let net = Net::start(SMALL).await;
    let ours = net.layout().authority().read().unwrap();
    let brief = expiring(&ours, ["keybraid-application", "alice"], false, 15);
    let calls = async || is_alice(net.dir(), brief.credentials().unwrap()).await;
    until("she is served", calls).await;
    until("she is not", async || !calls().await).await;
    eventually(async || {
        assert!(!calls().await);
        let outcome = net.run("explain alice bob");
        let is_named = outcome.stdout.contains("alice is shut out at west: its certificate has expired");
        if is_named && outcome.code == Some(1) { Ok(()) } else { Err(outcome) }
    })
    .await;
}
