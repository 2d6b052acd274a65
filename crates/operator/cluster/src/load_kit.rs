//! What a load generator needs to play a scenario's pairs, from this machine or another.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result};
use keybraid_config::NetworkMap;
use keybraid_tls::{Pem, Trust};
use serde::{Deserialize, Serialize};

use crate::files;
use crate::layout::{CA, MAP, PAIRS};

pub struct LoadKit {
    pub trust: Trust,
    /// Has each node's `url`.
    pub map: NetworkMap,
    /// By SAE ID.
    pub identities: HashMap<String, Pem>,
}

/// A line of `pairs.jsonl`. With two files each, 100,000 identities would fill 800 MB.
#[derive(Serialize, Deserialize)]
struct Line {
    name: String,
    cert: String,
    key: zeroize::Zeroizing<String>,
}

impl LoadKit {
    /// Reads a network's `load` folder, or a copy of it.
    pub fn read(folder: &Path) -> Result<Self> {
        Ok(Self {
            identities: read_pairs(folder)?,
            trust: Trust::load([folder.join(CA)])?,
            map: files::parse(&folder.join(MAP), NetworkMap::parse)?,
        })
    }

    pub fn identity(&self, name: &str) -> Result<&Pem> {
        self.identities.get(name).with_context(|| format!("{PAIRS} has no identity for {name:?}"))
    }
}

pub(crate) fn read_pairs(folder: &Path) -> Result<HashMap<String, Pem>> {
    files::parse(&folder.join(PAIRS), |text| {
        let lines = serde_json::Deserializer::from_str(text).into_iter();
        lines.map(|line| Ok(line.map(|Line { name, cert, key }| (name, Pem { cert, key }))?)).collect()
    })
}

pub(crate) fn pair_line(name: &str, Pem { cert, key }: Pem) -> Result<String> {
    Ok(serde_json::to_string(&Line { name: name.into(), cert, key })? + "\n")
}
