//! Times syncs on the nodes' disk, so that a report can show when the disk was slow.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};

use crate::Spread;

const PERIOD: Duration = Duration::from_millis(100);

pub(crate) struct SyncProbe {
    stop: Sender<()>,
    thread: JoinHandle<std::io::Result<Vec<f64>>>,
}

impl SyncProbe {
    pub fn start(folder: &Path) -> Result<Self> {
        let (file, (stop, stopped)) = (tempfile::tempfile_in(folder)?, channel());
        let thread = std::thread::spawn(move || {
            let mut times_ms = Vec::new();
            while stopped.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
                let began = Instant::now();
                file.write_all_at(&[0; 512], 0)?;
                file.sync_data()?;
                times_ms.push(began.elapsed().as_secs_f64() * 1e3);
            }
            Ok(times_ms)
        });
        Ok(Self { stop, thread })
    }

    /// In milliseconds.
    pub fn finish(self) -> Result<Spread> {
        drop(self.stop);
        Ok(Spread::of(self.thread.join().map_err(|_| anyhow!("the disk probe panicked"))??))
    }
}
