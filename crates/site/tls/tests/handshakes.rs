//! Who can complete a handshake with whom, run in memory.

use std::sync::Arc;
use std::time::Duration;

use keybraid_tls::*;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::time_provider::TimeProvider;
use rustls::{
    CertificateError, ClientConnection, Connection, HandshakeKind, NamedGroup, ProtocolVersion,
    ServerConnection,
};

/// The server's side of a finished handshake.
fn handshake(
    client: Arc<ClientConfig>,
    host: &str,
    server: Arc<ServerConfig>,
) -> Result<Connection, rustls::Error> {
    let mut client = Connection::from(ClientConnection::new(client, host.to_owned().try_into().unwrap())?);
    let mut server = Connection::from(ServerConnection::new(server)?);
    while client.is_handshaking() || server.is_handshaking() {
        pass(&mut client, &mut server)?;
        pass(&mut server, &mut client)?;
    }
    Ok(server)
}

fn pass(from: &mut Connection, to: &mut Connection) -> Result<(), rustls::Error> {
    let mut bytes = Vec::new();
    while from.wants_write() {
        from.write_tls(&mut bytes).unwrap();
    }
    let mut rest = &bytes[..];
    while !rest.is_empty() {
        to.read_tls(&mut rest).unwrap();
        to.process_new_packets()?;
    }
    Ok(())
}

fn issue(ca: &Authority, role: Role, name: &str) -> Credentials {
    ca.issue(role, name, &["localhost", "127.0.0.1"]).unwrap().credentials().unwrap()
}

fn network() -> (Authority, Trust) {
    let ca = Authority::create("test").unwrap();
    let trust = ca.trust().unwrap();
    (ca, trust)
}

/// A certificate as someone else's tools would make it.
fn foreign(subject: &[(DnType, &str)], is_ca: bool, signer: Option<&Pem>) -> Pem {
    let (key, mut params) = (KeyPair::generate().unwrap(), CertificateParams::default());
    subject.iter().for_each(|(kind, value)| params.distinguished_name.push(kind.clone(), *value));
    params.is_ca = if is_ca { IsCa::Ca(BasicConstraints::Unconstrained) } else { IsCa::NoCa };
    let issuer =
        signer.map(|ca| Issuer::from_ca_cert_pem(&ca.cert, KeyPair::from_pem(&ca.key).unwrap()).unwrap());
    let cert = issuer.map_or_else(|| params.self_signed(&key), |issuer| params.signed_by(&key, &issuer));
    Pem { cert: cert.unwrap().pem(), key: key.serialize_pem().into() }
}

#[test]
fn a_server_learns_the_callers_role_and_any_name() {
    let (ca, trust) = network();
    let server = api_server(&issue(&ca, Role::Node, "a"), &trust).unwrap();
    let names = ["alice", "Zürich 東京", "CN=x, OU=keybraid-operator/../y"];
    for (role, name) in
        [Role::Application, Role::Operator].into_iter().flat_map(|role| names.map(|name| (role, name)))
    {
        let client = api_client(&issue(&ca, role, name), &trust, Role::Node).unwrap();
        let seen = Identity::of_peer(&handshake(client, "127.0.0.1", server.clone()).unwrap()).unwrap();
        assert_eq!((seen.role, &*seen.name), (role, name));
    }
}

#[test]
fn nodes_use_the_hybrid_exchange_and_reach_only_the_node_they_dialled() {
    let (ca, trust) = network();
    let dial_b = peer_client(&issue(&ca, Role::Node, "a"), &trust, "b").unwrap();
    let answer = |role, name| {
        handshake(dial_b.clone(), "elsewhere", peer_server(&issue(&ca, role, name), &trust).unwrap())
    };

    let session = answer(Role::Node, "b").unwrap();
    assert_eq!(session.protocol_version(), Some(ProtocolVersion::TLSv1_3));
    assert_eq!(session.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519MLKEM768);
    for (role, name) in
        [(Role::Node, "c"), (Role::Device, "b"), (Role::Application, "b"), (Role::Operator, "b")]
    {
        assert!(answer(role, name).is_err(), "{role} {name} passed for node b");
    }
}

