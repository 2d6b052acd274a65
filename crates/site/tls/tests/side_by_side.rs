//! Generated chains, judged by Keybraid and by `openssl verify`. `CHAINS=20000` tries more of them.

use std::collections::BTreeMap;
use std::process::Command;

use keybraid_tls::{Identity, Trust};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rcgen::{CertificateParams, CustomExtension, DistinguishedName, DnType, Issuer, KeyPair};
use time::{Duration, OffsetDateTime};

const EMAIL: u8 = 0x81;
const DNS: u8 = 0x82;
const URI: u8 = 0x86;
const IP: u8 = 0x87;
const DIRECTORY: u8 = 0xa4;

fn der(tag: u8, parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&[tag, u8::try_from(body.len()).ok().filter(|length| *length < 128).unwrap()][..], &body].concat()
}

fn organisation(name: &str) -> Vec<u8> {
    let attribute = der(0x30, &[&[6, 3, 0x55, 4, 10], &der(0x13, &[name.as_bytes()])]);
    der(0x30, &[&der(0x31, &[&attribute])])
}

struct Maker {
    random: ChaCha8Rng,
    is_server: bool,
}

impl Maker {
    fn one_in(&mut self, n: u32) -> bool {
        self.random.random_ratio(1, n)
    }

    fn pick<T: Clone>(&mut self, all: &[T]) -> T {
        all.choose(&mut self.random).unwrap().clone()
    }

    /// The certificate at `depth` from the root, and whether it has constraints that are not on hosts.
    fn certificate(&mut self, depth: u8, is_ca: bool) -> (CertificateParams, bool) {
        let (mut params, mut has_other_constraints) = (CertificateParams::default(), false);
        let (from, to) = if self.one_in(25) { self.pick(&[(-9, -1), (1, 9)]) } else { (-9, 9) };
        [params.not_before, params.not_after] =
            [from, to].map(|days| OffsetDateTime::now_utc() + Duration::days(days));
        params.serial_number = Some(vec![depth + 1].into());
        params.distinguished_name = DistinguishedName::new();
        let name = &mut params.distinguished_name;
        name.push(
            DnType::OrganizationName,
            if self.one_in(8) { "Other" } else { self.pick(&["Bank", "BANK "]) },
        );
        if is_ca {
            // Now and then a CA has the name of the one above it, as when it changes its key.
            name.push(DnType::CommonName, format!("CA {}", depth - u8::from(depth > 0 && self.one_in(10))));
        } else {
            name.push(
                DnType::OrganizationalUnitName,
                if self.is_server { "keybraid-device" } else { "Desk" },
            );
            name.push(
                DnType::CommonName,
                self.pick(&["alice", "a b.example", "a.bank.example", "a.other.example"]),
            );
        }
        if self.one_in(6) {
            let address = self.pick(&["a@bank.example", "a@other.example"]).try_into().unwrap();
            name.push(DnType::from_oid(&[1, 2, 840, 113549, 1, 9, 1]), rcgen::DnValue::Ia5String(address));
        }

        let mut add = |oid: &[u64], is_critical, value| {
            let mut extension = CustomExtension::from_oid_content(oid, value);
            extension.set_criticality(is_critical);
            params.custom_extensions.push(extension);
        };
        let length = self.pick::<&[u8]>(&[&[], &[], &[], &[2, 1, 0], &[2, 1, 1], &[2, 1, 2]]);
        match is_ca && !self.one_in(25) {
            true => add(&[2, 5, 29, 19], true, der(0x30, &[&[1, 1, 0xff], length])),
            false if self.one_in(2) => add(&[2, 5, 29, 19], true, der(0x30, &[])),
            false => {}
        }
        if self.one_in(2) {
            let uses = if self.one_in(6) { self.pick(&[0x80u8, 0x40, 0x20, 0x08, 0x04, 0x02]) } else { 0x86 };
            add(&[2, 5, 29, 15], true, der(3, &[&[uses.trailing_zeros() as u8, uses]]));
        }
        if self.one_in(5) {
            let [server, client] = [1, 2].map(|n| vec![6, 8, 0x2b, 6, 1, 5, 5, 7, 3, n]);
            let (both, any) = ([&server[..], &client].concat(), vec![6, 4, 0x55, 0x1d, 0x25, 0]);
            add(&[2, 5, 29, 37], false, der(0x30, &[&self.pick(&[server, client, both.clone(), both, any])]));
        }
        if self.one_in(12) {
            add(
                &[2, 16, 840, 1, 113730, 1, 1],
                false,
                der(3, &[self.pick::<&[u8]>(&[&[7, 0x80], &[6, 0x40], &[2, 4]])]),
            );
        }
        if self.one_in(15) {
            add(&[1, 3, 6, 1, 4, 1, 32473, 1], self.one_in(2), vec![5, 0]);
        }
        add(&[2, 5, 29, 14], false, der(4, &[&[depth + 1]]));
        if depth > 0 {
            // OpenSSL takes a CA with its issuer's name and no identifier for a root.
            let serial =
                if self.one_in(5) { der(0x82, &[&[depth + u8::from(self.one_in(8))]]) } else { Vec::new() };
            let named = if self.one_in(40) { 99 } else { depth };
            add(&[2, 5, 29, 35], false, der(0x30, &[&der(0x80, &[&[named]]), &serial]));
        }
        if self.one_in(if is_ca { 8 } else { 2 }) {
            let names = [0, 1].map(|_| {
                let (tag, name) = self.pick::<(u8, &[u8])>(&[
                    (DNS, b"A.Bank.example"),
                    (DNS, b"bank.example"),
                    (DNS, b"notbank.example"),
                    (URI, b"spiffe://bank.example/alice"),
                    (URI, b"https://a.bank.example:8443/"),
                    (URI, b"urn:sae:alice"),
                    (EMAIL, b"a@bank.example"),
                    (EMAIL, b"b@a.bank.example"),
                    (IP, &[10, 1, 2, 3]),
                    (IP, &[192, 0, 2, 1]),
                ]);
                der(tag, &[name])
            });
            add(&[2, 5, 29, 17], false, der(0x30, &[&names[..self.pick(&[1, 2])].concat()]));
        }
        if is_ca && self.one_in(3) {
            let [bank, other] = ["bank", "Other"].map(organisation);
            let subtrees = [0, 1].map(|_| {
                let (tag, base) = self.pick::<(u8, &[u8])>(&[
                    (DNS, b"bank.example"),
                    (DNS, b".bank.example"),
                    (DNS, b"other.example"),
                    (IP, &[10, 0, 0, 0, 255, 0, 0, 0]),
                    (URI, b"bank.example"),
                    (URI, b".bank.example"),
                    (EMAIL, b"bank.example"),
                    (EMAIL, b".bank.example"),
                    (EMAIL, b"a@bank.example"),
                    (DIRECTORY, &bank),
                    (DIRECTORY, &other),
                ]);
                has_other_constraints |= ![DNS, IP].contains(&tag);
                der(0x30, &[&der(tag, &[base])])
            });
            let [a, b] = subtrees.each_ref().map(Vec::as_slice);
            let lists = self.pick(&[
                der(0xa0, &[a, b]),
                der(0xa1, &[a, b]),
                [der(0xa0, &[a]), der(0xa1, &[b])].concat(),
            ]);
            add(&[2, 5, 29, 30], true, der(0x30, &[&lists]));
        }
        (params, has_other_constraints)
    }
}

