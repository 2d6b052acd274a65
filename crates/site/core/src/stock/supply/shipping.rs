//! Shipments on their way out: first booked along both lanes, then sent.

use super::lots::Lot;
use super::payload::{self, Payload};
use crate::carrier::Carrier;
use crate::channel::Channel;
use crate::env::Env;
use crate::journal::Pending;
use crate::planted::{self, Bug};
use crate::policy::Route;
use crate::round_trip::{self, RoundTrip, booking_time};
use crate::wire::{
    BlockId, Booking, Claim, HybridMessage, Manifest, Receipt, RunId, Span, StockId, Ticket, Waybill,
};
use crate::{KeyId, MILLISECOND, Micros, NodeId, Path, SECOND, Secret};

const MAX_LIVE: usize = 32;
/// Bounds the key that is burnt on replacements while shipments are not arriving.
const MAX_STALLED: usize = 16;
/// For how long a stalled shipment counts toward that, and casts suspicion on its relays.
const STALL_REMEMBERED: Micros = 2 * SECOND;
/// A shipment that a request waits for is replaced after this long, plus a little for each hop and a far lane's round trip.
const URGENT_STALL: Micros = 40 * MILLISECOND;
const STALL_PER_HOP: Micros = 2 * MILLISECOND;
const ROUTINE_STALL: Micros = 500 * MILLISECOND;
/// A far stock's may take longer, unless a node on the way is silent.
const BOOKING_TIMEOUT: Micros = SECOND;
/// Its pad is spent, so a late arrival is still worth having.
pub(in crate::stock) const ARRIVAL_TIMEOUT: Micros = 30 * SECOND;
/// Over a lane of this many nodes, a request that must also open a session has no time to book
/// first. Its shipment goes on the pad that idle links keep ready, if it is small and key is plentiful.
const FAR_NODES: usize = 16;
/// A request has time to cross a lane of this many nodes only once, so it books only where floors matter. A far stock
/// is ahead of its requests, and always books.
const ENDLESS_NODES: usize = 64;
const MAX_UNBOOKED_BYTES: u32 = 256;
const UNBOOKED_RICH_SECONDS: f32 = 4.0;
/// The booking of no bytes by which a shipment that books neither lane introduces its stock.
const EMPTY_LANE: u8 = 2;
/// A node that has just started has its links back within this long, and is routed to meanwhile.
const SETTLING: Micros = 150 * MILLISECOND;

/// Whether either node has just started, as in a takeover, so that a missing path is no shortage.
pub(in crate::stock) fn is_settling(env: &Env, channel: &Channel) -> bool {
    let appeared = if channel.is_open() { channel.liveness.appeared } else { 0 };
    env.now < appeared.max(env.started_at) + SETTLING + channel.liveness.round_trip.get()
}

#[derive(PartialEq, Eq)]
pub(in crate::stock) enum Purpose {
    Working,
    Reserve,
    /// Keys that the other node has lost.
    Restore(Vec<Resent>),
}

/// One key in a shipment, which holds every key's head and then every key's tail.
#[derive(PartialEq, Eq)]
pub(in crate::stock) struct Resent {
    pub id: KeyId,
    /// Where in the key this part of it begins.
    pub offset: u32,
    pub head_bytes: u32,
    pub tail_bytes: u32,
}

/// What to ship. The last `second_bytes` of `key` take the second lane.
pub(in crate::stock) struct Contents {
    pub key: Secret,
    pub second_bytes: u32,
    pub has_secret: bool,
    /// A request waits for it, and for a session.
    pub is_first: bool,
    pub refused_percent: u8,
    pub purpose: Purpose,
}

struct Lane {
    path: Path,
    bytes: u32,
    claim: Claim,
    booked: bool,
    /// The relay at which its booking is held up.
    silent: Option<NodeId>,
    /// That relay itself answers, and the destination does not.
    awaits_last: bool,
    /// The destination has it, and lacked only the waybill.
    has_landed: bool,
}

pub(in crate::stock) struct Shipment {
    pub block: BlockId,
    pub contents: Contents,
    waybill: Waybill,
    receipt: Receipt,
    lanes: Vec<Lane>,
    started: Micros,
    /// Keys that go again have their audit entries and marks stored first.
    recorded: Option<Pending>,
    launched_at: Option<Micros>,
    stalled: bool,
}

