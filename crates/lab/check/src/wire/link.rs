//! Follows one link's key from its device to the frames that it hides.

use std::collections::hash_map::Entry;

use keybraid_core::wire::{BlockId, DIGEST_BYTES, Frame, HMAC_SECRET_BYTES, Offer, Span};
use rustc_hash::{FxHashMap, FxHashSet};
use uuid::Uuid;

use super::Breach;
use super::block::{Holdings, KnownBytes, Seen};
use crate::ViolationKind as Kind;

#[derive(Default)]
pub(crate) struct Link {
    /// Handed out and not yet offered, and whether each diverged.
    device_keys: FxHashMap<Uuid, (Box<[u8]>, bool)>,
    blocks: FxHashMap<BlockId, KnownBytes>,
    diverged_blocks: FxHashSet<BlockId>,
    pub distrusted_blocks: FxHashSet<BlockId>,
    /// The device keys of each of `blocks`.
    offers: FxHashMap<BlockId, Vec<Uuid>>,
    seen: Seen,
    /// Good key that the device handed out.
    pub drawn_bytes: u64,
    /// Spent on hiding digests and as HMAC secrets.
    pub tag_bytes: u64,
    pub pad_bytes: u64,
    /// In the two ends' pools and reserves.
    pub level_bytes: u64,
    pub frames: Activity,
    pub intake: Activity,
}

impl Link {
    pub fn handed_out(&mut self, id: Uuid, bytes: &[u8], diverged: bool) {
        self.drawn_bytes += if diverged { 0 } else { bytes.len() as u64 };
        self.device_keys.insert(id, (bytes.into(), diverged));
    }

    pub fn offer(&mut self, offer: &Offer) -> Result<(), Breach> {
        let message = (offer.block, &offer.device_ids, offer.hidden_digest, offer.has_secret);
        let ids: Vec<_> = offer.device_ids.iter().map(|id| Uuid::try_parse(id).unwrap_or_default()).collect();
        let (mut bytes, mut diverged) = (Vec::new(), false);
        for id in &ids {
            let Some((key, bad)) = self.device_keys.remove(id) else {
                return if self.seen.has(message) || self.offers.get(&offer.block) == Some(&ids) {
                    Ok(())
                } else if self.offers.values().flatten().any(|offered| offered == id) {
                    Err((Kind::PadReused, format!("put device key {id} into a second block")))
                } else {
                    Err((
                        Kind::UnknownPad,
                        format!("offered device key {id}, which is spent or never existed"),
                    ))
                };
            };
            bytes.extend_from_slice(&key);
            diverged |= bad;
        }
        self.seen.add(message);
        let header = DIGEST_BYTES + if offer.has_secret { HMAC_SECRET_BYTES } else { 0 };
        let header_bytes = u64::from(header).min(bytes.len() as u64);
        let block = KnownBytes::new(bytes, header);
        let Entry::Vacant(slot) = self.blocks.entry(offer.block) else {
            return Err((Kind::BadPacket, format!("gave two blocks the name {:x}", offer.block)));
        };
        self.level_bytes += slot.insert(block).held_bytes();
        self.offers.insert(offer.block, ids);
        if diverged {
            self.diverged_blocks.insert(offer.block);
            self.release_block(offer.block);
        } else {
            self.tag_bytes += header_bytes;
        }
        Ok(())
    }

    /// Spends a frame's pad and returns its plaintext, or `None` if it was sent before.
    pub fn decrypt(&mut self, at_s: f64, frame: &Frame) -> Result<Option<Vec<u8>>, Breach> {
        let message = (frame.ticket, &frame.pad, &frame.ciphertext);
        let mut text = Vec::with_capacity(frame.ciphertext.len());
        for &span in &frame.pad {
            let Span { block, offset, len } = span;
            if self.diverged_blocks.contains(&block) {
                return Err((Kind::DivergedPad, format!("sent under block {block:x}, which diverged")));
            }
            if self.distrusted_blocks.contains(&block) {
                return Err((Kind::UnknownPad, format!("sent under block {block:x}, whose device has left")));
            }
            let fresh = self.change(block, |block| block.take(span).map(|pad| text.extend_from_slice(pad)));
            if fresh.flatten().is_none() {
                let what =
                    format!("sent under {len} bytes at {offset} of block {block:x}, which are not fresh");
                return if self.seen.has(message) { Ok(None) } else { Err((Kind::PadReused, what)) };
            }
            if self.blocks[&block].is_used_up() {
                self.blocks.remove(&block);
                self.offers.remove(&block);
            }
        }
        if text.len() != frame.ciphertext.len() {
            return Err((Kind::BadPacket, "sent a frame that is not as long as its pad".into()));
        }
        self.seen.add(message);
        self.pad_bytes += text.len() as u64;
        self.frames.note(at_s);
        text.iter_mut().zip(&frame.ciphertext).for_each(|(pad, hidden)| *pad ^= hidden);
        Ok(Some(text))
    }

    pub fn blocks(&self) -> Vec<BlockId> {
        self.blocks.keys().copied().collect()
    }

    pub fn release_block(&mut self, block: BlockId) {
        self.change(block, |block| block.hold_only(&[]));
    }

    pub fn discard(&mut self, spans: &[Span]) {
        spans.iter().for_each(|&span| _ = self.change(span.block, |block| block.release(span)));
    }

    pub fn hold_only(&mut self, holdings: &Holdings) {
        self.blocks.iter_mut().for_each(|(&id, block)| block.hold_only(holdings.of(id)));
        self.level_bytes = self.blocks.values().map(KnownBytes::held_bytes).sum();
    }

    fn change<T>(&mut self, block: BlockId, change: impl FnOnce(&mut KnownBytes) -> T) -> Option<T> {
        let block = self.blocks.get_mut(&block)?;
        self.level_bytes -= block.held_bytes();
        let result = change(block);
        self.level_bytes += block.held_bytes();
        Some(result)
    }
}

/// When something kept happening: spells with no gap longer than [`Self::GAP_S`].
#[derive(Default)]
pub(crate) struct Activity(Vec<(f64, f64)>);

impl Activity {
    const GAP_S: f64 = 1.0;

    pub fn note(&mut self, at_s: f64) {
        match self.0.last_mut() {
            Some((_, end)) if at_s - *end <= Self::GAP_S => *end = at_s,
            _ => self.0.push((at_s, at_s)),
        }
    }

    /// How long after `from_s` it was next going on.
    pub fn resumed_after(&self, from_s: f64) -> Option<f64> {
        self.0.iter().find(|&&(_, end)| end >= from_s).map(|(start, _)| (start - from_s).max(0.0))
    }
}
