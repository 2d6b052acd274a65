//! Each row has a MAC, its **seal**, so that nobody can alter one who lacks the machine's storage key.
//!
//! The seals' key is the book's own, and is stored wrapped under the storage key. So a change of the storage key has
//! only the one row of `sealing` to rewrite.

use std::sync::{Arc, Mutex};

use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrap};
use aws_lc_rs::{hmac, rand};
use keybraid_types::Secret;
use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension, Result};
use uuid::Uuid;

use super::rows::Print;
use crate::lock;

const KEY_BYTES: usize = 32;
const WRAPPED_BYTES: usize = KEY_BYTES + 8;

/// How a machine opens its book. Clones share their keys.
#[derive(Clone)]
pub struct Sealing {
    keys: Arc<Mutex<WrappingKeys>>,
    /// Release 0.4.0 may have had the file, and seals nothing. So its rows are taken on their checksums.
    pub(super) trusts_unsealed: bool,
}

struct WrappingKeys {
    /// The last wraps. While the storage key changes, the book may be under any.
    all: Vec<Secret>,
    is_due: bool,
}

impl Sealing {
    pub fn new(storage_key: &[u8], is_finalised: bool) -> Self {
        let keys = WrappingKeys { all: vec![wrapping_key(storage_key)], is_due: false };
        Self { keys: Arc::new(Mutex::new(keys)), trusts_unsealed: !is_finalised }
    }

    /// For a start in the middle of a change of storage key.
    pub fn or_under(self, next: Option<&[u8]>) -> Self {
        lock(&self.keys).all.splice(..0, next.map(wrapping_key));
        self
    }

    /// The book goes under it at the next [`rewrap`](Self::rewrap).
    pub(super) fn change_to(&self, storage_key: &[u8]) {
        let mut keys = lock(&self.keys);
        keys.all.push(wrapping_key(storage_key));
        keys.is_due = true;
    }

    /// Outside any transaction. It leaves nothing of the old row in either file.
    pub(super) fn rewrap(&self, database: &Connection) -> Result<()> {
        let Some(earlier) = Some(lock(&self.keys)).filter(|keys| keys.is_due).map(|keys| keys.all.len() - 1)
        else {
            return Ok(());
        };
        let key = self.own_key(database)?.ok_or(rusqlite::Error::QueryReturnedNoRows)?;
        database.pragma_update(None, "secure_delete", true)?;
        let transaction = database.unchecked_transaction()?;
        let run: Value = transaction.query_row("SELECT run FROM sealing", [], |row| row.get(0))?;
        transaction.execute("DELETE FROM sealing", [])?;
        transaction.execute("INSERT INTO sealing VALUES (?, ?)", (self.wrap(&key), run))?;
        transaction.commit()?;
        database.pragma_update(None, "secure_delete", false)?;
        database.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))?;
        let mut keys = lock(&self.keys);
        keys.all.drain(..earlier);
        keys.is_due = keys.all.len() > 1;
        Ok(())
    }

    /// `None` if the book has no key, or one that this storage key did not wrap.
    pub(super) fn unwrap(&self, database: &Connection) -> Result<Option<Seal>> {
        Ok(self.own_key(database)?.as_ref().map(Seal::new))
    }

    fn own_key(&self, database: &Connection) -> Result<Option<Secret>> {
        let stored =
            database.query_row("SELECT wrapped FROM sealing", [], |row| Ok(row.get(0).ok())).optional()?;
        let (wrapped, mut key): (Option<[u8; WRAPPED_BYTES]>, _) =
            (stored.flatten(), Secret::zeroed(KEY_BYTES));
        let opens = |outer| wrapped.is_some_and(|it| cipher(outer).unwrap(&it, key.expose_mut()).is_ok());
        Ok(lock(&self.keys).all.iter().any(opens).then_some(key))
    }

    fn wrap(&self, key: &Secret) -> [u8; WRAPPED_BYTES] {
        let (outer, mut wrapped) = (cipher(lock(&self.keys).all.last().expect("there is one")), [0; _]);
        outer.wrap(key.expose(), &mut wrapped).expect("there is room for it");
        wrapped
    }

    /// Gives the book a new key, under which no row is sealed.
    pub(super) fn renew(&self, database: &Connection) -> Result<Seal> {
        let mut key = Secret::zeroed(KEY_BYTES);
        rand::fill(key.expose_mut()).expect("the system has a source of randomness");
        database.execute_batch("DELETE FROM sealing; DELETE FROM seals; DELETE FROM ids")?;
        database.execute("INSERT INTO sealing VALUES (?, NULL)", [self.wrap(&key)])?;
        Ok(Seal::new(&key))
    }
}

fn wrapping_key(storage_key: &[u8]) -> Secret {
    Secret::copy_of(
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, storage_key), b"Keybraid crossings").as_ref(),
    )
}

fn cipher(wrapping_key: &Secret) -> AesKek {
    AesKek::new(&AES_256, wrapping_key.expose()).expect("the key has that size")
}

pub struct Seal(hmac::Key);

impl Seal {
    fn new(key: &Secret) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, key.expose()))
    }

    pub(super) fn of<'a>(&self, table: &str, values: impl IntoIterator<Item = &'a Value>) -> [u8; 16] {
        let mut mac = hmac::Context::with_key(&self.0);
        feed([&Value::from(table.to_string())], |bytes| mac.update(bytes));
        feed(values, |bytes| mac.update(bytes));
        *mac.sign().as_ref().first_chunk().expect("a MAC is longer")
    }

    /// As a row has it. Without the storage key it says nothing of the key.
    pub(super) fn hide(&self, id: Uuid, print: Option<Print>) -> [u8; 16] {
        print.map_or(0, |print| self.mask(id) ^ u128::from(print.0)).to_be_bytes()
    }

    /// `None` for whatever an earlier release stored there.
    pub(super) fn reveal(&self, id: Uuid, hidden: [u8; 16]) -> Option<Print> {
        (self.mask(id) ^ u128::from_be_bytes(hidden)).try_into().ok().map(Print)
    }

    fn mask(&self, id: Uuid) -> u128 {
        u128::from_be_bytes(self.of("print", [&id.as_bytes().to_vec().into()]))
    }
}

/// No two lists of values give the same bytes.
pub(super) fn feed<'a>(values: impl IntoIterator<Item = &'a Value>, mut take: impl FnMut(&[u8])) {
    for value in values {
        let (kind, bytes): (u8, &[u8]) = match value {
            Value::Null => (0, &[]),
            Value::Integer(number) => (1, &number.to_le_bytes()),
            Value::Real(number) => (2, &number.to_le_bytes()),
            Value::Text(text) => (3, text.as_bytes()),
            Value::Blob(bytes) => (4, bytes),
        };
        [&[kind][..], &(bytes.len() as u64).to_le_bytes(), bytes].into_iter().for_each(&mut take);
    }
}
