//! One end's care of its device: trying a key, keeping or withdrawing it, and stopping at its greatest age.
//! None of it depends on the other agent.

use std::collections::VecDeque;

use keybraid_client::Uuid;
use serde::{Deserialize, Serialize};

use super::{Event, Job, Key, MASTER_TRIAL, Millis, Outcome, SECOND, SLAVE_TRIAL, Step};

const TRY_EVERY: Millis = 100;
/// At multiples of this, so that all tunnels share one look at their device.
const AUDIT_EVERY: Millis = 2 * SECOND;
/// One look can miss a session that the device is just renewing.
const MISSES_TO_STOP: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub id: Uuid,
    pub key: Key,
    /// Its age counts from here, which is before the master asked for it.
    pub since: Millis,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trial {
    pub held: Held,
    pub began: Millis,
    /// Otherwise it waits for one, and leaves the present session alone.
    pub starts_session: bool,
    /// The master has told this slave that it still has the key before in use.
    #[serde(default)]
    pub follows_common_key: bool,
}

/// A trial is saved before it is loaded, so the device never has a key of ours that is not in here.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub held: Option<Held>,
    pub trial: Option<Trial>,
}

impl Record {
    /// When the oldest key that the device may have passes its age.
    pub fn expiry(&self, max_age: Millis) -> Option<Millis> {
        let trial = self.trial.as_ref().map(|trial| &trial.held);
        self.held.as_ref().or(trial).map(|held| held.since + max_age)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Loading {
    Due,
    /// The last run may have loaded it.
    Unknown,
    Done,
}

pub(super) struct Custody {
    record: Record,
    max_age: Millis,
    is_master: bool,
    loading: Loading,
    /// The trial gets one more look.
    is_cut_short: bool,
    withdrawn: Option<Key>,
    is_settled: bool,
    is_saved: bool,
    misses: u8,
    not_before: Millis,
    events: VecDeque<Event>,
}

impl Custody {
    pub fn new(record: Record, max_age: Millis, is_master: bool) -> Self {
        Self {
            record,
            max_age,
            is_master,
            loading: Loading::Unknown,
            is_cut_short: false,
            withdrawn: None,
            is_settled: false,
            is_saved: true,
            misses: 0,
            not_before: 0,
            events: VecDeque::new(),
        }
    }

    pub fn held(&self) -> Option<&Held> {
        self.record.held.as_ref()
    }

    pub fn trial(&self) -> Option<&Key> {
        self.record.trial.as_ref().map(|trial| &trial.held.key)
    }

    pub fn has(&self, key: &Key) -> bool {
        self.trial() == Some(key) || self.held().is_some_and(|held| held.key == *key)
    }

    pub fn is_loading(&self) -> bool {
        self.record.trial.is_some() && self.loading == Loading::Due
    }

    /// Whether a trial may begin.
    pub fn is_idle(&self) -> bool {
        self.record.trial.is_none() && self.is_settled && self.is_saved
    }

    /// No wait may go past this.
    pub fn expiry(&self) -> Millis {
        self.record.expiry(self.max_age).unwrap_or(Millis::MAX)
    }

    pub fn begin(&mut self, now: Millis, held: Held, starts_session: bool, follows_common_key: bool) {
        self.record.trial = Some(Trial { held, began: now, starts_session, follows_common_key });
        (self.loading, self.is_cut_short, self.is_saved, self.not_before) = (Loading::Due, false, false, 0);
    }

    pub fn cut_short(&mut self) {
        self.is_cut_short = true;
    }

    pub fn report_failure(&mut self, cause: impl Into<String>) {
        self.events.push_back(Event::Failed(cause.into()));
    }

    pub fn next(&mut self, now: Millis) -> Step {
        if let Some(event) = self.events.pop_front() {
            return Step::Report(event);
        }
        if let Some(trial) = &self.record.trial {
            let length = if self.is_master { MASTER_TRIAL } else { SLAVE_TRIAL };
            let end = self.expiry().min(trial.began + length);
            self.is_cut_short |= now >= end;
            return match self.loading {
                _ if self.is_cut_short => Step::Do(Job::Try(trial.clone())),
                Loading::Due if !self.is_saved => Step::Do(Job::Save(self.record.clone())),
                Loading::Due => Step::Do(Job::Load { trial: trial.clone(), until: end }),
                _ if now >= self.not_before => Step::Do(Job::Try(trial.clone())),
                _ => Step::Wait(self.not_before.min(self.expiry())),
            };
        }
        if now >= self.expiry() {
            self.stop("its key has passed its greatest age");
        }
        let keep = self.held().map(|held| held.key.clone());
        if now < self.not_before {
            Step::Wait(self.not_before.min(self.expiry()))
        } else if !self.is_settled {
            Step::Do(Job::Settle { keep, withdrawn: self.withdrawn.clone() })
        } else if !self.is_saved {
            Step::Do(Job::Save(self.record.clone()))
        } else {
            Step::Do(Job::Audit(keep))
        }
    }

    pub fn finish(&mut self, now: Millis, job: Job, outcome: Outcome) {
        match (job, outcome) {
            (Job::Try(trial), Outcome::Seen(true)) => {
                self.events.push_back(Event::InUse(trial.held.id));
                self.change_to(Some(trial.held));
            }
            (Job::Try(_), _) if self.is_cut_short => {
                self.withdraw();
                self.report_failure("no session came up under the new key");
            }
            (Job::Try(_), _) if self.is_master && self.loading == Loading::Unknown => {
                self.loading = Loading::Due
            }
            (Job::Try(_), _) => self.not_before = now + TRY_EVERY,
            (_, Outcome::Failed(cause)) => {
                self.report_failure(cause);
                if self.record.trial.is_some() {
                    self.withdraw();
                } else {
                    self.not_before = now + SECOND;
                }
            }
            (Job::Save(_), _) => self.is_saved = true,
            (Job::Load { .. }, _) => {
                // The slave has to answer before there can be anything to see.
                (self.loading, self.not_before) =
                    (Loading::Done, if self.is_master { 0 } else { now + TRY_EVERY });
            }
            (Job::Settle { .. }, _) => (self.is_settled, self.withdrawn) = (true, None),
            (Job::Audit(_), seen) => {
                self.misses = if matches!(seen, Outcome::Seen(true)) { 0 } else { self.misses + 1 };
                let again =
                    if self.misses == 0 { (now + 1).next_multiple_of(AUDIT_EVERY) } else { now + TRY_EVERY };
                self.not_before = again;
                if self.misses == MISSES_TO_STOP {
                    self.stop("its key or its session has gone from the device");
                }
            }
            (Job::Fetch { .. } | Job::IsStalled, _) => unreachable!("those are the master's and the slave's"),
        }
    }

    fn withdraw(&mut self) {
        self.withdrawn = self.trial().cloned();
        self.change_to(self.record.held.clone());
    }

    fn stop(&mut self, why: &'static str) {
        self.events.extend(self.held().map(|_| Event::Stopped(why)));
        self.change_to(None);
    }

    fn change_to(&mut self, held: Option<Held>) {
        self.record = Record { held, trial: None };
        (self.is_settled, self.is_saved, self.misses, self.not_before) = (false, false, 0, 0);
    }
}
