//! What `--check` refuses although an agent can run it: layouts in which a tunnel's traffic could go under another key.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use anyhow::Result;

use crate::config::Config;
use crate::devices::charon::Charon;
use crate::devices::wireguard::Setup;
use crate::layout::Layout;

/// Each says what to use instead. A device that is not running is judged by its files alone.
pub(crate) async fn refusals(config: &Config) -> Result<Vec<String>> {
    let (mut all, mut setups) = (Layout::new(config)?.refusals(), BTreeMap::new());
    let has_ipsec = config.tunnels.iter().any(|tunnel| tunnel.ipsec.is_some());
    let foreign = match has_ipsec {
        true => Charon::new(config.vici.clone()).unchecked_connections().await?,
        false => Vec::new(),
    };
    for tunnel in &config.tunnels {
        let Some(rules) = tunnel.firewall_rules()? else { continue };
        let mut found = Vec::from_iter(tunnel.ipsec.iter().flat_map(|it| it.refusals(&foreign)));
        if let Some(settings) = &tunnel.wireguard {
            let setup = match setups.entry((&settings.interface, &settings.file)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => place.insert(Setup::read(settings).await),
            };
            found.extend(setup.refusals(&settings.peer, &rules));
        }
        all.extend(found.iter().map(|why| format!("tunnel {:?}: {why}", tunnel.name)));
    }
    Ok(all)
}
