//! Whom a certificate stands for, and what it is still worth after a change.

use keybraid_core::AlarmKind;
use keybraid_tls::{ServerName, Trust, api_client};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::bank::{Bank, CA, HOLDER, P256};
use super::*;

async fn trusting_a_bank() -> (Net, Bank) {
    let (net, bank) = (Net::start(SMALL).await, Bank::new());
    bank.run(net.dir(), "admin trust-ca @chain.pem").succeeds();
    for name in ["a.example", "b.example"] {
        net.run(&format!("admin enrol {name} --node west")).succeeds();
    }
    (net, bank)
}

fn at_west(net: &Net, own: keybraid_tls::Credentials) -> App {
    App::calling(&net.app("alice").endpoint.to_string(), net.layout(), own)
}

#[tokio::test]
async fn a_handshake_that_straddles_a_revocation_gains_nothing() {
    let (net, bank) = trusting_a_bank().await;
    // It leaves its CA out, so that only the trust in force can tell.
    bank.issue("alice", "issuing", "/CN=alice", &format!("{P256} {HOLDER}"), 100);
    let tls = api_client(&bank.credentials("alice"), &Trust::load([net.layout().ca()]).unwrap(), Role::Node);
    let mut node = TcpStream::connect(net.cluster.settings("west").unwrap().api_listen).await.unwrap();
    let (near, mut far) = tokio::io::duplex(1 << 16);
    let connecting =
        TlsConnector::from(tls.unwrap()).connect(ServerName::try_from("localhost").unwrap(), near);
    let asking = tokio::spawn(async move {
        let mut stream = connecting.await?;
        stream.write_all(b"GET /api/v1/keys/bob/status HTTP/1.1\r\n\r\n").await?;
        std::io::Result::Ok(keybraid_etsi::Reply::read(&mut stream).await.unwrap().status)
    });
    let mut hello = vec![0; 1 << 16];
    let length = far.read(&mut hello).await.unwrap();
    node.write_all(&hello[..length]).await.unwrap();
    node.peek(&mut [0]).await.unwrap();

    bank.run(net.dir(), "admin revoke-cert @issuing.pem").succeeds();
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut far, &mut node).await });
    assert_eq!(asking.await.unwrap().unwrap(), 401);
}

#[tokio::test]
async fn revoking_a_certificates_name_does_not_give_it_another() {
    let (net, bank) = trusting_a_bank().await;
    let both = at_west(
        &net,
        bank.caller("both", "issuing", "/CN=a.example", "-addext subjectAltName=DNS:b.example"),
    );
    assert_eq!(both.send(&Request::status("bob")).await.unwrap().status, 200);
    net.run("admin revoke a.example").succeeds();
    assert_eq!(both.send(&Request::status("bob")).await.unwrap().status, 401);
}

#[tokio::test]
async fn applications_that_share_a_common_name_are_not_one_caller() {
    let (mut net, bank) = trusting_a_bank().await;
    crate::daemon::amend_settings(&net, "west", |west| west.server.connections_per_application = 2).await;
    net.restart("west");
    net.status("west").await;
    let [due, sound] = [("a", 1), ("b", 100)].map(|(name, days)| {
        let options = format!("{P256} {HOLDER} -addext subjectAltName=DNS:{name}.example");
        bank.issue(name, "issuing", "/CN=Bank", &options, days);
        at_west(&net, bank.credentials(name))
    });
    let (ask, mut only) = (Request::status("bob"), sound.endpoint.connect().await.unwrap());
    assert_eq!(only.send(&ask).await.unwrap().status, 200);
    let mut leaked = Vec::new();
    for _ in 0..4 {
        leaked.push(due.endpoint.connect().await.unwrap());
        assert_eq!(leaked.last_mut().unwrap().send(&ask).await.unwrap().status, 200);
    }
    assert_eq!(only.send(&ask).await.unwrap().status, 200);
}

#[tokio::test]
async fn a_certificate_that_is_due_is_not_hidden_by_another_caller_or_instance() {
    let (net, bank) = trusting_a_bank().await;
    let ca = Authority::load(&bank.path("issuing.pem"), &bank.path("issuing.key")).unwrap();
    let (key, mut params) = (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::default());
    let now = time::OffsetDateTime::now_utc();
    (params.not_before, params.not_after) = (now - time::Duration::days(300), now + time::Duration::days(5));
    params.distinguished_name.push(rcgen::DnType::CommonName, "Bank");
    params.subject_alt_names.push(rcgen::SanType::DnsName("a.example".try_into().unwrap()));
    let issuer =
        rcgen::Issuer::from_ca_cert_pem(&ca.pem().cert, rcgen::KeyPair::from_pem(&ca.pem().key).unwrap());
    let cert = params.signed_by(&key, &issuer.unwrap()).unwrap().pem();
    let due =
        at_west(&net, keybraid_tls::Pem { cert, key: key.serialize_pem().into() }.credentials().unwrap());
    let [renewed, other] = ["a", "b"].map(|name| {
        at_west(
            &net,
            bank.caller(name, "issuing", "/CN=Bank", &format!("-addext subjectAltName=DNS:{name}.example")),
        )
    });

    for (callers, is_raised) in
        [([&due, &other], true), ([&other, &renewed], false), ([&due, &renewed], true)]
    {
        for caller in callers {
            assert_eq!(caller.send(&Request::status("bob")).await.unwrap().status, 200);
        }
        let alarms = net.status("west").await.alarms;
        assert_eq!(alarms.iter().any(|alarm| alarm.kind == AlarmKind::CertificateExpiring), is_raised);
    }
}

#[tokio::test]
async fn a_chain_that_would_take_a_long_search_is_refused_unsearched() {
    let (net, bank) = trusting_a_bank().await;
    for (name, subjects) in [("long", ["1", "2", "3", "4", "5", "6", "7"].as_slice()), ("tangled", &["1"; 4])]
    {
        let sound = bank.caller(name, "issuing", "/CN=alice", "");
        for subject in subjects {
            bank.sh(&format!(
                "openssl req -x509 {P256} {CA} -noenc -subj /CN={subject} -keyout /dev/null >> {name}.pem"
            ));
        }
        let padded = bank.credentials(name);
        assert!(padded.sign("edition", b"").unwrap().verify("edition", b"").is_err(), "{name}");
        assert_eq!(at_west(&net, padded).enc_keys_status("bob").await, None, "{name}");
        assert!(at_west(&net, sound).enc_keys_status("bob").await.is_some());
    }
    let log = net.layout().node("west").log();
    until("the log names the limit", async || {
        std::fs::read_to_string(&log).unwrap().contains("8 certificates at most")
    })
    .await;
}

#[test]
fn a_certificate_that_has_just_expired_is_not_taken_for_a_renewed_one() {
    let caller =
        Authority::create("test").unwrap().issue(Role::Application, "a", &[]).unwrap().credentials().unwrap();
    assert!(caller.identity.due_certificate(caller.identity.not_after_unix_s + 1).is_some());
}
