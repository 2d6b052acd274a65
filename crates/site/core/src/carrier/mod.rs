//! The first layer: carries bytes between nodes, hop by hop under one-time pads.
//!
//! A sender first has pad set aside along a path, and then sends a frame along it. This layer knows
//! nothing of what the bytes are for.

mod link;
mod spent;

use std::collections::BTreeMap;

use link::{Encrypted, Incoming, Link};
use spent::SpentKeys;

use crate::env::Env;
use crate::levels::{FarNews, Haste, Levels, News};
use crate::outbox::Unsealed;
use crate::wire::{
    Booking, Envelope, Frame, Hello, LinkReport, Manifest, PathGenerations, RelayMessage, Ticket,
};
use crate::{LinkStatus, Micros, NodeId, Path, Secret};

/// What the carrier has for this node's own stocks.
pub(crate) enum CarrierEvent {
    /// A link lacked key for this lane, unless it `is_down`.
    Declined {
        ticket: Ticket,
        is_down: bool,
    },
    /// This lane's booking has got no further than this node, so far.
    Unanswered(Ticket, NodeId),
    Landed(Ticket, Manifest, Secret),
    /// A booking that introduces a stock has got here. It is to be answered by [`Carrier::answer`].
    Introduced(Booking),
    /// Such an answer, with the levels on its lane.
    Booked(Ticket, Vec<u32>, Hello),
}

pub(crate) struct Carrier {
    links: BTreeMap<NodeId, Link>,
    pub spent: SpentKeys,
    levels: Levels,
    far_news: FarNews,
    haste: Haste,
    events: Vec<CarrierEvent>,
}

impl Carrier {
    pub fn new(env: &mut Env) -> Self {
        let levels = Levels::new(env.config.topology.clone(), env.me(), env.now);
        let (links, spent, far_news, haste, events) = Default::default();
        let mut carrier = Self { links, spent, levels, far_news, haste, events };
        carrier.reconfigure(env);
        carrier
    }

    pub fn reconfigure(&mut self, env: &mut Env) {
        let topology = env.config.topology.clone();
        let mut retired = std::mem::take(&mut self.links);
        for &(peer, index) in topology.neighbours(env.me()) {
            let spec = topology.links()[index];
            let mut link = retired.remove(&peer).unwrap_or_else(|| Link::new(env, spec));
            link.respecify(spec);
            self.links.insert(peer, link);
        }
        retired.into_values().for_each(|link| link.retire(env));
        self.levels.reconfigure(topology);
        // Reports about a new link may have come before this node knew of it.
        self.links.values_mut().for_each(Link::ask_for_gossip);
    }

    /// The link to `peer`, marked as needing attention.
    pub fn link(&mut self, peer: NodeId) -> Option<&mut Link> {
        let link = self.links.get_mut(&peer)?;
        link.is_active = true;
        Some(link)
    }

    /// Erases all the key of each link that `has_changed` devices, and starts that link afresh.
    pub fn renew(&mut self, env: &mut Env, has_changed: impl Fn(&[NodeId]) -> bool) {
        let me = env.me();
        self.links.extract_if(.., |peer, _| has_changed(&[me, *peer])).for_each(|(_, link)| link.retire(env));
        self.reconfigure(env);
    }

    pub fn levels(&self) -> &Levels {
        &self.levels
    }

    pub fn status(&self, now: Micros) -> Vec<LinkStatus> {
        self.links.values().map(|link| link.status(now)).collect()
    }

    pub fn frozen_bytes(&self) -> u64 {
        self.links.values().map(Link::frozen_bytes).sum()
    }

    pub fn each_link(&mut self, action: impl FnMut(&mut Link)) {
        self.links.values_mut().for_each(action);
    }

    /// Allows for a lane of this node's own before any report can show it.
    pub fn expect_load(&mut self, path: &[NodeId], bytes: u32, now: Micros) {
        self.levels.charge(path, bytes, now);
    }

    /// Takes the levels that one of this node's bookings found on its way.
    pub fn on_booked(&mut self, path: &[NodeId], levels: &[u32], now: Micros) {
        self.levels.sight_path(path, levels, now);
    }

