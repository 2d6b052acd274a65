//! Each of a node's machines takes every sheet that the other has and it lacks, whatever their roles.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use keybraid_core::MachineId;
use keybraid_history::{Head, Page};
use keybraid_tls::Identity;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::History;
use crate::framing::HISTORY_PROTOCOL;
use crate::logging::explain;
use crate::peers::{Stream, dial_for, receive, send};

const RETRY_EVERY: Duration = Duration::from_secs(1);
const MAX_MESSAGE_BYTES: u32 = 16 << 20;

/// The taker's run, and the sheets that it has. Pages then come for as long as the connection lasts.
type Ask = (i64, Vec<Head>);

impl History {
    pub async fn keep_giving(self, mut callers: mpsc::Receiver<(MachineId, Stream)>) {
        let mut giving = None;
        while let Some((peer, stream)) = callers.recv().await {
            if peer == self.config.borrow().me().partner() {
                giving.replace(tokio::spawn(self.clone().give(stream))).inspect(|earlier| earlier.abort());
            }
        }
    }

    pub async fn keep_taking(self) {
        let mut config = self.config.clone();
        while config.wait_for(|config| config.has_standby(config.core.id)).await.is_ok() {
            if let Err(cause) = self.take().await {
                tracing::debug!("cannot copy the partner's history: {}", explain(&cause));
            }
            sleep(RETRY_EVERY).await;
        }
    }

    async fn give(self, mut stream: Stream) -> Result<()> {
        let (their_run, heads): Ask = receive(&mut stream, MAX_MESSAGE_BYTES).await?;
        let theirs: HashMap<_, _> = heads.iter().map(|head| ((head.hour, head.run), head.version)).collect();
        let (mut saves, mut given) = (self.saves.subscribe(), 0);
        loop {
            for (change, head) in self.with_book(move |book| book.changed_after(given)).await? {
                if head.run != their_run
                    && theirs.get(&(head.hour, head.run)) < Some(&head.version)
                    && let Some(page) = self.with_book(move |book| book.page(head)).await?
                {
                    self.check_peer(&stream)?;
                    send(&mut stream, &page).await?;
                }
                given = change;
            }
            saves.changed().await?;
        }
    }

    async fn take(&self) -> Result<()> {
        let config = self.config.borrow().clone();
        let partner = config.me().partner();
        let mut stream = dial_for(HISTORY_PROTOCOL, config, partner).await?;
        let this = self.clone();
        let (heads, run) =
            self.with_book(move |book| Ok((book.changed_after(0)?, this.tally().run()))).await?;
        let ask: Ask = (run, heads.into_iter().map(|(_, head)| head).collect());
        send(&mut stream, &ask).await?;
        loop {
            let page: Page = receive(&mut stream, MAX_MESSAGE_BYTES).await?;
            self.check_peer(&stream)?;
            self.with_book(move |book| book.put(&page)).await?;
        }
    }

    /// The connection may outlast the partner's certificate, or its place in the map.
    fn check_peer(&self, stream: &Stream) -> Result<()> {
        let (peer, config) = (Identity::of_peer(stream.get_ref().1)?, self.config.borrow().clone());
        config.admit_node(&peer)?;
        config.trust.check(&peer)?;
        Ok(())
    }
}
