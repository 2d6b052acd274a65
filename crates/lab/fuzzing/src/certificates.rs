//! Certificates, keys and signing requests.

use std::sync::LazyLock;

use keybraid_tls::{Authority, Identity, KeyKind, Pem, Role, SigningRequest, Trust, pem_text};

use crate::Target;

static CA: LazyLock<Authority> = LazyLock::new(|| Authority::create("example").expect("a new CA"));

fn issued(role: Role) -> Pem {
    CA.issue(role, "ålice", &["localhost"]).expect("a certificate")
}

fn der(text: &str) -> Vec<u8> {
    pem::parse(text).expect("we wrote it").into_contents()
}

/// Whatever is changed in a revoked certificate, it is not accepted.
pub const CERTIFICATE: Target = Target {
    name: "certificate",
    run: |input| {
        let read = Identity::from_der(input).or_else(|_| Identity::from_pem(&String::from_utf8_lossy(input)));
        let Ok(identity) = read else { return false };
        let trust = CA.trust().expect("a CA");
        let _ = (trust.first_to_expire(&identity).warning(i64::MAX), identity.names_host("localhost"));
        let revoking = trust.without(&[identity.key_id.clone()].into());
        assert!(!revoking.is_ok_and(|trust| trust.accepts(&identity)));
        true
    },
    examples: || {
        let pems = [Role::Application, Role::Node].map(|role| issued(role).cert);
        pems.iter().map(|text| der(text)).chain([pems[0].clone().into()]).collect()
    },
    test_inputs: 5000,
};

/// A certificate and its key in one file. What loads as a CA keeps its key out of its certificates.
pub const IDENTITY_FILE: Target = Target {
    name: "identity_file",
    run: |input| {
        let Ok(text) = pem_text(input) else { return false };
        let pem = Pem { cert: text.to_string(), key: text };
        if let Ok(authority) = Authority::from_pem(pem.clone()) {
            assert!(!authority.pem().cert.contains("PRIVATE"));
            let _ = authority.issue(Role::Node, "a", &["localhost"]);
        }
        let Ok(own) = pem.credentials() else { return false };
        own.sign("fuzzing", input).and_then(|signature| signature.verify("fuzzing", input)).is_ok()
    },
    examples: || {
        let both = |pem: &Pem| format!("{}{}", *pem.key, pem.cert).into_bytes();
        vec![both(&issued(Role::Node)), both(CA.pem())]
    },
    test_inputs: 2000,
};

/// Written out and read back, it trusts the same CAs.
pub const CA_FILE: Target = Target {
    name: "ca_file",
    run: |input| {
        let Ok(text) = pem_text(input) else { return false };
        let read: Vec<_> = [Trust::from_pem(&text), Trust::named_by(&text)].into_iter().flatten().collect();
        for trust in &read {
            let again = Trust::from_pem(&trust.to_pem()).expect("we wrote it");
            assert_eq!((again.authorities(), again.limits()), (trust.authorities(), trust.limits()));
            assert!(
                trust.authorities().iter().all(|ca| again.ids_of(&ca.key_id) == trust.ids_of(&ca.key_id))
            );
        }
        !read.is_empty()
    },
    examples: || {
        let chain = Trust::from_pem(&(issued(Role::Device).cert + &CA.pem().cert)).expect("just issued");
        let with_mark = chain.only(|certificate| !certificate.is_ca()).expect("just issued");
        let limits = [(chain.authorities()[1].key_id.clone(), [Role::Application, Role::Node].into())];
        let limited = chain.limited(limits.into()).expect("just issued");
        let ids = keybraid_tls::Ids::new(["alice", "Zürich, desk 1"]);
        let limited = limited.with_ids(&chain.authorities()[1], ids).expect("just issued");
        vec![CA.pem().cert.clone().into(), with_mark.to_pem().into(), limited.to_pem().into()]
    },
    test_inputs: 2000,
};

