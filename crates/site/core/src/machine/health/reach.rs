//! Finds out which of a node's two machines reaches more of the network.
//!
//! A machine seldom loses every peer at once. One that is losing them should hand over while it still
//! hears its partner. Failing that, it should not win the vote: its partner would fall behind, and could
//! not take over when the rest have gone. No promise rests on any of this.
//!
//! A hand-over must be able to help. So a peer counts against the active machine only while nothing at all comes from
//! it, and for the standby only if that has reached it [steadily](history). Nor is one undone at once, since the machine
//! that gave way for a single peer remembers which.

mod callers;
mod history;

use std::collections::{BTreeMap, BTreeSet};

use callers::Callers;
use history::History;

use crate::machine::api::MachineId;
use crate::machine::identity::peer_table::PeerTable;
use crate::machine::messages::ToPartner;
use crate::machine::port::Port;
use crate::quorum::majority;
use crate::wire::MachineMessage;
use crate::{MILLISECOND, Micros, NodeId, SECOND, Side};

/// Repeats make TCP resend a lost segment at once, so that only a broken path stays silent.
const PING_EVERY: Micros = 10 * MILLISECOND;
/// This and the next are on top of the peer's round trip.
const DOUBT_AFTER: Micros = 20 * MILLISECOND;
pub(in crate::machine) const ANSWER_WITHIN: Micros = 30 * MILLISECOND;
/// A machine that has missed answers lets a living partner claim first, for this long after it asked.
const YIELD_FOR: Micros = 110 * MILLISECOND;
/// And this much longer if it is on the smaller side of a split that parts many nodes' machines.
const YIELD_IN_SPLIT: Micros = 70 * MILLISECOND;
/// After a comparison that neither machine has won.
const REST: Micros = 200 * MILLISECOND;
/// Peers that are further away than this would hold a roll call up.
const NEAR: Micros = ANSWER_WITHIN / 2;
/// Key can go round one relay, so its connection is given time to recover, or to be dialled again.
const RELAY_GRACE: Micros = 3 * SECOND;
/// A lossy line passes one ping by luck. So before a vote each peer gets up to this many in turn, for up to that long.
const PINGS_IN_TURN: usize = 8;
const IN_TURN_FOR: Micros = 3 * MILLISECOND;
const MOST_CALLED: usize = 24;
/// The nonce of a ping that says that its sender cannot hear the active machine. Any other is when it was sent.
pub(in crate::machine) const UNHEARD: u64 = 1;

#[derive(Default)]
struct RollCall {
    nonce: u64,
    began: Micros,
    next_ping: Micros,
    called: BTreeSet<MachineId>,
    silent: BTreeSet<MachineId>,
    /// The pings that each has answered, and those that are due their next ping.
    answers: BTreeMap<MachineId, BTreeSet<Micros>>,
    next_in_turn: Vec<MachineId>,
    /// Each of those called has answered, or had its time.
    is_over: bool,
    has_told_voters: bool,
    /// How many of those called have a partner.
    paired: usize,
    /// One of those called has been called by the partner too.
    partner_lives: bool,
    purpose: Purpose,
}

#[derive(Default)]
enum Purpose {
    #[default]
    Done,
    /// The partner is silent. These are the voters.
    Vote(Vec<MachineId>),
    /// The partner has asked, and awaits the result.
    Report,
    /// First only the suspects are called, and then others too. `theirs` is when to judge, and whom the partner missed.
    Compare { is_wide: bool, theirs: Option<(Micros, BTreeSet<MachineId>)> },
}

#[derive(Default)]
pub(in crate::machine) struct Reach {
    /// The nodes that have been asked for a sign of life and have given none, since when, and whether a stock asked.
    doubted: BTreeMap<NodeId, (Micros, bool)>,
    /// When a stock with each last waited in vain, at either end.
    awaited_at: BTreeMap<NodeId, Micros>,
    suspects: BTreeSet<NodeId>,
    call: RollCall,
    rest_until: Micros,
    /// When the partner last turned out to reach no more.
    level_at: Option<Micros>,
    history: History,
    pub callers: Callers,
}

