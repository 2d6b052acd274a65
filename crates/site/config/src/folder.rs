//! A node's files, of which a change replaces all or none.
//!
//! A change is made by writing one record with all its new texts, and every read goes through that record. Each text is
//! then moved into its own file. One that cannot be, as on a read-only mount, stays in the record and is in force from
//! there, until someone puts another file in that place. The files of an earlier edition take no text's place.

use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use keybraid_tls::{Wrapper, file_to_replace};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use super::delta::{Delta, deltas_text};
use super::edition::Edition;
use super::editions::{DELTAS_FILE, EDITION_FILE};
use super::parts::Text;
use super::sealed::SealedFile;
use super::settings::NodeSettings;
use super::storage_key::StorageKeyFile;

/// The record's name in the data folder, where it is if the node cannot write beside `node.toml`.
const SEALED_RECORD: &str = "configuration";

#[derive(Clone, Serialize, Deserialize)]
pub struct Replacement {
    /// From the folder of `node.toml`.
    pub(super) path: PathBuf,
    /// The digest of what it replaces.
    before: Option<String>,
    text: Text,
}

#[derive(Clone)]
pub struct Folder {
    settings_path: PathBuf,
    sealed: Option<SealedFile>,
    /// What the record holds.
    unwritten: Vec<Replacement>,
    /// The record has yet to say that its texts replace an earlier edition's files, which have been put here since.
    has_earlier_files: bool,
}

impl Folder {
    /// Only the files themselves.
    pub(super) fn plain(settings_path: &Path) -> Self {
        Self {
            settings_path: settings_path.into(),
            sealed: None,
            unwritten: Vec::new(),
            has_earlier_files: false,
        }
    }

    /// `data` overrides the data folder that the settings name. Nothing is written.
    pub fn open(settings_path: &Path, data: Option<&Path>) -> Result<Self> {
        let mut folder = Self::plain(settings_path).reopen()?;
        let settings = || NodeSettings::parse(&folder.text(settings_path)?);
        let settings = settings().with_context(|| settings_path.display().to_string())?;
        let data = data.map_or_else(|| folder.join(&settings.data), Path::to_path_buf);
        folder.sealed = Some(SealedFile {
            path: data.join(SEALED_RECORD),
            key: StorageKeyFile::new(folder.join(&settings.storage_key)),
        });
        folder.reopen()
    }

    /// As the files now stand.
    pub fn reopen(&self) -> Result<Self> {
        let sealed = self.sealed.as_ref().filter(|sealed| sealed.path.exists());
        let path = sealed.map_or_else(|| self.record_path(), |sealed| sealed.path.clone());
        let read = || {
            let bytes = match sealed {
                Some(sealed) => sealed.read()?,
                None if path.try_exists()? => fs::read(&path)?.into(),
                None => return anyhow::Ok(Vec::new()),
            };
            Ok(serde_json::from_slice::<Vec<Replacement>>(&bytes)?)
        };
        let mut unwritten = read().with_context(|| path.display().to_string())?;
        let has_earlier_files = unwritten.iter().any(|file| self.is_later_than_its_successor(file));
        if has_earlier_files {
            unwritten.iter_mut().for_each(|file| file.before = digest_of(&self.join(&file.path)));
        } else {
            unwritten.retain(|file| digest_of(&self.join(&file.path)) == file.before);
        }
        Ok(Self { unwritten, has_earlier_files, ..self.clone() })
    }

    /// Whether it is the edition, and an earlier one has been put in its place.
    fn is_later_than_its_successor(&self, saved: &Replacement) -> bool {
        let path = self.join(EDITION_FILE);
        let is_later = || {
            let put = Edition::parse(&fs::read_to_string(&path).ok()?).ok()?;
            Edition::parse(&saved.text.load().ok()?)
                .ok()
                .map(|saved| saved.id() != put.id() && saved.follows(&put))
        };
        self.join(&saved.path) == path && digest_of(&path) != saved.before && is_later() == Some(true)
    }

    pub fn settings_path(&self) -> &Path {
        &self.settings_path
    }

    pub fn join(&self, path: impl AsRef<Path>) -> PathBuf {
        self.settings_path.with_file_name("").join(path)
    }

