//! What the two ends of one tunnel do and say, free of I/O.
//!
//! ```text
//! master                                  slave
//!                   Ask(round) ->
//!                <- Ready(nonce)
//! gets a key        Offer(ID, proof) ->   collects it, checks the proof, loads it
//! loads it       <- Loaded(proof)
//! starts a session                        each keeps the key once its own device has a session under it,
//!                                         and otherwise goes back to the key before
//!                   Probe ->
//!                <- Holding(mark)         any difference starts another round
//! ```
//!
//! The master repeats each message until it is answered. The tunnel's key is derived from both ends' random
//! values, so no recording yields an old one, even if a node gives its key twice.

mod custody;
mod keys;
mod master;
mod slave;

use keybraid_client::{Secret, Uuid};
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use custody::Custody;
pub use custody::{Held, Record, Trial};
pub use keys::{Key, Mark, Nonce, Proof};
use master::Master;
use slave::Slave;

/// On a clock that never goes back, and that outlives the agent.
pub type Millis = u64;
pub const SECOND: Millis = 1000;

/// How long the master waits for an answer, or either end for its node.
const PATIENCE: Millis = 10 * SECOND;
/// How long the master waits for a session. It covers two repeats of a lost handshake.
const MASTER_TRIAL: Millis = 13 * SECOND;
/// The slave loads first, and must still hold the key when the master gives up.
const SLAVE_TRIAL: Millis = PATIENCE + MASTER_TRIAL + 7 * SECOND;

#[derive(Clone, Debug)]
pub struct Terms {
    pub name: String,
    pub master: String,
    pub slave: String,
    pub interval: Millis,
    pub max_age: Millis,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub tunnel: String,
    /// The master's random value. An answer repeats it.
    pub round: Nonce,
    pub says: Says,
    /// The key that the sender's device would take from its own file. The two ends' must differ.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file_key: Option<Mark>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Says {
    Ask,
    Ready(Nonce),
    Offer {
        nonce: Nonce,
        id: Uuid,
        proof: Proof,
        /// The key that the master has in use, if it says.
        #[serde(default)]
        holds: Option<Mark>,
    },
    Loaded(Proof),
    Probe,
    /// Nothing, if it wants a new key.
    Holding(Option<Mark>),
    Refused(String),
}

/// After a job, call [`End::finish`] before anything else.
#[derive(Clone, Debug)]
pub enum Job {
    /// Get a new key, or collect the one named. Fail at `until`.
    Fetch { id: Option<Uuid>, until: Millis },
    /// Keep this for the next run.
    Save(Record),
    /// Take this key for new sessions. Fail at `until`.
    Load { trial: Trial, until: Millis },
    /// Is there a session under this key, at this end?
    Try(Trial),
    /// Leave only `keep` in force, or stop the tunnel. `withdrawn` was loaded after it.
    Settle { keep: Option<Key>, withdrawn: Option<Key> },
    /// Is the device still as it was settled?
    Audit(Option<Key>),
    /// Is the session's next handshake overdue, as it is if the other device has another key?
    IsStalled,
}

#[derive(Debug)]
pub enum Outcome {
    Fetched(Uuid, Secret),
    Done,
    Seen(bool),
    Failed(String),
}

#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// The node's key of this ID now protects the traffic.
    InUse(Uuid),
    Stopped(&'static str),
    Failed(String),
}

#[derive(Debug)]
pub enum Step {
    Do(Job),
    Send(Message),
    Report(Event),
    /// Or until a message comes.
    Wait(Millis),
}

enum Part {
    Master(Master),
    Slave(Slave),
}

/// One end of one tunnel.
pub struct End {
    terms: Terms,
    custody: Custody,
    part: Part,
    rng: StdRng,
    job: Option<Job>,
}

impl End {
    /// `record` is what the last run saved.
    pub fn new(terms: Terms, is_master: bool, record: Record, mut rng: StdRng) -> Self {
        let custody = Custody::new(record, terms.max_age, is_master);
        let part = if is_master {
            Part::Master(Master::new(&terms, &mut rng))
        } else {
            Part::Slave(Slave::default())
        };
        Self { terms, custody, part, rng, job: None }
    }

    /// Keys are derived from the names in the two certificates, however each end's file spells the other's.
    pub fn spell_peer(&mut self, name: &str) {
        name.clone_into(match self.part {
            Part::Master(_) => &mut self.terms.slave,
            Part::Slave(_) => &mut self.terms.master,
        });
    }

    /// The key that was last seen in use, unless the tunnel has been stopped since.
    pub fn held(&self) -> Option<&Held> {
        self.custody.held()
    }

    /// When the oldest key that it holds or is trying passes its age.
    pub fn expiry(&self) -> Option<Millis> {
        Some(self.custody.expiry()).filter(|expiry| *expiry != Millis::MAX)
    }

    /// A device can take only so many rounds at once. The master begins none until [`take_turn`](Self::take_turn),
    /// so it waits before it has spent a key, and needs its turn until it has loaded one.
    pub fn needs_turn(&self) -> bool {
        matches!(&self.part, Part::Master(master) if master.needs_turn() || self.custody.is_loading())
    }

    pub fn take_turn(&mut self, now: Millis) {
        if let Part::Master(master) = &mut self.part {
            master.take_turn(now, &mut self.rng);
        }
    }

    pub fn next(&mut self, now: Millis) -> Step {
        let Self { terms, custody, part, rng, .. } = self;
        let step = match custody.next(now) {
            Step::Wait(wake) => {
                let step = match part {
                    Part::Master(master) => master.next(now, terms, custody, rng),
                    Part::Slave(slave) => slave.next(now, terms, custody),
                };
                if let Step::Wait(other) = step { Step::Wait(wake.min(other)) } else { step }
            }
            step => step,
        };
        self.job = if let Step::Do(job) = &step { Some(job.clone()) } else { None };
        step
    }

    pub fn finish(&mut self, now: Millis, outcome: Outcome) {
        let Self { terms, custody, part, job, .. } = self;
        match (job.take().expect("a job was given out"), part) {
            (Job::Fetch { .. }, Part::Master(master)) => master.fetched(now, terms, custody, outcome),
            (Job::Fetch { .. }, Part::Slave(slave)) => slave.fetched(terms, custody, outcome),
            (Job::IsStalled, Part::Master(master)) => master.wondered(now, custody, outcome),
            (job, _) => custody.finish(now, job, outcome),
        }
    }

    /// Returns the answer, if there is one yet.
    pub fn receive(&mut self, now: Millis, Message { round, says, .. }: Message) -> Option<Message> {
        let Self { terms, custody, part, rng, .. } = self;
        match part {
            Part::Master(master) => {
                master.receive(now, terms, custody, round, says);
                None
            }
            Part::Slave(slave) => {
                slave.receive(now, terms, custody, rng, round, says).map(|says| terms.message(round, says))
            }
        }
    }
}

impl Terms {
    fn message(&self, round: Nonce, says: Says) -> Message {
        Message { tunnel: self.name.clone(), round, says, file_key: None }
    }
}
