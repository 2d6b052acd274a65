//! The secret that hides keys within a node from their keepers and its recorder.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use keybraid_core::hybrid::Mixer;
use keybraid_core::masks::{Epoch, Masks};
use keybraid_tls::{Wrapper, unwrapped};
use zeroize::Zeroizing;

use crate::files::Files;
use crate::folder::Folder;
use crate::{MapNode, Update};

/// Beside `node.toml`, so that it outlives the data folder.
pub const MASK_FILE: &str = "mask.key";
/// Only for a node to which the map gives a [second mask](keybraid_core::masks). It is never rewritten.
pub const SECOND_MASK_FILE: &str = "second-mask.key";
const LEAST_CHARACTERS: usize = 32;
/// Begins a file that the node has written. The first epoch that it has follows, and that mask in hex.
const RENEWED: &str = "epoch ";

/// A machine takes each from `update` only if it has none, since keys may be wrapped under its own.
pub(crate) fn own_masks(
    folder: &Folder,
    files: &mut Files,
    update: &Update,
    node: &MapNode,
) -> Result<Option<Masks>> {
    let mut read = |name, sent: Option<&str>| match (read_mask(folder, name)?, sent) {
        (None, Some(sent)) => {
            let text = wrapped(sent, folder.wrapper()?.as_deref())?;
            files.parse(Path::new(name), Some(&text), |it| parse_mask(it.as_bytes())).map(Some)
        }
        (own, _) => Ok(own),
    };
    let first = read(MASK_FILE, update.mask.as_deref())?;
    let sent = update.second_mask.as_deref().filter(|_| node.second_mask_salt.is_some());
    let second = read(SECOND_MASK_FILE, sent)?.map(|it| it.at(0).1);
    Ok(first.map(|masks| masks.with_second(second)))
}

/// `None` if the bundle has no such file.
fn read_mask(folder: &Folder, name: &str) -> Result<Option<Masks>> {
    read_with(folder, name, parse_mask)
}

fn read_with<T>(folder: &Folder, name: &str, parse: impl FnOnce(&[u8]) -> Result<T>) -> Result<Option<T>> {
    let path = folder.join(name);
    let text = match folder.bytes(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => Zeroizing::new(read.with_context(|| path.display().to_string())?),
    };
    parse(&text).with_context(|| path.display().to_string()).map(Some)
}

fn wrapped(text: &str, wrapper: Option<&Wrapper>) -> Result<Zeroizing<String>> {
    Ok(wrapper.map_or_else(|| Ok(text.into()), |wrapper| wrapper.wrap(text.as_bytes()))?.into())
}

/// Wraps the masks, if the storage key is wrapped. Returns the files that it has written.
pub fn wrap_masks(folder: &Folder) -> Result<Vec<PathBuf>> {
    folder.wrapper()?.map_or(Ok(Vec::new()), |wrapper| rewrap(&folder.reopen()?, Some(wrapper)))
}

pub(crate) fn rewrap(folder: &Folder, wanted: Option<Arc<Wrapper>>) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for name in [MASK_FILE, SECOND_MASK_FILE] {
        let new_text = |text: &[u8]| {
            let (own, secret) = (Wrapper::of(text)?, unwrapped(text)?);
            Ok(match &wanted {
                _ if own.as_ref().map(Arc::as_ptr) == wanted.as_ref().map(Arc::as_ptr) => None,
                Some(wrapper) => Some(Zeroizing::new(wrapper.wrap(&secret)?)),
                None => Some(
                    str::from_utf8(&secret)
                        .context("it is not text, so it must stay wrapped")?
                        .to_owned()
                        .into(),
                ),
            })
        };
        let text = read_with(folder, name, new_text)?.flatten();
        files.extend(text.and_then(|text| folder.replacement(Path::new(name), &text)));
    }
    let paths = Vec::from_iter(files.iter().map(|file| folder.join(&file.path)));
    if files.is_empty() { Ok(paths) } else { folder.replace(files).map(|_| paths) }
}

pub fn parse_mask(text: &[u8]) -> Result<Masks> {
    let text = &unwrapped(text)?[..];
    let secret = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text).trim_ascii();
    if let Some(rest) = secret.strip_prefix(RENEWED.as_bytes()) {
        return parse_renewed(rest).context("it is damaged: put back the bundle's");
    }
    ensure!(secret.len() >= LEAST_CHARACTERS, "it needs {LEAST_CHARACTERS} or more random characters");
    Ok(Masks::new(0, Mixer::extract("keybraid own mask", secret)))
}

fn parse_renewed(text: &[u8]) -> Option<Masks> {
    let ((first, digits), mut mask) = (str::from_utf8(text).ok()?.split_once(' ')?, Mixer(Box::default()));
    hex::decode_to_slice(digits, &mut *mask.0).ok()?;
    Some(Masks::new(first.parse().ok()?, mask))
}

/// Rewrites the file, so that it gives no mask before this one.
pub fn erase_masks_before(folder: &Folder, epoch: Epoch) -> Result<()> {
    let folder = folder.reopen()?;
    let Some(masks) = read_mask(&folder, MASK_FILE)?.filter(|masks| masks.first() < epoch) else {
        return Ok(());
    };
    let digits = Zeroizing::new(hex::encode(masks.at(epoch).1.0.as_slice()));
    let text = Zeroizing::new([RENEWED, &epoch.to_string(), " ", &digits, "\n"].concat());
    let own = read_with(&folder, MASK_FILE, |old| Ok(Wrapper::of(old)?))?.flatten();
    let text = wrapped(&text, folder.wrapper()?.or(own).as_deref())?;
    folder.replace(Vec::from_iter(folder.replacement(Path::new(MASK_FILE), &text))).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_editors_marks_leave_the_mask_as_it_was_and_a_short_one_is_refused() {
        let scratch = tempfile::tempdir().unwrap();
        let (path, secret) = (scratch.path().join(MASK_FILE), "7".repeat(64));
        let folder = Folder::plain(&scratch.path().join("node.toml"));
        assert!(read_mask(&folder, MASK_FILE).unwrap().is_none());
        let name_of = |text: &str| {
            std::fs::write(&path, text).unwrap();
            read_mask(&folder, MASK_FILE).map(|mask| mask.unwrap().at(0).0)
        };
        assert_eq!(name_of(&secret).unwrap(), name_of(&format!("\u{feff}{secret}\r\n")).unwrap());
        assert_ne!(name_of(&secret).unwrap(), name_of(&secret[1..]).unwrap());
        assert!(name_of("7").unwrap_err().to_string().contains(MASK_FILE));
    }

    #[test]
    fn a_renewed_file_gives_the_same_later_masks_and_never_goes_back() {
        let scratch = tempfile::tempdir().unwrap();
        let (path, folder) =
            (scratch.path().join(MASK_FILE), Folder::plain(&scratch.path().join("node.toml")));
        std::fs::write(&path, "7".repeat(64)).unwrap();
        let old = read_mask(&folder, MASK_FILE).unwrap().unwrap();
        [2, 5, 3].into_iter().for_each(|epoch| erase_masks_before(&folder, epoch).unwrap());
        let new = read_mask(&folder, MASK_FILE).unwrap().unwrap();
        assert_eq!([4, 5, 9].map(|epoch| new.named(old.at(epoch).0).is_some()), [false, true, true]);
        assert_eq!(std::fs::read_dir(scratch.path()).unwrap().count(), 1);
        let text = std::fs::read(&path).unwrap();
        assert!(parse_mask(&text[..text.len() - 3]).unwrap_err().to_string().contains("damaged"));
    }
}
