//! What this machine has yet to do, stored so that no restart forgets it.

use rusqlite::Result;
use rusqlite::types::Value;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::table::{Table, checksum, values_of};
use crate::host::Pair;
use crate::messages::Status;

const DUTIES_IN_A_PAGE: i64 = 16;

/// Trouble in one holds up no other.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Queue {
    pub pair: Pair,
    pub peer: String,
    /// Otherwise its duties need only our own machines.
    pub calls_peer: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// The peer has voided these keys, which every holder must hear.
    End(Vec<Uuid>),
    /// Likewise, all those with pads up to this one.
    EndUpTo(Uuid),
    /// Likewise, the claimed ones among these. It stands beside an `End`, since release 0.5.0 would drop it.
    Withdraw(Vec<Uuid>),
    /// The peer must void these keys. An acknowledgement of the first settles those that it names.
    Void(Vec<Uuid>),
    /// The peer must hear how its void has ended, or that it goes on.
    Acknowledge {
        callback: String,
        outcomes: Vec<(Uuid, Status)>,
        #[serde(default)]
        goes_on: bool,
    },
}

fn text(value: &impl Serialize) -> Value {
    serde_json::to_string(value).expect("it is plain data").into()
}

fn queue(pair: &Pair, peer: &str, calls_peer: bool) -> Value {
    text(&Queue { pair: pair.clone(), peer: peer.into(), calls_peer })
}

impl Table<'_> {
    /// It lapses after `keep_s`, by when its keys have expired. Returns its place.
    pub fn owe(&self, pair: &Pair, peer: &str, duty: &Duty, keep_s: u32) -> Result<i64> {
        let calls_peer = matches!(duty, Duty::Void(_) | Duty::Acknowledge { .. });
        let id = if let Duty::Void(ids) | Duty::End(ids) | Duty::Withdraw(ids) = duty {
            ids.first().map(Uuid::as_bytes)
        } else {
            None
        };
        let (values, until) =
            ([queue(pair, peer, calls_peer), text(duty)], self.now.saturating_add(keep_s.into()));
        // A peer repeats its void for as long as a holder is silent.
        if let Duty::End(_) | Duty::Withdraw(_) = duty {
            self.execute(
                "DELETE FROM duties INDEXED BY duties_by_id WHERE id = ? AND queue = ? AND duty = ? AND until <= ?",
                (id, &values[0], &values[1], until),
            )?;
        }
        self.execute(
            "INSERT INTO duties VALUES (NULL, ?, ?, ?, ?, ?)",
            (&values[0], id, until, &values[1], checksum(&values)),
        )?;
        Ok(self.database.last_insert_rowid())
    }

    pub fn queues(&self) -> Result<Vec<Queue>> {
        self.select_queues("SELECT DISTINCT queue FROM duties")
    }

    /// Those with a [`Duty::Void`], which is the only duty to call a peer that has an ID.
    pub fn queues_of_voids(&self) -> Result<Vec<Queue>> {
        let queues = self.select_queues("SELECT DISTINCT queue FROM duties WHERE id NOT NULL")?;
        Ok(queues.into_iter().filter(|queue| queue.calls_peer).collect())
    }

    fn select_queues(&self, statement: &str) -> Result<Vec<Queue>> {
        let mut select = self.database.prepare_cached(statement)?;
        let names: Vec<Option<String>> =
            select.query_map([], |row| Ok(row.get(0).ok()))?.collect::<Result<_>>()?;
        Ok(names.iter().flatten().filter_map(|name| serde_json::from_str(name).ok()).collect())
    }

    /// The next few after this place. One that is damaged is `None`.
    pub fn duties(&self, queue: &Queue, after: i64) -> Result<Vec<(i64, Option<Duty>)>> {
        let mut select = self.database.prepare_cached(
            "SELECT queue, duty, sum, place FROM duties WHERE queue = ? AND place > ? ORDER BY place LIMIT ?",
        )?;
        let read = |row: &rusqlite::Row| {
            let values = values_of(row, 3);
            let duty = match &values[1] {
                Value::Text(duty) if checksum(&values[..2]) == values[2] => serde_json::from_str(duty).ok(),
                _ => None,
            };
            Ok((row.get(3)?, duty))
        };
        select.query_map((text(queue), after, DUTIES_IN_A_PAGE), read)?.collect()
    }

    pub fn settle(&self, place: i64) -> Result<()> {
        self.execute("DELETE FROM duties WHERE place = ?", [place])
    }

    /// The peer has acknowledged a void of these. Returns whether any was owed.
    pub fn settle_voids(&self, pair: &Pair, peer: &str, ids: &[Uuid]) -> Result<bool> {
        const TAKE: &str =
            "DELETE FROM duties INDEXED BY duties_by_id WHERE id = ? AND queue = ? RETURNING duty, until";
        let (queue, mut take) = (queue(pair, peer, true), self.database.prepare_cached(TAKE)?);
        let mut taken = Vec::<(String, i64)>::new();
        for id in ids {
            let read = |row: &rusqlite::Row| Ok(row.try_into().unwrap_or_default());
            taken.extend(take.query_map((id.as_bytes(), &queue), read)?.collect::<Result<Vec<_>>>()?);
        }
        for (duty, until) in &taken {
            let Ok(Duty::Void(mut rest)) = serde_json::from_str(duty) else { continue };
            rest.retain(|id| !ids.contains(id));
            if !rest.is_empty() {
                self.owe(pair, peer, &Duty::Void(rest), (until - self.now).try_into().unwrap_or(0))?;
            }
        }
        Ok(!taken.is_empty())
    }
}
