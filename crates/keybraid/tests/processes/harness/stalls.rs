//! Notices when this machine does not run, which no node can help. It shares nothing with the nodes but their cores.

use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use keybraid_drill::pin::{allowed_cores, pin_thread};

const TICK: Duration = Duration::from_millis(10);
/// A quarter of a call's time.
const STALL: Duration = Duration::from_millis(50);

struct Core {
    ticked: Instant,
    stalls: u64,
}

static CORES: LazyLock<Vec<Arc<Mutex<Core>>>> =
    LazyLock::new(|| allowed_cores().unwrap().into_iter().map(watch).collect());

impl Core {
    fn is_stalled(&self) -> bool {
        self.ticked.elapsed() > TICK + STALL
    }
}

fn watch(number: usize) -> Arc<Mutex<Core>> {
    let core = Arc::new(Mutex::new(Core { ticked: Instant::now(), stalls: 0 }));
    let watched = core.clone();
    std::thread::spawn(move || {
        pin_thread(&[number]).unwrap();
        loop {
            std::thread::sleep(TICK);
            let mut core = watched.lock().unwrap();
            *core = Core { ticked: Instant::now(), stalls: core.stalls + u64::from(core.is_stalled()) };
        }
    });
    core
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
