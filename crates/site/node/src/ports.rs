//! The addresses that a node listens on, bound before anything is written.

use anyhow::Result;
use keybraid_config::Loaded;
use keybraid_https::Port;

use crate::descriptors::Allowance;

/// With how many connections each may hold.
pub struct Ports {
    pub api: Port,
    pub peer: Port,
    pub monitor: Option<Port>,
    pub allowance: Allowance,
}

impl Ports {
    pub fn bind(config: &Loaded) -> Result<Self> {
        let settings = &config.settings;
        Ok(Self {
            api: Port::bind(settings.api_listen)?,
            peer: Port::bind(settings.peer_listen)?,
            monitor: settings.monitor_listen.map(Port::bind).transpose()?,
            allowance: Allowance::of(config)?,
        })
    }
}
