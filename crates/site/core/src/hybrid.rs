//! Hides key from the nodes that carry or keep it.
//!
//! A **mixer** is 32 random bytes that go straight from one node to another, under TLS with X25519MLKEM768, and never by
//! a relay. Key is **mixed** with a stream from a mixer before any relay or keeper has it. So they must break ML-KEM and
//! X25519 to read it. A mixer is computed from no key, so whoever has every mixer still needs the pad.
//!
//! HKDF-SHA-256 expands a mixer into a key for each use. Streams are AES-256-CTR, and check values HMAC-SHA-256.

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use aws_lc_rs::{hkdf, hmac};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::planted::{self, Bug};
use crate::{KeyId, NodeId};

const LABEL: &[u8] = b"keybraid hybrid";

/// On the heap, so that moves leave no copies.
#[derive(Clone, Serialize, Deserialize)]
pub struct Mixer(pub Box<[u8; 32]>);

/// What a mixer is expanded for. Each number is part of the protocol.
#[derive(Clone, Copy)]
enum Use {
    Name = 0,
    ShipmentStream = 1,
    CheckValue = 2,
    KeyStreams = 3,
    HeirsMask = 8,
    NextMask = 9,
    Voucher = 10,
    SecondMask = 11,
}

/// The length of a name, in the form that HKDF takes.
struct NameLength(usize);

impl hkdf::KeyType for NameLength {
    fn len(&self) -> usize {
        self.0
    }
}

impl Mixer {
    /// From a secret of any length or form, for the use that `label` names.
    pub fn extract(label: &str, secret: &[u8]) -> Self {
        Self(crate::mac::mac(label.as_bytes(), &[secret]).into())
    }

    pub(crate) fn next_mask(&self) -> Self {
        self.derive(Use::NextMask, &[])
    }

    pub(crate) fn with_second_mask(&self, second: &Self) -> Self {
        self.derive(Use::SecondMask, &*second.0)
    }

    /// From a node's own mask, the one for the slaves whose recovery node this is.
    pub fn for_heir(&self, heir: NodeId) -> Self {
        self.derive(Use::HeirsMask, &heir.0.to_le_bytes())
    }

    /// From a node's own mask. No other node can make it for this text.
    pub(crate) fn voucher(&self, text: &[u8]) -> [u8; 16] {
        // This is HKDF's first block, which each key with a token needs. The library's takes twice as long.
        let block = crate::mac::mac(&*self.0, &[LABEL, &[Use::Voucher as u8], text, &[1]]);
        *block.first_chunk().expect("it has 32 bytes")
    }

    fn derive(&self, purpose: Use, context: &[u8]) -> Self {
        let mut mask = Self(Box::default());
        self.expand(purpose, context, NameLength(32), |it| it.fill(&mut *mask.0)).expect("it is as long");
        mask
    }

    pub fn key_streams(&self) -> KeyStreams {
        KeyStreams(self.stream(Use::KeyStreams, &[]))
    }

    pub(crate) fn mix_shipment(&self, name: &[u8], text: &mut [u8]) {
        self.stream(Use::ShipmentStream, name).mix([0; _], text);
    }

    pub(crate) fn check_value(&self, name: &[u8], parts: &[&[u8]]) -> hmac::Tag {
        let key = self.expand(Use::CheckValue, name, hmac::HMAC_SHA256, |it| it.into());
        let mut mac = hmac::Context::with_key(&key);
        parts.iter().for_each(|part| mac.update(part));
        mac.sign()
    }

    fn stream(&self, purpose: Use, context: &[u8]) -> Stream {
        let key = self.expand(purpose, context, &AES_256, |output| UnboundCipherKey::from(output));
        Stream(EncryptingKey::ctr(key).expect("AES has a counter mode"))
    }

    /// It gives nothing of the mixer away, and no other mixer or `context` has it.
    pub(crate) fn name<const BYTES: usize>(&self, context: &[u8]) -> [u8; BYTES] {
        let mut name = [0; _];
        self.expand(Use::Name, context, NameLength(BYTES), |it| it.fill(&mut name)).expect("it is as long");
        name
    }

    fn expand<Kind: hkdf::KeyType, T>(
        &self,
        purpose: Use,
        context: &[u8],
        kind: Kind,
        take: impl FnOnce(hkdf::Okm<Kind>) -> T,
    ) -> T {
        let mixer = hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, &*self.0);
        let info: [&[u8]; 3] = [LABEL, &[purpose as u8], context];
        take(mixer.expand(&info, kind).expect("HKDF can give this much"))
    }
}

impl Drop for Mixer {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl std::fmt::Debug for Mixer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Mixer")
    }
}

struct Stream(EncryptingKey);

impl Stream {
    fn mix(&self, first_counter: [u8; 16], bytes: &mut [u8]) {
        if !planted::has(Bug::SkipMixing) {
            let start = EncryptionContext::Iv128(first_counter.into());
            self.0.less_safe_encrypt(bytes, start).expect("counter mode takes any length");
        }
    }
}

/// One mixer's stream for each key.
pub struct KeyStreams(Stream);

impl KeyStreams {
    /// XORs the stream in. An untagged ID ends in 43 zeros, so no key's counters reach another's.
    pub fn mix(&self, id: KeyId, key: &mut [u8]) {
        self.0.mix(id.untagged().0.into_bytes(), key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voucher_is_derived_as_all_else_is() {
        let mask = Mixer(Box::new([7; _]));
        assert_eq!(mask.voucher(b"a deed"), mask.derive(Use::Voucher, b"a deed").0[..16]);
    }
}