impl Reach {
    /// Call on every poll. It may be the other node's active machine that is losing its peers, which
    /// it cannot know while it has nothing to ask them. So its standby is pinged too.
    pub fn doubt(
        &mut self,
        port: &mut Port,
        peer_table: &PeerTable,
        [by_stocks, by_links]: [BTreeSet<NodeId>; 2],
    ) {
        for node in by_stocks.union(&by_links) {
            self.doubted.entry(*node).or_insert((port.time(), false)).1 |= by_stocks.contains(node);
        }
        let overdue = self.doubted.extract_if(.., |node, (since, _)| {
            port.has_waited_until(*since + self.history.round_trip(*node) + port.patience(DOUBT_AFTER))
        });
        for (node, (_, is_awaited)) in Vec::from_iter(overdue) {
            if peer_table.is_settling(port.time(), node) {
                continue;
            }
            if !is_awaited {
                self.suspect(port, node);
                continue;
            }
            self.on_awaited(port, node);
            let first = MachineId::first(node);
            if port.is_paired(node) {
                let ping = MachineMessage::Ping { nonce: UNHEARD, misses_partner: false };
                [first, first.partner()]
                    .into_iter()
                    .for_each(|machine| port.send(machine, None, ping.clone()));
            }
        }
    }

    pub fn on_awaited(&mut self, port: &mut Port, node: NodeId) {
        self.awaited_at.insert(node, port.time());
        self.suspect(port, node);
    }

    pub fn suspect(&mut self, port: &mut Port, node: NodeId) {
        if port.has_partner() && node != port.config.id && self.suspects.insert(node) {
            port.wake = port.time();
        }
    }

    pub fn on_heard(&mut self, from: MachineId) {
        self.doubted.remove(&from.node);
        self.suspects.remove(&from.node);
        // An answer may be waiting behind all that the line is carrying, as it would at the partner.
        if matches!(self.call.purpose, Purpose::Compare { .. }) {
            self.call.silent.remove(&from);
        }
    }

    /// Call on every poll while the partner is silent. Returns whether that begins a roll call.
    pub fn miss_partner(&mut self, port: &mut Port, peer_table: &PeerTable, voters: &[NodeId]) -> bool {
        let is_stale = self.has_stale_success(port);
        let has_asked =
            matches!(self.call.purpose, Purpose::Vote(_)) && port.time() < self.rest_until && !is_stale;
        if !has_asked {
            let (nonce, voters) = (port.random(), voters.iter().map(|voter| MachineId::first(*voter)));
            let called = sample(port, peer_table, &self.history, voters.clone());
            self.begin(port, nonce, called, Purpose::Vote(voters.collect()));
            self.rest_until = port.time() + port.patience(REST);
        }
        !has_asked
    }

    /// Whether the voters are about to forget that everyone has answered this machine.
    pub fn has_stale_success(&self, port: &Port) -> bool {
        self.call.has_told_voters && (YIELD_FOR / 2..REST).contains(&(port.time() - self.call.began))
    }

    pub fn should_yield(&self, port: &mut Port) -> bool {
        let RollCall { began, ref silent, paired, partner_lives, .. } = self.call;
        // Every node must choose the same side. An even split is common, so first machines win unless they are few.
        let quarters = if port.machines.side == Side::First { 3 } else { 1 };
        let extra = if 4 * count_paired(port, silent) > quarters * paired { YIELD_IN_SPLIT } else { 0 };
        partner_lives && !silent.is_empty() && !port.reached(began + YIELD_FOR + extra)
    }