    pub fn on_envelope(&mut self, env: &mut Env, from: NodeId, envelope: Envelope, sealed: &[u8]) {
        let Some(link) = self.link(from) else { return };
        for incoming in link.on_envelope(env, envelope, sealed) {
            match incoming {
                Incoming::Relay(message) => self.on_message(env, from, message),
                Incoming::Gossip(reports) => self.on_gossip(env, from, reports),
            }
        }
    }

    fn on_gossip(&mut self, env: &Env, from: NodeId, reports: Vec<LinkReport>) {
        for report in reports {
            if let Some(news) = self.levels.learn(env, report) {
                // A report that overrules an earlier run of this node is news to the sender too.
                let has_heard = (news.report.reporter != env.me()).then_some(from);
                if !self.far_news.hold(env.now, news, has_heard) {
                    self.spread(env, news, has_heard);
                }
            }
        }
    }

    fn on_message(&mut self, env: &mut Env, from: NodeId, message: RelayMessage) {
        match message {
            RelayMessage::Book(booking) => {
                if before(env.me(), &booking.path) == Some(from)
                    && let Some(link) = self.link(from)
                {
                    link.strain.on_booking(env.now, &booking);
                    self.book(env, booking);
                }
            }
            RelayMessage::Declined { ticket, path, levels, is_down } => {
                if after(env.me(), &path) == Some(from) {
                    if let Some(link) = self.link(from) {
                        link.release(ticket);
                    }
                    self.decline(env, ticket, path, levels, is_down);
                }
            }
            RelayMessage::Unanswered { ticket, path, node } => {
                if after(env.me(), &path) == Some(from) {
                    self.report_unanswered(env, ticket, path, node);
                }
            }
            RelayMessage::Booked { ticket, path, levels, hello } => {
                if after(env.me(), &path) == Some(from) {
                    self.answer(env, ticket, path, levels, hello);
                }
            }
            RelayMessage::Release(ticket) => self.release(ticket),
            RelayMessage::Frame(frame) => {
                let plain = self.link(from).and_then(|link| {
                    link.strain.on_carried(env.now, frame.manifest.stock.grade, frame.ciphertext.len());
                    link.decrypt(&frame.pad, &frame.ciphertext)
                });
                if let Some(plain) = plain
                    && before(env.me(), &frame.path) == Some(from)
                {
                    self.forward(env, frame.ticket, (frame.path, frame.generations), frame.manifest, plain);
                }
            }
        }
    }

    /// Books pad on the next hop, or tells the first node that the whole lane is ready.
    pub fn book(&mut self, env: &mut Env, mut booking: Booking) {
        let Some(next) = after(env.me(), &booking.path) else {
            if booking.bytes > 0 {
                env.send(
                    booking.path[0],
                    Unsealed::Booked { ticket: booking.ticket, levels: booking.levels.clone() },
                );
            }
            return self
                .events
                .extend(booking.introduces.is_some().then_some(CarrierEvent::Introduced(booking)));
        };
        let is_agreed = is_next_link_agreed(env, &booking.path, &booking.generations);
        let link = self.links.get_mut(&next).filter(|link| is_agreed && link.is_usable(env.now));
        let is_down = is_agreed && link.is_none();
        let level = link.as_ref().map_or(0, |link| link.level(env));
        let admits = |left: &u32| {
            self.levels
                .own(env, next)
                .is_some_and(|own| own.admits(env.config.limits.tuning, booking.claim, *left))
        };
        match link.zip(level.checked_sub(booking.bytes).filter(admits)) {
            Some((link, left)) => {
                link.is_active = true;
                booking.levels.push(left);
                link.book(env.now, booking);
            }
            _ => {
                booking.levels.push(level);
                self.decline(env, booking.ticket, booking.path, booking.levels, is_down);
            }
        }
    }

    fn decline(&mut self, env: &Env, ticket: Ticket, path: Path, levels: Vec<u32>, is_down: bool) {
        match before(env.me(), &path) {
            Some(previous) => self.send(previous, RelayMessage::Declined { ticket, path, levels, is_down }),
            None => {
                self.levels.sight_decline(&path, &levels, is_down, env.now);
                self.events.push(CarrierEvent::Declined { ticket, is_down });
            }
        }
    }

    pub fn answer(&mut self, env: &Env, ticket: Ticket, path: Path, levels: Vec<u32>, hello: Hello) {
        match before(env.me(), &path) {
            Some(previous) => self.send(previous, RelayMessage::Booked { ticket, path, levels, hello }),
            None => self.events.push(CarrierEvent::Booked(ticket, levels, hello)),
        }
    }