/// Our verdict, OpenSSL's, and whether the manual says that we may refuse it even so.
fn judge(seed: u64) -> (Result<(), String>, Result<(), String>, bool) {
    let mut maker = Maker { random: ChaCha8Rng::seed_from_u64(seed), is_server: seed % 2 == 1 };
    let cas = maker.random.random_range(1..=3);
    let (mut chain, mut issuer, mut unusual) = (Vec::new(), None::<Issuer<KeyPair>>, Vec::new());
    for depth in 0..=cas {
        let ((params, has_other_constraints), key) =
            (maker.certificate(depth, depth < cas), KeyPair::generate().unwrap());
        let signed =
            issuer.map_or_else(|| params.self_signed(&key), |issuer| params.signed_by(&key, &issuer));
        chain.push(signed.unwrap().pem());
        // webpki holds a CA that has its issuer's name to constraints from which RFC 5280 frees it.
        unusual.push((
            has_other_constraints,
            format!("{:?}", params.distinguished_name.get(&DnType::CommonName)),
        ));
        issuer = Some(Issuer::new(params, key));
    }
    let trusted = maker.random.random_range(0..usize::from(cas));
    let mark = "# Keybraid does not trust the next certificate. It only completes the chain.\n";
    let file =
        chain[trusted].clone() + &chain[..trusted].iter().map(|ca| format!("{mark}{ca}")).collect::<String>();
    let shown: String = chain[trusted + 1..].iter().rev().map(String::as_str).collect();
    let ours = Trust::from_pem(&file).and_then(|trust| trust.check(&Identity::from_pem(&shown)?));

    let folder = tempfile::tempdir().unwrap();
    for (name, text) in [("ca.pem", &file), ("shown.pem", &shown)] {
        std::fs::write(folder.path().join(name), text).unwrap();
    }
    let purpose = if maker.is_server { "sslserver" } else { "sslclient" };
    let words = format!("verify -purpose {purpose} -trusted ca.pem -untrusted shown.pem shown.pem");
    let output = Command::new("openssl").args(words.split(' ')).current_dir(&folder).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let theirs = match said.split_once("lookup: ") {
        _ if output.status.success() => Ok(()),
        Some((_, cause)) => Err(cause.lines().next().unwrap().to_owned()),
        None => panic!("seed {seed}: {said}"),
    };
    let shown_cas = trusted + 1..usize::from(cas);
    let may_refuse =
        shown_cas.into_iter().any(|depth| unusual[depth].0 || unusual[depth].1 == unusual[depth - 1].1);
    (ours.map_err(|cause| cause.to_string()), theirs, may_refuse)
}

#[test]
fn we_accept_a_chain_only_if_openssl_does_and_refuse_few_others() {
    let count = std::env::var("CHAINS").map_or(1000, |count| count.parse().unwrap());
    let verdicts: Vec<_> = std::thread::scope(|scope| {
        let share = |first| (first..count).step_by(4).map(|seed| (seed, judge(seed))).collect::<Vec<_>>();
        let threads = [0, 1, 2, 3].map(|first| scope.spawn(move || share(first)));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let (mut tally, mut wrong) = (BTreeMap::<String, u32>::new(), Vec::new());
    for (seed, verdict) in verdicts {
        match verdict {
            (Ok(()), Ok(()), _) => *tally.entry("accepted".into()).or_default() += 1,
            (Err(_), Err(cause), _) => *tally.entry(cause).or_default() += 1,
            (Err(_), Ok(()), true) => *tally.entry("refused by us alone".into()).or_default() += 1,
            (ours, theirs, _) => wrong.push(format!("seed {seed}: we say {ours:?}, OpenSSL {theirs:?}")),
        }
    }
    println!("{tally:#?}");
    assert!(wrong.is_empty(), "{} differ:\n{}", wrong.len(), wrong.join("\n"));
    assert!(u64::from(tally["accepted"]) > count / 5 && tally.len() > 10, "the chains test too little");
}