    fn recorded(&self, path: &Path) -> Option<&Text> {
        let path = self.join(path);
        self.unwritten.iter().find(|file| self.join(&file.path) == path).map(|file| &file.text)
    }

    /// Its text is in force from the record, and the file itself has another.
    pub fn is_stale(&self, path: &Path) -> bool {
        self.recorded(path).is_some_and(|text| digest_of(&self.join(path)).as_ref() != Some(&text.sha256))
    }

    pub(super) fn digest(&self, path: &Path) -> Option<String> {
        self.recorded(path).map_or_else(|| digest_of(&self.join(path)), |text| Some(text.sha256.clone()))
    }

    pub(super) fn bytes(&self, path: &Path) -> io::Result<Vec<u8>> {
        self.recorded(path).map_or_else(|| fs::read(self.join(path)), |text| text.load().map(Into::into))
    }

    /// What is in force.
    pub fn text(&self, path: &Path) -> io::Result<String> {
        self.recorded(path).map_or_else(|| fs::read_to_string(self.join(path)), Text::load)
    }

    /// From `start` bytes in.
    pub(super) fn reader(&self, path: &Path, start: usize) -> io::Result<Box<dyn Read>> {
        if let Some(text) = self.recorded(path) {
            return Ok(Box::new(text.reader(start)));
        }
        let mut file = File::open(self.join(path))?;
        file.seek(SeekFrom::Start(start as u64))?;
        Ok(Box::new(file))
    }

    /// At most this many bytes, from `start`.
    pub(super) fn part(&self, path: &Path, start: usize, bytes: usize) -> Option<String> {
        io::read_to_string(self.reader(path, start).ok()?.take(bytes as u64)).ok()
    }

    /// `None` if the file already holds this text.
    pub(super) fn replacement(&self, path: &Path, text: &str) -> Option<Replacement> {
        self.replacement_by(path, text.to_owned().into())
    }

    pub(super) fn replacement_by(&self, path: &Path, text: Text) -> Option<Replacement> {
        let before = digest_of(&self.join(path));
        let in_force = self.recorded(path).map_or(before.as_ref(), |old| Some(&old.sha256));
        let path = path.strip_prefix(self.join("")).unwrap_or(path).into();
        (in_force != Some(&text.sha256)).then_some(Replacement { path, before, text })
    }

    /// Returns the folder as it then is. With no files, it only finishes what an earlier change has left.
    pub fn replace(&self, files: Vec<Replacement>) -> Result<Self> {
        let is_read_only = self.is_read_only();
        let sealed = self.sealed.as_ref().filter(|sealed| is_read_only || sealed.path.exists());
        let mut new = Self { has_earlier_files: false, ..self.clone() };
        if !files.is_empty() || self.has_earlier_files {
            new.unwritten
                .retain(|old| files.iter().all(|file| self.join(&file.path) != self.join(&old.path)));
            new.unwritten.extend(files);
            new.write_record(sealed)?;
        }
        if !is_read_only && let Err(cause) = new.write_files(sealed) {
            tracing::warn!("a change is saved, but could not be tidied away: {cause:#}");
        }
        Ok(new)
    }

    /// Puts the record under the latest storage key, and wraps the masks as that is wrapped.
    pub fn follow_storage_key(&self) -> Result<()> {
        let folder = self.reopen()?;
        if let Some(sealed) = folder.sealed.as_ref().filter(|sealed| sealed.path.exists()) {
            write_durably(&sealed.path, &sealed.seal(&sealed.read()?)?)?;
        }
        super::mask::rewrap(&folder, folder.wrapper()?).map(drop)
    }

    /// What wraps the latest storage key, if anything does.
    pub(super) fn wrapper(&self) -> Result<Option<Arc<Wrapper>>> {
        self.sealed.as_ref().map_or(Ok(None), |sealed| sealed.key.wrapper())
    }

    /// The folder's own if that is the one named, so that what has been read of it is remembered.
    pub(super) fn storage_key(&self, name: &Path) -> StorageKeyFile {
        let (path, own) = (self.join(name), self.sealed.as_ref().map(|sealed| &sealed.key));
        own.filter(|own| own.path == path).cloned().unwrap_or_else(|| StorageKeyFile::new(path))
    }

    pub(super) fn in_data(&self, name: &str) -> Option<PathBuf> {
        Some(self.sealed.as_ref()?.path.with_file_name(name))
    }

