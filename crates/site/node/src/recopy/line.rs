//! The questions and answers, each as its length and its postcard form, at a rate that leaves a slow line to calls.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use keybraid_config::Loaded;
use keybraid_core::{AuditEntry, MachineId, NodeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use crate::framing::RECOPY_PROTOCOL;
use crate::peers::{STALL_LIMIT, Stream, dial_for, within};

/// Together they make 2 Mbit/s, the low rate of the core's chores.
const PIECE_BYTES: usize = 4 << 10;
const PIECE_SPACING: Duration = Duration::from_millis(16);
/// A page of the trail, with the longest names.
const MAX_MESSAGE_BYTES: u32 = 16 << 20;
/// The other machine answers one caller at a time.
const MESSAGE_LIMIT: Duration = Duration::from_secs(300);

/// Times are by the asker's clock, which reads `now_ms`.
#[derive(Serialize, Deserialize)]
pub enum Question {
    /// A page of that node's, from the entry of this number. A machine that lacks this edition does not answer.
    Entries {
        of: NodeId,
        time_ms: Range<u64>,
        from: u64,
        edition: u64,
        now_ms: u64,
    },
    HasEach {
        entries: Vec<AuditEntry>,
        now_ms: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    /// `holders` are the other nodes that may have these entries.
    Entries {
        entries: Vec<AuditEntry>,
        next: Option<u64>,
        holders: Vec<NodeId>,
    },
    HasEach(Vec<bool>),
}

pub struct Line(pub Stream);

impl Line {
    pub async fn dial(config: Arc<Loaded>, machine: MachineId) -> Result<Self> {
        dial_for(RECOPY_PROTOCOL, config, machine).await.map(Self)
    }

    pub async fn ask(&mut self, question: &Question) -> Result<Answer> {
        self.send(question).await?;
        self.receive().await
    }

    pub async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let body = postcard::to_stdvec(message)?;
        let bytes = [&u32::try_from(body.len())?.to_le_bytes()[..], &body].concat();
        for (nth, piece) in bytes.chunks(PIECE_BYTES).enumerate() {
            if nth > 0 {
                sleep(PIECE_SPACING).await;
            }
            within(STALL_LIMIT, async { Ok(self.0.write_all(piece).await.and(self.0.flush().await)?) })
                .await?;
        }
        Ok(())
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let read = async {
            let length = self.0.read_u32_le().await?;
            ensure!(length <= MAX_MESSAGE_BYTES, "a message of {length} bytes is over the limit");
            let mut body = Vec::new();
            (&mut self.0).take(length.into()).read_to_end(&mut body).await?;
            Ok(postcard::from_bytes(&body)?)
        };
        within(MESSAGE_LIMIT, read).await
    }
}
