//! The tag in a key's ID, which gives the key to one pair.
//!
//! Both nodes hold a key before any pair asks for it. The master's node then names the pair in the
//! ID itself, so the slave's node can check it without having been told. The names' revocation counts
//! are part of it, so a revoked holder's keys are dead whatever any node remembers of them.

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::env::Env;
use crate::mac::mac;
use crate::wire::KeyClaim;
use crate::{KeyId, Revoked};

/// Shared by the keys of one bind, and known only to their two nodes.
#[derive(Clone, Default, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub(crate) struct TagKey(pub [u8; 16]);

impl TagKey {
    pub fn random(env: &mut Env) -> Self {
        Self((u128::from(env.random()) << 64 | u128::from(env.random())).to_le_bytes())
    }

    /// A pair that was never revoked has the tag that it had before counts were part of it.
    pub fn id_for(&self, untagged: KeyId, master: &str, slave: &str, revoked: Revoked) -> KeyId {
        let master_len = (master.len() as u64).to_le_bytes();
        // No name holds this byte.
        let counts = [&[0xff][..], &revoked[0].to_le_bytes(), &revoked[1].to_le_bytes()];
        let counts = if revoked == [0; 2] { Vec::new() } else { counts.concat() };
        let parts = [untagged.0.as_bytes(), &master_len[..], master.as_bytes(), slave.as_bytes(), &counts];
        let tag = mac(&self.0, &parts);
        untagged.with_tag(u64::from_le_bytes(std::array::from_fn(|index| tag[index])))
    }

    pub fn confirms(&self, KeyClaim { id, master, slave, .. }: &KeyClaim, revoked: Revoked) -> bool {
        self.id_for(id.untagged(), master, slave, revoked).0.as_bytes().ct_eq(id.0.as_bytes()).into()
    }
}