    /// Its changes are then kept in the data folder.
    pub fn is_read_only(&self) -> bool {
        rustix::fs::access(self.join(""), rustix::fs::Access::WRITE_OK).is_err()
    }

    /// Beside `node.toml`, and in the data folder.
    pub(super) fn deltas_paths(&self) -> impl Iterator<Item = PathBuf> {
        [self.join(DELTAS_FILE)].into_iter().chain(self.in_data(DELTAS_FILE))
    }

    /// `news` are the edition's last. Only they are written, if the file has the rest and is not the directory's too.
    pub fn save_deltas(&self, edition: &Edition, news: &[Delta]) -> Result<()> {
        let path =
            self.deltas_paths().take(1 + usize::from(self.is_read_only())).last().expect("there is one");
        let (text, size) = (deltas_text(news), path.metadata().map_or(0, |file| file.len() as usize));
        let is_own = path.symlink_metadata().is_ok_and(|file| file.is_file() && file.nlink() == 1);
        if size + text.len() != edition.deltas_bytes() || !is_own && !news.is_empty() {
            return write_durably(&path, deltas_text(edition.deltas()).as_bytes());
        }
        let append = || {
            let mut file = File::options().append(true).open(&path)?;
            file.write_all(text.as_bytes())?;
            file.sync_data()
        };
        if news.is_empty() {
            Ok(())
        } else {
            append().with_context(|| format!("cannot write {}", path.display()))
        }
    }

    fn write_record(&self, sealed: Option<&SealedFile>) -> Result<()> {
        match sealed {
            Some(sealed) => write_durably(
                &sealed.path,
                &sealed.seal(&Zeroizing::new(serde_json::to_vec(&self.unwritten)?))?,
            ),
            None => write_with(&self.record_path(), |file| Ok(serde_json::to_writer(file, &self.unwritten)?)),
        }
    }

    fn write_files(&mut self, sealed: Option<&SealedFile>) -> Result<()> {
        let record = sealed.map_or_else(|| self.record_path(), |sealed| sealed.path.clone());
        for file in std::mem::take(&mut self.unwritten) {
            if let Err(cause) = write_with(&self.join(&file.path), |out| {
                file.text.try_for_each(|text| out.write_all(text.as_bytes()))
            }) {
                tracing::warn!("{cause:#}. Its new text is in force from {}", record.display());
                self.unwritten.push(file);
            }
        }
        if !self.unwritten.is_empty() {
            return self.write_record(sealed);
        }
        [self.record_path(), record]
            .iter()
            .filter(|path| path.exists())
            .try_for_each(|path| remove_durably(path))
    }

    fn record_path(&self) -> PathBuf {
        self.settings_path.with_added_extension("pending")
    }
}

fn digest_of(path: &Path) -> Option<String> {
    let (mut file, mut digest, mut buffer) =
        (File::open(path).ok()?, Sha256::new(), Zeroizing::new(vec![0; 1 << 16]));
    loop {
        match file.read(&mut buffer).ok()? {
            0 => return Some(hex::encode(digest.finalize())),
            bytes => digest.update(&buffer[..bytes]),
        }
    }
}

pub(super) fn write_durably(path: &Path, bytes: &[u8]) -> Result<()> {
    write_with(path, |file| file.write_all(bytes))
}

