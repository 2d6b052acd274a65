//! The tag in a key's ID, which gives the key to one pair.
//!
//! Both nodes hold a key before any pair asks for it. The master's node then names the pair in the
//! ID itself, so the slave's node can check it without having been told.

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::KeyId;
use crate::env::Env;
use crate::mac::mac;

/// Shared by the keys of one bind, and known only to their two nodes.
#[derive(Clone, Default, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub(crate) struct TagKey(pub [u8; 16]);

impl TagKey {
    pub fn random(env: &mut Env) -> Self {
        Self((u128::from(env.random()) << 64 | u128::from(env.random())).to_le_bytes())
    }

    pub fn id_for(&self, untagged: KeyId, master: &str, slave: &str) -> KeyId {
        let master_len = (master.len() as u64).to_le_bytes();
        let tag = mac(&self.0, &[untagged.0.as_bytes(), &master_len, master.as_bytes(), slave.as_bytes()]);
        untagged.with_tag(u64::from_le_bytes(std::array::from_fn(|index| tag[index])))
    }

    pub fn confirms(&self, id: KeyId, master: &str, slave: &str) -> bool {
        self.id_for(id.untagged(), master, slave).0.as_bytes().ct_eq(id.0.as_bytes()).into()
    }
}
