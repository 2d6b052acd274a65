//! The one task that owns the core. Each turn it feeds in everything that has happened, polls once,
//! and hands out the work, without ever waiting for a socket or the disk.

mod calls;
mod disk;
mod handle;
mod receipt;
mod report;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use keybraid_core::{AlarmKind, Input, MILLISECOND, Micros, Node, Now, Output, SECOND};
use keybraid_store::{Records, Store};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use calls::Calls;
use disk::{Disk, Job};
use handle::Event;
pub use handle::{EngineHandle, KeyRequest};
pub use receipt::Receipt;

use crate::DiskFailure;
use crate::config::{Current, Loaded};
use crate::devices::Devices;
use crate::entropy::SystemEntropy;
use crate::peers::{PeerEvent, PeerEvents, Peers};

/// The most that a turn takes from each queue. A peer that sends faster is held back by TCP.
const TURN_EVENTS: usize = 512;

/// Long enough for the requests and shipments in flight to finish.
const STOP_GRACE: Micros = 100 * MILLISECOND;

pub struct Engine {
    node: Node,
    started: Instant,
    config: watch::Sender<Arc<Loaded>>,
    handle: EngineHandle,
    events: mpsc::UnboundedReceiver<Event>,
    peer_events: mpsc::Receiver<PeerEvent>,
    calls: Calls,
    peers: Peers,
    devices: Devices,
    disk: Disk,
    committing: bool,
    stop_at: Option<Micros>,
}

/// What the listeners need of the engine.
pub struct Inlets {
    pub engine: EngineHandle,
    pub peer_events: PeerEvents,
    pub config: Current,
}

impl Engine {
    pub fn start(config: Loaded, store: Store, records: Records) -> Result<(Self, Inlets)> {
        let started = Instant::now();
        let node = Node::new(config.core.clone(), records, Box::<SystemEntropy>::default(), now(started))?;
        let (sender, events) = mpsc::unbounded_channel();
        let handle = EngineHandle(sender);
        let devices = Devices::new(&config, handle.clone());
        let (config, current) = watch::channel(Arc::new(config));
        let (peer_sender, peer_events) = mpsc::channel(TURN_EVENTS);
        let peers = Peers::new(current.clone(), peer_sender.clone());
        let disk = Disk::start(store, handle.clone())?;
        let inlets = Inlets { engine: handle.clone(), peer_events: peer_sender, config: current };
        let calls = Calls::default();
        Ok((
            Self {
                node,
                started,
                config,
                handle,
                events,
                peer_events,
                calls,
                peers,
                devices,
                disk,
                committing: false,
                stop_at: None,
            },
            inlets,
        ))
    }

    /// Returns when it has been stopped, or if the disk fails.
    pub async fn run(mut self) -> Result<(), DiskFailure> {
        let (mut events, mut peer_events, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
        self.withdraw_revoked(now(self.started));
        let mut timer = pin!(sleep_until(self.started));
        loop {
            poll_fn(|context| {
                let _ = self.events.poll_recv_many(context, &mut events, TURN_EVENTS);
                let _ = self.peer_events.poll_recv_many(context, &mut peer_events, TURN_EVENTS);
                if events.is_empty() && peer_events.is_empty() {
                    timer.as_mut().poll(context)
                } else {
                    Poll::Ready(())
                }
            })
            .await;
            let now = now(self.started);
            for event in peer_events.drain(..) {
                if let Some(input) = self.peers.handle(event) {
                    self.node.handle(now, input);
                }
            }
            for event in events.drain(..) {
                self.take(now, event)?;
            }
            self.node.poll(now, &mut outputs);
            outputs.drain(..).for_each(|output| self.perform(now.micros, output));
            self.calls.refuse_overdue(now.micros);

            let stop_at = self.stop_at.filter(|_| !self.committing).unwrap_or(Micros::MAX);
            if now.micros >= stop_at {
                return self.finish();
            }

            // Moving a timer earlier costs a system call, and waking early only an empty turn.
            let wake_at =
                self.node.wake_at().min(self.calls.deadline()).min(stop_at).min(now.micros + 60 * SECOND);
            let wake_at = self.started + Duration::from_micros(wake_at);
            if timer.is_elapsed() || wake_at < timer.deadline() {
                timer.as_mut().reset(wake_at);
            }
        }
    }

    fn finish(self) -> Result<(), DiskFailure> {
        self.disk.submit(Job::Commit(self.node.stop()));
        self.disk.close()
    }

    fn take(&mut self, now: Now, event: Event) -> Result<(), DiskFailure> {
        match event {
            Event::Input(input) => {
                self.committing &= !matches!(input, Input::Synced);
                self.node.handle(now, input);
            }
            Event::Call(call, caller) => {
                let limit = if self.stop_at.is_some() {
                    0
                } else {
                    self.config.borrow().settings.server.requests_in_flight
                };
                if let Some(input) = self.calls.start(now.micros, call, caller, limit) {
                    self.node.handle(now, input);
                }
            }
            Event::StockBytes(node, grade, caller) => {
                self.node.handle(now, Input::Expect { node, grade });
                let _ = caller.send(self.node.stock_bytes(node, grade));
            }
            Event::Status(caller) => drop(caller.send(self.report())),
            Event::Reconfigure(config, caller) => {
                self.peers.reconfigure(&config);
                self.devices.reconfigure(&config);
                self.node.handle(now, Input::Reconfigure(config.core.clone()));
                self.config.send_replace(config);
                self.withdraw_revoked(now);
                let _ = caller.send(());
            }
            Event::DiskFailed(error) => return Err(error),
            Event::Stop => self.stop_at = Some(now.micros + STOP_GRACE),
        }
        Ok(())
    }

    fn withdraw_revoked(&mut self, now: Now) {
        let config = self.config.borrow();
        for application in self.node.owed_applications() {
            if config.directory.find(&application).is_none() {
                self.node.handle(now, Input::Revoked(application));
            }
        }
    }

    fn perform(&mut self, now: Micros, output: Output) {
        match output {
            Output::Send { to, bytes } => self.peers.send(to, &bytes),
            Output::Commit(batch) => {
                self.committing = true;
                self.disk.submit(Job::Commit(batch));
            }
            Output::Draw { peer, max_bytes } => self.devices.draw(peer, max_bytes),
            Output::Fetch { peer, device, ids } => self.devices.fetch(peer, device, ids),
            Output::Reply(request, reply) => self.calls.answer(now, request, reply, &self.handle),
            Output::Alarm(alarm, raised) => {
                if raised && alarm.kind == AlarmKind::RolledBack {
                    self.disk.submit(Job::NoteRollback);
                }
                self.log_alarm(alarm, raised);
            }
        }
    }
}

fn now(started: Instant) -> Now {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { micros: started.elapsed().as_micros() as Micros, unix_ms: unix.as_millis() as u64 }
}