/// A CA with constraints of several kinds, its CRL, a holder, and a holder on that CRL.
static BOUND: LazyLock<(Vec<u8>, Vec<u8>, [Identity; 2])> = LazyLock::new(|| {
    use rcgen::*;
    let (key, mut ca) = (KeyPair::generate().expect("a key"), CertificateParams::default());
    let mut bank = DistinguishedName::new();
    bank.push(DnType::OrganizationName, "Bank");
    ca.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    ca.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    ca.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    ca.name_constraints = Some(NameConstraints {
        permitted_subtrees: vec![
            GeneralSubtree::DnsName("bank.example".into()),
            GeneralSubtree::Rfc822Name("bank.example".into()),
        ],
        excluded_subtrees: vec![GeneralSubtree::IpAddress(CidrSubnet::from_v4_prefix([192, 0, 2, 0], 24))],
    });
    let own = ca.self_signed(&key).expect("a CA").der().to_vec();
    let issuer = Issuer::new(ca, &key);
    let holders = [1u64, 2].map(|serial| {
        let mut holder = CertificateParams::new(["a.bank.example".into(), "10.0.0.1".into()]).expect("names");
        holder.subject_alt_names.extend([
            SanType::Rfc822Name("a@bank.example".try_into().expect("ASCII")),
            SanType::URI("spiffe://bank.example/a".try_into().expect("ASCII")),
        ]);
        (holder.distinguished_name, holder.serial_number) = (bank.clone(), Some(serial.into()));
        let signed = holder.signed_by(&KeyPair::generate().expect("a key"), &issuer);
        Identity::from_der(signed.expect("a certificate").der()).expect("just issued")
    });
    let then = date_time_ymd(2020, 1, 1);
    let revoked = RevokedCertParams {
        serial_number: 2u64.into(),
        revocation_time: then,
        reason_code: Some(RevocationReason::KeyCompromise),
        invalidity_date: None,
    };
    let list = CertificateRevocationListParams {
        this_update: then,
        next_update: date_time_ymd(2021, 1, 1),
        crl_number: 1u64.into(),
        issuing_distribution_point: None,
        revoked_certs: vec![revoked],
        key_identifier_method: KeyIdMethod::Sha256,
    };
    (own, list.signed_by(&issuer).expect("a CRL").der().to_vec(), holders)
});

/// A trusted CA or a further CRL, in DER. Nobody checks a trusted CA's own signature, so any change to its
/// extensions is acted on. Neither lets in a holder whom the true CRL revokes.
pub const CA_TERMS: Target = Target {
    name: "ca_terms",
    run: |input| {
        let (ca, list, [kept, revoked]) = &*BOUND;
        let block = |label, der: &[u8]| pem::encode(&pem::Pem::new(label, der));
        let files = [block("CERTIFICATE", input), block("CERTIFICATE", ca) + &block("X509 CRL", input)];
        let read = files.iter().flat_map(|file| Trust::from_pem(&(file.clone() + &block("X509 CRL", list))));
        let lets_in = |trust: Trust| {
            let _ = trust.check_can_certify(Role::Node);
            assert!(!trust.accepts(revoked));
            trust.and(&trust).expect("it was read once").accepts(kept)
        };
        read.map(lets_in).fold(false, |any, this| any | this)
    },
    examples: || vec![BOUND.0.clone(), BOUND.1.clone()],
    test_inputs: 5000,
};

/// In DER. Its certificate has the role and name that an operator was shown, and is never a CA's.
pub const SIGNING_REQUEST: Target = Target {
    name: "signing_request",
    run: |input| {
        let _ = pem_text(input);
        let text = pem::encode(&pem::Pem::new("CERTIFICATE REQUEST", input));
        let Ok(request) = SigningRequest::from_pem(&text) else { return false };
        let Ok(cert) = CA.sign(&request, &[]) else { return false };
        let holder = Identity::from_pem(&cert).expect("just issued");
        assert_eq!((holder.role, &*holder.name), (request.role, &*request.name));
        assert!(!holder.certificate().is_ca());
        true
    },
    examples: || {
        let key = KeyKind::P256.generate().expect("a key");
        let request = |role| SigningRequest::write(&key, role, "ålice", &["localhost"]).expect("a request");
        [Role::Application, Role::Node].map(|role| der(&request(role))).into()
    },
    test_inputs: 5000,
};
