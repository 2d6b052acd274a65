//! A map with an entry for each token that is in use, of which a busy node has millions.

use std::collections::HashMap;

use super::key::Call;

/// A table stops its node while it grows, so there are this many. A token is a digest, and its first byte chooses one.
const TABLES: usize = 256;

/// A caller can search for tokens that a fixed hasher would put together. Nothing sees their order, so a run can be repeated.
type Table<Value> = HashMap<Call, Value, foldhash::fast::RandomState>;

pub(super) struct ByCall<Value> {
    /// There are none until the first entry.
    tables: Vec<Table<Value>>,
    len: usize,
}

impl<Value> Default for ByCall<Value> {
    fn default() -> Self {
        Self { tables: Vec::new(), len: 0 }
    }
}

fn table_of((token, _): &Call) -> usize {
    token[0].into()
}

impl<Value> ByCall<Value> {
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, call: &Call) -> Option<&Value> {
        self.tables.get(table_of(call))?.get(call)
    }

    pub fn get_mut(&mut self, call: &Call) -> Option<&mut Value> {
        self.tables.get_mut(table_of(call))?.get_mut(call)
    }

    pub fn get_or_insert_with(&mut self, call: Call, new: impl FnOnce() -> Value) -> &mut Value {
        self.tables.resize_with(TABLES, Table::default);
        let table = &mut self.tables[table_of(&call)];
        // Each entry that leaves can use up a slot, and a table that is over half full would double to clear those.
        if table.len() == table.capacity() {
            let mut cleared = Table::with_capacity_and_hasher(table.len() * 9 / 8 + 1, Default::default());
            cleared.extend(table.drain());
            *table = cleared;
        }
        table.entry(call).or_insert_with(|| {
            self.len += 1;
            new()
        })
    }

    pub fn remove(&mut self, call: &Call) {
        let Some(table) = self.tables.get_mut(table_of(call)) else { return };
        self.len -= usize::from(table.remove(call).is_some());
        if table.len() < table.capacity() / 8 {
            table.shrink_to(2 * table.len());
        }
    }

    /// Each item frees a little.
    pub fn into_scrap(self) -> impl Iterator<Item = ()> {
        self.tables.into_iter().flatten().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_flow_of_tokens_does_not_grow_a_table() {
        const HELD: u128 = 700;
        let (mut calls, call) = (ByCall::default(), |number: u128| (number.to_be_bytes(), [0; 2]));
        for number in 0..100 * HELD {
            calls.get_or_insert_with(call(number + HELD), || ());
            calls.remove(&call(number));
            assert!(calls.tables[0].capacity() < 1024);
        }
    }
}
