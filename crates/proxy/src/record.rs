//! The records of one direction of a stream, free of I/O. `FORMAT.md` defines them.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, Tag, UnboundKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use keybraid_exchange::protocol::{Key, Mark};
use zeroize::Zeroizing;

pub const HEADER_BYTES: usize = 12;
pub const TAG_BYTES: usize = 16;
/// Four full records of TLS.
pub const MAX_RECORD_BYTES: usize = 1 << 16;
pub const MAX_BODY_BYTES: usize = MAX_RECORD_BYTES - HEADER_BYTES - TAG_BYTES;
/// So that no AES key seals over 64 GiB, however long a pair's key lasts.
const RECORDS_PER_KEY: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The caller's first. It names a service.
    Open = 1,
    /// The called end's first is one of these two.
    Accept = 2,
    Refuse = 3,
    /// An empty one shows that its sender has done with earlier keys.
    Data = 4,
    /// The application has closed this direction in order.
    End = 5,
    /// One byte that the application sent as TCP's urgent data.
    Urgent = 6,
}

/// Which end seals a direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Caller = 0,
    Called = 1,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRecord {
    #[error("a record's header is malformed")]
    Malformed,
    #[error("a record was altered, replayed or reflected")]
    Forged,
    #[error("a record is under a key that this end lacks, or that its sender had left")]
    UnknownKey,
    #[error("a record of the kind {0:?} is out of place")]
    OutOfPlace(Kind),
}

/// A key that a pair has agreed on.
pub struct PairKey {
    key: Key,
    pub mark: Mark,
}

impl From<Key> for PairKey {
    fn from(key: Key) -> Self {
        Self { mark: key.mark(), key }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    pub body_bytes: usize,
    pub mark: Mark,
}

impl Header {
    /// That of the record with which `bytes` begin, once all of the record is there.
    pub fn of_whole_record(bytes: &[u8]) -> Result<Option<Self>, BadRecord> {
        let Some(&[kind, high, middle, low, ref mark @ ..]) = bytes.first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let kinds = [Kind::Open, Kind::Accept, Kind::Refuse, Kind::Data, Kind::End, Kind::Urgent];
        let kind = kinds.into_iter().find(|it| *it as u8 == kind).ok_or(BadRecord::Malformed)?;
        let body_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
        let lengths = match kind {
            Kind::Accept | Kind::End => 0..=0,
            Kind::Urgent => 1..=1,
            Kind::Open | Kind::Refuse | Kind::Data => 0..=MAX_BODY_BYTES,
        };
        if !lengths.contains(&body_bytes) {
            return Err(BadRecord::Malformed);
        }
        let header = Self { kind, body_bytes, mark: Mark::from_bytes(*mark) };
        Ok((bytes.len() >= header.record_bytes()).then_some(header))
    }

    pub fn record_bytes(self) -> usize {
        HEADER_BYTES + self.body_bytes + TAG_BYTES
    }

    fn to_bytes(self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        bytes[..4].copy_from_slice(&(self.body_bytes as u32).to_be_bytes());
        bytes[0] = self.kind as u8;
        bytes[4..].copy_from_slice(&self.mark.to_bytes());
        bytes
    }
}

/// A secret of one TLS connection, the same at both its ends.
#[derive(Clone)]
pub struct Binding(pub Zeroizing<[u8; 32]>);

impl Binding {
    pub fn of<T>(tls: &rustls::ConnectionCommon<T>) -> Result<Self, rustls::Error> {
        tls.export_keying_material(Zeroizing::new([0; 32]), b"EXPORTER-keybraid-proxy-1", None).map(Self)
    }
}

/// Seals one side's records, or opens them. It cannot be copied, so no number is sealed under twice.
pub struct Direction {
    binding: Binding,
    side: Side,
    /// Of the next record. It is the nonce, and goes on through every change of key.
    number: u64,
    cipher: Option<((Mark, u64), LessSafeKey)>,
}

impl Direction {
    pub fn new(binding: Binding, side: Side) -> Self {
        Self { binding, side, number: 0, cipher: None }
    }

    /// Seals a body in its place, and returns what goes before and after it.
    pub fn seal(&mut self, key: &PairKey, kind: Kind, body: &mut [u8]) -> ([u8; HEADER_BYTES], Tag) {
        assert!(body.len() <= MAX_BODY_BYTES, "the body is too long for a record");
        let head = Header { kind, body_bytes: body.len(), mark: key.mark }.to_bytes();
        let (cipher, nonce) = self.next(key);
        let tag = cipher.seal_in_place_separate_tag(nonce, Aad::from(head), body);
        (head, tag.expect("the body is short enough for GCM"))
    }