impl Shipment {
    fn new(env: &mut Env, stock: StockId, run: RunId, route: Route, mut contents: Contents) -> Self {
        let shielded = stock.grade.shielded;
        if shielded || route.second.is_none() {
            contents.second_bytes = 0;
        }
        let second_path = route.second.filter(|_| shielded || contents.second_bytes > 0);
        let manifest = Manifest {
            stock,
            run,
            lanes: 1 + u8::from(second_path.is_some()),
            check_bytes: payload::check_bytes(stock, contents.has_secret),
            has_secret: contents.has_secret,
        };
        let total = manifest.header_bytes() + contents.key.len() as u32;
        let lane = |path, bytes, claim| Lane {
            path,
            bytes,
            claim,
            booked: false,
            silent: None,
            awaits_last: false,
            has_landed: false,
        };
        let mut lanes = vec![lane(route.first, total - contents.second_bytes, route.claim)];
        let second_bytes = if shielded { total } else { contents.second_bytes };
        lanes.extend(second_path.map(|path| lane(path, second_bytes, route.second_claim)));
        let paths = lanes.iter().map(|lane| lane.path.clone()).collect();
        let waybill = Waybill { manifest, paths, mixer: env.random_mixer() };
        let (block, started) = (waybill.block(), env.now);
        let recorded = match contents.purpose {
            Purpose::Restore(_) => Some(env.journal.once_durable(())),
            Purpose::Working | Purpose::Reserve => None,
        };
        Self {
            block,
            contents,
            waybill,
            receipt: None,
            lanes,
            started,
            recorded,
            launched_at: None,
            stalled: false,
        }
    }

    /// Where in its block the key lies.
    pub fn span(&self) -> Span {
        Span {
            block: self.block,
            offset: self.waybill.manifest.header_bytes(),
            len: self.contents.key.len() as u32,
        }
    }

    pub fn lot(&self) -> Lot {
        let mut second = self.span();
        let first = second.split_front(second.len - self.contents.second_bytes);
        let paths = self.waybill.paths.clone();
        let pretend = planted::has(Bug::UnmarkedSinglePath);
        Lot { first, second, paths, mixed: self.waybill.manifest.stock.grade.shielded || pretend }
    }

    pub fn is_launched(&self) -> bool {
        self.launched_at.is_some()
    }

    /// In nodes.
    fn longest_lane(&self) -> usize {
        self.lanes.iter().map(|lane| lane.path.len()).max().unwrap_or(0)
    }

    fn tickets(&self) -> impl Iterator<Item = Ticket> + use<> {
        let block = self.block;
        (0..self.lanes.len() as u8).map(move |lane| Ticket { block, lane })
    }

    fn send_waybill(&self, env: &mut Env, channel: &Channel) {
        env.send(channel.peer, HybridMessage::Waybill(self.waybill.clone()));
    }

    /// Returns its paths, with the bytes on each.
    fn launch(&mut self, env: &mut Env, carrier: &mut Carrier, channel: &mut Channel) -> Vec<(Path, u32)> {
        self.launched_at = Some(env.now);
        let payload = Payload::new(env, self.block, self.waybill.manifest, &self.contents.key);
        if let Some(secret) = payload.secret() {
            channel.install_secret(env, self.block, secret);
        }
        self.receipt = payload.receipt();
        let shares = payload.pack(env, &self.waybill, self.lanes[0].bytes);
        self.send_waybill(env, channel);
        for ((ticket, lane), share) in self.tickets().zip(&self.lanes).zip(shares) {
            carrier.launch(env, ticket, lane.path.clone(), self.waybill.manifest, share);
        }
        self.lanes.iter().map(|lane| (lane.path.clone(), lane.bytes)).collect()
    }
}

#[derive(Default)]
pub(in crate::stock) struct Shipping {
    shipments: Vec<Shipment>,
    /// Until then a silent relay may be changing machines, and its links about to reopen.
    pub relay_settles_at: Micros,
    /// The latest shipment's paths, with the bytes on each.
    pub last_paths: Vec<(Path, u32)>,
    /// How long both lanes take to book.
    pub booking_trip: RoundTrip,
}

impl Shipping {
    /// The shipments that are expected to arrive soon.
    pub fn live(&self) -> impl Iterator<Item = &Shipment> {
        self.shipments.iter().filter(|shipment| !shipment.stalled)
    }

