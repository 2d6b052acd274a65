//! Reads an input as changes to valid data, for formats that random bytes would never get into.

/// Any eight bytes are an edit.
#[derive(Clone, Copy)]
pub struct Edit([u8; 8]);

impl Edit {
    pub fn list(input: &[u8]) -> impl Iterator<Item = Self> {
        input.as_chunks().0.iter().copied().map(Self)
    }

    /// Which packet, record or file to change.
    pub fn subject(self) -> usize {
        self.0[0].into()
    }

    /// A spare choice, for the target to give a meaning.
    pub fn flag(self) -> bool {
        self.0[1] & 0x80 != 0
    }

    pub fn apply(self, bytes: &mut Vec<u8>) {
        let [_, kind, low, high, new @ ..] = self.0;
        let at = usize::from(u16::from_le_bytes([low, high])) % (bytes.len() + 1);
        let (new, end) = (&new[..=usize::from(kind >> 2 & 3)], bytes.len());
        match kind & 3 {
            0 => bytes[at..].iter_mut().zip(new).for_each(|(byte, flip)| *byte ^= flip),
            1 => _ = bytes.splice(at..end.min(at + 1), new.iter().copied()),
            2 => _ = bytes.drain(at..end.min(at + new.len())),
            _ => bytes.truncate(at),
        }
    }
}

/// Edits that change nothing, spread over the subjects.
pub fn harmless() -> Vec<Vec<u8>> {
    let edits = |step: u8| (0..8).flat_map(|n| [step, 0, 5 * n + 30, 0, 0, 0, 0, 0]).collect();
    [1, 7, 30, 90].map(edits).into()
}
