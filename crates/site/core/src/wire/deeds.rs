//! A **deed** is what a source knows of a key that it has issued, apart from its secrets. So a recorder may keep it.

use serde::{Deserialize, Serialize, Serializer};

use crate::encoding::{decode, encode};
use crate::mac::mac;
use crate::masks::Epoch;
use crate::{AppName, KeyId, NodeId, RetryToken, Revoked, StockId};

/// A stock, and an [untagged](KeyId::untagged) ID in it.
pub type Place = (StockId, KeyId);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deed {
    /// Under the key's tag key, which no recorder is sent.
    pub seal: [u8; 16],
    pub facts: Facts,
    pub rider: Rider,
}

/// What a deed says beyond its sealed facts. Those of release 0.3.0 have none.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Rider {
    /// These two are as the ledger has them.
    pub shows_endings: bool,
    pub is_unvouched: bool,
    /// Ties the key to its token under this mask of its source's. Its destination could have made the seal.
    pub voucher: Option<(Epoch, [u8; 16])>,
    /// Its source had a standby. An heir that lacks the token gives the call other keys, where a lone machine's next run
    /// would take this deed back first.
    pub may_be_superseded: bool,
    /// Its key's, or 0. It has no age beside that, since a recorder could then end the key by itself.
    pub lifetime_s: u64,
}

/// The last two are left off the end while they are zero.
impl Serialize for Rider {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let head = (self.shows_endings, self.is_unvouched, self.voucher);
        match (self.may_be_superseded, self.lifetime_s) {
            (false, 0) => head.serialize(serializer),
            (true, 0) => (head, true).serialize(serializer),
            tail => (head, tail).serialize(serializer),
        }
    }
}

/// For a deed inside a message, where it cannot grow.
pub(super) mod without_rider {
    use serde::Deserializer;

    use super::*;

    pub fn serialize<S: Serializer>(deed: &Deed, serializer: S) -> Result<S::Ok, S::Error> {
        (deed.seal, &deed.facts).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: From<Deed>>(deserializer: D) -> Result<T, D::Error> {
        Deserialize::deserialize(deserializer).map(|(seal, facts)| Deed::new(seal, facts).into())
    }
}

/// Each is as the ledger has it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Facts {
    pub issued: Option<Issued>,
    pub revoked: Revoked,
    pub refuses_single_path: bool,
    pub is_renewed: bool,
    pub is_in_reply: bool,
    pub is_handed_over: bool,
    pub read_under: Vec<RetryToken>,
    pub single_path: bool,
    pub is_hybrid: bool,
    pub wrap: Option<Box<Wrap>>,
    pub is_unseen: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Issued {
    pub id: KeyId,
    pub master: AppName,
    pub slave: AppName,
    pub retry: Option<RetryToken>,
}

impl Issued {
    /// A **memo** ties a key to a token, and has neither the pair nor the tag. Store format 5 kept them at destinations.
    pub fn memo(untagged: KeyId, token: RetryToken) -> Self {
        Self { id: untagged, master: "".into(), slave: "".into(), retry: Some(token) }
    }

    pub(crate) fn is_memo(&self) -> bool {
        self.slave.is_empty() && self.retry.is_some()
    }
}

/// A key between two applications of one node, in a form that says nothing of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Wrap {
    /// Keys that are bound with neighbours, and go to no application.
    pub pads: Vec<Place>,
    /// Those of the key's earlier wraps. They last as long as it does, since an old disk takes their end for the key's.
    pub former_pads: Vec<Place>,
    /// The [name](crate::hybrid::Mixer::mask_name) of the node's mask, if it had one.
    pub mask: Option<[u8; 16]>,
    /// The tag key, the key and its check value, XORed with each pad's tag key and bytes, and with the mask's stream.
    /// It is empty if the pads alone make up the first two.
    pub text: Vec<u8>,
    /// With one, the text is under that node's mask, and not under the pads' tag keys, which it is never sent.
    pub heir: Option<Heir>,
}

/// The recovery node of a wrapped key's slave.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heir {
    pub node: NodeId,
    /// For each pad, the seal of [these](Self::facts_of_pad). It shows the keeper whose recovery node may have that.
    pub seals: Vec<[u8; 16]>,
}

impl Heir {
    /// They name the slave as the pad's master.
    pub(crate) fn facts_of_pad(pad: KeyId, slave: &AppName) -> Facts {
        Facts {
            issued: Some(Issued { id: pad, master: slave.clone(), slave: "".into(), retry: None }),
            ..Facts::default()
        }
    }
}

impl Wrap {
    /// So each pad is this much longer than its key.
    pub const CHECK_BYTES: usize = 8;
}

impl Deed {
    /// Such a deed has no seal, whether its source has ended it or a node that inherited it.
    pub(crate) fn has_ended(&self) -> bool {
        self.seal == Self::default().seal
    }

    pub(crate) fn new(seal: [u8; 16], facts: Facts) -> Self {
        Self { seal, facts, rider: Rider::default() }
    }

    pub fn sealed(untagged: KeyId, tag_key: &[u8], facts: Facts) -> Self {
        Self::new(facts.seal(untagged, tag_key), facts)
    }

    /// Of a key that is the XOR of its pads, and that only their keepers know of. Each seals its half under its own pad's
    /// tag key, and names that pad once for each that the key has.
    pub fn half(untagged: KeyId, tag_key: &[u8], facts: Facts) -> Self {
        Self::new(facts.call_only().seal(untagged, tag_key), facts)
    }

    /// The token that it ties its key to, and whose that is.
    pub(crate) fn call(&self) -> Option<(RetryToken, Revoked)> {
        Some((self.facts.issued.as_ref()?.retry?, self.facts.revoked))
    }

    /// It keeps its token, and has no seal, since nobody is to get the key.
    pub(crate) fn ended(&self) -> Self {
        Self { facts: self.facts.call_only(), ..Self::default() }
    }

    /// Its key was finished away from its source. The recovery node has erased the wrap's text, and its pads are yet to go.
    pub(crate) fn is_spent(&self) -> bool {
        self.facts.wrap.as_ref().is_some_and(|wrap| wrap.heir.is_some() && wrap.text.is_empty())
    }

    pub(crate) fn is_half(&self) -> bool {
        self.facts
            .wrap
            .as_ref()
            .is_some_and(|wrap| matches!(wrap.pads[..], [first, second] if first == second))
    }

    /// Both must be halves.
    pub(crate) fn join(&mut self, other: &Self) {
        self.seal.iter_mut().zip(other.seal).for_each(|(sum, byte)| *sum ^= byte);
        let (facts, other) = (&mut self.facts, &other.facts);
        facts.wrap.iter_mut().zip(&other.wrap).for_each(|(wrap, other)| wrap.pads[1] = other.pads[0]);
        facts.single_path |= other.single_path;
        facts.read_under.extend(&other.read_under);
    }

    pub(crate) fn heir(&self) -> Option<&Heir> {
        self.facts.wrap.as_ref()?.heir.as_ref()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        decode(bytes).ok()
    }
}

impl Facts {
    pub(crate) fn call_only(&self) -> Self {
        Self { issued: self.issued.clone(), revoked: self.revoked, ..Self::default() }
    }

    pub(crate) fn seal(&self, untagged: KeyId, tag_key: &[u8]) -> [u8; 16] {
        // No ID begins with this byte, so no seal is a tag.
        let seal = mac(tag_key, &[&[0xff], untagged.0.as_bytes(), &encode(self)]);
        *seal.first_chunk().expect("it has 32 bytes")
    }
}
