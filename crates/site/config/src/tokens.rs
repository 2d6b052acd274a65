//! A `pkcs11:` URI names a library to run and a PIN to spend, so only a machine's own files may bring in a new one.

use std::path::Path;

use anyhow::{Result, ensure};
use keybraid_tls::{is_loaded, is_uri, uri_in};

use crate::folder::{Folder, Replacement};
use crate::{Loaded, NodeSettings, Update};

/// Before any of the update is loaded.
pub(crate) fn check_names_no_new_key(update: &Update, folder: &Folder) -> Result<()> {
    // A file that does not parse is refused when it is read.
    let settings = update.settings.as_deref().and_then(|text| NodeSettings::parse(text).ok());
    let named =
        settings.iter().flat_map(|it| it.devices.iter().flat_map(|device| &device.key).chain([&it.key]));
    let is_changed = |(path, text): &(&String, &String)| folder.replacement(Path::new(path), text).is_some();
    let files = update.device_files.iter().filter(is_changed).map(|(_, text)| text);
    let sent = [&update.key, &update.mask, &update.second_mask].into_iter().flatten().chain(files);
    let mut uris =
        sent.map(String::as_str).filter(|text| is_uri(text)).chain(named.filter_map(|it| uri_in(it)));
    ensure!(
        uris.all(is_loaded),
        "a change cannot name a key in a token that the node has not used. Put that pkcs11: URI in the file on the \
         node's own machine first, and send the node SIGHUP"
    );
    Ok(())
}

/// Once it is loaded, and before these `files` are written.
pub(crate) fn check_keys_stay(
    update: &Update,
    [old, new]: [&Loaded; 2],
    files: &[Replacement],
) -> Result<()> {
    ensure!(
        update.key.is_none() || new.credentials.is_in_token || !old.credentials.is_in_token,
        "this machine's key is in a token, and a change cannot put one in a file in its place. Run `keybraid request` \
         on the machine, and have that signed"
    );
    let next = new.storage_key().next_path();
    let is_spared = files.iter().all(|file| file.path.file_name() != next.file_name());
    ensure!(is_spared, "{}: the change would choose the next storage key", next.display());
    Ok(())
}

impl Loaded {
    pub fn storage_key(&self) -> crate::StorageKeyFile {
        self.folder.storage_key(&self.settings.storage_key)
    }
}