    /// The bytes of key that are expected soon for this purpose.
    pub fn bytes_for(&self, purpose: &Purpose) -> u32 {
        self.live()
            .filter(|shipment| shipment.contents.purpose == *purpose)
            .map(|shipment| shipment.span().len)
            .sum()
    }

    /// The working key that is expected soon, and waits for no second lane.
    pub fn bytes_on_one_path(&self) -> u32 {
        let is_such = |it: &&Shipment| it.contents.purpose == Purpose::Working && it.lanes.len() == 1;
        self.live().filter(is_such).map(|shipment| shipment.span().len).sum()
    }

    /// Whether a new HMAC secret is expected to arrive soon.
    pub fn has_secret(&self) -> bool {
        self.live().any(|shipment| shipment.contents.has_secret)
    }

    pub fn has_room(&self, now: Micros) -> bool {
        self.live().count() < MAX_LIVE && self.recently_stalled(now).count() < MAX_STALLED
    }

    pub fn is_empty(&self) -> bool {
        self.shipments.is_empty()
    }

    pub fn has(&self, block: BlockId) -> bool {
        self.shipments.iter().any(|shipment| shipment.block == block)
    }

    pub fn recently_stalled(&self, now: Micros) -> impl Iterator<Item = &Shipment> {
        self.shipments
            .iter()
            .filter(move |shipment| shipment.stalled && now < shipment.started + STALL_REMEMBERED)
    }

    /// Whether a shipment that left since then has stalled, and the destination is not to blame.
    pub fn is_held_up_on_the_way(&self, since: Micros) -> bool {
        let is_on_its_way = |shipment: &Shipment| shipment.lanes.iter().any(|lane| !lane.has_landed);
        !self.is_destination_away()
            && self.shipments.iter().any(|it| it.stalled && it.started >= since && is_on_its_way(it))
    }

    /// The relays of shipments that have lately stalled. One of them is probably at fault.
    pub fn suspects(&self, now: Micros) -> Vec<NodeId> {
        let stalled = self.recently_stalled(now);
        let lanes = stalled
            .flat_map(|shipment| shipment.lanes.iter().filter(|lane| shipment.is_launched() || !lane.booked))
            .filter(|lane| !lane.has_landed);
        match self.silent_relays().next() {
            _ if self.is_destination_away() => Vec::new(),
            Some(_) => self.silent_relays().collect(),
            None => lanes.flat_map(|lane| lane.path.iter().copied()).collect(),
        }
    }

    /// If a booking is held up at a relay of this path, since when shipments have been overdue.
    pub fn held_up_since(&self, path: &[NodeId]) -> Option<Micros> {
        if self.is_destination_away() {
            return None;
        }
        let oldest = self.shipments.iter().find(|it| it.lanes.iter().any(|lane| lane.silent.is_some()))?;
        self.silent_relays().any(|relay| path.contains(&relay)).then_some(oldest.started + URGENT_STALL)
    }

    /// It has been silent on both lanes, so no path is to blame and another booking would fare no better. It comes back
    /// on one lane after the other.
    fn is_destination_away(&self) -> bool {
        let is_away = |lanes: &[Lane]| lanes.len() > 1 && lanes.iter().all(|lane| lane.awaits_last);
        self.shipments.iter().any(|shipment| is_away(&shipment.lanes))
    }

    fn silent_relays(&self) -> impl Iterator<Item = NodeId> {
        self.shipments.iter().flat_map(|shipment| &shipment.lanes).filter_map(|lane| lane.silent)
    }

