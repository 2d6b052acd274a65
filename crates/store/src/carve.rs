//! A test aid: reads a data folder as a thief who also has the node's identity would.
//!
//! It trusts no index and checks no tag, so it also finds deleted rows and pieces of texts.

use std::collections::HashSet;
use std::path::Path;
use std::{fs, io};

use aws_lc_rs::cipher::{AES_256, DecryptingKey, DecryptionContext, UnboundCipherKey};

use crate::database::PAGE_BYTES;
use crate::seal::{self, Sealer};

/// The raw bytes of every file, and everything in them that decrypts.
pub struct Carving(Vec<Vec<u8>>);

impl Carving {
    /// The node may be running.
    pub fn of(dir: &Path, identity: &[u8]) -> io::Result<Self> {
        let sealer = Sealer::new(identity).map_err(io::Error::other)?;
        let mut found = Vec::new();
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            if path.is_dir() {
                found.extend(Self::of(&path, identity)?.0);
                continue;
            }
            let raw = fs::read(path)?;
            for bytes in overflow_chains(&raw).iter().chain([&raw]) {
                found.extend(seal::candidates(bytes).filter_map(|sealed| decrypt_unchecked(&sealer, sealed)));
            }
            found.push(raw);
        }
        Ok(Self(found))
    }

    /// Whether these bytes can be recovered, side by side as given.
    pub fn yields(&self, secret: &[u8]) -> bool {
        let finder = memchr::memmem::Finder::new(secret);
        self.0.iter().any(|bytes| finder.find(bytes).is_some())
    }
}

/// GCM encrypts in counter mode from block 2, so whatever survives of a text can be read.
fn decrypt_unchecked(sealer: &Sealer, sealed: &[u8]) -> Option<Vec<u8>> {
    let (header, length, rest) = seal::split_header(sealed)?;
    let key = UnboundCipherKey::new(&AES_256, sealer.text_key(header).as_ref()).ok()?;
    let counter: [u8; 16] = [&seal::NONCE[..], &2u32.to_be_bytes()].concat().try_into().ok()?;
    let mut text = rest[..length.min(rest.len())].to_vec();
    DecryptingKey::ctr(key).ok()?.decrypt(&mut text, DecryptionContext::Iv128(counter.into())).ok()?;
    Some(text)
}

/// Joins pages as SQLite links the pieces of a long value: each begins with the next one's number.
fn overflow_chains(file: &[u8]) -> Vec<Vec<u8>> {
    let pages: Vec<_> = file.chunks(PAGE_BYTES).filter_map(<[u8]>::split_first_chunk).collect();
    let next = |&index: &usize| {
        (u32::from_be_bytes(*pages[index].0) as usize).checked_sub(1).filter(|next| *next < pages.len())
    };
    let linked_to: HashSet<_> = (0..pages.len()).filter_map(|index| next(&index)).collect();
    let chain = |start| {
        let mut seen = HashSet::new();
        let indices = std::iter::successors(Some(start), next).take_while(|index| seen.insert(*index));
        indices.map(|index| pages[index].1).collect::<Vec<_>>().concat()
    };
    (0..pages.len()).filter(|index| !linked_to.contains(index) && next(index).is_some()).map(chain).collect()
}
