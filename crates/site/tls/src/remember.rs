//! Spares a server from checking a CA's signature again each time the same caller connects.
//!
//! Only the arithmetic is remembered, and its answer cannot change. The dates, the trusted CAs and
//! the caller's proof that it holds its key are still checked in every handshake.

use std::collections::HashSet;
use std::sync::Mutex;

use aws_lc_rs::digest::{Context, SHA256};
use rustls::pki_types::{AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm};

/// Past this many signatures, all are forgotten.
const MAX_REMEMBERED: usize = 16_384;

type Algorithms = &'static [&'static dyn SignatureVerificationAlgorithm];

/// The result lasts as long as the process, so call this once.
pub(crate) fn remembering(algorithms: Algorithms) -> Algorithms {
    let wrap = |&algorithm| &*Box::leak(Box::new(Remembering::new(algorithm))) as _;
    Vec::leak(algorithms.iter().map(wrap).collect())
}

#[derive(Debug)]
struct Remembering<'a> {
    algorithm: &'a dyn SignatureVerificationAlgorithm,
    /// Digests of a public key, a message and a valid signature.
    valid: Mutex<HashSet<[u8; 32]>>,
}

impl<'a> Remembering<'a> {
    fn new(algorithm: &'a dyn SignatureVerificationAlgorithm) -> Self {
        Self { algorithm, valid: Mutex::default() }
    }
}

impl SignatureVerificationAlgorithm for Remembering<'_> {
    fn verify_signature(&self, key: &[u8], message: &[u8], signature: &[u8]) -> Result<(), InvalidSignature> {
        let digest = digest_of([key, message, signature]);
        if self.valid.lock().expect("never poisoned").contains(&digest) {
            return Ok(());
        }
        self.algorithm.verify_signature(key, message, signature)?;
        let mut valid = self.valid.lock().expect("never poisoned");
        if valid.len() >= MAX_REMEMBERED {
            valid.clear();
        }
        valid.insert(digest);
        Ok(())
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.algorithm.public_key_alg_id()
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.algorithm.signature_alg_id()
    }
}

fn digest_of(parts: [&[u8]; 3]) -> [u8; 32] {
    let mut context = Context::new(&SHA256);
    for part in parts {
        context.update(&(part.len() as u64).to_le_bytes());
        context.update(part);
    }
    context.finish().as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use rustls::pki_types::alg_id;

    use super::*;

    /// Counts its checks. Only `key` has signed anything, and its signature is the message itself.
    #[derive(Debug, Default)]
    struct Counting(AtomicUsize);

    impl SignatureVerificationAlgorithm for Counting {
        fn verify_signature(
            &self,
            key: &[u8],
            message: &[u8],
            signed: &[u8],
        ) -> Result<(), InvalidSignature> {
            self.0.fetch_add(1, Relaxed);
            (key == b"key" && message == signed).then_some(()).ok_or(InvalidSignature)
        }

        fn public_key_alg_id(&self) -> AlgorithmIdentifier {
            alg_id::ECDSA_P256
        }

        fn signature_alg_id(&self) -> AlgorithmIdentifier {
            alg_id::ECDSA_SHA256
        }
    }

    #[test]
    fn a_valid_signature_is_checked_once_and_vouches_for_nothing_else() {
        let counting = Counting::default();
        let remembering = Remembering::new(&counting);
        let is_valid = |[key, message, signature]: [&str; 3]| {
            remembering.verify_signature(key.as_bytes(), message.as_bytes(), signature.as_bytes()).is_ok()
        };
        assert!(is_valid(["key", "ab", "ab"]) && is_valid(["key", "ab", "ab"]));
        assert_eq!(counting.0.load(Relaxed), 1);
        for forged in [["yek", "ab", "ab"], ["key", "cd", "ab"], ["key", "ab", "cd"], ["key", "a", "bab"]] {
            assert!(!is_valid(forged) && !is_valid(forged), "{forged:?}");
        }
    }

    #[test]
    fn its_memory_is_bounded() {
        let counting = Counting::default();
        let remembering = Remembering::new(&counting);
        for message in (0..2 * MAX_REMEMBERED).map(usize::to_le_bytes) {
            assert!(remembering.verify_signature(b"key", &message, &message).is_ok());
        }
        assert!(remembering.valid.lock().unwrap().len() <= MAX_REMEMBERED);
    }
}