    pub fn start(
        &mut self,
        env: &mut Env,
        carrier: &mut Carrier,
        stock: StockId,
        channel: &mut Channel,
        route: Route,
        contents: Contents,
    ) {
        let is_rich = route.seconds_held >= UNBOOKED_RICH_SECONDS;
        let mut shipment = Shipment::new(env, stock, channel.run, route, contents);
        let Contents { is_first, refused_percent, .. } = shipment.contents;
        let is_hurried = is_first && is_rich && shipment.longest_lane() >= FAR_NODES && self.is_empty();
        // A frame that finds no pad is dropped. Its shipment stalls, and the next one books.
        let may_skip = self.recently_stalled(env.now).next().is_none()
            && !is_settling(env, channel)
            && !channel.liveness.round_trip.is_far(env.now);
        let introduces = (channel.needs_seed(env.now) && !channel.is_open()).then_some(stock.grade);
        let booking = |env: &Env, ticket, path: &Path, bytes, claim| {
            let (levels, generations) = (Vec::new(), env.config.topology.generations_along(path));
            Booking {
                ticket,
                path: path.clone(),
                bytes,
                claim,
                levels,
                refused_percent,
                generations,
                introduces,
            }
        };
        for (ticket, Lane { path, bytes, claim, booked, .. }) in shipment.tickets().zip(&mut shipment.lanes) {
            carrier.expect_load(path, *bytes, env.now);
            let is_thin = ticket.lane > 0 && !stock.grade.shielded;
            let is_endless =
                path.len() >= ENDLESS_NODES && (is_first || is_thin || *claim == Claim::Essential);
            *booked = may_skip && *bytes <= MAX_UNBOOKED_BYTES && (is_hurried || is_endless);
            if !*booked {
                carrier.book(env, booking(env, ticket, path, *bytes, *claim));
            }
        }
        if introduces.is_some() && shipment.lanes.iter().all(|lane| lane.booked) {
            let ticket = Ticket { block: shipment.block, lane: EMPTY_LANE };
            carrier.book(env, booking(env, ticket, &shipment.lanes[0].path, 0, Claim::Essential));
        }
        env.counters.shipments += 1;
        self.shipments.push(shipment);
        self.launch_ready(env, carrier, channel);
    }

    pub fn launch_ready(&mut self, env: &mut Env, carrier: &mut Carrier, channel: &mut Channel) {
        for shipment in self.shipments.iter_mut().filter(|shipment| !shipment.is_launched()) {
            if shipment.lanes.iter().all(|lane| lane.booked) && env.journal.is_over(&shipment.recorded) {
                self.last_paths = shipment.launch(env, carrier, channel);
            }
        }
    }

    pub fn on_booked(
        &mut self,
        env: &mut Env,
        carrier: &mut Carrier,
        channel: &mut Channel,
        ticket: Ticket,
        levels: &[u32],
    ) {
        // Any relay can send this, and a block must be launched only once.
        let awaits_it = |shipment: &&mut Shipment| shipment.block == ticket.block && !shipment.is_launched();
        let Some(shipment) = self.shipments.iter_mut().find(awaits_it) else { return };
        if let Some(lane) = shipment.lanes.get_mut(usize::from(ticket.lane)).filter(|lane| !lane.booked) {
            (lane.booked, lane.silent) = (true, None);
            carrier.on_booked(&lane.path, levels, env.now);
            if shipment.lanes.iter().all(|lane| lane.booked) {
                self.booking_trip.note(env.now, shipment.started);
            }
            // The destination is back. Whatever was to go by one path for its silence need not.
            if shipment.lanes.iter().any(|lane| lane.awaits_last) && self.is_destination_away() {
                self.remove_if(carrier, |it| it.lanes.len() == 1 && !it.is_launched());
            }
            self.launch_ready(env, carrier, channel);
        }
    }

    /// Every relay knows the ticket, so only the stock's other end is answered.
    pub fn on_asked_for_waybill(&mut self, env: &mut Env, channel: &Channel, from: NodeId, ticket: Ticket) {
        if from == channel.peer
            && let Some(shipment) =
                self.shipments.iter_mut().find(|it| it.block == ticket.block && it.is_launched())
            && let Some(lane) = shipment.lanes.get_mut(usize::from(ticket.lane))
        {
            lane.has_landed = true;
            shipment.send_waybill(env, channel);
        }
    }

    /// The lane is cleared of this again if its booking comes through after all.
    pub fn on_unanswered(&mut self, ticket: Ticket, node: NodeId) {
        let shipment = self.shipments.iter_mut().find(|shipment| shipment.block == ticket.block);
        if let Some(Shipment { lanes, started, .. }) = shipment
            && let Some(lane) = lanes.get_mut(usize::from(ticket.lane)).filter(|lane| !lane.booked)
            && let [_, relays @ .., last] = &lane.path[..]
        {
            lane.awaits_last = node == *last;
            if !lane.awaits_last {
                self.relay_settles_at = *started + SETTLING;
            }
            // The last node cannot be avoided, but the link that it is silent on can.
            lane.silent =
                if node == *last { relays.last() } else { relays.iter().find(|relay| **relay == node) }
                    .copied();
        }
    }

