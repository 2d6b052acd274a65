//! Reading a TOML file, and naming the line of a mistake in it.

use std::fs::File;
use std::io::Read;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use serde::de::{Deserialize, DeserializeOwned, Deserializer, Error};
use toml::de::{DeTable, DeValue};

use crate::builtin::{self, Kind};

/// Several times what 1,000 nodes with 100,000 applications take.
const MAX_FILE_MIB: u64 = 32;

/// A mistake in a file: `FILE:LINE: cause`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}{}: {cause}", file.display(), line.map(|line| format!(":{line}")).unwrap_or_default())]
pub struct FileError {
    pub file: PathBuf,
    pub line: Option<usize>,
    pub cause: String,
}

/// Reads any TOML file, with the same tolerance and the same errors as network and scenario files.
/// It may be far larger, since a link simulator's settings list every revoked certificate.
pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    Source::read_up_to(path, 32 * MAX_FILE_MIB)?.parse()
}

/// Left to itself, `toml` fills a fixed array and silently drops any further items.
pub fn exactly_two<'de, D: Deserializer<'de>, T: Deserialize<'de>>(list: D) -> Result<[T; 2], D::Error> {
    Vec::deserialize(list)?
        .try_into()
        .map_err(|items: Vec<T>| Error::invalid_length(items.len(), &"two items"))
}

/// A mistake found after parsing, with the keys and indices that lead to it.
#[derive(Debug)]
pub(crate) struct Mistake {
    place: Vec<Step>,
    pub cause: String,
}

#[derive(Debug)]
enum Step {
    Key(&'static str),
    Index(usize),
}

impl Mistake {
    pub fn at(key: &'static str, cause: impl Into<String>) -> Self {
        Self { place: vec![Step::Key(key)], cause: cause.into() }
    }

    /// Places the mistake inside entry `index` of the list `key`.
    pub fn within(mut self, key: &'static str, index: usize) -> Self {
        self.place.insert(0, Step::Index(index));
        self.under(key)
    }

    /// Places the mistake inside the table `key`.
    pub fn under(mut self, key: &'static str) -> Self {
        self.place.insert(0, Step::Key(key));
        self
    }

    pub fn top_key(&self) -> &'static str {
        match self.place.first() {
            Some(Step::Key(key)) => key,
            _ => "",
        }
    }
}

pub(crate) fn require(holds: bool, key: &'static str, cause: impl FnOnce() -> String) -> Result<(), Mistake> {
    if holds { Ok(()) } else { Err(Mistake::at(key, cause())) }
}

pub(crate) fn in_range<T>(key: &'static str, value: T, range: RangeInclusive<T>) -> Result<(), Mistake>
where
    T: PartialOrd + std::fmt::Debug,
{
    require(range.contains(&value), key, || {
        format!("`{key}` is {value:?}, but must be from {:?} to {:?}", range.start(), range.end())
    })
}

/// Converts each entry of the list `key`, placing any mistake in its entry.
pub(crate) fn each<T, U>(
    key: &'static str,
    entries: impl IntoIterator<Item = T>,
    mut convert: impl FnMut(T) -> Result<U, Mistake>,
) -> Result<Vec<U>, Mistake> {
    let convert = |(index, entry)| convert(entry).map_err(|mistake| mistake.within(key, index));
    entries.into_iter().enumerate().map(convert).collect()
}

pub(crate) struct Source {
    pub path: PathBuf,
    text: String,
    builtin: bool,
}

impl Source {
    pub fn new(path: &Path, text: &str) -> Self {
        Self { path: path.into(), text: text.trim_start_matches('\u{feff}').into(), builtin: false }
    }

    pub fn read(path: &Path) -> Result<Self, FileError> {
        Self::read_up_to(path, MAX_FILE_MIB)
    }

    fn read_up_to(path: &Path, mib: u64) -> Result<Self, FileError> {
        let error = |line, cause| FileError { file: path.into(), line, cause };
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take((mib << 20) + 1).read_to_end(&mut bytes))
            .map_err(|cause| error(None, cause.to_string()))?;
        if bytes.len() as u64 > mib << 20 {
            return Err(error(None, format!("the file is larger than {mib} MiB")));
        }
        let text = str::from_utf8(&bytes).map_err(|bad| {
            error(
                Some(line_at(&bytes, bad.valid_up_to())),
                "this is not UTF-8; save the file as UTF-8".into(),
            )
        })?;
        Ok(Self::new(path, text))
    }

    /// Opens `name`, as written in `parent` or on the command line. A real file wins over a built-in.
    pub fn open(name: &Path, kind: Kind, parent: Option<&Source>) -> Result<Self, FileError> {
        let path = parent.map_or(name.into(), |parent| parent.folder().join(name));
        let in_builtin = parent.is_some_and(|parent| parent.builtin);
        if !in_builtin && path.exists() && !path.is_dir() {
            return Self::read(&path);
        }
        let Some((name, text)) = builtin::find(if in_builtin { &path } else { name }, kind) else {
            let cause = format!("no such file (built in: {})", builtin::names(kind));
            return Err(FileError { file: path, line: None, cause });
        };
        Ok(Self { path: format!("tidewater/{name}.toml").into(), text: text.into(), builtin: true })
    }

    pub fn folder(&self) -> &Path {
        self.path.parent().unwrap_or(Path::new(""))
    }

    /// Equal for two sources that are the same file, however each was named.
    pub fn identity(&self) -> PathBuf {
        self.path.canonicalize().ok().filter(|_| !self.builtin).unwrap_or_else(|| self.path.clone())
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, FileError> {
        toml::from_str(&self.text).map_err(|error| {
            let mut error = self.error_at(error.span().map(|span| span.start), error.message().into());
            // Text pasted from a web page has these, and they look like any other space.
            let line = error.line.and_then(|line| self.text.lines().nth(line - 1));
            if line.is_some_and(|line| line.contains('\u{a0}')) {
                error.cause += " (the line has a no-break space, U+00A0)";
            }
            error
        })
    }

    /// Parses again to find the line, so that a correct file never pays for positions.
    pub fn locate(&self, mistake: Mistake) -> FileError {
        let root = DeTable::parse(&self.text).map(|root| DeValue::Table(root.into_inner()));
        let (mut value, mut offset) = (root.as_ref().ok(), 0);
        for step in &mistake.place {
            let inner = value.and_then(|value| match step {
                Step::Key(key) => value.get(*key),
                Step::Index(index) => value.get(*index),
            });
            offset = inner.map_or(offset, |inner| inner.span().start);
            value = inner.map(|inner| inner.get_ref());
        }
        self.error_at(Some(offset), mistake.cause)
    }

    fn error_at(&self, offset: Option<usize>, cause: String) -> FileError {
        let line = offset.map(|offset| line_at(self.text.as_bytes(), offset));
        FileError { file: self.path.clone(), line, cause }
    }
}

fn line_at(bytes: &[u8], offset: usize) -> usize {
    1 + bytes.iter().take(offset).filter(|byte| **byte == b'\n').count()
}
