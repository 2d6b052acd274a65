//! Runs one end of a session's exchange of keys, with a [`Ring`] for its device.

use std::sync::Arc;

use keybraid_exchange::lines::{Delivery, NOT_AWAITED};
use keybraid_exchange::protocol::{End, Event, Job, Message, Outcome, Record, Says, Step, Terms};
use keybraid_exchange::{Fetcher, clock};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::mpsc::{Receiver, Sender};
use tokio::time::{sleep, timeout};
use tracing::{debug, info, warn};

use crate::account::Account;
use crate::metrics::Counts;
use crate::ring::Ring;

/// Messages that wait for one session.
pub const INBOX: usize = 64;

/// The caller's random name for its run of a pair. Two proxies with one identity have a session each.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SessionId(pub [u8; 16]);

impl SessionId {
    /// No tunnel's name has a slash, so no key that is derived for a proxy is also a tunnel's.
    const PREFIX: &str = "proxy/";

    pub fn name(self) -> String {
        format!("{}{}", Self::PREFIX, hex::encode(self.0))
    }

    pub fn from_name(name: &str) -> Option<Self> {
        hex::FromHex::from_hex(name.strip_prefix(Self::PREFIX)?).ok().map(Self)
    }
}

pub struct Keeper {
    pub session: SessionId,
    pub peer: String,
    pub ring: Arc<Ring>,
    pub counts: Arc<Counts>,
    pub inbox: Receiver<Delivery>,
}

/// What only the caller has.
pub struct Master {
    pub line: Sender<Message>,
    pub shielded: bool,
}

impl Keeper {
    /// Returns when the inbox closes. It can be dropped and run again, and the ring keeps its keys meanwhile.
    pub async fn run(&mut self, account: &Account, master: Option<Master>) {
        let ([interval, max_age], is_master) = (account.common.times, master.is_some());
        let fetcher = Fetcher::new(&self.peer, master.as_ref().is_some_and(|it| it.shielded));
        let mut line = master.map(|it| it.line);
        let (own, peer) = (account.name().to_string(), self.peer.clone());
        let (master, slave) = if is_master { (own, peer) } else { (peer, own) };
        let terms = Terms { name: self.session.name(), master, slave, interval, max_age };
        let mut end = End::new(terms, is_master, Record::default(), StdRng::from_os_rng());
        let (ring, counts, mut last_event) = (&self.ring, &self.counts, None);
        let confirm = |mark| ring.find(mark, None).inspect(|entry| ring.confirm(entry));
        // A key from before a reload is unknown to `end`, which therefore does not report its expiry.
        let mut has_earlier_key = ring.in_force().is_some();
        ring.set_max_age(max_age);
        loop {
            let now = clock::now();
            has_earlier_key &= end.held().is_none();
            if has_earlier_key && ring.in_force().is_none() {
                has_earlier_key = false;
                report(
                    counts,
                    last_event.insert(Event::Stopped("its key has passed its greatest age")),
                    None,
                );
            }
            end.take_turn(now);
            let message = match end.next(now) {
                Step::Send(message) => Some(message),
                Step::Do(job) => {
                    let outcome = match job {
                        Job::Fetch { id, until } => {
                            match timeout(clock::until(until), fetcher.fetch(&account.client, id)).await {
                                Ok(fetched) => {
                                    fetched.unwrap_or_else(|cause| Outcome::Failed(format!("{cause:#}")))
                                }
                                Err(_) => Outcome::Failed("no key came in time".into()),
                            }
                        }
                        Job::Load { trial, .. } => {
                            let (mark, since) = (trial.held.key.mark(), trial.held.since);
                            ring.load(trial.held.key.into(), since);
                            // The master loads a key only once the slave has.
                            if is_master {
                                confirm(mark);
                            }
                            Outcome::Done
                        }
                        Job::Try(trial) => Outcome::Seen(
                            ring.in_force().is_some_and(|it| it.key.mark == trial.held.key.mark()),
                        ),
                        // No key outlives the process. One that is withdrawn stays, since the master may be using it.
                        Job::Save(_) | Job::Settle { .. } => Outcome::Done,
                        Job::Audit(_) => {
                            ring.prune(now);
                            Outcome::Seen(true)
                        }
                        Job::IsStalled => Outcome::Seen(false),
                    };
                    end.finish(clock::now(), outcome);
                    None
                }
                Step::Report(event) => {
                    report(counts, &event, last_event.as_ref());
                    last_event = Some(event);
                    None
                }
                Step::Wait(time) => tokio::select! {
                    delivery = self.inbox.recv() => {
                        let Some((message, peer, way_back)) = delivery else { return };
                        ring.note_a_message(matches!(&message.says, Says::Refused(why) if why == NOT_AWAITED));
                        end.spell_peer(&peer);
                        line = Some(way_back);
                        if !is_master && let Says::Holding(Some(mark)) | Says::Offer { holds: Some(mark), .. } = &message.says {
                            confirm(*mark);
                        }
                        end.receive(clock::now(), message)
                    }
                    () = sleep(clock::until(time)) => None,
                },
            };
            if let Some((line, message)) = line.as_ref().zip(message) {
                // A slave with no traffic has no other way to see that the master has loaded a key.
                if let (Says::Probe, Some(held)) = (&message.says, end.held()) {
                    let _ = line
                        .try_send(Message { says: Says::Holding(Some(held.key.mark())), ..message.clone() });
                }
                let _ = line.try_send(message);
            }
        }
    }
}

fn report(counts: &Counts, event: &Event, last: Option<&Event>) {
    match event {
        Event::InUse(_) => &counts.rekeys,
        Event::Stopped(_) => &counts.pauses,
        Event::Failed(_) => &counts.failures,
    }
    .add(1);
    match (event, last) {
        _ if last == Some(event) => {}
        (Event::InUse(id), Some(Event::InUse(_))) => debug!("{counts}: key {id} is in use"),
        (Event::InUse(id), _) => info!("{counts}: traffic passes, from key {id} on"),
        (Event::Stopped(why), _) => warn!("{counts}: paused, since {why}"),
        (Event::Failed(cause), _) => warn!("{counts}: {cause}"),
    }
}
