//! The proxy between the nodes, and the drill's end of its pipes.
//!
//! It is a process of its own, since it holds a connection between every two machines. Beside the applications' own,
//! those would pass the limit on open files, and its CPU would pass for theirs.

mod bridge;
mod lines;
mod process;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result};
use keybraid_core::MachineId;
use keybraid_model::Line;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

pub(crate) use bridge::{Interference, Recorded};
pub use process::run_proxy;

use crate::journal::{Event, Journal, Stamp};

/// The subcommand of `keybraid` that calls [`run_proxy`].
pub const PROXY_COMMAND: &str = "drill-proxy";

/// The proxy answers each once it is in force, with the packets that have passed since its last answer.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    /// Poses as the machines in this operator's directory.
    Serve {
        dir: PathBuf,
        seed: u64,
    },
    Interfere(Interference),
    Lay {
        id: u64,
        line: Line,
        struck: Vec<MachineId>,
    },
    Lift {
        id: u64,
    },
    Report,
}

/// Dropping it kills the process, which also ends when its input does.
pub(crate) struct Proxy {
    process: Child,
    orders: ChildStdin,
    answers: ChildStdout,
    journal: Journal,
}

impl Proxy {
    /// Also returns the address at which each machine is to be dialled. Packets go into the journal.
    pub async fn start(
        program: &Path,
        machines: Vec<MachineId>,
        journal: Journal,
    ) -> Result<(Self, HashMap<MachineId, SocketAddr>)> {
        let mut command = Command::new(program);
        // In a group of its own, it outlasts a Ctrl-C until the drill has ended.
        command.arg(PROXY_COMMAND).stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        let mut process = command.kill_on_drop(true).spawn().context("cannot start the proxy")?;
        let (mut orders, mut answers) =
            process.stdin.take().zip(process.stdout.take()).expect("both are piped");
        send(&mut orders, &machines).await?;
        let addresses = receive(&mut answers).await.context("the proxy has ended")?;
        Ok((Self { process, orders, answers, journal }, addresses))
    }

    /// Afterwards the journal has every packet that had passed when this was called.
    pub async fn order(&mut self, order: Order) -> Result<()> {
        send(&mut self.orders, &order).await.context("the proxy has ended")?;
        let packets: Vec<(Stamp, Recorded)> =
            receive(&mut self.answers).await.context("the proxy has ended")?;
        let event = |(at, Recorded { from, to, bytes }): (Stamp, _)| {
            (at, Event::Packet { at: at.instant(), from, to, bytes })
        };
        self.journal.merge(packets.into_iter().map(event));
        Ok(())
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.id()
    }
}

async fn send(pipe: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(value)?;
    pipe.write_u64(bytes.len() as u64).await?;
    pipe.write_all(&bytes).await?;
    Ok(pipe.flush().await?)
}

async fn receive<T: serde::de::DeserializeOwned>(pipe: &mut (impl AsyncRead + Unpin)) -> Result<T> {
    let (length, mut bytes) = (pipe.read_u64().await?, Vec::new());
    pipe.take(length).read_to_end(&mut bytes).await?;
    Ok(postcard::from_bytes(&bytes)?)
}
