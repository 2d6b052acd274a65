//! The open connections, and which to close when there are too many.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use keybraid_tls::{Identity, Role};
use tokio::sync::oneshot;

use crate::line::Usage;
use crate::lock;

/// What a caller's certificate is worth now, which may be less than when its handshake began.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// With the name by which its connections and its work are counted.
    Good(Arc<str>),
    /// The handler will refuse it, and say why. It takes nothing from the name's rightful holder.
    Revoked,
    /// Its handshake would now fail.
    Untrusted,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Caller {
    role: Role,
    name: Arc<str>,
    /// The holder of a revoked certificate is not the one who now has its name.
    is_in_good_standing: bool,
}

pub(crate) struct Occupant {
    pub identity: Arc<Identity>,
    has_been_good: AtomicBool,
}

impl Occupant {
    pub fn note(&self, is_in_good_standing: bool) {
        self.has_been_good.fetch_or(is_in_good_standing, Ordering::SeqCst);
    }

    /// At any time on this connection.
    pub fn has_been_good(&self) -> bool {
        self.has_been_good.load(Ordering::SeqCst)
    }
}

#[derive(Default)]
struct Group {
    /// Oldest first. Dropping a sender closes that connection.
    connections: BTreeMap<u64, (Arc<Occupant>, oneshot::Sender<()>)>,
    usage: Arc<Usage>,
}

#[derive(Default)]
struct Seats {
    groups: HashMap<Caller, Group>,
    taken: usize,
    next_number: u64,
}

impl Seats {
    fn vacate(&mut self, caller: &Caller, number: u64) {
        let Some(Group { connections, .. }) = self.groups.get_mut(caller) else { return };
        self.taken -= usize::from(connections.remove(&number).is_some());
        if connections.is_empty() {
            self.groups.remove(caller);
        }
    }

    fn vacate_oldest(&mut self, caller: &Caller) {
        if let Some(&oldest) = self.groups.get(caller).and_then(|group| group.connections.keys().next()) {
            self.vacate(caller, oldest);
        }
    }
}

/// As in [`ServeLimits`](crate::ServeLimits).
pub(crate) struct SeatLimits {
    pub connections_per_identity: usize,
    pub connections: usize,
}

/// Who lost a connection to make room for another, and to which limit.
pub(crate) struct Eviction {
    pub name: Arc<str>,
    pub limit: usize,
    pub scope: &'static str,
}

pub(crate) struct Roster {
    seats: Mutex<Seats>,
    limits: SeatLimits,
}

impl Roster {
    pub fn new(limits: SeatLimits) -> Self {
        Self { seats: Mutex::default(), limits }
    }

    pub fn seat(&self, identity: Arc<Identity>, standing: &Standing) -> (Seat<'_>, Option<Eviction>) {
        let (name, is_in_good_standing) = match standing {
            Standing::Good(name) => (name.clone(), true),
            Standing::Revoked | Standing::Untrusted => (identity.name.clone(), false),
        };
        let caller = Caller { role: identity.role, name, is_in_good_standing };
        let mut seats = lock(&self.seats);
        let held = seats.groups.get(&caller).map_or(0, |group| group.connections.len());
        let loser = if held >= self.limits.connections_per_identity {
            Some((caller.clone(), self.limits.connections_per_identity, "for one caller"))
        } else if seats.taken >= self.limits.connections {
            let groups = seats.groups.iter();
            let greediest =
                groups.max_by_key(|(caller, group)| (!caller.is_in_good_standing, group.connections.len()));
            greediest.map(|(caller, _)| (caller.clone(), self.limits.connections, "in all"))
        } else {
            None
        };
        let eviction = loser.map(|(loser, limit, scope)| {
            seats.vacate_oldest(&loser);
            Eviction { name: loser.name, limit, scope }
        });

        let ((keep_open, closed), number) = (oneshot::channel(), seats.next_number);
        seats.next_number += 1;
        seats.taken += 1;
        let group = seats.groups.entry(caller.clone()).or_default();
        let occupant = Arc::new(Occupant { identity, has_been_good: is_in_good_standing.into() });
        group.connections.insert(number, (occupant.clone(), keep_open));
        (Seat { roster: self, usage: group.usage.clone(), occupant, caller, number, closed }, eviction)
    }

    /// Nobody waits for a seat while `unwanted` runs.
    pub fn close_where(&self, unwanted: impl Fn(&Occupant) -> bool) {
        let mut open = Vec::new();
        for (caller, group) in &lock(&self.seats).groups {
            let theirs = group.connections.iter();
            open.extend(theirs.map(|(number, (occupant, _))| (caller.clone(), *number, occupant.clone())));
        }
        for (caller, number, _) in open.iter().filter(|(.., occupant)| unwanted(occupant)) {
            lock(&self.seats).vacate(caller, *number);
        }
    }

    pub fn connections(&self) -> usize {
        lock(&self.seats).taken
    }
}

/// A connection's place, given up when dropped.
pub(crate) struct Seat<'a> {
    roster: &'a Roster,
    /// That of all the caller's connections.
    pub usage: Arc<Usage>,
    pub occupant: Arc<Occupant>,
    caller: Caller,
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
        lock(&self.roster.seats).vacate(&self.caller, self.number);
    }
}
