//! What a further CA may certify, and CAs and certificates as other tools make them.

use std::fs::{read_to_string, write};

use keybraid_config::admin_api::STATUS_PATH;
use keybraid_etsi::Request;

use super::access::{at_west, greeted, is_alice, is_served};
use super::bank::*;
use crate::harness::*;

async fn is_operator(net: &Net, own: &keybraid_tls::Credentials) -> bool {
    is_served(&at_west(net.dir(), own.clone()), Request::get(STATUS_PATH)).await
}

#[tokio::test]
async fn a_further_ca_certifies_only_applications_unless_the_operator_says_more() {
    let (mut net, bank) = (Net::start(SMALL).await, Bank::new());
    bank.run(net.dir(), "admin trust-ca @chain.pem").succeeds();
    let olga = bank.caller("olga", "issuing", "/OU=keybraid-operator/CN=olga", "");
    let eve = bank.caller("eve", "issuing", "/OU=keybraid-auditor/CN=eve", "");
    let hosts = "-addext subjectAltName=DNS:localhost,IP:127.0.0.1";
    let north = bank.caller("north", "issuing", "/OU=keybraid-node/CN=north", hosts);
    assert!(is_alice(net.dir(), bank.caller("alice", "issuing", "/CN=alice", "")).await);
    assert!(!is_operator(&net, &olga).await && !is_operator(&net, &eve).await);
    bank.run(net.dir(), "admin install-cert @north.pem --key @north.key").fails(2, "--role node");

    bank.run(net.dir(), "admin trust-ca @chain.pem --role operator").succeeds();
    assert!(is_operator(&net, &olga).await && !is_operator(&net, &eve).await);
    assert!(net.run("admin certs").stdout.contains("for application, operator"));
    bank.run(net.dir(), "admin trust-ca @chain.pem --role application").fails(2, "operator \"olga\"");
    bank.run(net.dir(), "admin trust-ca @chain.pem --role application --yes").succeeds();
    assert!(!is_operator(&net, &olga).await);
    net.kill("north");
    assert!(greeted(&net, &north).await.is_none());
}

#[tokio::test]
async fn a_ca_that_an_earlier_release_trusted_keeps_only_the_roles_that_it_is_used_for() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    bank.run(net.dir(), "admin trust-ca @chain.pem --role auditor --role operator").succeeds();
    net.run("admin add-auditor eve").succeeds();
    let eve = bank.caller("eve", "issuing", "/OU=keybraid-auditor/CN=eve", "");
    bank.run(net.dir(), "admin install-cert @eve.pem --key @eve.key").succeeds();
    // As that release wrote them.
    let (ca, inventory) = (net.layout().ca(), net.dir().join("inventory.json"));
    let text = read_to_string(&ca).unwrap();
    let unmarked: String = text.split_inclusive('\n').filter(|line| !line.contains("these roles")).collect();
    keybraid_tls::replace_file(&ca, &unmarked).unwrap();
    let mut json: serde_json::Value = serde_json::from_str(&read_to_string(&inventory).unwrap()).unwrap();
    json.as_object_mut().unwrap().retain(|name, _| name != "lasting_roles" && name != "operators");
    write(&inventory, json.to_string()).unwrap();

    net.run("admin sync").succeeds();
    assert!(is_operator(&net, &eve).await);
    assert!(!is_operator(&net, &bank.caller("olga", "issuing", "/OU=keybraid-operator/CN=olga", "")).await);
}

#[tokio::test]
async fn of_two_roots_with_one_name_only_the_revoked_one_is_shut_out() {
    for revoked in [0, 1] {
        let (net, banks) = (Net::start(SMALL).await, [Bank::new(), Bank::new()]);
        for bank in &banks {
            bank.run(net.dir(), "admin trust-ca @chain.pem").succeeds();
        }
        Bank::new().run(net.dir(), "admin revoke-cert @root.pem").fails(2, "would shut out nobody");
        banks[revoked].run(net.dir(), "admin revoke-cert @root.pem").succeeds();
        for (place, bank) in banks.iter().enumerate() {
            let alice = bank.caller("alice", "issuing", "/CN=alice", "");
            assert_eq!(is_alice(net.dir(), alice).await, place != revoked);
        }
    }
}

#[tokio::test]
async fn a_root_can_be_revoked_although_only_the_ca_beneath_it_was_given() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    let alice = bank.caller("alice", "issuing", "/CN=alice", "");
    bank.run(net.dir(), "admin trust-ca @issuing.pem").succeeds();
    assert!(is_alice(net.dir(), alice.clone()).await);
    bank.run(net.dir(), "admin revoke-cert @root.pem").succeeds();
    assert!(!is_alice(net.dir(), alice).await);
}

#[tokio::test]
async fn a_crl_in_a_cas_file_is_obeyed_or_refused() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    let [lost, kept] = ["lost", "kept"].map(|name| bank.caller(name, "issuing", "/CN=alice", ""));
    bank.sh(
        "printf '[ca]\\ndefault_ca=own\\n[own]\\ndatabase=index\\ndefault_md=sha256\\n' > ca.cnf; touch index
             ca='openssl ca -config ca.cnf -cert issuing.pem -keyfile issuing.key'
             $ca -gencrl -crldays 9 | cat chain.pem - > older.pem
             $ca -revoke lost.pem; $ca -gencrl -crldays 9 -out list.crl
             cat chain.pem list.crl > listed.pem; cat sibling.pem list.crl > wrong.pem",
    );
    bank.run(net.dir(), "admin trust-ca @older.pem").succeeds();
    let mut open = at_west(net.dir(), lost.clone()).endpoint.connect().await.unwrap();
    assert_eq!(open.send(&Request::status("bob")).await.unwrap().status, 200);

    bank.run(net.dir(), "admin revoke-cert @list.crl").fails(2, "this is a CRL alone");
    bank.run(net.dir(), "admin trust-ca @wrong.pem").fails(2, "no CA in this file signed the CRL");
    bank.run(net.dir(), "admin trust-ca @listed.pem").succeeds();
    assert!(open.send(&Request::status("bob")).await.is_err());
    assert_eq!(read_to_string(net.layout().ca()).unwrap().matches("BEGIN X509 CRL").count(), 1);
    bank.run(net.dir(), "admin trust-ca @older.pem").succeeds();
    assert!(!is_alice(net.dir(), lost).await && is_alice(net.dir(), kept).await);
}

