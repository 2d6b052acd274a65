//! The operating system's random bytes, fetched in bulk so that a key ID does not cost a system call.

use rand::rand_core::impls::{next_u32_via_fill, next_u64_via_fill};
use rand::rngs::OsRng;
use rand::{CryptoRng, RngCore, TryRngCore};
use zeroize::{Zeroize, Zeroizing};

const BUFFER_BYTES: usize = 2048;

/// Holds the bytes not yet handed out.
#[derive(Default)]
pub struct SystemEntropy(Zeroizing<Vec<u8>>);

impl RngCore for SystemEntropy {
    fn next_u32(&mut self) -> u32 {
        next_u32_via_fill(self)
    }

    fn next_u64(&mut self) -> u64 {
        next_u64_via_fill(self)
    }

    fn fill_bytes(&mut self, target: &mut [u8]) {
        if target.len() > BUFFER_BYTES / 8 {
            return OsRng.unwrap_err().fill_bytes(target);
        }
        if self.0.len() < target.len() {
            self.0.resize(BUFFER_BYTES, 0);
            OsRng.unwrap_err().fill_bytes(&mut self.0);
        }
        let left = self.0.len() - target.len();
        target.copy_from_slice(&self.0[left..]);
        self.0[left..].zeroize();
        self.0.truncate(left);
    }
}

impl CryptoRng for SystemEntropy {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_bytes_are_handed_out_twice() {
        let mut entropy = SystemEntropy::default();
        let mut seen = std::collections::HashSet::new();
        for length in (16..400).cycle().take(1000) {
            let mut bytes = vec![0; length];
            entropy.fill_bytes(&mut bytes);
            assert!(bytes.windows(16).all(|window| seen.insert(window.to_vec())));
        }
    }
}
