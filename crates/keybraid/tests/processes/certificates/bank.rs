//! A customer's certificates, made with OpenSSL as the customer would make them.

use std::path::PathBuf;
use std::process::Command;

use keybraid_tls::Credentials;
use x509_parser::num_bigint::BigUint;

use crate::harness::{Scratch, run_in};

pub const P256: &str = "-newkey ec -pkeyopt ec_paramgen_curve:P-256";
pub const CA: &str = "-addext basicConstraints=critical,CA:TRUE -addext keyUsage=keyCertSign";
pub const HOLDER: &str = "-addext basicConstraints=CA:FALSE";

/// A folder of NAME.pem and NAME.key.
pub struct Bank(Scratch);

impl Bank {
    /// With `root`, and beneath it `issuing` and `sibling`. `chain.pem` has `issuing` and `root`.
    pub fn new() -> Self {
        let bank = Self(Scratch::new());
        bank.sh(&format!(
            "openssl req -x509 {P256} -noenc -subj /CN=Root {CA} -days 3650 -keyout root.key -out root.pem"
        ));
        bank.issue("issuing", "root", "/CN=Issuing", &format!("{P256} {CA}"), 2000);
        bank.issue("sibling", "root", "/CN=Sibling", &format!("{P256} {CA}"), 2000);
        bank.sh("cat issuing.pem root.pem > chain.pem");
        bank
    }

    #[track_caller]
    pub fn sh(&self, script: &str) -> String {
        let output = Command::new("bash").args(["-ec", script]).current_dir(self.0.path()).output().unwrap();
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn issue(&self, name: &str, ca: &str, subject: &str, options: &str, days: i32) {
        self.sh(&format!(
            "openssl req -new -noenc -subj '{subject}' {options} -keyout {name}.key -out {name}.csr"
        ));
        self.sign(&format!("{name}.csr"), name, ca, days);
    }

    pub fn sign(&self, request: &str, name: &str, ca: &str, days: i32) {
        let signer = format!("-CA {ca}.pem -CAkey {ca}.key -copy_extensions copy");
        self.sh(&format!("openssl x509 -req -in {request} {signer} -days {days} -out {name}.pem"));
    }

    /// A caller, who shows `ca` after its own certificate.
    pub fn caller(&self, name: &str, ca: &str, subject: &str, options: &str) -> Credentials {
        self.issue(name, ca, subject, &format!("{P256} {HOLDER} {options}"), 100);
        self.sh(&format!("cat {ca}.pem >> {name}.pem"));
        self.credentials(name)
    }

    pub fn credentials(&self, name: &str) -> Credentials {
        Credentials::load(&self.path(&format!("{name}.pem")), &self.path(&format!("{name}.key"))).unwrap()
    }

    pub fn path(&self, file: &str) -> PathBuf {
        self.0.path().join(file)
    }

    /// Runs `keybraid` on `dir`, with `@` standing for this folder.
    pub fn run(&self, dir: &std::path::Path, words: &str) -> crate::harness::Outcome {
        run_in(dir, &words.replace('@', &format!("{}/", self.0.path().display())))
    }
}

/// The same certificate from a P-256 CA, with (r, n - s) for its signature (r, s).
pub fn twin(pem: &str) -> String {
    let order = BigUint::parse_bytes(b"FFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551", 16);
    let mut blocks = pem::parse_many(pem).unwrap();
    let parts =
        |der: &[u8]| yasna::parse_der(der, |r| r.collect_sequence_of(|part| part.read_der())).unwrap();
    let sequence = |parts: &[Vec<u8>]| {
        yasna::construct_der(|w| w.write_sequence(|w| parts.iter().for_each(|part| w.next().write_der(part))))
    };
    let mut certificate = parts(blocks[0].contents());
    // Past the tag, the length and, in the bit string, its count of unused bits.
    let mut numbers = parts(&certificate[2][3..]);
    let s = order.unwrap() - BigUint::from_bytes_be(&numbers[1][2..]);
    numbers[1] = yasna::construct_der(|w| w.write_bigint_bytes(&s.to_bytes_be(), true));
    let signature = sequence(&numbers);
    certificate[2] = yasna::construct_der(|w| w.write_bitvec_bytes(&signature, 8 * signature.len()));
    blocks[0] = pem::Pem::new("CERTIFICATE", sequence(&certificate));
    pem::encode_many(&blocks)
}