#[test]
fn old_tls_is_for_applications_only() {
    let (ca, trust) = network();
    let (node, caller) = (issue(&ca, Role::Node, "a"), ca.issue(Role::Node, "b", &[]).unwrap());
    for version in [&rustls::version::TLS12, &rustls::version::TLS13] {
        use rustls::pki_types::pem::PemObject;
        let mut crypto = rustls::crypto::aws_lc_rs::default_provider();
        crypto.kx_groups.retain(|group| group.name() != NamedGroup::X25519MLKEM768);
        let mut roots = rustls::RootCertStore::empty();
        roots.add(PemObject::from_pem_slice(ca.pem().cert.as_bytes()).unwrap()).unwrap();
        let chain = vec![PemObject::from_pem_slice(caller.cert.as_bytes()).unwrap()];
        let builder =
            ClientConfig::builder_with_provider(crypto.into()).with_protocol_versions(&[version]).unwrap();
        let builder = builder.with_root_certificates(roots);
        let key = PemObject::from_pem_slice(caller.key.as_bytes()).unwrap();
        let classical = Arc::new(builder.clone().with_client_auth_cert(chain, key).unwrap());

        let api = api_server(&node, &trust).unwrap();
        assert!(handshake(classical.clone(), "localhost", api.clone()).is_ok());
        assert!(handshake(classical, "localhost", peer_server(&node, &trust).unwrap()).is_err());
        assert!(handshake(builder.with_no_client_auth().into(), "localhost", api).is_err());
    }
}

#[test]
fn a_server_needs_the_right_host_and_role_and_a_device_cannot_call() {
    let (ca, trust) = network();
    let (node, device) = (issue(&ca, Role::Node, "a"), issue(&ca, Role::Device, "d"));
    let call = |caller: &Credentials, expect, host, server: &Credentials| {
        handshake(api_client(caller, &trust, expect).unwrap(), host, api_server(server, &trust).unwrap())
            .is_ok()
    };
    assert!(call(&node, Role::Device, "localhost", &device));
    assert!(!call(&node, Role::Device, "example.test", &device));
    assert!(!call(&node, Role::Node, "localhost", &device));
    assert!(!call(&node, Role::Device, "localhost", &node));
    assert!(!call(&node, Role::Node, "localhost", &issue(&ca, Role::Application, "alice")));
    assert!(!call(&device, Role::Node, "localhost", &node));
}

#[test]
fn a_device_may_sign_itself_and_have_only_a_common_name() {
    let (ca, trust) = network();
    let device = || foreign(&[(DnType::CommonName, "kme-1")], true, None);
    let (real, lookalike) = (device(), device());
    let pinned = Trust::from_pem(&real.cert).unwrap();
    let client = api_client(&issue(&ca, Role::Node, "a"), &pinned, Role::Device).unwrap();
    let call = |host, pem: &Pem| {
        handshake(client.clone(), host, api_server(&pem.credentials().unwrap(), &trust).unwrap()).is_ok()
    };
    assert_eq!([call("kme-1", &real), call("kme-2", &real), call("kme-1", &lookalike)], [true, false, false]);
}

#[test]
fn a_customers_intermediate_ca_works_beside_ours() {
    let (ours, only_ours) = network();
    let root = foreign(&[(DnType::CommonName, "Customer Root")], true, None);
    let theirs = Authority::from_pem(foreign(&[(DnType::CommonName, "Issuing")], true, Some(&root))).unwrap();
    let both = Trust::from_pem(&(ours.pem().cert.clone() + &root.cert)).unwrap();

    let unmarked = foreign(&[(DnType::CommonName, "carol")], false, Some(&root)).credentials().unwrap();
    assert_eq!(unmarked.identity.role, Role::Application);
    for caller in [issue(&theirs, Role::Application, "bob"), unmarked] {
        let client = api_client(&caller, &both, Role::Node).unwrap();
        for (trust, welcome) in [(&both, true), (&only_ours, false)] {
            let server = api_server(&issue(&ours, Role::Node, "a"), trust).unwrap();
            assert_eq!(handshake(client.clone(), "localhost", server).is_ok(), welcome);
            assert_eq!(trust.accepts(&caller.identity), welcome);
        }
    }
}

/// S1480.
#[test]
fn however_many_cas_are_trusted_the_request_for_a_certificate_stays_small() {
    let (ca, _) = network();
    let (node, alice) = (issue(&ca, Role::Node, "a"), issue(&ca, Role::Application, "alice"));
    let vendor = |nth| foreign(&[(DnType::CommonName, &format!("{nth:0100}"))], true, None).cert;
    let vendors = Vec::from_iter((0..600).map(vendor));
    let first_flight = |client: Arc<ClientConfig>, server: Arc<ServerConfig>| {
        handshake(client.clone(), "localhost", server.clone()).unwrap();
        let mut client = ClientConnection::new(client, "localhost".try_into().unwrap()).unwrap().into();
        let mut server = ServerConnection::new(server).unwrap().into();
        pass(&mut client, &mut server).unwrap();
        server.process_new_packets().unwrap().tls_bytes_to_write()
    };
    for (count, are_named) in [(100, true), (300, false), (600, false)] {
        let trust = Trust::from_pem(&(ca.pem().cert.clone() + &vendors[..count].concat())).unwrap();
        let caller = api_client(&alice, &trust, Role::Node).unwrap();
        for server in [api_server(&node, &trust), gateway_server(&node, &trust)] {
            let bytes = first_flight(caller.clone(), server.unwrap());
            assert!(bytes < 16 << 10 && (bytes > 100 * count) == are_named, "{count} CAs take {bytes} bytes");
        }
        let peer = peer_client(&node, &trust, "a").unwrap();
        assert!(first_flight(peer, peer_server(&node, &trust).unwrap()) < 4 << 10);
    }
}

