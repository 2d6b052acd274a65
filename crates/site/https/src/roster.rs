//! The open connections, and which to close when there are too many.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};

use keybraid_tls::{Identity, Role};
use tokio::sync::oneshot;

use crate::lock;

/// A role and name, or `None` for everyone still in a handshake.
type Group = Option<(Role, Arc<str>)>;

struct Occupant {
    caller: Option<Arc<Identity>>,
    /// Dropping this closes the connection.
    _keep_open: oneshot::Sender<()>,
}

#[derive(Default)]
struct Seats {
    /// Each group's connections, oldest first.
    groups: HashMap<Group, BTreeMap<u64, Occupant>>,
    authenticated: usize,
    next_number: u64,
}

impl Seats {
    fn vacate(&mut self, group: &Group, number: u64) {
        let Some(occupants) = self.groups.get_mut(group) else { return };
        if occupants.remove(&number).is_some() && group.is_some() {
            self.authenticated -= 1;
        }
        if occupants.is_empty() {
            self.groups.remove(group);
        }
    }

    fn vacate_oldest(&mut self, group: &Group) {
        if let Some(&oldest) = self.groups.get(group).and_then(|occupants| occupants.keys().next()) {
            self.vacate(group, oldest);
        }
    }
}

/// As in [`ServeLimits`](crate::ServeLimits).
pub(crate) struct SeatLimits {
    pub handshakes: usize,
    pub connections_per_identity: usize,
    pub connections: usize,
}

pub(crate) struct Roster {
    seats: Mutex<Seats>,
    limits: SeatLimits,
}

impl Roster {
    pub fn new(limits: SeatLimits) -> Self {
        Self { seats: Mutex::default(), limits }
    }

    pub fn seat(&self, caller: Option<Arc<Identity>>) -> Seat<'_> {
        let group = caller.as_ref().map(|caller| (caller.role, caller.name.clone()));
        let limit =
            if group.is_some() { self.limits.connections_per_identity } else { self.limits.handshakes };
        let mut seats = lock(&self.seats);
        if seats.groups.get(&group).is_some_and(|occupants| occupants.len() >= limit) {
            seats.vacate_oldest(&group);
        } else if group.is_some() && seats.authenticated >= self.limits.connections {
            let callers = seats.groups.iter().filter(|(group, _)| group.is_some());
            if let Some(greediest) =
                callers.max_by_key(|(_, held)| held.len()).map(|(group, _)| group.clone())
            {
                seats.vacate_oldest(&greediest);
            }
        }

        let (_keep_open, closed) = oneshot::channel();
        let number = seats.next_number;
        seats.next_number += 1;
        seats.authenticated += usize::from(group.is_some());
        seats.groups.entry(group.clone()).or_default().insert(number, Occupant { caller, _keep_open });
        Seat { roster: self, group, number, closed }
    }

    pub fn close_where(&self, unwanted: impl Fn(&Identity) -> bool) {
        let mut seats = lock(&self.seats);
        let mut doomed = Vec::new();
        for (group, occupants) in &seats.groups {
            let theirs =
                occupants.iter().filter(|(_, occupant)| occupant.caller.as_deref().is_some_and(&unwanted));
            doomed.extend(theirs.map(|(&number, _)| (group.clone(), number)));
        }
        for (group, number) in doomed {
            seats.vacate(&group, number);
        }
    }

    pub fn connections(&self) -> usize {
        lock(&self.seats).authenticated
    }
}

/// A connection's place, given up when dropped.
pub(crate) struct Seat<'a> {
    roster: &'a Roster,
    group: Group,
    number: u64,
    closed: oneshot::Receiver<()>,
}

impl Seat<'_> {
    /// Waits until the connection must close.
    pub async fn lost(&mut self) {
        let _ = (&mut self.closed).await;
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        lock(&self.roster.seats).vacate(&self.group, self.number);
    }
}
