//! A copy of the file that an agent last ran with, so that a slip in that leaves no tunnel unguarded at boot.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::config::Config;
use crate::devices::firewall::mark_of;

pub(crate) fn keep(config: &Config) -> Result<()> {
    let copy = copy_of(&config.file)?;
    let write = || {
        std::fs::create_dir_all(copy.parent().expect("it is in a folder"))?;
        anyhow::Ok(keybraid_tls::replace_file(&copy, &config.text)?)
    };
    write().with_context(|| format!("cannot keep a copy of the file for `--guard` in {}", copy.display()))
}

pub(crate) fn read(file: &Path) -> Result<Config> {
    Config::read_as(&copy_of(file)?, file)
}

fn copy_of(file: &Path) -> Result<PathBuf> {
    let folder = std::env::var_os("STATE_DIRECTORY").unwrap_or("/var/lib/keybraid-tunnel".into());
    Ok(Path::new(&folder).join(mark_of(&std::path::absolute(file)?)).with_extension("toml"))
}
