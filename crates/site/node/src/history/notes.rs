//! All that the reply path does for the history: it adds a note to a list, which another thread counts.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use keybraid_config::Loaded;
use keybraid_core::wire::AFTER_0_4;
use keybraid_core::{AppName, AuditEntry, AuditEvent, Count, Counted, KeyId, Moves, Refusal, Served};
use keybraid_history::{Millis, Pair, Tally};

/// Several seconds of the most that a machine can answer. The list is emptied once a second.
const MAX_WAITING: usize = 1 << 20;

#[derive(Clone, Default)]
pub struct Notes {
    waiting: Arc<Mutex<Waiting>>,
    /// With recoveries, of which the directory knows nothing.
    moves: Arc<Mutex<Arc<Moves>>>,
    exported: Arc<Mutex<Exported>>,
}

/// Until `finalise`: the first key of each call that has lately crossed a gateway under a token, and when it was last sent.
#[derive(Default)]
struct Exported {
    sent: HashMap<KeyId, Instant>,
    /// What is out of date is forgotten whenever there are more than this.
    room: usize,
}

impl Exported {
    /// A retry gets the same keys for a minute after the last try.
    const KEPT_FOR: Duration = Duration::from_secs(180);

    fn is_new(&mut self, first: KeyId) -> bool {
        if self.sent.len() > self.room {
            self.sent.retain(|_, at| at.elapsed() < Self::KEPT_FOR);
            self.room = 2 * self.sent.len();
        }
        self.sent.insert(first, Instant::now()).is_none()
    }
}

#[derive(Default)]
struct Waiting {
    notes: Vec<Note>,
    left_out: u64,
}

impl Waiting {
    fn add(&mut self, note: Note) {
        if self.notes.len() < MAX_WAITING { self.notes.push(note) } else { self.left_out += 1 }
    }
}

struct Note {
    at: Millis,
    /// The master and the slave.
    names: [AppName; 2],
    is_slave: bool,
    outcome: Outcome,
}

enum Outcome {
    Counted(Counted),
    /// A call with no token has taken a key for a foreign slave, and been refused.
    Unexported,
    /// A master has been sent a key that a peer has taken for its slave.
    Exported {
        bits: u32,
    },
    PartnerServed,
    /// With the bits that a master asked for.
    Refused((Refusal, u64)),
    /// The same as `overloaded`, for a pair that is known to be enrolled.
    Shed(u64),
}

impl Notes {
    /// By the machine that runs the node, so that a call that is sent to both counts once.
    pub fn note_count(&self, Count { names, of, .. }: Count) {
        self.waiting().add(Note { at: unix_ms(), names, is_slave: false, outcome: Outcome::Counted(of) });
    }

    /// By the machine that had the call. To the core, these keys are finished once the gateway has taken them.
    pub fn note_unexported(&self, names: &[AppName; 2], keys: usize) {
        let (mut waiting, at) = (self.waiting(), unix_ms());
        for _ in 0..keys {
            waiting.add(Note { at, names: names.clone(), is_slave: false, outcome: Outcome::Unexported });
        }
    }

    /// Until `finalise`, the machine that answers the call counts a foreign slave's keys, as its partner of release 0.4.0
    /// expects. With a token, these may be keys that it has sent before.
    pub fn note_exported(&self, names: &[AppName; 2], served: &Served, has_token: bool) {
        let mut exported = self.exported.lock().expect("no holder panics");
        if has_token && served.keys.first().is_some_and(|(id, _)| !exported.is_new(*id)) {
            return;
        }
        let (mut waiting, at) = (self.waiting(), unix_ms());
        for (_, key) in &served.keys {
            let outcome = Outcome::Exported { bits: 8 * key.len() as u32 };
            waiting.add(Note { at, names: names.clone(), is_slave: false, outcome });
        }
    }

