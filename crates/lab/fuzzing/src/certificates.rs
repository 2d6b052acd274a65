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
            assert_eq!(again.authorities(), trust.authorities());
        }
        !read.is_empty()
    },
    examples: || {
        let chain = Trust::from_pem(&(issued(Role::Device).cert + &CA.pem().cert)).expect("just issued");
        let with_mark = chain.only(|certificate| !certificate.is_ca()).expect("just issued");
        vec![CA.pem().cert.clone().into(), with_mark.to_pem().into()]
    },
    test_inputs: 2000,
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