#[test]
fn a_caller_that_was_let_in_is_still_checked_in_full() {
    #[derive(Debug)]
    struct InTenYears;
    impl TimeProvider for InTenYears {
        fn current_time(&self) -> Option<UnixTime> {
            Some(UnixTime::since_unix_epoch(Duration::from_secs(UnixTime::now().as_secs() + 3650 * 86_400)))
        }
    }
    let (ca, trust) = network();
    let (node, alice) = (issue(&ca, Role::Node, "a"), ca.issue(Role::Application, "alice", &[]).unwrap());
    let server = api_server(&node, &trust).unwrap();
    let client = api_client(&alice.credentials().unwrap(), &trust, Role::Node).unwrap();
    for _ in 0..2 {
        let accepted = handshake(client.clone(), "localhost", server.clone()).unwrap();
        assert_eq!(accepted.handshake_kind(), Some(HandshakeKind::Full));
    }
    let refusal = |client, server| match handshake(client, "localhost", server).unwrap_err() {
        rustls::Error::InvalidCertificate(cause) => cause,
        other => panic!("{other}"),
    };

    let mut later = ServerConfig::clone(&server);
    later.time_provider = Arc::new(InTenYears);
    assert!(matches!(refusal(client.clone(), later.into()), CertificateError::ExpiredContext { .. }));

    let under_another_ca = api_server(&node, &network().1).unwrap();
    assert_eq!(refusal(client.clone(), under_another_ca), CertificateError::UnknownIssuer);

    let another_key = PrivateKeyDer::Pkcs8(KeyPair::generate().unwrap().serialize_der().into());
    let another_key = client.crypto_provider().key_provider.load_private_key(another_key).unwrap();
    let certificate = CertificateDer::from_pem_slice(alice.cert.as_bytes()).unwrap();
    let mut without_its_key = ClientConfig::clone(&client);
    without_its_key.client_auth_cert_resolver =
        Arc::new(SingleCertAndKey::from(CertifiedKey::new(vec![certificate], another_key)));
    assert!(handshake(without_its_key.into(), "localhost", server).is_err());
}

#[test]
fn files_survive_windows_and_mistakes_are_named() {
    let (ca, trust) = network();
    let dir = tempfile::tempdir().unwrap();
    let (cert, key) = (dir.path().join("alice.pem"), dir.path().join("alice.key"));
    let alice = ca.issue(Role::Application, "alice", &[]).unwrap();
    assert!(alice.key.starts_with("-----BEGIN PRIVATE KEY-----"));
    assert_eq!(KeyPair::from_pem(&alice.key).unwrap().algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);

    let windows = |text: &str| format!("\u{feff}{}", text.replace('\n', "\r\n"));
    Pem { cert: windows(&alice.cert), key: windows(&alice.key).into() }.write(&cert, &key).unwrap();
    assert!(trust.accepts(&Credentials::load(&cert, &key).unwrap().identity));

    Pem { key: ca.pem().key.clone(), ..alice.clone() }.write(&cert, &key).unwrap();
    let message = Credentials::load(&cert, &key).unwrap_err().to_string();
    assert!(message.contains("alice.key") && message.contains("does not belong"), "{message}");
    assert!(Trust::load([&key]).unwrap_err().to_string().contains("no PEM certificate"));
    let struck_out: String = alice.cert.lines().map(|line| format!("# {line}\n")).collect();
    let cas = Trust::from_pem(&windows(&(struck_out + &ca.pem().cert))).unwrap();
    assert_eq!(cas.authorities(), trust.authorities());
    assert!(Authority::from_pem(alice).is_err());
}

/// Signed by itself, with the common name `kme-1`.
fn device(alternative_names: &[&str], hours: [i64; 2]) -> Pem {
    let names: Vec<_> = alternative_names.iter().map(ToString::to_string).collect();
    let (key, mut params) = (KeyPair::generate().unwrap(), CertificateParams::new(names).unwrap());
    params.distinguished_name.push(DnType::CommonName, "kme-1");
    [params.not_before, params.not_after] =
        hours.map(|hours| time::OffsetDateTime::now_utc() + time::Duration::hours(hours));
    Pem { cert: params.self_signed(&key).unwrap().pem(), key: key.serialize_pem().into() }
}

