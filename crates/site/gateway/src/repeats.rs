//! Whether a key that a peer sends again has the bytes that it had before.

use std::collections::HashMap;

use uuid::Uuid;

use crate::book::{Print, Row};
use crate::import::under;
use crate::{Failure, Gateway, Route};

pub type Prints = HashMap<Uuid, Print>;

impl Gateway {
    /// Fails if some row hides other bytes than were `offered`. Returns whether all could be compared: by a print where
    /// one of the gateway's books has it, and otherwise by the pad, while the gateway holds that.
    pub(crate) async fn compare(
        &self,
        route: &Route,
        rows: &[Row],
        offered: &Prints,
    ) -> Result<bool, Failure> {
        let entries = Vec::from_iter(rows.iter().flat_map(|row| &row.entry));
        let by_pad = Prints::from_iter(entries.iter().filter_map(|it| Some((it.pad, it.print?))));
        let mut unprinted =
            Vec::from_iter(entries.iter().map(|it| it.pad).filter(|pad| !by_pad.contains_key(pad)));
        unprinted.sort_unstable();
        unprinted.dedup();
        let (pads, mut are_all_compared) = (self.own_pads(route, unprinted).await.unwrap_or_default(), true);
        for entry in entries {
            let by_its_pad = || {
                let pad = pads.get(&entry.pad).filter(|pad| pad.bytes.len() == entry.hidden.len())?;
                Some(Print::of(entry.id, &under(&entry.hidden, pad.bytes.clone())))
            };
            match by_pad.get(&entry.pad).copied().or_else(by_its_pad) {
                None => are_all_compared = false,
                Some(first) if offered.get(&entry.id) == Some(&first) => {}
                Some(_) => {
                    return Err(Failure::Invalid(format!("key {} came before with another value", entry.id)));
                }
            }
        }
        Ok(are_all_compared)
    }
}
