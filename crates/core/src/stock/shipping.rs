//! Shipments on their way out: first reserved along both lanes, then sent.

use sha2::{Digest, Sha256};

use super::lots::Lot;
use crate::channel::Channel;
use crate::node::Site;
use crate::routing::Route;
use crate::wire::{BlockId, Claim, HMAC_SECRET_BYTES, Manifest, Receipt, Reservation, Span, StockId, Ticket};
use crate::{KeyId, MILLISECOND, Micros, NodeId, Path, SECOND, Secret};

/// A shipment that a request waits for is replaced after this long, plus a little for each hop.
const URGENT_STALL: Micros = 40 * MILLISECOND;
const STALL_PER_HOP: Micros = 2 * MILLISECOND;
const ROUTINE_STALL: Micros = 500 * MILLISECOND;
const RESERVE_TIMEOUT: Micros = SECOND;
/// Its pad is spent, so a late arrival is still worth having.
pub(super) const ARRIVAL_TIMEOUT: Micros = 30 * SECOND;
/// Over a lane of this many nodes, a request that must also open a session has no time to reserve
/// first. Its shipment goes on the pad that idle links keep ready, if it is small and key is plentiful.
const FAR_NODES: usize = 16;
const MAX_UNRESERVED_BYTES: u32 = 256;
const UNRESERVED_RICH_SECONDS: u32 = 4;
const MAX_CHECK_BYTES: u32 = 8;
/// A full check value and a receipt, since a shielded key's relays are not trusted.
const SHIELDED_CHECK_BYTES: u8 = 16;

pub(super) enum Purpose {
    Working,
    Reserve,
    /// Keys that the other node has lost, each with how many of its bytes are in each lane.
    Restore(Vec<(KeyId, u32, u32)>),
}

/// What to ship. The last `second_bytes` of `key` take the second lane.
pub(super) struct Cargo {
    pub key: Secret,
    pub second_bytes: u32,
    pub has_secret: bool,
    /// A request waits for it, and for a session.
    pub is_first: bool,
    pub purpose: Purpose,
}

struct Lane {
    path: Path,
    bytes: u32,
    reserved: bool,
}

pub(super) struct Shipment {
    pub block: BlockId,
    pub cargo: Cargo,
    manifest: Manifest,
    receipt: Receipt,
    lanes: Vec<Lane>,
    started: Micros,
    launched: bool,
    stalled: bool,
}

impl Manifest {
    pub(super) fn header_bytes(&self) -> u32 {
        u32::from(self.check_bytes) + if self.has_secret { HMAC_SECRET_BYTES } else { 0 }
    }

    /// Parts a block's first `check_bytes` into its check value and its receipt. `None` if there
    /// are too few for the stock's grade.
    pub(super) fn split_check<'a>(&self, block: &'a [u8]) -> Option<(&'a [u8], Receipt)> {
        let front = block.get(..self.check_bytes.into())?;
        match self.stock.grade.shielded {
            true if self.check_bytes != SHIELDED_CHECK_BYTES => None,
            true => front.split_last_chunk().map(|(check, receipt)| (check, Some(*receipt))),
            false => (!front.is_empty()).then_some((front, None)),
        }
    }
}

/// The most that a shipment adds to its key.
pub(super) fn overhead(stock: StockId, has_secret: bool) -> u32 {
    let check_bytes = if stock.grade.shielded { SHIELDED_CHECK_BYTES.into() } else { MAX_CHECK_BYTES };
    check_bytes + if has_secret { HMAC_SECRET_BYTES } else { 0 }
}

/// Catches a fault in a relay or in pad. It stops only a forger who cannot read the block.
pub(super) fn check_value(block: BlockId, rest: &[u8]) -> [u8; 32] {
    Sha256::new().chain_update(block.to_le_bytes()).chain_update(rest).finalize().into()
}

impl Shipment {
    pub fn span(&self) -> Span {
        Span { block: self.block, offset: self.manifest.header_bytes(), len: self.cargo.key.len() as u32 }
    }

