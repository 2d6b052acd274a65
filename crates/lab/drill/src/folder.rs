//! Where a drill's cluster keeps its files.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

/// `/tmp` is often in memory, where a sync costs nothing. This one outlasts reboots, so it is not.
const ON_DISK: &str = "/var/tmp";

pub(crate) enum Folder {
    Kept(PathBuf),
    Temporary(TempDir),
}

impl Folder {
    pub fn new(kept: Option<&Path>) -> Result<Self> {
        if let Some(path) = kept {
            let is_empty = !path.read_dir().is_ok_and(|mut entries| entries.next().is_some());
            ensure!(is_empty, "{} is not empty, and a drill starts from nothing", path.display());
            std::fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
            return Ok(Self::Kept(path.into()));
        }
        let parent = PathBuf::from(std::env::var_os("TMPDIR").unwrap_or(ON_DISK.into()));
        let folder = TempDir::with_prefix_in("keybraid-", &parent);
        folder.map(Self::Temporary).with_context(|| format!("cannot create a folder in {}", parent.display()))
    }

    pub fn path(&self) -> &Path {
        match self {
            Self::Kept(path) => path,
            Self::Temporary(folder) => folder.path(),
        }
    }

    pub fn is_in_memory(&self) -> bool {
        const TMPFS_MAGIC: u32 = 0x0102_1994;
        rustix::fs::statfs(self.path()).is_ok_and(|system| system.f_type as u32 == TMPFS_MAGIC)
    }
}

/// The files of a node's data folder at one moment.
#[derive(Default)]
pub(crate) struct DiskImage(Vec<(PathBuf, Vec<u8>)>);

impl DiskImage {
    pub fn of(data: &Path) -> std::io::Result<Self> {
        let read = |path: PathBuf| std::fs::read(&path).map(|bytes| (path, bytes));
        files_under(data).map(read).collect::<Result<_, _>>().map(Self)
    }

    /// Leaves the folder with these files and no others.
    pub fn restore(self, data: &Path) -> std::io::Result<()> {
        files_under(data).try_for_each(std::fs::remove_file)?;
        self.0.into_iter().try_for_each(|(path, bytes)| std::fs::write(path, bytes))
    }
}

pub(crate) fn files_under(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = walkdir::WalkDir::new(folder).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_image_undoes_every_later_change() {
        let data = TempDir::new().unwrap();
        let [changed, added] = ["changed", "added"].map(|name| data.path().join(name));
        std::fs::write(&changed, "old").unwrap();
        let image = DiskImage::of(data.path()).unwrap();
        std::fs::write(&changed, "new and longer").unwrap();
        std::fs::write(&added, "new").unwrap();

        image.restore(data.path()).unwrap();
        assert_eq!(std::fs::read(&changed).unwrap(), b"old");
        assert!(!added.exists());

        DiskImage::default().restore(data.path()).unwrap();
        assert_eq!(files_under(data.path()).count(), 0);
    }

    #[test]
    fn a_folder_with_files_is_refused() {
        let used = TempDir::new().unwrap();
        std::fs::write(used.path().join("notes"), "").unwrap();
        assert!(Folder::new(Some(used.path())).is_err());
    }
}
