//! A file's text in parts, which wait on disk if the file is large. A million applications take over 100 MB, so a node
//! never has such a text in memory.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};

use serde::{Deserialize, Serialize, Serializer};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

/// Whole characters.
#[derive(Clone)]
pub enum Part {
    Held(Arc<str>),
    /// It may be a private key.
    Wiped(Arc<Zeroizing<String>>),
    Spooled {
        file: Arc<File>,
        start: u64,
        bytes: usize,
    },
}

/// A file with no name, which goes with the last part that is in it.
#[derive(Default)]
pub struct Spool(Mutex<Weak<File>>);

impl Spool {
    pub fn put(&self, folder: &Path, text: &str) -> io::Result<Part> {
        let mut known = self.0.lock().expect("no holder panics");
        let file = known.upgrade().map_or_else(|| tempfile::tempfile_in(folder).map(Arc::new), Ok)?;
        *known = Arc::downgrade(&file);
        let start = file.metadata()?.len();
        file.write_all_at(text.as_bytes(), start)?;
        Ok(Part::Spooled { file, start, bytes: text.len() })
    }
}

impl Part {
    fn len(&self) -> usize {
        match self {
            Self::Held(text) => text.len(),
            Self::Wiped(text) => text.len(),
            Self::Spooled { bytes, .. } => *bytes,
        }
    }

    fn with<T>(&self, read: impl FnOnce(&str) -> T) -> io::Result<T> {
        Ok(match self {
            Self::Held(text) => read(text),
            Self::Wiped(text) => read(text),
            Self::Spooled { file, start, bytes } => {
                let mut text = vec![0; *bytes];
                file.read_exact_at(&mut text, *start)?;
                read(str::from_utf8(&text).map_err(io::Error::other)?)
            }
        })
    }
}

#[derive(Clone, Deserialize)]
#[serde(from = "String")]
pub struct Text {
    parts: Arc<[Part]>,
    pub(super) sha256: String,
}

impl From<String> for Text {
    fn from(text: String) -> Self {
        Self::join(vec![Part::Wiped(Arc::new(text.into()))]).expect("it is in memory")
    }
}

impl Text {
    pub fn join(parts: Vec<Part>) -> io::Result<Self> {
        let mut digest = Sha256::new();
        parts.iter().try_for_each(|part| part.with(|text| digest.update(text)))?;
        Ok(Self { parts: parts.into(), sha256: hex::encode(digest.finalize()) })
    }

    pub(super) fn try_for_each(&self, mut take: impl FnMut(&str) -> io::Result<()>) -> io::Result<()> {
        self.parts.iter().try_for_each(|part| part.with(&mut take)?)
    }

    pub fn load(&self) -> io::Result<String> {
        let mut all = String::with_capacity(self.parts.iter().map(Part::len).sum());
        self.parts.iter().try_for_each(|part| part.with(|text| all += text))?;
        Ok(all)
    }

    /// From this many bytes in.
    pub(super) fn reader(&self, start: usize) -> impl Read + use<> {
        Reader { parts: self.parts.clone(), place: 0, offset: start }
    }
}

struct Reader {
    parts: Arc<[Part]>,
    place: usize,
    /// From the start of that part.
    offset: usize,
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(passed) = self.parts.get(self.place).filter(|part| part.len() <= self.offset) {
            (self.place, self.offset) = (self.place + 1, self.offset - passed.len());
        }
        let Some(part) = self.parts.get(self.place) else { return Ok(0) };
        let range = self.offset..part.len().min(self.offset + buffer.len());
        let buffer = &mut buffer[..range.len()];
        match part {
            Part::Spooled { file, start, .. } => file.read_exact_at(buffer, start + range.start as u64)?,
            held => held.with(|text| buffer.copy_from_slice(&text.as_bytes()[range]))?,
        }
        self.offset += buffer.len();
        Ok(buffer.len())
    }
}

/// As one string.
impl Serialize for Text {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Only the serializer's own failure may end the formatting with an error.
        let unreadable = Cell::new(None);
        let all = std::fmt::from_fn(|out| {
            for part in &*self.parts {
                part.with(|text| out.write_str(text)).unwrap_or_else(|cause| {
                    unreadable.set(Some(cause));
                    Ok(())
                })?;
            }
            Ok(())
        });
        let written = serializer.collect_str(&all)?;
        unreadable.take().map_or(Ok(written), |cause| Err(serde::ser::Error::custom(cause)))
    }
}

/// Works out the digest of all that it reads.
pub(super) struct Digesting<R>(pub R, pub Sha256);

impl<R: Read> Read for Digesting<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|bytes| self.1.update(&buffer[..*bytes]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sha256_hex;

    #[test]
    fn a_text_reads_the_same_wherever_its_parts_are() {
        let (folder, spool) = (tempfile::tempdir().unwrap(), Spool::default());
        let put = |text| spool.put(folder.path(), text).unwrap();
        let (last, first) = (put("\"é\"\n"), put("one "));
        let parts = vec![first, put(""), Part::Held("two ".into()), last];
        let (text, whole) = (Text::join(parts).unwrap(), "one two \"é\"\n");
        assert_eq!((text.load().unwrap(), &text.sha256), (whole.into(), &sha256_hex(whole)));
        assert_eq!(serde_json::to_string(&text).unwrap(), serde_json::to_string(whole).unwrap());
        for start in 0..whole.len() + 2 {
            let mut rest = Vec::new();
            text.reader(start).read_to_end(&mut rest).unwrap();
            assert_eq!(rest, whole.as_bytes().get(start..).unwrap_or_default());
        }
        drop(text);
        assert!(spool.0.lock().unwrap().upgrade().is_none());
    }

    #[test]
    fn a_part_that_cannot_be_read_is_an_error() {
        let (folder, spool) = (tempfile::tempdir().unwrap(), Spool::default());
        let text = Text::join(vec![spool.put(folder.path(), "text").unwrap()]).unwrap();
        spool.0.lock().unwrap().upgrade().unwrap().set_len(1).unwrap();
        assert!(text.load().is_err() && serde_json::to_string(&text).is_err());
        assert!(io::read_to_string(text.reader(0)).is_err());
    }
}