#[test]
fn a_pinned_device_must_be_in_date_and_its_alternative_names_overrule_its_common_name() {
    let (ca, trust) = network();
    let call = |host, device: Pem| {
        let pinned = Trust::from_pem(&device.cert).unwrap();
        let client = api_client(&issue(&ca, Role::Node, "a"), &pinned, Role::Device).unwrap();
        handshake(client, host, api_server(&device.credentials().unwrap(), &trust).unwrap()).is_ok()
    };
    assert!(call("kme-1", device(&[], [-1, 1])) && call("kme-2", device(&["kme-2"], [-1, 1])));
    assert!(!call("kme-1", device(&[], [-2, -1])) && !call("kme-1", device(&[], [1, 2])));
    assert!(!call("kme-1", device(&["kme-2"], [-1, 1])));
}

#[test]
fn a_certificate_for_an_hour_is_due_in_its_last_twenty_minutes() {
    let brief = Certificate::all_in(&device(&[], [0, 1]).cert).unwrap().remove(0);
    assert!((1199..=1200).contains(&(brief.not_after_unix_s - brief.due_unix_s())));
}

#[test]
fn a_ca_for_applications_certifies_no_server_even_by_way_of_a_wider_ca() {
    let root = foreign(&[(DnType::CommonName, "Root")], true, None);
    let desks = foreign(&[(DnType::CommonName, "Desks")], true, Some(&root));
    let wide = Trust::from_pem(&(root.cert.clone() + &desks.cert)).unwrap();
    let limits = [(wide.authorities()[1].key_id.clone(), [Role::Application].into())];
    let narrow = Trust::from_pem(&wide.limited(limits.into()).unwrap().to_pem()).unwrap();

    let mut unmarked = foreign(&[(DnType::CommonName, "kme-1")], false, Some(&desks));
    unmarked.cert += &desks.cert;
    let operator = issue(&Authority::from_pem(desks).unwrap(), Role::Operator, "olga");
    let own = issue(&Authority::from_pem(root).unwrap(), Role::Node, "a");
    for (trust, is_wide) in [(&wide, true), (&narrow, false)] {
        let server = api_server(&unmarked.credentials().unwrap(), trust).unwrap();
        assert_eq!(
            handshake(api_client(&own, trust, Role::Device).unwrap(), "kme-1", server).is_ok(),
            is_wide
        );
        assert_eq!(trust.accepts(&operator.identity), is_wide);
        assert!(trust.accepts(&unmarked.credentials().unwrap().identity));
    }
}

/// webpki sees to this only while all of the CA's constraints are on hosts.
#[test]
fn a_wildcard_does_not_reach_a_host_that_its_ca_excludes() {
    use rcgen::GeneralSubtree::{DnsName, Rfc822Name};
    let (ours, trust) = network();
    for permitted_subtrees in [vec![], vec![Rfc822Name("example.com".into())]] {
        let (ca_key, mut ca) = (KeyPair::generate().unwrap(), CertificateParams::default());
        ca.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let excluded_subtrees = vec![DnsName("vault.example.com".into())];
        ca.name_constraints = Some(rcgen::NameConstraints { permitted_subtrees, excluded_subtrees });
        let theirs = Trust::from_pem(&ca.self_signed(&ca_key).unwrap().pem()).unwrap();
        let call = |host, named: &str| {
            let (key, mut params) =
                (KeyPair::generate().unwrap(), CertificateParams::new([named.into()]).unwrap());
            params.distinguished_name.push(DnType::CommonName, "kme");
            let cert = params.signed_by(&key, &Issuer::from_params(&ca, &ca_key)).unwrap().pem();
            let device = Pem { cert, key: key.serialize_pem().into() }.credentials().unwrap();
            let client = api_client(&issue(&ours, Role::Node, "a"), &theirs, Role::Device).unwrap();
            handshake(client, host, api_server(&device, &trust).unwrap()).is_ok()
        };
        assert!(call("kme.lab.example.com", "*.lab.example.com"));
        assert!(!call("vault.example.com", "vault.example.com"));
        assert!(!call("vault.example.com", "*.example.com"), "{:?}", ca.name_constraints);
    }
}

#[test]
fn a_certificate_matches_every_spelling_of_the_host_that_it_was_issued_for() {
    let (ca, _) = network();
    for host in ["west.example", "west.example.", "West.EXAMPLE.", "west_1.example", "west.", "2001:DB8:0::1"]
    {
        let own = Identity::from_pem(&ca.issue(Role::Node, "west", &[host]).unwrap().cert).unwrap();
        assert!(own.names_host(host), "{host}");
    }
}
