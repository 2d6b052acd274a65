//! The bytes of a shipment: how its source packs them into lanes, and its destination opens them.
//!
//! ```text
//! check value | receipt, if shielded | HMAC secret, now and then | key
//! ```
//!
//! All that follows the check value is [mixed](crate::hybrid), and the check value is keyed, from the waybill's mixer.

use subtle::ConstantTimeEq;

use crate::Secret;
use crate::env::Env;
use crate::planted::{self, Bug};
use crate::policy::{CHECK_BYTES, SHIELDED_CHECK_BYTES};
use crate::wire::{BlockId, HMAC_SECRET_BYTES, Manifest, Receipt, Span, StockId, Waybill};

/// A wrong secret costs far more than a wrong key.
const FULL_CHECK_BYTES: u8 = 8;

pub(in crate::stock) struct Payload {
    id: BlockId,
    manifest: Manifest,
    bytes: Secret,
}

/// What a payload adds to its key.
pub(in crate::stock) fn overhead(stock: StockId, has_secret: bool) -> u32 {
    u32::from(check_bytes(stock, has_secret)) + if has_secret { HMAC_SECRET_BYTES } else { 0 }
}

/// How many bytes the check value and the receipt take together.
pub(in crate::stock) fn check_bytes(stock: StockId, has_secret: bool) -> u8 {
    match stock.grade.shielded {
        true => SHIELDED_CHECK_BYTES,
        false if has_secret => FULL_CHECK_BYTES,
        false => CHECK_BYTES,
    }
}

impl Manifest {
    pub(in crate::stock) fn header_bytes(&self) -> u32 {
        u32::from(self.check_bytes) + if self.has_secret { HMAC_SECRET_BYTES } else { 0 }
    }

    /// The part of `check_bytes` that is not the receipt.
    pub fn check_value_bytes(&self) -> usize {
        if self.stock.grade.shielded { FULL_CHECK_BYTES.into() } else { self.check_bytes.into() }
    }
}

impl Payload {
    /// Draws the receipt and the secret, and puts them before `key`.
    pub fn new(env: &mut Env, id: BlockId, manifest: Manifest, key: &Secret) -> Self {
        let header = env.random_secret(manifest.header_bytes() as usize);
        Self { id, manifest, bytes: Secret::concat(&[header.expose(), key.expose()]) }
    }

    /// Mixes it, adds the check value and makes the lanes. A plain payload is cut after `first_bytes`. A shielded one is
    /// the XOR of its lanes.
    pub fn pack(mut self, env: &mut Env, waybill: &Waybill, first_bytes: u32) -> [Secret; 2] {
        let (check_value, text) = self.bytes.expose_mut().split_at_mut(self.manifest.check_value_bytes());
        waybill.mix(self.id, text);
        check_value.copy_from_slice(&waybill.check_value(self.id, text).as_ref()[..check_value.len()]);
        if self.manifest.stock.grade.shielded {
            let mask = env.random_secret(self.bytes.len());
            self.bytes.xor(mask.expose());
            return [self.bytes, mask];
        }
        let (first, second) = self.bytes.expose().split_at(first_bytes as usize);
        [Secret::copy_of(first), Secret::copy_of(second)]
    }

    /// Undoes [`pack`](Self::pack). `None` if the lanes are not what that made.
    pub fn open(id: BlockId, waybill: &Waybill, first: Secret, second: Option<Secret>) -> Option<Self> {
        let (manifest, mut bytes) = (waybill.manifest, first);
        match second {
            None => {}
            Some(second) if !manifest.stock.grade.shielded => {
                bytes = Secret::concat(&[bytes.expose(), second.expose()])
            }
            Some(second) if second.len() == bytes.len() => bytes.xor(second.expose()),
            Some(_) => return None,
        }
        if manifest.check_bytes != check_bytes(manifest.stock, manifest.has_secret)
            || bytes.len() < manifest.header_bytes() as usize
        {
            return None;
        }
        let (check_value, text) = bytes.expose_mut().split_at_mut(manifest.check_value_bytes());
        let matches = waybill.check_value(id, text).as_ref()[..check_value.len()].ct_eq(check_value);
        if !bool::from(matches) && !planted::has(Bug::SkipAuthentication) {
            return None;
        }
        waybill.mix(id, text);
        Some(Self { id, manifest, bytes })
    }

    pub fn receipt(&self) -> Receipt {
        self.bytes.expose()[self.manifest.check_value_bytes()..self.manifest.check_bytes.into()]
            .try_into()
            .ok()
    }

    pub fn secret(&self) -> Option<&[u8]> {
        let range = self.manifest.check_bytes.into()..self.manifest.header_bytes() as usize;
        self.manifest.has_secret.then(|| &self.bytes.expose()[range])
    }

    /// The key, and where in the payload it lies.
    pub fn key(&self) -> (Span, Secret) {
        let offset = self.manifest.header_bytes();
        let key = Secret::copy_of(&self.bytes.expose()[offset as usize..]);
        (Span { block: self.id, offset, len: key.len() as u32 }, key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Grade, NodeId};

    /// One key of 32 bytes, of which a plain shipment's second lane has one.
    fn packed(env: &mut Env, shielded: bool, has_secret: bool) -> (Waybill, [Secret; 2]) {
        let grade = Grade { shielded, ..Grade::default() };
        let stock = StockId { source: NodeId(0), destination: NodeId(1), grade };
        let manifest =
            Manifest { stock, run: 1, lanes: 2, check_bytes: check_bytes(stock, has_secret), has_secret };
        let waybill = Waybill { manifest, paths: Vec::new(), mixer: env.random_mixer() };
        let payload = Payload::new(env, waybill.block(), manifest, &Secret::copy_of(&[7; 32]));
        let lanes = payload.pack(env, &waybill, manifest.header_bytes() + 31);
        (waybill, lanes)
    }

    fn open(waybill: &Waybill, [first, second]: [Secret; 2]) -> Option<Secret> {
        Some(Payload::open(waybill.block(), waybill, first, Some(second))?.key().1)
    }

    #[test]
    fn a_payload_opens_only_as_it_was_packed() {
        let env = &mut Env::for_tests();
        for (shielded, has_secret) in [(false, false), (false, true), (true, false), (true, true)] {
            let (waybill, lanes) = packed(env, shielded, has_secret);
            assert_eq!(open(&waybill, lanes.clone()).unwrap().expose(), [7; 32]);
            for (lane, at) in (0..2).flat_map(|lane| (0..lanes[lane].len()).map(move |at| (lane, at))) {
                let (mut flipped, mut shortened) = (lanes.clone(), lanes.clone());
                flipped[lane].expose_mut()[at] ^= 1;
                shortened[lane] = Secret::copy_of(&lanes[lane].expose()[..at]);
                assert_eq!((open(&waybill, flipped), open(&waybill, shortened)), (None, None));
            }
        }
    }

    /// With one byte of check value about 1,000 would pass, and with two about four.
    #[test]
    fn no_shipment_passes_that_a_relay_has_packed_itself() {
        let env = &mut Env::for_tests();
        let (waybill, _) = packed(env, false, false);
        let passed = (0..1 << 18).filter_map(|_| open(&waybill, packed(env, false, false).1));
        assert_eq!(passed.count(), 0);
        assert!(waybill.manifest.check_bytes >= 4);
    }
}
