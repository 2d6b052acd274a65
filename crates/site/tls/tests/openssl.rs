//! Files as OpenSSL makes them.

use std::collections::BTreeSet;
use std::process::Command;

use keybraid_tls::*;
use x509_parser::num_bigint::BigUint;

struct Folder(tempfile::TempDir);

impl Folder {
    /// With `ca.pem`, and `ca.key` from `openssl` and these arguments.
    fn with_ca(make_key: &str) -> Self {
        let folder = Self(tempfile::tempdir().unwrap());
        folder.sh(&format!(
            "openssl {make_key} > ca.key; openssl req -x509 -key ca.key -subj /CN=CA -out ca.pem"
        ));
        folder
    }

    #[track_caller]
    fn sh(&self, script: &str) -> String {
        let output = Command::new("bash").args(["-ec", script]).current_dir(&self.0).output().unwrap();
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    fn authority(&self, cert: &str, key: &str) -> Result<Authority, Error> {
        Authority::load(&self.0.path().join(cert), &self.0.path().join(key))
    }

    fn text(&self, file: &str) -> String {
        read_pem(&self.0.path().join(file)).unwrap().to_string()
    }
}

const KEYS: [&str; 6] = [
    "ecparam -genkey -name prime256v1",
    "ecparam -genkey -name secp384r1",
    "ecparam -genkey -name secp521r1",
    "genrsa -traditional 2048",
    "genpkey -algorithm RSA",
    "genpkey -algorithm ED25519",
];

fn parts(der: &[u8]) -> Vec<Vec<u8>> {
    yasna::parse_der(der, |reader| reader.collect_sequence_of(|part| part.read_der())).unwrap()
}

fn sequence(parts: &[Vec<u8>]) -> Vec<u8> {
    yasna::construct_der(|w| w.write_sequence(|w| parts.iter().for_each(|part| w.next().write_der(part))))
}

#[test]
fn every_usual_kind_of_key_issues_requests_and_signs() {
    for make_key in KEYS {
        let folder = Folder::with_ca(make_key);
        folder.sh(&format!("cat ca.pem ca.key > both.pem; openssl {make_key} > own.key"));
        let ca = folder.authority("both.pem", "both.pem").expect(make_key);
        assert_eq!(ca.pem().cert, folder.text("ca.pem"));
        assert!(!ca.pem().key.contains("CERTIFICATE"));

        folder.sh(
            "openssl req -new -key own.key -subj /CN=dave -addext basicConstraints=CA:TRUE -out theirs.csr",
        );
        let ours = SigningRequest::write(&folder.text("own.key"), Role::Auditor, "eve", &[]).unwrap();
        for (request, role) in [(folder.text("theirs.csr"), Role::Application), (ours, Role::Auditor)] {
            let cert = ca.sign(&SigningRequest::from_pem(&request).expect(make_key), &[]).unwrap();
            folder.sh(&format!("openssl verify -CAfile ca.pem <<< '{cert}'"));
            // The CA first, and the key in the same file.
            let all = folder.text("ca.pem") + &folder.text("own.key") + &cert;
            let own = Pem { cert: all.clone(), key: all.into() }.credentials().unwrap();
            assert!(own.identity.role == role && !own.identity.certificate().is_ca(), "{make_key}");

            let signature = own.sign("test", b"text").unwrap();
            assert!(ca.trust().unwrap().accepts(&signature.verify("test", b"text").unwrap()));
            assert!(signature.verify("test", b"next").is_err() && signature.verify("best", b"text").is_err());
        }
    }
}

/// 0.1.0 stored the SHA-256 of the certificate that it was shown.
#[test]
fn a_revocation_by_fingerprint_covers_the_twin_on_every_curve() {
    for make_key in &KEYS[..3] {
        let folder = Folder::with_ca(make_key);
        let ca = folder.authority("ca.pem", "ca.key").unwrap();
        let curve = make_key.rsplit(' ').next().unwrap();
        let text = folder.sh(&format!("openssl ecparam -name {curve} -param_enc explicit -text -noout"));
        let order = text.split("Order:").nth(1).unwrap().split("Cofactor").next().unwrap();
        let order: Vec<u8> = order.bytes().filter(u8::is_ascii_hexdigit).collect();
        let order = BigUint::parse_bytes(&order, 16).unwrap();
        for _ in 0..20 {
            let cert = ca.issue(Role::Operator, "operator", &[]).unwrap().cert;
            let original = Identity::from_pem(&cert).unwrap();
            let twin = Identity::from_der(&twin(pem::parse(&cert).unwrap().contents(), &order)).unwrap();
            assert!(ca.trust().unwrap().accepts(&twin) && twin.fingerprint != original.fingerprint);
            for (revoked, shown) in [(&original, &twin), (&twin, &original)] {
                let list = BTreeSet::from([revoked.fingerprint.clone()]);
                assert!(
                    shown.is_revoked(&list) && !ca.trust().unwrap().without(&list).unwrap().accepts(shown)
                );
            }
        }
    }
}

fn twin(certificate: &[u8], order: &BigUint) -> Vec<u8> {
    let mut certificate = parts(certificate);
    let mut numbers = parts(&yasna::parse_der(&certificate[2], |r| r.read_bitvec_bytes()).unwrap().0);
    let s = order - BigUint::from_bytes_be(&numbers[1][2..]);
    numbers[1] = yasna::construct_der(|w| w.write_bigint_bytes(&s.to_bytes_be(), true));
    let signature = sequence(&numbers);
    certificate[2] = yasna::construct_der(|w| w.write_bitvec_bytes(&signature, 8 * signature.len()));
    sequence(&certificate)
}

#[test]
fn another_format_is_named_with_a_command_that_mends_it() {
    let folder = Folder::with_ca(KEYS[0]);
    let (cert, key, both) = (["FILE", "ca.key"], ["ca.pem", "FILE"], ["FILE", "FILE"]);
    for (make, files, cause) in [
        ("openssl x509 -in ca.pem -outform DER", cert, "a certificate in DER"),
        ("openssl x509 -in ca.pem -trustout", cert, "trust settings"),
        ("openssl crl2pkcs7 -nocrl -certfile ca.pem", cert, "PKCS#7"),
        ("openssl crl2pkcs7 -nocrl -certfile ca.pem -outform DER", cert, "PKCS#7 in DER"),
        ("iconv -t UTF-16 ca.pem", cert, "UTF-16"),
        ("openssl pkey -in ca.key -outform DER", key, "private key"),
        ("openssl pkcs8 -topk8 -in ca.key -outform DER -passout pass:word", key, "private key"),
        ("openssl pkcs8 -topk8 -in ca.key -passout pass:word", key, "encrypted"),
        ("openssl ec -in ca.key -aes128 -passout pass:word", key, "encrypted"),
        ("openssl pkcs12 -export -in ca.pem -inkey ca.key -passout pass:word", both, "PKCS#12"),
    ] {
        folder.sh(&format!("rm -f NEW*; {make} > FILE"));
        let message = folder.authority(files[0], files[1]).err().expect(make).to_string();
        assert!(message.contains(cause) && message.contains("/FILE"), "{make}: {message}");
        let command = message.split('`').nth(1).expect(&message);
        let password = if make.contains("pass:") { "-passin pass:word" } else { "" };
        folder.sh(&format!("{command} {password}; mv NEW* FILE"));
        assert!(folder.authority(files[0], files[1]).is_ok(), "{command}");
    }
}

#[test]
fn a_version_1_certificate_and_an_unusual_curve_are_named() {
    let folder = Folder::with_ca(KEYS[0]);
    folder.sh(&format!(
        "openssl {} > own.key; openssl req -new -key own.key -subj /CN=a -out REQUEST",
        KEYS[0]
    ));
    // Not every OpenSSL still writes version 1, so take the version and the extensions out by hand.
    let ca = folder.authority("ca.pem", "ca.key").unwrap();
    let modern = ca.sign(&SigningRequest::from_pem(&folder.text("REQUEST")).unwrap(), &[]).unwrap();
    let mut old = parts(pem::parse(modern).unwrap().contents());
    old[0] = sequence(&parts(&old[0])[1..7]);
    let load = |cert| Pem { cert, key: folder.text("own.key").into() }.credentials();
    let message = load(pem::encode(&pem::Pem::new("CERTIFICATE", sequence(&old)))).unwrap_err().to_string();
    assert!(message.contains("version 1"), "{message}");
    let mended =
        folder.sh(&format!("cp ca.pem CA.pem; cp ca.key CA.key; {}", message.split('`').nth(1).unwrap()));
    assert!(ca.trust().unwrap().accepts(&load(mended).unwrap().identity));

    let message =
        Folder::with_ca("ecparam -genkey -name secp256k1").authority("ca.pem", "ca.key").err().unwrap();
    assert!(message.to_string().contains("openssl genpkey"), "{message}");
}