    /// Whether the partner, which must be in step, reaches all that this machine does and more.
    pub fn is_outdone(&mut self, port: &mut Port, peer_table: &PeerTable) -> bool {
        let furthest = self.furthest_silent();
        let RollCall { began, silent, purpose, .. } = &mut self.call;
        let (is_wide, called) = match purpose {
            Purpose::Compare { .. }
                if silent.is_empty() || port.reached(*began + furthest + port.patience(REST)) =>
            {
                (*purpose, self.rest_until) = (Purpose::Done, *began + DOUBT_AFTER);
                return false;
            }
            Purpose::Compare { is_wide, theirs: Some((at, theirs)) } if port.has_waited_until(*at) => {
                // A peer that has itself handed over no longer matters.
                let matters = |machine: &MachineId| peer_table.holder(machine.node) == *machine;
                [&mut *silent, &mut *theirs].into_iter().for_each(|machines| machines.retain(matters));
                let is_outdone = theirs.len() < silent.len() && theirs.is_subset(silent);
                if *is_wide || !is_outdone {
                    let (now, lost) = (port.time(), Vec::from_iter(silent.difference(theirs).copied()));
                    let cannot_wait = |machine: &MachineId| {
                        self.awaited_at.get(&machine.node).is_some_and(|at| now < at + 2 * REST)
                            || self.history.is_silent_for(now, *machine, RELAY_GRACE)
                    };
                    let gives_way = is_outdone && (lost.len() > 1 || lost.iter().any(cannot_wait));
                    (*purpose, self.rest_until) = (Purpose::Done, now + if is_outdone { 0 } else { REST });
                    self.level_at = (!gives_way).then_some(now);
                    match gives_way {
                        true if let [only] = lost[..] => self.history.on_given_way(now, only.node),
                        true => {}
                        false => self.suspects.extend(lost.iter().filter(|_| is_outdone).map(|it| it.node)),
                    }
                    return gives_way;
                }
                (true, sample(port, peer_table, &self.history, silent.iter().copied()))
            }
            Purpose::Compare { .. } => return false,
            _ if self.suspects.is_empty() || !port.reached(self.rest_until) => return false,
            _ => {
                let suspects = std::mem::take(&mut self.suspects).into_iter().take(MOST_CALLED);
                (false, suspects.map(|node| peer_table.holder(node)).collect())
            }
        };
        let nonce = port.random();
        port.tell_partner(None, &ToPartner::Ping { nonce, machines: called.clone() });
        self.begin(port, nonce, called, Purpose::Compare { is_wide, theirs: None });
        false
    }

    /// Whether it is about to hear if the partner reaches a peer that has just fallen silent.
    pub fn may_be_outdone(&self, port: &mut Port) -> bool {
        matches!(self.call.purpose, Purpose::Compare { .. })
            && self.level_at.is_none_or(|at| port.time() >= at + SECOND)
            && !port.reached(self.call.began + 2 * ANSWER_WITHIN)
    }

    pub fn call_for_partner(&mut self, port: &Port, nonce: u64, called: BTreeSet<MachineId>) {
        let others = called.into_iter().filter(|machine| machine.node != port.config.id);
        self.begin(port, nonce, others.take(2 * MOST_CALLED).collect(), Purpose::Report);
    }

    pub fn on_report(&mut self, port: &Port, nonce: u64, missed: BTreeSet<MachineId>) {
        if let Purpose::Compare { is_wide, theirs } = &mut self.call.purpose
            && nonce == self.call.nonce
        {
            let earliest = if *is_wide { self.call.began + ANSWER_WITHIN } else { 0 };
            let at = earliest.max(port.time() + port.patience(ANSWER_WITHIN / 2));
            *theirs = Some((at, missed));
        }
    }