    pub fn note_partners_trail(&self, trail: &[AuditEntry]) {
        if trail.is_empty() {
            return;
        }
        let (mut waiting, at) = (self.waiting(), unix_ms());
        for key in trail.iter().filter(|key| matches!(key.event, AuditEvent::Issued | AuditEvent::Delivered))
        {
            waiting.add(Note {
                at,
                names: [key.master.clone(), key.slave.clone()],
                is_slave: key.event == AuditEvent::Delivered,
                outcome: Outcome::PartnerServed,
            });
        }
    }

    /// By the machine that answers the call.
    pub fn note_refusal(&self, [caller, peer]: [AppName; 2], is_slave: bool, reason: Refusal, bits: u64) {
        let names = if is_slave { [peer, caller] } else { [caller, peer] };
        self.waiting().add(Note {
            at: unix_ms(),
            names,
            is_slave,
            outcome: Outcome::Refused((reason, bits)),
        });
    }

    pub fn note_shed(&self, names: [AppName; 2], bits: u64) {
        self.waiting().add(Note { at: unix_ms(), names, is_slave: false, outcome: Outcome::Shed(bits) });
    }

    /// Returns a time that no note so far is after, and no later one before, so that an hour turns only once.
    pub(super) fn count(&self, config: &Loaded, tally: &mut Tally) -> Millis {
        let (Waiting { notes, left_out }, now) = {
            let mut waiting = self.waiting();
            (std::mem::take(&mut *waiting), unix_ms())
        };
        tally.leave_out(left_out);
        let (moves, is_finalised) = (self.moves(), config.formats.allows(AFTER_0_4));
        for Note { at, names, is_slave, outcome } in notes {
            let describe = || describe(config, &moves, &names);
            match outcome {
                Outcome::Counted(_)
                    if !is_finalised && config.directory.find(&names[1]).is_some_and(|it| it.is_foreign) => {}
                Outcome::Unexported if !is_finalised => {}
                Outcome::Exported { bits } => [false, true]
                    .into_iter()
                    .for_each(|is_slave| tally.served(at, &names, is_slave, bits, describe)),
                Outcome::Counted(Counted::Issued { key_bits }) => {
                    tally.served(at, &names, false, key_bits, describe)
                }
                Outcome::Counted(Counted::Collected) => tally.served(at, &names, true, 0, describe),
                Outcome::Counted(Counted::TakenBack) => tally.taken_back(at, &names, describe),
                Outcome::Counted(Counted::Unseen) | Outcome::Unexported => tally.unseen(at, &names, describe),
                Outcome::Counted(of @ (Counted::Doubted | Counted::Settled)) => {
                    tally.doubt(at, &names, of == Counted::Doubted, describe)
                }
                Outcome::PartnerServed => tally.partner_served(&names, is_slave),
                Outcome::Shed(bits) => {
                    tally.refused(at, &names, false, (Refusal::Overloaded, bits), describe)
                }
                // A caller can make up any number of peers, so only enrolled ones count.
                Outcome::Refused(reason) => {
                    if names[0] != names[1] && config.directory.find(&names[usize::from(!is_slave)]).is_some()
                    {
                        tally.refused(at, &names, is_slave, reason, describe);
                    }
                }
            }
        }
        now
    }

    pub fn note_moves(&self, moves: Arc<Moves>) {
        *self.moves.lock().expect("no holder panics") = moves;
    }

    pub(super) fn moves(&self) -> Arc<Moves> {
        self.moves.lock().expect("no holder panics").clone()
    }

    fn waiting(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().expect("no holder panics")
    }
}

/// A name that has just been revoked has no site.
pub(super) fn describe(config: &Loaded, moves: &Moves, names: &[AppName; 2]) -> Pair {
    let (ends, [master, slave]) = (names.each_ref().map(|name| config.directory.find(name)), names.clone());
    let home = |side: usize| ends[side].map(|end| moves.home(&names[side]).unwrap_or(end.node));
    let sites = [0, 1].map(|side| home(side).map_or("", |node| config.name(node)).into());
    let grade = ends[0].map(|own| own.grade_with(ends[1].unwrap_or(own))).unwrap_or_default();
    Pair { master, slave, class: grade.priority, shielded: grade.shielded, sites }
}

pub(super) fn unix_ms() -> Millis {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as Millis
}
