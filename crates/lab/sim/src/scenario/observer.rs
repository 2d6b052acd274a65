//! Shows the checker what a run gives out, on a thread of its own.

use std::ops::Range;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use keybraid_check::script::News;
use keybraid_check::{Checker, ViolationKind};
use keybraid_core::Micros;

use super::Traffic;
use crate::seconds;
use crate::world::Notice;

const BATCH: usize = 1024;
/// How far the checker may fall behind.
const MOST_BATCHES: usize = 256;

pub(super) enum Seen {
    Notice(Micros, Notice),
    News(News),
}

pub(super) struct Observer {
    unsent: Vec<Seen>,
    batches: SyncSender<Vec<Seen>>,
    thread: JoinHandle<(Checker, Traffic)>,
}

impl Observer {
    /// `run` is from the scenario's time 0 to its end.
    pub fn start(mut checker: Checker, mut traffic: Traffic, run: Range<Micros>) -> Self {
        let (batches, received) = sync_channel::<Vec<Seen>>(MOST_BATCHES);
        let thread = thread::spawn(move || {
            for seen in received.into_iter().flatten() {
                match seen {
                    Seen::Notice(now, notice) => observe(&mut checker, &mut traffic, &run, now, notice),
                    Seen::News(news) => checker.tell(&news),
                }
            }
            (checker, traffic)
        });
        Self { unsent: Vec::new(), batches, thread }
    }

    pub fn show(&mut self, seen: Seen) {
        self.unsent.push(seen);
        if self.unsent.len() == BATCH {
            let batch = std::mem::replace(&mut self.unsent, Vec::with_capacity(BATCH));
            self.batches.send(batch).expect("the checker has panicked");
        }
    }

    pub fn finish(self) -> (Checker, Traffic) {
        self.batches.send(self.unsent).expect("the checker has panicked");
        drop(self.batches);
        self.thread.join().expect("the checker has panicked")
    }
}

fn observe(checker: &mut Checker, traffic: &mut Traffic, run: &Range<Micros>, now: Micros, notice: Notice) {
    let at_s = seconds(now) - seconds(run.start);
    match notice {
        Notice::Sent { from, to, bytes } => {
            checker.packet(at_s, from, to, &bytes);
            if run.contains(&now) {
                traffic.count(from, &bytes);
            }
        }
        Notice::Generated { link, bytes } if now <= run.end => checker.link_generated(at_s, link, bytes),
        Notice::Dropped { link, bytes } => checker.link_dropped(at_s, link, bytes),
        Notice::Drawn { link, key, diverged } => checker.link_key(link, key.id, key.bytes.expose(), diverged),
        Notice::Alarm { node, alarm, raised: true } if now <= run.end => checker.alarm(at_s, node, alarm),
        Notice::Misbehaved(node, what) => {
            checker.violation(at_s, ViolationKind::Driver, format!("node {}: {what}", node.0));
        }
        _ => {}
    }
}