#[tokio::test]
async fn constraints_on_uris_and_directory_names_are_applied_and_a_ca_for_servers_is_refused() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    bank.issue("web", "root", "/CN=Web", &format!("{P256} {CA} -addext extendedKeyUsage=serverAuth"), 100);
    bank.run(net.dir(), "admin trust-ca @web.pem").fails(2, "does not allow client authentication");

    bank.sh("printf '[req]\\ndistinguished_name=bank\\n[bank]\\nO=Bank\\n' > req.cnf");
    let limits = "-config req.cnf -addext 'nameConstraints=critical,permitted;URI:bank.example,permitted;dirName:bank'";
    bank.issue("bound", "root", "/CN=Bound", &format!("{P256} {CA} {limits}"), 200);
    bank.run(net.dir(), "admin trust-ca @bound.pem --id alice").succeeds();
    for (subject, host, is_let_in) in [
        ("/O=Bank/CN=alice", "bank.example", true),
        ("/O=Bank/CN=alice", "other.example", false),
        ("/O=Other/CN=alice", "bank.example", false),
    ] {
        let own =
            bank.caller("one", "bound", subject, &format!("-addext subjectAltName=URI:spiffe://{host}/a"));
        assert_eq!(is_alice(net.dir(), own).await, is_let_in, "{subject} {host}");
    }
}

#[tokio::test]
async fn a_constrained_ca_certifies_no_id_but_its_own_in_any_field() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    let limits = "-addext 'nameConstraints=critical,permitted;DNS:.a.example,excluded;DNS:vault.a.example'";
    bank.issue("member", "root", "/CN=Member", &format!("{P256} {CA} {limits}"), 200);
    bank.run(net.dir(), "admin trust-ca @member.pem").succeeds();
    for id in ["pay.a.example", "vault.a.example", "pay.b.example", "pay@b.example"] {
        net.run(&format!("admin enrol {id} --node west")).succeeds();
    }
    let url = net.app("alice").endpoint.to_string();
    for (common, alternative, status) in [
        ("pay.a.example", "DNS:pay.a.example", 200),
        ("Payments", "DNS:pay.a.example,email:desk@b.example", 200),
        ("pay.b.example", "DNS:pay.a.example", 401),
        ("vault.a.example", "DNS:pay.a.example", 401),
        ("alice", "DNS:x.a.example", 401),
        ("pay@b.example", "DNS:x.a.example", 401),
        ("Payments", "email:pay@b.example", 401),
        ("Payments", "URI:pay.b.example", 401),
        ("Payments", "URI:alice", 401),
    ] {
        let names = format!("-addext subjectAltName={alternative}");
        let own = bank.caller("one", "member", &format!("/CN={common}"), &names);
        let app = App::calling(&url, net.layout(), own);
        assert_eq!(
            final_status(&app, &keybraid_etsi::Request::status("bob")).await,
            status,
            "{common} {alternative}"
        );
    }
}

#[tokio::test]
async fn renewing_a_ca_with_its_own_key_clears_its_alarms() {
    use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
    let (net, bank, key) = (Net::start(SMALL).await, Bank::new(), KeyPair::generate().unwrap());
    let root = KeyPair::from_pem(&bank.sh("cat root.key")).unwrap();
    let root = Issuer::from_ca_cert_pem(&bank.sh("cat root.pem"), root).unwrap();
    write(bank.path("old.key"), key.serialize_pem()).unwrap();
    for (file, days) in [("old.pem", 9), ("new.pem", 900)] {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Ageing");
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.not_after = time::OffsetDateTime::now_utc() + time::Duration::days(days);
        write(bank.path(file), params.signed_by(&key, &root).unwrap().pem()).unwrap();
    }
    // She goes on showing the old one.
    let alice = bank.caller("alice", "old", "/CN=alice", "");
    for (file, warns) in [("old", true), ("new", false)] {
        bank.run(net.dir(), &format!("admin trust-ca @{file}.pem")).succeeds();
        assert!(is_alice(net.dir(), alice.clone()).await);
        assert_eq!(net.status("west").await.alarms.is_empty(), !warns, "{file}");
        assert_eq!(net.run("admin certs").code, Some(warns.into()), "{file}");
    }
}

#[tokio::test]
async fn a_certificate_that_names_nobody_gets_an_alert() {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    bank.run(net.dir(), "admin trust-ca @chain.pem").succeeds();
    let url = net.app("alice").endpoint.to_string();
    for subject in ["/O=Bank", "/CN=alice/CN=bob", "/OU=keybraid-node/OU=keybraid-operator/CN=alice"] {
        bank.issue("odd", "issuing", subject, &format!("{P256} {HOLDER}"), 9);
        let options = format!("-connect {} -cert odd.pem -key odd.key", url.trim_start_matches("https://"));
        let said = bank.sh(&format!("openssl s_client -quiet {options} </dev/null 2>&1 || true"));
        assert!(said.contains("alert certificate unknown"), "{subject}: {said}");
    }
}
