//! The secret that hides keys within a node from their keepers and its recorder.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use keybraid_core::hybrid::Mixer;
use zeroize::Zeroizing;

/// Beside `node.toml`, so that it outlives the data folder.
pub const MASK_FILE: &str = "mask.key";
const LEAST_CHARACTERS: usize = 32;

/// `None` if the bundle has no such file.
pub(crate) fn own_mask(path: &Path) -> Result<Option<Mixer>> {
    let text = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => Zeroizing::new(read.with_context(|| path.display().to_string())?),
    };
    parse_mask(&text).with_context(|| path.display().to_string()).map(Some)
}

pub(crate) fn parse_mask(text: &[u8]) -> Result<Mixer> {
    let secret = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text).trim_ascii();
    ensure!(secret.len() >= LEAST_CHARACTERS, "it needs {LEAST_CHARACTERS} or more random characters");
    Ok(Mixer::extract("keybraid own mask", secret))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_editors_marks_leave_the_mask_as_it_was_and_a_short_one_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let (path, secret) = (folder.path().join(MASK_FILE), "7".repeat(64));
        assert!(own_mask(&path).unwrap().is_none());
        let name_of = |text: &str| {
            std::fs::write(&path, text).unwrap();
            own_mask(&path).map(|mask| mask.unwrap().mask_name())
        };
        assert_eq!(name_of(&secret).unwrap(), name_of(&format!("\u{feff}{secret}\r\n")).unwrap());
        assert_ne!(name_of(&secret).unwrap(), name_of(&secret[1..]).unwrap());
        assert!(name_of("7").unwrap_err().to_string().contains(MASK_FILE));
    }
}
