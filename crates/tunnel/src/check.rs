//! Layouts in which a tunnel's traffic could go under another key. `--check` refuses them, and an agent has the firewall
//! **bar** that traffic: drop it both ways, whatever keys there are. Its other traffic goes on.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;

use crate::config::Config;
use crate::devices::charon::Charon;
use crate::devices::rules::{Gate, Rules, Verdict};
use crate::devices::selectors::Selectors;
use crate::devices::wireguard::{self, Peer};
use crate::devices::{ipsec, wireguard_setup};
use crate::file_keys::FileKeys;
use crate::layout::Layout;

/// The guarded tunnels of one device, and what that last showed.
pub(crate) struct Check {
    pub gate: Gate,
    of_layout: Verdict,
    device: Device,
}

enum Device {
    Ipsec {
        tunnels: Vec<(String, ipsec::Settings, Rules)>,
        charon: Charon,
        foreign: Vec<(String, Selectors)>,
    },
    WireGuard {
        tunnels: Vec<(String, wireguard::Settings, Rules)>,
        live: HashMap<String, Peer>,
    },
}

impl Check {
    pub fn of_each_device(config: &Config) -> Result<Vec<Self>> {
        let mut devices = BTreeMap::new();
        for tunnel in &config.tunnels {
            let Some(rules) = tunnel.firewall_rules()? else { continue };
            let device = devices.entry(rules.gate.clone()).or_insert_with(|| match rules.gate {
                Gate::Ipsec => Device::Ipsec {
                    tunnels: Vec::new(),
                    charon: Charon::new(config.vici.clone()),
                    foreign: Vec::new(),
                },
                Gate::WireGuard(_) => Device::WireGuard { tunnels: Vec::new(), live: HashMap::new() },
            });
            let name = tunnel.name.clone();
            match device {
                Device::Ipsec { tunnels, .. } => {
                    tunnels.extend(tunnel.ipsec.clone().map(|it| (name, it, rules)))
                }
                Device::WireGuard { tunnels, .. } => {
                    tunnels.extend(tunnel.wireguard.clone().map(|it| (name, it, rules)));
                }
            }
        }
        let layout = Layout::new(config)?;
        Ok(devices
            .into_iter()
            .map(|(gate, device)| Self { of_layout: layout.verdict(&gate), gate, device })
            .collect())
    }

    /// A device that does not answer counts as it last did. If it never has, it is judged by its files alone.
    pub async fn look(&mut self) -> Result<()> {
        match &mut self.device {
            Device::Ipsec { charon, foreign, .. } => *foreign = charon.unchecked_connections().await?,
            Device::WireGuard { tunnels, live } => {
                if let Ok((_, peers)) = wireguard::dump(&tunnels[0].1.interface).await {
                    *live = peers;
                }
            }
        }
        Ok(())
    }

    pub fn verdict(&self, others_keys: &FileKeys) -> Verdict {
        let mut verdict = self.of_layout.clone();
        match &self.device {
            Device::Ipsec { tunnels, foreign, .. } => {
                for (name, settings, rules) in tunnels {
                    for why in settings.refusals(foreign) {
                        verdict.refuse(name, &why, rules.flows.iter().cloned());
                    }
                }
            }
            Device::WireGuard { tunnels, live } => {
                wireguard_setup::judge(tunnels, live, others_keys, &mut verdict)
            }
        }
        verdict
    }
}
