//! The keys of one session of a pair: the one in force, and those that records on their way may still be under.
//!
//! A record can wait for hours behind an application that does not read. So each connection holds the key of the last
//! record that it opened, and that keeps every later one on the ring.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use keybraid_exchange::clock;
use keybraid_exchange::protocol::{Mark, Millis, SECOND};
use tokio::sync::watch;

use crate::record::PairKey;

/// How long after its greatest age a key waits for a connection's first record.
const GRACE: Millis = 10 * SECOND;
/// A caller that is refused asks again after a second.
const REFUSAL_LASTS: Millis = 2 * SECOND;
/// A day's keys at the default rate. A connection that is further behind is lost.
const MAX_KEYS: usize = 86_400;

pub struct Entry {
    pub key: PairKey,
    /// Both ends load keys in the same order.
    serial: u64,
    since: Millis,
}

#[derive(Default)]
struct Keys {
    all: VecDeque<Arc<Entry>>,
    loaded: u64,
    /// It binds every key, whenever that was loaded.
    max_age: Millis,
    /// The newest that both ends are known to have.
    confirmed: Option<Arc<Entry>>,
}

pub struct Ring {
    keys: watch::Sender<Keys>,
    heard: AtomicU64,
    /// Until then, the other end is taken to serve no such caller.
    refused_until: AtomicU64,
}

impl Entry {
    pub fn age(&self) -> Millis {
        clock::now().saturating_sub(self.since)
    }
}

impl Ring {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { keys: watch::Sender::default(), heard: clock::now().into(), refused_until: 0.into() })
    }

    pub fn set_max_age(&self, max_age: Millis) {
        self.keys.send_modify(|keys| keys.max_age = max_age);
    }

    /// Records under it are opened from now on. None is sealed until it is confirmed.
    pub fn load(&self, key: PairKey, since: Millis) {
        self.keys.send_if_modified(|keys| {
            keys.all.push_back(Arc::new(Entry { key, serial: keys.loaded, since }));
            keys.loaded += 1;
            false
        });
    }

    /// The other end has this key.
    pub fn confirm(&self, entry: &Arc<Entry>) {
        let is_news = |keys: &Keys| keys.confirmed.as_ref().is_none_or(|it| it.serial < entry.serial);
        if is_news(&self.keys.borrow()) {
            self.keys.send_if_modified(|keys| {
                let is_news = is_news(keys);
                if is_news {
                    keys.confirmed = Some(entry.clone());
                }
                is_news
            });
        }
    }

    /// The key of this mark, unless it is older than `last`.
    pub fn find(&self, mark: Mark, last: Option<&Entry>) -> Option<Arc<Entry>> {
        let (keys, is_it) = (self.keys.borrow(), |entry: &&Arc<Entry>| entry.key.mark == mark);
        match last {
            Some(last) => {
                keys.all.range(keys.all.partition_point(|it| it.serial < last.serial)..).find(is_it)
            }
            None => keys.all.iter().rfind(is_it),
        }
        .cloned()
    }

    /// The key to seal under. While there is none, nothing may pass.
    pub fn in_force(&self) -> Option<Arc<Entry>> {
        let keys = self.keys.borrow();
        keys.confirmed.clone().filter(|entry| entry.age() < keys.max_age)
    }

    pub async fn until_in_force(&self) -> Arc<Entry> {
        let mut changes = None;
        loop {
            match (self.in_force(), &mut changes) {
                (Some(entry), _) => return entry,
                (None, None) => changes = Some(self.keys.subscribe()),
                (None, Some(changes)) => changes.changed().await.expect("the sender is held here"),
            }
        }
    }

    /// Erases the keys that no connection can need.
    pub fn prune(&self, now: Millis) {
        self.keys.send_if_modified(|Keys { all, confirmed, max_age, .. }| {
            let is_over = |entry: &Entry| now >= entry.since + *max_age + GRACE;
            confirmed.take_if(|entry| is_over(entry));
            let is_spent = |entry: &Arc<Entry>| is_over(entry) && Arc::strong_count(entry) == 1;
            while all.len() > MAX_KEYS || all.front().is_some_and(is_spent) {
                all.pop_front();
            }
            false
        });
    }

    /// It `refuses` if the other end has no place for this caller.
    pub fn note_a_message(&self, refuses: bool) {
        self.heard.store(clock::now(), Ordering::Relaxed);
        self.refused_until.store(if refuses { clock::now() + REFUSAL_LASTS } else { 0 }, Ordering::Relaxed);
    }

    pub fn is_refused(&self) -> bool {
        clock::now() < self.refused_until.load(Ordering::Relaxed)
    }

    /// When the other end last spoke of this session, or else when that began.
    pub fn heard(&self) -> Millis {
        self.heard.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use keybraid_exchange::protocol::Key;

    use super::*;

    fn load(ring: &Ring, since: Millis) -> Mark {
        let key = Key::random(&mut rand::rng());
        ring.load(key.clone().into(), since);
        key.mark()
    }

    #[test]
    fn a_key_is_in_force_only_once_confirmed_and_until_its_age() {
        let ring = Ring::new();
        ring.set_max_age(1);
        let [stale, fresh] = [0, Millis::MAX].map(|since| ring.find(load(&ring, since), None).unwrap());
        assert!(ring.in_force().is_none());
        ring.confirm(&stale);
        assert!(ring.in_force().is_none());
        ring.confirm(&fresh);
        ring.confirm(&stale);
        assert_eq!(ring.in_force().unwrap().key.mark, fresh.key.mark);
    }

    #[test]
    fn a_connection_keeps_the_keys_from_its_last_on_and_cannot_go_back() {
        let ring = Ring::new();
        let marks = [0; 4].map(|since| load(&ring, since));
        let last = ring.find(marks[1], None).unwrap();
        let found = |last: Option<&Entry>| marks.map(|mark| ring.find(mark, last).is_some());
        ring.prune(GRACE - 1);
        assert_eq!((found(None), found(Some(&last))), ([true; 4], [false, true, true, true]));
        ring.prune(Millis::MAX);
        assert_eq!(found(None), [false, true, true, true]);
        drop(last);
        ring.prune(Millis::MAX);
        assert_eq!(found(None), [false; 4]);
    }
}