    pub fn on_declined(&mut self, carrier: &mut Carrier, ticket: Ticket) {
        self.remove_if(carrier, |shipment| shipment.block == ticket.block && !shipment.is_launched());
    }

    pub fn on_arrived(&mut self, carrier: &mut Carrier, span: Span, receipt: Receipt) -> Option<Shipment> {
        let is_it = |shipment: &Shipment| {
            shipment.is_launched() && shipment.span() == span && shipment.receipt == receipt
        };
        self.remove_if(carrier, is_it).pop()
    }

    pub fn started_at(&self, block: BlockId) -> Option<Micros> {
        self.shipments.iter().find(|shipment| shipment.block == block).map(|shipment| shipment.started)
    }

    /// Takes out a shipment with a secret that has just left, as if it had arrived.
    pub fn take_launched(&mut self, carrier: &mut Carrier, block: BlockId) -> Option<Shipment> {
        self.remove_if(carrier, |it| it.block == block && it.is_launched() && it.contents.has_secret).pop()
    }

    /// Whether a shipment is on its way, and no node on its lanes has been found silent.
    pub fn is_moving(&self) -> bool {
        self.live()
            .any(|it| it.lanes.iter().all(|lane| lane.booked || lane.silent.is_none() && !lane.awaits_last))
    }

    /// Gives up each shipment that has a lane on such a path. If it arrives after all, it is discarded.
    pub fn abandon_where(&mut self, carrier: &mut Carrier, is_doomed: impl Fn(&[NodeId]) -> bool) {
        self.remove_if(carrier, |shipment| shipment.lanes.iter().any(|lane| is_doomed(&lane.path)));
    }

    /// The other node has restarted, so what was sent to it is probably lost.
    pub fn stall_launched(&mut self) {
        self.shipments.iter_mut().for_each(|shipment| shipment.stalled |= shipment.is_launched());
    }

    /// Marks slow shipments as stalled, and gives up on hopeless ones.
    pub fn check_progress(
        &mut self,
        env: &mut Env,
        carrier: &mut Carrier,
        channel: &Channel,
        is_urgent: impl Fn(&Purpose) -> bool,
    ) {
        let (is_away, direct) = (self.is_destination_away(), channel.liveness.round_trip);
        for shipment in self.shipments.iter_mut().filter(|shipment| !shipment.stalled) {
            let hops = shipment.longest_lane() as u64;
            let trip = match (direct.is_far(env.now), self.booking_trip.is_known()) {
                (true, _) if self.booking_trip.get() == round_trip::LONGEST => booking_time(hops as usize),
                (true, true) => self.booking_trip.get().max(direct.get()) * 3 / 2,
                (true, false) => (hops * direct.get()).min(round_trip::LONGEST),
                (false, _) if direct.is_known() => 0,
                (false, _) => round_trip::LONGEST,
            };
            let since = shipment.launched_at.filter(|_| trip > 0).unwrap_or(shipment.started) + trip;
            shipment.stalled = match is_urgent(&shipment.contents.purpose) {
                true if !is_away && shipment.lanes.iter().any(|lane| lane.silent.is_some()) => true,
                true => env.reached(since + URGENT_STALL + hops * (STALL_PER_HOP + env.slack)),
                false => env.now >= since + ROUTINE_STALL + hops * env.slack,
            };
        }
        let now = env.now;
        self.remove_if(carrier, |shipment| {
            let may_be_slow = direct.is_far(now) && shipment.lanes.iter().all(|lane| lane.silent.is_none());
            let timeout = match shipment.is_launched() {
                true => ARRIVAL_TIMEOUT,
                false if may_be_slow => booking_time(shipment.longest_lane()),
                false => BOOKING_TIMEOUT,
            };
            now >= shipment.started + timeout
        });
    }

    fn remove_if(&mut self, carrier: &mut Carrier, doomed: impl Fn(&Shipment) -> bool) -> Vec<Shipment> {
        let removed: Vec<_> = self.shipments.extract_if(.., |shipment| doomed(shipment)).collect();
        let unused = removed.iter().filter(|shipment| !shipment.is_launched()).flat_map(Shipment::tickets);
        unused.for_each(|ticket| carrier.release(ticket));
        removed
    }
}
