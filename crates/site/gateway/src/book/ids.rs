//! This machine's part of the [registers](crate::register): each ID, with the pairs that have asked to have it.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::types::Value;
use rusqlite::{OptionalExtension, Params, Result};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use uuid::Uuid;

use super::table::{Table, values_of};
use crate::host::{Pair, Revoked};
use crate::planted::{self, Bug};
use crate::register::Roster;

pub const IDS_IN_A_PAGE: usize = 1024;

/// Stands for the holders of a pair's two names between two revocations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner(Uuid);

impl Owner {
    /// With no counts it is any holders of those names, as for a row whose key an earlier release has dropped.
    pub fn of(pair: &Pair, revoked: Option<Revoked>) -> Self {
        let digest = Sha256::digest(serde_json::to_vec(&(pair, revoked)).expect("it is plain data"));
        Self(Uuid::from_bytes(*digest.first_chunk().expect("a digest is longer")))
    }
}

/// An ID, its owner, and how much longer it is remembered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Listing(pub Uuid, pub Owner, pub u32);

/// What was known of some IDs when a pair asked about them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// Another pair had asked to have these.
    pub taken: BTreeSet<Uuid>,
    /// This pair had.
    pub seen: BTreeSet<Uuid>,
    /// This pair had some ID, among these or not.
    pub has_any: bool,
}

impl Findings {
    pub fn add(&mut self, other: Self) {
        self.taken.extend(other.taken);
        self.seen.extend(other.seen);
        self.has_any |= other.has_any;
    }
}

impl Table<'_> {
    pub fn find_ids(&self, pair: &Pair, revoked: Revoked, ids: &[Uuid]) -> Result<Findings> {
        let (own, mut findings) = ([Some(revoked), None].map(|it| Owner::of(pair, it)), Findings::default());
        for id in ids {
            for (_, Listing(id, owner, _)) in self.listings("WHERE id = ?", [id.as_bytes()])? {
                match own.contains(&owner) {
                    true => findings.seen.insert(id),
                    false => !planted::has(Bug::IdsByPair) && findings.taken.insert(id),
                };
            }
        }
        let any = self.listings("WHERE owner IN (?, ?) LIMIT 1", own.map(|it| it.0.into_bytes()))?;
        Ok(Findings { has_any: !any.is_empty(), ..findings })
    }

    /// One that is to be kept for longer than before takes a new place, so that the next page has it.
    pub fn list_id(&self, Listing(id, owner, keep_s): Listing) -> Result<()> {
        let (id, owner) = (id.as_bytes().to_vec(), owner.0.as_bytes().to_vec());
        let until = self.now.saturating_add(keep_s.into());
        let mut select = self.database.prepare_cached("SELECT until FROM ids WHERE id = ? AND owner = ?")?;
        if select.query_row((&id, &owner), |row| Ok(row.get(0).ok())).optional()?.flatten() >= Some(until) {
            return Ok(());
        }
        let values: [Value; 3] = [id.into(), owner.into(), until.into()];
        let [id, owner, until] = &values;
        self.execute(
            "REPLACE INTO ids VALUES (NULL, ?, ?, ?, ?)",
            (id, owner, until, self.seal.of("ids", &values)),
        )
    }

    /// The next [`IDS_IN_A_PAGE`] after this place, each with its own.
    pub fn page_of_ids(&self, after: i64) -> Result<Vec<(i64, Listing)>> {
        self.listings("WHERE place > ? ORDER BY place LIMIT ?", [after, IDS_IN_A_PAGE as i64])
    }

    /// For how much longer the last of them is remembered.
    pub fn ids_kept_s(&self) -> Result<u32> {
        let last = self.listings("ORDER BY until DESC LIMIT 1", [])?;
        Ok(last.first().map_or(0, |(_, Listing(.., keep_s))| keep_s.saturating_add(1)))
    }

    /// The book has every ID that this gateway's register had before it came to these nodes.
    pub fn note_keepers(&self, gateway: &str, nodes: &Roster) -> Result<()> {
        let nodes = serde_json::to_string(nodes).expect("they are plain data");
        let values: [Value; 2] = [gateway.to_string().into(), nodes.into()];
        self.execute(
            "REPLACE INTO keepers VALUES (?, ?, ?)",
            (&values[0], &values[1], self.seal.of("keepers", &values)),
        )
    }

    /// By gateway. A damaged note counts as none.
    pub fn keepers_noted(&self) -> Result<BTreeMap<String, Roster>> {
        let mut select = self.database.prepare_cached("SELECT gateway, nodes, seal FROM keepers")?;
        let note = |values: Vec<Value>| {
            let [Value::Text(gateway), Value::Text(nodes), Value::Blob(seal)] = &values[..] else {
                return None;
            };
            let nodes = serde_json::from_str(nodes).ok()?;
            (*seal == self.seal.of("keepers", &values[..2])).then(|| (gateway.clone(), nodes))
        };
        select.query_map([], |row| Ok(note(values_of(row, 3))))?.filter_map(Result::transpose).collect()
    }

    fn listings(&self, condition: &str, values: impl Params) -> Result<Vec<(i64, Listing)>> {
        let mut select = self
            .database
            .prepare_cached(&format!("SELECT id, owner, until, seal, place FROM ids {condition}"))?;
        let rows = select.query_map(values, |row| Ok((row.get(4)?, values_of(row, 4))))?;
        let mut listings = Vec::new();
        for (place, values) in rows.collect::<Result<Vec<(i64, _)>>>()? {
            match self.listing(&values) {
                Some(listing) => listings.push((place, listing)),
                None => {
                    self.note_damage();
                    self.execute("DELETE FROM ids WHERE place = ?", [place])?;
                    self.execute("DELETE FROM keepers", [])?;
                }
            }
        }
        Ok(listings)
    }

    fn listing(&self, values: &[Value]) -> Option<Listing> {
        let [Value::Blob(id), Value::Blob(owner), Value::Integer(until), Value::Blob(seal)] = values else {
            return None;
        };
        let (id, owner) = (Uuid::from_slice(id).ok()?, Owner(Uuid::from_slice(owner).ok()?));
        (*seal == self.seal.of("ids", &values[..3])).then(|| Listing(id, owner, self.time_left_s(*until)))
    }
}
