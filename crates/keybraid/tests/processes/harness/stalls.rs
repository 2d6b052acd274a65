//! Notices when this machine does not run, which no node can help. It shares nothing with the nodes but their cores.

use std::cell::Cell;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use keybraid_drill::pin::{allowed_cores, pin_thread};

const TICK: Duration = Duration::from_millis(10);
/// A quarter of a call's time.
const STALL: Duration = Duration::from_millis(50);
/// How long the checker excuses refusals after a fault.
const AFTERMATH: Duration = Duration::from_secs(2);

// When the test on this thread last killed, paused or woke a process.
thread_local!(static LAST_FAULT: Cell<Option<Instant>> = const { Cell::new(None) });

struct Core {
    ticked: Instant,
    stalls: u64,
    /// When its last stall ended. Nothing is known from before the watch began.
    resumed: Instant,
}

static CORES: LazyLock<Vec<Arc<Mutex<Core>>>> =
    LazyLock::new(|| allowed_cores().unwrap().into_iter().map(watch).collect());

impl Core {
    fn is_stalled(&self) -> bool {
        self.ticked.elapsed() > TICK + STALL
    }
}

fn watch(number: usize) -> Arc<Mutex<Core>> {
    let core = Arc::new(Mutex::new(Core { ticked: Instant::now(), stalls: 0, resumed: Instant::now() }));
    let watched = core.clone();
    std::thread::spawn(move || {
        pin_thread(&[number]).unwrap();
        loop {
            std::thread::sleep(TICK);
            let mut core = watched.lock().unwrap();
            if core.is_stalled() {
                (core.stalls, core.resumed) = (core.stalls + 1, Instant::now());
            }
            core.ticked = Instant::now();
        }
    });
    core
}

pub fn note_fault() {
    LAST_FAULT.set(Some(Instant::now()));
}

/// Whether a core has stalled lately, or this test has struck a process. Only then may a node lack the time for a call.
pub fn is_disturbed() -> bool {
    let mut cores = CORES.iter().map(|core| core.lock().unwrap());
    LAST_FAULT.get().is_some_and(|at| at.elapsed() < AFTERMATH)
        || cores.any(|core| core.is_stalled() || core.resumed.elapsed() < AFTERMATH)
}

/// The outcome, and whether it took most of a call's time while a core stalled.
pub async fn noting_stalls<T>(work: impl Future<Output = T>) -> (T, bool) {
    let before = Vec::from_iter(CORES.iter().map(|core| core.lock().unwrap().stalls));
    let began = Instant::now();
    let outcome = work.await;
    let mut cores = CORES.iter().map(|core| core.lock().unwrap()).zip(before);
    let has_stalled = cores.any(|(core, before)| core.stalls > before || core.is_stalled());
    (outcome, has_stalled && began.elapsed() > 3 * STALL)
}
