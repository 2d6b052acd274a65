//! Finds repeats among more values than memory should hold.

use std::fs::File;
use std::hash::BuildHasher;
use std::io::{self, Read, Seek, Write};

use rustc_hash::FxBuildHasher;

/// 16 MB of entries.
const IN_MEMORY: usize = 1 << 20;
/// Each file is sorted alone, so 100 million entries need 50 MB.
const FILES: usize = 32;

/// Two entries are the same if they differ only in their low `label_bits`.
pub(crate) struct Repeats {
    label_bits: u32,
    entries: Vec<u128>,
    files: Vec<File>,
    error: Option<io::Error>,
}

impl Repeats {
    pub fn new(label_bits: u32) -> Self {
        Self { label_bits, entries: Vec::new(), files: Vec::new(), error: None }
    }

    pub fn add(&mut self, entry: u128) {
        self.entries.push(entry);
        if self.entries.len() == IN_MEMORY {
            self.error = self.spill().err().or(self.error.take());
        }
    }

    /// Calls `found` with both entries of each repeat, the lower first.
    pub fn finish(&mut self, mut found: impl FnMut(u128, u128)) -> io::Result<()> {
        let shift = self.label_bits;
        let mut search = |entries: &mut [u128]| {
            entries.sort_unstable();
            entries.windows(2).filter(|w| w[0] >> shift == w[1] >> shift).for_each(|w| found(w[0], w[1]));
        };
        if self.files.is_empty() {
            search(&mut self.entries);
        } else {
            self.spill()?;
        }
        for file in &mut self.files {
            let mut bytes = Vec::new();
            file.rewind()?;
            file.read_to_end(&mut bytes)?;
            search(&mut bytes.as_chunks().0.iter().copied().map(u128::from_le_bytes).collect::<Vec<_>>());
        }
        self.error.take().map_or(Ok(()), Err)
    }

    fn spill(&mut self) -> io::Result<()> {
        let mut parts = vec![Vec::new(); FILES];
        for entry in self.entries.drain(..) {
            let part = FxBuildHasher.hash_one(entry >> self.label_bits) as usize % FILES;
            parts[part].extend(entry.to_le_bytes());
        }
        while self.files.len() < FILES {
            self.files.push(tempfile::tempfile()?);
        }
        self.files.iter_mut().zip(parts).try_for_each(|(file, part)| file.write_all(&part))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeat_is_found_across_spills() {
        let mut repeats = Repeats::new(8);
        (0..IN_MEMORY as u128 * 5 / 2).for_each(|value| repeats.add(value << 8 | 1));
        repeats.add(77 << 8 | 2);
        assert!(repeats.entries.len() < IN_MEMORY);
        let mut found = Vec::new();
        repeats.finish(|first, second| found.push((first, second))).unwrap();
        assert_eq!(found, [(77 << 8 | 1, 77 << 8 | 2)]);
    }
}
