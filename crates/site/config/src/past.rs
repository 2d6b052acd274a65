//! What a node learns of the past from an edition's records. The map and the directory have only the present.

use std::collections::{BTreeMap, HashMap};

use keybraid_core::NodeId;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::map::NetworkMap;
use super::settings::NodeSettings;

/// Applications, each of which takes some hundreds of bytes.
const MOST_KEPT_WHOLE: usize = 10_000;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Past {
    /// In the order of the map's.
    nodes: Vec<Node>,
    keys: Keys,
}

#[derive(Deserialize)]
struct Node {
    /// Its latest, whether or not it still has that.
    standby: Option<IgnoredAny>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Keys {
    /// By name, how each key's ID begins, and how often the name had been revoked when it got that key.
    applications: HashMap<String, BTreeMap<String, u32>>,
}

impl Past {
    /// Of a large directory it keeps the keys of only the applications that are `wanted`. Damaged records show nothing until they are mended.
    pub fn parse(records: &str, wanted: impl Fn(&str) -> bool) -> Self {
        #[derive(Deserialize)]
        struct Records {
            #[serde(rename = "inventory.json")]
            inventory: String,
        }
        let parsed =
            serde_json::from_str(records).and_then(|Records { inventory }| serde_json::from_str(&inventory));
        let mut past: Self = parsed.unwrap_or_default();
        if past.keys.applications.len() > MOST_KEPT_WHOLE {
            past.keys.applications.retain(|name, _| wanted(name));
            past.keys.applications.shrink_to_fit();
        }
        past
    }

    /// The nodes that have had a standby, and have none now. A map alone may be from before one was added.
    pub fn removed_standbys(&self, map: &NetworkMap) -> impl Iterator<Item = NodeId> {
        let nodes = self.nodes.iter().zip(&map.nodes).zip(0..);
        nodes
            .filter(|((had, has), _)| had.standby.is_some() && has.standby.is_none())
            .map(|(_, id)| NodeId(id))
    }

    /// Whether the application had this key before it had been revoked so many `times`.
    pub fn had_key_before(&self, name: &str, key_id: &str, times: u32) -> bool {
        self.keys
            .applications
            .get(name)
            .into_iter()
            .flatten()
            .any(|(key, then)| key_id.starts_with(key) && *then < times)
    }
}

/// Each node's present and former witnesses, by its signed settings. A node has no list if those cannot be read.
pub(super) fn witness_lists(
    records: &str,
    ids: &HashMap<String, NodeId>,
) -> BTreeMap<NodeId, Vec<Vec<NodeId>>> {
    let files: HashMap<String, String> = serde_json::from_str(records).unwrap_or_default();
    let lists_of = |name: &String| {
        let settings = NodeSettings::parse(files.get(&format!("nodes/{name}/node.toml"))?).ok()?;
        let lists = settings.former_witnesses.iter().chain([&settings.witnesses]);
        Some(lists.map(|list| list.iter().filter_map(|it| ids.get(it).copied()).collect()).collect())
    };
    ids.iter().map(|(name, id)| (*id, lists_of(name).unwrap_or_default())).collect()
}