    pub fn on_pong(&mut self, now: Micros, from: MachineId, asked_at: Micros, partner_lives: bool) {
        if asked_at != UNHEARD {
            self.history.on_answered(now, from, asked_at);
        }
        if (self.call.began..=now).contains(&asked_at) {
            let call = &mut self.call;
            call.partner_lives |= partner_lives;
            let answers = call.answers.entry(from).or_default();
            let is_news = answers.insert(asked_at);
            if matches!(call.purpose, Purpose::Vote(_))
                && answers.len() < PINGS_IN_TURN
                && now < call.began + IN_TURN_FOR
            {
                call.next_in_turn.extend(is_news.then_some(from));
            } else {
                call.silent.remove(&from);
            }
        }
    }

    pub fn poll(&mut self, port: &mut Port, peer_table: &PeerTable) {
        let (now, furthest) = (port.time(), self.furthest_silent());
        for machine in self.history.watch(port, peer_table) {
            port.send(machine, None, MachineMessage::Ping { nonce: now, misses_partner: false });
        }
        let Self { call, history, .. } = self;
        for machine in call.next_in_turn.drain(..) {
            port.send(machine, None, MachineMessage::Ping { nonce: now, misses_partner: false });
        }
        if let Purpose::Vote(voters) = &call.purpose
            && !call.is_over
            && call.silent.iter().all(|machine| history.is_silent_for(now, *machine, SECOND))
            && voters.iter().filter(|voter| !call.silent.contains(voter)).count() >= majority(voters.len())
            && !std::mem::replace(&mut call.has_told_voters, true)
        {
            let least = call.called.iter().map(|machine| history.round_trip(machine.node)).max().unwrap_or(0);
            let repeats = ((now - call.began + PING_EVERY / 4).saturating_sub(least) / PING_EVERY) as u8;
            voters.iter().for_each(|voter| port.send(*voter, None, MachineMessage::ReachedAll { repeats }));
        }
        if !call.silent.is_empty() && !port.reached(call.began + ANSWER_WITHIN) {
            if port.is_due(&mut call.next_ping, PING_EVERY) {
                let misses_partner = matches!(call.purpose, Purpose::Vote(_));
                let ping = MachineMessage::Ping { nonce: now, misses_partner };
                call.silent.iter().for_each(|machine| port.send(*machine, None, ping.clone()));
            }
        } else if !call.is_over
            && (call.silent.is_empty() || port.reached(call.began + furthest + ANSWER_WITHIN))
        {
            call.is_over = true;
            call.silent.iter().for_each(|machine| history.on_missed(now, *machine));
            if matches!(call.purpose, Purpose::Vote(_)) && !call.has_told_voters {
                history.on_cut_off();
            } else if matches!(call.purpose, Purpose::Report) {
                call.called.iter().for_each(|machine| history.on_asked_about(now, machine.node));
                let machines =
                    call.called.iter().copied().filter(|it| !history.is_steady(now, *it)).collect();
                port.tell_partner(None, &ToPartner::Silent { nonce: call.nonce, machines });
            }
        }
    }

    /// The longest round trip to those that have yet to answer.
    fn furthest_silent(&self) -> Micros {
        self.call.silent.iter().map(|machine| self.history.round_trip(machine.node)).max().unwrap_or(0)
    }

    fn begin(&mut self, port: &Port, nonce: u64, called: BTreeSet<MachineId>, purpose: Purpose) {
        let (began, paired, silent) = (port.time(), count_paired(port, &called), called.clone());
        self.call = RollCall { nonce, began, called, silent, paired, purpose, ..RollCall::default() };
    }
}

fn count_paired(port: &Port, machines: &BTreeSet<MachineId>) -> usize {
    machines.iter().filter(|machine| port.is_paired(machine.node)).count()
}

/// These, and some of the near machines that this one deals with.
fn sample(
    port: &Port,
    peer_table: &PeerTable,
    history: &History,
    these: impl Iterator<Item = MachineId>,
) -> BTreeSet<MachineId> {
    let near = peer_table.connected_holders(port.config.id).filter(|it| history.round_trip(it.node) <= NEAR);
    these.chain(near.take(MOST_CALLED)).collect()
}
