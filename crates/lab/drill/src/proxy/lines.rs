//! Holds back what the proxy carries, for as long as TCP would take over a scenario's lines.

use std::pin::pin;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::{Stream, StreamExt};
use keybraid_core::{MachineId, Micros};
use keybraid_model::{Flow, Lines, Route};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep, sleep_until};

/// With this much waiting, the proxy reads no more, so that the sender feels the line.
const MAX_UNSENT_BYTES: usize = 64 << 10;
/// TCP's handshake and TLS's.
const TRIPS_TO_CONNECT: Micros = 4;
const FRAMES_PER_WRITE: usize = 32;

pub(super) struct SharedLines {
    lines: Mutex<Lines>,
    began: Instant,
}

impl SharedLines {
    pub fn new(seed: u64) -> Self {
        Self { lines: Lines::new(seed).into(), began: Instant::now() }
    }

    pub fn lock(&self) -> MutexGuard<'_, Lines> {
        self.lines.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub async fn shake_hands(&self, from: MachineId, to: MachineId) {
        let delay = self.lock().least_delay(Route { from, to, delay: 0 });
        if delay > 0 {
            sleep(Duration::from_micros(TRIPS_TO_CONNECT * delay)).await;
        }
    }

    /// Returns once `frames` has ended, and the last of them has arrived.
    pub async fn carry(
        &self,
        frames: impl Stream<Item = Vec<u8>>,
        mut output: impl AsyncWrite + Unpin,
        from: MachineId,
        to: MachineId,
    ) -> std::io::Result<()> {
        let (route, mut frames) = (Route { from, to, delay: 0 }, pin!(frames.ready_chunks(FRAMES_PER_WRITE)));
        let (mut flow, mut is_open) = (Flow::new(route, &self.lock()), true);
        while is_open || !flow.is_empty() {
            let wake_at = flow.wake_at().map(|at| self.began + Duration::from_micros(at));
            let fresh = tokio::select! {
                fresh = frames.next(), if is_open && flow.unsent_bytes() < MAX_UNSENT_BYTES => {
                    is_open = fresh.is_some();
                    fresh.unwrap_or_default()
                }
                () = sleep_until(wake_at.unwrap_or(self.began)), if wake_at.is_some() => Vec::new(),
            };
            output.write_all(&self.pass(route, &mut flow, fresh).concat()).await?;
            output.flush().await?;
        }
        Ok(())
    }

    /// Takes the frames that have just been sent, and returns those that arrive now.
    fn pass(&self, route: Route, flow: &mut Flow<Vec<u8>>, fresh: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        let mut lines = self.lock();
        if flow.wake_at().is_none() && lines.are_perfect(route) {
            return fresh;
        }
        fresh.into_iter().for_each(|frame| flow.write(frame.len(), frame));
        flow.poll(self.began.elapsed().as_micros() as Micros, &mut lines)
    }
}
