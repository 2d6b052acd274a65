//! What a node learns of the past from an edition's records. The map and the directory have only the present.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::Read;

use anyhow::Result;
use keybraid_core::NodeId;
use serde::Deserialize;
use serde::de::IgnoredAny;
use sha2::{Digest, Sha256};
use struson::reader::json_path::json_path;
use struson::reader::{JsonReader, JsonStreamReader, ReaderSettings};

use super::map::NetworkMap;
use super::settings::NodeSettings;

/// Applications whose keys are all kept, wanted or not.
const MOST_KEPT_WHOLE: usize = 10_000;

#[derive(Default)]
pub(super) struct Past {
    /// In the order of the map's.
    nodes: Vec<Node>,
    /// In order, a digest of each name with how one of its keys' IDs begins, and how often the name had been revoked
    /// when it got that key.
    keys: Vec<([u8; 16], u32)>,
    /// Of those beginnings.
    lengths: BTreeSet<usize>,
}

#[derive(Deserialize)]
struct Node {
    /// Its latest, whether or not it still has that.
    standby: Option<IgnoredAny>,
}

impl Past {
    /// Of a large directory it keeps the keys of only the applications that are `wanted`. Damaged records show nothing until they are mended.
    pub fn read(records: impl Read, wanted: impl Fn(&str) -> bool) -> Self {
        Self::read_soundly(records, wanted).unwrap_or_default()
    }

    /// The inventory is one string of JSON, which may be too large to hold.
    fn read_soundly(records: impl Read, wanted: impl Fn(&str) -> bool) -> Result<Self> {
        let (mut records, mut past) = (streamed(records), Self::default());
        records.seek_to(&json_path!["inventory.json"])?;
        for_each_member(&mut streamed(records.next_string_reader()?), |inventory, name| match &*name {
            "nodes" => Ok(inventory.deserialize_next().map(|nodes| past.nodes = nodes)?),
            "keys" => for_each_member(inventory, |keys, name| match &*name {
                "applications" => past.read_keys(keys, &wanted),
                _ => Ok(keys.skip_value()?),
            }),
            _ => Ok(inventory.skip_value()?),
        })?;
        Ok(past)
    }

    fn read_keys(&mut self, json: &mut impl JsonReader, wanted: impl Fn(&str) -> bool) -> Result<()> {
        let (mut count, mut others) = (0, Vec::new());
        for_each_member(json, |json, name| {
            count += 1;
            let list = match wanted(&name) {
                true => &mut self.keys,
                false if count <= MOST_KEPT_WHOLE => &mut others,
                false => return Ok(json.skip_value()?),
            };
            for_each_member(json, |json, key| {
                self.lengths.insert(key.len());
                list.push((digest(&name, &key), json.deserialize_next()?));
                Ok(())
            })
        })?;
        self.keys.extend(others.into_iter().filter(|_| count <= MOST_KEPT_WHOLE));
        self.keys.sort_unstable();
        Ok(())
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
        self.lengths.iter().filter_map(|length| key_id.get(..*length)).any(|key| {
            let found = self.keys.binary_search_by_key(&digest(name, key), |(digest, _)| *digest);
            found.is_ok_and(|place| self.keys[place].1 < times)
        })
    }
}

fn digest(name: &str, key: &str) -> [u8; 16] {
    let all =
        Sha256::new().chain_update(name.len().to_le_bytes()).chain_update(name).chain_update(key).finalize();
    *all.first_chunk().expect("it is longer")
}

fn streamed<R: Read>(json: R) -> JsonStreamReader<R> {
    JsonStreamReader::new_custom(json, ReaderSettings { track_path: false, ..ReaderSettings::default() })
}

/// `read` is given each member's name, and takes its value.
fn for_each_member<J: JsonReader>(
    json: &mut J,
    mut read: impl FnMut(&mut J, String) -> Result<()>,
) -> Result<()> {
    json.begin_object()?;
    while json.has_next()? {
        let name = json.next_name_owned()?;
        read(json, name)?;
    }
    Ok(json.end_object()?)
}

/// Each node's present and former witnesses, by its signed settings. A node has no list if those cannot be read.
pub(super) fn witness_lists(
    records: impl Read,
    ids: &HashMap<String, NodeId>,
) -> BTreeMap<NodeId, Vec<Vec<NodeId>>> {
    let mut all = BTreeMap::from_iter(ids.values().map(|id| (*id, Vec::new())));
    let _ = for_each_member(&mut streamed(records), |files, path| {
        let name = path.strip_prefix("nodes/").and_then(|rest| rest.strip_suffix("/node.toml"));
        let Some(id) = name.and_then(|name| ids.get(name)) else { return Ok(files.skip_value()?) };
        if let Ok(settings) = NodeSettings::parse(&files.next_string()?) {
            let lists = settings.former_witnesses.iter().chain([&settings.witnesses]);
            all.insert(
                *id,
                lists.map(|list| list.iter().filter_map(|it| ids.get(it).copied()).collect()).collect(),
            );
        }
        Ok(())
    });
    all
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_large_directory_keeps_only_the_wanted_keys_and_damaged_records_keep_none() {
        for others in [1, MOST_KEPT_WHOLE] {
            let mut keys = BTreeMap::from_iter((0..others).map(|it| (format!("app{it}"), json!({"ab": 0}))));
            keys.insert("é \"here\"".into(), json!({"abc": 1, "de": 0}));
            let inventory =
                json!({"a": [{}], "keys": {"applications": keys, "z": 1}, "nodes": [{"standby": null}]});
            let records = json!({"ca.pem": "", "inventory.json": format!("{inventory:#}")}).to_string();
            let past = Past::read(records.as_bytes(), |name| name.starts_with('é'));
            let had = |key, times| past.had_key_before("é \"here\"", key, times);
            assert!(
                had("abcd", 2) && had("def", 1) && !had("abcd", 1) && !had("ab", 2) && past.nodes.len() == 1
            );
            assert_eq!(past.had_key_before("app0", "abc", 1), others == 1);
            assert!(Past::read(&records.as_bytes()[..records.len() - 9], |_| true).keys.is_empty());
        }
    }
}
