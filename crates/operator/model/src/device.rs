//! The real equipment that a link may name in place of the simulator.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::source::{FileError, Mistake, Source, exactly_two, in_range, require};

/// A pair of ETSI 014 devices. Loading makes its paths absolute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Device {
    /// The CA that signed the devices' server certificates.
    pub ca: PathBuf,
    /// In the order of the link's `ends`.
    #[serde(deserialize_with = "exactly_two")]
    pub ends: [DeviceEnd; 2],
    /// Overrides the key size in the device's status.
    pub key_bits: Option<u32>,
    /// Overrides the batch limit in the device's status.
    pub max_keys_per_request: Option<u32>,
    /// Overrides how many keys the device's status says it can hold.
    pub store_keys: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeviceEnd {
    pub url: String,
    /// What the device calls the node at this end.
    pub sae_id: String,
    /// The node's client certificate and key for the device.
    pub cert: PathBuf,
    pub key: PathBuf,
    /// The name in the device's certificate, if not the URL's host.
    pub server_name: Option<String>,
}

impl Device {
    /// Loads a file that holds one device table.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let source = Source::read(path)?;
        let mut device: Self = source.parse()?;
        device.resolve(source.folder()).map_err(|mistake| source.locate(mistake))?;
        Ok(device)
    }

    pub(crate) fn resolve(&mut self, folder: &Path) -> Result<(), Mistake> {
        require(self.key_bits.is_none_or(|bits| bits > 0 && bits % 8 == 0), "key_bits", || {
            "`key_bits` must be a whole number of bytes".into()
        })?;
        for (key, limit) in
            [("max_keys_per_request", self.max_keys_per_request), ("store_keys", self.store_keys)]
        {
            in_range(key, limit.unwrap_or(1), 1..=u32::MAX)?;
        }
        for DeviceEnd { url, .. } in &self.ends {
            require(url.starts_with("https://"), "ends", || format!("{url:?} must start with https://"))?;
        }
        let identities = self.ends.iter_mut().flat_map(|end| [&mut end.cert, &mut end.key]);
        for path in identities.chain([&mut self.ca]) {
            *path = std::path::absolute(folder.join(&path))
                .map_err(|cause| Mistake::at("ends", format!("bad path {path:?}: {cause}")))?;
        }
        Ok(())
    }
}
