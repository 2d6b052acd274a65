//! Rebuilds one block of end-to-end key from its decrypted frames and its waybill.

use keybraid_core::wire::{Frame, HMAC_SECRET_BYTES, Manifest, Waybill};
use keybraid_core::{LinkEnds, NodeId, Path};

use super::Breach;
use super::block::{KnownBytes, overlap};
use crate::ViolationKind as Kind;

pub(crate) struct Shipment {
    manifest: Manifest,
    /// Taken when the block is put together.
    pub waybill: Option<Waybill>,
    lanes: Vec<Option<Lane>>,
    /// Present once it has become stock.
    pub block: Option<KnownBytes>,
}

struct Lane {
    path: Path,
    /// How many of the path's hops the lane has been seen on.
    hops_seen: usize,
    /// Emptied when the block is put together.
    bytes: Vec<u8>,
    /// The part of the block that this lane carries, or has a share of.
    range: (u32, u32),
}

impl Shipment {
    pub fn new(manifest: Manifest) -> Self {
        Self { manifest, waybill: None, lanes: (0..manifest.lanes).map(|_| None).collect(), block: None }
    }

    pub fn carried(&mut self, from: NodeId, to: NodeId, frame: &Frame, bytes: Vec<u8>) -> Result<(), Breach> {
        let altered = |what: &str| Err((Kind::AlteredInTransit, format!("{what} {:x?}", frame.ticket)));
        let Some(hop) = frame.path.windows(2).position(|hop| hop == [from, to]) else {
            return altered("left the path of");
        };
        let slot =
            self.lanes.get_mut(usize::from(frame.ticket.lane)).filter(|_| frame.manifest == self.manifest);
        match slot {
            None => altered("changed the manifest of"),
            Some(slot @ None) if hop == 0 => {
                *slot = Some(Lane { path: frame.path.clone(), hops_seen: 1, bytes, range: (0, 0) });
                Ok(())
            }
            Some(Some(lane)) if hop <= lane.hops_seen && lane.path == frame.path => {
                lane.hops_seen = lane.hops_seen.max(hop + 1);
                if self.block.is_none() && lane.bytes != bytes {
                    altered("changed the bytes of")
                } else {
                    Ok(())
                }
            }
            Some(_) => altered("was never sent, over this path,"),
        }
    }

    /// Puts the block together if every lane has travelled from one end of the stock to the other.
    /// Returns the pad, over all hops, that hid its header and its key.
    pub fn assemble(&mut self) -> Option<(u64, u64)> {
        let Manifest { stock, check_bytes, has_secret, .. } = self.manifest;
        let ends = LinkEnds::new(stock.source, stock.destination);
        let is_whole = |lane: &Lane| {
            lane.hops_seen + 1 == lane.path.len()
                && LinkEnds::new(lane.path[0], lane.path[lane.hops_seen]) == ends
        };
        if self.block.is_some() || !self.lanes.iter().all(|lane| lane.as_ref().is_some_and(is_whole)) {
            return None;
        }
        let waybill = self.waybill.take()?;
        let mut joined: Vec<u8> = Vec::new();
        for lane in self.lanes.iter_mut().flatten() {
            let bytes = std::mem::take(&mut lane.bytes);
            let start = if stock.grade.shielded { 0 } else { joined.len() };
            let end = start + bytes.len();
            joined.resize(end.max(joined.len()), 0);
            joined[start..].iter_mut().zip(bytes).for_each(|(sum, share)| *sum ^= share);
            lane.range = (start as u32, end as u32);
        }
        waybill.mix(waybill.block(), joined.get_mut(self.manifest.check_value_bytes()..).unwrap_or_default());
        let header = u32::from(check_bytes) + if has_secret { HMAC_SECRET_BYTES } else { 0 };
        self.block = Some(KnownBytes::new(joined, header));
        Some((self.pad_under((0, header)), self.pad_under((header, u32::MAX))))
    }

    /// The paths that a range of the block took, with the bytes on each.
    pub fn paths_of(&self, range: (u32, u32)) -> impl Iterator<Item = (&Path, u32)> {
        let lanes = self.lanes.iter().flatten();
        lanes.map(move |lane| (&lane.path, overlap(lane.range, range))).filter(|&(_, bytes)| bytes > 0)
    }

    /// The pad, over all hops, that hid a range of the block.
    pub fn pad_under(&self, range: (u32, u32)) -> u64 {
        self.paths_of(range).map(|(path, bytes)| pad_along(path, bytes)).sum()
    }

    /// Whether each byte of the range has two shares that no one relay or link carried.
    pub fn shields(&self, range: (u32, u32)) -> bool {
        let shares = || self.paths_of(range).filter(|&(_, bytes)| bytes == range.1 - range.0).map(|s| s.0);
        let apart = |a: &Path, b: &Path| {
            link_disjoint(a, b) && !a[1..a.len() - 1].iter().any(|relay| b.contains(relay))
        };
        shares().any(|a| shares().any(|b| apart(a, b)))
    }
}

pub(crate) fn link_disjoint(a: &[NodeId], b: &[NodeId]) -> bool {
    let link = |hop: &[NodeId]| LinkEnds::new(hop[0], hop[1]);
    !a.windows(2).any(|x| b.windows(2).any(|y| link(x) == link(y)))
}

pub(crate) fn pad_along(path: &[NodeId], bytes: u32) -> u64 {
    u64::from(bytes) * (path.len() as u64 - 1)
}