    pub fn lot(&self) -> Lot {
        let mut second = self.span();
        let first = second.split_front(second.len - self.cargo.second_bytes);
        let paths = self.lanes.iter().map(|lane| lane.path.clone()).collect();
        let pretend = crate::planted::has(crate::planted::Bug::UnmarkedSinglePath);
        Lot { first, second, paths, mixed: self.manifest.stock.grade.shielded || pretend }
    }

    fn tickets(&self) -> impl Iterator<Item = Ticket> + use<> {
        let block = self.block;
        (0..self.lanes.len() as u8).map(move |lane| Ticket { block, lane })
    }

    /// Returns its paths, with the bytes on each.
    fn launch(&mut self, site: &mut Site, channel: &mut Channel) -> Vec<(Path, u32)> {
        self.launched = true;
        let (check_bytes, header) =
            (usize::from(self.manifest.check_bytes), self.manifest.header_bytes() as usize);
        let mut block = Secret::concat(&[site.env.random_secret(header).expose(), self.cargo.key.expose()]);
        if self.manifest.has_secret {
            channel.install_secret(&mut site.env, self.block, &block.expose()[check_bytes..header]);
        }
        let (check, receipt) =
            self.manifest.split_check(block.expose()).expect("this node made the manifest");
        let check_len = check.len();
        self.receipt = receipt;
        let (check, rest) = block.expose_mut().split_at_mut(check_len);
        check.copy_from_slice(&check_value(self.block, rest)[..check_len]);
        let shares = if self.manifest.stock.grade.shielded {
            let mask = site.env.random_secret(block.len());
            block.xor(mask.expose());
            [block, mask]
        } else {
            let (first, second) = block.expose().split_at(self.lanes[0].bytes as usize);
            [Secret::copy_of(first), Secret::copy_of(second)]
        };
        for ((ticket, lane), share) in self.tickets().zip(&self.lanes).zip(shares) {
            site.relay.forward(&site.env, ticket, lane.path.clone(), self.manifest, share);
        }
        self.lanes.iter().map(|lane| (lane.path.clone(), lane.bytes)).collect()
    }
}

#[derive(Default)]
pub(super) struct Shipping {
    shipments: Vec<Shipment>,
    /// The latest shipment's paths, with the bytes on each.
    pub last_paths: Vec<(Path, u32)>,
}

impl Shipping {
    /// The shipments that are expected to arrive soon.
    pub fn live(&self) -> impl Iterator<Item = &Shipment> {
        self.shipments.iter().filter(|shipment| !shipment.stalled)
    }

    pub fn is_empty(&self) -> bool {
        self.shipments.is_empty()
    }

    pub fn has(&self, block: BlockId) -> bool {
        self.shipments.iter().any(|shipment| shipment.block == block)
    }

    pub fn recently_stalled(&self, now: Micros) -> impl Iterator<Item = &Shipment> {
        self.shipments.iter().filter(move |shipment| shipment.stalled && now < shipment.started + 2 * SECOND)
    }

    /// The relays of shipments that have lately stalled. One of them is probably at fault.
    pub fn suspects(&self, now: Micros) -> Vec<NodeId> {
        let stalled = self.recently_stalled(now);
        let lanes = stalled
            .flat_map(|shipment| shipment.lanes.iter().filter(|lane| shipment.launched || !lane.reserved));
        lanes.flat_map(|lane| lane.path.iter().copied()).collect()
    }

