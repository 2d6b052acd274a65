//! Connections over lines that are far, slow or lossy, on which a message takes as long as TCP needs.

use std::collections::BTreeMap;

use keybraid_core::{MAX_MESSAGE_BYTES, Micros, SECOND};
use keybraid_model::{Flow, Line, Target};

use super::network::Connection;
use super::{Event, HostId, Process, Which, World};

/// The daemon drops what it is given for a connection that has this much waiting.
const OUTBOX_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// It closes a connection on which nothing has been acknowledged for this long.
const UNACKNOWLEDGED_LIMIT: Micros = SECOND;

/// The sender's host, and the connection's serial.
pub(super) type FlowId = (HostId, u64);

pub(super) struct Sending {
    sender: Process,
    connection: Connection,
    flow: Flow<Vec<u8>>,
    /// The earliest wake-up on the agenda.
    wake_at: Micros,
}

impl World {
    pub(super) fn lay(&mut self, id: u64, line: Line) {
        let struck = match line.place.target() {
            Some((node, Target::Both)) => self.machines_of(node).collect(),
            Some((node, Target::Active)) => vec![self.resolve(node, Which::Active)],
            Some((node, Target::Standby)) => vec![self.resolve(node, Which::Active).partner()],
            None => Vec::new(),
        };
        self.network.lines.lay(id, line, struck);
    }

    pub(super) fn carry(&mut self, sender: Process, connection: Connection, bytes: Vec<u8>) {
        let (id, leaves_at) = ((sender.host, connection.serial), self.now.max(connection.open_at));
        let route = self.route(sender.host, connection.far_from(sender.host).host);
        let (lines, flows) = (&self.network.lines, &mut self.network.flows);
        if lines.are_perfect(route) && flows.get(&id).is_none_or(|sending| sending.flow.is_empty()) {
            return self.arrive(leaves_at + route.delay, sender, connection, bytes);
        }
        let new = || Sending { sender, connection, flow: Flow::new(route, lines), wake_at: Micros::MAX };
        let flow = &mut flows.entry(id).or_insert_with(new).flow;
        if flow.unsent_bytes() + bytes.len() <= OUTBOX_BYTES {
            flow.write(bytes.len(), bytes);
            self.wake_flow_at(leaves_at, id);
        }
    }

    pub(super) fn wake_flow(&mut self, id: FlowId) {
        let Some(sending) = self.network.flows.get_mut(&id).filter(|it| it.wake_at == self.now) else {
            return;
        };
        sending.wake_at = Micros::MAX;
        let Sending { sender, connection, ref mut flow, .. } = *sending;
        let mut arriving = flow.foresee(self.now);
        flow.poll(self.now, &mut self.network.lines);
        arriving.extend(flow.foresee(self.now + self.ahead.notice));
        let next_arrival = flow.next_arrival().map(|at| at - self.ahead.notice);
        let wake_at = flow.wake_at().into_iter().chain(next_arrival).min();
        let gives_up_at = flow.waits_since().map_or(Micros::MAX, |since| since + UNACKNOWLEDGED_LIMIT);
        arriving.into_iter().for_each(|(at, bytes)| self.arrive(at, sender, connection, bytes));
        if gives_up_at <= self.now {
            self.give_up(connection);
        } else if let Some(at) = wake_at {
            self.wake_flow_at(at.min(gives_up_at), id);
        }
    }

    /// What the host has already put on the lines still arrives. Returns by when, for each connection.
    pub(super) fn abandon_flows(&mut self, host: HostId) -> BTreeMap<u64, Micros> {
        let own: Vec<_> = self.network.flows.extract_if((host, 0)..=(host, u64::MAX), |_, _| true).collect();
        let mut arrivals = BTreeMap::new();
        for (_, Sending { sender, connection, mut flow, .. }) in own {
            let arriving = flow.foresee(Micros::MAX);
            arrivals.extend(arriving.last().map(|(at, _)| (connection.serial, *at)));
            arriving.into_iter().for_each(|(at, bytes)| self.arrive(at, sender, connection, bytes));
        }
        self.network.flows.retain(|_, sending| sending.connection.ends.iter().all(|end| end.host != host));
        arrivals
    }

    fn wake_flow_at(&mut self, at: Micros, id: FlowId) {
        if let Some(sending) = self.network.flows.get_mut(&id).filter(|sending| at < sending.wake_at) {
            sending.wake_at = at;
            self.agenda.add(at, Event::WakeFlow(id));
        }
    }
}
