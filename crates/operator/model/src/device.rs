//! The real equipment that a link may name in place of the simulator, and the sizes that simulated
//! devices take from it.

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
    /// A name for its key IDs, if another device gives the same IDs to other keys.
    pub id_series: Option<String>,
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
        let is_file =
            |path: &&mut PathBuf| !path.to_string_lossy().to_ascii_lowercase().starts_with("pkcs11:");
        for path in identities.filter(is_file).chain([&mut self.ca]) {
            *path = std::path::absolute(folder.join(&path))
                .map_err(|cause| Mistake::at("ends", format!("bad path {path:?}: {cause}")))?;
        }
        Ok(())
    }
}

/// Simulated devices that serve keys of one size, so many to a request, as real ones do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedSizes")]
pub struct DeviceSizes {
    key_bits: u32,
    max_keys_per_request: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table such as { key_bits = 256, max_keys_per_request = 128 }")]
struct UncheckedSizes {
    key_bits: Option<u32>,
    max_keys_per_request: Option<u32>,
}

impl DeviceSizes {
    pub const USUAL: Self = Self { key_bits: 256, max_keys_per_request: 128 };

    pub fn key_bytes(self) -> u32 {
        self.key_bits / 8
    }

    pub fn max_keys_per_request(self) -> u32 {
        self.max_keys_per_request
    }
}

impl TryFrom<UncheckedSizes> for DeviceSizes {
    type Error = &'static str;

    fn try_from(sizes: UncheckedSizes) -> Result<Self, Self::Error> {
        let key_bits = sizes.key_bits.unwrap_or(Self::USUAL.key_bits);
        let max_keys_per_request = sizes.max_keys_per_request.unwrap_or(Self::USUAL.max_keys_per_request);
        if !(8..=8192).contains(&key_bits) || !key_bits.is_multiple_of(8) {
            return Err("`key_bits` must be 8 to 8192, in whole bytes");
        }
        if !(1..=1024).contains(&max_keys_per_request) {
            return Err("`max_keys_per_request` must be 1 to 1024");
        }
        Ok(Self { key_bits, max_keys_per_request })
    }
}