    pub fn sealed(&mut self, key: &PairKey, kind: Kind, body: &[u8]) -> Vec<u8> {
        let mut body = body.to_vec();
        let (head, tag) = self.seal(key, kind, &mut body);
        [&head, &body[..], tag.as_ref()].concat()
    }

    /// Takes one whole record, and returns its body, which stays in its place. After an error, end the connection.
    pub fn open<'a>(&mut self, key: &PairKey, record: &'a mut [u8]) -> Result<&'a [u8], BadRecord> {
        let (head, rest) = record.split_at_mut(HEADER_BYTES);
        let (cipher, nonce) = self.next(key);
        Ok(cipher.open_in_place(nonce, Aad::from(head), rest).map_err(|_| BadRecord::Forged)?)
    }

    fn next(&mut self, key: &PairKey) -> (&LessSafeKey, Nonce) {
        let (wanted, mut nonce) = ((key.mark, self.number / RECORDS_PER_KEY), [0; 12]);
        nonce[4..].copy_from_slice(&self.number.to_be_bytes());
        self.number = self.number.checked_add(1).expect("no connection lasts for centuries");
        self.cipher.take_if(|(held, _)| *held != wanted);
        let (_, cipher) = self.cipher.get_or_insert_with(|| {
            let info: [&[u8]; 3] = [b"keybraid proxy 1", &[self.side as u8], &wanted.1.to_be_bytes()];
            let secret = Salt::new(HKDF_SHA256, &*self.binding.0).extract(key.key.expose());
            let derived = secret.expand(&info, &AES_256_GCM).expect("HKDF gives 32 bytes");
            (wanted, LessSafeKey::new(UnboundKey::from(derived)))
        });
        (cipher, Nonce::assume_unique_for_key(nonce))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(byte: u8) -> PairKey {
        serde_json::from_value::<Key>(hex::encode([byte; 32]).into()).unwrap().into()
    }

    fn direction(binding: u8, side: Side, number: u64) -> Direction {
        Direction { number, ..Direction::new(Binding([binding; 32].into()), side) }
    }

    /// `tests/vectors.py` computes the same table with another library.
    #[test]
    fn the_vectors_of_the_format_hold() {
        let rows = include_str!("../FORMAT.md").lines().filter(|line| line.starts_with("| `"));
        let rows = Vec::from_iter(
            rows.map(|row| Vec::from_iter(row.split('|').map(|it| it.trim_matches([' ', '`'])))),
        );
        assert_eq!(rows.len(), 6);
        for row in rows {
            let [_, pair_key, side, number, kind, body, expected, _] = row[..] else { panic!("{row:?}") };
            let side = if side == "0" { Side::Caller } else { Side::Called };
            let (key, expected) = (key(hex::decode(pair_key).unwrap()[0]), hex::decode(expected).unwrap());
            let header = Header::of_whole_record(&expected).unwrap().unwrap();
            assert_eq!((header.kind as u8).to_string(), kind);
            let at = || direction(0xbb, side, number.parse().unwrap());
            assert_eq!(at().sealed(&key, header.kind, body.as_bytes()), expected);
            assert_eq!(at().open(&key, &mut expected.clone()), Ok(body.as_bytes()));
        }
    }

    #[test]
    fn a_record_opens_only_unchanged_and_in_its_own_place() {
        let record = direction(1, Side::Caller, 7).sealed(&key(1), Kind::Data, b"pay 10");
        let opens =
            |mut direction: Direction, key: PairKey| direction.open(&key, &mut record.clone()).is_ok();
        assert!(opens(direction(1, Side::Caller, 7), key(1)));
        assert!(!opens(direction(2, Side::Caller, 7), key(1)), "on another connection");
        assert!(!opens(direction(1, Side::Called, 7), key(1)), "reflected");
        assert!(!opens(direction(1, Side::Caller, 8), key(1)), "replayed");
        assert!(!opens(direction(1, Side::Caller, 7), key(2)), "under another key");
        for bit in 0..8 * record.len() {
            let mut altered = record.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(direction(1, Side::Caller, 7).open(&key(1), &mut altered), Err(BadRecord::Forged));
        }
    }

    #[test]
    fn a_direction_changes_its_key_after_a_million_records() {
        let mut sealer = direction(1, Side::Caller, RECORDS_PER_KEY - 1);
        sealer.sealed(&key(1), Kind::Data, b"");
        let mut next = sealer.sealed(&key(1), Kind::Data, b"");
        assert!(direction(1, Side::Caller, RECORDS_PER_KEY).open(&key(1), &mut next).is_ok());
    }
}
