//! A test aid: reads a data folder as a thief who also has the node's identity would.
//!
//! It trusts no index and checks no tag, so it also finds deleted rows and pieces of texts.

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
            for sealed in seal::candidates(&raw) {
                found.extend(decrypt_unchecked(&sealer, sealed));
                found.extend(
                    reassemblies(&raw, sealed).filter_map(|sealed| decrypt_unchecked(&sealer, &sealed)),
                );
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

/// SQLite keeps the start of a long value in its row, and the rest on a chain of pages. The row ends
/// with the first page's number, and each page begins with the next one's. This tries each place
/// at which SQLite's file format can end the row.
fn reassemblies(file: &[u8], sealed: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    const LINK_BYTES: usize = size_of::<u32>();
    const SHORTEST_ROW: usize = (PAGE_BYTES - 12) * 32 / 255 - 23;
    let total =
        seal::split_header(sealed).map_or(0, |(header, length, _)| header.len() + length + seal::TAG_BYTES);
    // A row's own header takes 4 or 5 bytes.
    [total % (PAGE_BYTES - LINK_BYTES), SHORTEST_ROW - 4, SHORTEST_ROW - 5].into_iter().filter_map(
        move |in_row| {
            let (start, mut link) = sealed.split_at_checked(in_row)?;
            let mut joined = start.to_vec();
            while joined.len() < total.min(file.len()) {
                let number = u32::from_be_bytes(*link.first_chunk()?) as usize;
                let Some(page) = file.chunks_exact(PAGE_BYTES).nth(number.wrapping_sub(1)) else { break };
                joined.extend(&page[LINK_BYTES..]);
                link = page;
            }
            (joined.len() > in_row).then_some(joined)
        },
    )
}