    pub fn start(
        &mut self,
        site: &mut Site,
        (stock, channel): (StockId, &mut Channel),
        route: Route,
        mut cargo: Cargo,
    ) {
        let (shielded, claim) = (stock.grade.shielded, route.claim);
        if shielded || route.second.is_none() {
            cargo.second_bytes = 0;
        }
        let second_path = route.second.filter(|_| shielded || cargo.second_bytes > 0);
        let manifest = Manifest {
            stock,
            run: channel.run,
            lanes: 1 + u8::from(second_path.is_some()),
            check_bytes: match shielded {
                true => SHIELDED_CHECK_BYTES,
                false => (cargo.key.len() as u32 / 128).clamp(1, MAX_CHECK_BYTES) as u8,
            },
            has_secret: cargo.has_secret,
        };
        let total = manifest.header_bytes() + cargo.key.len() as u32;
        // A frame that finds no pad is dropped. Its shipment stalls, and the next one reserves.
        let skips_reserving = cargo.is_first
            && route.first.len().max(second_path.as_ref().map_or(0, |path| path.len())) >= FAR_NODES
            && total <= MAX_UNRESERVED_BYTES
            && route.seconds_held >= UNRESERVED_RICH_SECONDS
            && self.shipments.is_empty();
        let first = (route.first, total - cargo.second_bytes, claim);
        let second = second_path.map(|path| match shielded {
            true => (path, total, claim),
            false => (path, cargo.second_bytes, Claim::Essential),
        });
        let block = site.env.random();
        let mut lanes = Vec::new();
        for (lane, (path, bytes, claim)) in (0..).zip([first].into_iter().chain(second)) {
            site.relay.prices.charge(&path, bytes, site.env.now);
            lanes.push(Lane { path: path.clone(), bytes, reserved: false });
            if !skips_reserving {
                let reservation =
                    Reservation { ticket: Ticket { block, lane }, path, bytes, claim, levels: Vec::new() };
                site.relay.reserve(&mut site.env, reservation);
            }
        }
        site.env.counters.shipments += 1;
        let started = site.env.now;
        let mut shipment = Shipment {
            block,
            cargo,
            manifest,
            receipt: None,
            lanes,
            started,
            launched: false,
            stalled: false,
        };
        if skips_reserving {
            self.last_paths = shipment.launch(site, channel);
        }
        self.shipments.push(shipment);
    }

    pub fn on_reserved(&mut self, site: &mut Site, channel: &mut Channel, ticket: Ticket, levels: &[u32]) {
        // Any relay can send this, and a block must be launched only once.
        let awaits_it = |shipment: &&mut Shipment| shipment.block == ticket.block && !shipment.launched;
        let Some(shipment) = self.shipments.iter_mut().find(awaits_it) else { return };
        if let Some(lane) = shipment.lanes.get_mut(usize::from(ticket.lane)).filter(|lane| !lane.reserved) {
            lane.reserved = true;
            site.relay.prices.sight_path(&lane.path, levels, site.env.now);
            if shipment.lanes.iter().all(|lane| lane.reserved) {
                self.last_paths = shipment.launch(site, channel);
            }
        }
    }

    pub fn on_declined(&mut self, site: &mut Site, ticket: Ticket) {
        self.remove_if(site, |shipment| shipment.block == ticket.block && !shipment.launched);
    }

    pub fn on_arrived(&mut self, site: &mut Site, span: Span, receipt: Receipt) -> Option<Shipment> {
        let is_it =
            |shipment: &Shipment| shipment.launched && shipment.span() == span && shipment.receipt == receipt;
        self.remove_if(site, is_it).pop()
    }

    /// The other node has restarted, so what was sent to it is probably lost.
    pub fn stall_launched(&mut self) {
        self.shipments.iter_mut().for_each(|shipment| shipment.stalled |= shipment.launched);
    }

    /// Marks slow shipments as stalled, and gives up on hopeless ones.
    pub fn check_progress(&mut self, site: &mut Site, urgent: bool) {
        for shipment in self.shipments.iter_mut().filter(|shipment| !shipment.stalled) {
            let hops = shipment.lanes.iter().map(|lane| lane.path.len() as u64).max().unwrap_or(0);
            shipment.stalled = match urgent {
                true => site.env.reached(shipment.started + URGENT_STALL + hops * STALL_PER_HOP),
                false => site.env.now >= shipment.started + ROUTINE_STALL,
            };
        }
        let now = site.env.now;
        self.remove_if(site, |shipment| {
            now >= shipment.started + if shipment.launched { ARRIVAL_TIMEOUT } else { RESERVE_TIMEOUT }
        });
    }

    fn remove_if(&mut self, site: &mut Site, doomed: impl Fn(&Shipment) -> bool) -> Vec<Shipment> {
        let removed: Vec<_> = self.shipments.extract_if(.., |shipment| doomed(shipment)).collect();
        let unused = removed.iter().filter(|shipment| !shipment.launched).flat_map(Shipment::tickets);
        unused.for_each(|ticket| site.relay.release(ticket));
        removed
    }
}