fn write_with(path: &Path, fill: impl FnOnce(&mut BufWriter<&File>) -> io::Result<()>) -> Result<()> {
    let write = || {
        // A link may keep a key on another device.
        let path = &file_to_replace(path)?;
        let folder = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        fs::create_dir_all(folder)?;
        // Only its owner can read a temporary file, which suits a new private key.
        let file = tempfile::NamedTempFile::new_in(folder)?;
        if let Ok(old) = fs::metadata(path) {
            file.as_file().set_permissions(old.permissions())?;
        }
        let mut buffered = BufWriter::new(file.as_file());
        fill(&mut buffered)?;
        buffered.into_inner()?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub(super) fn remove_durably(path: &Path) -> Result<()> {
    fs::remove_file(path)?;
    Ok(File::open(path.parent().context("a file has a folder")?)?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAMES: [&str; 3] = ["cert", "key", "shared"];

    fn texts(folder: &Folder) -> [String; 3] {
        NAMES.map(|name| folder.text(name.as_ref()).unwrap())
    }

    /// A change of all three has been recorded, and has got no further.
    fn recorded(dir: &Path, sealed: Option<SealedFile>) -> Folder {
        let mut folder = Folder { sealed, ..Folder::plain(&dir.join("node.toml")) };
        NAMES.iter().for_each(|name| fs::write(dir.join(name), "old").unwrap());
        folder.unwritten = NAMES.map(|name| folder.replacement(name.as_ref(), "new").unwrap()).into();
        folder.write_record(folder.sealed.as_ref()).unwrap();
        folder
    }

    #[test]
    fn an_interrupted_replacement_is_finished_without_undoing_a_later_one() {
        let dir = tempfile::tempdir().unwrap();
        let folder = recorded(dir.path(), None);
        fs::write(folder.join("cert"), "new").unwrap();
        fs::write(folder.join("shared"), "newer").unwrap();

        folder.reopen().unwrap().replace(Vec::new()).unwrap();
        assert_eq!(texts(&Folder::plain(&folder.settings_path)), ["new", "new", "newer"]);
        assert!(!folder.record_path().exists());
    }

    #[test]
    fn a_file_that_cannot_be_replaced_has_its_new_text_all_the_same() {
        let dir = tempfile::tempdir().unwrap();
        let mut folder = Folder::plain(&dir.path().join("node.toml"));
        fs::create_dir(folder.join("key")).unwrap();
        for (names, text) in [(&NAMES[..], "first"), (&NAMES[1..], "second"), (&NAMES[2..], "third")] {
            let files = names.iter().map(|name| folder.replacement(name.as_ref(), text).unwrap());
            folder = folder.replace(files.collect()).unwrap().reopen().unwrap();
        }
        assert_eq!(texts(&folder), ["first", "second", "third"]);
    }

    /// A1484.
    #[test]
    fn saved_texts_give_way_to_a_later_editions_files_and_not_to_an_earlier_ones() {
        let ca = keybraid_tls::Authority::create("test").unwrap();
        let ann = ca.issue(keybraid_tls::Role::Operator, "ann", &[]).unwrap().credentials().unwrap();
        let after =
            |last: &[Edition]| Edition::sign(&ann, last, Vec::new(), &[].into(), Default::default()).ok();
        let editions = std::iter::successors(after(&[]), |last| after(std::slice::from_ref(last)));
        let editions = Vec::from_iter(editions.take(4).map(|edition| edition.to_text()));
        let dir = tempfile::tempdir().unwrap();
        let mut folder = recorded(dir.path(), None);
        let install = |folder: &Folder, edition: usize, text| {
            fs::write(folder.join(EDITION_FILE), &editions[edition]).unwrap();
            NAMES.iter().for_each(|name| fs::write(folder.join(name), text).unwrap());
        };
        install(&folder, 0, "old");
        folder.unwritten.extend(folder.replacement(EDITION_FILE.as_ref(), &editions[2]));
        folder.write_record(None).unwrap();
        for (edition, expected) in [(1, "new"), (2, "installed"), (3, "installed")] {
            install(&folder, edition, "installed");
            let read = folder.reopen().unwrap();
            assert_eq!(texts(&read), [expected; 3]);
            assert_eq!(read.text(EDITION_FILE.as_ref()).unwrap(), editions[edition.max(2)]);
        }
    }

    #[test]
    fn a_record_in_the_data_folder_is_read_only_with_the_storage_key() {
        let dir = tempfile::tempdir().unwrap();
        let sealed = SealedFile {
            path: dir.path().join("data/configuration"),
            key: StorageKeyFile::new(dir.path().join("storage.key")),
        };
        fs::write(&sealed.key.path, "one key\n".repeat(8)).unwrap();
        let folder = recorded(dir.path(), Some(sealed.clone()));
        assert_eq!(texts(&folder.reopen().unwrap()), ["new"; 3]);
        assert!(!String::from_utf8_lossy(&fs::read(&sealed.path).unwrap()).contains("shared"));
        fs::write(&sealed.key.path, "another".repeat(8)).unwrap();
        assert!(format!("{:#}", folder.reopen().err().unwrap()).contains("another storage key"));
    }
}
