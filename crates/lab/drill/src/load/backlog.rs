//! The acknowledged keys that a slave has yet to collect after their rekeys failed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keybraid_check::{Digest, RETRY_MS};
use keybraid_core::KeyId;
use keybraid_etsi::{ClientError, Request};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::Shared;
use super::application::Application;
use crate::journal::Event;

const RETRY_PERIOD: Duration = Duration::from_millis(RETRY_MS);

/// Its tasks share the pair's only thread, so their events follow that of the failed rekey.
#[derive(Clone)]
pub(super) struct Backlog {
    owed: UnboundedSender<(KeyId, Request)>,
    shared: Arc<Shared>,
}

impl Backlog {
    /// `slave` is a connection apart from the pair's own, so that new rekeys never wait for old ones.
    pub fn start(slave: Application, shared: Arc<Shared>) -> Self {
        let (owed, arrivals) = unbounded_channel();
        tokio::spawn(keep_trying(slave, arrivals, shared.clone()));
        Self { owed, shared }
    }

    pub fn add(&self, id: KeyId, request: Request) {
        self.owed.send((id, request)).expect("the task runs while a sender exists");
    }

    /// Lets a call go on past its deadline. Hanging up could lose the one reply that holds the key.
    pub fn follow(
        self,
        id: KeyId,
        call: impl Future<Output = (Application, Request, Result<Digest, ClientError>)> + Send + 'static,
    ) {
        tokio::spawn(async move {
            match call.await {
                (_, _, Ok(digest)) => self.shared.journal.push(Event::Collected(id, digest)),
                (_, request, Err(_)) => self.add(id, request),
            }
        });
    }
}

async fn keep_trying(
    idle: Application,
    mut arrivals: UnboundedReceiver<(KeyId, Request)>,
    shared: Arc<Shared>,
) {
    while let Some(first) = arrivals.recv().await {
        let (mut slave, mut owed) = (idle.twin(), VecDeque::from([first]));
        while !owed.is_empty() {
            tokio::time::sleep(RETRY_PERIOD).await;
            owed.extend(std::iter::from_fn(|| arrivals.try_recv().ok()));
            // A key that fails goes to the back, so one that is lost cannot hide the others.
            while let Some((id, request)) = owed.pop_front() {
                let Ok(key) = slave.fetch(&request).await else {
                    owed.push_back((id, request));
                    break;
                };
                shared.journal.push(Event::Collected(id, key.digest));
            }
        }
    }
}
