//! The machine's own disk and processor, timed second by second as a running node times them.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keybraid_config::Loaded;
use keybraid_history::timings::{
    Budget, Check, FREE_ITS_CORES, Histogram, LASTING_S, SLOW_MS, Verdict, Wakes, ms,
};
use rustix::time::{ClockId, clock_gettime};

use super::{is_slow, usually};

const TEST: Duration = Duration::from_secs(LASTING_S + 1);
/// A machine that has stalled once is watched for a second stall, until it has been watched for this long in all.
const LONGEST_WATCH: Duration = Duration::from_secs(30);
const HUNG_AFTER: Duration = Duration::from_secs(20);
/// Leaves the disk to a node that is running.
const BETWEEN_SYNCS: Duration = Duration::from_millis(5);
const BLOCK: [u8; 4096] = [1; _];
const BLOCKS: u64 = 32;
/// The processor's test works and sleeps by turns, for this long each. Half a core shows a lower limit on CPU.
const TURN: Duration = Duration::from_millis(1);
/// A node stops when its disk is full.
const LEAST_FREE_MB: u64 = 64;
const NO_PANIC: &str = "no holder panics";

/// `step` returns how long the thing took that it has done once.
fn time(mut step: impl FnMut() -> Result<Duration>) -> Result<Histogram> {
    let (began, mut all) = (Instant::now(), Histogram::default());
    while began.elapsed() < TEST {
        let (second_began, mut second) = (Instant::now(), Histogram::default());
        while second_began.elapsed() < Duration::from_secs(1) {
            second.record(step()?.as_secs_f64() * 1000.0);
        }
        second.end_second();
        all += &second;
    }
    Ok(all)
}

/// The node makes its data folder at its first start.
fn nearest_folder(data: &Path) -> &Path {
    data.ancestors().find(|it| it.symlink_metadata().is_ok()).unwrap_or(Path::new("."))
}

/// As the journal does, it overwrites blocks that are on disk already. Its file has no name, so nothing is left behind.
pub fn time_syncs(data: &Path) -> Result<Histogram> {
    let (folder, (sender, outcome)) = (nearest_folder(data).to_owned(), mpsc::channel());
    let failure = format!("cannot write in {}", folder.display());
    let test = move || {
        let (file, mut blocks) =
            (tempfile::tempfile_in(folder)?, (0..BLOCKS).map(|it| it * BLOCK.len() as u64).cycle());
        blocks.clone().take(BLOCKS as usize).try_for_each(|at| file.write_all_at(&BLOCK, at))?;
        file.sync_all()?;
        let mut sync = move |file: &File| {
            sleep(BETWEEN_SYNCS);
            let began = Instant::now();
            file.write_all_at(&BLOCK, blocks.next().unwrap_or(0))?;
            file.sync_data()?;
            Ok(began.elapsed())
        };
        // A node's syncs overlap, and on some disks each then waits for the other.
        let (mut beside, file) = (sync.clone(), &file);
        std::thread::scope(|scope| {
            std::thread::Builder::new().spawn_scoped(scope, move || time(|| beside(file)))?;
            time(|| sync(file))
        })
    };
    std::thread::Builder::new().spawn(move || sender.send(test()).is_ok())?;
    outcome.recv_timeout(HUNG_AFTER).context("a sync has hung")?.context(failure)
}

pub fn disk(config: &Loaded, data: &Path, syncs: &Histogram) -> Result<Check> {
    let free_mb = keybraid_store::free_bytes(nearest_folder(data))? / 1_000_000;
    let trail_mb = u64::from(config.settings.audit.megabytes);
    Ok(Check::ok("disk", format!("{}; {free_mb} MB is free", usually("syncs take", syncs)))
        .or(Verdict::Risk, free_mb < LEAST_FREE_MB, "Make room: a node stops when its disk is full.")
        .or(Verdict::Note, is_slow(syncs), "Use a disk that syncs within a few milliseconds.")
        .or(
            Verdict::Note,
            free_mb < trail_mb,
            format!("Make room: the audit trail may grow to {trail_mb} MB."),
        ))
}

/// For [`Budget::lateness`].
pub fn time_lateness() -> f64 {
    let worked = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let turn = || {
        let (began, before) = (Instant::now(), worked());
        while worked() < before + TURN {}
        sleep(TURN);
        Ok(began.elapsed().saturating_sub(2 * TURN))
    };
    let began = Instant::now();
    let times = &time(turn).expect("no turn fails");
    Wakes { times, period_ms: began.elapsed().as_secs_f64() * 1000.0 }.lateness_ms()
}

/// `lateness` is of every wake.
pub fn cores(config: &Loaded, lateness: f64) -> Check {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    Check::ok("cores", format!("{cores}; it runs late by {}", ms(lateness)))
        .or(Verdict::Note, lateness > SLOW_MS, FREE_ITS_CORES)
        .or(
            Verdict::Note,
            cores < 2 && config.directory.applications_here > 0,
            "Give a site two cores or more.",
        )
}

/// Stalls may be seconds apart, so a thread looks out for them during all the other tests.
pub struct StallWatch {
    began: Instant,
    times: Arc<Mutex<Histogram>>,
}

impl StallWatch {
    pub fn start() -> Result<Self> {
        let (began, times) = (Instant::now(), Arc::new(Mutex::new(Histogram::default())));
        let (wanted, mut woke) = (Arc::downgrade(&times), began);
        std::thread::Builder::new().spawn(move || {
            while let Some(times) = wanted.upgrade() {
                sleep(TURN);
                let late = std::mem::replace(&mut woke, Instant::now()).elapsed().saturating_sub(TURN);
                times.lock().expect(NO_PANIC).record(late.as_secs_f64() * 1000.0);
            }
        })?;
        Ok(Self { began, times })
    }

    /// `may_wait` is asked before it watches on.
    pub fn check(self, budget: Budget, may_wait: impl Fn() -> bool) -> Check {
        loop {
            let (times, watched) = (*self.times.lock().expect(NO_PANIC), self.began.elapsed());
            let wakes = Wakes { times: &times, period_ms: watched.as_secs_f64() * 1000.0 };
            let verdict = wakes.stalls_verdict(budget);
            if verdict != Verdict::Note || watched >= LONGEST_WATCH || !may_wait() {
                return Check::ok("stalls", wakes.stalls_in_words()).or(verdict, true, FREE_ITS_CORES);
            }
            sleep(100 * TURN);
        }
    }
}
