//! The changes that have been asked for and not yet begun. A revocation among them that waits too long is sent ahead.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use anyhow::Result;
use keybraid_cluster::{Begun, Layout, revoke_ahead};
use keybraid_model::normal_name;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use super::Change;

/// Longer than a delta takes, and short enough that a revocation still holds within a second.
const LONGEST_WAIT: Duration = Duration::from_millis(400);
const LOOK_EVERY: Duration = Duration::from_millis(100);

struct Asked {
    at: Instant,
    names: Vec<String>,
    is_revocation: bool,
    /// It revokes its one name, and may go ahead.
    is_urgent: bool,
    has_gone_ahead: bool,
}

#[derive(Default)]
struct Changes {
    asked: VecDeque<Asked>,
    /// The names that have gone ahead, of changes that are begun and not yet made.
    begun: BTreeSet<String>,
    sending: Vec<JoinHandle<()>>,
    has_ended: bool,
    /// They are a file's, which a mistake undoes whole.
    are_one: bool,
}

pub struct Waiting {
    layout: Layout,
    changes: Mutex<Changes>,
    runtime: Handle,
}

impl Waiting {
    pub fn new(layout: Layout) -> Arc<Self> {
        let this = Arc::new(Self { layout, changes: Mutex::default(), runtime: Handle::current() });
        let watched = Arc::downgrade(&this);
        // The command's own thread blocks on the directory.
        std::thread::spawn(move || {
            std::thread::sleep(LONGEST_WAIT);
            while let Some(this) = Weak::upgrade(&watched) {
                this.send_ahead(&mut this.changes(), |asked| asked.at.elapsed() >= LONGEST_WAIT);
                drop(this);
                std::thread::sleep(LOOK_EVERY);
            }
        });
        this
    }

    pub fn push(&self, change: &mut Change, may_go_ahead: bool) {
        let is_revocation = matches!(change, Change::Revoke { .. });
        let is_urgent = may_go_ahead && is_revocation;
        let (at, names) = (Instant::now(), change.names().unwrap_or_default());
        self.changes().asked.push_back(Asked { at, names, is_revocation, is_urgent, has_gone_ahead: false });
    }

    /// Those that have been pushed are all of a file. If each is a revocation, they may go ahead together.
    pub fn end_file(&self) {
        let changes = &mut *self.changes();
        changes.are_one = true;
        if changes.asked.iter().all(|it| it.is_revocation) {
            changes.asked.iter_mut().for_each(|it| it.is_urgent = true);
        }
    }

    /// The first `count` are about to be made. Returns the names of those that have gone ahead.
    pub fn begin(&self, count: usize, is_slow: bool) -> BTreeSet<String> {
        let mut changes = self.changes();
        if is_slow {
            self.send_ahead(&mut changes, |_| true);
        }
        let names = gone_ahead(changes.asked.drain(..count));
        changes.begun.extend(names.clone());
        names
    }

    /// Those that were begun have been made.
    pub fn on_made(&self) {
        self.changes().begun.clear();
    }

    /// Nothing goes ahead after this. What has gone holds even if the command has failed, so it is sent and named.
    pub async fn end<T>(&self, outcome: Result<T>) -> Result<T> {
        let ended = Changes { has_ended: true, ..Changes::default() };
        let Changes { asked, begun, sending, .. } = std::mem::replace(&mut *self.changes(), ended);
        let names = Vec::from_iter(&begun | &gone_ahead(asked));
        match outcome {
            Err(cause) if !names.is_empty() => {
                for send in sending {
                    _ = send.await;
                }
                let cause = cause.context(format!("the revocations of {names:?} went ahead, and hold"));
                Err(if cause.is::<Begun>() { cause } else { cause.context(Begun) })
            }
            outcome => outcome,
        }
    }

    fn send_ahead(&self, changes: &mut Changes, is_due: impl Fn(&Asked) -> bool) {
        let due = next_to_go_ahead(&mut changes.asked, is_due);
        let names = Vec::from_iter(due.iter().flat_map(|asked| asked.names.clone()));
        // It is tried again, since another command may be half way through its files.
        let failed = |cause: &_| tracing::debug!("cannot send a revocation ahead: {cause:#}");
        if !names.is_empty()
            && !changes.has_ended
            && let Ok(Some(saved)) = revoke_ahead(&self.layout, &names, changes.are_one).inspect_err(failed)
        {
            due.into_iter().for_each(|asked| asked.has_gone_ahead = saved.names.contains(&asked.names[0]));
            let count = saved.names.len();
            let send = async move {
                let holders = saved.send().await;
                println!("Revoked {count} ahead of a slow change, and spreading from {holders} machines.");
            };
            changes.sending.retain(|it| !it.is_finished());
            changes.sending.push(self.runtime.spawn(send));
        }
    }

    fn changes(&self) -> MutexGuard<'_, Changes> {
        self.changes.lock().expect("no holder panics")
    }
}

/// None overtakes another change that names its application. Each edition costs every machine some milliseconds, so all
/// that may go ahead go with the first that is due.
fn next_to_go_ahead(changes: &mut VecDeque<Asked>, is_due: impl Fn(&Asked) -> bool) -> Vec<&mut Asked> {
    let (mut named, mut ready) = (HashSet::new(), Vec::new());
    for asked in changes {
        let is_first = asked.names.iter().filter(|name| !named.insert(normal_name(name))).count() == 0;
        if is_first && asked.is_urgent && !asked.has_gone_ahead {
            ready.push(asked);
        }
    }
    if ready.iter().any(|asked| is_due(asked)) { ready } else { Vec::new() }
}

fn gone_ahead(changes: impl IntoIterator<Item = Asked>) -> BTreeSet<String> {
    changes.into_iter().filter(|it| it.has_gone_ahead).flat_map(|it| it.names).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// P2437.
    #[test]
    fn a_stream_of_revocations_goes_ahead_in_few_editions_and_none_waits_longer_for_that() {
        let (start, mut changes, mut editions) = (Instant::now(), VecDeque::new(), 0);
        for look in 0..100 {
            let now = start + look * LOOK_EVERY;
            let is_due = |asked: &Asked| now >= asked.at + LONGEST_WAIT;
            let names = vec![format!("app{look}")];
            changes.push_back(Asked {
                at: now,
                names,
                is_revocation: true,
                is_urgent: true,
                has_gone_ahead: false,
            });
            let going = next_to_go_ahead(&mut changes, is_due);
            editions += u32::from(!going.is_empty());
            going.into_iter().for_each(|asked| asked.has_gone_ahead = true);
            assert!(changes.iter().all(|asked| asked.has_gone_ahead || !is_due(asked)));
        }
        assert_eq!(editions, 20);
    }
}