    fn report_unanswered(&mut self, env: &Env, ticket: Ticket, path: Path, node: NodeId) {
        match before(env.me(), &path) {
            Some(previous) => self.send(previous, RelayMessage::Unanswered { ticket, path, node }),
            None => self.events.push(CarrierEvent::Unanswered(ticket, node)),
        }
    }

    /// Frees the pad held for `ticket`, here and on every later hop.
    pub fn release(&mut self, ticket: Ticket) {
        for link in self.links.values_mut() {
            if link.release(ticket) {
                link.is_active = true;
                link.send(RelayMessage::Release(ticket));
            }
        }
    }

    /// Sends a lane of this node's own.
    pub fn launch(&mut self, env: &Env, ticket: Ticket, path: Path, manifest: Manifest, plain: Secret) {
        let generations = env.config.topology.generations_along(&path);
        self.forward(env, ticket, (path, generations), manifest, plain);
    }

    /// Sends a lane's bytes over the next hop, or hands them over if this is the last node.
    fn forward(
        &mut self,
        env: &Env,
        ticket: Ticket,
        (path, generations): (Path, PathGenerations),
        manifest: Manifest,
        plain: Secret,
    ) {
        let Some(next) = after(env.me(), &path) else {
            return self.events.push(CarrierEvent::Landed(ticket, manifest, plain));
        };
        if is_next_link_agreed(env, &path, &generations)
            && let Some(link) = self.link(next)
            && let Some(Encrypted { pad, ciphertext }) = link.encrypt(env.now, ticket, &plain)
        {
            link.strain.on_carried(env.now, manifest.stock.grade, ciphertext.len());
            link.send(RelayMessage::Frame(Frame { ticket, path, manifest, pad, ciphertext, generations }));
        }
    }

    fn send(&mut self, peer: NodeId, message: RelayMessage) {
        if let Some(link) = self.link(peer) {
            link.send(message);
        }
    }

    fn spread(&mut self, env: &Env, mut news: News, except: Option<NodeId>) {
        news.is_urgent = self.haste.admits(env, &news);
        for (&peer, link) in &mut self.links {
            if Some(peer) != except {
                link.tell(news);
            }
        }
    }

    /// Moves on every link that has had news, and returns what has happened since the last call.
    pub fn advance(&mut self, env: &mut Env) -> Vec<CarrierEvent> {
        let mut has_briefed = false;
        while let Some((&peer, link)) = self.links.iter_mut().find(|(_, link)| link.is_active) {
            link.is_active = false;
            let lapsed = link.settle_bookings(env);
            let unanswered = link.chase_bookings(env);
            link.advance(env, &mut self.spent);
            let reading = link.reading(env, &self.levels);
            let news = reading.and_then(|reading| self.levels.observe_own(env, peer, reading));
            has_briefed |= link.brief(env.now, &self.levels);
            if let Some(news) = news {
                self.spread(env, news, None);
            }
            for (ticket, path) in unanswered {
                self.report_unanswered(env, ticket, path, peer);
            }
            for (Booking { ticket, path, mut levels, .. }, level) in lapsed {
                levels.pop();
                levels.push(level);
                self.decline(env, ticket, path, levels, false);
            }
        }
        self.far_news
            .take_due(env, has_briefed)
            .into_iter()
            .for_each(|(news, except)| self.spread(env, news, except));
        if self.haste.is_due(env) {
            self.links.values_mut().for_each(Link::hurry_gossip);
        }
        std::mem::take(&mut self.events)
    }
}

/// Whether this node and the path's first mean the same devices by the link onward from here.
fn is_next_link_agreed(env: &Env, path: &[NodeId], generations: &[u32]) -> bool {
    path.windows(2).enumerate().find(|(_, hop)| hop[0] == env.me()).is_some_and(|(place, hop)| {
        env.config.topology.generation(hop[0], hop[1]) == Some(generations.get(place).copied().unwrap_or(0))
    })
}

fn before(node: NodeId, path: &[NodeId]) -> Option<NodeId> {
    let place = path.iter().position(|other| *other == node)?;
    path[..place].last().copied()
}

fn after(node: NodeId, path: &[NodeId]) -> Option<NodeId> {
    let place = path.iter().position(|other| *other == node)?;
    path.get(place + 1).copied()
}
