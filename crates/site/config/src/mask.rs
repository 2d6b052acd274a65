//! The secret that hides keys within a node from their keepers and its recorder.

use std::io::ErrorKind;

use anyhow::{Context, Result, ensure};
use keybraid_core::hybrid::Mixer;
use zeroize::Zeroizing;

use crate::folder::Folder;

/// Beside `node.toml`, so that it outlives the data folder.
pub const MASK_FILE: &str = "mask.key";
const LEAST_CHARACTERS: usize = 32;

/// `None` if the bundle has no such file.
pub(crate) fn own_mask(folder: &Folder) -> Result<Option<Mixer>> {
    let path = folder.join(MASK_FILE);
    let text = match folder.bytes(&path) {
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
        let scratch = tempfile::tempdir().unwrap();
        let (path, secret) = (scratch.path().join(MASK_FILE), "7".repeat(64));
        let folder = Folder::plain(&scratch.path().join("node.toml"));
        assert!(own_mask(&folder).unwrap().is_none());
        let name_of = |text: &str| {
            std::fs::write(&path, text).unwrap();
            own_mask(&folder).map(|mask| mask.unwrap().mask_name())
        };
        assert_eq!(name_of(&secret).unwrap(), name_of(&format!("\u{feff}{secret}\r\n")).unwrap());
        assert_ne!(name_of(&secret).unwrap(), name_of(&secret[1..]).unwrap());
        assert!(name_of("7").unwrap_err().to_string().contains(MASK_FILE));
    }
}
