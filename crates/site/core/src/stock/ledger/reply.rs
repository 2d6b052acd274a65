//! Which keys a token has had, for its [retries](super::retries).

use crate::KeyId;
use crate::facts::Ticket;
use crate::wire::StockId;

/// A busy node has millions, so the usual one is small.
pub(super) enum Reply {
    /// It has one key at most, which is still here, and no retry has had that.
    Plain(StockId, Option<KeyId>),
    Other(Box<Details>),
}

pub(super) struct Details {
    stock: StockId,
    ids: Vec<KeyId>,
    /// How many of `ids` are still in the ledger, or have only just ended.
    left: u32,
    /// No ticket up to this one covers the last renewal of its keys.
    pub renewed_after: Ticket,
    /// A retry has been sent them in this run.
    pub is_seen: bool,
    /// The key whose deed is kept for the rest of its batch.
    pub ended: Option<KeyId>,
}

impl Reply {
    pub fn new(stock: StockId) -> Self {
        Self::Plain(stock, None)
    }

    pub fn stock(&self) -> StockId {
        match self {
            Self::Plain(stock, _) => *stock,
            Self::Other(details) => details.stock,
        }
    }

    /// In order. There are none until the request has been filled.
    pub fn ids(&self) -> &[KeyId] {
        match self {
            Self::Plain(_, id) => id.as_slice(),
            Self::Other(details) => &details.ids,
        }
    }

    pub fn details(&self) -> Option<&Details> {
        if let Self::Other(details) = self { Some(details) } else { None }
    }

    pub fn details_mut(&mut self) -> &mut Details {
        if let Self::Plain(stock, id) = *self {
            let (ids, left, (renewed_after, is_seen, ended)) =
                (Vec::from_iter(id), id.is_some().into(), Default::default());
            *self = Self::Other(Details { stock, ids, left, renewed_after, is_seen, ended }.into());
        }
        let Self::Other(details) = self else { unreachable!("it has just been given them") };
        details
    }

    /// It forgets its keys, for those of another stock.
    pub fn move_to(&mut self, stock: StockId) {
        let details = self.details_mut();
        (details.stock, details.ids, details.left, details.ended) = (stock, Vec::new(), 0, None);
    }

    pub fn add(&mut self, id: KeyId) {
        if let Self::Plain(_, only @ None) = self {
            return *only = Some(id);
        }
        let Details { ids, left, .. } = self.details_mut();
        ids.insert(ids.partition_point(|earlier| *earlier < id), id);
        *left += 1;
    }

    /// The key has left. Returns whether it was the last.
    pub fn release(&mut self, id: KeyId) -> bool {
        match self {
            Self::Plain(_, only) => *only == Some(id),
            Self::Other(details) if details.ids.contains(&id) => {
                details.left -= 1;
                details.left == 0
            }
            Self::Other(_) => false,
        }
    }

    /// For a key that has been [released](Self::release), as if it had never been added.
    pub fn remove(&mut self, id: KeyId) {
        if let Self::Other(details) = self {
            details.ids.retain(|other| *other != id);
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_token_takes_48_bytes_in_its_table() {
        assert_eq!(size_of::<(super::super::key::Call, super::Reply)>(), 48);
    }
}
